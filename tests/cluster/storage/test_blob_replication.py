import asyncio
import os
import resource
from contextlib import suppress

import pytest

from tdopf.cluster.storage.digest import CHUNK_BYTES, compute_blob_ref
from tdopf.cluster.storage.messages import (
    PART_BYTES,
    READ_CLOCK,
    REPAIR_BLOB,
    WRITE_BLOB,
    BlobNotFoundError,
    StorageUnavailableError,
    WriteRequest,
)
from tdopf.cluster.storage.sweep import DigestSet
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK
from tdopf.filesystem.origin import mark_as_original
from testbed.cluster import start_cluster, wait_until, wait_until_async
from tests.support.known_failures import mark_known_failure

pytestmark = pytest.mark.anyio

REPLICAS = ["storage-0", "storage-1", "storage-2"]


def list_holders(cluster, data):
    return [name for name in REPLICAS if cluster.get_blob_copy(name, compute_blob_ref(data)).read_bytes() == data]


async def wait_for_replication(cluster, data):
    await wait_until_async(lambda: list_holders(cluster, data) == REPLICAS)


async def put_everywhere(cluster, context, size=3 * CHUNK_BYTES):
    data = os.urandom(size)
    ref = await context.blobs.put(data)
    await wait_for_replication(cluster, data)
    return data, ref


def delete_segment(cluster, name, ref):
    cluster.get_blob_copy(name, ref).find_record()[0].unlink()


async def test_blobs_and_ranges_are_read_back_identically(context):
    blobs = [os.urandom(size) for size in (0, 1, CHUNK_BYTES, 5_000_001)]
    refs = await context.blobs.put_many(blobs)
    assert refs == [compute_blob_ref(data) for data in blobs]
    assert await context.blobs.get_many(refs) == blobs
    for offset, length in ((0, 0), (7, 1), (CHUNK_BYTES - 1, 2), (4_000_000, 1_000_001), (5_000_001, 0)):
        assert await context.blobs.get_range(refs[-1], offset, length) == blobs[-1][offset : offset + length]
    with pytest.raises(ValueError, match="outside a blob of 1 bytes"):
        await context.blobs.get_range(refs[1], 1, 1)


async def test_repair_waits_while_background_work_is_paused(cluster, context):
    data, ref = await put_everywhere(cluster, context, size=2 * PART_BYTES + 1)
    address = cluster.config.get_node("storage-0").address
    await context.rpc.call(address, PAUSE_BACKGROUND_WORK, 600.0, timeout=60)
    delete_segment(cluster, "storage-0", ref)
    await context.rpc.call(address, REPAIR_BLOB, ref, timeout=60)
    await asyncio.sleep(1.5)
    assert list_holders(cluster, data) == REPLICAS[1:]
    await context.rpc.call(address, PAUSE_BACKGROUND_WORK, 0.0, timeout=60)
    await wait_for_replication(cluster, data)


async def test_paused_replica_blocks_neither_writes_nor_reads(cluster, context):
    cluster.pause_node("storage-1")
    for data in (os.urandom(1000) for _ in range(10)):
        ref = await context.blobs.put(data)
        assert list_holders(cluster, data) == ["storage-0", "storage-2"]
        assert await context.blobs.get(ref) == data


async def test_write_is_not_acknowledged_by_a_minority(cluster, context):
    cluster.stop_node("storage-0")
    cluster.pause_node("storage-1")
    data = os.urandom(1000)
    put = asyncio.create_task(context.blobs.put(data))
    await wait_until_async(lambda: list_holders(cluster, data))
    await asyncio.sleep(0.3)
    assert not put.done()
    cluster.resume_node("storage-1")
    await put
    assert list_holders(cluster, data) == ["storage-1", "storage-2"]


async def test_one_replica_serves_reads_and_refuses_writes(cluster, context):
    data, ref = await put_everywhere(cluster, context)
    with pytest.raises(BlobNotFoundError):
        await context.blobs.get(compute_blob_ref(b"never stored"))
    cluster.stop_node("storage-0")
    cluster.stop_node("storage-2")
    assert await context.blobs.get(ref) == data
    for operation in (
        context.blobs.put(b"new"),
        context.blobs.get(compute_blob_ref(b"never stored")),
        context.blobs.advance_mark("minority", 1),
        context.blobs.read_marks(),
    ):
        with pytest.raises(StorageUnavailableError):
            await operation


