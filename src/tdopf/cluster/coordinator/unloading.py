"""Has the workers drop their state of deleted grids, and of terms that etcd has lost.

Every coordinator repeats this comparison, so it depends on no leader and on no single message.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.errors import CatalogError, GridDeletedError
from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError, Get
from tdopf.cluster.protocol.replication import LIST_GRIDS, UNLOAD_GRID, HeldGrid
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import map_concurrently, wait_for_event

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 10.0
_CALL_TIMEOUT_SECONDS = 5.0
_CONCURRENT_CALLS = 32


class GridUnloader:
    def __init__(self, services: Services, get_watched_epoch: Callable[[str], int]) -> None:
        self._services = services
        self._get_watched_epoch = get_watched_epoch
        self._watched_ids: set[GridId] = set()
        self._has_deletion = asyncio.Event()
        services.catalog.grid_listeners.append(self._read_grids)

    async def unload_grids_forever(self) -> None:
        while True:
            await wait_for_event(self._has_deletion, _INTERVAL_SECONDS)
            self._has_deletion.clear()
            await self._services.priority.wait_for_forecasts()
            for held, workers in (await self._list_holders()).items():
                with suppress(CatalogError, EtcdError, StorageError):
                    if await self._is_obsolete(held):
                        logger.info("unloading a grid", extra={"grid": held.grid.name, "epoch": held.epoch})
                        for worker in workers:
                            self._services.membership.call_node(worker, UNLOAD_GRID, held, _CALL_TIMEOUT_SECONDS)

    def _read_grids(self) -> None:
        previous, self._watched_ids = (
            self._watched_ids,
            {grid.id for grid in self._services.catalog.watched_grids.values()},
        )
        if previous - self._watched_ids:
            self._has_deletion.set()

    async def _list_holders(self) -> dict[HeldGrid, list[str]]:
        membership, holders = self._services.membership, defaultdict(list)

        async def query_worker(worker: str) -> None:
            with suppress(RpcError):
                for held in await membership.call_node(worker, LIST_GRIDS, None, _CALL_TIMEOUT_SECONDS):
                    holders[held].append(worker)

        await map_concurrently(query_worker, sorted(membership.reachable_workers), _CONCURRENT_CALLS)
        return holders

    async def _is_obsolete(self, held: HeldGrid) -> bool:
        """The watches may lag, so only a read that follows the worker's report decides that ``held`` is obsolete."""
        if held.grid in self._watched_ids and held.epoch <= self._get_watched_epoch(held.grid.name):
            return False
        try:
            await self._services.catalog.store.check_exists(held.grid)
        except GridDeletedError:
            return True
        # Unless etcd's revision has gone back, no term is newer than the present one.
        leader = await self._services.etcd.get_range(Get(keys.LEADERS + held.grid.name))
        return held.epoch > (leader.items[0].create_revision if leader.items else leader.revision)
