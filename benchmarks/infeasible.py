"""Time to explain each kind of infeasible case, against a cold solve of the same grid without the defect.

    python -m benchmarks.infeasible [--grid DIRECTORY] [--defects feeder_voltage threshold many_feeders meshed ...]

`threshold` sets a feeder's voltage_min_pu 1e-4 above the largest value that is published, which a bisection finds.
`many_feeders` makes 20 feeders infeasible, and `meshed` overloads a network of 225 buses with 196 loops.
The exit status is 1 if a verdict misses a cause, names a bystander, or takes more than twice as long as the cold solve.
"""

import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks import local_job
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import read_grid_directory, stream_feeder_blobs
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import Forecast
from tdopf.model.grid import Feeder, Grid
from tdopf.solver.interface import InfeasibleError, IterationReport, SolveError
from testbed import infeasible_grids
from testbed.infeasible_grids import DEFECTS, create_limits_forecast

TIME_RATIO_MAX = 2.0
THRESHOLD_COUNT = 3
SCENARIO_NAMES = (*DEFECTS, "threshold", "many_feeders", "meshed")


class ChangingGrid:
    """Imports only the feeders that have changed since the previous solve."""

    def __init__(self, directory: Path, process_count: int | None) -> None:
        self._directory, self._process_count = directory, process_count
        self._digests: dict[str, str] = {}
        self._feeders: dict[str, Feeder] = {}

    def read_grid(self) -> Grid:
        definition, process_count = read_grid_definition(self._directory), self._process_count
        for blob in stream_feeder_blobs(definition, known_source_digests=self._digests, process_count=process_count):
            if blob.data is not None:
                self._digests[blob.name], self._feeders[blob.name] = blob.source_digest, decode_feeder(blob.data)
        return Grid(definition.header, tuple(self._feeders.values()))


class Scenario(NamedTuple):
    name: str
    feasible: tuple[Grid, Forecast | None]
    infeasible: tuple[Grid, Forecast | None]
    causes: Collection[str]  # The feeders that must be listed; the transmission network has the empty name.
    possible_causes: Collection[str] = ()  # Those that may be listed too.


def create_scenarios(directory: Path, names: list[str], seed: int, process_count: int | None) -> Iterator[Scenario]:
    """``directory`` holds a feasible grid, whose files are changed and restored."""
    changing = ChangingGrid(directory, process_count)
    grid, files = changing.read_grid(), [directory / "feeders.csv", directory / "transmission.m"]
    originals = [path.read_bytes() for path in files]
    for name in names:
        if name == "threshold":
            for index in np.random.default_rng(seed).choice(len(grid.feeders), THRESHOLD_COUNT, replace=False):
                feeder = grid.feeders[index]
                with LocalSolver(grid, process_count) as solver:
                    minimum_pu = infeasible_grids.find_largest_voltage_minimum(solver, grid, feeder.name, 2e-5)
                forecast = create_limits_forecast(grid, {feeder.name: {"voltage_min_pu": minimum_pu + 1e-4}})
                neighbours = [each.name for each in grid.feeders if each.bus_number == feeder.bus_number]
                yield Scenario(f"{name} {feeder.name}", (grid, None), (grid, forecast), [feeder.name], neighbours)
        elif name == "many_feeders":
            limits = infeasible_grids.choose_infeasible_limits(grid, 20, seed)
            yield Scenario(name, (grid, None), (grid, create_limits_forecast(grid, limits)), limits)
        elif name == "meshed":
            mesh = read_grid_directory(infeasible_grids.write_meshed_grid(directory.with_name(name), 15, seed))
            unlimited = create_limits_forecast(mesh, {"mesh": {"ampacity_scale": np.inf}})
            yield Scenario(name, (mesh, unlimited), (mesh, None), ["mesh"])
        else:
            causes = infeasible_grids.inject_defect(directory, name) or [""]
            yield Scenario(name, (grid, None), (changing.read_grid(), None), causes)
            for path, data in zip(files, originals, strict=True):
                path.write_bytes(data)


def time_cold_solve(
    grid: Grid, forecast: Forecast | None, process_count: int | None
) -> tuple[float, int, SolveError | None]:
    """Return the seconds, the iteration count and the error, if any."""
    reports: list[IterationReport] = []
    with LocalSolver(grid, process_count) as solver:
        started, failure = time.perf_counter(), None
        try:
            solver.solve_forecast(forecast, observe_iteration=reports.append)
        except SolveError as error:
            failure = error
        return time.perf_counter() - started, reports[-1].iteration if reports else 0, failure


def run_scenario(scenario: Scenario, repeat_count: int, process_count: int | None) -> bool:
    """Time both cases alternately, print one line, and return whether the scenario meets its target."""
    ratios = []
    for _ in range(repeat_count):
        cold_seconds, cold_count, cold_error = time_cold_solve(*scenario.feasible, process_count)
        seconds, count, error = time_cold_solve(*scenario.infeasible, process_count)
        ratios.append(seconds / cold_seconds)
    if cold_error or not isinstance(error, InfeasibleError):
        problem = str(cold_error or error or "published")
    else:
        missing = set(scenario.causes) - error.violations.keys()
        bystanders = error.violations.keys() - {*scenario.causes, *scenario.possible_causes}
        problem = f"missing {sorted(missing)}, bystanders {sorted(bystanders)}" if missing or bystanders else ""
    ratio = statistics.median(ratios)
    print(
        f"{scenario.name:20} {count:3} iterations against {cold_count:3}, {ratio:5.2f} x cold solve "
        f"({min(ratios):.2f} to {max(ratios):.2f}), {problem or 'every cause and no bystander'}",
        flush=True,
    )
    return not problem and ratio <= TIME_RATIO_MAX


def main() -> None:
    parser = local_job.create_parser(__doc__)
    local_job.add_grid_arguments(parser)
    parser.add_argument("--defects", nargs="+", choices=SCENARIO_NAMES, default=SCENARIO_NAMES)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    sizes = {"bus_count": options.buses, "feeder_count": options.feeders}
    with local_job.open_grid_directory(options.grid, options, **sizes) as source, tempfile.TemporaryDirectory() as name:
        directory = shutil.copytree(source, Path(name, "grid"), ignore=shutil.ignore_patterns("forecasts"))
        scenarios = create_scenarios(directory, options.defects, options.seed, options.processes)
        outcomes = [run_scenario(scenario, options.repeats, options.processes) for scenario in scenarios]
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
