"""Anti-entropy and scrubbing: a replica copies from its peers whatever it lacks or holds corrupted.

A witness copies nothing that it lacks.
"""

import asyncio
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from weakref import WeakValueDictionary

from tdopf.cluster.config.machines import select_retired
from tdopf.cluster.config.schema import FIRST_REVISION, Address, compute_majority
from tdopf.cluster.storage.capacity import GrowthEstimator
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.storage.group_commit import GroupCommitter
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.marks import CATCH_UP_RETRY_SECONDS, MarkStore, count_required_peers
from tdopf.cluster.storage.messages import (
    BUCKET_COUNT,
    BULK_CHANNEL,
    GET_BUCKET_CHECKSUMS,
    GET_USE_AGES,
    LIST_BUCKET,
    LOCATE_BLOBS,
    PART_BYTES,
    REQUEST_TIMEOUT_SECONDS,
    BlobNotFoundError,
    StorageError,
)
from tdopf.cluster.storage.reader import BlobReader
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.tasks import map_concurrently, wait_for_event
from tdopf.filesystem.origin import is_copied_directory, mark_as_copied, mark_as_original

logger = logging.getLogger(__name__)

_CONCURRENT_SMALL_COPIES = 64  # Of at most PART_BYTES. They share their commits.
_CONCURRENT_LARGE_COPIES = 4
# A blob that only a peer holds is usually still in transit from its writer.
_IN_TRANSIT_SECONDS = 0.5
# A replica that filled before its peers lacks their last blobs. The remainder of the reserve is left to etcd.
_CATCH_UP_RESERVE_FRACTION = 0.5
# A replica that is catching up pauses for at most this long, and then copies for as long.
_MAX_CATCH_UP_PAUSE_SECONDS = 30.0


