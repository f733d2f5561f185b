"""The marks and counters of the storage nodes after a loss of etcd's data, or of their own."""

from functools import partial
from unittest.mock import AsyncMock, patch

import pytest

from tdopf.cluster.backup import restore
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.catalog import case_sweep, keys
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.errors import MetadataBehindError, NoResultError
from tdopf.cluster.catalog.transitions import mark_restored
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.etcd.messages import Delete, Put
from tdopf.cluster.storage.messages import StorageUnavailableError
from tests.cluster.backup.test_damaged_backup import back_up
from tests.cluster.catalog.test_catalog import GridDriver
from tests.cluster.collection.test_collector import list_copies, wait_for_copies
from tests.support.known_failures import mark_known_failure

pytestmark = pytest.mark.anyio


@pytest.fixture
async def grid(context):
    driver = GridDriver(context)
    await driver.register_model()
    await driver.elect_leader()
    driver.cases = [await driver.publish_case(await driver.submit_case(minute)) for minute in range(2)]
    await advance_marks(driver)
    yield driver
    await driver.catalog.store.delete_grid(driver.name)


async def advance_marks(grid):
    await grid.catalog.store.advance_marks([await grid.catalog.get_grid(grid.name)])


async def read_values(grid):
    items = (await grid.etcd.get_prefix(keys.ROOT)).items
    return {item.key: item.value for item in items if grid.name in item.key and not item.lease}


async def roll_back_etcd(grid, values):
    deletions = map(Delete, (await read_values(grid)).keys() - values.keys())
    await grid.etcd.transact([], [*deletions, *(Put(key, value) for key, value in values.items())])
    grid.catalog = grid.create_catalog()


async def begin_new_history(grid):
    """The shared etcd keeps other tests' keys, so it would not get a new ID as an empty one does."""
    await grid.etcd.put(keys.HISTORY_ID, grid.name.encode())


def restore_grid(grid, path):
    return restore.restore_backup(grid.context, BackupDirectory(path), None, lambda *_: None, [grid.name])


@pytest.mark.parametrize("restoration_count", [1, 2])
async def test_grid_that_is_recovered_after_its_restoration_is_not_deleted(grid, tmp_path, restoration_count):
    await back_up(grid, tmp_path)
    newest = await grid.publish_case(await grid.submit_case(2))
    await advance_marks(grid)
    values = await read_values(grid)
    for _ in range(restoration_count):
        await roll_back_etcd(grid, {})
        await restore_grid(grid, tmp_path)
        await advance_marks(grid)
    await roll_back_etcd(grid, values)

    with pytest.raises(MetadataBehindError):
        await grid.get_latest()
    await grid.catalog.acknowledge_metadata_loss(grid.name)
    latest = await grid.catalog.get_latest(grid.name)
    assert latest.case == newest and "restored" in latest.stale_reason


async def test_grid_that_is_recovered_after_a_restoration_and_a_collection_has_its_files(cluster, grid, tmp_path):
    await back_up(grid, tmp_path)
    newest = await grid.publish_case(await grid.submit_case(2))
    await wait_for_copies(cluster, newest.result)
    await advance_marks(grid)
    values = await read_values(grid)
    await roll_back_etcd(grid, {})
    await restore_grid(grid, tmp_path)
    await collect_garbage(grid.context, 0.0)
    await acknowledge_rollback(grid, values)
    assert (await grid.get_latest()).case == newest
    assert await grid.catalog.read_result_file(newest, "nodes.parquet")


@pytest.mark.parametrize("operation", ["set retention", "delete"])
async def test_blobs_of_a_lost_grid_are_deleted_with_those_of_its_restoration(cluster, grid, tmp_path, operation):
    await back_up(grid, tmp_path)
    lost_result = (await grid.publish_case(await grid.submit_case(2))).result
    await wait_for_copies(cluster, lost_result)
    await roll_back_etcd(grid, {})
    await restore_grid(grid, tmp_path)
    await collect_garbage(grid.context, 0.0)
    await wait_for_copies(cluster, garbage := await grid.put_text("garbage"))
    await collect_garbage(grid.context, 0.0)
    assert list_copies(cluster, lost_result) and not list_copies(cluster, garbage)

    if operation == "delete":
        await grid.catalog.store.delete_grid(grid.name)
        await restore_grid(grid, tmp_path)
    else:
        await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    await collect_garbage(grid.context, 0.0)
    assert not list_copies(cluster, lost_result)


