"""Majority writes to one storage group, whose nodes all hold the same blobs."""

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
    StorageUnavailableError,
    compute_transfer_timeout,
)
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import EncodedRequest, Method, Reply, Request
from tdopf.cluster.transport.tasks import (
    AttemptsFailedError,
    BackgroundTasks,
    gather_quorum,
    map_concurrently,
)

T = TypeVar("T")

_MINORITY_TIMEOUT_SECONDS = 1.0  # For the remaining replies, once a majority has answered.
CONCURRENT_TRANSFERS = 32


class ReplicaGroup:
    def __init__(self, get_addresses: Callable[[], Sequence[Address]], rpc: RpcClient) -> None:
        self._get_addresses = get_addresses
        self._rpc = rpc
        self._uploads = BackgroundTasks()

    async def put(self, data: Buffer, *, uses_reserve: bool = False) -> BlobRef:
        """Return once a majority has verified and fsynced ``data``. The transfer to the other replicas continues."""
        view = memoryview(data).cast("B")
        if uses_reserve or len(view) <= messages.MAX_WRITE_BYTES:
            ref, method = compute_blob_ref(view), messages.WRITE_RESERVED_BLOB if uses_reserve else messages.WRITE_BLOB
            request = method.encode_bulk_request(messages.WriteRequest(ref, memoryview(b"")), view)
            await gather_majority(self.call_all(method, request, compute_transfer_timeout(ref.size), BULK_CHANNEL))
            return ref
        hashing = self._uploads.start(asyncio.to_thread(compute_blob_ref, view))
        uploads = [self._upload_parts(address, view, hashing) for address in self._get_addresses()]
        await gather_majority([self._uploads.start(upload, log_failure=False) for upload in uploads])
        return await hashing

    async def retain(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        """Restart the garbage collection grace period of ``refs``; return those that must be put again."""
        refs = list(refs)
        calls = self.call_all(messages.RETAIN_BLOBS, refs, REQUEST_TIMEOUT_SECONDS)
        replies = await gather_majority(calls)
        if not all(map(all, replies)):
            finished, _ = await asyncio.wait(calls, timeout=_MINORITY_TIMEOUT_SECONDS)
            replies = [call.result() for call in finished if not call.exception()]
        majority = compute_majority(len(calls))
        return [ref for ref, *is_held in zip(refs, *replies, strict=True) if sum(is_held) < majority]

    async def probe_replicas(self) -> list[bool]:
        """Open the connections that writes use, and return whether each replica would accept a write."""
        calls = self.call_all(messages.CHECK_WRITABLE, None, REQUEST_TIMEOUT_SECONDS, BULK_CHANNEL)
        return [error is None for error in await asyncio.gather(*calls, return_exceptions=True)]

    def call_all(
        self,
        method: Method[Request, Reply],
        request: Request | EncodedRequest[Request],
        timeout: float,
        channel: str = "",
    ) -> list[asyncio.Future[Reply]]:
        addresses = self._get_addresses()
        return [self._rpc.call(address, method, request, timeout=timeout, channel=channel) for address in addresses]

    async def _upload_parts(self, address: Address, data: memoryview, ref: asyncio.Future[BlobRef]) -> None:
        """Upload in parts, so that hashing, encryption and the replica's disk writes overlap."""
        upload_id = uuid.uuid4()
        call = partial(self._rpc.call, address, timeout=compute_transfer_timeout(len(data)), channel=BULK_CHANNEL)

        def write_part(offset: int) -> Awaitable[None]:
            request = messages.PartRequest(upload_id, offset, memoryview(b""))
            return call(
                messages.WRITE_PART, messages.WRITE_PART.encode_bulk_request(request, data[offset:][:PART_BYTES])
            )

        await map_concurrently(write_part, range(0, len(data), PART_BYTES), CONCURRENT_TRANSFERS)
        await call(messages.COMPLETE_UPLOAD, messages.CompletionRequest(upload_id, await ref))


async def gather_majority(calls: list[asyncio.Future[T]]) -> list[T]:
    majority = compute_majority(len(calls))
    try:
        return await gather_quorum(calls, majority)
    except AttemptsFailedError as error:
        raise StorageUnavailableError(
            f"fewer than {majority} of {len(calls)} storage nodes succeeded: {error}"
        ) from error
