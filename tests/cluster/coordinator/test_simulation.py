"""Scripted and random faults against the coordinator's and the workers' protocol code, in virtual time."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.alternatives.checkpoint_standbys import CHECKPOINT_SWITCH, install_checkpoints
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.settings import StandbyMode
from tdopf.cluster.protocol import work
from tdopf.cluster.protocol.replication import ASSIGN_FEEDERS, Assignment, GridVersion
from tdopf.cluster.protocol.work import FeederComputationError
from tdopf.cluster.transport.method import RemoteError
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.cluster.worker import session
from tdopf.results import lifecycle
from tdopf.results.warm_starts import COLD_START
from tdopf.solver.interface import FeederStateLostError
from tests.support.simulated_cluster import (
    HashingSolver,
    SimulatedCluster,
    SimulatedLeader,
    replace_numerics,
    run_at_round,
    run_in_virtual_time,
    simulate,
    start_warm_cluster,
)


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


@simulate
async def test_fault_free_solve_is_warm_and_sends_no_hedge():
    _, leader, first = await start_warm_cluster()
    second = await leader.solve_case()
    assert (first.origins == 0).all() and (second.origins == first.states).all()
    assert sum(audit.hedged_request_count for audit in second.audits) == 0


@pytest.mark.parametrize(("solve_seconds", "is_moved_during_solve"), [(3.0, False), (8.0, True)])
@simulate
async def test_feeders_of_a_lost_worker_move_after_a_short_solve_or_during_a_long_one(
    solve_seconds, is_moved_during_solve
):
    cluster, leader, _ = await start_warm_cluster()
    placement = leader.placement

    async def lose_worker(round_index):
        if round_index == 0:
            await cluster.kill_worker("worker-0")
        elif round_index == 8:
            await asyncio.sleep(solve_seconds)
            assert (leader.placement != placement) == is_moved_during_solve
            assert leader.replicator.is_settled == is_moved_during_solve

    await leader.solve_case(before_round=lose_worker, publishes=False)
    await asyncio.sleep(1)
    health = leader.replicator.get_health("leader")
    assert health.is_settled and health.replicated_feeder_count == health.feeder_count


@pytest.mark.parametrize("standby_mode", StandbyMode)
@pytest.mark.parametrize("round_index", [0, 5, 8])
@pytest.mark.parametrize("fault", ["kill", "pause", "hold", "pause domain"])
@simulate
async def test_standby_continues_without_a_cold_start(fault, round_index, standby_mode):
    cluster, leader, first = await start_warm_cluster(standby_mode=standby_mode)
    actions = {
        "kill": [lambda: cluster.kill_worker("worker-0")],
        "pause": [lambda: cluster.pause_worker("worker-0", 60)],
        "hold": [lambda: cluster.hold_replies("worker-0", 2)],
        "pause domain": [lambda: cluster.pause_worker("worker-0", 60), lambda: cluster.pause_worker("worker-3", 60)],
    }
    second = await leader.solve_case(before_round=run_at_round(round_index, *actions[fault]))
    assert len(second.attempts) == 1 and (second.origins == first.states).all()
    assert sum(audit.hedged_request_count for audit in second.audits) > 0
    assert max(audit.seconds for audit in second.audits) < 0.5  # Virtual time.
    third = await leader.solve_case()
    assert (third.origins == second.states).all()


@pytest.mark.parametrize("has_relays", [False, True])
@simulate
async def test_standbys_store_the_node_parts_of_a_worker_that_is_lost_after_finalization(has_relays):
    cluster, leader, _ = await start_warm_cluster(has_relays=has_relays)
    second = await leader.solve_case(before_confirmation=lambda: cluster.kill_worker("worker-0"))
    assert {audit.operation for audit in second.audits if audit.hedged_request_count} == {"CONFIRMSTORAGE"}
    assert ((await leader.solve_case()).origins == second.states).all()


@simulate
async def test_node_parts_of_another_result_than_the_assembled_one_are_refused(monkeypatch):
    cluster, leader, _ = await start_warm_cluster()

    async def change_results():
        monkeypatch.setattr(lifecycle.LoadedFeeder, "finalize_case", lambda *_: ([0.0, 0.0], b"other part"))
        await cluster.kill_worker("worker-0")

    with pytest.raises(FeederStateLostError, match="another result"):
        await leader.solve_case(before_confirmation=change_results)


@simulate
async def test_checkpoint_alternative_continues_from_a_copied_state(monkeypatch, tmp_path):
    install_checkpoints(tmp_path, step_interval=2, set_attribute=monkeypatch.setattr)
    (tmp_path / CHECKPOINT_SWITCH).touch()
    cluster, leader, first = await start_warm_cluster()
    with mock.patch.object(HashingSolver, "import_state", autospec=True, side_effect=HashingSolver.import_state) as spy:
        second = await leader.solve_case(before_round=run_at_round(6, lambda: cluster.kill_worker("worker-0")))
    assert spy.call_count == 4 and (second.origins == first.states).all()


@simulate
async def test_worker_that_restarts_with_another_build_during_a_solve_is_left_out():
    cluster, leader, first = await start_warm_cluster()
    upgrade = (lambda: cluster.kill_worker("worker-0"), lambda: cluster.start_worker("worker-0", build="next"))
    assert ((await leader.solve_case(before_round=run_at_round(3, *upgrade))).origins == first.states).all()
    health = await leader.wait_until_settled()
    assert (health.unreachable_workers, health.replicated_feeder_count) == (("worker-0",), 24)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="in an earlier layout, no coordinator may have workers")
@simulate
async def test_case_is_solved_when_every_coordinator_is_upgraded_before_any_worker():
    cluster, leader, _ = await start_warm_cluster()
    for name in list(cluster.workers):
        await cluster.kill_worker(name)
        cluster.start_worker(name, build="previous")
    async with asyncio.timeout(90):  # A forecast's default deadline, in virtual time.
        assert (await leader.solve_case()).audits


@simulate
async def test_late_replies_are_discarded_and_the_primary_resumes():
    cluster, leader, _ = await start_warm_cluster()
    outcome = await leader.solve_case(20, run_at_round(2, lambda: cluster.pause_worker("worker-0", 0.3)))
    assert any(reason.startswith("stale") for audit in outcome.audits for reason in audit.discarded_counts)
    assert all(audit.used_counts == {audit.tag: 24} for audit in outcome.audits)
    assert all(audit.linearized_counts == {audit.tag.barrier: 24} for audit in outcome.audits if audit.tag.barrier)
    assert not any(audit.hedged_request_count for audit in outcome.audits[-2:])


@simulate
async def test_losing_both_copies_starts_only_those_feeders_cold():
    cluster, leader, first = await start_warm_cluster()
    victims = set(leader.placement["f0"])
    is_lost = np.array([set(replicas) == victims for replicas in leader.placement.values()])
    kills = [lambda name=name: cluster.kill_worker(name) for name in victims]
    second = await leader.solve_case(before_round=run_at_round(3, *kills))
    assert len(second.attempts) == 2
    assert (second.origins == np.where(is_lost, 0, first.states)).all()
    assert (await leader.wait_until_settled()).replicated_feeder_count == 24


@pytest.mark.parametrize("has_relays", [False, True])
@simulate
async def test_paused_worker_with_the_only_new_warm_starts_is_replaced_from_the_older_ones(has_relays):
    cluster, leader, first = await start_warm_cluster(has_relays=has_relays, defer_warm_start_copies=True)
    leader.replicator.pause_assignments()
    second = await leader.solve_case()
    is_paused = np.array([replicas.primary == "worker-0" for replicas in leader.placement.values()])
    started = cluster.loop.time()
    third = await leader.solve_case(before_round=run_at_round(3, lambda: cluster.pause_worker("worker-0", 60)))
    assert (third.origins == np.where(is_paused, first.states, second.states)).all()
    round_seconds = [audit.seconds for audit in third.audits if audit.seconds is not None]
    assert len(round_seconds) == 11 and np.mean(round_seconds) < 0.06  # Two simulated hops take 56 ms on average.
    lost_seconds = cluster.loop.time() - started - sum(round_seconds)
    assert lost_seconds < 0.44  # Virtual time. A heartbeat times out after 3 s.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="warm starts are copied only after the publication")
@simulate
async def test_worker_that_is_lost_just_after_a_publication_takes_no_warm_start_with_it():
    cluster, leader, _ = await start_warm_cluster()
    second = await leader.solve_case()
    await cluster.kill_worker("worker-0")
    assert ((await leader.solve_case()).origins == second.states).all()


@simulate
async def test_short_pause_is_awaited_if_the_alternative_is_a_cold_start():
    cluster = SimulatedCluster()
    leader = SimulatedLeader(cluster)
    await leader.wait_until_settled()
    leader.replicator.pause_assignments()
    first = await leader.solve_case()
    second = await leader.solve_case(before_round=run_at_round(3, lambda: cluster.pause_worker("worker-0", 1.5)))
    assert len(second.attempts) == 1 and (second.origins == first.states).all()


@simulate
async def test_replication_is_restored_before_the_next_loss():
    cluster, leader, first = await start_warm_cluster()
    for name in cluster.names:
        await cluster.kill_worker(name)
        cluster.start_worker(name)
        assert (await leader.wait_until_settled()).replicated_feeder_count == 24
    assert ((await leader.solve_case()).origins == first.states).all()


@pytest.mark.parametrize("seed", range(20))
@simulate
async def test_every_feeder_keeps_two_copies_while_a_returning_domain_is_filled(seed):
    cluster, leader, _ = await start_warm_cluster(seed=seed, worker_count=16, domain_count=4, feeder_count=160)
    returning, get_many = cluster.names[::4], cluster.blobs.get_many
    for name in returning:
        await cluster.kill_worker(name)
    await leader.wait_until_settled()

    async def read_slowly(refs):
        await asyncio.sleep(cluster.random.uniform(0, 2))
        return await get_many(refs)

    cluster.blobs.get_many = read_slowly
    for name in returning:
        cluster.loop.call_later(cluster.random.uniform(0, 6), cluster.start_worker, name)
    for _ in range(200):
        await asyncio.sleep(0.1)
        domains = defaultdict(set)
        for name, node in cluster.workers.items():
            for grid in node.worker._grids.values():
                for key in grid.replicas.warm_starts.adopted:
                    domains[key].add(cluster.config.get_node(name).failure_domain)
        assert min(len(domains[key]) for key in cluster.model.blobs) >= 2


@simulate
async def test_unpublished_case_leaves_the_warm_starts_unchanged():
    _, leader, first = await start_warm_cluster()
    await leader.solve_case(publishes=False)
    await leader.wait_until_settled()
    assert ((await leader.solve_case()).origins == first.states).all()


@simulate
async def test_draining_both_replicas_hands_over_the_warm_starts():
    cluster, leader, first = await start_warm_cluster()
    drained = set(leader.placement["f0"])
    nodes = tuple(replace(node, draining=node.name in drained) for node in cluster.config.nodes)
    cluster.config = replace(cluster.config, nodes=nodes)
    await leader.wait_until_settled()
    assert all(cluster.workers[name].worker.get_details()["feeder_count"] == 0 for name in drained)
    assert ((await leader.solve_case()).origins == first.states).all()


@simulate
async def test_assignment_that_arrives_after_a_newer_one_drops_nothing():
    cluster, leader, first = await start_warm_cluster()
    delayed = Assignment(GridVersion("grid", leader.epoch, COLD_START), 0, {}, {})
    for node in cluster.config.nodes:
        with pytest.raises(RemoteError, match="FencedError"):
            await cluster.call(node.address, ASSIGN_FEEDERS, delayed, timeout=1)
    assert ((await leader.solve_case()).origins == first.states).all()


@simulate
async def test_hundreds_of_workers_load_their_models_in_turn():
    cluster = SimulatedCluster(worker_count=200, feeder_count=600)
    get_many, readers = cluster.blobs.get_many, asyncio.Semaphore(64)
    was_overloaded = []

    async def read_with_limited_capacity(refs):
        was_overloaded.append(readers.locked())
        async with readers:
            return await get_many(refs)

    cluster.blobs.get_many = read_with_limited_capacity
    health = await SimulatedLeader(cluster).wait_until_settled()
    assert (health.loaded_model_number, health.feeders_without_standby) == (1, 0)
    assert not any(was_overloaded)


@simulate
async def test_new_model_version_keeps_the_warm_starts_of_unchanged_feeders():
    cluster, leader, first = await start_warm_cluster()
    cluster.model = cluster.create_model(["added", *list(cluster.model.blobs)[:-1]], number=2)
    leader.update_target()
    assert (await leader.solve_case()).origins.tolist() == [0, *first.states[:-1]]


@simulate
async def test_repeatedly_slow_worker_is_demoted_and_later_restored():
    cluster, leader, _ = await start_warm_cluster()
    for expected in [(), ("worker-0",)]:
        await leader.solve_case(before_round=run_at_round(0, lambda: cluster.hold_replies("worker-0", 2)))
        assert (await leader.wait_until_settled()).demoted_workers == expected
    assert not any("worker-0" in replicas for replicas in leader.placement.values())
    await asyncio.sleep(100)
    assert any(replicas.primary == "worker-0" for replicas in leader.placement.values())


@simulate
async def test_new_leader_keeps_the_placement_and_the_old_one_cannot_disturb_it():
    cluster, old_leader, first = await start_warm_cluster()
    new_leader = SimulatedLeader(cluster, epoch=2, published_id=old_leader.published_id)
    await new_leader.wait_until_settled()
    assert new_leader.placement == old_leader.placement

    async def solve_as_old_leader():
        with pytest.raises(WorkersUnavailableError):
            await old_leader.solve_case()

    second = await new_leader.solve_case(before_round=run_at_round(3, solve_as_old_leader))
    assert len(second.attempts) == 1 and (second.origins == first.states).all()


@simulate
async def test_replica_that_replays_to_another_state_cannot_finalize(monkeypatch):
    cluster, leader, _ = await start_warm_cluster()
    execute_command = HashingSolver.execute_command

    def perturb_arithmetic():
        monkeypatch.setattr(
            HashingSolver, "execute_command", lambda self, command, row: execute_command(self, command, row + 1e-15)
        )

    with pytest.raises(FeederStateLostError):
        await leader.solve_case(8, run_at_round(8, perturb_arithmetic, lambda: cluster.kill_worker("worker-0")))


@pytest.mark.parametrize("worker_count", [1, 2, 6, 40])
@simulate
async def test_exception_on_every_replica_of_a_feeder_fails_the_case_by_name(monkeypatch, worker_count):
    leader = SimulatedLeader(SimulatedCluster(worker_count=worker_count))
    await leader.wait_until_settled()
    await leader.solve_case()
    await leader.wait_until_settled()
    begin_case = lifecycle.LoadedFeeder.begin_case
    monkeypatch.setattr(
        lifecycle.LoadedFeeder,
        "begin_case",
        lambda self, *rest: 1 / 0 if self.name == "f7" else begin_case(self, *rest),
    )
    with pytest.raises(FeederComputationError, match="feeder f7: ZeroDivisionError"):
        await leader.solve_case()
    assert not (await leader.wait_until_settled()).demoted_workers


@pytest.mark.parametrize("error", [MemoryError(), ValueError("corrupt")], ids=repr)
@pytest.mark.parametrize("round_index", [0, 5])
@simulate
async def test_error_of_one_worker_goes_to_the_standbys_and_demotes_it(error, round_index):
    cluster, leader, first = await start_warm_cluster()
    second = await leader.solve_case(8, run_at_round(round_index, lambda: cluster.break_worker("worker-0", error)))
    assert len(second.attempts) == 1 and (second.origins == first.states).all()
    assert (await leader.wait_until_settled()).demoted_workers == ("worker-0",)
    third = await leader.solve_case()
    assert (third.origins == second.states).all()
    assert sum(audit.hedged_request_count for audit in third.audits) == 0


@simulate
async def test_error_of_a_standby_does_not_fail_a_round_that_the_primary_answers():
    cluster, leader, first = await start_warm_cluster(worker_count=3, standby_mode=StandbyMode.MIRROR)
    cluster.break_worker("worker-1", ValueError())
    assert ((await leader.solve_case()).origins == first.states).all()


@simulate
async def test_both_replicas_out_of_memory_start_only_their_feeders_cold():
    cluster, leader, first = await start_warm_cluster()
    victims = set(leader.placement["f0"])
    is_lost = np.array([set(replicas) == victims for replicas in leader.placement.values()])
    for name in victims:
        cluster.break_worker(name, MemoryError())
    assert ((await leader.solve_case()).origins == np.where(is_lost, 0, first.states)).all()
    assert set((await leader.wait_until_settled()).demoted_workers) == victims


@simulate
async def test_case_fails_when_every_worker_is_out_of_memory():
    cluster, leader, _ = await start_warm_cluster()
    for name in cluster.names:
        cluster.break_worker(name, MemoryError())
    with pytest.raises(FeederComputationError, match="MemoryError"):
        await leader.solve_case()


async def inject_random_faults(cluster):
    generator = cluster.random
    while True:
        await asyncio.sleep(generator.expovariate(5))
        name = generator.choice(cluster.names + cluster.relay_names)
        seconds = generator.choice([0.05, 0.2, 0.2, 1.0, 5.0])
        match generator.randrange(6):
            case 0:
                await cluster.kill_worker(name)
                cluster.loop.call_later(seconds, cluster.start_worker, name)
            case 1 | 2:
                cluster.pause_worker(name, seconds)
            case 3:
                cluster.hold_replies(name, seconds)
            case _:
                cluster.reset_connections(name)


async def inject_random_errors(cluster):
    while True:
        await asyncio.sleep(cluster.random.expovariate(2))
        cluster.break_worker(cluster.random.choice(cluster.names[:4]), MemoryError(), seconds=0.1)


async def run_fault_campaign(seed, has_errors=False, has_relays=False):
    mode = StandbyMode.MIRROR if seed % 3 == 1 else StandbyMode.REPLAY
    cluster, leader, _ = await start_warm_cluster(seed=seed, standby_mode=mode, has_relays=has_relays)
    published_states = [np.zeros(24), (await leader.solve_case()).states]
    await leader.wait_until_settled()
    faults = asyncio.gather(inject_random_faults(cluster), *([inject_random_errors(cluster)] if has_errors else []))
    for _ in range(8):
        if cluster.random.random() < 0.2:  # The old leader keeps running, as after a pause.
            leader = SimulatedLeader(cluster, leader.epoch + 1, leader.published_id)
        publishes = cluster.random.random() < 0.8
        with suppress(FeederStateLostError, WorkersUnavailableError):
            outcome = await leader.solve_case(publishes=publishes)
            assert (outcome.origins == published_states).any(axis=0).all(), "a warm start was never published"
            published_states += [outcome.states] * publishes
    await cancel_tasks([faults])
    await asyncio.sleep(10)
    await leader.solve_case()
    health = await leader.wait_until_settled()
    assert health.replicated_feeder_count == 24 and not health.unreachable_workers


@pytest.mark.parametrize("seed", range(45))
def test_random_faults_never_give_the_master_a_wrong_row(seed):
    run_in_virtual_time(run_fault_campaign(seed))


@pytest.mark.parametrize("seed", range(15))
def test_random_faults_and_worker_errors_never_fail_a_case_or_give_a_wrong_row(seed):
    run_in_virtual_time(run_fault_campaign(seed, has_errors=True))


@pytest.mark.parametrize("seed", range(20))
def test_random_faults_of_relays_and_workers_never_give_the_master_a_wrong_row(seed):
    run_in_virtual_time(run_fault_campaign(seed, has_errors=seed % 2, has_relays=True))


@pytest.fixture
def skip_replayed_steps(monkeypatch):
    """Also disable the workers' own detection of the diverged state, so that only the simulation can detect it."""
    replay_steps = session.Session._replay_steps
    monkeypatch.setattr(work, "_CHECKSUM_WEIGHTS", np.zeros_like(work._CHECKSUM_WEIGHTS))

    def replay_first_and_last_step(self, request, steps, priority):
        return replay_steps(self, request, [steps[0], steps[-1]], priority)

    monkeypatch.setattr(session.Session, "_replay_steps", replay_first_and_last_step)


@pytest.mark.usefixtures("skip_replayed_steps")
@pytest.mark.parametrize("seed", range(5))
@simulate
async def test_simulation_detects_a_standby_that_skips_the_replay(seed):
    cluster, leader, _ = await start_warm_cluster(seed=seed)
    with pytest.raises(AssertionError, match="another state"):
        await leader.solve_case(before_round=run_at_round(5, lambda: cluster.kill_worker("worker-0")))


@pytest.mark.usefixtures("skip_replayed_steps")
def test_most_fault_campaigns_detect_a_standby_that_skips_the_replay():
    messages = []
    for seed in range(15):
        try:
            run_in_virtual_time(run_fault_campaign(seed))
        except AssertionError as error:
            messages.append(str(error))
    assert all("another state" in message for message in messages)
    assert len(messages) >= 12  # A campaign can end without using any reply that follows a replay.
