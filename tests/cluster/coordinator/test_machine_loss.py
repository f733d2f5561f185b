"""The detection of a silent machine, and the pause of background work for a forecast, in virtual time."""

import asyncio
import random
from unittest import mock

import numpy as np
import pytest

from tdopf.cluster.coordinator.background_control import BackgroundControl
from tdopf.cluster.coordinator.domain_monitor import monitor_domains
from tdopf.cluster.transport.background_gate import BackgroundGate
from tests.support.simulated_cluster import (
    HashingSolver,
    SimulatedLeader,
    replace_numerics,
    run_at_round,
    simulate,
    start_warm_cluster,
)
from tests.support.watched_catalog import WatchedCatalog

DOMAIN_0 = ("worker-0", "worker-3")
EXECUTE_COMMAND = HashingSolver.execute_command


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


def pause_workers(cluster, names, seconds=60):
    for name in names:
        cluster.pause_worker(name, seconds)


def count_loaded_models(cluster, name):
    return sum(len(grid.replicas._models) for grid in cluster.workers[name].worker._grids.values())


@pytest.mark.parametrize(
    ("paused", "expected"),
    [(DOMAIN_0, {"domain-0"}), (DOMAIN_0[:1], set()), ((*DOMAIN_0, "worker-1", "worker-4"), set())],
)
@simulate
async def test_only_a_whole_domain_of_a_minority_is_silent_and_only_until_it_answers(paused, expected):
    cluster, leader, _ = await start_warm_cluster()
    leader.tasks.start(monitor_domains(leader.membership, cluster))
    await asyncio.sleep(1)
    pause_workers(cluster, paused, seconds=1)
    await asyncio.sleep(0.4)
    assert leader.membership.silent_domains == expected
    await asyncio.sleep(1)
    assert not leader.membership.silent_domains


@simulate
async def test_silent_domain_is_hedged_before_a_long_round_would_be_late():
    cluster, leader, first = await start_warm_cluster()
    put = cluster.blobs.put_stripe

    async def put_slowly(data, placement_key):
        await asyncio.sleep(2)
        return await put(data, placement_key)

    cluster.blobs.put_stripe = put_slowly
    second = await leader.solve_case(8, run_at_round(8, lambda: pause_workers(cluster, DOMAIN_0)))
    assert (second.origins == first.states).all()
    assert sum(audit.seconds for audit in second.audits[-2:]) < 2.5  # Waiting for the median would take more than 4 s.


@simulate
async def test_new_leader_routes_around_the_silent_domain_at_once_and_evenly():
    cluster, old_leader, first = await start_warm_cluster(feeder_count=120)
    await old_leader.tasks.cancel_all()
    pause_workers(cluster, DOMAIN_0)
    leader = SimulatedLeader(cluster, epoch=2, published_id=old_leader.published_id)
    started = cluster.loop.time()
    second = await leader.solve_case(iteration_count=0)
    assert cluster.loop.time() - started < 0.6 and (second.origins == first.states).all()
    assert np.ptp([len(indices) for indices in second.attempts[0].home_batches.values()]) <= 6


@pytest.mark.parametrize(
    ("iteration_count", "diverges_at", "expected_command_count"),
    [(8, None, 3), (5, None, 0), (3, None, 4), (8, 2, 9)],
    ids=["longer", "same length", "shorter", "other rows"],
)
@simulate
async def test_workers_repeat_no_work_for_a_new_leader_unless_its_commands_differ(
    iteration_count, diverges_at, expected_command_count
):
    cluster, old_leader, first = await start_warm_cluster()
    is_lost = asyncio.Event()

    def lose_leader():
        is_lost.set()
        return asyncio.sleep(1000)

    old_leader.generator = random.Random(1)
    old_leader.tasks.start(old_leader.solve_case(8, run_at_round(5, lose_leader)))
    await is_lost.wait()
    new_leader = SimulatedLeader(cluster, epoch=2, published_id=old_leader.published_id)
    new_leader.generator = random.Random(1)
    with mock.patch.object(HashingSolver, "execute_command", autospec=True, side_effect=EXECUTE_COMMAND) as spy:
        # The leader asserts that each reply, and each finalized solution, is that of its own commands.
        second = await new_leader.solve_case(iteration_count, run_at_round(diverges_at, new_leader.generator.random))
    assert spy.call_count == 24 * expected_command_count and (second.origins == first.states).all()


