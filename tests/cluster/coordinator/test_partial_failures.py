"""Workers that lack storage, compute other bits or fall behind in one grid only. In virtual time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.coordinator.replication.placement import Replicas
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.settings import StandbyMode
from tdopf.cluster.protocol.replication import Replica
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.results.warm_starts import COLD_START
from tdopf.solver.interface import FeederStateLostError
from tests.support.simulated_cluster import (
    GRID_ID,
    HashingSolver,
    SimulatedStudy,
    replace_numerics,
    run_at_round,
    simulate,
    start_warm_cluster,
)

ROUNDING_COLUMN = 2


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


def disconnect_storage(cluster, name):
    """Return the worker's blob client, whose ``check_writable`` the caller may repair."""
    failure = mock.AsyncMock(side_effect=StorageUnavailableError("no majority"))
    blobs = cluster.workers[name].worker._blobs = SimpleNamespace(put_stripe=failure, check_writable=failure)
    return blobs


@pytest.mark.parametrize("has_relays", [False, True])
@simulate
async def test_worker_without_storage_is_avoided_although_it_has_the_only_new_warm_starts(has_relays):
    cluster, leader, _ = await start_warm_cluster(has_relays=has_relays, defer_warm_start_copies=True)
    leader.replicator.pause_assignments()
    await leader.solve_case()
    blobs = disconnect_storage(cluster, "worker-0")
    with pytest.raises(FeederStateLostError):
        await leader.solve_case()
    outcome = await leader.solve_case()
    assert "worker-0" not in outcome.attempts[0].home_batches and outcome.origins.all()

    blobs.put_stripe, blobs.check_writable = cluster.blobs.put_stripe, mock.AsyncMock()
    leader.replicator.resume_assignments()
    await leader.wait_until_settled()
    assert "worker-0" in (await leader.solve_case()).attempts[0].home_batches


@simulate
async def test_failed_storage_write_is_named_as_the_cause():
    cluster, leader, _ = await start_warm_cluster()
    for name in cluster.names:
        disconnect_storage(cluster, name)
    with pytest.raises(FeederStateLostError, match="StorageUnavailableError: no majority"):
        await leader.solve_case()


def give_each_worker_its_own_rounding(cluster, monkeypatch):
    """Make a reply's ``ROUNDING_COLUMN`` identify the worker that computed it."""
    execute_command, current = HashingSolver.execute_command, SimpleNamespace(index=None)

    def execute_with_rounding(self, command, row):
        reply = execute_command(self, command, row)
        reply[ROUNDING_COLUMN] = 1 + current.index * np.finfo(float).eps
        return reply

    monkeypatch.setattr(HashingSolver, "execute_command", execute_with_rounding)
    for index, name in enumerate(cluster.names):
        scheduler = cluster.workers[name].worker._scheduler

        def run_items(job, index=index, run_items=scheduler._run_items):
            current.index = index
            return run_items(job)

        scheduler._run_items = run_items


@pytest.mark.parametrize("has_relays", [False, True])
@pytest.mark.parametrize("standby_mode", StandbyMode)
@pytest.mark.parametrize("fault", ["pause", "kill"])
@simulate
async def test_master_never_mixes_the_replies_of_replicas_that_compute_other_bits(
    monkeypatch, fault, standby_mode, has_relays
):
    cluster, leader, first = await start_warm_cluster(standby_mode=standby_mode, has_relays=has_relays)
    give_each_worker_its_own_rounding(cluster, monkeypatch)
    exchange_rows = leader._exchange_rows

    async def check_rounding(pool, operation, previous):
        replies = await exchange_rows(pool, operation, previous)
        assert previous is None or (replies[:, ROUNDING_COLUMN] == previous[:, ROUNDING_COLUMN]).all()
        return replies

    leader._exchange_rows = check_rounding
    faults = {"pause": lambda: cluster.pause_worker("worker-0", 1.5), "kill": lambda: cluster.kill_worker("worker-0")}
    assert ((await leader.solve_case(12, run_at_round(4, faults[fault]))).origins == first.states).all()


