"""Verified, hedged reads. A large range is read in parts, from all of its holders at once.

A replica cannot recall a reply, so every hedged request costs its bytes on the reader's link, even if it is outrun.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from tdopf.cluster.config.schema import Address
from tdopf.cluster.storage.digest import BlobRef, CorruptBlobError, align_range, verify_chunks
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.messages import (
    BULK_CHANNEL,
    PART_BYTES,
    READ_BLOB,
    REPAIR_BLOB,
    REQUEST_TIMEOUT_SECONDS,
    BlobNotFoundError,
    ReadReply,
    ReadRequest,
    StorageUnavailableError,
    compute_transfer_timeout,
)
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import AttemptsFailedError, map_concurrently, run_hedged

_CONCURRENT_PARTS = 6
_HEDGE_SECONDS = 0.15
_HEDGE_BYTES_PER_SECOND = 100e6
# Of the hedged requests that one replica has not yet answered. It bounds the duplicates if the reader's link is slow.
_MAX_HEDGED_BYTES = PART_BYTES
# How long a replica that failed or was outrun is tried last.
_DEMOTION_SECONDS = 5.0


class BlobReader:
    """``channel`` carries the ranges of at most ``PART_BYTES``."""

    def __init__(self, rpc: RpcClient, rank_address: Callable[[Address], int] = lambda _: 0, channel: str = "") -> None:
        self._channel = channel
        self._rpc = rpc
        self._rank_address = rank_address
        self._demoted_until: dict[Address, float] = {}
        self._pending_bytes = 0
        self._hedged_bytes = Counter[Address]()
        self._has_hedged_reply = asyncio.Event()

    async def read_range(self, lookup: BlobLookup, ref: BlobRef, offset: int, length: int) -> bytes:
        if not 0 <= offset <= offset + length <= ref.size:
            raise ValueError(f"offset {offset} and length {length} are outside a blob of {ref.size} bytes")
        start, end = align_range(ref, offset, length)
        if end - start <= PART_BYTES:
            chunks = await self._read_part(lookup, ReadRequest(ref, start, end), self._channel)
            return bytes(chunks[offset - start :][:length])
        requests = [ReadRequest(ref, first, min(end, first + PART_BYTES)) for first in range(start, end, PART_BYTES)]
        parts = await map_concurrently(
            partial(self._read_part, lookup, channel=BULK_CHANNEL), requests, _CONCURRENT_PARTS
        )
        parts[0], parts[-1] = parts[0][offset - start :], parts[-1][: offset + length - requests[-1].start]
        return b"".join(parts)

    async def _read_part(self, lookup: BlobLookup, request: ReadRequest, channel: str) -> memoryview:
        """Return the first reply that matches the digest, and have the replicas whose reply did not repair the blob."""
        damaged: list[Address] = []
        tried: set[Address] = set()
        pending: set[Address] = set()

        async def read_next_holder() -> memoryview:
            holders = await lookup.wait_for_holders(request.ref, excluded=tried)
            if not holders:
                raise BlobNotFoundError
            tried.add(address := min(holders, key=partial(self._rank_replica, request)))
            is_hedged = bool(pending)
            pending.add(address)
            try:
                return await self._read_replica(address, request, channel, damaged, is_hedged)
            finally:
                pending.remove(address)

        attempts = [read_next_holder] * lookup.node_count
        self._pending_bytes += request.end - request.start
        try:
            # The client's own backlog lengthens the delay; otherwise hedging would multiply the load that caused it.
            hedge_delay = _HEDGE_SECONDS + self._pending_bytes / _HEDGE_BYTES_PER_SECOND
            chunks = await run_hedged(attempts, hedge_delay, (RpcError, CorruptBlobError, BlobNotFoundError))
        except AttemptsFailedError as error:
            errors = [each for each in error.errors if not isinstance(each, BlobNotFoundError)] + lookup.errors
            error_type = BlobNotFoundError if len(errors) == len(damaged) else StorageUnavailableError
            reason = AttemptsFailedError(errors) if errors else "no storage node has a copy"
            raise error_type(f"cannot read blob {request.ref.digest}: {reason}") from error
        finally:
            self._pending_bytes -= request.end - request.start
        for address in damaged:
            self._rpc.call(address, REPAIR_BLOB, request.ref, timeout=REQUEST_TIMEOUT_SECONDS)
        return chunks

    def _rank_replica(self, request: ReadRequest, address: Address) -> tuple[bool, int, int]:
        """Spread ranges evenly over the nearest replicas, with recently slow replicas last."""
        is_demoted = self._demoted_until.get(address, 0.0) > time.monotonic()
        return is_demoted, self._rank_address(address), hash(f"{address}{request}")

    async def _read_replica(
        self, address: Address, request: ReadRequest, channel: str, damaged: list[Address], is_hedged: bool
    ) -> memoryview:
        """Return the verified range. Append ``address`` to ``damaged`` if its copy is missing or corrupt."""
        ref, start, end = request.ref, request.start, request.end
        while is_hedged and self._hedged_bytes[address] + end - start > _MAX_HEDGED_BYTES:
            await self._has_hedged_reply.wait()
        timeout = compute_transfer_timeout(self._pending_bytes)
        call = self._rpc.call(address, READ_BLOB, request, timeout=timeout, channel=channel)
        try:
            reply = await (self._track_hedged_call(address, end - start, call) if is_hedged else call)
        except (RpcError, asyncio.CancelledError):
            self._demoted_until[address] = time.monotonic() + _DEMOTION_SECONDS
            raise
        try:
            if reply.hash_list is None:
                raise CorruptBlobError(f"storage node {address} has no copy")
            verify_chunks(ref, reply.hash_list, start, end, reply.data)
        except CorruptBlobError:
            damaged.append(address)
            raise
        return reply.data

    def _track_hedged_call(
        self, address: Address, byte_count: int, call: asyncio.Future[ReadReply]
    ) -> asyncio.Future[ReadReply]:
        """Count ``byte_count`` until ``call`` ends. Cancelling the returned future does not end it."""

        def release_bytes(_: object) -> None:
            self._hedged_bytes[address] -= byte_count
            self._has_hedged_reply.set()
            self._has_hedged_reply.clear()

        self._hedged_bytes[address] += byte_count
        call.add_done_callback(release_bytes)
        return asyncio.shield(call)