async def test_corrupt_bytes_are_never_returned(cluster, context):
    data, ref = await put_everywhere(cluster, context)
    for name in REPLICAS:
        cluster.get_blob_copy(name, ref).corrupt_byte(CHUNK_BYTES + 5)
    assert await context.blobs.get_range(ref, 10, 10) == data[10:20]
    with pytest.raises(BlobNotFoundError):
        await context.blobs.get_range(ref, CHUNK_BYTES, 10)
    assert await context.blobs.retain([ref]) == [ref]
    await context.blobs.put(data)
    assert await context.blobs.get(ref) == data


async def test_scrub_repairs_blobs_that_nobody_reads(cluster, context):
    data, ref = await put_everywhere(cluster, context)
    cluster.get_blob_copy("storage-0", ref).corrupt_byte(100)
    path, offset = cluster.get_blob_copy("storage-1", ref).find_record()
    os.truncate(path, offset + 1000)
    await wait_for_replication(cluster, data)


async def test_read_repairs_the_replicas_that_failed_it(tmp_path):
    with start_cluster(tmp_path, roles=["storage"], settings={"storage": {"repair_interval_seconds": 3600}}) as cluster:
        async with cluster.connect() as context:
            data, ref = await put_everywhere(cluster, context, size=40 * CHUNK_BYTES)
            delete_segment(cluster, "storage-0", ref)
            cluster.get_blob_copy("storage-1", ref).find_record()[0].write_bytes(bytes(ref.size))
            for offset in range(0, ref.size, CHUNK_BYTES):
                assert await context.blobs.get_range(ref, offset, 10) == data[offset : offset + 10]
            await wait_for_replication(cluster, data)


@pytest.mark.parametrize("fault", ["old", "empty"])
async def test_replica_with_a_damaged_disk_catches_up(cluster, context, fault):
    old_copy = cluster.copy_disk("storage-1")
    cluster.stop_node("storage-2")
    data = os.urandom(1000)
    await context.blobs.put(data)
    await context.blobs.advance_mark(fault, 7)
    cluster.stop_node("storage-1")
    cluster.restore_disk("storage-1", old_copy) if fault == "old" else cluster.erase_disk("storage-1")
    cluster.start_node("storage-1", wait=False)
    cluster.start_node("storage-2", wait=False)
    cluster.wait_until_ready()
    await wait_for_replication(cluster, data)
    cluster.stop_node("storage-0")
    assert cluster.run(lambda other: other.blobs.read_marks())[fault] == 7


async def test_empty_replica_does_not_vote_on_marks_before_it_catches_up(cluster, context):
    cluster.stop_node("storage-2")
    await context.blobs.advance_mark("unseen", 9)
    cluster.stop_node("storage-0")
    cluster.stop_node("storage-1")
    cluster.erase_disk("storage-1")
    cluster.start_node("storage-1", wait=False)
    cluster.start_node("storage-2")
    empty_replica = cluster.config.get_node("storage-1")
    wait_until(lambda: cluster.run(lambda other: other.get_node_statuses([empty_replica]))["storage-1"])
    with pytest.raises(StorageUnavailableError, match="not yet merged"):
        cluster.run(lambda other: other.blobs.read_marks())
    cluster.start_node("storage-0")
    assert cluster.run(lambda other: other.blobs.read_marks())["unseen"] == 9


