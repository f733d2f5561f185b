"""Forecasts with advisory intervals on a cluster."""

import io
import time
import uuid
from contextlib import ExitStack, nullcontext

import pandas as pd
import pytest

from tdopf.client import Client
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.verify import verify_result_directory
from tdopf.results.look_ahead import solves
from testbed.cluster import start_cluster, wait_until
from testbed.patching import activate_switch, patch_nodes
from testbed.service import format_interval, open_http, run_tdopf, write_grid
from testbed.solving_cluster import get_leader, wait_until_replicated
from tests.local.test_followed_plans import STORAGE, read_feeder_grid
from tests.support import plan_faults
from tests.support.plan_faults import FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE, TIMEOUT_SWITCH, install_plan_faults
from tests.support.two_bus_grid import read_two_bus_grid

# gen.2 offers less later, but has to ramp toward that now.
TABLE = """offset_minutes,element,cost_per_mwh,measured_p_mw,scale
,gen.1,20,,
,gen.2,25,40,
5,gen.2,5,,
15,bus.*,,,1.05
"""


@pytest.fixture(scope="module")
def switch_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switches")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, switch_directory):
    with (
        patch_nodes(switch_directory, install_plan_faults),
        start_cluster(tmp_path_factory.mktemp("look-ahead"), use_relays=True, permits_plan_errors=True) as running,
    ):
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as connected:
        yield connected


@pytest.fixture
def grid(cluster, client, tmp_path):
    cluster.wait_until_ready()
    directory = write_grid(tmp_path / "grid", uuid.uuid4().hex, generator_ramps="ramps.csv")
    (directory / "ramps.csv").write_text("element,ramp_mw\ngen.2,10")
    wait_until_replicated(cluster, name := client.add_grid(directory).grid.name)
    return name


def wait_for_result(client, case):
    case = client.wait_for_case(case)
    assert case.status == "published", case.reason
    return client.get_result(case.grid, case.case_id)


def submit_table(client, grid, index, table=TABLE):
    return client.submit_forecast(grid, table.encode(), format_interval(index), deadline=300)


def get_output_mw(result):
    return result.read_table("generators").p_mw[1]


def read_metric(cluster, name, grid):
    with open_http(cluster) as http:
        lines = http.get("/metrics").text.splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f'tdopf_{name}{{grid="{grid}"}}'))


def test_plan_is_published_verified_and_replayed(cluster, client, grid, tmp_path):
    cold, warm = (wait_for_result(client, submit_table(client, grid, index)) for index in range(2))
    frame = pd.read_csv(io.StringIO(TABLE))
    study = wait_for_result(client, client.submit_study(grid, frame, deadline=300))
    corrected = wait_for_result(client, client.correct_forecast(grid, frame, format_interval(1), deadline=300))
    replayed = wait_for_result(client, client.replay_case(grid, cold.case.case_id))
    for result in (cold, warm, study, corrected, replayed):
        assert result.summary.look_ahead_minutes == 25 and get_output_mw(result) == pytest.approx(50, abs=0.01)
        assert (
            ("plan" in result.info.phase_seconds)
            == ("plan.parquet" in result.info.file_sizes)
            == (result is not replayed)
        )
    # The feeders' reduction and one solve are the only attempts of a warm case.
    assert warm.info.counters["attempt"] - cold.info.counters["attempt"] == 2 and warm.summary.warm_started
    assert cold.summary.solve_path[0].startswith("plan_calibration") and not cold.summary.warm_started
    assert client.read_initial_state(grid, cold.case.case_id) == replayed.read_file("initial_state.parquet")
    plan = warm.read_table("plan")
    # Each advisory ramp keeps its margin of 0.01 MW and 0.1%.
    assert plan.p_mw[plan.element == "gen.2"].tolist() == pytest.approx([50, 59.98, 79.95], abs=0.01)
    assert {"storage.battery", "feeder"} == set(plan.element[plan.feeder == "radial"])
    assert warm.list_rows("plan_totals").description.startswith("Advisory")
    assert read_metric(cluster, "latest_look_ahead_seconds", grid) == 1500

    (path := tmp_path / "forecast.csv").write_text(TABLE)
    warm.download_files(tmp_path / "result")
    assert verify_result_directory(read_grid_directory(tmp_path / "grid"), tmp_path / "result", path).passed
    assert "offset_minutes" in run_tdopf("table", grid, "plan", cluster=cluster)


def test_forecast_after_a_failed_one_begins_with_its_required_solve(client, grid):
    wait_for_result(client, submit_table(client, grid, 0))
    assert client.wait_for_case(submit_table(client, grid, 1, TABLE + ",bus.*,,,1000\n")).status == "failed"
    phases = [list(wait_for_result(client, submit_table(client, grid, index)).info.phase_seconds) for index in (2, 3)]
    assert [each.index("feeders") < each.index("plan") for each in phases] == [True, False]


