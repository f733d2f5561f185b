"""The main job and its faults on a cluster of real processes, with the real solver."""

import asyncio
import json
import re
import uuid
from contextlib import ExitStack

import pytest

from tdopf.api.errors import NotFoundError
from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from tdopf.cluster.coordinator.node import preload, run_coordinator
from tdopf.cluster.coordinator.rounds.audit import AUDIT_FILE
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.verify import verify_result_directory
from tdopf.results import lifecycle
from tdopf.solver.interface import Operation
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.synthetic.forecasts import ForecastSeries
from tdopf.synthetic.generate import generate_grid
from testbed.cluster import start_cluster, wait_until
from testbed.patching import activate_switch, patch_nodes
from testbed.solving_cluster import (
    copy_grid,
    find_processes,
    get_leader,
    suspend_nodes,
    suspend_processes,
    update_settings,
    wait_until_replicated,
)
from testbed.stored_energy import add_stored_energy
from testbed.straggler import STRAGGLER_SWITCH, install_straggler

FEEDER_COUNT = 8


@pytest.fixture(scope="module")
def switch_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switches")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, switch_directory):
    options = {"worker_count": 4, "use_relays": True, "settings": {"coordinator": {"use_relays": False}}}
    with (
        patch_nodes(switch_directory, install_straggler),
        start_cluster(tmp_path_factory.mktemp("coordinator"), **options) as running,
    ):
        yield running


@pytest.fixture(scope="module")
def generated_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("generated")
    generate_grid(directory, bus_count=30, feeder_count=FEEDER_COUNT, node_range=(40, 120), forecast_count=1)
    return directory


class Grid:
    def __init__(self, cluster, client, source, directory):
        self.cluster, self.client, self.directory, self.name = cluster, client, directory, uuid.uuid4().hex
        copy_grid(source, directory, self.name)
        self.series = ForecastSeries(directory)
        self.time_offset = 0
        self.add_model()

    def format_time(self, index):
        return self.series.format_time(self.time_offset + index)

    def add_model(self):
        self.client.add_grid(self.directory)
        wait_until_replicated(self.cluster, self.name)

    def submit_forecast(self, index, table=None, deadline=300):
        table = table or self.series.encode_forecast(index)
        return self.client.submit_forecast(self.name, table, self.format_time(index), deadline=deadline)

    def submit_study(self, index):
        table, forecast_time = self.series.encode_forecast(index), self.format_time(index)
        return self.client.submit_study(self.name, table, forecast_time, deadline=300)

    def get_status(self, case):
        return self.client.get_case(self.name, case.case_id).status

    def wait_for_result(self, case):
        case = self.client.wait_for_case(case)
        assert case.status == "published", case.reason
        return self.client.get_result(self.name, case.case_id)

    def publish_and_replicate(self, index):
        result = self.wait_for_result(self.submit_forecast(index))
        wait_until_replicated(self.cluster, self.name)
        return result

    def verify_result(self, result, index):
        output_directory = self.directory.parent / uuid.uuid4().hex
        result.download_files(output_directory)
        forecast_path = output_directory.with_suffix(".parquet")
        forecast_path.write_bytes(self.series.encode_forecast(index))
        assert not verify_result_directory(
            read_grid_directory(self.directory), output_directory, forecast_path
        ).violations


@pytest.fixture(scope="module")
def create_grid(cluster, generated_directory, tmp_path_factory):
    with Client(cluster.urls, cluster.tokens.admin) as client:
        yield lambda: Grid(cluster, client, generated_directory, tmp_path_factory.mktemp("grid") / "grid")


@pytest.fixture(scope="module")
def shared_grid(create_grid):
    return create_grid()


@pytest.fixture
def grid(shared_grid):
    """The shared grid, with forecast times after those of the earlier tests."""
    shared_grid.cluster.wait_until_ready()
    shared_grid.time_offset += 100
    return shared_grid


def read_audit_log(grid):
    directories = map(grid.cluster.directory.get_node_directory, grid.cluster.get_node_names(Role.COORDINATOR))
    entries = [json.loads(line) for path in directories for line in (path / AUDIT_FILE).read_text().splitlines()]
    return [
        entry
        for entry in entries
        if entry["tag"]["grid"] == grid.name and entry["operation"] in Operation.__members__ and entry["seconds"]
    ]


def test_cold_then_warm_results_pass_the_verifier_as_downloaded(create_grid):
    grid = create_grid()
    cold, warm = grid.publish_and_replicate(0), grid.publish_and_replicate(1)
    assert [result.info.counters["cold_feeders"] for result in (cold, warm)] == [FEEDER_COUNT, 0]
    grid.verify_result(cold, 0)
    grid.verify_result(warm, 1)
    assert grid.client.get_latest(grid.name).digest == warm.info.summary.digest
    wait_until(lambda: grid.client.get_progress(grid.name).iterations == warm.info.iterations)


