"""No operation passes from a deleted grid to the next grid of its name, or from a broken grid to another."""

import time
from unittest.mock import patch

import pytest

from tdopf.cluster.catalog import errors, keys
from tdopf.cluster.catalog.case_sweep import CaseSweep
from tdopf.cluster.catalog.replica_fallback import CaseFinder
from tdopf.cluster.etcd.messages import Delete, EtcdUnavailableError, Put
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.messages import StorageUnavailableError
from tests.cluster.catalog.test_catalog import (
    START_TIME,
    GridDriver,
    publish_history,
    run_with_grid,
    use_small_archive_pages,
)


async def replace_grid(grid):
    await grid.catalog.store.delete_grid(grid.name)
    await grid.register_model("successor")
    await grid.elect_leader()


async def create_sweep(grid):
    store = grid.catalog.store
    return CaseSweep(grid.context, store, await store.read_grid(grid.name), CLUSTER_CLOCK.get_bounds)


async def delete_and_roll_back_etcd(grid):
    items = [item for item in (await grid.etcd.get_prefix(keys.ROOT)).items if grid.name in item.key]
    await grid.create_catalog().store.delete_grid(grid.name)
    await grid.etcd.transact([], [Delete(keys.TOMBSTONES + grid.name), *(Put(item.key, item.value) for item in items)])


@run_with_grid
async def test_operations_of_a_deleted_grid_never_reach_its_successor(grid):
    old_id, case, catalog = grid.id, await grid.publish_case(await grid.submit_case(0)), grid.catalog
    old_record = await catalog.get_grid(grid.name)
    await replace_grid(grid)
    await grid.submit_case(0)
    expected = await catalog.get_grid(grid.name)
    timing = {"received_at": time.time(), "deadline_seconds": 600}
    for operation in (
        catalog.plan_submission(old_record, START_TIME, 1),
        catalog.accept_forecast(old_id, START_TIME, case.forecast, model=case.model, revision=1, **timing),
        catalog.accept_study(old_id, START_TIME, case.forecast, model=case.model, **timing),
        catalog.accept_replay(old_id, case.case_id, **timing),
        catalog.withdraw_case(old_id, case.case_id),
        catalog.store.update_grid(old_id, await grid.prepare_publication(case), grid.leadership),
        catalog.store.read_case(old_id, case.case_id),
        catalog.store.read_cases(old_id, studies=False, before=None, limit=1),
        catalog.store.read_models(old_id),
    ):
        with pytest.raises(errors.GridDeletedError):
            await operation
    assert await catalog.get_grid(grid.name) == expected


@run_with_grid
async def test_delayed_transactions_neither_delete_nor_create_a_grid(grid):
    with patch.object(grid.etcd, "transact", wraps=grid.etcd.transact) as transact:
        await replace_grid(grid)

    async def retransmit_transactions():
        for call in transact.call_args_list:
            await grid.etcd.transact(*call.args)
        return await grid.etcd.get(keys.GRIDS + grid.name)

    expected = await grid.etcd.get(keys.GRIDS + grid.name)
    assert await retransmit_transactions() == expected
    await grid.catalog.store.delete_grid(grid.name)
    assert await retransmit_transactions() is None


@run_with_grid
async def test_new_grid_inherits_nothing_from_an_interrupted_restoration(grid):
    await grid.register_model("second version")
    await publish_history(grid, range(2))
    await grid.etcd.transact([], [Delete(keys.GRIDS + grid.name)])
    record = await grid.register_model("successor")
    assert await grid.catalog.list_model_versions(grid.name) == [record.model]
    assert await grid.catalog.list_cases(grid.name) == await grid.catalog.list_cases(grid.name, studies=True) == []


@run_with_grid
async def test_sweep_does_not_archive_a_deleted_grid_into_its_successor(grid):
    await publish_history(grid, range(6))
    put_blob, sweep = grid.blobs.put_using_reserve, await create_sweep(grid)

    async def replace_grid_then_put(data):
        grid.blobs.put_using_reserve = put_blob
        await replace_grid(grid)
        return await put_blob(data)

    grid.blobs.put_using_reserve = replace_grid_then_put
    with use_small_archive_pages(), pytest.raises(errors.GridDeletedError):
        _ = [case async for case in sweep.iterate_cases()]
    assert await grid.catalog.list_cases(grid.name) == []


@run_with_grid
async def test_running_sweep_expires_nothing_after_retention_is_extended(grid):
    cases = await publish_history(grid, range(3))
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    sweep = await create_sweep(grid)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=None)
    with pytest.raises(errors.ConflictError, match="policy"):
        _ = [case async for case in sweep.iterate_cases()]
    assert [await grid.reload_case(case) for case in cases] == cases


@run_with_grid
async def test_replica_that_missed_a_deletion_serves_no_case_of_that_grid(grid):
    case = await grid.publish_case(await grid.submit_case(0))
    with patch("tdopf.cluster.catalog.catalog.Catalog.get_grid", side_effect=EtcdUnavailableError):
        caching_finder = CaseFinder(grid.context, grid.create_catalog())
        assert await caching_finder.find_current_revision(grid.name, START_TIME) == case
        await delete_and_roll_back_etcd(grid)
        with pytest.raises(EtcdUnavailableError):
            await caching_finder.find_current_revision(grid.name, START_TIME)
        with (
            patch.object(grid.blobs, "read_marks", side_effect=StorageUnavailableError),
            pytest.raises(EtcdUnavailableError),
        ):
            await CaseFinder(grid.context, grid.create_catalog()).find_case(grid.name, case.case_id)
    await grid.catalog.store.delete_grid(grid.name)


@run_with_grid
async def test_retention_applies_without_a_quorum(grid):
    old, *_ = await publish_history(grid, range(2))
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    for member in grid.etcd.endpoints.get_addresses():
        assert await grid.etcd.is_member_serving(member, timeout=30)  # It has then applied the policy.
    with patch.object(grid.catalog, "get_case", side_effect=EtcdUnavailableError):
        assert (await CaseFinder(grid.context, grid.catalog).find_case(grid.name, old.case_id)).result_expired


@run_with_grid
async def test_deletion_that_etcd_has_lost_is_refused_and_then_repeated(grid):
    await grid.publish_case(await grid.submit_case(0))
    await delete_and_roll_back_etcd(grid)
    grid.catalog = grid.create_catalog()
    with pytest.raises(errors.MetadataBehindError, match="a deletion"):
        await grid.get_latest()
    await grid.catalog.acknowledge_metadata_loss(grid.name)
    assert (await grid.register_model()).incarnation == 1
    assert await grid.catalog.list_cases(grid.name) == []


@run_with_grid
async def test_broken_grids_are_listed_with_their_errors_and_can_be_deleted(grid):
    broken = behind, damaged, lost = [GridDriver(grid.context) for _ in range(3)]
    for other in broken:
        await other.register_model()
        await grid.blobs.advance_mark(other.name, 10**16)
    await grid.etcd.transact([], [Put(keys.GRIDS + damaged.name, b"{"), Delete(keys.GRIDS + lost.name)])
    listed = await grid.create_catalog().list_grids()
    assert listed.errors.keys() == {other.name for other in broken}
    assert {grid.name, behind.name} <= {record.name for record in listed.records}
    for other in broken:
        await grid.catalog.store.delete_grid(other.name)
    assert (await grid.create_catalog().list_grids()).errors == {}
