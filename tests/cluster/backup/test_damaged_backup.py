"""What a damaged file of a backup, or a grid that etcd has lost, costs."""

import time
from unittest.mock import AsyncMock

import pytest

from tdopf.cluster.backup import restore
from tdopf.cluster.backup.create import create_backup
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import read_root
from tdopf.cluster.catalog.errors import ConflictError, MetadataBehindError
from tdopf.cluster.catalog.study_keys import StudyName
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.model.errors import InputError
from testbed.service import run_tdopf
from tests.cluster.catalog.test_catalog import GridDriver, list_all_cases, use_small_archive_pages

pytestmark = pytest.mark.anyio


@pytest.fixture
async def grid(context):
    driver = GridDriver(context)
    await driver.register_model()
    await driver.elect_leader()
    driver.cases = [await driver.publish_case(await driver.submit_case(minute)) for minute in range(3)]
    yield driver
    await driver.catalog.store.delete_grid(driver.name)


def back_up(grid, path):
    return create_backup(grid.context, BackupDirectory(path), lambda *_: None)


async def delete_and_restore(grid, path):
    await grid.catalog.store.delete_grid(grid.name)
    return await restore_backup(grid.context, BackupDirectory(path), None, lambda *_: None)


def invert_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


async def test_each_damaged_file_loses_only_itself(grid, tmp_path):
    await grid.catalog.update_policy(grid.name, nodes_retention_seconds=1e-6)
    with use_small_archive_pages():
        await collect_garbage(grid.context, 3600.0)
    grid.cases = [await grid.reload_case(case) for case in grid.cases]  # With their expiry flags.
    stored_bytes = (await back_up(grid, tmp_path)).stored_bytes
    nodes = (await grid.get_latest()).manifest.files["nodes.parquet"].blobs
    leaves = [*nodes, *(case.forecast for case in grid.cases), *(case.tables for case in grid.cases[:-1])]
    leaf_digests = {ref.digest for ref in leaves}
    for path in [*tmp_path.glob("snapshots/*"), *tmp_path.glob("blobs/*/*")]:
        invert_bit(path)
        report = await delete_and_restore(grid, tmp_path)
        invert_bit(path)
        is_lost = path.name in leaf_digests
        assert report.damaged_files == (str(path),) * is_lost
        assert report.copied_bytes == stored_bytes - is_lost * path.stat().st_size
        assert await list_all_cases(grid, studies=False) == grid.cases[::-1]
        assert (await grid.get_latest()).case == grid.cases[-1]


async def test_next_backup_repairs_every_damaged_file(grid, tmp_path):
    await back_up(grid, tmp_path)
    paths = list(tmp_path.glob("**/blobs/*/*"))
    for path in paths:
        invert_bit(path)
    assert set((await back_up(grid, tmp_path)).repaired_files) == set(map(str, paths))
    assert (await delete_and_restore(grid, tmp_path)).damaged_files == ()


async def test_command_names_missing_files_and_drops_a_latest_without_tables(cluster, grid, tmp_path):
    await back_up(grid, tmp_path)
    paths = BackupDirectory(tmp_path).get_blob_paths(grid.cases[-1].tables)
    for path in paths:
        path.unlink()
    await grid.catalog.store.delete_grid(grid.name)
    command = ("cluster", "restore", tmp_path, "--data-dir", cluster.path, "--grid")
    assert "has no grid 'other'" in run_tdopf(*command, "other", expected_status=2)
    assert f"{paths[0]} is damaged or missing" in run_tdopf(*command, grid.name, expected_status=1)
    assert (await grid.catalog.get_grid(grid.name)).latest is None
    assert await list_all_cases(grid, studies=False) == grid.cases[::-1]


async def test_grid_that_is_behind_its_mark_fails_the_backup_but_not_the_other_grids(grid, tmp_path):
    behind = GridDriver(grid.context)
    await behind.register_model()
    await grid.blobs.advance_mark(behind.name, 10**16)
    with pytest.raises(MetadataBehindError, match=f"every grid except {behind.name}"):
        await back_up(grid, tmp_path)
    await grid.catalog.store.delete_grid(behind.name)
    report = await delete_and_restore(grid, tmp_path)
    assert (list(report.latest_forecast_times), report.omitted_grids) == ([grid.name], (behind.name,))


async def test_restored_latest_is_stale_until_a_forecast_after_the_snapshot_is_published(grid, tmp_path):
    pending = await grid.submit_case(3)
    await back_up(grid, tmp_path)
    assert (await grid.get_latest()).stale_reason is None
    await delete_and_restore(grid, tmp_path)
    assert "restored from a backup" in (await grid.get_latest()).stale_reason

    grid.id = (await grid.catalog.get_grid(grid.name)).id
    await grid.elect_leader()
    await grid.publish_case(pending)
    assert "restored from a backup" in (await grid.get_latest()).stale_reason
    await grid.publish_case(await grid.submit_case(4))
    assert (await grid.get_latest()).stale_reason is None


async def test_interrupted_restoration_queues_no_study(grid, tmp_path, monkeypatch):
    commit_step = restore._Restoration.commit_step

    async def interrupt_last_step(restoration, operations):
        if any(operation.key == keys.GRIDS + grid.name for operation in operations):
            raise InterruptedError
        await commit_step(restoration, operations)

    await grid.submit_case(3, accept=grid.catalog.accept_study)
    await back_up(grid, tmp_path)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(restore._Restoration, "commit_step", interrupt_last_step)
        await delete_and_restore(grid, tmp_path)
    assert await grid.catalog.studies.count_studies([grid.name]) == {grid.name: 0}
    await delete_and_restore(grid, tmp_path)
    assert await grid.catalog.studies.count_studies([grid.name]) == {grid.name: 1}