class Repairer:
    def __init__(
        self,
        store: BlobStore,
        committer: GroupCommitter,
        marks: MarkStore,
        rpc: RpcClient,
        get_peers: Callable[[], list[Address]],
        directory: Path,
        is_witness: Callable[[], bool] = lambda: False,
        rank_address: Callable[[Address], int] = lambda _: 0,
        count_witness_peers: Callable[[], int] = lambda: 0,
    ) -> None:
        self._store = store
        self._committer = committer
        self._rpc = rpc
        self._get_peers = get_peers
        self._is_witness = is_witness
        self._was_witness = False
        self._count_witness_peers = count_witness_peers
        self._reader = BlobReader(rpc, rank_address, BULK_CHANNEL)
        self._blob_locks = WeakValueDictionary[BlobRef, asyncio.Lock]()
        self._directory = directory
        # Whether it has every blob that it acknowledged. After an empty start, a restart must not make that true.
        self._has_own_blobs = marks.is_persisted and not is_copied_directory(directory)
        if not marks.is_persisted:
            with suppress(OSError):  # Such a disk stores no marks either.
                mark_as_copied(directory)
        self._is_requested = asyncio.Event()
        # The state of each bucket in which the peers' additional blobs were all garbage, so it is not listed again.
        self._complete_buckets: dict[int, object] = {}
        self.gate = BackgroundGate()
        self._pause_start_time = -math.inf
        self.suspect_blobs: set[BlobRef] = set()  # Reported as missing or corrupt, and not yet repaired.
        self.repaired_count = 0
        self.has_copied_blobs = False  # Every blob that the peers held at this process's start is stored here.
        self.growth = GrowthEstimator()

    @property
    def is_filling(self) -> bool:
        return not (self.has_copied_blobs or self._has_own_blobs)

    def request_repair(self, ref: BlobRef) -> None:
        if ref not in self.suspect_blobs and (self._store.has_blob(ref) or not self._is_witness()):
            self.suspect_blobs.add(ref)
            self._is_requested.set()

    async def copy_blobs(self, refs: list[BlobRef]) -> None:
        """Copy the blobs of a peer that is being moved, which is the way out of a group whose disks are all full."""
        self._store.check_free_space(sum(ref.size for ref in refs), _CATCH_UP_RESERVE_FRACTION)
        repair_blob = partial(self._repair_blob, reserve_fraction=_CATCH_UP_RESERVE_FRACTION)
        await map_concurrently(repair_blob, refs, _CONCURRENT_LARGE_COPIES)

    def pause_work(self, seconds: float) -> None:
        """Close ``gate``, but let no series of forecasts keep the group a copy short."""
        if seconds and not self.has_copied_blobs:
            now = time.monotonic()
            if now - self._pause_start_time > 2 * _MAX_CATCH_UP_PAUSE_SECONDS:
                self._pause_start_time = now
            seconds = min(seconds, max(0.0, self._pause_start_time + _MAX_CATCH_UP_PAUSE_SECONDS - now))
        self.gate.pause_work(seconds)

    async def run_anti_entropy(self, interval_seconds: float, own_address: Address) -> None:
        while True:
            await self.gate.wait_until_open()
            self._is_requested.clear()
            needs_more_peers = False
            try:
                await asyncio.to_thread(self._store.remove_abandoned_uploads)
                await asyncio.to_thread(self._store.log.drop_missing_segments)
                peers = self._get_peers()
                counted_peers = await self._find_informed_peers(own_address)
                answering_peers, is_conclusive = await self._find_missing_blobs(peers)
                reply_count = len(counted_peers & answering_peers)
                required_count = count_required_peers(len(peers) + 1, self._has_own_blobs)
                needs_more_peers = not self.has_copied_blobs and reply_count < required_count
                outcomes = []
                if self.suspect_blobs:
                    await asyncio.sleep(_IN_TRANSIT_SECONDS)
                    outcomes = await self._repair_suspect_blobs()
                    counts = {"repaired_count": self.repaired_count, "missing_count": len(self.suspect_blobs)}
                    logger.info("repair pass finished", extra=counts)
                self.has_copied_blobs |= is_conclusive and not needs_more_peers and all(outcomes)
                if self.has_copied_blobs:  # Catching up is not growth.
                    stored_bytes = sum(each.stored_bytes for each in self._store.log.index.get_summaries())
                    self.growth.record_size(time.monotonic(), stored_bytes)
                    await asyncio.to_thread(mark_as_original, self._directory)
            except OSError as error:
                logger.error("repair pass failed", extra={"error": str(error)})
            await wait_for_event(self._is_requested, CATCH_UP_RETRY_SECONDS if needs_more_peers else interval_seconds)

    async def run_scrub(self, interval_seconds: float, bytes_per_second: float) -> None:
        """Verify every stored blob, in random bucket order so that frequent restarts still cover all of them."""
        while True:
            for bucket in random.sample(range(BUCKET_COUNT), BUCKET_COUNT):
                for ref in await asyncio.to_thread(self._store.log.index.list_bucket, bucket):
                    await self.gate.wait_until_open()
                    await asyncio.to_thread(self._store.log.drop_cached_pages, ref)
                    if not await asyncio.to_thread(self._store.is_intact, ref) and self._store.has_blob(ref):
                        logger.warning("scrub found a corrupt blob", extra={"digest": ref.digest})
                        self.request_repair(ref)
                    await asyncio.sleep(ref.size / bytes_per_second)
            await asyncio.sleep(interval_seconds)

    async def _find_informed_peers(self, own_address: Address) -> set[Address]:
        """Return the peers that list this node. Any other could still form a majority with the node's predecessor.

        A peer that is filling too cannot vouch for the blobs of an absent one.
        """
        peers = self._get_peers()
        if not self.is_filling:
            return set(peers)
        replies = await self._rpc.gather_replies(peers, LOCATE_BLOBS, [], REQUEST_TIMEOUT_SECONDS)
        informed = {peer for peer, reply in replies.items() if own_address in reply.replicas}
        informed -= select_retired({peer: reply.machine for peer, reply in replies.items()})
        # Every node of a new cluster is filling, and none has been added to its first configuration.
        if len(informed) == len(peers) or all(reply.config_revision <= FIRST_REVISION for reply in replies.values()):
            return informed
        return {peer for peer in informed if not replies[peer].is_filling}

    async def _find_missing_blobs(self, peers: list[Address]) -> tuple[set[Address], bool]:
        """Add what only ``peers`` hold to ``suspect_blobs``.

        Return the peers that answered throughout, and False if only the others can tell whether some blob is garbage.
        Such blobs are copied if they take at most half of the free space; the next collection deletes the garbage.
        """
        # A witness may have deleted a saved blob that this replica has lost since, so it counts as a holder.
        majority, undecided_blobs = compute_majority(len(peers) + 1) - self._count_witness_peers(), set[BlobRef]()
        checksums = await self._rpc.gather_replies(peers, GET_BUCKET_CHECKSUMS, None, REQUEST_TIMEOUT_SECONDS)
        was_witness, self._was_witness = self._was_witness, self._is_witness()
        if self._was_witness:
            self.suspect_blobs = set(filter(self._store.has_blob, self.suspect_blobs))
            return set(checksums), True
        self.has_copied_blobs &= not was_witness
        for bucket, summary in enumerate(self._store.log.index.get_summaries()):
            differing = {
                peer: values[bucket]
                for peer, values in checksums.items()
                if values[bucket] not in (0, summary.checksum)
            }
            state = (summary.checksum, self._store.sweep_counts[bucket], differing)
            if not differing or self._complete_buckets.get(bucket) == state:
                continue
            listings = await self._rpc.gather_replies(list(differing), LIST_BUCKET, bucket, REQUEST_TIMEOUT_SECONDS)
            for peer in differing.keys() - listings.keys():
                del checksums[peer]
            select_blobs = partial(self._select_missing_blobs, bucket, listings.values())
            missing, undecided = await asyncio.to_thread(select_blobs, majority), set[BlobRef]()
            if not self.has_copied_blobs and (silent_count := len(peers) - len(checksums)):
                undecided = set(await asyncio.to_thread(select_blobs, majority - silent_count)).difference(missing)
                missing += await self._select_rewritten_blobs(bucket, list(undecided), list(listings))
                undecided.difference_update(missing)
            self.suspect_blobs.update(missing)
            undecided_blobs |= undecided
            if not (missing or undecided) and len(listings) == len(differing):
                self._complete_buckets[bucket] = state
        if undecided_blobs and 2 * sum(ref.size for ref in undecided_blobs) > self._store.measure_free_bytes():
            return set(checksums), False
        self.suspect_blobs |= undecided_blobs
        return set(checksums), True

    async def _select_rewritten_blobs(self, bucket: int, refs: list[BlobRef], peers: list[Address]) -> set[BlobRef]:
        """Return those of ``refs`` that a client has used on one of ``peers`` since this replica deleted them."""
        if not refs:
            return set()
        deletion_times, now = await asyncio.to_thread(self._store.read_deletion_times, bucket), time.time()
        replies = await self._rpc.gather_replies(peers, GET_USE_AGES, refs, REQUEST_TIMEOUT_SECONDS)
        return {
            ref
            for ages in replies.values()
            for ref, age in zip(refs, ages, strict=True)
            if age is not None and now - age > deletion_times.get(ref.digest, 0.0)
        }

    def _select_missing_blobs(self, bucket: int, listings: Iterable[list[BlobRef]], majority: int) -> list[BlobRef]:
        """A blob with a tombstone is copied only if a majority holds it, as it does after any acknowledged write."""
        holder_counts = Counter(chain.from_iterable(listings))
        absent = holder_counts.keys() - self._store.log.index.list_bucket(bucket)
        tombstones = self._store.list_tombstones(bucket)
        return [ref for ref in absent if ref.digest not in tombstones or holder_counts[ref] >= majority]

    async def _fetch_blob(self, ref: BlobRef) -> bytes:
        """Fetch one part at a time, so that a pause takes effect within a large blob."""
        parts, lookup = [], BlobLookup(assumed_holders=self._get_peers())
        for offset in range(0, max(ref.size, 1), PART_BYTES):
            parts.append(await self._reader.read_range(lookup, ref, offset, min(PART_BYTES, ref.size - offset)))
            await self.gate.wait_until_open()
        return b"".join(parts)

    async def _repair_suspect_blobs(self) -> list[bool]:
        small = [ref for ref in self.suspect_blobs if ref.size <= PART_BYTES]
        large = [ref for ref in self.suspect_blobs if ref.size > PART_BYTES]
        repair_blob = partial(self._repair_blob, reserve_fraction=self._select_reserve_fraction())
        outcomes = await map_concurrently(repair_blob, small, _CONCURRENT_SMALL_COPIES)
        return outcomes + await map_concurrently(repair_blob, large, _CONCURRENT_LARGE_COPIES)

    def _select_reserve_fraction(self) -> float:
        """A starting replica uses the reserve only if that lets it catch up completely."""
        if not self.has_copied_blobs:
            with suppress(OSError):
                self._store.check_free_space(sum(ref.size for ref in self.suspect_blobs), _CATCH_UP_RESERVE_FRACTION)
                return _CATCH_UP_RESERVE_FRACTION
        return 0.0

    async def _repair_blob(self, ref: BlobRef, reserve_fraction: float) -> bool:
        """Return False if a peer that may hold ``ref`` did not deliver it. Concurrent calls copy it once."""
        async with self._blob_locks.setdefault(ref, asyncio.Lock()):
            return await self._copy_unless_intact(ref, reserve_fraction)

    async def _copy_unless_intact(self, ref: BlobRef, reserve_fraction: float) -> bool:
        await self.gate.wait_until_open()
        if not (self._store.has_blob(ref) and await asyncio.to_thread(self._store.is_intact, ref)):
            try:
                self._store.check_free_space(ref.size, reserve_fraction)
                await self._committer.write_blob(BlobWrite(ref, await self._fetch_blob(ref), reserve_fraction))
                self.repaired_count += 1
            except BlobNotFoundError:
                # With no local copy either, the blob has been garbage collected.
                if self._store.has_blob(ref):
                    logger.error("no replica has an intact copy of a blob", extra={"digest": ref.digest})
                    return True
            except StorageError:
                return False
        self.suspect_blobs.discard(ref)
        return True
