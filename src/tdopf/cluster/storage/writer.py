"""Chooses the storage groups for a blob, and moves on from a group that is full, slow or without a majority."""

import asyncio
import logging
import random
import zlib
from collections.abc import Callable, Collection, Sequence
from functools import partial

from tdopf.cluster.config.schema import ClusterConfig, compute_majority
from tdopf.cluster.storage.digest import BlobRef, Buffer
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.storage.settings import StorageSettings
from tdopf.cluster.transport.tasks import AttemptsFailedError, BackgroundTasks, run_hedged

logger = logging.getLogger(__name__)

_HEDGE_SECONDS = 1.0
_HEDGE_BYTES_PER_SECOND = 20e6
_STRIPE_HEDGE_BYTES_PER_SECOND = 2e6  # All workers write their stripes at the same moment.
_MAX_CONCURRENT_ATTEMPTS = 3  # Bounds the copies that hedging adds under overload.
_MAX_PENDING_MIRROR_BYTES = 512 << 20  # Beyond this, a write waits for its mirror.
_PLACEMENT_SAMPLE_BYTES = 4096
_RETRY_INTERVAL_SECONDS = 5.0
_PROBE_INTERVAL_SECONDS = 60.0


class BlobWriter:
    def __init__(self, get_config: Callable[[], ClusterConfig], get_group: Callable[[int], ReplicaGroup]) -> None:
        self._get_config = get_config
        self._get_group = get_group
        self._tasks = BackgroundTasks()
        self._pending_mirrors: dict[asyncio.Future[None], int] = {}  # With their sizes.
        self._writer_index: int | None = None
        # Each is tried last, until a write succeeds there or its task's probe finds it writable.
        self.demoted_groups: dict[int, asyncio.Future[None]] = {}

    async def write_blob(self, data: Buffer, *, uses_reserve: bool = False) -> BlobRef:
        """Return once a majority of one group has ``data``. Its mirror is then written in the background."""
        ranked = self._rank_by_content(data)
        number, ref = await self._write_to_first_group(data, ranked, _HEDGE_BYTES_PER_SECOND, uses_reserve)
        if len(ranked) > 1:
            mirror = self._tasks.start(self.write_mirror(data, {number}, uses_reserve=uses_reserve))
            self._pending_mirrors[mirror] = ref.size
            mirror.add_done_callback(self._pending_mirrors.pop)
            if sum(self._pending_mirrors.values()) > _MAX_PENDING_MIRROR_BYTES:
                await asyncio.wait([mirror])
        return ref

    async def write_stripe(self, data: Buffer, placement_key: str) -> BlobRef:
        index = zlib.crc32(placement_key.encode()) if self._writer_index is None else self._writer_index
        _, ref = await self._write_to_first_group(data, self._rank_groups(index), _STRIPE_HEDGE_BYTES_PER_SECOND)
        return ref

    async def write_mirror(self, data: Buffer, holders: Collection[int], *, uses_reserve: bool = False) -> None:
        """Write ``data`` to a group outside ``holders``. A failure is only logged."""
        excluded = {*self.demoted_groups, *holders}
        if ranked := [number for number in self._rank_by_content(data) if number not in excluded]:
            try:
                await self._write_to_first_group(data, ranked, _HEDGE_BYTES_PER_SECOND, uses_reserve)
            except StorageUnavailableError as error:
                logger.warning("cannot mirror a blob", extra={"error": str(error)})

    async def wait_for_mirrors(self) -> None:
        if self._pending_mirrors:
            await asyncio.wait(list(self._pending_mirrors))

    async def keep_connected(self, writer_index: int) -> None:
        """Run until cancelled, so that a stripe pays neither for a TLS handshake nor for finding that a group is down.

        Consecutive values of ``writer_index`` write their stripes to consecutive groups.
        """
        if not self._get_config().get_settings("storage", StorageSettings).use_one_group_per_case:
            self._writer_index = writer_index
        retry_seconds = _RETRY_INTERVAL_SECONDS / 2
        while True:
            numbers = self._rank_groups(writer_index)[: None if self._writer_index is None else 1]
            if all(await asyncio.gather(*map(self._connect_group, numbers))):
                interval, retry_seconds = _PROBE_INTERVAL_SECONDS, _RETRY_INTERVAL_SECONDS / 2
            else:
                interval, retry_seconds = retry_seconds, min(2 * retry_seconds, _PROBE_INTERVAL_SECONDS)
            await asyncio.sleep(interval * random.uniform(0.5, 1.0))

    async def close(self) -> None:
        await self._tasks.cancel_all()

    async def _write_to_first_group(
        self, data: Buffer, ranked: list[int], hedge_bytes_per_second: float, uses_reserve: bool = False
    ) -> tuple[int, BlobRef]:
        """Return the group that acknowledged first. Those before it in ``ranked`` are demoted."""
        slots = asyncio.Semaphore(_MAX_CONCURRENT_ATTEMPTS)
        hedge_delay = _HEDGE_SECONDS + len(data) / hedge_bytes_per_second

        async def write_to_group(number: int) -> tuple[int, BlobRef]:
            try:
                async with slots:
                    group = self._get_group(number)
                    return number, await group.put(data, uses_reserve=uses_reserve, witness_delay_seconds=hedge_delay)
            except StorageUnavailableError:
                self._demote_group(number)
                raise

        if len(ranked) == 1:
            return await write_to_group(ranked[0])
        attempts = [partial(write_to_group, number) for number in ranked]
        try:
            winner, ref = await run_hedged(attempts, hedge_delay, (StorageUnavailableError,))
        except AttemptsFailedError as error:
            raise StorageUnavailableError(f"no storage group has a writable majority: {error}") from error
        for number in ranked[: ranked.index(winner)]:
            self._demote_group(number)
        if probe := self.demoted_groups.pop(winner, None):
            probe.cancel()
        return winner, ref

    def _rank_groups(self, index: int) -> list[int]:
        return sorted(rank_groups(list(self._get_config().storage_groups), index), key=self.demoted_groups.__contains__)

    def _rank_by_content(self, data: Buffer) -> list[int]:
        """Equal blobs go to the same groups. A large one's digest is not known until its upload has begun."""
        view = memoryview(data).cast("B")
        return self._rank_groups(zlib.crc32(view[:: len(view) // _PLACEMENT_SAMPLE_BYTES + 1].tobytes()))

    async def _connect_group(self, number: int) -> bool:
        """Return whether every replica is connected and writable."""
        is_writable = await self._get_group(number).probe_replicas()
        if not _is_majority(is_writable):
            self._demote_group(number)
        return all(is_writable)

    def _demote_group(self, number: int) -> None:
        async def probe_until_writable() -> None:
            while True:
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS * random.uniform(0.5, 1.0))
                if _is_majority(await self._get_group(number).probe_replicas()):
                    del self.demoted_groups[number]
                    return

        if number not in self.demoted_groups:
            self.demoted_groups[number] = self._tasks.start(probe_until_writable())


def _is_majority(flags: Sequence[bool]) -> bool:
    return sum(flags) >= compute_majority(len(flags))


def rank_groups(numbers: list[int], index: int) -> list[int]:
    """Order ``numbers`` so that consecutive indices share both their first and their second choices evenly."""
    cycle, first = divmod(index, len(numbers))
    others = numbers[first + 1 :] + numbers[:first]
    second = cycle % max(len(others), 1)
    return [numbers[first], *others[second:], *others[:second]]
