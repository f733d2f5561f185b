"""Majority writes to one storage group, whose nodes all hold the same blobs."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from tdopf.cluster.config.schema import Address, ClusterConfig, compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.digest import BlobRef, Buffer, compute_blob_ref
from tdopf.cluster.storage.group_call import GroupCall
from tdopf.cluster.storage.messages import (
    BULK_CHANNEL,
    PART_BYTES,
    REQUEST_TIMEOUT_SECONDS,
    compute_transfer_timeout,
)
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import EncodedRequest, Method, Reply, Request
from tdopf.cluster.transport.tasks import BackgroundTasks, map_concurrently

_MINORITY_TIMEOUT_SECONDS = 1.0  # For the remaining replies, once a majority has answered.
CONCURRENT_TRANSFERS = 32


class ReplicaGroup:
    def __init__(self, get_config: Callable[[], ClusterConfig], number: int, rpc: RpcClient) -> None:
        self._get_config = get_config
        self._number = number
        self._rpc = rpc
        self._uploads = BackgroundTasks()

    async def put(self, data: Buffer, *, uses_reserve: bool = False) -> BlobRef:
        """Return once a majority has verified and fsynced ``data``. The transfer to the other replicas continues."""
        view = memoryview(data).cast("B")
        if uses_reserve or len(view) <= messages.MAX_WRITE_BYTES:
            ref, method = compute_blob_ref(view), messages.WRITE_RESERVED_BLOB if uses_reserve else messages.WRITE_BLOB
            request = method.encode_bulk_request(messages.WriteRequest(ref, memoryview(b"")), view)
            await self.call_group(method, request, compute_transfer_timeout(ref.size), BULK_CHANNEL).gather_majority()
            return ref
        hashing = self._uploads.start(asyncio.to_thread(compute_blob_ref, view))
        config = self._get_config()
        uploads = {
            address: self._uploads.start(self._upload_parts(address, view, hashing), log_failure=False)
            for address in config.get_storage_addresses(self._number)
        }
        await GroupCall(config.revision, uploads, uploads).gather_majority()
        return await hashing

    async def retain(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        """Restart the garbage collection grace period of ``refs``; return those that must be put again."""
        refs = list(refs)
        group_call = self.call_group(messages.RETAIN_BLOBS, refs, REQUEST_TIMEOUT_SECONDS)
        replies = await group_call.gather_majority()
        if not all(map(all, replies)):
            await asyncio.wait(group_call.list_futures(), timeout=_MINORITY_TIMEOUT_SECONDS)
            replies = group_call.list_valid_replies()
        majority = compute_majority(len(group_call.calls))
        return [ref for ref, *is_held in zip(refs, *replies, strict=True) if sum(is_held) < majority]

    async def probe_replicas(self) -> list[bool]:
        """Open the connections that writes use, and return whether each replica would accept a write."""
        calls = [
            self._rpc.call(
                address, messages.CHECK_WRITABLE, None, timeout=REQUEST_TIMEOUT_SECONDS, channel=BULK_CHANNEL
            )
            for address in self._get_config().get_storage_addresses(self._number)
        ]
        return [error is None for error in await asyncio.gather(*calls, return_exceptions=True)]

    def call_group(
        self,
        method: Method[Request, Reply],
        request: Request | EncodedRequest[Request],
        timeout: float,
        channel: str = "",
    ) -> GroupCall[Reply]:
        config = self._get_config()
        addresses = config.get_storage_addresses(self._number)
        calls = {
            address: self._rpc.call(address, method, request, timeout=timeout, channel=channel) for address in addresses
        }
        queries = {
            address: self._rpc.call(address, messages.LOCATE_BLOBS, [], timeout=timeout, channel=channel)
            for address in addresses
        }
        return GroupCall(config.revision, calls, queries)

    async def _upload_parts(
        self, address: Address, data: memoryview, ref: asyncio.Future[BlobRef]
    ) -> messages.LocateReply:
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
        return await self._rpc.call(
            address, messages.LOCATE_BLOBS, [], timeout=compute_transfer_timeout(len(data)), channel=BULK_CHANNEL
        )
