"""The cluster's storage, in which every group has the same role. See journal/decisions/symmetric-storage-groups.md."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from functools import cache, partial
from typing import TypeVar

from tdopf.cluster.config.schema import Address, ClusterConfig, compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.digest import BlobRef, Buffer
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.messages import (
    QUERY_TIMEOUT_SECONDS,
    REQUEST_TIMEOUT_SECONDS,
    BlobNotFoundError,
    NodeTime,
    StorageError,
    StorageUnavailableError,
)
from tdopf.cluster.storage.reader import BlobReader
from tdopf.cluster.storage.replica_group import CONCURRENT_TRANSFERS, ReadSlowHosts, ReplicaGroup
from tdopf.cluster.storage.settings import GraceSetting
from tdopf.cluster.storage.sweep import BlobSweep
from tdopf.cluster.storage.writer import BlobWriter
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RemoteError, Reply, Request
from tdopf.cluster.transport.tasks import AttemptsFailedError, cancel_tasks, gather_quorum, map_concurrently, run_hedged

# How long a call for the marks waits for a majority of all storage nodes, once that of one group has answered.
_OTHER_GROUPS_TIMEOUT_SECONDS = 0.5
_CONCURRENT_MIRROR_REPAIRS = 4
_BLOBS_PER_RETAIN = 500

Result = TypeVar("Result")


class BlobClient:
    def __init__(
        self,
        get_config: Callable[[], ClusterConfig],
        rpc: RpcClient,
        rank_address: Callable[[Address], int] = lambda _: 0,
        read_slow_hosts: ReadSlowHosts | None = None,
        reload_config: Callable[[], ClusterConfig] | None = None,
    ) -> None:
        """``reload_config`` refreshes the cache of ``get_config``, if that has one."""
        self._get_config, self._reload_config = get_config, reload_config or get_config
        self._rpc = rpc
        self._get_group = cache(lambda number: ReplicaGroup(get_config, number, rpc, read_slow_hosts))
        self._reader = BlobReader(rpc, rank_address)
        self._writer = BlobWriter(get_config, self._get_group)
        self.keep_connected = self._writer.keep_connected
        self.wait_for_mirrors = self._writer.wait_for_mirrors  # A short-lived writer calls this before it exits.
        self.close = self._writer.close
        self._held_refs: set[BlobRef] | None = None  # Set within ``hold_blobs``.

    async def put(self, data: Buffer) -> BlobRef:
        """Return once a majority of one group has fsynced ``data``. A second group then receives its *mirror*."""
        ref = await self._retry_after_moves(partial(self._writer.write_blob, data))
        if self._held_refs is not None:
            self._held_refs.add(ref)
        return ref

    async def put_using_reserve(self, data: bytes) -> BlobRef:
        """Like ``put``, for the small blobs that garbage collection must write before it can free a full disk."""
        return await self._retry_after_moves(partial(self._writer.write_blob, data, uses_reserve=True))

    async def put_many(self, blobs: Iterable[Buffer]) -> list[BlobRef]:
        return await map_concurrently(self.put, blobs, CONCURRENT_TRANSFERS)

    async def put_stripe(self, data: Buffer, placement_key: str) -> BlobRef:
        """Like ``put`` without a mirror, for node voltages, which no later case needs.

        ``placement_key``, such as a case's ID, selects the group unless ``keep_connected`` has fixed one.
        """
        return await self._retry_after_moves(partial(self._writer.write_stripe, data, placement_key))

    async def get(self, ref: BlobRef) -> bytes:
        return await self.get_range(ref, 0, ref.size)

    async def get_many(self, refs: Iterable[BlobRef]) -> list[bytes]:
        requested = list(refs)

        def read_blobs() -> Awaitable[list[bytes]]:
            lookup = self._locate_blobs(requested)
            return map_concurrently(
                lambda ref: self._read_range(lookup, ref, 0, ref.size), requested, CONCURRENT_TRANSFERS
            )

        return await self._retry_after_moves(read_blobs)

    async def get_range(self, ref: BlobRef, offset: int, length: int) -> bytes:
        """Return ``length`` bytes at ``offset``, verified against the digest, from any node that holds them."""
        return await self._retry_after_moves(lambda: self._read_range(self._locate_blobs([ref]), ref, offset, length))

    async def retain(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        """Restart the garbage collection grace period of ``refs``; return those that must be put again."""
        requested = list(refs)
        missing, errors = requested, []
        numbers = self._get_config().storage_groups
        calls = [partial(self._get_group(number).retain, requested) for number in numbers]
        tasks = [asyncio.create_task(self._retry_after_moves(call)) for call in calls]
        try:
            for task in asyncio.as_completed(tasks):
                try:
                    missing = list(filter(set(await task).__contains__, missing))
                except StorageUnavailableError as error:
                    errors.append(error)
                if not missing:
                    break
        finally:
            await cancel_tasks(tasks)
        if len(errors) == len(tasks):
            raise errors[0]
        if self._held_refs is not None:
            self._held_refs.update(set(requested).difference(missing))
        return missing

    async def require_stored(self, refs: Iterable[BlobRef]) -> None:
        """Restart the grace period of ``refs`` on a majority of one group, or raise ``BlobNotFoundError``."""
        refs = list(refs)
        for offset in range(0, len(refs), _BLOBS_PER_RETAIN):
            await self.put_many(await self.get_many(await self.retain(refs[offset : offset + _BLOBS_PER_RETAIN])))

    @asynccontextmanager
    async def hold_blobs(self) -> AsyncIterator[None]:
        """Keep every blob that this client puts or retains within the context, which may outlast the grace period.

        On exit each has most of a grace period left. If one was deleted anyway, this raises ``BlobNotFoundError``.
        """
        start_time, interval_seconds, refs = time.monotonic(), self.get_grace_seconds() / 4, set[BlobRef]()

        async def renew_periodically() -> None:
            while True:
                await asyncio.sleep(interval_seconds)
                with suppress(StorageError):
                    await self.require_stored(refs)

        self._held_refs, renewal = refs, asyncio.create_task(renew_periodically())
        try:
            yield
        finally:
            self._held_refs = None
            await cancel_tasks([renewal])
        if time.monotonic() - start_time > interval_seconds:
            await self.require_stored(refs)

    def get_grace_seconds(self) -> float:
        """Return for how long after its last ``put`` or ``retain`` a blob without a reference is not deleted."""
        return self._get_config().get_settings("coordinator", GraceSetting).garbage_grace_seconds

    async def is_any_node_full(self) -> bool:
        calls = [
            self._rpc.call(address, messages.CHECK_WRITABLE, None, timeout=QUERY_TIMEOUT_SECONDS)
            for address in self._list_addresses()
        ]
        return any(isinstance(reply, RemoteError) for reply in await asyncio.gather(*calls, return_exceptions=True))

    async def repair_mirrors(self, refs: list[BlobRef], wait_for_turn: Callable[[], Awaitable[None]]) -> bool:
        """Copy each blob that a majority holds in fewer than two groups to one more; return whether none was such.

        ``wait_for_turn`` is awaited before each copy.
        """
        config = self._get_config()
        lookup = BlobLookup.query_nodes(config, self._rpc, refs)
        await lookup.wait_until_complete()
        find_groups = cache(config.find_majority_groups)

        async def repair_mirror(ref: BlobRef) -> None:
            groups = find_groups(frozenset(lookup.holders[ref]))
            if config.storage_groups.keys() - groups - self._writer.demoted_groups.keys():
                await wait_for_turn()
                with suppress(StorageError):
                    await self._writer.write_mirror(await self._reader.read_range(lookup, ref, 0, ref.size), groups)

        unmirrored = [ref for ref in refs if len(find_groups(frozenset(lookup.holders[ref]))) < 2]
        await map_concurrently(repair_mirror, unmirrored, _CONCURRENT_MIRROR_REPAIRS)
        return not unmirrored

    async def advance_mark(self, grid: str, value: int) -> None:
        """Durably raise the published high-water mark of ``grid`` to at least ``value``."""
        await self._call_mark_quorum(messages.ADVANCE_MARKS, {grid: value}, REQUEST_TIMEOUT_SECONDS)

    async def read_marks(self) -> dict[str, int]:
        """Return, per grid, a mark at least as high as every acknowledged ``advance_mark``."""
        return messages.merge_marks(*await self._call_mark_quorum(messages.READ_MARKS, None, QUERY_TIMEOUT_SECONDS))

    async def read_marks_of_every_group(
        self, method: Method[None, messages.Marks] = messages.READ_MARKS
    ) -> dict[str, int]:
        """Like ``read_marks``, but from a majority of each group."""

        async def read_groups() -> dict[str, int]:
            groups = map(self._get_group, self._get_config().storage_groups)
            calls = [group.call_group(method, None, QUERY_TIMEOUT_SECONDS) for group in groups]
            return messages.merge_marks(*[marks for call in calls for marks in await call.gather_majority()])

        return await self._retry_after_moves(read_groups)

    async def check_writable(self) -> None:
        """Raise ``StorageUnavailableError`` unless a majority of some group has space for another write."""
        await self._call_all_groups(messages.CHECK_WRITABLE, None, QUERY_TIMEOUT_SECONDS)

    async def measure_uptime(self) -> float:
        """Return the longest time, in seconds, for which a majority of any group has been running."""
        clocks = await self._read_clocks()

        def get_group_uptime(number: int) -> float:
            addresses = self._get_config().get_storage_addresses(number)
            uptimes = sorted((clocks[each].seconds if each in clocks else 0.0 for each in addresses), reverse=True)
            return uptimes[compute_majority(len(addresses)) - 1]

        return max(map(get_group_uptime, self._get_config().storage_groups))

    async def begin_sweep(self, grace_seconds: float) -> BlobSweep:
        """Fix the cutoff of each node of every group. Call this before listing the references.

        A blob is safe if its reference can be listed within ``grace_seconds`` of its last ``put`` or ``retain``. Each
        cutoff is on the replica's own monotonic clock, so neither clock skew nor a pause of the caller shortens that.
        """
        clocks = (await self._read_clocks()).items()
        cutoffs = {address: NodeTime(clock.process_id, clock.seconds - grace_seconds) for address, clock in clocks}
        return BlobSweep(self._rpc, self._list_addresses, cutoffs)

    def _list_addresses(self) -> list[Address]:
        return [node.address for nodes in self._get_config().storage_groups.values() for node in nodes]

    def _locate_blobs(self, refs: list[BlobRef]) -> BlobLookup:
        if len((config := self._get_config()).storage_groups) == 1:
            return BlobLookup(assumed_holders=self._list_addresses())
        return BlobLookup.query_nodes(config, self._rpc, refs)

    async def _retry_after_moves(self, call: Callable[[], Awaitable[Result]]) -> Result:
        """Repeat an idempotent ``call`` that has failed at addresses which the configuration no longer has.

        Replicas move one at a time, but several can move during one call, or while the configuration is cached.
        """
        while True:
            groups = self._get_config().storage_groups
            try:
                return await call()
            except StorageUnavailableError:
                if self._reload_config().storage_groups == groups:
                    raise

    async def _read_range(self, lookup: BlobLookup, ref: BlobRef, offset: int, length: int) -> bytes:
        try:
            return await self._reader.read_range(lookup, ref, offset, length)
        except BlobNotFoundError:  # Only a query reveals a group that this process's configuration lacks.
            lookup = BlobLookup.query_nodes(self._get_config(), self._rpc, [ref])
            return await self._reader.read_range(lookup, ref, offset, length)

    async def _call_all_groups(
        self, method: Method[Request, Reply], request: Request, timeout: float
    ) -> list[asyncio.Future[Reply]]:
        """Return the calls to all storage nodes, once those to a majority of one group have succeeded."""

        async def call_groups() -> list[asyncio.Future[Reply]]:
            groups = map(self._get_group, self._get_config().storage_groups)
            group_calls = [group.call_group(method, request, timeout) for group in groups]
            attempts = [each.gather_majority for each in group_calls]
            try:
                await run_hedged(attempts, 0.0, (StorageUnavailableError,))
            except AttemptsFailedError as error:
                raise StorageUnavailableError(str(error)) from error
            return [call for each in group_calls for call in each.calls.values()]

        return await self._retry_after_moves(call_groups)

    async def _call_mark_quorum(self, method: Method[Request, Reply], request: Request, timeout: float) -> list[Reply]:
        """Return the replies of a majority of all storage nodes or, without one, of every node that answers in time.

        The latter suffices because a node that starts reads no mark before it has caught up; see ``MarkExchange``.
        """
        calls = await self._call_all_groups(method, request, timeout)
        with suppress(AttemptsFailedError, TimeoutError):
            async with asyncio.timeout(_OTHER_GROUPS_TIMEOUT_SECONDS):
                await gather_quorum(calls, compute_majority(len(calls)))
        return [call.result() for call in calls if call.done() and not call.exception()]

    async def _read_clocks(self) -> dict[Address, NodeTime]:
        return await self._rpc.gather_replies(self._list_addresses(), messages.READ_CLOCK, None, QUERY_TIMEOUT_SECONDS)
