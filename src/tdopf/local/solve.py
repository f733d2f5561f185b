"""A verified solve on one machine."""

import time
from collections.abc import Callable
from typing import Any

from tdopf.local.pool import LocalPool
from tdopf.model.forecast import Forecast, create_empty_forecast
from tdopf.model.grid import Grid
from tdopf.model.transmission import find_bus_indices
from tdopf.results.pipeline import assemble_result, load_release_kernels
from tdopf.solver.interface import Coupling, IterationReport
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.warmup import load_kernels


class LocalSolver(LocalPool):
    """Solves consecutive forecasts of one grid, each from the warm start that the last success left."""

    def __init__(self, grid: Grid, process_count: int | None = None) -> None:
        if grid.feeders:
            load_kernels()
            load_release_kernels()
        super().__init__(grid, process_count)
        self._header = grid.header
        self.warm_start: bytes | None = None  # Set it to None to make the next solve cold.

    def solve_forecast(
        self,
        forecast: Forecast | None,
        *,
        model_digest: str = "",
        forecast_digest: str = "",
        forecast_time: str | None = None,
        coupling: Coupling = Coupling.DEFAULT,
        observe_iteration: Callable[[IterationReport], None] | None = None,
    ) -> dict[str, bytes]:
        """Return the verified result's files, or raise ``SolveError``."""
        header, start_time = self._header, time.perf_counter()
        forecast = forecast or create_empty_forecast(header)
        network = forecast.transmission
        self.call_shards("begin_case", forecast.feeders)
        master = solve_two_stage(
            network,
            header.feeder_names,
            header.feeder_bus_numbers,
            self,
            warm_start=self.warm_start,
            coupling=coupling,
            observe_iteration=observe_iteration,
        )
        solve_seconds = time.perf_counter() - start_time
        bus_index = find_bus_indices(network.buses, header.feeder_bus_numbers)
        released = self.call_shards("release_solutions", master.solution.voltage_pu[bus_index], network.base_mva)
        result = assemble_result(
            header,
            network,
            master.solution,
            master.statistics,
            [feeder_result for feeder_result, _ in released],
            model_digest=model_digest,
            forecast_digest=forecast_digest,
            forecast_time=forecast_time,
            solve_seconds=solve_seconds,
        )
        self.warm_start = master.warm_start
        return result.join_files(node_part for _, node_part in released)


def solve_grid(
    grid: Grid, forecast: Forecast | None, *, process_count: int | None = None, **options: Any
) -> dict[str, bytes]:
    """Solve one forecast from a cold start; ``options`` are those of ``LocalSolver.solve_forecast``."""
    with LocalSolver(grid, process_count) as solver:
        return solver.solve_forecast(forecast, **options)
