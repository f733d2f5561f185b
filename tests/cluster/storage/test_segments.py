import asyncio
import errno
import os
import random
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest

from tdopf.cluster.storage.blob_files import get_blob_path
from tdopf.cluster.storage.digest import BlobRef, CorruptBlobError, compute_blob_ref, compute_hash_list
from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.storage.group_commit import GroupCommitter
from tdopf.cluster.storage.marks import MarkExchange, MarkStore
from tdopf.cluster.storage.node import StorageNode
from tdopf.cluster.storage.repair import Repairer
from tdopf.cluster.storage.segment_format import BLOCK_BYTES, compute_record_size, encode_header, scan_records
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK
from testbed.cluster import wait_until_async
from testbed.stored_blobs import StoredCopy, flip_bit
from tests.support.simulated_disk import SimulatedDisk


def write_version_1_blob(node_directory, data):
    path = get_blob_path(node_directory / "blobs-v1", ref := compute_blob_ref(data))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data + compute_hash_list(data))
    return ref


def create_writes(count, size=100_000):
    return [BlobWrite(compute_blob_ref(data), data) for data in (os.urandom(size) for _ in range(count))]


def write_blobs(store, writes):
    assert not any(store.write_blobs(writes))
    return [write.ref for write in writes]


def list_segments(node_directory):
    return sorted(node_directory.glob("blobs-v2/*.segment"))


def measure_segments(node_directory):
    return sum(path.stat().st_size for path in list_segments(node_directory))


def compact_store(store, is_disk_full=False):
    list(store.log.compact_segments(is_disk_full=is_disk_full))


def raise_io_error(*_):
    raise OSError(errno.EIO, "input/output error")


def test_any_damaged_byte_loses_only_its_record_and_any_truncation_only_the_tail(tmp_path):
    write_blobs(BlobStore(tmp_path), create_writes(3, size=20))
    contents = list_segments(tmp_path)[0].read_bytes()
    records = list(scan_records(contents))
    assert len(records) == 3
    for offset in range(len(contents)):
        damaged, index = bytearray(contents), offset // compute_record_size(20)
        damaged[offset] ^= 1 << random.Random(offset).randrange(8)
        assert list(scan_records(damaged)) == records[:index] + records[index + 1 :]
        assert list(scan_records(contents[:offset])) == records[:index]


def test_header_inside_the_data_of_a_damaged_record_hides_no_later_record(tmp_path):
    data = b"prefix" + encode_header(BlobRef("ab" * 32, 500))
    first, *others = write_blobs(BlobStore(tmp_path), [BlobWrite(compute_blob_ref(data), data), *create_writes(9, 50)])
    StoredCopy(tmp_path, first).corrupt_byte()
    store = BlobStore(tmp_path)
    assert all(map(store.is_intact, others))
    assert sum(summary.blob_count for summary in store.log.index.get_summaries()) == len(others)


def test_unreadable_block_loses_only_its_record(tmp_path, monkeypatch):
    refs, read_vector = write_blobs(BlobStore(tmp_path), create_writes(3)), os.preadv
    monkeypatch.setattr(
        os, "preadv", lambda *call: (raise_io_error if call[2] == 30 * BLOCK_BYTES else read_vector)(*call)
    )
    assert list(map(BlobStore(tmp_path).has_blob, refs)) == [True, False, True]


@pytest.mark.parametrize("damage", [os.unlink, lambda path: flip_bit(path, 70), lambda path: os.truncate(path, 32)])
def test_deletion_survives_a_restart_and_a_damaged_index_loses_no_blob(tmp_path, damage):
    store = BlobStore(tmp_path)
    deleted, *kept = write_blobs(store, create_writes(3))
    store.log.delete_blob(deleted)
    store.log.write_indexes()
    assert not BlobStore(tmp_path).has_blob(deleted)
    damage(list_segments(tmp_path)[0].with_suffix(".index"))
    assert all(map(BlobStore(tmp_path).is_intact, kept))


