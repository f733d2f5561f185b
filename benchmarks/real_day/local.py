"""Solves forecasts with ``LocalSolver``, carrying over the state that a cluster would."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from benchmarks.measurement import sum_cpu_seconds
from benchmarks.real_day.outcome import Outcome
from tdopf.formats.forecast.initial_state import apply_initial_state, encode_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.model.element_index import GridIndex, index_grid
from tdopf.solver.interface import SolveError


class LocalDriver:
    def __init__(self, solver: LocalSolver, index: GridIndex) -> None:
        self._solver, self._index = solver, index
        self._initial_state: bytes | None = None

    def list_processes(self) -> list[psutil.Process]:
        return [psutil.Process(), *psutil.Process().children(recursive=True)]

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        initial_cpu_seconds, started = sum_cpu_seconds(self), time.perf_counter()
        forecast = parse_forecast(table, self._index)
        if self._initial_state:
            forecast = apply_initial_state(forecast, self._index, self._initial_state)
        try:
            files, reason = self._solver.solve_forecast(forecast, forecast_time=forecast_time), ""
            self._initial_state = encode_initial_state(self._index.header.settings, files)
        except SolveError as error:
            files, reason = {}, str(error)
        return Outcome(time.perf_counter() - started, sum_cpu_seconds(self) - initial_cpu_seconds, files, reason)


@contextmanager
def open_driver(grid_directory: Path, process_count: int | None) -> Iterator[LocalDriver]:
    grid = read_grid_directory(grid_directory, process_count=process_count)
    with LocalSolver(grid, process_count) as solver:
        yield LocalDriver(solver, index_grid(grid))
