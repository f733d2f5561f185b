"""The only host that is left becomes a cluster by itself."""

import shutil
import time

import pytest
from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.backup.create import create_backup
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.catalog.evidence import advance_counter
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.catalog.manifests import FeederEntry, ModelManifest
from tdopf.cluster.catalog.marks import format_retention_counter
from tdopf.cluster.catalog.transitions import get_stale_reason
from tdopf.cluster.etcd.wal import commit_whole_log, read_log_state
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from tdopf.cluster.supervisor.takeover import take_over_cluster
from tdopf.cluster.supervisor.takeover_grids import inspect_grid, mark_taken_over
from tdopf.model.errors import InputError
from testbed.cluster import INFRASTRUCTURE_ROLES, run_in_thread, start_cluster, wait_until
from testbed.deployment import start_deployment
from tests.cluster.catalog.test_catalog import GridDriver, publish_history
from tests.cluster.etcd.test_etcd_availability import get_value, put_value


async def publish_results(context):
    grid = GridDriver(context)
    await grid.register_model()
    await grid.elect_leader()
    return (await publish_history(grid, range(2)))[-2]


def test_copy_of_a_lone_host_serves_at_a_new_address_and_can_be_backed_up(tmp_path):
    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        cluster.get_host("a").kill_all()  # Host c then has every write, and does not record the last as committed.
        case = cluster.run(publish_results)
        put_value(cluster, b"saved")
        with pytest.raises(InputError, match="this host is a majority with b"):
            take_over_cluster(cluster.get_host("c").path)
        for name in "bc":
            cluster.get_host(name).kill_all()
        survivor = cluster.get_host("survivor")
        shutil.copytree(cluster.get_host("c").path, survivor.path)

        report = take_over_cluster(survivor.path, choose_loopback_hostname(), stop_with_caller=True)
        assert (report.latest_case_ids, report.losses) == ({case.grid: case.case_id}, [])
        assert get_value(survivor) == b"saved"
        assert survivor.get_status().tokens.admin
        backup = BackupDirectory(tmp_path / "backup")
        survivor.run(lambda context: create_backup(context, backup, lambda *_: None))
        assert backup.read_blob(case.tables) and not backup.read_snapshot(None)[1].lost_blobs


def test_lone_host_reports_a_result_that_it_lacks_and_refuses_the_former_hosts(tmp_path):
    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        cluster.stop_node("storage-2")
        case, survivor = cluster.run(publish_results), cluster.get_host("c")
        cluster.get_host("a").kill_all()
        put_value(cluster, b"saved")
        survivor.stop()  # It leaves a restart token with a host that the new cluster lacks.
        cluster.get_host("b").kill_all()

        report = take_over_cluster(survivor.path, stop_with_caller=True)
        assert report.latest_case_ids == {case.grid: None}
        assert report.losses == [
            f"this host lacks the model of grid {case.grid}: run `tdopf grid add` again",
            f"this host lacks the result for {case.case_id} of grid {case.grid}",
        ]
        cluster.start_host("a")
        assert "CERTIFICATE" in wait_until(lambda: cluster.get_process_state("etcd-0").problem).upper()
        assert get_value(survivor) == b"saved"


def test_latest_of_a_lone_host_is_stale_until_it_publishes_because_it_may_have_missed_a_result(tmp_path):
    async def publish_on_both_sides_of_the_takeover(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        case = await grid.publish_case(await grid.submit_case(0))
        cluster.start_node("storage-0")
        survivor.stop()
        await grid.publish_case(await grid.submit_case(1))
        for name in "ab":
            cluster.get_host(name).kill_all()
        run_in_thread(take_over_cluster, survivor.path, stop_with_caller=True)

        async with survivor.connect() as lone_context:
            lone_grid = GridDriver(lone_context)
            lone_grid.name, lone_grid.id, lone_grid.leadership = grid.name, grid.id, grid.leadership
            latest = await lone_grid.get_latest()
            assert latest.case.case_id == case.case_id and "may lack newer results" in (latest.stale_reason or "")
            await lone_grid.publish_case(await lone_grid.submit_case(2))
            assert (await lone_grid.get_latest()).stale_reason is None

    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        survivor = cluster.get_host("c")
        cluster.stop_node("storage-0")  # Host c then has every blob of the first result.
        cluster.run(publish_on_both_sides_of_the_takeover)


def test_grid_that_is_behind_its_marks_or_lacks_a_feeder_is_reported_and_stale(tmp_path):
    async def check_inspection(context):
        grid = GridDriver(context)
        blob, absent = await grid.put_text("model"), compute_blob_ref(b"absent")
        await grid.register_model()
        await grid.elect_leader()
        await grid.publish_case(await grid.submit_case(0))
        record, store = await grid.catalog.get_grid(grid.name), GridStore(context.etcd, context.blobs)
        manifest = ModelManifest(grid.name, "model", blob, blob, 1, (FeederEntry("feeder", absent, "", "", "", 1),))
        record = replace(record, model=replace(record.model, manifest=await context.blobs.put(json.encode(manifest))))
        await advance_counter(context.blobs, format_retention_counter(grid.id), 5)

        retention_loss, model_loss = (await inspect_grid(context, store, record)).losses
        assert "a change of a retention period" in retention_loss and "lacks the model" in model_loss
        acknowledged = await store.record_metadata_loss(await mark_taken_over(store, grid.id, None))
        assert "may lack newer results" in get_stale_reason(acknowledged, acknowledged.latest.case, time.time())

    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(check_inspection)


def test_log_is_committed_up_to_a_database_that_is_ahead_of_it(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"], replica_count=1) as cluster:
        put_value(cluster, b"saved")
        cluster.stop()
        data_directory = cluster.directory.get_node_directory("etcd-0") / "data"
        last_index = read_log_state(data_directory).position.log_index + 200
        commit_whole_log(data_directory, last_index)
        log = read_log_state(data_directory)
        assert log.position.log_index == log.commit_index == last_index
        cluster.start()
        assert get_value(cluster) == b"saved"