def test_failed_fsync_acknowledges_nothing_and_closes_the_segment(tmp_path, monkeypatch):
    store, failed = BlobStore(tmp_path), create_writes(2)
    saved = write_blobs(store, create_writes(1))
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", raise_io_error)
        assert all(isinstance(error, OSError) for error in store.write_blobs(failed))
    saved += write_blobs(store, create_writes(1))
    assert len(list_segments(tmp_path)) == 2
    for each in (store, BlobStore(tmp_path)):
        assert all(map(each.is_intact, saved))
        assert not any(each.has_blob(write.ref) for write in failed)


def test_restart_ignores_a_record_that_only_the_page_cache_holds(tmp_path, monkeypatch):
    store, (unwritten,) = BlobStore(tmp_path), create_writes(1)
    (saved,) = write_blobs(store, create_writes(1))
    monkeypatch.setattr(os, "truncate", raise_io_error)
    with closing(SimulatedDisk(tmp_path, random.Random(0), monkeypatch, lambda: None)) as disk:
        disk.fsync_failure_probability = 1.0
        assert all(store.write_blobs([unwritten]))
        assert StoredCopy(tmp_path, unwritten.ref).exists()
        disk.fsync_failure_probability = 0.0
        assert list(map(BlobStore(tmp_path).is_intact, (saved, unwritten.ref))) == [True, False]


def test_intact_blob_is_stored_once_and_a_corrupt_one_is_replaced(tmp_path):
    store, writes = BlobStore(tmp_path), create_writes(1)
    ref, _ = write_blobs(store, writes * 2)
    write_blobs(store, writes)
    assert measure_segments(tmp_path) == compute_record_size(ref.size)
    store = BlobStore(tmp_path)
    store.log.write_indexes()
    StoredCopy(tmp_path, ref).corrupt_byte()
    write_blobs(store, writes)
    assert BlobStore(tmp_path).is_intact(ref)


def test_directory_that_is_erased_while_running_is_noticed_and_created_again(tmp_path):
    store = BlobStore(tmp_path / "node")
    (lost,) = write_blobs(store, create_writes(1))
    shutil.rmtree(tmp_path / "node")
    (saved,) = write_blobs(store, create_writes(1))
    store.log.drop_missing_segments()
    assert not store.has_blob(lost)
    assert BlobStore(tmp_path / "node").is_intact(saved)


@pytest.mark.parametrize(
    ("deleted_count", "is_disk_full", "expected_count"), [(1, False, 10), (1, True, 9), (3, False, 7), (10, False, 0)]
)
def test_compaction_frees_space_although_writes_are_refused(tmp_path, deleted_count, is_disk_full, expected_count):
    refs = write_blobs(BlobStore(tmp_path), create_writes(10))
    store = BlobStore(tmp_path, min_free_bytes=1 << 62)
    for ref in refs[:deleted_count]:
        store.log.delete_blob(ref)
    compact_store(store, is_disk_full)
    assert measure_segments(tmp_path) == expected_count * compute_record_size(refs[0].size)
    assert all(map(BlobStore(tmp_path).is_intact, refs[deleted_count:]))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("blobs_per_commit", [1, 30])
