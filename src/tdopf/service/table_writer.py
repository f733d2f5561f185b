"""Stores the tables that have no priority, so that a backlog of them forms in the gateway and nowhere after it."""

import asyncio

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.priority import has_priority_case, wait_while
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef

_CONCURRENT_WRITES = 2
# Their solves would wait for a priority forecast anyway. Well below the client's timeout of 10 s.
_MAX_PAUSE_SECONDS = 4.0
_PAUSE_BACKLOG = 4


class BackgroundTableWriter:
    def __init__(self, catalog: Catalog, blobs: BlobClient) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._slots = asyncio.Semaphore(_CONCURRENT_WRITES)
        self._backlog = 0

    async def write_table(self, table: bytes) -> BlobRef:
        """Write ``table`` in its turn. A backlog of tables also waits for the pending priority forecasts."""
        loop = asyncio.get_running_loop()
        pause_end = loop.time() + _MAX_PAUSE_SECONDS
        self._backlog += 1
        try:
            async with self._slots:
                if self._backlog > _PAUSE_BACKLOG and has_priority_case(self._catalog.watched_grids):
                    await wait_while(self._catalog, has_priority_case, pause_end - loop.time())
                return await self._blobs.put(table)
        finally:
            self._backlog -= 1
