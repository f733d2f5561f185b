"""No worker state of a deleted grid, or of a term that etcd has lost, affects a later case. In virtual time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tdopf.cluster.catalog.errors import GridDeletedError
from tdopf.cluster.coordinator.unloading import GridUnloader
from tdopf.model.grid import GridSettings
from tdopf.results import lifecycle
from tests.support.simulated_cluster import (
    GRID_ID,
    SimulatedCluster,
    SimulatedLeader,
    replace_numerics,
    simulate,
    start_warm_cluster,
)


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


def start_unloader(leader, epoch, is_deleted=False, watched_epoch=None):
    """Run an unloader whose etcd has a leader of ``epoch``, or no grid."""
    check_exists = mock.AsyncMock(side_effect=GridDeletedError if is_deleted else None)
    watched_grids = {} if is_deleted else {"grid": SimpleNamespace(id=GRID_ID)}
    catalog = SimpleNamespace(
        grid_listeners=[], watched_grids=watched_grids, store=mock.Mock(check_exists=check_exists)
    )
    leader_key = SimpleNamespace(items=[SimpleNamespace(create_revision=epoch)], revision=1000)
    services = SimpleNamespace(
        catalog=catalog,
        membership=leader.membership,
        priority=mock.AsyncMock(),
        etcd=SimpleNamespace(get_range=mock.AsyncMock(return_value=leader_key)),
    )
    leader.tasks.start(GridUnloader(services, lambda _: watched_epoch or epoch).unload_grids_forever())
    catalog.grid_listeners[0]()


def count_feeders(cluster):
    return sum(node.worker.get_details()["feeder_count"] for node in cluster.workers.values())


@pytest.mark.parametrize("incarnation", [1, 0], ids=["added again", "added again after etcd lost it"])
@simulate
async def test_case_of_an_equal_id_uses_its_own_settings_after_an_interrupted_solve(monkeypatch, incarnation):
    used_settings, finalize_case = [], lifecycle.LoadedFeeder.finalize_case
    monkeypatch.setattr(
        lifecycle.LoadedFeeder,
        "finalize_case",
        lambda self, *rest: used_settings.append(self._settings) or finalize_case(self, *rest),
    )
    cluster = SimulatedCluster()
    killed_leader = SimulatedLeader(cluster)
    await killed_leader.wait_until_settled()
    killed_leader.tasks.start(killed_leader.solve_case(before_round=lambda _: asyncio.sleep(1000)))
    await asyncio.sleep(1)
    cluster.model.header.settings = GridSettings(max_tap_moves=1)
    await SimulatedLeader(cluster, epoch=2, incarnation=incarnation).solve_case()
    assert [settings.max_tap_moves for settings in used_settings] == [1] * 24


@simulate
async def test_grid_that_is_added_again_has_no_warm_start_of_its_predecessor():
    cluster, _, _ = await start_warm_cluster()
    assert not (await SimulatedLeader(cluster, epoch=2, incarnation=1).solve_case()).origins.any()


@simulate
async def test_deleted_grid_is_unloaded_without_its_leader_and_from_a_worker_that_was_paused():
    cluster, leader, _ = await start_warm_cluster()
    await leader.tasks.cancel_all()
    leader.tasks.start(leader.membership.monitor_nodes())
    cluster.pause_worker("worker-0", 60)
    start_unloader(leader, 0, is_deleted=True)
    await asyncio.sleep(30)
    assert count_feeders(cluster) == cluster.workers["worker-0"].worker.get_details()["feeder_count"] > 0
    await asyncio.sleep(60)
    assert not any(node.worker._grids for node in cluster.workers.values())


@simulate
async def test_workers_accept_a_lower_epoch_after_the_revision_of_etcd_went_back():
    cluster = SimulatedCluster()
    lost_leader = SimulatedLeader(cluster, epoch=100)
    await lost_leader.solve_case()
    await lost_leader.tasks.cancel_all()
    leader = SimulatedLeader(cluster, epoch=7)
    start_unloader(leader, 7)
    await asyncio.wait_for(leader.solve_case(), 60)


@simulate
async def test_lagging_watch_unloads_nothing():
    cluster = SimulatedCluster()
    leader = SimulatedLeader(cluster, epoch=7)
    first = await leader.solve_case()
    start_unloader(leader, 7, watched_epoch=3)
    await asyncio.sleep(60)
    assert ((await leader.solve_case()).origins == first.states).all()