async def test_result_of_a_lost_restoration_is_not_followed_by_an_older_latest(grid, tmp_path):
    await back_up(grid, tmp_path)
    values = await read_values(grid)
    await roll_back_etcd(grid, {})
    await restore_grid(grid, tmp_path)
    grid.id = (await grid.catalog.get_grid(grid.name)).id
    await grid.publish_case(await grid.submit_case(2))
    await advance_marks(grid)
    await roll_back_etcd(grid, values)

    await grid.catalog.acknowledge_metadata_loss(grid.name)
    assert (await grid.catalog.get_grid(grid.name)).latest is None
    assert await grid.catalog.get_case(grid.name, grid.cases[1].case_id) == grid.cases[1]


@pytest.mark.parametrize("history", ["delete, restore", "lose, restore, delete", "lose, interrupt, delete"])
async def test_lost_deletion_is_repeated_despite_a_restoration(grid, tmp_path, history):
    await back_up(grid, tmp_path)
    values = await read_values(grid)
    for step in history.split(", "):
        if step == "lose":
            await roll_back_etcd(grid, {})
        elif step == "delete":
            await grid.catalog.store.delete_grid(grid.name)
        elif step == "restore":
            await restore_grid(grid, tmp_path)
            await advance_marks(grid)
        else:
            with patch.object(restore, "_write_grids", side_effect=InterruptedError), pytest.raises(InterruptedError):
                await restore_grid(grid, tmp_path)
    await roll_back_etcd(grid, values)

    await grid.catalog.acknowledge_metadata_loss(grid.name)
    assert await grid.etcd.get(keys.GRIDS + grid.name) is None


@pytest.mark.parametrize("loses_publication", [False, True])
@pytest.mark.parametrize("field", ["result_retention_seconds", "nodes_retention_seconds"])
async def test_lost_change_of_retention_expires_no_result(grid, tmp_path, field, loses_publication):
    expected = await grid.catalog.read_result_file(grid.cases[0], "nodes.parquet")
    await grid.catalog.update_policy(grid.name, **{field: 1e-6})
    values = await read_values(grid)
    await grid.catalog.update_policy(grid.name, **{field: 1e9})
    if loses_publication:
        await grid.publish_case(await grid.submit_case(2))
        await advance_marks(grid)
    await roll_back_etcd(grid, values)

    for operation in (collect_garbage(grid.context, 0.0), grid.reload_case(grid.cases[0]), back_up(grid, tmp_path)):
        with pytest.raises(MetadataBehindError):
            await operation
    await grid.catalog.acknowledge_metadata_loss(grid.name)
    await collect_garbage(grid.context, 0.0)
    assert await grid.catalog.read_result_file(await grid.reload_case(grid.cases[0]), "nodes.parquet") == expected
    await grid.catalog.update_policy(grid.name, **{field: 1e-6})
    assert (await grid.reload_case(grid.cases[0])).nodes_expired


async def test_change_of_retention_during_an_upgrade_survives_an_earlier_releases_write(grid):
    """Directory version 3 drops the fields that it does not know."""
    catalog = Catalog(grid.etcd, grid.blobs, have_hosts_reached=lambda _: False)
    assert (await catalog.update_policy(grid.name, result_retention_seconds=1e9)).retention_version == 0


async def publish_correction(grid, minute, revision=1):
    accept = partial(grid.catalog.accept_forecast, revision=revision)
    return await grid.publish_case(await grid.submit_case(minute, f"correction {revision}", accept=accept))


async def acknowledge_rollback(grid, values):
    await advance_marks(grid)
    await roll_back_etcd(grid, values)
    await grid.catalog.acknowledge_metadata_loss(grid.name)