@simulate
async def test_new_leader_with_another_warm_start_inherits_nothing():
    cluster, old_leader, _ = await start_warm_cluster()
    old_leader.generator = random.Random(1)
    cluster.blobs.put_stripe = lambda data, placement_key: asyncio.sleep(1000)
    old_leader.tasks.start(old_leader.solve_case())
    await asyncio.sleep(1)
    del cluster.blobs.put_stripe
    # The interrupted solve has proposed its warm starts, and this leader finds it published.
    new_leader = SimulatedLeader(cluster, epoch=2, published_id=old_leader.published_id + 1)
    new_leader.generator = random.Random(1)
    second = await new_leader.solve_case()
    assert (second.origins == second.states).all()


async def start_refill():
    """Return a cluster whose worker-0 has restarted and is loading slowly, its leader, and a running control."""
    cluster, leader, _ = await start_warm_cluster(feeder_count=240)
    get_many = cluster.blobs.get_many

    async def read_slowly(refs):
        await asyncio.sleep(0.5)
        return await get_many(refs)

    await cluster.kill_worker("worker-0")
    await leader.wait_until_settled()
    cluster.blobs.get_many = read_slowly
    cluster.start_worker("worker-0")
    while count_loaded_models(cluster, "worker-0") < 8:
        await asyncio.sleep(0.1)
    catalog = WatchedCatalog()
    control = BackgroundControl(cluster, catalog.priority)
    leader.tasks.start(control.pause_for_forecasts())
    return cluster, leader, control, catalog


@simulate
async def test_replication_pauses_for_a_forecast_which_uses_what_is_loaded_and_then_completes():
    cluster, leader, control, catalog = await start_refill()
    with control.control_replicator(leader.replicator):
        catalog.priority.expect_forecast()
        await asyncio.sleep(0.6)
        loaded_count = count_loaded_models(cluster, "worker-0")
        catalog.add_pending_case()
        outcome = await leader.solve_case(40, publishes=False)
        assert count_loaded_models(cluster, "worker-0") == loaded_count < 20
        assert len(outcome.attempts[0].home_batches["worker-0"]) >= 8
        catalog.end_pending_case()
        await asyncio.sleep(1)
        assert count_loaded_models(cluster, "worker-0") > loaded_count
        await asyncio.sleep(10)
        assert (await leader.wait_until_settled()).replicated_feeder_count == 240


@pytest.mark.parametrize("cause", ["endless forecasts", "abandoned upload", "lost coordinator"])
@simulate
async def test_no_pause_starves_the_replication(cause):
    cluster, leader, control, catalog = await start_refill()
    with control.control_replicator(leader.replicator):
        catalog.priority.expect_forecast() if cause == "abandoned upload" else catalog.add_pending_case()
        await asyncio.sleep(0.1)
        if cause == "lost coordinator":
            await leader.tasks.cancel_all()
        await asyncio.sleep(60)
        assert count_loaded_models(cluster, "worker-0") >= 60
    for name in cluster.names:  # Without a leader, Python's garbage collector could destroy their pending tasks.
        await cluster.kill_worker(name)


@simulate
async def test_gate_opens_when_told_or_when_its_pause_ends():
    gate, loop = BackgroundGate(), asyncio.get_running_loop()
    gate.pause_work(5)
    await gate.wait_until_open()
    assert loop.time() == pytest.approx(5)
    gate.pause_work(5)
    loop.call_later(1, gate.pause_work, 0)
    await asyncio.gather(gate.wait_until_open(), gate.wait_until_open())
    assert loop.time() == pytest.approx(6)
