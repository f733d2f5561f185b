"""Majority writes and verified, hedged reads of blobs. Every storage node is a replica of every blob."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import TypeVar

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.digest import BlobRef, Buffer, compute_blob_ref
from tdopf.cluster.storage.messages import (
    BULK_CHANNEL,
    PART_BYTES,
    REQUEST_TIMEOUT_SECONDS,
    NodeTime,
    StorageUnavailableError,
    compute_transfer_timeout,
)
from tdopf.cluster.storage.reader import BlobReader
from tdopf.cluster.storage.sweep import BlobSweep
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import EncodedRequest, Method, Reply, Request
from tdopf.cluster.transport.tasks import (
    AttemptsFailedError,
    BackgroundTasks,
    gather_quorum,
    map_concurrently,
)

T = TypeVar("T")

_QUERY_TIMEOUT_SECONDS = 3.0  # For requests that a node answers from memory.
_MINORITY_TIMEOUT_SECONDS = 1.0  # For the remaining replies, once a majority has answered.
_CONCURRENT_TRANSFERS = 32


class BlobClient:
    def __init__(self, get_addresses: Callable[[], Sequence[Address]], rpc: RpcClient) -> None:
        self._get_addresses = get_addresses
        self._rpc = rpc
        self._reader = BlobReader(get_addresses, rpc)
        self._uploads = BackgroundTasks()

    async def put(self, data: Buffer) -> BlobRef:
        """Return once a majority has verified and fsynced ``data``. The transfer to the other replicas continues."""
        view = memoryview(data).cast("B")
        if len(view) <= messages.MAX_WRITE_BYTES:
            ref = compute_blob_ref(view)
            request = messages.WRITE_BLOB.encode_bulk_request(messages.WriteRequest(ref, memoryview(b"")), view)
            await self._call_majority(messages.WRITE_BLOB, request, compute_transfer_timeout(ref.size), BULK_CHANNEL)
            return ref
        hashing = self._uploads.start(asyncio.to_thread(compute_blob_ref, view))
        uploads = [self._upload_parts(address, view, hashing) for address in self._get_addresses()]
        await _gather_majority([self._uploads.start(upload, log_failure=False) for upload in uploads])
        return await hashing

    async def put_using_reserve(self, data: bytes) -> BlobRef:
        """Like ``put``, for the small blobs that garbage collection must write before it can free a full disk."""
        request = messages.WriteRequest(compute_blob_ref(data), memoryview(data))
        await self._call_majority(
            messages.WRITE_RESERVED_BLOB, request, compute_transfer_timeout(len(data)), BULK_CHANNEL
        )
        return request.ref

    async def put_many(self, blobs: Iterable[Buffer]) -> list[BlobRef]:
        return await map_concurrently(self.put, blobs, _CONCURRENT_TRANSFERS)

    async def get(self, ref: BlobRef) -> bytes:
        return await self.get_range(ref, 0, ref.size)

    async def get_many(self, refs: Iterable[BlobRef]) -> list[bytes]:
        return await map_concurrently(self.get, refs, _CONCURRENT_TRANSFERS)

    async def get_range(self, ref: BlobRef, offset: int, length: int) -> bytes:
        """Return ``length`` bytes at ``offset``, verified against the digest."""
        return await self._reader.read_range(ref, offset, length)

    async def retain(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        """Restart the garbage collection grace period of ``refs``; return those that must be put again."""
        refs = list(refs)
        calls = self._call_all(messages.RETAIN_BLOBS, refs, REQUEST_TIMEOUT_SECONDS)
        replies = await _gather_majority(calls)
        if not all(map(all, replies)):
            finished, _ = await asyncio.wait(calls, timeout=_MINORITY_TIMEOUT_SECONDS)
            replies = [call.result() for call in finished if not call.exception()]
        majority = compute_majority(len(calls))
        return [ref for ref, *is_held in zip(refs, *replies, strict=True) if sum(is_held) < majority]

    async def advance_mark(self, grid: str, value: int, *, timeout: float = REQUEST_TIMEOUT_SECONDS) -> None:
        """Durably raise the published high-water mark of ``grid`` to at least ``value`` on a majority."""
        await self._call_majority(messages.ADVANCE_MARKS, {grid: value}, timeout)

    async def read_marks(self, *, timeout: float = _QUERY_TIMEOUT_SECONDS) -> dict[str, int]:
        """Return, per grid, a mark at least as high as every acknowledged ``advance_mark``."""
        replies = await self._call_majority(messages.READ_MARKS, None, timeout)
        return messages.merge_marks(*replies)

    async def check_writable(self) -> None:
        """Raise ``StorageUnavailableError`` unless a majority of the replicas has space for another write."""
        await self._call_majority(messages.CHECK_WRITABLE, None, _QUERY_TIMEOUT_SECONDS)

    async def measure_uptime(self) -> float:
        """Return for how many seconds a majority of the replicas has been running."""
        addresses = self._get_addresses()
        clocks = await self._read_clocks(addresses)
        uptimes = sorted((clocks[each].seconds if each in clocks else 0.0 for each in addresses), reverse=True)
        return uptimes[compute_majority(len(addresses)) - 1]

    async def begin_sweep(self, grace_seconds: float) -> BlobSweep:
        """Fix each replica's cutoff. Call this before listing the references.

        A blob is safe if its reference can be listed within ``grace_seconds`` of its last ``put`` or ``retain``. Each
        cutoff is on the replica's own monotonic clock, so neither clock skew nor a pause of the caller shortens that.
        """
        addresses = self._get_addresses()
        clocks = (await self._read_clocks(addresses)).items()
        cutoffs = {address: NodeTime(clock.process_id, clock.seconds - grace_seconds) for address, clock in clocks}
        return BlobSweep(self._rpc, addresses, cutoffs)

    async def _read_clocks(self, addresses: Sequence[Address]) -> dict[Address, NodeTime]:
        calls = [self._rpc.call(each, messages.READ_CLOCK, None, timeout=_QUERY_TIMEOUT_SECONDS) for each in addresses]
        replies = zip(addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {address: reply for address, reply in replies if isinstance(reply, NodeTime)}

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

    async def _upload_parts(self, address: Address, data: memoryview, ref: asyncio.Future[BlobRef]) -> None:
        """Upload in parts, so that hashing, encryption and the replica's disk writes overlap."""
        upload_id = uuid.uuid4()
        call = partial(self._rpc.call, address, timeout=compute_transfer_timeout(len(data)), channel=BULK_CHANNEL)

        def write_part(offset: int) -> Awaitable[None]:
            request = messages.PartRequest(upload_id, offset, memoryview(b""))
            return call(
                messages.WRITE_PART, messages.WRITE_PART.encode_bulk_request(request, data[offset:][:PART_BYTES])
            )

        await map_concurrently(write_part, range(0, len(data), PART_BYTES), _CONCURRENT_TRANSFERS)
        await call(messages.COMPLETE_UPLOAD, messages.CompletionRequest(upload_id, await ref))


async def _gather_majority(calls: list[asyncio.Future[T]]) -> list[T]:
    majority = compute_majority(len(calls))
    try:
        return await gather_quorum(calls, majority)
    except AttemptsFailedError as error:
        raise StorageUnavailableError(
            f"fewer than {majority} of {len(calls)} storage nodes succeeded: {error}"
        ) from error