def test_failed_plan_is_reported_and_loses_no_interval(cluster, client, grid, switch_directory):
    with activate_switch(switch_directory, FAILURE_SWITCH):
        result = wait_for_result(client, submit_table(client, grid, 0))
    assert result.summary.look_ahead_minutes == 0 and get_output_mw(result) == pytest.approx(30, abs=0.01)
    assert any(warning.startswith(solves.FALLBACK_WARNING) for warning in result.summary.warnings)
    assert read_metric(cluster, "latest_plan_fallback", grid) == 1
    wait_until(lambda: any(f"{grid} has lost its plan" in warning for warning in client.get_health().warnings))
    assert wait_for_result(client, client.replay_case(grid, result.case.case_id)).summary.look_ahead_minutes == 0
    assert wait_for_result(client, submit_table(client, grid, 1)).summary.look_ahead_minutes == 25
    assert read_metric(cluster, "latest_plan_fallback", grid) == 0


def test_case_does_not_wait_for_a_late_plan_and_the_next_one_starts_from_it(client, grid, switch_directory):
    (switch_directory / STARTED_FILE).unlink(missing_ok=True)
    with activate_switch(switch_directory, PAUSE_SWITCH), activate_switch(switch_directory, TIMEOUT_SWITCH):
        summary = wait_for_result(client, submit_table(client, grid, 0)).summary
    assert summary.look_ahead_minutes == 0 and "no time for the plan" in " ".join(summary.warnings)
    assert (
        wait_for_result(client, submit_table(client, grid, 1)).summary.solve_path[0].startswith("plan_warm:converged")
    )


def test_plan_that_hangs_is_left_at_the_deadline_and_ends_with_its_grid(client, grid, switch_directory):
    def is_plan_running():
        (switch_directory / STARTED_FILE).unlink(missing_ok=True)
        time.sleep(1)
        return (switch_directory / STARTED_FILE).exists()

    wait_for_result(client, submit_table(client, grid, 0))  # It loads the kernels.
    with (
        activate_switch(switch_directory, PAUSE_SWITCH),
        activate_switch(switch_directory, plan_faults.CHECKING_SWITCH),
    ):
        result = wait_for_result(client, client.submit_forecast(grid, TABLE.encode(), format_interval(1), deadline=40))
        assert result.summary.look_ahead_minutes == 0 and result.summary.warm_started
        wait_until(is_plan_running)
        client.delete_grid(grid)
        wait_until(lambda: not is_plan_running())


def test_batch_study_without_memory_for_its_plan_is_solved_again(client, grid, switch_directory):
    (switch_directory / plan_faults.SINGLE_FAILURE_FILE).touch()
    batch = client.wait_for_batch(client.submit_batch(grid, [TABLE.encode()]))
    (row,) = client.get_batch_summary(grid, batch.batch_id)
    assert not (switch_directory / plan_faults.SINGLE_FAILURE_FILE).exists()
    assert client.get_result(grid, row.case_id).summary.look_ahead_minutes == 25


def test_interruptions_drop_the_plan_of_a_study_but_not_in_a_batch(client, grid, switch_directory):
    with activate_switch(switch_directory, plan_faults.INTERRUPTED_SWITCH):
        study = wait_for_result(client, client.submit_study(grid, TABLE.encode(), deadline=300))
        batch = client.wait_for_batch(client.submit_batch(grid, [TABLE.encode()]))
    (row,) = client.get_batch_summary(grid, batch.batch_id)
    assert study.summary.look_ahead_minutes == 0
    assert client.get_result(grid, row.case_id).summary.look_ahead_minutes == 25


def test_new_leader_repeats_the_plan_of_a_killed_one(cluster, client, grid, switch_directory):
    first = wait_for_result(client, submit_table(client, grid, 0))
    wait_until_replicated(cluster, grid)
    (switch_directory / STARTED_FILE).unlink(missing_ok=True)
    with activate_switch(switch_directory, PAUSE_SWITCH):
        case = submit_table(client, grid, 1)
        wait_until((switch_directory / STARTED_FILE).exists)
        cluster.kill_node(get_leader(cluster, grid))
    result = wait_for_result(client, case)
    assert result.summary.look_ahead_minutes == 25 and get_output_mw(result) == pytest.approx(50, abs=0.01)
    assert result.info.counters["epoch"] > first.info.counters["epoch"]


