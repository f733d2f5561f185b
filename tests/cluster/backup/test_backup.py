"""Backups of a serving cluster, checked by restoring them into another cluster."""

import gzip

import pytest

from tdopf.client import Client
from tdopf.cluster.backup import create
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.catalog import case_sweep, grid_snapshot, keys
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.changes import read_all_changes
from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.collection.collector import collect_garbage
from testbed.cluster import start_cluster, wait_until
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)
from tests.support.stored_directory import GRID_NAME, read_contents

# These describe the running processes, and are not needed in another cluster.
TRANSIENT_PREFIXES = (keys.LEADERS, keys.ANNOUNCEMENTS, keys.PROGRESS, keys.HEALTH, keys.LAST_COLLECTION)
TRANSIENT_PREFIXES += (keys.COLLECTION_START, keys.HISTORY_ID)
TRANSIENT_PREFIXES += (keys.COLLECTION_REPORT, keys.COLLECTOR, keys.STUDY_ADMISSIONS, keys.STUDY_PROGRESS)
# A snapshot has only the digests of the revoked tokens, and no request can outlive its cluster.
TRANSIENT_PREFIXES += (keys.TOKENS, keys.WRITES, keys.CASE_WRITES)


def ignore_progress(completed_count, total_count):
    pass


def run_collection(cluster):
    return cluster.run(lambda context: collect_garbage(context, 0)).deleted_count


def back_up(cluster, path):
    return cluster.run(lambda context: create.create_backup(context, BackupDirectory(path), ignore_progress))


def connect_client(cluster):
    return Client(cluster.urls, cluster.tokens.admin, timeout=60)


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """A cluster with two model versions, and with cases of every kind both in etcd and in the archive."""
    root = tmp_path_factory.mktemp("source")
    with start_cluster(root) as cluster, connect_client(cluster) as client, pytest.MonkeyPatch.context() as patch:
        client.add_grid(write_grid(root / "grid", GRID_NAME, FEEDER_ROWS[:1]))
        publish_forecast(client, GRID_NAME, 0, encode_forecast(0.9))
        assert run_forecast(client, GRID_NAME, 1, INFEASIBLE_FORECAST).status == "failed"
        client.add_grid(write_grid(root / "grid", GRID_NAME))
        client.update_policy(GRID_NAME, interval_seconds=900)
        for index in (2, 3):
            publish_forecast(client, GRID_NAME, index, encode_forecast(0.8 + index / 100))
            wait_for_result(client, client.submit_study(GRID_NAME, encode_forecast(0.7 + index / 100)))
        client.wait_for_batch(client.submit_batch(GRID_NAME, [encode_forecast(0.6)] * 2, batch_id="loads"))
        patch.setattr(case_sweep, "RECENT_CASE_COUNT", 1)
        run_collection(cluster)
        yield cluster


@pytest.fixture(scope="module")
def target(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("target"), worker_count=1) as cluster:
        yield cluster


def test_every_key_is_backed_up_or_transient(source, monkeypatch):
    monkeypatch.setattr(grid_snapshot, "_PAGE_SIZE", 1)
    (grid,) = source.run(lambda context: grid_snapshot.read_grid_snapshots(context.etcd))
    items = source.run(lambda context: context.etcd.get_prefix(keys.ROOT)).items
    expected = {item.key for item in items if not (item.lease or item.key.startswith(TRANSIENT_PREFIXES))}
    changes = source.run(lambda context: read_all_changes(context.etcd))
    assert {*grid.values, keys.GRIDS + GRID_NAME, *(keys.CHANGES + each.change_id for each in changes)} == expected
    assert keys.ARCHIVES + GRID_NAME in expected


def test_unreadable_snapshot_restores_nothing(source, target, tmp_path):
    def restore(expected_status=2):
        arguments = ("cluster", "restore", tmp_path, "--data-dir", target.path)
        return run_tdopf(*arguments, expected_status=expected_status)

    assert "holds no completed backup" in restore()
    back_up(source, tmp_path)
    for snapshot_path in tmp_path.rglob("*.json.gz"):
        snapshot_path.write_bytes(
            gzip.compress(gzip.decompress(snapshot_path.read_bytes()).replace(b"backup/1", b"backup/2"))
        )
    assert "of a newer release" in restore()
    with connect_client(target) as client:
        assert client.list_grids() == []


def test_garbage_collection_waits_for_a_restoration(source, target, tmp_path):
    back_up(source, tmp_path)

    def interrupt_restoration(completed_count, total_count):
        with pytest.raises(ConflictError, match="restor"):
            run_collection(target)
        raise InterruptedError

    with pytest.raises(InterruptedError):
        target.run(lambda context: restore_backup(context, BackupDirectory(tmp_path), None, interrupt_restoration))
    assert run_collection(target) > 0