async def test_replica_whose_writes_fail_acknowledges_nothing_and_recovers(cluster, context):
    def limit_file_size(name, size):
        resource.prlimit(cluster.get_pid(name), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    data = os.urandom(2_000_000)
    limit_file_size("storage-0", 1_000_000)
    ref = await context.blobs.put(data)
    limit_file_size("storage-1", 1_000_000)
    with pytest.raises(StorageUnavailableError, match="File too large"):
        await context.blobs.put(data[::-1])
    assert list_holders(cluster, data) == ["storage-1", "storage-2"]
    assert await context.blobs.get(ref) == data
    for name in REPLICAS:
        limit_file_size(name, resource.RLIM_INFINITY)
    await wait_for_replication(cluster, data)


async def test_garbage_collection_deletes_only_old_unreferenced_blobs(cluster, context):
    live, garbage, rewritten, retained = [(await put_everywhere(cluster, context, 100))[0] for _ in range(4)]

    async def sweep_replicas(grace_seconds):
        sweep, live_digests = await context.blobs.begin_sweep(grace_seconds), DigestSet()
        # These writers race with the collector, which has not seen their references.
        await context.blobs.put(rewritten)
        assert await context.blobs.retain([compute_blob_ref(retained)]) == []
        live_digests.add_blobs([compute_blob_ref(live)])
        return await sweep.delete_unreferenced(live_digests)

    async def is_garbage_deleted():
        await sweep_replicas(0)
        return not list_holders(cluster, garbage)

    assert await sweep_replicas(3600) == 0
    await wait_until_async(is_garbage_deleted)
    assert all(len(list_holders(cluster, data)) >= 2 for data in (live, rewritten, retained))


async def sweep_everything(context, live_refs=()):
    live_digests = DigestSet()
    live_digests.add_blobs(live_refs)
    return await (await context.blobs.begin_sweep(0)).delete_unreferenced(live_digests)


async def wait_for_repair_from(cluster, context, name):
    """Return once the peers of ``name`` have completed a repair pass that began after this call."""
    for _ in range(2):
        data = os.urandom(100)
        request = WriteRequest(compute_blob_ref(data), memoryview(data))
        await context.rpc.call(cluster.config.get_node(name).address, WRITE_BLOB, request, timeout=30)
        await wait_for_replication(cluster, data)


async def sweep_without_replica(cluster, context, name):
    """A repair pass that saw a blob in transit fetches it 0.5 s later, so it must end before a sweep with no grace."""
    await wait_for_repair_from(cluster, context, name)
    await asyncio.to_thread(cluster.stop_node, name)
    await sweep_everything(context)


async def test_repair_does_not_undo_a_collection_that_one_replica_missed(cluster, context):
    data, ref = await put_everywhere(cluster, context, 100)
    await sweep_without_replica(cluster, context, "storage-2")
    await asyncio.to_thread(cluster.stop_node, "storage-0")
    for name in ("storage-0", "storage-2"):
        await asyncio.to_thread(cluster.start_node, name)
    await wait_for_repair_from(cluster, context, "storage-2")
    assert list_holders(cluster, data) == ["storage-2"]
    await sweep_everything(context, [ref])
    await wait_for_replication(cluster, data)


async def test_repair_does_not_undo_a_collection_after_a_restart_within_the_grace_period(cluster, context):
    data, _ = await put_everywhere(cluster, context, 100)
    grace_seconds, address = 3.0, cluster.config.get_node("storage-2").address
    await asyncio.sleep(grace_seconds)
    while True:
        await asyncio.to_thread(cluster.stop_node, "storage-2")
        await asyncio.to_thread(cluster.start_node, "storage-2")
        sweep = await context.blobs.begin_sweep(grace_seconds)
        if (await context.rpc.call(address, READ_CLOCK, None, timeout=60)).seconds < grace_seconds:
            break
    await sweep.delete_unreferenced(DigestSet())
    await wait_for_repair_from(cluster, context, "storage-2")
    assert list_holders(cluster, data) == ["storage-2"]


async def test_collected_blob_that_is_written_again_reaches_the_replica_that_was_down(cluster, context):
    data, _ = await put_everywhere(cluster, context, 100)
    await sweep_everything(context)
    await asyncio.to_thread(cluster.stop_node, "storage-2")
    await context.blobs.put(data)
    await asyncio.to_thread(cluster.start_node, "storage-2")
    await wait_for_replication(cluster, data)


async def is_ready_after_repair(cluster, context, name, peer):
    """Return whether ``name`` is ready once it has completed a repair pass with ``peer``."""
    for marker in (os.urandom(100) for _ in range(2)):
        request = WriteRequest(compute_blob_ref(marker), memoryview(marker))
        await context.rpc.call(cluster.config.get_node(peer).address, WRITE_BLOB, request, timeout=30)
        await wait_until_async(lambda marker=marker: name in list_holders(cluster, marker))
    statuses = await context.get_node_statuses([cluster.config.get_node(name)])
    return statuses[name] and statuses[name].is_ready


async def test_ready_replica_has_a_rewritten_blob_although_another_holder_is_down(cluster, context):
    data, _ = await put_everywhere(cluster, context, 100)
    await sweep_everything(context)
    await asyncio.to_thread(cluster.stop_node, "storage-2")
    await context.blobs.put(data)
    await asyncio.to_thread(cluster.stop_node, "storage-0")
    await asyncio.to_thread(cluster.start_node, "storage-2")
    holders = list_holders(cluster, data)
    await asyncio.to_thread(cluster.start_node, "storage-0")
    assert "storage-2" in holders


async def test_replica_is_ready_with_a_copy_of_a_restarted_peers_blob_that_may_be_garbage(cluster, context):
    data, _ = await put_everywhere(cluster, context, 100)
    await sweep_everything(context)
    await asyncio.to_thread(cluster.stop_node, "storage-2")
    await context.blobs.put(data)
    await asyncio.to_thread(cluster.kill_node, "storage-1")
    await asyncio.to_thread(cluster.wait_until_ready, "storage-1")
    await asyncio.to_thread(cluster.stop_node, "storage-0")
    await asyncio.to_thread(cluster.start_node, "storage-2", wait=False)
    await asyncio.to_thread(cluster.wait_until_ready, "storage-2", timeout=30)
    assert "storage-2" in list_holders(cluster, data)
    await sweep_everything(context)
    assert "storage-2" not in list_holders(cluster, data)


@pytest.mark.parametrize("is_empty", [False, True])
async def test_replica_with_an_old_or_empty_disk_is_not_ready_beside_a_lagging_peer(cluster, context, is_empty):
    old_disk = cluster.copy_disk("storage-1")
    cluster.stop_node("storage-2")
    await context.blobs.put(data := os.urandom(100))
    for name in ("storage-0", "storage-1"):
        cluster.stop_node(name)
    cluster.restore_disk("storage-1", old_disk)
    if is_empty:
        cluster.erase_disk("storage-1")
    cluster.start_node("storage-2", wait=False)

    async def is_mark_stored():
        with suppress(StorageUnavailableError):
            await context.blobs.advance_mark("main", 0)
            return True

    for _ in range(2):
        cluster.start_node("storage-1", wait=False)
        await wait_until_async(is_mark_stored)
        assert not await is_ready_after_repair(cluster, context, "storage-1", "storage-2")
        cluster.stop_node("storage-1")
    cluster.start_node("storage-0", wait=False)
    cluster.start_node("storage-1")
    await wait_for_replication(cluster, data)


@mark_known_failure("a start from a disk image is indistinguishable from a reboot")
async def test_replica_from_a_disk_image_is_not_ready_beside_a_lagging_peer(cluster, context):
    image = cluster.copy_disk("storage-1")
    cluster.stop_node("storage-2")
    await context.blobs.put(data := os.urandom(100))
    for name in ("storage-0", "storage-1"):
        cluster.stop_node(name)
    cluster.restore_disk("storage-1", image)
    mark_as_original(cluster.directory.get_node_directory("storage-1"))  # An image preserves st_ctime_ns.
    cluster.start_node("storage-1", wait=False)
    cluster.start_node("storage-2")
    is_ready = await is_ready_after_repair(cluster, context, "storage-1", "storage-2")
    cluster.start_node("storage-0")
    await wait_for_replication(cluster, data)
    assert not is_ready


async def test_restart_of_a_peer_does_not_undo_a_collection_that_one_replica_missed(cluster, context):
    data, _ = await put_everywhere(cluster, context, 100)
    await sweep_without_replica(cluster, context, "storage-2")
    await asyncio.to_thread(cluster.start_node, "storage-2")
    await asyncio.to_thread(cluster.stop_node, "storage-0")
    for marker in (os.urandom(100) for _ in range(2)):
        request = WriteRequest(compute_blob_ref(marker), memoryview(marker))
        await context.rpc.call(cluster.config.get_node("storage-2").address, WRITE_BLOB, request, timeout=30)
        await wait_until_async(lambda marker=marker: "storage-1" in list_holders(cluster, marker))
    await asyncio.to_thread(cluster.start_node, "storage-0")
    await wait_for_repair_from(cluster, context, "storage-2")
    assert list_holders(cluster, data) == ["storage-2"]