@pytest.mark.parametrize("has_time", [False, True])
def test_successor_publishes_the_recorded_incumbent_only_at_its_cutoff(
    cluster, client, grid, switch_directory, tmp_path, has_time
):
    first = wait_for_result(client, submit_table(client, grid, 0))
    wait_until_replicated(cluster, grid)
    (switch_directory / plan_faults.RECORDED_FILE).unlink(missing_ok=True)
    with ExitStack() as faults:
        faults.enter_context(activate_switch(switch_directory, plan_faults.ENDLESS_SWITCH))
        case = submit_table(client, grid, 1)
        wait_until((switch_directory / plan_faults.RECORDED_FILE).exists)
        cluster.kill_node(get_leader(cluster, grid))
        if has_time:
            faults.close()
        result = wait_for_result(client, case)
    assert (result.info.counters["epoch"] > first.info.counters["epoch"]) == has_time
    assert result.summary.look_ahead_minutes == 25 * has_time
    (path := tmp_path / "forecast.csv").write_text(TABLE)
    result.download_files(tmp_path / "result")
    assert verify_result_directory(read_grid_directory(tmp_path / "grid"), tmp_path / "result", path).passed
    wait_until_replicated(cluster, grid)
    following = wait_for_result(client, submit_table(client, grid, 2))
    assert following.summary.warm_started and not following.info.counters["cold_feeders"]


def test_unit_starts_to_ramp_for_an_outage_that_binds_later(client, tmp_path):
    security, ramps = {"outages": ["branch.*"], "rating": "A"}, {"generator_ramps": "element,ramp_mw\ngen.3,20"}
    read_two_bus_grid(tmp_path, "mpc.branch(:, 6) = 160;", ramps, name="secure", security=security)
    client.add_grid(tmp_path)
    # After the outage of either line, gen.3 must supply what exceeds 160 MVA.
    result = wait_for_result(client, submit_table(client, "secure", 0, "offset_minutes,element,p_mw\n5,bus.2,200"))
    assert result.summary.security == "secure" and result.summary.look_ahead_minutes == 10
    assert result.read_table("generators").p_mw[2] == pytest.approx(20, abs=1)


def test_feeders_are_reduced_within_a_required_solve_that_continues(cluster, client, tmp_path, switch_directory):
    options = {"fields": "mpc.branch(:, 6) = 140;", "ramps": "gen.3,20", "security": {"outages": ["branch.*"]}}
    results = []
    for has_spare_time in (True, False):
        (directory := tmp_path / (grid := uuid.uuid4().hex)).mkdir()
        read_feeder_grid(directory, STORAGE, name=grid, **options)
        wait_until_replicated(cluster, client.add_grid(directory).grid.name)
        with nullcontext() if has_spare_time else activate_switch(switch_directory, plan_faults.NO_SPARE_TIME_SWITCH):
            case = submit_table(client, grid, 0, "offset_minutes,element,p_mw\n5,bus.2,200")
            results.append(wait_for_result(client, case))
    assert [result.summary.look_ahead_minutes for result in results] == [10, 10]
    for name in ("generators", "buses", "ders"):  # The digests differ with the names of the grids.
        assert results[0].read_table(name).equals(results[1].read_table(name))


@pytest.mark.parametrize(("is_failing", "expected_mw"), [(False, 20), (True, 0)])
def test_large_plan_is_screened_after_publication(cluster, client, tmp_path, switch_directory, is_failing, expected_mw):
    security, ramps = {"outages": ["branch.*"], "rating": "A"}, {"generator_ramps": "element,ramp_mw\ngen.3,20"}
    read_two_bus_grid(tmp_path, "mpc.branch(:, 6) = 160;", ramps, name=(grid := uuid.uuid4().hex), security=security)
    client.add_grid(tmp_path)
    # The first plan needs no N-1 row, and the second one's screening finds that of the later peak.
    low, peak = (f"offset_minutes,element,p_mw\n,bus.2,105\n5,bus.2,{mw}" for mw in (105, 200))
    with activate_switch(switch_directory, plan_faults.LARGE_SWITCH), ExitStack() as failure:
        with activate_switch(switch_directory, plan_faults.SCREENING_PAUSE_SWITCH):  # A cold plan is screened then too.
            wait_for_result(client, submit_table(client, grid, 0, low))
            wait_until(lambda: not client.get_health().grids[grid].is_settled)
        wait_until(lambda: client.get_health().grids[grid].is_settled)
        with activate_switch(switch_directory, plan_faults.SCREENING_PAUSE_SWITCH):
            unscreened = wait_for_result(client, submit_table(client, grid, 1, peak))
            wait_until(lambda: not client.get_health().grids[grid].is_settled)
            if is_failing:
                failure.enter_context(activate_switch(switch_directory, plan_faults.SCREENING_FAILURE_SWITCH))
            case = submit_table(client, grid, 2, peak)
        result = wait_for_result(client, case)
    assert unscreened.read_table("generators").p_mw[2] == pytest.approx(0, abs=1)
    assert result.summary.solve_path[0].startswith("plan_warm:converged")
    assert result.read_table("generators").p_mw[2] == pytest.approx(expected_mw, abs=2)
    wait_until(lambda: client.get_health().grids[grid].is_settled)
