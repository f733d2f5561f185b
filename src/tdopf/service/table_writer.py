"""Stores the tables that have no priority, so that a backlog of them forms in the gateway and nowhere after it."""

import asyncio

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS, PriorityControl
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef

_CONCURRENT_WRITES = 2
_PAUSE_BACKLOG = 4


class BackgroundTableWriter:
    def __init__(self, priority: PriorityControl, blobs: BlobClient) -> None:
        self._priority = priority
        self._blobs = blobs
        self._slots = asyncio.Semaphore(_CONCURRENT_WRITES)
        self._backlog = 0

    async def write_table(self, table: bytes, max_pause_seconds: float = MAX_PAUSE_SECONDS) -> BlobRef:
        """Write ``table`` in its turn. A backlog of tables also waits for the pending priority forecasts."""
        loop = asyncio.get_running_loop()
        pause_end = loop.time() + max_pause_seconds
        self._backlog += 1
        try:
            async with self._slots:
                if self._backlog > _PAUSE_BACKLOG:
                    await self._priority.wait_for_forecasts(pause_end - loop.time())
                return await self._blobs.put(table)
        finally:
            self._backlog -= 1
