"""Blobs that any one replica group may hold: the node voltages of results, which no later case needs.

A writer keeps to one group, so that it has few connections, and moves on if that group fails or is slow. No record
names the group. A reader asks every node instead, so a backup restores into any number of groups.
"""

import asyncio
import random
import time
import zlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from functools import partial

from tdopf.cluster.config.schema import PRIMARY_GROUP, ClusterConfig
from tdopf.cluster.storage.digest import BlobRef, Buffer
from tdopf.cluster.storage.messages import (
    LOCATE_BLOBS,
    BlobNotFoundError,
    LocateReply,
    StorageError,
    StorageUnavailableError,
)
from tdopf.cluster.storage.replica_group import CONCURRENT_TRANSFERS, QUERY_TIMEOUT_SECONDS, ReplicaGroup
from tdopf.cluster.storage.settings import StorageSettings
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.tasks import AttemptsFailedError, map_concurrently, run_hedged

_HEDGE_SECONDS = 1.0
_HEDGE_BYTES_PER_SECOND = 2e6
# The added groups that a write tries before the primary one. It bounds the copies that hedging adds under overload.
_MAX_ADDED_GROUP_ATTEMPTS = 2
_MIN_PROBE_INTERVAL_SECONDS = 2.0
_MAX_PROBE_INTERVAL_SECONDS = 60.0
_DEMOTION_SECONDS = 2 * _MAX_PROBE_INTERVAL_SECONDS  # A successful probe ends it sooner.


class ShardedBlobs:
    def __init__(self, get_config: Callable[[], ClusterConfig], rpc: RpcClient, primary_group: ReplicaGroup) -> None:
        self._get_config = get_config
        self._rpc = rpc
        self._groups = {PRIMARY_GROUP: primary_group}
        self._demoted_until: dict[int, float] = {}
        self._writer_index: int | None = None

    async def put(self, data: Buffer, placement_key: str) -> BlobRef:
        """Return once a majority of one group has ``data``.

        ``placement_key``, such as a case's ID, selects the group unless ``keep_connected`` has fixed one.
        """

        async def put_in_group(number: int) -> tuple[int, BlobRef]:
            return number, await self._get_group(number).put(data)

        numbers = self._select_available_groups(self._rank_added_groups(placement_key))
        if len(numbers) == 1:
            return await self._get_group(numbers[0]).put(data)
        attempts = [partial(put_in_group, number) for number in numbers]
        hedge_delay = _HEDGE_SECONDS + len(data) / _HEDGE_BYTES_PER_SECOND
        try:
            winner, ref = await run_hedged(attempts, hedge_delay, (StorageUnavailableError,))
        except AttemptsFailedError as error:
            raise StorageUnavailableError(f"none of the storage groups {numbers} has a majority: {error}") from error
        for number in numbers[: numbers.index(winner)]:
            self._demoted_until[number] = time.monotonic() + _DEMOTION_SECONDS
        return ref

    async def get(self, ref: BlobRef) -> bytes:
        """Read a blob of any group, the primary one included."""
        return await self.get_range(ref, 0, ref.size)

    async def get_many(self, refs: Iterable[BlobRef]) -> list[bytes]:
        if not self._list_added_groups():
            return await self._groups[PRIMARY_GROUP].get_many(refs)
        refs = list(refs)
        lookup = _Lookup(self._get_config(), self._rpc, refs)
        return await map_concurrently(
            lambda ref: self._read_range(lookup, ref, 0, ref.size), refs, CONCURRENT_TRANSFERS
        )

    async def get_range(self, ref: BlobRef, offset: int, length: int) -> bytes:
        if not self._list_added_groups():
            return await self._groups[PRIMARY_GROUP].get_range(ref, offset, length)
        return await self._read_range(_Lookup(self._get_config(), self._rpc, [ref]), ref, offset, length)

    async def keep_connected(self, writer_index: int) -> None:
        """Run until cancelled, so that a write pays neither for a TLS handshake nor for finding that a group is down.

        Consecutive values of ``writer_index`` write to consecutive groups.
        """
        if not self._get_config().get_settings("storage", StorageSettings).use_one_group_per_case:
            self._writer_index = writer_index
        retry_seconds = _MIN_PROBE_INTERVAL_SECONDS
        while True:
            ranked = self._rank_added_groups("")
            numbers = {
                *(ranked if self._writer_index is None else ranked[:1]),
                self._select_available_groups(ranked)[0],
            }
            if all(await asyncio.gather(*map(self._probe_group, numbers))):
                interval, retry_seconds = _MAX_PROBE_INTERVAL_SECONDS, _MIN_PROBE_INTERVAL_SECONDS
            else:
                interval, retry_seconds = retry_seconds, min(2 * retry_seconds, _MAX_PROBE_INTERVAL_SECONDS)
            await asyncio.sleep(interval * random.uniform(0.5, 1.0))

    async def _probe_group(self, number: int) -> bool:
        """Return whether every replica is connected and writable."""
        is_writable = await self._get_group(number).probe_replicas()
        has_majority = 2 * sum(is_writable) > len(is_writable)
        self._demoted_until[number] = 0.0 if has_majority else time.monotonic() + _DEMOTION_SECONDS
        return all(is_writable)

    def _list_added_groups(self) -> list[int]:
        return [number for number in self._get_config().storage_groups if number != PRIMARY_GROUP]

    def _rank_added_groups(self, placement_key: str) -> list[int]:
        index = zlib.crc32(placement_key.encode()) if self._writer_index is None else self._writer_index
        return rank_groups(self._list_added_groups(), index)

    def _select_available_groups(self, ranked: list[int]) -> list[int]:
        available = [number for number in ranked if self._demoted_until.get(number, 0.0) <= time.monotonic()]
        return [*available[:_MAX_ADDED_GROUP_ATTEMPTS], PRIMARY_GROUP]

    def _get_group(self, number: int) -> ReplicaGroup:
        if number not in self._groups:
            self._groups[number] = ReplicaGroup(lambda: self._get_config().get_storage_addresses(number), self._rpc)
        return self._groups[number]

    async def _read_range(self, lookup: "_Lookup", ref: BlobRef, offset: int, length: int) -> bytes:
        errors: list[BaseException] = []
        async for number in lookup.iterate_groups(ref):
            try:
                return await self._get_group(number).get_range(ref, offset, length)
            except StorageError as error:
                errors.append(error)
        errors += lookup.errors
        if all(isinstance(error, BlobNotFoundError) for error in errors):
            raise BlobNotFoundError(f"no storage group has an intact copy of blob {ref.digest}")
        raise StorageUnavailableError(f"cannot read blob {ref.digest}: {AttemptsFailedError(errors)}")