def test_garbage_of_small_blobs_is_counted_and_compacted(tmp_path, blobs_per_commit, is_restarted):
    store = BlobStore(tmp_path)
    refs = [
        ref for _ in range(30 // blobs_per_commit) for ref in write_blobs(store, create_writes(blobs_per_commit, 900))
    ]
    assert store.log.count_garbage_bytes() == BlobStore(tmp_path).log.count_garbage_bytes() == 0
    for ref in refs[::3]:
        store.log.delete_blob(ref)
    store.log.write_indexes()
    store = BlobStore(tmp_path) if is_restarted else store
    assert store.log.count_garbage_bytes() >= 10 * compute_record_size(900)
    compact_store(store)
    assert measure_segments(tmp_path) == 20 * compute_record_size(900)


@pytest.mark.anyio
async def test_scrub_finds_damage_that_the_page_cache_hides(tmp_path, monkeypatch):
    store = BlobStore(tmp_path)
    (ref,) = write_blobs(store, create_writes(1))
    monkeypatch.setattr(os, "posix_fadvise", lambda *_: StoredCopy(tmp_path, ref).corrupt_byte())  # The disk's bytes.
    repairer = Repairer(store, GroupCommitter(store), MarkStore(tmp_path / "marks"), None, list, tmp_path)
    task = asyncio.create_task(repairer.run_scrub(3600.0, 1e9))
    try:
        await wait_until_async(lambda: repairer.suspect_blobs == {ref}, timeout=20)
    finally:
        task.cancel()


@pytest.mark.anyio
async def test_consecutive_forecasts_do_not_stop_a_replica_that_is_catching_up(tmp_path, monkeypatch):
    monkeypatch.setattr("tdopf.cluster.storage.repair._MAX_CATCH_UP_PAUSE_SECONDS", 0.01, raising=False)
    store = BlobStore(tmp_path)
    committer, marks = GroupCommitter(store), MarkStore(tmp_path / "marks")
    repairer = Repairer(store, committer, marks, None, list, tmp_path)
    node = StorageNode(store, committer, MarkExchange(marks, None, None, None, None), repairer)
    node.get_handlers(None, 0)[PAUSE_BACKGROUND_WORK](600.0)
    await asyncio.wait_for(repairer.gate.wait_until_open(), 20)


def test_without_any_free_space_compaction_deletes_only_unused_segments(tmp_path, monkeypatch):
    refs = [ref for _ in range(2) for ref in write_blobs(BlobStore(tmp_path), create_writes(2))]
    store, paths = BlobStore(tmp_path), list_segments(tmp_path)
    for ref in refs[1:]:
        store.log.delete_blob(ref)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    compact_store(store, is_disk_full=True)
    assert list_segments(tmp_path) == paths[:1]


def test_compaction_keeps_a_segment_until_its_corrupt_record_is_repaired(tmp_path):
    store, writes = BlobStore(tmp_path), create_writes(3)
    corrupt, deleted, _ = write_blobs(store, writes)
    (path,) = list_segments(tmp_path)
    StoredCopy(tmp_path, corrupt).corrupt_byte()
    store.log.delete_blob(deleted)
    compact_store(store)
    assert path.exists()
    assert store.has_blob(corrupt)
    write_blobs(store, writes[:1])
    compact_store(store)
    assert not path.exists()


def test_read_follows_a_blob_that_compaction_moves_after_the_lookup(tmp_path, monkeypatch):
    store = BlobStore(tmp_path)
    moved, deleted = write_blobs(store, create_writes(2))
    stale_locations, find_location = [store.log.find_location(moved)], store.log.find_location
    store.log.delete_blob(deleted)
    compact_store(store)
    monkeypatch.setattr(store.log, "find_location", lambda ref: (stale_locations or [find_location(ref)]).pop())
    assert store.log.read_intact_blob(moved)


def test_version_1_files_are_served_and_moved_into_segments(tmp_path):
    deleted, *kept = [write_version_1_blob(tmp_path, os.urandom(size)) for size in (10, 0, 1000, 600_000)]
    store = BlobStore(tmp_path)
    assert all(map(store.is_intact, kept))
    store.log.delete_blob(deleted)
    assert not get_blob_path(tmp_path / "blobs-v1", deleted).exists()
    compact_store(store)
    assert not (tmp_path / "blobs-v1").exists()
    assert all(map(BlobStore(tmp_path).is_intact, kept))


@pytest.mark.anyio
async def test_concurrent_writes_share_one_fsync_and_a_corrupt_one_fails_alone(tmp_path, monkeypatch):
    store, writes, synced = BlobStore(tmp_path), create_writes(50, size=100), []
    monkeypatch.setattr(os, "fdatasync", synced.append)
    writes[0] = writes[0]._replace(data=b"other bytes")
    committer = GroupCommitter(store)
    task = asyncio.create_task(committer.commit_batches())
    first, *others = await asyncio.gather(*map(committer.write_blob, writes), return_exceptions=True)
    task.cancel()
    assert isinstance(first, CorruptBlobError)
    assert (others, len(synced)) == ([None] * 49, 1)
    assert all(store.is_intact(write.ref) for write in writes[1:])