@pytest.mark.parametrize("loses_later_forecast", [False, True])
@pytest.mark.parametrize("has_second_loss", [False, True])
async def test_forecast_time_of_a_lost_correction_names_no_case(grid, loses_later_forecast, has_second_loss):
    earlier, replaced = grid.cases
    values = await read_values(grid)
    await publish_correction(grid, 1)
    if loses_later_forecast:
        await grid.publish_case(await grid.submit_case(2))
    await acknowledge_rollback(grid, values)
    later = await grid.publish_case(await grid.submit_case(3))
    if has_second_loss:
        values = await read_values(grid)
        await grid.publish_case(await grid.submit_case(4))
        await acknowledge_rollback(grid, values)

    with pytest.raises(NoResultError, match="correction"):
        await grid.catalog.get_current_revision(grid.name, replaced.forecast_time)
    assert await grid.reload_case(replaced) == replaced
    for case in (earlier, later):
        assert await grid.catalog.get_current_revision(grid.name, case.forecast_time) == case


async def test_correction_that_precedes_a_loss_stays_the_current_revision(grid):
    correction = await publish_correction(grid, 1)
    values = await read_values(grid)
    await grid.publish_case(await grid.submit_case(2))
    await acknowledge_rollback(grid, values)
    assert await grid.catalog.get_current_revision(grid.name, correction.forecast_time) == correction


async def test_stored_marks_do_not_grow_with_the_corrections(grid):
    mark_counts = set()
    for revision in (1, 2, 3):
        await publish_correction(grid, 1, revision)
        mark_counts.add(sum(grid.name in name for name in await grid.blobs.read_marks()))
    assert len(mark_counts) == 1


async def test_cached_mark_is_discarded_only_once_every_group_lacks_it(grid):
    await grid.catalog.store.refresh_marks()
    values = await read_values(grid)
    await grid.publish_case(await grid.submit_case(2))
    await advance_marks(grid)
    survivor = grid.catalog
    await survivor.store.refresh_marks()
    await roll_back_etcd(grid, values)
    record = (await survivor.store.read_grid(grid.name, check_mark=False)).record
    await grid.etcd.transact([], [create_record_put(keys.GRIDS + grid.name, mark_restored(record, record.incarnation))])
    await begin_new_history(grid)
    with patch.object(grid.blobs, "read_marks", return_value={}):
        for reply in ({"side_effect": StorageUnavailableError}, {"wraps": grid.blobs.read_marks_of_every_group}):
            with patch.object(grid.blobs, "read_marks_of_every_group", **reply), pytest.raises(MetadataBehindError):
                await survivor.store.refresh_marks()
                await survivor.get_latest(grid.name)
        with patch.object(grid.blobs, "read_marks_of_every_group", return_value={}):
            await survivor.store.refresh_marks()
            assert (await survivor.get_latest(grid.name)).case == grid.cases[1]


def lose_stored_marks(grid):
    stored = {}
    read_marks, advance_mark = AsyncMock(side_effect=stored.copy), AsyncMock(side_effect=stored.__setitem__)
    return patch.multiple(
        grid.blobs, read_marks=read_marks, read_marks_of_every_group=read_marks, advance_mark=advance_mark
    )


@pytest.mark.parametrize(
    "has_survivor",
    [True, pytest.param(False, marks=mark_known_failure("no copy of the mark remains", pytest.fail.Exception))],
)
async def test_loss_of_a_publication_and_of_its_mark_is_detected(grid, has_survivor):
    values, survivor = await read_values(grid), grid.catalog
    await grid.publish_case(await grid.submit_case(2))
    await advance_marks(grid)
    await survivor.store.refresh_marks()
    await roll_back_etcd(grid, values)
    with lose_stored_marks(grid):
        for catalog in [survivor] * has_survivor + [grid.catalog]:
            await catalog.store.refresh_marks()
            with pytest.raises(MetadataBehindError):
                await catalog.get_latest(grid.name)


@pytest.fixture
async def empty_grid(context):
    driver = GridDriver(context)
    await driver.register_model()
    await driver.elect_leader()
    yield driver
    await driver.catalog.store.delete_grid(driver.name)


async def lose_publication(grid, values):
    """Publish a case, roll etcd back to ``values``, and return a catalog that has cached the case's mark."""
    survivor = grid.catalog
    await grid.publish_case(await grid.submit_case(9))
    await advance_marks(grid)
    await survivor.store.refresh_marks()
    await roll_back_etcd(grid, values)
    return survivor


