"""Screens each result that becomes ``latest``, and attaches the report to its case.

See journal/decisions/contingencies.md.
"""

import asyncio
import logging
import time
from contextlib import closing
from functools import partial

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.records import CaseRecord, GridId
from tdopf.cluster.coordinator.cases.process_faults import is_resource_error
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.screening.pool import ClusterScreeningPool
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.formats.codec import encode_value
from tdopf.formats.result.contingencies import ContingencyReport, create_report
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.model.contingency import (
    OperatingPoint,
    create_operating_point,
    list_outage_indices,
)
from tdopf.model.result_tables import list_solution_files
from tdopf.model.screening import ScreeningQuery
from tdopf.solver.contingency.report import list_outage_results
from tdopf.solver.options import DEFAULT_CONTINGENCY_OPTIONS

logger = logging.getLogger(__name__)

_WATCH_TIMEOUT_SECONDS = 60.0
_RETRY_SECONDS = 2.0
_TRANSIENT_ERRORS = (EtcdError, StorageError, RpcError, CatalogError, WorkersUnavailableError)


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
        await self._services.priority.wait_for_forecasts()
        options, outages = DEFAULT_CONTINGENCY_OPTIONS, list_outage_indices(point.network)
        query = ScreeningQuery(outages, options.reported_overload, options.reported_voltage_excess_pu)
        with closing(ClusterScreeningPool(self._services.membership, work_class=None)) as pool:
            findings = (await asyncio.to_thread(pool.screen_outages, point, query, False)).findings
        await self._services.priority.wait_for_forecasts()
        results = await asyncio.to_thread(list_outage_results, point, findings)
        header = (await self._inputs.load_model(case.model)).header
        return await asyncio.to_thread(create_report, header, results, time.monotonic() - start_time)

    async def _load_operating_point(self, case: CaseRecord) -> OperatingPoint:
        header = (await self._inputs.load_model(case.model)).header
        forecast = await self._inputs.load_result_forecast(case)
        files = {name: await self._catalog.read_result_file(case, name) for name in list_solution_files(header)}
        solution = await asyncio.to_thread(decode_transmission_solution, header, files)
        return create_operating_point(header, forecast.transmission, solution)