@pytest.mark.parametrize("settings", [{}, {"standby_mode": "mirror"}, {"use_relays": True}], ids=str)
def test_straggler_in_every_iteration_changes_no_bit_of_the_result(grid, switch_directory, settings):
    grid.publish_and_replicate(0)
    expected = grid.wait_for_result(grid.submit_study(1))
    with update_settings(grid.cluster, **settings), activate_switch(switch_directory, STRAGGLER_SWITCH):
        result = grid.publish_and_replicate(1)
    assert result.info.counters["hedged_requests"] > 0
    assert result.info.summary.digest == expected.info.summary.digest
    assert result.read_file("nodes.parquet") == expected.read_file("nodes.parquet")
    rounds = read_audit_log(grid)
    assert len(rounds) > result.info.summary.gather_rounds
    assert all(entry["used"] == [{"tag": entry["tag"], "feeder_count": FEEDER_COUNT}] for entry in rounds)


@pytest.mark.parametrize("is_killed", [False, True])
def test_worker_that_is_paused_or_killed_during_a_case_causes_no_cold_start(grid, is_killed):
    grid.publish_and_replicate(0)
    expected = grid.wait_for_result(grid.submit_study(1))
    with suspend_nodes(grid.cluster, ["worker-1"]):
        case = grid.submit_forecast(1)
        if is_killed:
            grid.cluster.kill_node("worker-1")
        result = grid.wait_for_result(case)
    assert result.info.counters["cold_feeders"] == 0
    assert result.info.summary.digest == expected.info.summary.digest
    assert wait_until_replicated(grid.cluster, grid.name).replicated_feeder_count == FEEDER_COUNT


def test_standby_coordinator_takes_over_and_the_woken_leader_changes_nothing(grid):
    cluster = grid.cluster
    grid.publish_and_replicate(0)
    expected = grid.wait_for_result(grid.submit_study(1))
    with ExitStack() as leader_pause:
        old_leader = get_leader(cluster, grid.name)
        with suspend_nodes(cluster, cluster.get_node_names(Role.WORKER)):
            case = grid.submit_forecast(1)
            wait_until(lambda: grid.get_status(case) == "solving")
            leader_pause.enter_context(suspend_nodes(cluster, [old_leader]))
        taken_over = grid.wait_for_result(case)
        assert get_leader(cluster, grid.name) != old_leader
        next_case = grid.submit_forecast(2)
    assert taken_over.info.summary.digest == expected.info.summary.digest
    assert grid.wait_for_result(next_case).info.counters["cold_feeders"] == 0
    assert grid.client.get_result(grid.name, case.case_id).info == taken_over.info
    assert grid.client.get_latest(grid.name).forecast_time == next_case.forecast_time


def test_standby_coordinator_replaces_a_leader_whose_machine_is_silent_without_waiting_for_its_lease(grid):
    cluster = grid.cluster
    grid.publish_and_replicate(0)
    expected = grid.wait_for_result(grid.submit_study(1))
    old_leader = cluster.config.get_node(get_leader(cluster, grid.name))
    (successor,) = set(cluster.get_node_names(Role.COORDINATOR)) - {old_leader.name}
    # The gateway is not probed, and the client needs it.
    lost = set(cluster.get_node_names(failure_domain=old_leader.failure_domain)) - {
        *cluster.get_node_names(Role.GATEWAY)
    }
    lost_processes, log_length = find_processes(cluster, lost), len(cluster.read_log(successor))
    with ExitStack() as machine_loss:
        with suspend_nodes(cluster, set(cluster.get_node_names(Role.WORKER)) - lost):
            case = grid.submit_forecast(1)
            wait_until(lambda: grid.get_status(case) == "solving")
            machine_loss.enter_context(suspend_processes(lost_processes))
        result = grid.wait_for_result(case)
    assert "replacing a silent leader" in cluster.read_log(successor)[log_length:]
    assert result.info.summary.digest == expected.info.summary.digest
    assert grid.publish_and_replicate(2).info.counters["cold_feeders"] == 0


def test_nothing_is_published_without_a_storage_majority(grid):
    cluster = grid.cluster
    with ExitStack() as storage_pause:
        with suspend_nodes(cluster, cluster.get_node_names(Role.WORKER)):
            case = grid.submit_forecast(0)
            storage_pause.enter_context(suspend_nodes(cluster, ["storage-0", "storage-1"]))
        assert not grid.client.get_case(grid.name, case.case_id, wait=4).status.is_final
    grid.verify_result(grid.wait_for_result(case), 0)


def test_case_that_missed_its_deadline_stays_unpublished_when_the_workers_return(grid):
    first = grid.publish_and_replicate(0)
    with suspend_nodes(grid.cluster, grid.cluster.get_node_names(Role.WORKER)):
        missed = grid.client.wait_for_case(grid.submit_forecast(1, deadline=1))
    latest = grid.client.get_latest(grid.name)
    assert latest.stale and latest.digest == first.info.summary.digest
    grid.publish_and_replicate(2)
    assert grid.get_status(missed) == "missed_deadline" and not grid.client.get_latest(grid.name).stale