async def check_loss_is_detected(grid, survivor):
    for catalog in (survivor, grid.create_catalog()):
        await catalog.store.refresh_marks()
        with pytest.raises(MetadataBehindError):
            await catalog.get_latest(grid.name)


@pytest.mark.parametrize("publishes_older_case", [False, True])
async def test_loss_of_the_first_publication_and_of_its_mark_is_detected(empty_grid, publishes_older_case):
    survivor = await lose_publication(empty_grid, await read_values(empty_grid))
    with lose_stored_marks(empty_grid):
        if publishes_older_case:
            await empty_grid.publish_case(await empty_grid.submit_case(2))
        await check_loss_is_detected(empty_grid, survivor)


async def test_loss_of_one_of_two_grids_and_of_its_mark_is_detected(grid, empty_grid):
    survivor = await lose_publication(empty_grid, {})
    with lose_stored_marks(grid):
        await check_loss_is_detected(empty_grid, survivor)


async def test_loss_of_the_only_grid_and_of_its_mark_is_detected(empty_grid):
    survivor = await lose_publication(empty_grid, {})
    with lose_stored_marks(empty_grid):
        await check_loss_is_detected(empty_grid, survivor)


async def test_loss_of_the_first_publication_after_a_restoration_is_detected(grid, empty_grid, tmp_path):
    await back_up(grid, tmp_path)
    await grid.catalog.store.delete_grid(grid.name)
    await restore_grid(grid, tmp_path)
    grid.id = (await grid.catalog.get_grid(grid.name)).id
    await grid.elect_leader()
    survivor = await lose_publication(grid, await read_values(grid))
    with lose_stored_marks(grid):
        await check_loss_is_detected(grid, survivor)


async def test_cached_mark_does_not_apply_to_a_grid_that_is_restored_without_cases(empty_grid, tmp_path):
    await back_up(empty_grid, tmp_path)
    survivor = await lose_publication(empty_grid, {})
    with lose_stored_marks(empty_grid):
        await restore_grid(empty_grid, tmp_path)
        await survivor.store.refresh_marks()
        assert (await survivor.get_grid(empty_grid.name)).latest is None


async def test_cached_deletion_mark_does_not_apply_to_a_grid_that_is_added_after_the_loss(grid, empty_grid):
    survivor = grid.catalog
    await survivor.store.delete_grid(grid.name)
    await survivor.store.refresh_marks()
    await roll_back_etcd(grid, {})
    with lose_stored_marks(grid):
        record = await grid.register_model()
        await survivor.store.refresh_marks()
        assert await survivor.get_grid(grid.name) == record


async def test_cached_mark_does_not_apply_to_a_result_of_the_rebuilt_cluster(grid):
    survivor = await lose_publication(grid, {})
    await begin_new_history(grid)
    with lose_stored_marks(grid):
        await grid.register_model()
        case = await grid.publish_case(await grid.submit_case(2))
        await survivor.store.refresh_marks()
        assert (await survivor.get_latest(grid.name)).case == case


async def test_cached_mark_does_not_apply_to_a_grid_that_the_rebuilt_cluster_lacks(grid):
    survivor = await lose_publication(grid, {})
    await begin_new_history(grid)
    with lose_stored_marks(grid):
        assert await survivor.store.refresh_marks() == {}


async def test_lost_grid_is_added_after_the_start_of_a_collection(grid):
    await roll_back_etcd(grid, {})
    with pytest.raises(MetadataBehindError):
        await collect_garbage(grid.context, 0.0)
    assert (await grid.register_model()).lost_until == grid.cases[1].sequence_time


async def test_case_may_end_while_a_read_refreshes_the_marks(grid):
    case, store, read_marks = await grid.submit_case(2), grid.catalog.store, grid.blobs.read_marks
    other = Catalog(grid.etcd, grid.blobs)

    async def withdraw_case_and_read_marks():
        with patch.object(grid.blobs, "read_marks", read_marks):
            await other.withdraw_case((await other.get_grid(grid.name)).id, case.case_id)
            await store.read_all_grids()
            return await read_marks()

    grid.etcd.endpoints.opened_connection_count += 1
    with patch.object(grid.blobs, "read_marks", withdraw_case_and_read_marks):
        assert (await grid.catalog.get_latest(grid.name)).case == grid.cases[1]


