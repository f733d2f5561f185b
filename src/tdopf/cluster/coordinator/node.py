"""The coordinator's entry point: campaigns for each grid, and leads the grids that it wins."""

import asyncio
import logging
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tdopf.cluster.catalog.priority import enter_work_class
from tdopf.cluster.collection.schedule import COLLECTION_POLL_SECONDS, collect_garbage_if_due
from tdopf.cluster.coordinator.campaign import Campaign
from tdopf.cluster.coordinator.readiness import InputPreloader, follow_priority_cases, suspend_cycle_collection
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.coordinator.slow_host_monitor import follow_slow_hosts
from tdopf.cluster.coordinator.unloading import GridUnloader
from tdopf.cluster.protocol.validation import VALIDATE_FORECAST, ValidationReply, ValidationRequest
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.transport.background_gate import EXPECT_FORECAST
from tdopf.cluster.transport.method import RefusedError
from tdopf.cluster.transport.server import Handlers
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.formats.forecast.reader import load_forecast_kernels
from tdopf.model.errors import InputError
from tdopf.results.pipeline import load_result_kernels
from tdopf.results.screening import load_checked_screening_kernels
from tdopf.solver.warmup import load_kernels

logger = logging.getLogger(__name__)

# Each grid that is being solved blocks one thread.
_THREAD_COUNT = 64
# The event loop and the solver threads hand the GIL to each other in every round; the default wait is 5 ms.
_GIL_SWITCH_SECONDS = 0.0005


class _Coordinator:
    def __init__(self, services: Services, campaign: Campaign) -> None:
        self._services = services
        self.led_grids = campaign.led_grids
        self._validating_grids: set[str] = set()
        self._collection_error: str | None = None  # Set from the second consecutive failure to run a collection.

    def get_details(self) -> dict[str, Any]:
        return {
            "led_grids": sorted(self.led_grids),
            "unmirrored_grids": sorted(self._services.unmirrored_grids),
            "usable_worker_count": self._services.membership.count_usable_workers(),
            "collection_error": self._collection_error,
        }

    async def validate_forecast(self, request: ValidationRequest) -> ValidationReply:
        """Parse one table at a time for each led grid, so that invalid tables cannot delay a case."""
        if request.grid not in self.led_grids or request.grid in self._validating_grids:
            raise RefusedError(f"this coordinator does not lead grid {request.grid!r}, or is validating another table")
        inputs = self.led_grids[request.grid]
        self._validating_grids.add(request.grid)
        try:
            with enter_work_class(self._services.priority.classify_forecast(request.grid)):
                table = bytes(request.table)
                warnings = await inputs.validate_submission(request.model, table, request.source, request.contributed)
        except InputError as error:
            return ValidationReply(problems=error.problems)
        finally:
            self._validating_grids.remove(request.grid)
        return ValidationReply(warnings)

    async def collect_garbage_periodically(self, context: NodeContext) -> None:
        has_failed = False
        while True:
            settings = self._services.get_settings()
            interval_seconds = settings.garbage_collection_interval_seconds
            await asyncio.sleep(min(interval_seconds, COLLECTION_POLL_SECONDS))
            try:
                await collect_garbage_if_due(context, interval_seconds, settings.garbage_grace_seconds)
                has_failed, self._collection_error = False, None
            except Exception as error:  # No failure of a collection ends this coordinator's terms.
                logger.warning("cannot run a garbage collection", extra={"error": repr(error)})
                has_failed, self._collection_error = True, repr(error) if has_failed else None


def preload() -> None:
    load_kernels()
    load_forecast_kernels()
    load_result_kernels()
    load_checked_screening_kernels()  # For the factors of new rows, and the release check of the screened point.


async def run_coordinator(context: NodeContext) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    services = Services(context, context.node.name)
    preloader = InputPreloader(services)
    campaign = Campaign(services, preloader)
    coordinator = _Coordinator(services, campaign)
    handlers: Handlers = {
        EXPECT_FORECAST: lambda _: services.priority.expect_forecast(),
        VALIDATE_FORECAST: coordinator.validate_forecast,
    }
    try:
        await run_until_first_completes(
            context.serve(handlers, get_details=coordinator.get_details),
            services.catalog.follow_grids(),
            services.membership.monitor_nodes(),
            services.parsers.monitor_launcher(),
            services.background_control.pause_for_forecasts(),
            follow_priority_cases(services),
            follow_slow_hosts(context, services),
            suspend_cycle_collection(services.priority),
            preloader.preload_inputs(),
            campaign.watch_leaders(),
            campaign.campaign_forever(),
            GridUnloader(services, campaign.get_watched_epoch).unload_grids_forever(),
            coordinator.collect_garbage_periodically(context),
        )
    finally:
        await services.close()
