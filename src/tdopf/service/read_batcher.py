"""Lets many readers of ``latest`` share one etcd read."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)
Value = TypeVar("Value")


class ReadBatcher(Generic[Key, Value]):
    """Combines concurrent linearizable reads of one key, and keeps the read of every caller linearizable.

    A caller shares only a read that starts after its call. A read that is already in flight may have been served before
    a write that the caller has seen through another gateway, so it would return an older value.
    """

    def __init__(self, read_value: Callable[[Key], Awaitable[Value]], max_delay_seconds: float = 0.1) -> None:
        """A read that is in flight delays the next one by at most ``max_delay_seconds``."""
        self._read_value = read_value
        self._max_delay_seconds = max_delay_seconds
        self._in_flight: dict[Key, asyncio.Task[Value]] = {}
        self._not_started: dict[Key, asyncio.Task[Value]] = {}

    async def read(self, key: Key) -> Value:
        if key not in self._not_started:
            self._not_started[key] = asyncio.create_task(self._run_batch(key))
        return await asyncio.shield(self._not_started[key])

    async def _run_batch(self, key: Key) -> Value:
        if previous := self._in_flight.get(key):
            await asyncio.wait([previous], timeout=self._max_delay_seconds)
        batch = self._in_flight[key] = self._not_started.pop(key)
        try:
            return await self._read_value(key)
        finally:
            if self._in_flight.get(key) is batch:
                del self._in_flight[key]
