"""A verified solve on one machine."""

import itertools
import time
from collections.abc import Callable
from datetime import datetime
from functools import cached_property
from typing import Any

from tdopf.cpu import count_cores
from tdopf.formats.forecast.initial_state import resolve_initial_state
from tdopf.local.pool import LocalPool
from tdopf.local.screening import LocalScreeningPool
from tdopf.model.element_index import GridIndex, index_grid
from tdopf.model.forecast import Forecast, create_empty_forecast
from tdopf.model.forecast_time import parse_time
from tdopf.model.grid import Grid
from tdopf.results.lifecycle import CaseIdentity, create_case, derive_initial_state, record_elapsed_time
from tdopf.results.pipeline import load_result_kernels
from tdopf.solver.interface import IterationReport
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.warmup import load_kernels


class LocalSolver(LocalPool):
    """Solves consecutive forecasts of one grid as the cluster does: each starts from the last verified result."""

    def __init__(
        self,
        grid: Grid,
        process_count: int | None = None,
        initial_state: bytes | None = None,
        options: SolverOptions = DEFAULT_OPTIONS,
    ) -> None:
        if grid.feeders:
            load_kernels()
            load_result_kernels()
        super().__init__(grid, process_count, options)
        self._grid = grid
        self.screening_pool = LocalScreeningPool(process_count or count_cores())
        self._solve_ids = itertools.count(1)
        self.warm_start: bytes | None = None  # Set it to None to make the next solve cold.
        self.initial_state = initial_state  # Set it to None to make the next case independent of the last result.
        self._origin_time: datetime | None = None  # The forecast time of the last result.

    @cached_property
    def index(self) -> GridIndex:
        return index_grid(self._grid)

    def solve_forecast(
        self,
        forecast: Forecast | None,
        *,
        model_digest: str = "",
        forecast_digest: str = "",
        forecast_time: str | None = None,
        observe_iteration: Callable[[IterationReport], None] | None = None,
    ) -> dict[str, bytes]:
        """Return the verified result's files, or raise ``SolveError`` and leave the next case unaffected."""
        header, solve_id = self._grid.header, next(self._solve_ids)
        identity = CaseIdentity(model_digest, forecast_digest, forecast_time)
        case_time = parse_time(forecast_time) if forecast_time else None
        initial_state = record_elapsed_time(header.settings, self.initial_state, self._origin_time, case_time)
        resolved_state = resolve_initial_state(self.index, initial_state) if initial_state else None
        case = create_case(header, forecast or create_empty_forecast(header), resolved_state, identity)
        case = case.attach_screening_pool(self.screening_pool)
        start_time = time.perf_counter()
        self.call_shards("begin_case", case.forecast.feeders)
        master = case.solve_master(self, self.warm_start, observe_iteration, self.options)
        solve_seconds = time.perf_counter() - start_time
        base_mva = case.forecast.transmission.base_mva
        finalized = self.call_shards("finalize_case", case.get_bus_voltages(master), base_mva, solve_id)
        feeder_results = [feeder_result for feeder_result, _ in finalized]
        result = case.assemble_result(master, case.finalize_transmission(master), feeder_results, solve_seconds)
        self.broadcast_call("adopt_warm_starts", solve_id)
        self.warm_start, self.initial_state = master.warm_start, derive_initial_state(header.settings, result.files)
        self._origin_time = case_time
        return result.join_files(node_part for _, node_part in finalized)


def solve_grid(
    grid: Grid,
    forecast: Forecast | None,
    *,
    process_count: int | None = None,
    initial_state: bytes | None = None,
    options: SolverOptions = DEFAULT_OPTIONS,
    **arguments: Any,
) -> dict[str, bytes]:
    """Solve one forecast from a cold start; ``arguments`` are those of ``LocalSolver.solve_forecast``."""
    with LocalSolver(grid, process_count, initial_state, options) as solver:
        return solver.solve_forecast(forecast, **arguments)
