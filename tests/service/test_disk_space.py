"""What health, metrics and readiness say about the storage nodes' disks. The reserve setting simulates a full one."""

import errno
import os
import shutil
from contextlib import contextmanager
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tdopf.api.errors import ConflictError
from tdopf.api.types import NodeHealth
from tdopf.cluster.catalog import case_sweep, keys
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.collection.schedule import collect_garbage_if_due
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.supervisor import status
from tdopf.formats.grid.bundle import pack_grid_bundle, unpack_grid_bundle
from tdopf.service.errors import describe_error
from tdopf.service.health import _find_filling_disks
from testbed.cluster import wait_until
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf, write_grid


@contextmanager
def fill_disks(cluster, *names, erase=False, reserve_ratio=1.5):
    """Set the reserve to ``reserve_ratio`` times the free space."""

    def restart_nodes(settings, erase):
        for name in names:
            cluster.stop_node(name)
            if erase:
                cluster.erase_disk(name)
        cluster.directory.write_config(replace(cluster.config, settings=settings, revision=cluster.config.revision + 1))
        for name in names:
            cluster.start_node(name, wait=False)
        cluster.wait_until_ready(*names)

    original = cluster.config.settings
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(status, "_MAX_COPY_WAIT_SECONDS", 0.0)
        restart_nodes(
            original | {"storage": {"min_free_bytes": int(shutil.disk_usage(cluster.path).free * reserve_ratio)}}, erase
        )
    try:
        yield
    finally:
        restart_nodes(original, erase=False)


def read_storage_metrics(http, name):
    families = text_string_to_metric_families(http.get("/metrics").text)
    samples = [sample for family in families for sample in family.samples if sample.labels.get("node") == name]
    return {sample.name.removeprefix("tdopf_storage_"): sample.value for sample in samples}


def test_free_space_and_days_until_full_are_reported(cluster, client, http, grid):
    wait_until(lambda: read_storage_metrics(http, "storage-0")["days_until_full"] < float("inf"))
    metrics = read_storage_metrics(http, "storage-0")
    assert 0 < metrics["free_bytes"] < shutil.disk_usage(cluster.path).total
    assert metrics["stored_bytes"] > 0
    assert metrics["days_until_full"] > 0
    wait_until(lambda: not client.get_health().problems)  # The new grid's feeders have no standby at first.
    assert "Days until full" in run_tdopf("health", cluster=cluster)


def test_batch_that_would_fill_the_disks_is_refused(cluster, client, grid):
    publish_forecast(client, grid, 0)
    with fill_disks(cluster, "storage-0", "storage-1"), pytest.raises(ConflictError, match="half of its free 0 GB"):
        client.submit_batch(grid, [encode_forecast()])
    assert client.list_batches(grid) == []


def test_disk_that_fills_within_two_weeks_is_a_warning():
    def find_warnings(days):
        details = {"days_until_full": days, "free_bytes": 5e10, "is_full": False}
        return list(_find_filling_disks((NodeHealth("storage-0", "storage", "a", True, details),)))

    assert find_warnings(None) == find_warnings(14.0) == []
    assert "storage-0 will be full in 2.9 days, with 50.0 GB free" in find_warnings(2.9)[0]


def test_gateway_is_not_ready_while_most_disks_are_full(cluster, client, http, grid):
    digest = publish_forecast(client, grid, 0).summary.digest
    with fill_disks(cluster, "storage-0", "storage-1"):
        wait_until(lambda: "free disk space" in http.get("/readyz").text)
        assert http.get("/readyz").status_code == 503
        path = f"/v1/grids/{grid}/forecasts/{format_interval(1)}"
        assert http.put(path, content=encode_forecast(0.9), headers={"Content-Type": "text/csv"}).status_code == 503
        wait_until(lambda: sum("disk is full" in problem for problem in client.get_health().problems) == 2)
        assert read_storage_metrics(http, "storage-1")["days_until_full"] == 0
        assert client.get_latest(grid).digest == digest
    wait_until(lambda: http.get("/readyz").status_code == 200)


