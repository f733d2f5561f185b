"""The coordinator's entry point: campaigns for each grid, and leads the grids that it wins."""

import asyncio
import logging
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.catalog.garbage import collect_garbage
from tdopf.cluster.catalog.grid_store import acquire_leadership
from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.coordinator.cases.priority import has_priority_case
from tdopf.cluster.coordinator.grid_leader import lead_grid
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.formats.forecast.reader import load_forecast_kernels
from tdopf.model.errors import InputError
from tdopf.results.pipeline import load_result_kernels
from tdopf.solver.warmup import load_kernels

logger = logging.getLogger(__name__)

_MIN_LEASE_SECONDS = 2
# A burst of one message per worker delays the renewal, so a large cluster needs a longer lease.
_WORKERS_PER_LEASE_SECOND = 250
_CAMPAIGN_DELAY_SECONDS = 0.2
# After losing a grid, a coordinator lets the others campaign first.
_RESIGNATION_SECONDS = 1.0
# Each grid that is being solved blocks one thread.
_THREAD_COUNT = 64
# The event loop and the solver threads hand the GIL to each other in every round; the default wait is 5 ms.
_GIL_SWITCH_SECONDS = 0.0005


class _Coordinator:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._inputs: dict[str, CaseInputs] = {}
        self._grids_with_leader: set[str] = set()
        self._leaders_changed = asyncio.Condition()
        self.led_grids: set[str] = set()

    async def watch_leaders(self) -> None:
        async for snapshot in self._services.etcd.watch_prefix(keys.LEADERS):
            self._grids_with_leader = {key.removeprefix(keys.LEADERS) for key in snapshot}
            async with self._leaders_changed:
                self._leaders_changed.notify_all()

    async def campaign_for_grids(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            async for grids in self._services.catalog.watch_grids():
                for grid in grids.keys() - self._inputs.keys():
                    self._inputs[grid] = CaseInputs(self._services.catalog, self._services.blobs)
                    tasks.create_task(self._campaign_for_grid(grid))

    async def prefetch_forecasts(self) -> None:
        """Fetch and parse each announced forecast while its gateway is still validating it."""
        revisions: dict[str, int] = {}
        async for snapshot in self._services.etcd.watch_prefix(keys.ANNOUNCEMENTS):
            for key, item in snapshot.items():
                grid = key.removeprefix(keys.ANNOUNCEMENTS)
                if grid in self.led_grids and revisions.get(grid) != item.mod_revision:
                    self._services.background.start(
                        self._prefetch_forecast(grid, json.decode(item.value, type=BlobRef))
                    )
                revisions[grid] = item.mod_revision

    async def collect_garbage_periodically(self) -> None:
        services = self._services
        while True:
            await asyncio.sleep(services.get_settings().garbage_collection_interval_seconds)
            # Concurrent collections are safe; this only spares the other coordinators the work.
            if min(services.catalog.watched_grids, default=None) in self.led_grids:
                try:
                    grace_seconds = services.get_settings().garbage_grace_seconds
                    blob_count = await collect_garbage(services.catalog, services.blobs, grace_seconds)
                    logger.info("garbage collected", extra={"blob_count": blob_count})
                except (CatalogError, EtcdError, StorageError) as error:
                    logger.warning("garbage collection failed", extra={"error": repr(error)})

    async def _prefetch_forecast(self, grid: str, forecast: BlobRef) -> None:
        grids = self._services.catalog.watched_grids
        if grids[grid].policy.is_priority or not has_priority_case(grids):
            with suppress(InputError, StorageError):
                await self._inputs[grid].load_forecast(grids[grid].model, forecast)

    async def _campaign_for_grid(self, grid: str) -> None:
        while True:
            async with self._leaders_changed:
                await self._leaders_changed.wait_for(lambda: grid not in self._grids_with_leader)
            # The coordinator that leads the fewest grids campaigns first.
            await asyncio.sleep(_CAMPAIGN_DELAY_SECONDS * min(len(self.led_grids), 4))
            try:
                await self._serve_term(grid)
            except Exception:
                logger.warning("leadership ended", extra={"grid": grid}, exc_info=True)
            await asyncio.sleep(_RESIGNATION_SECONDS)

    async def _serve_term(self, grid: str) -> None:
        etcd = self._services.etcd
        ttl_seconds = max(_MIN_LEASE_SECONDS, len(self._services.membership.workers) // _WORKERS_PER_LEASE_SECOND)
        lease = await etcd.grant_lease(ttl_seconds)
        try:
            if leadership := await acquire_leadership(etcd, grid, self._services.node_name, lease):
                logger.info("leading a grid", extra={"grid": grid, "epoch": leadership.epoch})
                self.led_grids.add(grid)
                term = lead_grid(self._services, leadership, self._inputs[grid])
                await run_until_first_completes(term, etcd.hold_lease(lease, ttl_seconds))
                logger.warning("leader lease expired", extra={"grid": grid, "epoch": leadership.epoch})
        finally:
            self.led_grids.discard(grid)
            with suppress(EtcdError):
                await etcd.revoke_lease(lease, timeout=1.0)


def preload() -> None:
    load_kernels()
    load_forecast_kernels()
    load_result_kernels()


async def run_coordinator(context: NodeContext) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    services = Services(context)
    coordinator = _Coordinator(services)
    try:
        await run_until_first_completes(
            context.serve({}, get_details=lambda: {"led_grids": sorted(coordinator.led_grids)}),
            services.catalog.follow_grids(),
            services.membership.monitor_nodes(),
            coordinator.watch_leaders(),
            coordinator.campaign_for_grids(),
            coordinator.prefetch_forecasts(),
            coordinator.collect_garbage_periodically(),
        )
    finally:
        await services.background.cancel_all()