@pytest.mark.parametrize("standby_mode", StandbyMode)
@pytest.mark.parametrize(
    ("pause_seconds", "has_relays"), [(0.0, False), (0.0, True), (0.15, False), (0.9, False), (0.9, True)]
)
@simulate
async def test_solve_restarts_without_a_straggler_whose_standbys_compute_other_bits(
    monkeypatch, pause_seconds, standby_mode, has_relays
):
    cluster, leader, first = await start_warm_cluster(standby_mode=standby_mode, has_relays=has_relays)
    give_each_worker_its_own_rounding(cluster, monkeypatch)

    async def pause_straggler(round_index):
        if round_index >= 4:
            cluster.pause_worker("worker-0", pause_seconds)

    outcome = await leader.solve_case(30, pause_straggler)
    assert ("worker-0" in outcome.attempts[-1].home_batches) == (not pause_seconds)
    assert outcome.attempts[-1].find_slow_workers() <= ({"worker-0"} if pause_seconds else set())
    assert (outcome.origins == first.states).all()


@pytest.mark.parametrize("worker_count", [6, 64], ids=["one group", "two groups"])
@simulate
async def test_studies_of_a_batch_have_one_start_despite_publications_and_lost_workers(worker_count):
    cluster, leader, _ = await start_warm_cluster(worker_count=worker_count, domain_count=4, feeder_count=64)
    expected = (await SimulatedStudy(leader, "study-b.0", 10).solve_case(1)).origins
    await leader.solve_case(1)
    await leader.wait_until_settled()
    for name in leader.placement["f0"]:
        await cluster.kill_worker(name)
    assert ((await SimulatedStudy(leader, "study-b.1", 11).solve_case(1)).origins == expected).all()


@simulate
async def test_worker_that_is_slow_in_one_grid_is_demoted_despite_the_solves_of_another():
    _, leader, _ = await start_warm_cluster()
    for _ in range(2):
        leader.membership.record_slow_workers(GRID_ID, {"worker-0"}, 100.0)
        leader.membership.record_slow_workers(GridId("small", 0), set(), 100.0)
    assert leader.membership.get_demoted_workers() == {"worker-0"}


@pytest.mark.parametrize(("new_standby_warm_id", "is_kept"), [(COLD_START, True), (1, False)])
def test_former_standby_keeps_an_older_warm_start_until_the_new_standby_has_one(new_standby_warm_id, is_kept):
    model, directory = compute_blob_ref(b"model"), ReplicaDirectory()
    for worker, warm_id in {"primary": 2, "former": 1, "new": new_standby_warm_id}.items():
        directory.record_inventory(worker, {"f": Replica(model, worker == "primary", warm_id)})
    directory.placement = {"f": Replicas("primary", "new")}
    plan = directory.plan_inventories({"f": model}, set(directory.inventories))["former"]
    assert plan.replicas == ({"f": Replica(model, False, 1)} if is_kept else {})


@pytest.mark.parametrize(("domain_count", "expected_count"), [(1, 0), (2, 24)])
@simulate
async def test_standby_on_its_primarys_machine_counts_only_in_a_cluster_of_one_machine(domain_count, expected_count):
    cluster, leader, _ = await start_warm_cluster(worker_count=4, domain_count=domain_count)
    for name in ("worker-1", "worker-3"):
        await cluster.kill_worker(name)
    await asyncio.sleep(10)
    assert (await leader.wait_until_settled()).feeders_without_standby == expected_count


@simulate
async def test_standby_continues_in_a_forecast_that_directly_follows_a_publication():
    cluster, leader, _ = await start_warm_cluster()
    leader.replicator.pause_assignments()
    second = await leader.solve_case()
    third = await leader.solve_case(before_round=run_at_round(3, lambda: cluster.kill_worker("worker-0")))
    assert len(third.attempts) == 1 and (third.origins == second.states).all()
