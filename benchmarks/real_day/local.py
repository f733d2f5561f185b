"""Solves forecasts with ``LocalSolver``."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from benchmarks.measurement import sum_cpu_seconds
from benchmarks.real_day.outcome import Outcome
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import Forecast
from tdopf.solver.interface import SolveError


class LocalDriver:
    def __init__(self, solver: LocalSolver, is_screened: bool) -> None:
        self._solver, self._index, self._is_screened = solver, solver.index, is_screened

    def list_processes(self) -> list[psutil.Process]:
        return [psutil.Process(), *psutil.Process().children(recursive=True)]

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        initial_cpu_seconds, started = sum_cpu_seconds(self), time.perf_counter()
        forecast = parse_forecast(table, self._index)
        try:
            files, reason = self._solver.solve_forecast(forecast, forecast_time=forecast_time), ""
        except SolveError as error:
            files, reason = {}, str(error)
        elapsed_seconds = time.perf_counter() - started
        getattr(self._solver, "prepare_next_plan", lambda: None)()  # Earlier releases lack it.
        seconds = elapsed_seconds, sum_cpu_seconds(self) - initial_cpu_seconds
        return Outcome(*seconds, self._add_screening(forecast, files) if files and self._is_screened else files, reason)

    def _add_screening(self, forecast: Forecast, files: dict[str, bytes]) -> dict[str, bytes]:
        """Add to the summary what the default ``[security]`` would report, and charge, for these setpoints."""
        from tdopf.model.security import SecurityPolicy  # Earlier releases lack these modules.
        from tdopf.results.security import CaseScreening

        header, summary = self._index.header, json.loads(files["summary.json"])
        screening = CaseScreening(header, forecast, SecurityPolicy(), self._solver.screening_pool)
        report = screening.report_security(decode_transmission_solution(header, files), None)[0].summary
        summary |= {"security": report.status, "security_details": report.details}
        summary["penalty_cost"] += report.details["penalty_cost"]
        return files | {"summary.json": json.dumps(summary).encode()}


@contextmanager
def open_driver(grid_directory: Path, process_count: int | None, is_screened: bool = False) -> Iterator[LocalDriver]:
    grid = read_grid_directory(grid_directory, process_count=process_count)
    with LocalSolver(grid, process_count) as solver:
        yield LocalDriver(solver, is_screened)
