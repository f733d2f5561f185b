"""Solves forecasts with ``LocalSolver``."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from benchmarks.measurement import sum_cpu_seconds
from benchmarks.real_day.outcome import Outcome
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.interface import SolveError


class LocalDriver:
    def __init__(self, solver: LocalSolver) -> None:
        self._solver, self._index = solver, solver.index

    def list_processes(self) -> list[psutil.Process]:
        return [psutil.Process(), *psutil.Process().children(recursive=True)]

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        initial_cpu_seconds, started = sum_cpu_seconds(self), time.perf_counter()
        forecast = parse_forecast(table, self._index)
        try:
            files, reason = self._solver.solve_forecast(forecast, forecast_time=forecast_time), ""
        except SolveError as error:
            files, reason = {}, str(error)
        return Outcome(time.perf_counter() - started, sum_cpu_seconds(self) - initial_cpu_seconds, files, reason)


@contextmanager
def open_driver(grid_directory: Path, process_count: int | None) -> Iterator[LocalDriver]:
    grid = read_grid_directory(grid_directory, process_count=process_count)
    with LocalSolver(grid, process_count) as solver:
        yield LocalDriver(solver)
