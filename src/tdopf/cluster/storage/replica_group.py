"""Majority writes to one storage group, whose nodes all hold the same blobs."""

import asyncio
import time
import uuid
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

from tdopf.cluster.config.schema import Address, ClusterConfig, compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.digest import BlobRef, Buffer, compute_blob_ref
from tdopf.cluster.storage.group_call import GroupCall
from tdopf.cluster.storage.messages import (
    BULK_CHANNEL,
    PART_BYTES,
    REQUEST_TIMEOUT_SECONDS,
    StorageUnavailableError,
    compute_transfer_timeout,
)
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import EncodedRequest, Method, Reply, Request
from tdopf.cluster.transport.tasks import BackgroundTasks, map_concurrently

_MINORITY_TIMEOUT_SECONDS = 1.0  # For the remaining replies, once a majority has answered.
CONCURRENT_TRANSFERS = 32
_MIN_SLOW_WRITE_SECONDS = 0.05  # No host is called slow for a shorter fsync.
_VERDICT_LIFETIME_SECONDS = 5.0

ReadSlowHosts = Callable[[], Awaitable[set[str]]]  # Returns the hosts that the observers call slow.
_ReplicaCall = tuple[asyncio.Future[Any], asyncio.Future[messages.LocateReply]]  # A call, and the query after it.


class ReplicaGroup:
    def __init__(
        self,
        get_config: Callable[[], ClusterConfig],
        number: int,
        rpc: RpcClient,
        read_slow_hosts: ReadSlowHosts | None = None,
    ) -> None:
        self._read_slow_hosts = read_slow_hosts
        self._verdict: tuple[float, asyncio.Future[set[str]]] | None = None  # With its monotonic start time.
        self._get_config = get_config
        self._number = number
        self._rpc = rpc
        self._uploads = BackgroundTasks()
        self._needs_witness = False  # From a write that needed the witness until one that the others complete.

    async def put(self, data: Buffer, *, uses_reserve: bool = False, witness_delay_seconds: float = 1.0) -> BlobRef:
        """Return once a majority has verified and fsynced ``data``. The transfer to the other replicas continues.

        A witness receives it only if the other replicas fail to be that majority within ``witness_delay_seconds``,
        or are late while one of their hosts is known to be slow.
        """
        view = memoryview(data).cast("B")
        if uses_reserve or len(view) <= messages.MAX_WRITE_BYTES:
            ref, method = compute_blob_ref(view), messages.WRITE_RESERVED_BLOB if uses_reserve else messages.WRITE_BLOB
            request = method.encode_bulk_request(messages.WriteRequest(ref, memoryview(b"")), view)
            write = partial(self._call_replica, method, request, compute_transfer_timeout(ref.size), BULK_CHANNEL)
            await self._write_to_majority(write, witness_delay_seconds)
            return ref
        hashing = self._uploads.start(asyncio.to_thread(compute_blob_ref, view))

        def start_upload(address: Address) -> _ReplicaCall:
            upload = self._uploads.start(self._upload_parts(address, view, hashing), log_failure=False)
            return upload, upload

        await self._write_to_majority(start_upload, witness_delay_seconds)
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

    async def select_fully_replicated(self, refs: list[BlobRef]) -> list[BlobRef]:
        """Return those of ``refs`` of which every replica has an intact copy, and restart their grace period.

        Raise ``StorageUnavailableError`` unless all answer, with the caller's revision of the configuration.
        """
        revision = self._get_config().revision
        views = await self._call_every_replica(messages.LOCATE_BLOBS, refs)
        if any(view.config_revision != revision for view in views):
            raise StorageUnavailableError(f"some replica does not have revision {revision} of the configuration")
        held = [refs[index] for index in set.intersection(*(set(view.held_indices) for view in views))]
        replies = await self._call_every_replica(messages.RETAIN_BLOBS, held)
        return [ref for ref, *is_intact in zip(held, *replies, strict=True) if all(is_intact)]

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
        calls = {address: self._call_replica(method, request, timeout, channel, address) for address in addresses}
        return _create_group_call(config, calls)

    def _call_replica(
        self,
        method: Method[Request, Reply],
        request: Request | EncodedRequest[Request],
        timeout: float,
        channel: str,
        address: Address,
    ) -> _ReplicaCall:
        call = self._rpc.call(address, method, request, timeout=timeout, channel=channel)
        return call, self._rpc.call(address, messages.LOCATE_BLOBS, [], timeout=timeout, channel=channel)

    async def _call_every_replica(self, method: Method[Request, Reply], request: Request) -> list[Reply]:
        group_call = self.call_group(method, request, REQUEST_TIMEOUT_SECONDS)
        await asyncio.wait(group_call.list_futures())
        replies = group_call.list_valid_replies()
        if len(replies) < len(group_call.calls):
            raise StorageUnavailableError(f"only {len(replies)} of {len(group_call.calls)} storage nodes answered")
        return replies

    async def _write_to_majority(self, write: Callable[[Address], _ReplicaCall], witness_delay_seconds: float) -> None:
        config = self._get_config()
        nodes = config.storage_groups.get(self._number, [])
        witnesses = [node.address for node in nodes if node.host == config.witness_name]
        writes = {node.address: write(node.address) for node in nodes if node.address not in witnesses}
        if witnesses:
            gather_majority = _create_group_call(config, writes, len(witnesses)).gather_majority

            async def save_without_witness() -> None:
                await gather_majority()
                self._needs_witness = False

            saving = self._uploads.start(save_without_witness(), log_failure=False)
            host_names = {node.host for node in nodes if node.address in writes}
            with suppress(TimeoutError):
                async with asyncio.timeout(0.0 if self._needs_witness else witness_delay_seconds):
                    await self._wait_unless_slow(saving, host_names)
            if saving.done() and not saving.exception():
                return
            self._needs_witness = True
            writes |= {address: write(address) for address in witnesses}
        await _create_group_call(config, writes).gather_majority()

    async def _wait_unless_slow(self, saving: asyncio.Future[None], host_names: set[str]) -> None:
        """Return when ``saving`` has ended, or once it is late and one of ``host_names`` is known to be slow."""
        await asyncio.wait([saving], timeout=_MIN_SLOW_WRITE_SECONDS)
        if self._read_slow_hosts and not saving.done():
            if not self._verdict or time.monotonic() - self._verdict[0] > _VERDICT_LIFETIME_SECONDS:
                self._verdict = time.monotonic(), self._uploads.start(self._read_slow_hosts())
            verdict = self._verdict[1]
            futures: list[asyncio.Future[Any]] = [saving, verdict]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if verdict.done() and not host_names.isdisjoint(verdict.result()):
                return
        await asyncio.wait([saving])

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


def _create_group_call(
    config: ClusterConfig, calls: dict[Address, _ReplicaCall], omitted_count: int = 0
) -> GroupCall[Any]:
    queries = {address: query for address, (_, query) in calls.items()}
    return GroupCall(config.revision, {address: call for address, (call, _) in calls.items()}, queries, omitted_count)