async def test_repeated_deletion_stores_a_mark_that_only_a_minority_has(grid):
    with (
        patch.object(grid.blobs, "advance_mark", side_effect=StorageUnavailableError),
        pytest.raises(StorageUnavailableError),
    ):
        await grid.catalog.store.delete_grid(grid.name)
    minority_marks = await grid.blobs.read_marks() | {f"{grid.name}/1": 0}
    with patch.object(grid.blobs, "read_marks", return_value=minority_marks):
        await grid.catalog.store.delete_grid(grid.name)
    assert f"{grid.name}/1" in await grid.blobs.read_marks()


async def test_archive_is_readable_after_etcd_has_lost_a_collection(grid):
    with patch.object(case_sweep, "RECENT_CASE_COUNT", 1):
        await collect_garbage(grid.context, 0.0)
        values = await read_values(grid)
        await grid.publish_case(await grid.submit_case(2))
        await collect_garbage(grid.context, 0.0)
    await acknowledge_rollback(grid, values)
    assert await grid.catalog.get_case(grid.name, grid.cases[0].case_id) == grid.cases[0]
    assert await grid.catalog.list_cases(grid.name) == grid.cases[::-1]


async def test_grid_serves_without_an_archive_that_lost_collections_have_deleted(grid):
    with patch.multiple(case_sweep, create=True, RECENT_CASE_COUNT=1, _MAX_PREDECESSOR_COUNT=1):
        await collect_garbage(grid.context, 0.0)
        values = await read_values(grid)
        for minute in (2, 3):
            await grid.publish_case(await grid.submit_case(minute))
            await collect_garbage(grid.context, 0.0)
    await acknowledge_rollback(grid, values)
    assert await grid.catalog.list_cases(grid.name) == grid.cases[1:]
    assert (await grid.submit_case(9, accept=grid.catalog.accept_study)).status == "queued"


async def test_acknowledgement_fails_while_the_loss_of_the_archive_is_undecided(grid):
    with patch.object(case_sweep, "RECENT_CASE_COUNT", 1):
        await collect_garbage(grid.context, 0.0)
    with (
        patch.object(grid.context.blobs, "get", side_effect=StorageUnavailableError("storage-2 did not answer")),
        pytest.raises(StorageUnavailableError, match="repeat the command once every storage node runs"),
    ):
        await grid.catalog.acknowledge_metadata_loss(grid.name)
    assert await grid.catalog.list_cases(grid.name) == grid.cases[::-1]


async def test_grid_that_lost_only_studies_serves_without_its_deleted_archive(grid):
    with patch.multiple(case_sweep, RECENT_CASE_COUNT=1, _MAX_PREDECESSOR_COUNT=1):
        await collect_garbage(grid.context, 0.0)
        values = await read_values(grid)
        for minute in range(2, 6):
            study = await grid.submit_case(minute, accept=grid.catalog.accept_study)
            await grid.catalog.withdraw_case((await grid.catalog.get_grid(grid.name)).id, study.case_id)
            await collect_garbage(grid.context, 0.0)
    await acknowledge_rollback(grid, values)
    assert await grid.catalog.list_cases(grid.name) == grid.cases[1:]


@mark_known_failure("a collection keeps only the last _MAX_PREDECESSOR_COUNT archive indexes")
async def test_archive_is_readable_after_etcd_has_lost_more_collections_than_are_retained(grid):
    with patch.multiple(case_sweep, RECENT_CASE_COUNT=1, _MAX_PREDECESSOR_COUNT=1):
        await collect_garbage(grid.context, 0.0)
        values = await read_values(grid)
        for minute in (2, 3):
            await grid.publish_case(await grid.submit_case(minute))
            await collect_garbage(grid.context, 0.0)
    await acknowledge_rollback(grid, values)
    assert grid.cases[0] in await grid.catalog.list_cases(grid.name)
