import itertools
import os
import random
import time
import uuid

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.cluster.storage import disk
from tdopf.cluster.storage.digest import (
    CHUNK_BYTES,
    CorruptBlobError,
    align_range,
    compute_blob_ref,
    compute_hash_list,
    verify_chunks,
)
from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.storage.marks import MarkStore, count_required_peers
from tdopf.cluster.storage.messages import get_bucket

DATA = random.Random(0).randbytes(3 * CHUNK_BYTES + 100)
REF = compute_blob_ref(DATA)
HASH_LIST = compute_hash_list(DATA)
BUCKET = get_bucket(REF.digest)


@settings(derandomize=True, deadline=None)
@given(st.data())
def test_any_range_verifies_and_any_changed_bit_is_detected(data):
    offset = data.draw(st.integers(0, REF.size - 1))
    length = data.draw(st.integers(1, REF.size - offset))
    start, end = align_range(REF, offset, length)
    assert offset - CHUNK_BYTES < start <= offset < offset + length <= end < offset + length + CHUNK_BYTES
    chunks = bytearray(DATA[start:end])
    verify_chunks(REF, HASH_LIST, start, end, chunks)
    chunks[data.draw(st.integers(0, len(chunks) - 1))] ^= 1
    with pytest.raises(CorruptBlobError):
        verify_chunks(REF, HASH_LIST, start, end, chunks)


@pytest.mark.parametrize(
    ("hash_list", "chunks"),
    [
        pytest.param(HASH_LIST, DATA[:CHUNK_BYTES], id="truncated at a chunk boundary"),
        pytest.param(HASH_LIST, DATA[CHUNK_BYTES : 3 * CHUNK_BYTES], id="chunks of another offset"),
        pytest.param(compute_hash_list(bytes(REF.size)), bytes(2 * CHUNK_BYTES), id="another blob"),
    ],
)
def test_self_consistent_wrong_bytes_are_detected(hash_list, chunks):
    with pytest.raises(CorruptBlobError):
        verify_chunks(REF, hash_list, 0, 2 * CHUNK_BYTES, chunks)


def test_write_refuses_wrong_bytes_and_keeps_the_free_space_reserve(tmp_path):
    assert isinstance(BlobStore(tmp_path).write_blobs([BlobWrite(REF, DATA[::-1])])[0], CorruptBlobError)
    assert "disk is full" in str(BlobStore(tmp_path, min_free_bytes=1 << 62).write_blobs([BlobWrite(REF, DATA)])[0])
    assert list(tmp_path.glob("*/*")) == []


def test_sweep_spares_live_blobs_and_those_used_after_the_cutoff(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "_MAX_USE_TIMES", 2)
    store = BlobStore(tmp_path)
    store.write_blobs([BlobWrite(REF, DATA)])
    cutoff = time.monotonic()
    assert store.sweep_bucket(BUCKET, {REF.digest}, cutoff) == []
    assert store.retain_blob(REF)
    assert store.sweep_bucket(BUCKET, set(), cutoff) == []
    # Neither eviction of the use time nor a restart forgets the protection.
    for index in range(5):
        store.record_use(compute_blob_ref(bytes(index)))
    assert store.sweep_bucket(BUCKET, set(), cutoff) == []
    assert BlobStore(tmp_path).sweep_bucket(BUCKET, set(), cutoff) == []
    assert store.log.index.get_summaries()[BUCKET].stored_bytes == REF.size
    assert store.sweep_bucket(BUCKET, set(), time.monotonic()) == [REF.digest]
    assert store.log.index.get_summaries()[BUCKET].blob_count == 0


@pytest.mark.anyio
async def test_marks_only_rise_and_a_corrupt_file_counts_as_lost(tmp_path):
    path = tmp_path / "marks"
    await MarkStore(path).advance_marks({"north": 5, "south": 1})
    await MarkStore(path).advance_marks({"north": 3, "south": 2})
    assert MarkStore(path).marks == {"north": 5, "south": 2}
    path.write_bytes(path.read_bytes().replace(b":5", b":9"))
    assert (MarkStore(path).marks, MarkStore(path).is_persisted) == ({}, False)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_replica_without_marks_consults_a_peer_of_every_majority(replica_count):
    peers = range(replica_count - 1)
    for consulted in itertools.combinations(peers, count_required_peers(replica_count, has_own_marks=False)):
        assert all(set(consulted) & set(holders) for holders in itertools.combinations(peers, replica_count // 2))


def test_multipart_upload_is_visible_only_when_complete_and_verified(tmp_path):
    store, upload_id = BlobStore(tmp_path), uuid.uuid4()
    store.write_part(upload_id, 1000, DATA[1000:])
    with pytest.raises(CorruptBlobError):
        store.complete_upload(upload_id, REF)
    assert not store.has_blob(REF)
    store.write_part(upload_id, 1000, DATA[1000:])
    store.write_part(upload_id, 0, DATA[:1000])
    store.complete_upload(upload_id, REF)
    assert store.is_intact(REF)
    assert BlobStore(tmp_path).is_intact(REF)


def test_only_abandoned_uploads_are_removed(tmp_path):
    store = BlobStore(tmp_path)
    store.write_part(uuid.uuid4(), 0, b"abandoned")
    os.utime(next(tmp_path.glob("uploads/*")), (0, 0))
    store.write_part(uuid.uuid4(), 0, b"active")
    store.remove_abandoned_uploads()
    assert [path.read_bytes().lstrip(b"\0") for path in tmp_path.glob("uploads/*")] == [b"active"]
