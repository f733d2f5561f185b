"""What the one-machine solver benchmarks share: their options, a grid with its forecasts, and one timed solve."""

import argparse
import json
import math
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmarks.measurement import summarize_values
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import LocalSolver
from tdopf.model.element_index import index_grid
from tdopf.model.forecast import Forecast
from tdopf.solver.interface import IterationReport, SolveError
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.synthetic.forecasts import ForecastSeries
from tdopf.synthetic.generate import generate_grid


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, help="default: one per core")
    return parser


def add_grid_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--grid", type=Path, help="a directory from `tdopf generate`; generated if it is absent")
    parser.add_argument("--buses", type=int, default=12000)
    parser.add_argument("--feeders", type=int, default=2400)


@contextmanager
def open_grid_directory(directory: Path | None, options: argparse.Namespace, **arguments: Any) -> Iterator[Path]:
    """Yield ``directory`` or a temporary one. Unless it holds a grid, generate one with ``arguments``."""
    with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as temporary:
        directory = (directory or Path(temporary)).resolve()
        if not (directory / "grid.toml").exists():
            generate_grid(directory, forecast_count=0, seed=options.seed, process_count=options.processes, **arguments)
        yield directory


class Workload:
    """A generated grid and its first forecasts, in memory."""

    def __init__(self, directory: Path, forecast_count: int, process_count: int | None) -> None:
        self.grid = read_grid_directory(directory, process_count=process_count)
        self.index = index_grid(self.grid)
        self.tables = list(map(ForecastSeries(directory).encode_forecast, range(forecast_count)))

    def iterate_forecasts(self) -> Iterator[Forecast]:
        return (parse_forecast(table, self.index) for table in self.tables)


@dataclass(frozen=True)
class Sample:
    """A failed solve counts as infinite in every measure but ``elapsed_seconds``."""

    elapsed_seconds: float
    seconds: float = math.inf
    iterations: float = math.inf
    rounds: float = math.inf
    objective: float = math.inf
    reason: str = ""


def time_solve(
    label: str, solver: LocalSolver, forecast: Forecast | None, **options: Any
) -> tuple[Sample, dict[str, bytes]]:
    """Solve and verify ``forecast``, print one line, and return the sample and the result's files, if any."""
    reports: list[IterationReport] = []
    started = time.perf_counter()
    try:
        files = solver.solve_forecast(forecast, observe_iteration=reports.append, **options)
    except SolveError as error:
        seconds, iteration_count = time.perf_counter() - started, reports[-1].iteration if reports else 0
        print(f"{label:28} {iteration_count:4} iterations {'':11} {seconds:7.2f} s  {error}", flush=True)
        return Sample(seconds, reason=str(error)), {}
    seconds, summary = time.perf_counter() - started, json.loads(files[SUMMARY_FILE])
    sample = Sample(seconds, seconds, summary["master_iterations"], summary["gather_rounds"], summary["objective"])
    print(
        f"{label:28} {sample.iterations:4} iterations {sample.rounds:4} rounds {seconds:7.2f} s  "
        f"{'warm' if summary['warm_started'] else 'cold'} {sample.objective:.4f} $/h",
        flush=True,
    )
    return sample, files


def time_forecasts(
    label: str, workload: Workload, process_count: int | None, options: SolverOptions = DEFAULT_OPTIONS
) -> list[Sample]:
    """Solve the workload's forecasts in order: the first cold, and the others warm."""
    with LocalSolver(workload.grid, process_count, options=options) as solver:
        return [
            time_solve(f"{label} #{index}", solver, forecast)[0]
            for index, forecast in enumerate(workload.iterate_forecasts())
        ]


def summarize_samples(label: str, samples: Sequence[Sample]) -> dict[str, dict[str, float]]:
    return {
        f"{label} {measure}": summarize_values(getattr(sample, measure) for sample in samples)
        for measure in ("iterations", "rounds", "seconds")
    }