def test_failed_case_and_study_case_leave_the_next_solve_unchanged(grid):
    grid.publish_and_replicate(0)
    # A study follows the last result by one interval and this forecast by two, so their carried energy would differ.
    table = add_stored_energy(grid.series.encode_forecast(2), read_grid_directory(grid.directory, process_count=1))
    expected = grid.wait_for_result(grid.client.submit_study(grid.name, table, grid.format_time(2), deadline=300))
    grid.wait_for_result(grid.submit_study(40))
    infeasible = b"feeder,element,voltage_min_pu,voltage_max_pu\nf0003,limits,1.4,1.5\n"
    failed = grid.client.wait_for_case(grid.submit_forecast(1, infeasible))
    assert failed.status == "failed" and "f0003" in failed.reason
    assert grid.wait_for_result(grid.submit_forecast(2, table)).info.summary.digest == expected.info.summary.digest


def test_solution_that_the_verifier_rejects_is_failed_and_never_published(grid, monkeypatch):
    first = grid.publish_and_replicate(0)

    def solve_with_boundary_error(network, *arguments, **options):
        result = solve_two_stage(network, *arguments, **options)
        result.solution.boundary_p_mw[2] += 2e-6 * network.base_mva
        return result

    async def coordinate_in_this_process():
        async with NodeContext(grid.cluster.directory, "coordinator-0") as context:
            coordinator = asyncio.create_task(run_coordinator(context))
            try:
                return await asyncio.to_thread(lambda: grid.client.wait_for_case(grid.submit_forecast(1)))
            finally:
                await cancel_tasks([coordinator])

    monkeypatch.setattr(lifecycle, "solve_two_stage", solve_with_boundary_error)
    preload()
    with ExitStack() as restarts:
        for name in grid.cluster.get_node_names(Role.COORDINATOR):
            grid.cluster.stop_node(name)
            restarts.callback(grid.cluster.start_node, name)
        case = asyncio.run(coordinate_in_this_process())
    assert case.status == "failed" and "release check failed" in case.reason and "f0003" in case.reason
    latest = grid.client.get_latest(grid.name)
    assert latest.stale and latest.digest == first.info.summary.digest
    with pytest.raises(NotFoundError):
        grid.client.get_result(grid.name, case.case_id)


def test_new_model_starts_only_changed_feeders_cold_and_a_replay_uses_the_old_one(create_grid):
    grid = create_grid()
    original = grid.publish_and_replicate(0).info
    script = grid.directory / "feeders" / "f0002.dss"
    load = re.search(r"New (Load\.\S+)", script.read_text(), re.IGNORECASE)[1]
    script.write_text(script.read_text() + f"\nEdit {load} vminpu=0.61\n")
    grid.add_model()
    changed = grid.publish_and_replicate(1)
    assert (changed.info.case.model_number, changed.info.counters["cold_feeders"]) == (2, 1)
    grid.verify_result(changed, 1)
    replay = grid.wait_for_result(grid.client.replay_case(grid.name, original.case.case_id)).info
    assert replay.summary.model_digest == original.summary.model_digest
    assert replay.summary.objective == pytest.approx(original.summary.objective, rel=1e-6)
    assert grid.client.get_latest(grid.name).digest == changed.info.summary.digest


def test_ramp_limits_apply_from_the_last_result_and_a_replay_keeps_them(create_grid):
    grid = create_grid()

    def read_outputs(result):
        return result.read_table("generators")["p_mw"]

    first = read_outputs(grid.publish_and_replicate(0))
    unlimited_change = (read_outputs(grid.wait_for_result(grid.submit_study(12))) - first).abs()
    row, ramp_mw = unlimited_change.idxmax(), 0.9 * unlimited_change.max()
    (grid.directory / "ramps.csv").write_text(f"element,ramp_mw\ngen.{row + 1},{ramp_mw / 12}\n")  # Per interval.
    with (grid.directory / "grid.toml").open("a") as configuration:
        configuration.write('generator_ramps = "ramps.csv"\n')
    grid.add_model()
    limited = grid.publish_and_replicate(12)
    grid.publish_and_replicate(13)
    replay = grid.wait_for_result(grid.client.replay_case(grid.name, limited.info.case.case_id))
    for result in (limited, replay):
        assert abs(read_outputs(result)[row] - first[row]) == pytest.approx(ramp_mw, abs=1e-3)


def test_grid_without_feeders_is_solved_on_the_coordinator(create_grid):
    grid = create_grid()
    (grid.directory / "grid.toml").write_text(f'name = "{grid.name}"\ntransmission = "transmission.m"\n')
    grid.client.add_grid(grid.directory)
    result = grid.wait_for_result(grid.submit_forecast(0, b"feeder,element,scale\n,bus.*,1\n"))
    assert len(result.read_table("nodes")) == 0 and len(result.read_table("buses")) == 30


def test_result_and_accepted_forecast_survive_a_crash_of_every_process(grid):
    first = grid.publish_and_replicate(0)
    nodes = first.read_file("nodes.parquet")
    with suspend_nodes(grid.cluster, grid.cluster.get_node_names(Role.WORKER)):
        case = grid.submit_forecast(1)
        grid.cluster.kill_all()
    grid.cluster.start()
    grid.verify_result(grid.wait_for_result(case), 1)
    assert first.read_file("nodes.parquet") == nodes
