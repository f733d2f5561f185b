"""Generated grids under each offer scenario: consecutive forecasts, verified, on one machine.

The targets are every forecast published, and warm iterations of at most 25 at the median and 80 at the maximum.
"""

import argparse
import itertools
import json
import math
import tempfile
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import tomli_w

from benchmarks.measurement import print_report, summarize_values
from benchmarks.real_day.local import LocalDriver
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import SUMMARY_FILE, decode_table
from tdopf.local.solve import LocalSolver
from tdopf.synthetic.forecasts import ForecastSeries
from tdopf.synthetic.generate import generate_grid
from testbed.offers import OfferScenarios, append_offers, encode_forecast_table

_BUSES_PER_FEEDER = 5


@dataclass(frozen=True)
class Sample:
    feeder_count: int
    seed: int
    scenario: str
    interval: int
    iteration_count: float  # Infinite after a failure.
    seconds: float
    reason: str


def run_benchmark(options: argparse.Namespace) -> bool:
    samples: list[Sample] = []
    for feeder_count, seed in itertools.product(options.feeders, options.seeds):
        with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as temporary:
            directory = (options.grids or Path(temporary)) / f"grid-{feeder_count}-{seed}"
            _prepare_grid(directory, feeder_count, seed, options)
            for sample in _solve_scenarios(directory, seed, options):
                print(
                    f"{feeder_count:5} feeders, seed {seed}, {sample.scenario:12} #{sample.interval:<3} "
                    f"{sample.iteration_count:4} iterations {sample.seconds:7.2f} s  {sample.reason}",
                    flush=True,
                )
                samples.append(sample)

    groups = defaultdict(list)
    for sample in samples:
        kind = "warm" if sample.interval else "cold"
        groups[f"{sample.feeder_count} feeders, {kind} iterations"].append(sample.iteration_count)
        if sample.interval:
            groups[f"scenario {sample.scenario}, warm iterations"].append(sample.iteration_count)
    report = {name: summarize_values(groups[name]) for name in sorted(groups, key=lambda name: name[0].isdigit())}
    published_count = sum(not sample.reason for sample in samples)
    report["forecasts"] = {"submitted": len(samples), "published": published_count}
    print()
    print_report(report, samples, options.json)
    return published_count == len(samples)


def _prepare_grid(directory: Path, feeder_count: int, seed: int, options: argparse.Namespace) -> None:
    path = directory / "grid.toml"
    if not path.exists():
        sizes = {"bus_count": _BUSES_PER_FEEDER * feeder_count, "feeder_count": feeder_count}
        generate_grid(directory, **sizes, forecast_count=0, seed=seed, process_count=options.processes)
    settings = tomllib.loads(path.read_text()) | {"secondary_cost_scale": options.secondary_cost_scale}
    path.write_text(tomli_w.dumps({key: value for key, value in settings.items() if value is not None}))


def _solve_scenarios(directory: Path, seed: int, options: argparse.Namespace) -> Iterator[Sample]:
    grid, series = read_grid_directory(directory, process_count=options.processes), ForecastSeries(directory)
    with LocalSolver(grid, options.processes) as solver:
        driver = LocalDriver(solver, is_screened=False)
        outcome = driver.solve_forecast(series.encode_forecast(0), series.format_time(0))
        if outcome.reason:
            yield Sample(len(grid.feeders), seed, "own", 0, math.inf, outcome.elapsed_seconds, outcome.reason)
            return
        dispatch_mw = decode_table(outcome.files["generators.parquet"])["p_mw"].to_numpy()
        scenarios = OfferScenarios(grid.header.transmission, dispatch_mw, seed)
        for scenario in options.scenarios:
            solver.warm_start = solver.initial_state = None
            for interval in range(options.forecasts):
                table = append_offers(series.build_table(interval), scenarios.compute_offers(scenario, interval))
                outcome = driver.solve_forecast(encode_forecast_table(table), series.format_time(interval))
                count = json.loads(outcome.files[SUMMARY_FILE])["master_iterations"] if outcome.files else math.inf
                yield Sample(
                    len(grid.feeders), seed, scenario, interval, count, outcome.elapsed_seconds, outcome.reason
                )
