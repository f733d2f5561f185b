"""The coordinator's entry point: campaigns for each grid, and leads the grids that it wins."""

import asyncio
import logging
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.collection.schedule import collect_garbage_if_due
from tdopf.cluster.coordinator.campaign import Campaign
from tdopf.cluster.coordinator.readiness import InputPreloader, follow_priority_cases
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.background_gate import EXPECT_FORECAST
from tdopf.cluster.transport.server import Handlers
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.formats.forecast.reader import load_forecast_kernels
from tdopf.formats.forecast.versions import TABLE_VERSION
from tdopf.model.errors import InputError
from tdopf.results.pipeline import load_result_kernels
from tdopf.solver.warmup import load_kernels

logger = logging.getLogger(__name__)

_COLLECTION_POLL_SECONDS = 60.0
# Each grid that is being solved blocks one thread.
_THREAD_COUNT = 64
# The event loop and the solver threads hand the GIL to each other in every round; the default wait is 5 ms.
_GIL_SWITCH_SECONDS = 0.0005


class _Coordinator:
    def __init__(self, services: Services, campaign: Campaign) -> None:
        self._services = services
        self.led_grids = campaign.led_grids

    async def prefetch_forecasts(self) -> None:
        """Fetch and parse each announced forecast while its gateway is still validating it."""
        revisions: dict[str, int] = {}
        prefetches: dict[str, asyncio.Future[None]] = {}  # One at a time for each grid, since the table may be invalid.
        async for snapshot in self._services.etcd.watch_prefix(keys.ANNOUNCEMENTS):
            for key, item in snapshot.items():
                grid = key.removeprefix(keys.ANNOUNCEMENTS)
                is_new = grid in self.led_grids and revisions.get(grid) != item.mod_revision
                if is_new and (grid not in prefetches or prefetches[grid].done()):
                    forecast = json.decode(item.value, type=BlobRef)
                    prefetches[grid] = self._services.background.start(self._prefetch_forecast(grid, forecast))
                revisions[grid] = item.mod_revision

    async def collect_garbage_periodically(self, context: NodeContext) -> None:
        while True:
            settings = self._services.get_settings()
            interval_seconds = settings.garbage_collection_interval_seconds
            await asyncio.sleep(min(interval_seconds, _COLLECTION_POLL_SECONDS))
            try:
                await collect_garbage_if_due(context, interval_seconds, settings.garbage_grace_seconds)
            except Exception as error:  # No failure of a collection ends this coordinator's terms.
                logger.warning("cannot run a garbage collection", extra={"error": repr(error)})

    async def _prefetch_forecast(self, grid: str, forecast: BlobRef) -> None:
        grids = self._services.catalog.watched_grids
        if grid in grids and grid in self.led_grids:
            with suppress(InputError, StorageError):
                await self.led_grids[grid].load_forecast(grids[grid].model, forecast, TABLE_VERSION)


def preload() -> None:
    load_kernels()
    load_forecast_kernels()
    load_result_kernels()


async def run_coordinator(context: NodeContext) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    services = Services(context)
    preloader = InputPreloader(services)
    campaign = Campaign(services, preloader)
    handlers: Handlers = {EXPECT_FORECAST: lambda _: services.background_control.expect_forecast()}
    coordinator = _Coordinator(services, campaign)
    try:
        await run_until_first_completes(
            context.serve(handlers, get_details=lambda: {"led_grids": sorted(coordinator.led_grids)}),
            services.catalog.follow_grids(),
            services.membership.monitor_nodes(),
            services.parsers.monitor_launcher(),
            services.background_control.pause_for_forecasts(),
            follow_priority_cases(services),
            preloader.preload_inputs(),
            campaign.watch_leaders(),
            campaign.campaign_forever(),
            coordinator.prefetch_forecasts(),
            coordinator.collect_garbage_periodically(context),
        )
    finally:
        services.parsers.close()
        await services.background.cancel_all()
