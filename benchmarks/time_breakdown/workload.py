"""The grid and the forecasts, on a cluster of this machine or of several."""

import argparse
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks.real_day.__main__ import parse_hours, run_intervals
from tdopf.cluster.config.schema import ClusterConfig
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.synthetic.forecasts import ForecastSchedule, ForecastSeries
from testbed.real_day.forecasts import RealDay


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--hours", type=parse_hours, default=parse_hours("16.5-17.25"), metavar="START-END")
    parser.add_argument("--look-ahead", type=int, default=0, metavar="MINUTES", help="only for the real day")
    parser.add_argument("--contributions", type=int, default=0, metavar="COUNT", help="only for the real day")
    parser.add_argument("--deadline", type=float, default=90.0, metavar="SECONDS", help="a long one shows whole solves")


def count_buses(grid_directory: Path) -> int:
    return len(read_grid_definition(grid_directory).header.transmission.buses.number)


def map_node_addresses(config: ClusterConfig) -> dict[str, str]:
    return {str(node.address): node.name for node in config.nodes}


def solve_forecasts(driver: Any, options: argparse.Namespace) -> Iterator[float]:
    """Yield each forecast's latency. A generated grid has its own times, and as many forecasts as ``--hours``."""
    directory = options.grid_directory
    if (directory / "real_day.json").exists():
        samples = run_intervals(
            driver, RealDay(directory), options.hours, options.look_ahead, contribution_count=options.contributions
        )
        yield from (sample.latency_seconds for sample in samples)
        return
    series = ForecastSeries(directory, ForecastSchedule())
    for index in range(len(options.hours)):
        outcome = driver.solve_forecast(series.encode_forecast(index), series.format_time(index))
        yield outcome.elapsed_seconds if outcome.files else math.inf