def test_restored_cluster_serves_the_snapshot_and_solves_new_cases(source, target, tmp_path, monkeypatch):
    """A forecast that is published while the catalog is being read appears in no part of that snapshot."""
    with connect_client(source) as client:
        expected_first, expected_summary = read_contents(client), client.get_batch_summary(GRID_NAME, "loads")
        assert run_tdopf("cluster", "backup", tmp_path, "--data-dir", source.path, "--json")["snapshot"] == 1
        list_grid_ranges = keys.list_grid_ranges

        def publish_during_reading(grid_name):
            monkeypatch.undo()
            publish_forecast(client, GRID_NAME, 4, encode_forecast(0.95))
            return list_grid_ranges(grid_name)

        monkeypatch.setattr(keys, "list_grid_ranges", publish_during_reading)
        report = back_up(source, tmp_path)
        assert (report.snapshot, report.copied_bytes) == (2, 0)
        third = back_up(source, tmp_path)
        assert 0 < third.copied_bytes < third.stored_bytes / 2

    output = run_tdopf("cluster", "restore", tmp_path, "--snapshot", 2, "--data-dir", target.path)
    assert format_interval(3) in output
    with connect_client(target) as client:
        assert read_contents(client) == expected_first
        run_collection(target)
        assert read_contents(client) == expected_first
        assert client.get_batch_summary(GRID_NAME, "loads") == expected_summary
        assert "restored from a backup" in client.get_latest(GRID_NAME).stale_reason
        assert publish_forecast(client, GRID_NAME, 4).summary.digest == client.get_latest(GRID_NAME).digest
        assert not client.get_latest(GRID_NAME).stale
        first_case = client.get_case(GRID_NAME, format_interval(0))
        replay = wait_for_result(client, client.replay_case(GRID_NAME, first_case.case_id))
        assert replay.summary.objective == pytest.approx(first_case.objective, rel=1e-6)

        before = read_contents(client)
        output = run_tdopf("cluster", "restore", tmp_path, "--data-dir", target.path, expected_status=1)
        assert f"already has these grids: {GRID_NAME}" in output
        assert read_contents(client) == before


def collect_warm_state(source, grid, interval, scale, storage_names):
    """Supersede the latest result of the snapshot ``grid``, and collect until those nodes lack its warm state."""
    with connect_client(source) as client:
        publish_forecast(client, GRID_NAME, interval, encode_forecast(scale))
    copies = [source.get_blob_copy(name, grid.record.latest.warm_state) for name in storage_names]
    wait_until(lambda: run_collection(source) == 0 and not any(copy.exists() for copy in copies))


def test_blob_that_is_collected_during_a_backup_is_not_lost(source, tmp_path, monkeypatch):
    async def read_then_supersede(etcd, omitted_names):
        monkeypatch.undo()
        grids = await create.read_grid_snapshots(etcd)
        collect_warm_state(source, grids[0], 10, 0.85, ["storage-0"])
        return grids

    monkeypatch.setattr(create, "read_grid_snapshots", read_then_supersede)
    report = back_up(source, tmp_path)
    assert report.lost_blob_count == 0
    assert report.latest_forecast_times[GRID_NAME].isoformat().startswith(format_interval(10)[:-1])


def test_blob_that_is_collected_while_a_storage_node_is_down_does_not_fail_a_backup(source, tmp_path, monkeypatch):
    async def read_then_supersede(etcd, omitted_names):
        monkeypatch.undo()
        grids = await create.read_grid_snapshots(etcd)
        collect_warm_state(source, grids[0], 11, 0.8, source.get_node_names("storage"))
        source.stop_node("storage-2")
        return grids

    monkeypatch.setattr(create, "read_grid_snapshots", read_then_supersede)
    try:
        assert back_up(source, tmp_path).lost_blob_count == 0
    finally:
        source.start_node("storage-2")


def test_blob_that_the_cluster_has_lost_is_reported(source, tmp_path):
    case = source.run(lambda context: Catalog(context.etcd, context.blobs).get_case(GRID_NAME, format_interval(0)))
    for name in source.get_node_names("storage"):
        source.get_blob_copy(name, case.result).corrupt_byte()
    output = run_tdopf("cluster", "backup", tmp_path, "--data-dir", source.path, expected_status=1)
    assert "lacks 1 blobs" in output
    assert BackupDirectory(tmp_path).read_snapshot(None)[1].lost_blobs == {case.result}