async def test_queue_entry_that_precedes_the_grids_is_deleted_only_after_an_interruption(grid, tmp_path, monkeypatch):
    commit_step, studies = restore._Restoration.commit_step, grid.catalog.studies

    async def interrupt_last_step(restoration, operations):
        if any(operation.key == keys.GRIDS + grid.name for operation in operations):
            await studies.delete_orphaned_entry(study)
            assert await studies.count_studies([grid.name]) == {grid.name: 1}
            raise InterruptedError
        await commit_step(restoration, operations)

    study = StudyName(grid.name, (await grid.submit_case(3, accept=grid.catalog.accept_study)).case_id)
    await back_up(grid, tmp_path)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(restore, "_MAX_FINAL_KEYS", 0)
        patch.setattr(restore._Restoration, "commit_step", interrupt_last_step)
        await delete_and_restore(grid, tmp_path)
    await studies.delete_orphaned_entry(study)  # As the study coordinator that claims it does.
    remaining_counts = await studies.count_studies([grid.name])
    await delete_and_restore(grid, tmp_path)
    await studies.delete_orphaned_entry(study)
    assert (remaining_counts, await studies.count_studies([grid.name])) == ({grid.name: 0}, {grid.name: 1})


async def test_backup_on_a_machine_with_a_fast_clock_ends_no_case(grid, tmp_path, monkeypatch):
    pending = await grid.submit_case(3)
    read_time = time.time
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: read_time() + 2 * pending.deadline_seconds)
        await back_up(grid, tmp_path)
    assert await grid.reload_case(pending) == pending


async def test_backup_of_a_later_release_is_refused(grid, tmp_path, monkeypatch):
    monkeypatch.setattr("tdopf.cluster.backup.create.DIRECTORY_FORMAT_VERSION", DIRECTORY_FORMAT_VERSION - 1)
    with pytest.raises(ConflictError, match=f"directory format version {DIRECTORY_FORMAT_VERSION}"):
        await back_up(grid, tmp_path)
    assert BackupDirectory(tmp_path).list_snapshot_numbers() == []


async def test_lost_archive_page_costs_only_its_own_cases(grid, tmp_path):
    grid.cases += [await grid.publish_case(await grid.submit_case(minute)) for minute in range(3, 12)]
    with use_small_archive_pages():
        await collect_garbage(grid.context, 3600.0)
    await back_up(grid, tmp_path)
    archive = grid.catalog.store.archive
    lost_page, _, *_ = (await archive.fetch_index((await read_root(grid.etcd, grid.name)).index)).pages
    lost_cases = (await archive.fetch_page(lost_page.blob)).values()
    for path in BackupDirectory(tmp_path).get_blob_paths(lost_page.blob):
        path.unlink()
    assert len((await delete_and_restore(grid, tmp_path)).damaged_files) == 1

    assert lost_page not in (await archive.fetch_index((await read_root(grid.etcd, grid.name)).index)).pages
    assert await list_all_cases(grid, studies=False) == [case for case in grid.cases[::-1] if case not in lost_cases]


async def test_backup_of_a_rebuilt_cluster_hides_neither_grids_nor_revocations(grid, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("tdopf.cluster.backup.create.read_revocations", AsyncMock(return_value={"digest": 0.0}))
        await back_up(grid, tmp_path)
    await grid.catalog.store.delete_grid(grid.name)
    await back_up(grid, tmp_path)
    assert BackupDirectory(tmp_path).read_snapshot(2)[1].token_revocations == {"digest": 0.0}
    with pytest.raises(InputError, match=r"snapshot 2, has no grid.*--snapshot 1"):
        await restore_backup(grid.context, BackupDirectory(tmp_path), None, lambda *_: None)


@pytest.mark.parametrize("has_later_backup", [False, True])
async def test_damaged_snapshot_hides_no_revocation_of_an_earlier_one(grid, tmp_path, monkeypatch, has_later_backup):
    revocations = AsyncMock(side_effect=[{}, {"digest": 0.0}, {}, {}])
    monkeypatch.setattr("tdopf.cluster.backup.create.read_revocations", revocations)
    monkeypatch.setattr("tdopf.cluster.backup.restore.apply_revocations", apply := AsyncMock(return_value=()))
    for _ in range(3):
        await back_up(grid, tmp_path)
    for path in BackupDirectory(tmp_path)._get_snapshot_paths(3):
        path.write_bytes(b"damaged")
    if has_later_backup:
        await back_up(grid, tmp_path)
    await grid.catalog.store.delete_grid(grid.name)
    await restore_backup(grid.context, BackupDirectory(tmp_path), 1, lambda *_: None)
    assert apply.call_args.args[1] == {"digest": 0.0}


@pytest.mark.parametrize("snapshot_number", [1, 2])
@pytest.mark.parametrize("expiry_times", [(0.0, 4e9), (4e9, 0.0)])
async def test_earliest_expiry_time_of_a_token_is_restored(grid, tmp_path, monkeypatch, expiry_times, snapshot_number):
    """A rebuilt cluster can give an overlap to a token that an earlier snapshot knows as revoked."""
    revocations = [{"digest": expiry_time} for expiry_time in expiry_times]
    monkeypatch.setattr("tdopf.cluster.backup.create.read_revocations", AsyncMock(side_effect=revocations))
    monkeypatch.setattr("tdopf.cluster.backup.restore.apply_revocations", apply := AsyncMock(return_value=()))
    for _ in revocations:
        await back_up(grid, tmp_path)
    await grid.catalog.store.delete_grid(grid.name)
    await restore_backup(grid.context, BackupDirectory(tmp_path), snapshot_number, lambda *_: None)
    assert apply.call_args.args[1] == {"digest": 0.0}
