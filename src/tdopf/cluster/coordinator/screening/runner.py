"""Screens each result that becomes ``latest``, and attaches the report to its case. See journal/contingencies.md."""

import asyncio
import logging
import time
from functools import partial

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.records import CaseRecord, GridId
from tdopf.cluster.coordinator.cases.process_faults import is_resource_error
from tdopf.cluster.coordinator.screening.dispatch import dispatch_outages
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.protocol.screening import SCREEN_OUTAGES, ScreeningRequest
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.formats.codec import encode_value
from tdopf.formats.result.contingencies import ContingencyReport, create_report
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.model.contingency import OperatingPoint, Outage, OutageResult, create_operating_point, list_outages
from tdopf.model.ramps import remove_ramp_limits
from tdopf.model.result_tables import list_solution_files

logger = logging.getLogger(__name__)

_WATCH_TIMEOUT_SECONDS = 60.0
_RETRY_SECONDS = 2.0
_BATCH_TIMEOUT_SECONDS = 60.0
_MAX_WORKER_COUNT = 64  # Each one fetches the operating point and analyzes its graph.
_TRANSIENT_ERRORS = (EtcdError, StorageError, RpcError, CatalogError)


def _is_transient(error: Exception) -> bool:
    return isinstance(error, _TRANSIENT_ERRORS) or is_resource_error(error)


class ScreeningRunner:
    """Nothing is stored before the report, so a new leader simply starts again."""

    def __init__(self, services: Services, grid_id: GridId, leadership: Leadership, inputs: InputLoader) -> None:
        self._services, self._catalog = services, services.catalog
        self._grid_id, self._leadership, self._inputs = grid_id, leadership, inputs

    async def screen_results(self) -> None:
        """Run until cancelled."""
        while True:
            await self._wait_for_other_case(None)
            case = self._get_due_case()
            assert case is not None
            try:
                await run_until_first_completes(self._screen_case(case), self._wait_for_other_case(case))
            except Exception as error:
                if not _is_transient(error):
                    raise
                logger.warning("retrying the screening", extra={"grid": case.grid, "error": repr(error)})
                await asyncio.sleep(_RETRY_SECONDS)

    def _get_due_case(self) -> CaseRecord | None:
        grid = self._catalog.watched_grids.get(self._leadership.grid)
        return transitions.select_case_to_screen(grid) if grid and grid.id == self._grid_id else None

    async def _wait_for_other_case(self, case: CaseRecord | None) -> None:
        name = self._leadership.grid
        while self._get_due_case() == case:
            await self._catalog.wait_for_change(name, self._catalog.get_change_count(name), _WATCH_TIMEOUT_SECONDS)

    async def _screen_case(self, case: CaseRecord) -> None:
        try:
            async with self._services.screening_slots:
                report = await self._compute_report(case)
        except Exception as error:
            if _is_transient(error) and not isinstance(error, BlobNotFoundError):
                raise
            logger.exception("screening failed", extra={"grid": case.grid, "case": case.case_id})
            report = ContingencyReport(reason=f"{type(error).__name__}: {error}")
        ref = await self._services.blobs.put(encode_value(report))
        attach_report = partial(transitions.attach_contingencies, case_id=case.case_id, report=ref)
        await self._catalog.store.update_grid(self._grid_id, attach_report, self._leadership)
        await self._wait_for_other_case(case)  # The watch lags behind the commit.

    async def _compute_report(self, case: CaseRecord) -> ContingencyReport:
        start_time = time.monotonic()
        await self._services.priority.wait_for_forecasts()
        point = await self._load_operating_point(case)
        screen_batch = partial(self._screen_batch, await self._services.blobs.put(encode_value(point)))
        results = await dispatch_outages(list_outages(point.network), self._list_workers, screen_batch)
        await self._services.priority.wait_for_forecasts()
        return await asyncio.to_thread(create_report, results, time.monotonic() - start_time)

    async def _load_operating_point(self, case: CaseRecord) -> OperatingPoint:
        header = (await self._inputs.load_model(case.model)).header
        forecast = (await self._inputs.load_forecast(case.model, case.forecast, case.table_version)).forecast
        files = {name: await self._catalog.read_result_file(case, name) for name in list_solution_files(header)}
        solution = await asyncio.to_thread(decode_transmission_solution, header, files)
        return create_operating_point(header, remove_ramp_limits(forecast), solution)

    def _list_workers(self) -> list[str]:
        membership = self._services.membership
        demoted = membership.get_demoted_workers()
        return sorted(membership.reachable_workers - demoted or membership.reachable_workers)[:_MAX_WORKER_COUNT]

    async def _screen_batch(self, point: BlobRef, worker: str, outages: list[Outage]) -> list[OutageResult]:
        await self._services.priority.wait_for_forecasts()
        request = ScreeningRequest(point, outages)
        return await self._services.membership.call_node(worker, SCREEN_OUTAGES, request, _BATCH_TIMEOUT_SECONDS)
