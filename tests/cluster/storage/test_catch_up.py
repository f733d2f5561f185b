"""A replica's reads and repair passes, against scripted peers."""

import asyncio
import random
from collections import Counter
from contextlib import asynccontextmanager

import pytest

from tdopf.cluster.config.schema import Address
from tdopf.cluster.storage import messages, reader
from tdopf.cluster.storage.digest import compute_blob_ref, compute_hash_list
from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.storage.group_commit import GroupCommitter
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.marks import MarkStore
from tdopf.cluster.storage.repair import Repairer
from tdopf.cluster.transport.tasks import cancel_tasks
from testbed.cluster import wait_until_async

pytestmark = pytest.mark.anyio

OWN_ADDRESS, *PEERS = (Address("127.0.0.1", port) for port in range(1, 6))


class ScriptedPeers:
    """Replicas behind one link, which delivers one reply to a read at a time, even if its caller has cancelled."""

    def __init__(self, blobs, silent=(), filling=(), revision=1):
        self.blobs = {compute_blob_ref(data): data for data in blobs}
        self.silent, self.filling, self.revision = set(silent), set(filling), revision
        self.request_counts = Counter()
        self._link_free_time = 0.0

    def call(self, address, method, request, **_options):
        loop = asyncio.get_running_loop()
        future, data = loop.create_future(), self.blobs[request.ref]
        self.request_counts[method] += 1
        if address not in self.silent:
            reply = messages.ReadReply(compute_hash_list(data), memoryview(data))
            self._link_free_time = max(self._link_free_time, loop.time()) + 0.02
            loop.call_at(self._link_free_time, lambda: future.done() or future.set_result(reply))
        return future

    async def gather_replies(self, addresses, method, request, _timeout):
        self.request_counts[method] += 1
        return {each: self._create_reply(each, method, request) for each in addresses if each not in self.silent}

    def _create_reply(self, address, method, request):
        if method is messages.LOCATE_BLOBS:
            replicas, is_filling = (OWN_ADDRESS, *PEERS), address in self.filling
            return messages.LocateReply([], 1, self.revision, replicas, is_filling=is_filling)
        if method is messages.GET_USE_AGES:
            return [None] * len(request)
        if method is messages.LIST_BUCKET:
            return [ref for ref in self.blobs if messages.get_bucket(ref.digest) == request]
        buckets = {messages.get_bucket(ref.digest) for ref in self.blobs}
        return [int(bucket in buckets) for bucket in range(messages.BUCKET_COUNT)]


def create_blobs(count):
    return [random.Random(index).randbytes(messages.PART_BYTES) for index in range(count)]


async def read_blobs(peers, addresses):
    blob_reader, lookup = reader.BlobReader(peers), BlobLookup(addresses)
    async with asyncio.timeout(60):
        return await asyncio.gather(*(blob_reader.read_range(lookup, ref, 0, ref.size) for ref in peers.blobs))


@pytest.fixture
def immediate_hedging(monkeypatch):
    monkeypatch.setattr(reader, "_HEDGE_SECONDS", 0.001)
    monkeypatch.setattr(reader, "_HEDGE_BYTES_PER_SECOND", 1e15)


@pytest.mark.usefixtures("immediate_hedging")
@pytest.mark.parametrize("peer_count", [2, 4])
async def test_slow_link_of_the_reader_carries_few_duplicates(peer_count):
    peers = ScriptedPeers(blobs := create_blobs(32))
    assert await read_blobs(peers, PEERS[:peer_count]) == blobs
    assert peers.request_counts[messages.READ_BLOB] <= 1.5 * len(blobs)


@pytest.mark.usefixtures("immediate_hedging")
async def test_one_answering_replica_serves_every_read_beside_silent_ones():
    peers = ScriptedPeers(blobs := create_blobs(16), silent=PEERS[1:])
    assert await read_blobs(peers, PEERS) == blobs


@asynccontextmanager
async def run_repairer(directory, peers, addresses, store=None):
    store = store or BlobStore(directory, 0)
    committer = GroupCommitter(store)
    repairer = Repairer(store, committer, MarkStore(directory / "marks"), peers, lambda: addresses, directory)
    coroutines = committer.commit_batches(), repairer.run_anti_entropy(0.01, OWN_ADDRESS)
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        yield repairer
    finally:
        await cancel_tasks(tasks)


async def wait_for_repair_pass(peers):
    end_count = peers.request_counts[messages.GET_BUCKET_CHECKSUMS] + 2
    await wait_until_async(lambda: peers.request_counts[messages.GET_BUCKET_CHECKSUMS] >= end_count)


async def test_concurrent_copies_of_a_blob_read_it_once(tmp_path):
    peers = ScriptedPeers(create_blobs(1))
    async with run_repairer(tmp_path, peers, PEERS[:1]) as repairer:
        await asyncio.gather(*(repairer.copy_blobs(list(peers.blobs)) for _ in range(5)))
    assert peers.request_counts[messages.READ_BLOB] == 1


@pytest.mark.parametrize(
    ("script", "is_ready"),
    [
        ({"silent": PEERS[:1], "filling": PEERS[2:], "revision": 2}, False),  # The added node may lack its blobs.
        ({"silent": PEERS[:1], "revision": 2}, True),
        ({"filling": PEERS, "revision": 2}, True),  # A new storage group.
        ({"silent": PEERS[:1], "filling": PEERS, "revision": 1}, True),  # A new cluster without one of its hosts.
    ],
)
async def test_empty_replica_of_four_counts_no_filling_peer_beside_a_silent_one(tmp_path, script, is_ready):
    peers = ScriptedPeers([], **script)
    async with run_repairer(tmp_path, peers, PEERS[:3]) as repairer:
        await wait_for_repair_pass(peers)
        assert repairer.has_copied_blobs == is_ready


@pytest.mark.parametrize(("free_bytes", "is_copied"), [(200, True), (199, False)])
async def test_possible_garbage_takes_at_most_half_of_the_free_space(tmp_path, monkeypatch, free_bytes, is_copied):
    peers, store = ScriptedPeers([data := bytes(100)], silent=PEERS[:1]), BlobStore(tmp_path, 0)
    store.write_blobs([BlobWrite(ref := compute_blob_ref(data), data, 0.0)])
    assert store.sweep_bucket(messages.get_bucket(ref.digest), set(), float("inf")) == [ref.digest]
    await MarkStore(tmp_path / "marks").advance_marks({})
    monkeypatch.setattr(store, "measure_free_bytes", lambda: free_bytes)
    async with run_repairer(tmp_path, peers, PEERS[:2], store) as repairer:
        await wait_for_repair_pass(peers)
        assert repairer.has_copied_blobs == store.has_blob(ref) == is_copied