def rank_groups(numbers: list[int], index: int) -> list[int]:
    """Order ``numbers`` so that consecutive indices share both their first and their second choices evenly."""
    if not numbers:
        return []
    cycle, first = divmod(index, len(numbers))
    others = numbers[first + 1 :] + numbers[:first]
    second = cycle % max(len(others), 1)
    return [numbers[first], *others[second:], *others[:second]]


class _Lookup:
    """Asks every storage node which of ``refs`` it holds."""

    def __init__(self, config: ClusterConfig, rpc: RpcClient, refs: list[BlobRef]) -> None:
        self._refs = refs
        self._group_count = len(config.storage_groups)
        self._holders = defaultdict[BlobRef, set[int]](set)
        self._pending_count = 0
        self._has_reply = asyncio.Event()
        self.errors: list[BaseException] = []
        request = LOCATE_BLOBS.encode_request(refs)
        for number, nodes in config.storage_groups.items():
            for node in nodes:
                self._pending_count += 1
                call = rpc.call(node.address, LOCATE_BLOBS, request, timeout=QUERY_TIMEOUT_SECONDS)
                call.add_done_callback(partial(self._record_reply, number))

    async def iterate_groups(self, ref: BlobRef) -> AsyncIterator[int]:
        """Yield each group as soon as one of its nodes reports a copy of ``ref``."""
        yielded: set[int] = set()
        while (remaining := self._holders[ref] - yielded) or self._pending_count:
            if remaining:
                yielded.add(number := remaining.pop())
                yield number
            else:
                await self._has_reply.wait()

    def _record_reply(self, number: int, call: asyncio.Future[LocateReply]) -> None:
        self._pending_count -= 1
        self._has_reply.set()
        self._has_reply.clear()
        if error := call.exception():
            self.errors.append(error)
            return
        for index in call.result().held_indices:
            self._holders[self._refs[index]].add(number)
        if call.result().group_count > self._group_count:
            self.errors.append(StorageUnavailableError("this directory's cluster.toml lacks a newer storage group"))
