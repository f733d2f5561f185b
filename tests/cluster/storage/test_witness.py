"""A witness holds a blob only while the other replicas cannot all hold it."""

import asyncio
import os
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.messages import LOCATE_BLOBS, MAX_WRITE_BYTES, REPAIR_BLOB, StorageUnavailableError
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.storage.sweep import DigestSet
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.config_changes import update_config
from testbed.cluster import wait_until_async
from testbed.deployment import start_deployment
from testbed.solving_cluster import suspend_nodes

pytestmark = pytest.mark.anyio

EAST, WEST, WITNESS = "storage-0", "storage-1", "storage-2"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    sites, settings = {"east": "ad", "west": "b"}, {"storage": {"repair_interval_seconds": 0.2}}
    directory = tmp_path_factory.mktemp("witness")
    with start_deployment(directory, "abcd", 0, [Role.STORAGE], settings, sites=sites, witness_name="c") as deployment:
        assert deployment.config.get_node(WITNESS).host == "c"
        yield deployment


async def has_blob(context, node_name, ref):
    reply = await context.rpc.call(context.config.get_node(node_name).address, LOCATE_BLOBS, [ref], timeout=60)
    return bool(reply.held_indices)


async def wait_for_handoff(context, ref):
    async def is_deleted():
        return not await has_blob(context, WITNESS, ref)

    await wait_until_async(is_deleted)
    assert await has_blob(context, EAST, ref) and await has_blob(context, WEST, ref)


def create_group(context):
    return ReplicaGroup(lambda: context.config, 0, context.rpc)


@pytest.mark.parametrize("size", [10, MAX_WRITE_BYTES + 1])
async def test_witness_receives_nothing_while_both_sites_answer(cluster, context, size):
    ref = await create_group(context).put(os.urandom(size), witness_delay_seconds=60)
    assert [await has_blob(context, name, ref) for name in (EAST, WEST, WITNESS)] == [True, True, False]
    await context.rpc.call(context.config.get_node(WITNESS).address, REPAIR_BLOB, ref, timeout=60)
    status = (await context.get_node_statuses(timeout=60))[WITNESS]
    assert status.is_ready and status.details["missing_count"] == status.details["repaired_count"] == 0


@pytest.mark.parametrize("size", [10, MAX_WRITE_BYTES + 1])
async def test_blob_of_one_sites_outage_survives_the_loss_of_the_other_site(cluster, context, size):
    cluster.stop_node(WEST)
    ref = await context.blobs.put(data := os.urandom(size))
    await context.blobs.advance_mark("main", size)
    with pytest.raises(StorageUnavailableError):
        await create_group(context).select_fully_replicated([ref])
    cluster.stop_node(EAST)
    assert await context.blobs.get(ref) == data
    cluster.start_node(WEST)
    assert await context.blobs.read_marks() == {"main": size}
    assert await has_blob(context, WEST, ref) and await has_blob(context, WITNESS, ref)
    cluster.start_node(EAST)
    await wait_for_handoff(context, ref)


async def test_writer_waits_for_a_silent_site_once_and_then_stops_using_the_witness(cluster, context):
    group = create_group(context)
    with suspend_nodes(cluster, [WEST]):
        first = await group.put(os.urandom(10), witness_delay_seconds=0.1)
        second = await group.put(os.urandom(10), witness_delay_seconds=3600)
        assert await has_blob(context, WITNESS, first) and await has_blob(context, WITNESS, second)
    await wait_for_handoff(context, second)
    with suspend_nodes(cluster, [WITNESS]):
        await group.put(os.urandom(10), witness_delay_seconds=60)
    assert not await has_blob(context, WITNESS, await group.put(os.urandom(10), witness_delay_seconds=60))


async def test_no_write_waits_for_a_site_that_is_known_to_be_slow(cluster, context):
    slow_hosts = AsyncMock(return_value={cluster.config.get_node(WEST).host})
    group = ReplicaGroup(lambda: context.config, 0, context.rpc, slow_hosts)
    for _ in range(2):  # The late acknowledgement of the first write does not end this.
        with suspend_nodes(cluster, [WEST]):
            ref = await asyncio.wait_for(group.put(os.urandom(10), witness_delay_seconds=3600), 60)
            assert await has_blob(context, WITNESS, ref)
            assert slow_hosts.await_count
        await wait_for_handoff(context, ref)


async def test_old_disk_copies_a_blob_that_was_saved_again_after_its_deletion(cluster, context):
    group, data, east = create_group(context), os.urandom(10), cluster.get_host("a")
    ref = await group.put(data, witness_delay_seconds=60)
    await (await context.blobs.begin_sweep(0.0)).delete_unreferenced(DigestSet())
    image = east.copy_disk(EAST)
    await group.put(data, witness_delay_seconds=60)
    cluster.stop_node(EAST)
    east.restore_disk(EAST, image)
    cluster.start_node(EAST)
    assert cluster.run(lambda new_context: has_blob(new_context, EAST, ref))


async def test_one_site_alone_saves_nothing(cluster, context):
    cluster.stop_node(WEST)
    cluster.stop_node(WITNESS)
    with pytest.raises(StorageUnavailableError):
        await context.blobs.put(os.urandom(10))
    cluster.start_node(WEST, wait=False)
    cluster.start_node(WITNESS, wait=False)
    cluster.wait_until_ready()


async def test_replica_moves_and_a_former_witness_copies_everything(cluster, context):
    def set_witness(name):
        def change_config(config):
            return replace(config, hosts=tuple(replace(host, witness=host.name == name) for host in config.hosts))

        return update_config(context, change_config)

    ref = await create_group(context).put(os.urandom(10), witness_delay_seconds=60)
    await operations.move_node(context, EAST, "d")
    cluster.wait_until_ready()
    assert await has_blob(context, EAST, ref) and not await has_blob(context, WITNESS, ref)
    await set_witness(None)
    await wait_until_async(lambda: has_blob(context, WITNESS, ref))
    await set_witness("c")
    await wait_for_handoff(context, ref)