def test_retention_frees_space_on_full_disks(cluster, client, grid, monkeypatch):
    """A collection first moves old records to the archive, which is a write."""
    monkeypatch.setattr(case_sweep, "RECENT_CASE_COUNT", 1)
    for index in range(2):
        publish_forecast(client, grid, index, encode_forecast(0.77 + index / 100))
    case = cluster.run(lambda context: Catalog(context.etcd, context.blobs).get_case(grid, format_interval(0)))
    copy = cluster.get_blob_copy("storage-0", case.result)
    wait_until(copy.exists)

    def is_result_deleted():
        cluster.run(lambda context: collect_garbage(context, grace_seconds=0))
        return not copy.exists()

    with fill_disks(cluster, "storage-0", "storage-1", reserve_ratio=4):
        client.update_policy(grid, result_retention_seconds=1e-6)
        wait_until(is_result_deleted)
        assert cluster.run(lambda context: collect_garbage(context, grace_seconds=0)).error is None


def test_new_retention_period_starts_a_collection_only_while_a_disk_is_full(cluster, client, grid):
    async def is_collection_started(_):
        async with NodeContext(cluster.directory, "storage-0") as context:
            previous = await context.etcd.get(keys.COLLECTION_REPORT)
            await collect_garbage_if_due(context, interval_seconds=86400, grace_seconds=0)
            return await context.etcd.get(keys.COLLECTION_REPORT) != previous

    cluster.run(is_collection_started)
    client.update_policy(grid, result_retention_seconds=2000.0)
    assert not cluster.run(is_collection_started)
    with fill_disks(cluster, "storage-0", "storage-1"):
        client.update_policy(grid, result_retention_seconds=1000.0)
        assert [cluster.run(is_collection_started) for _ in range(2)] == [True, False]


def test_replica_that_starts_on_a_full_disk_copies_its_last_blobs_into_the_reserve(cluster):
    cluster.stop_node("storage-2")
    ref = cluster.run(lambda context: context.blobs.put(os.urandom(1000)))
    with fill_disks(cluster, "storage-2"):
        wait_until(lambda: all(node.state == "ready" for node in cluster.get_status().nodes if node.role == "storage"))
        assert cluster.get_blob_copy("storage-2", ref).exists()


def test_empty_replica_is_not_ready_until_it_has_copied_everything(cluster, http):
    ref = cluster.run(lambda context: context.blobs.put(os.urandom(1000)))

    def get_report():
        return next(node for node in cluster.get_status().nodes if node.name == "storage-2")

    with fill_disks(cluster, "storage-2", erase=True, reserve_ratio=4):  # The copy cannot finish.
        wait_until(lambda: get_report().details["missing_count"])
        assert (get_report().state, get_report().problem) == ("not_ready", "copying from the other replicas")
        assert http.get("/readyz").status_code == 200
    assert get_report().state == "ready"
    assert cluster.get_blob_copy("storage-2", ref).exists()


def test_full_gateway_disk_makes_a_grid_upload_unavailable_instead_of_invalid(tmp_path, monkeypatch):
    pack_grid_bundle(write_grid(tmp_path / "grid", "grid"), tmp_path / "bundle")
    monkeypatch.setattr(os, "mkdir", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
    with pytest.raises(OSError, match="No space") as raised:
        unpack_grid_bundle(tmp_path / "bundle", tmp_path / "files")
    assert describe_error(raised.value).status_code == 503


def test_deleted_grid_is_restored_onto_full_disks_that_still_hold_its_blobs(cluster, client, grid, tmp_path):
    digest = publish_forecast(client, grid, 0).summary.digest
    run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
    with fill_disks(cluster, "storage-0", "storage-1"):
        client.delete_grid(grid)
        run_tdopf("cluster", "restore", tmp_path / "backup", "--grid", grid, "--data-dir", cluster.path)
        assert client.get_result(grid).summary.digest == digest
