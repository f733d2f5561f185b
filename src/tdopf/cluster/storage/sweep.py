"""Deletes the unreferenced blobs of every reachable replica, one bucket at a time."""

import asyncio
import logging
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from tdopf.cluster.config.schema import Address
from tdopf.cluster.storage.digest import HASH_BYTES, BlobRef
from tdopf.cluster.storage.messages import BUCKET_COUNT, LIST_BUCKET, SWEEP_BUCKET, NodeTime, SweepRequest, get_bucket
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RpcError

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 60.0


class DigestSet:
    """Holds ``HASH_BYTES`` per digest, and creates strings for one bucket at a time."""

    def __init__(self) -> None:
        self._buckets = [bytearray() for _ in range(BUCKET_COUNT)]

    def add_blobs(self, refs: Iterable[BlobRef]) -> None:
        self.add_digests(ref.digest for ref in refs)

    def add_digests(self, digests: Iterable[str]) -> None:
        for digest in digests:
            self._buckets[get_bucket(digest)] += bytes.fromhex(digest)

    def has_blob(self, ref: BlobRef) -> bool:
        return bytes.fromhex(ref.digest) in self._buckets[get_bucket(ref.digest)]

    def subtract_digests(self, other: "DigestSet") -> None:
        for bucket in range(BUCKET_COUNT):
            self._buckets[bucket] = bytearray.fromhex("".join(self.decode_bucket(bucket) - other.decode_bucket(bucket)))

    def encode_digests(self) -> bytes:
        return b"".join(self._buckets)

    def add_encoded_digests(self, data: bytes) -> None:
        self.add_digests(data[start : start + HASH_BYTES].hex() for start in range(0, len(data), HASH_BYTES))

    def decode_bucket(self, bucket: int) -> set[str]:
        return set(self._buckets[bucket].hex(" ", HASH_BYTES).split())


class BlobSweep:
    """Created by ``BlobClient.begin_sweep``. ``cutoffs`` has an entry for each replica that is still answering."""

    def __init__(
        self, rpc: RpcClient, get_addresses: Callable[[], Sequence[Address]], cutoffs: dict[Address, NodeTime]
    ) -> None:
        self._rpc = rpc
        self._get_addresses = get_addresses
        self._cutoffs = cutoffs

    async def delete_unreferenced(self, live_digests: DigestSet) -> int:
        """Return the count of blobs that at least one replica has deleted."""
        deleted_count = 0
        for bucket in range(BUCKET_COUNT):
            digests = live_digests.decode_bucket(bucket)
            replies = await asyncio.gather(*(self._sweep_bucket(address, bucket, digests) for address in self._cutoffs))
            deleted_count += len(set().union(*replies))
        return deleted_count

    def list_addresses(self) -> frozenset[Address]:
        """Return the replicas from which ``delete_unreferenced`` would delete."""
        return frozenset(self._cutoffs)

    async def list_stored_digests(self) -> DigestSet:
        """Return what any replica holds. One that does not answer is excluded from the sweep."""
        stored = DigestSet()
        for bucket in range(BUCKET_COUNT):
            listings = await self._rpc.gather_replies(list(self._cutoffs), LIST_BUCKET, bucket, _TIMEOUT_SECONDS)
            self._cutoffs = {address: self._cutoffs[address] for address in listings}
            stored.add_digests({ref.digest for refs in listings.values() for ref in refs})
        return stored

    async def find_missing_digests(self, live_digests: DigestSet) -> set[str] | None:
        """Return the digests that every replica lacks, or None if a replica does not answer."""
        missing: set[str] = set()
        if self._cutoffs.keys() == set(self._get_addresses()):
            with suppress(RpcError):
                for bucket in range(BUCKET_COUNT):
                    missing |= await self._find_missing_in_bucket(bucket, live_digests.decode_bucket(bucket))
                return missing
        return None

    async def _find_missing_in_bucket(self, bucket: int, digests: set[str]) -> set[str]:
        for address in self._cutoffs:
            if digests:
                refs = await self._rpc.call(address, LIST_BUCKET, bucket, timeout=_TIMEOUT_SECONDS)
                digests.difference_update(ref.digest for ref in refs)
        return digests

    async def _sweep_bucket(self, address: Address, bucket: int, live_digests: set[str]) -> list[str]:
        request = SweepRequest(bucket, live_digests, self._cutoffs[address])
        try:
            return await self._rpc.call(address, SWEEP_BUCKET, request, timeout=_TIMEOUT_SECONDS)
        except RpcError as error:
            logger.warning("garbage collection of a replica was interrupted", extra={"error": str(error)})
            del self._cutoffs[address]
            return []
