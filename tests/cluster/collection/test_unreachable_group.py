import time
from functools import partial

from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.storage.writer import BlobWriter
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.operations import add_storage_group
from tdopf.cluster.supervisor.ports import is_port_free
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster
from tests.cluster.catalog.test_catalog import START_TIME, GridDriver, publish_history, use_small_archive_pages
from tests.support.known_failures import mark_known_failure


async def publish_results(context):
    grid = GridDriver(context)
    await grid.register_model()
    await grid.elect_leader()
    await publish_history(grid, range(4))
    with use_small_archive_pages():
        await collect_garbage(context, 0.0)


async def is_new_garbage_deleted(context):
    ref = await context.blobs.put(b"unreferenced")
    assert (await collect_garbage(context, 0.0)).lost_blob_counts == {}
    return await context.blobs.retain([ref]) == [ref]


def test_collection_continues_without_the_group_that_stored_the_older_results(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        first_group = cluster.get_node_names("storage")
        cluster.run(publish_results)
        cluster.run(
            lambda context: update_config(context, partial(layout.add_storage_group, is_port_free=is_port_free))
        )
        cluster.wait_until_ready()
        cluster.run(lambda context: collect_garbage(context, 0.0))
        for name in first_group:
            cluster.stop_node(name)
        assert cluster.run(is_new_garbage_deleted)


def test_first_collection_after_a_groups_addition_continues_without_the_earlier_group(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        first_group = cluster.get_node_names("storage")
        cluster.run(publish_results)
        cluster.run(add_storage_group)
        for name in first_group:
            cluster.stop_node(name)
        assert cluster.run(is_new_garbage_deleted)


def test_addition_of_a_group_repeats_a_failed_mirror(tmp_path, monkeypatch):
    async def fail_first_attempt(writer, data, *arguments):
        if bytes(data) not in attempted_blobs:
            attempted_blobs.add(bytes(data))
            raise StorageUnavailableError("no majority answered")
        await write_mirror(writer, data, *arguments)

    attempted_blobs, write_mirror = set(), BlobWriter.write_mirror
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        first_group = cluster.get_node_names("storage")
        cluster.run(publish_results)
        with monkeypatch.context() as patch:
            patch.setattr(BlobWriter, "write_mirror", fail_first_attempt)
            cluster.run(add_storage_group)
        for name in first_group:
            cluster.stop_node(name)
        assert cluster.run(is_new_garbage_deleted)


def test_collector_whose_configuration_lacks_a_group_reports_no_loss(tmp_path, monkeypatch):
    async def submit_table_to_second_group(context):
        grid = GridDriver(context)
        model = (await grid.register_model()).model
        await add_storage_group(context)
        table = await ReplicaGroup(lambda: context.config, 1, context.rpc).put(b"table")
        timing = {"received_at": time.time(), "deadline_seconds": 600}
        await grid.catalog.accept_forecast(grid.id, START_TIME, table, model=model, **timing)

    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        outdated_config = cluster.config
        cluster.run(submit_table_to_second_group)
        with monkeypatch.context() as patch:
            patch.setattr(ClusterDirectory, "read_config", lambda _: outdated_config)
            assert cluster.run(lambda context: collect_garbage(context, 600.0)).lost_blob_counts == {}


@mark_known_failure("an unreadable manifest may name any blob", StorageUnavailableError)
def test_collection_continues_without_a_group_whose_manifests_have_no_mirror_yet(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        first_group = cluster.get_node_names("storage")
        cluster.run(publish_results)
        cluster.run(partial(update_config, change=partial(layout.add_storage_group, is_port_free=is_port_free)))
        cluster.wait_until_ready()
        for name in first_group:
            cluster.stop_node(name)
        assert cluster.run(is_new_garbage_deleted)
