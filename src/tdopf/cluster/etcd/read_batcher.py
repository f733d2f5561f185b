"""Lets concurrent linearizable reads share one request."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

from tdopf.cluster.etcd.admission import MAX_QUEUE_LENGTH
from tdopf.cluster.etcd.messages import EtcdOverloadedError
from tdopf.cluster.transport.tasks import BackgroundTasks

Key = TypeVar("Key", bound=Hashable)
Value = TypeVar("Value")


@dataclass(frozen=True)
class _Batch(Generic[Key, Value]):
    indices: dict[Key, int]
    values: asyncio.Future[Sequence[Value]]


class ReadBatcher(Generic[Key, Value]):
    """Combines concurrent reads of any keys, and keeps the read of every caller linearizable.

    A caller shares only a read that starts after its call. A read that is already in flight may have been served before
    a write that the caller has seen through another gateway, so it would return an older value.
    """

    def __init__(
        self, read_values: Callable[[list[Key]], Awaitable[Sequence[Value]]], max_delay_seconds: float = 0.1
    ) -> None:
        """A read that is in flight delays the next one by at most ``max_delay_seconds``."""
        self._read_values = read_values
        self._max_delay_seconds = max_delay_seconds
        self._tasks = BackgroundTasks()
        self._in_flight: _Batch[Key, Value] | None = None
        self._not_started: _Batch[Key, Value] | None = None

    async def read(self, key: Key) -> Value:
        if self._not_started is None:
            indices: dict[Key, int] = {}
            self._not_started = _Batch(indices, self._tasks.start(self._run_batch(indices), log_failure=False))
        batch = self._not_started
        if key not in batch.indices and len(batch.indices) >= MAX_QUEUE_LENGTH:
            raise EtcdOverloadedError(f"reads of {MAX_QUEUE_LENGTH} keys are already waiting for etcd")
        index = batch.indices.setdefault(key, len(batch.indices))
        return (await asyncio.shield(batch.values))[index]

    async def close(self) -> None:
        await self._tasks.cancel_all()

    async def _run_batch(self, indices: dict[Key, int]) -> Sequence[Value]:
        if self._in_flight and not self._in_flight.values.done():
            await asyncio.wait([self._in_flight.values], timeout=self._max_delay_seconds)
        self._in_flight, self._not_started = self._not_started, None
        return await self._read_values(list(indices))
