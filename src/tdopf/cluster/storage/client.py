"""Majority writes and verified, hedged reads of blobs. Every storage node is a replica of every blob."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import TypeVar

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.digest import BlobRef, Buffer, CorruptBlobError, align_range, compute_blob_ref, verify_chunks
from tdopf.cluster.storage.messages import (
    BULK_CHANNEL,
    REQUEST_TIMEOUT_SECONDS,
    BlobNotFoundError,
    NodeTime,
    StorageUnavailableError,
    compute_transfer_timeout,
    get_bucket,
)
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import EncodedRequest, Method, Reply, Request, RpcError
from tdopf.cluster.transport.tasks import AttemptsFailedError, gather_quorum, map_concurrently, run_hedged

logger = logging.getLogger(__name__)

T = TypeVar("T")

_CONCURRENT_TRANSFERS = 32
# Hashing less than this takes less time than a transfer to a thread and back.
_INLINE_HASH_BYTES = 1 << 20
_HEDGE_SECONDS = 0.15
_HEDGE_BYTES_PER_SECOND = 100e6
# How long a replica that failed or was outrun is tried last.
_DEMOTION_SECONDS = 5.0


class BlobClient:
    def __init__(self, get_addresses: Callable[[], Sequence[Address]], rpc: RpcClient) -> None:
        self._get_addresses = get_addresses
        self._rpc = rpc
        self._demoted_until: dict[Address, float] = {}

    async def put(self, data: Buffer) -> BlobRef:
        """Return once a majority has verified and fsynced ``data``. The transfer to the other replicas continues."""
        ref, request = await _run_hashing(partial(_encode_write, data), len(data))
        await self._call_majority(messages.WRITE_BLOB, request, compute_transfer_timeout(ref.size), BULK_CHANNEL)
        return ref

    async def put_many(self, blobs: Iterable[Buffer]) -> list[BlobRef]:
        return await map_concurrently(self.put, blobs, _CONCURRENT_TRANSFERS)

    async def get(self, ref: BlobRef) -> bytes:
        return await self.get_range(ref, 0, ref.size)

    async def get_many(self, refs: Iterable[BlobRef]) -> list[bytes]:
        return await map_concurrently(self.get, refs, _CONCURRENT_TRANSFERS)

    async def get_range(self, ref: BlobRef, offset: int, length: int) -> bytes:
        """Return ``length`` bytes at ``offset`` from the first replica whose reply matches the digest."""
        if not 0 <= offset <= offset + length <= ref.size:
            raise ValueError(f"offset {offset} and length {length} are outside a blob of {ref.size} bytes")
        request = messages.ReadRequest(ref, *align_range(ref, offset, length))
        damaged: list[Address] = []
        attempts = [partial(self._read_replica, address, request, damaged) for address in self._rank_replicas(request)]
        hedge_delay = _HEDGE_SECONDS + length / _HEDGE_BYTES_PER_SECOND
        try:
            chunks = await run_hedged(attempts, hedge_delay, (RpcError, CorruptBlobError))
        except AttemptsFailedError as error:
            error_type = BlobNotFoundError if len(damaged) == len(attempts) else StorageUnavailableError
            raise error_type(f"cannot read blob {ref.digest}: {error}") from error
        for address in damaged:
            self._rpc.call(address, messages.REPAIR_BLOB, ref, timeout=REQUEST_TIMEOUT_SECONDS)
        return bytes(chunks[offset - request.start :][:length])

    async def retain(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        """Restart the garbage collection grace period of ``refs``; return those that must be put again."""
        refs = list(refs)
        calls = self._call_all(messages.RETAIN_BLOBS, refs, REQUEST_TIMEOUT_SECONDS)
        replies = await _gather_majority(calls)
        if not all(map(all, replies)):
            finished, _ = await asyncio.wait(calls, timeout=1.0)
            replies = [call.result() for call in finished if not call.exception()]
        majority = compute_majority(len(calls))
        return [ref for ref, *is_held in zip(refs, *replies, strict=True) if sum(is_held) < majority]

    async def advance_mark(self, grid: str, value: int, *, timeout: float = REQUEST_TIMEOUT_SECONDS) -> None:
        """Durably raise the published high-water mark of ``grid`` to at least ``value`` on a majority."""
        await self._call_majority(messages.ADVANCE_MARKS, {grid: value}, timeout)

    async def read_marks(self, *, timeout: float = 3.0) -> dict[str, int]:
        """Return, per grid, a mark at least as high as every acknowledged ``advance_mark``."""
        replies = await self._call_majority(messages.READ_MARKS, None, timeout)
        return messages.merge_marks(*replies)

    async def collect_garbage(
        self, list_live_digests: Callable[[], Awaitable[Iterable[str]]], *, grace_seconds: float = 3600.0
    ) -> int:
        """Delete unreferenced blobs from the reachable replicas, and return how many.

        A blob is safe if its reference is visible to ``list_live_digests`` within ``grace_seconds`` of its last ``put``
        or ``retain``. Each replica's cutoff is read from its own monotonic clock before the references are listed, so
        neither clock skew nor a pause of the caller shortens that period.
        """
        addresses = self._get_addresses()
        calls = [self._rpc.call(address, messages.READ_CLOCK, None, timeout=3.0) for address in addresses]
        clocks = await asyncio.gather(*calls, return_exceptions=True)
        buckets: list[set[str]] = [set() for _ in range(messages.BUCKET_COUNT)]
        for digest in await list_live_digests():
            buckets[get_bucket(digest)].add(digest)
        sweeps = [
            self._sweep_replica(address, buckets, NodeTime(clock.process_id, clock.seconds - grace_seconds))
            for address, clock in zip(addresses, clocks, strict=True)
            if isinstance(clock, NodeTime)
        ]
        return len({digest for deleted in await asyncio.gather(*sweeps) for digest in deleted})

    def _call_all(
        self,
        method: Method[Request, Reply],
        request: Request | EncodedRequest[Request],
        timeout: float,
        channel: str = "",
    ) -> list[asyncio.Future[Reply]]:
        addresses = self._get_addresses()
        return [self._rpc.call(address, method, request, timeout=timeout, channel=channel) for address in addresses]

    async def _call_majority(
        self,
        method: Method[Request, Reply],
        request: Request | EncodedRequest[Request],
        timeout: float,
        channel: str = "",
    ) -> list[Reply]:
        return await _gather_majority(self._call_all(method, request, timeout, channel))

    def _rank_replicas(self, request: messages.ReadRequest) -> list[Address]:
        """Spread ranges evenly over the replicas, with recently slow replicas last."""
        now = time.monotonic()
        return sorted(
            self._get_addresses(),
            key=lambda address: (self._demoted_until.get(address, 0.0) > now, hash(f"{address}{request}")),
        )

    async def _read_replica(
        self, address: Address, request: messages.ReadRequest, damaged: list[Address]
    ) -> memoryview:
        """Return the verified range. Append ``address`` to ``damaged`` if its copy is missing or corrupt."""
        ref, start, end = request.ref, request.start, request.end
        timeout = compute_transfer_timeout(end - start)
        channel = BULK_CHANNEL if end - start > _INLINE_HASH_BYTES else ""
        try:
            reply = await self._rpc.call(address, messages.READ_BLOB, request, timeout=timeout, channel=channel)
        except (RpcError, asyncio.CancelledError):
            self._demoted_until[address] = time.monotonic() + _DEMOTION_SECONDS
            raise
        try:
            if reply.hash_list is None:
                raise CorruptBlobError(f"storage node {address} has no copy")
            await _run_hashing(partial(verify_chunks, ref, reply.hash_list, start, end, reply.data), end - start)
        except CorruptBlobError:
            damaged.append(address)
            raise
        return reply.data

    async def _sweep_replica(self, address: Address, buckets: list[set[str]], cutoff: NodeTime) -> list[str]:
        deleted: list[str] = []
        try:
            for bucket, live_digests in enumerate(buckets):
                request = messages.SweepRequest(bucket, live_digests, cutoff)
                deleted += await self._rpc.call(address, messages.SWEEP_BUCKET, request, timeout=60.0)
        except RpcError as error:
            logger.warning("garbage collection of a replica was interrupted", extra={"error": str(error)})
        return deleted


def _encode_write(data: Buffer) -> tuple[BlobRef, EncodedRequest[messages.WriteRequest]]:
    ref = compute_blob_ref(data)
    return ref, messages.WRITE_BLOB.encode_request(messages.WriteRequest(ref, memoryview(data)))


async def _run_hashing(function: Callable[[], T], size: int) -> T:
    return function() if size <= _INLINE_HASH_BYTES else await asyncio.to_thread(function)


async def _gather_majority(calls: list[asyncio.Future[T]]) -> list[T]:
    majority = compute_majority(len(calls))
    try:
        return await gather_quorum(calls, majority)
    except AttemptsFailedError as error:
        raise StorageUnavailableError(
            f"fewer than {majority} of {len(calls)} storage nodes succeeded: {error}"
        ) from error
