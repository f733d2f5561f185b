"""Optimality against monolithic Ipopt on seeded random grids.

Exits with status 1 unless every result has the right price, and matches Ipopt's or is a local minimum at which
Ipopt stays.
"""

import os
import sys

import click

from benchmarks.oracle_comparison import run_comparisons
from testbed.optimality import compare_with_oracle
from testbed.random_grids import FEATURES

_ERROR_COLUMNS = ("objective_gap", "controllable_gap", "price_error")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--grids", "grid_count", default=100)
@click.option("--first-seed", default=0)
@click.option("--many-feeder-grids", "many_feeder_count", default=10, help="How many grids have over 400 feeders.")
@click.option("--processes", "process_count", default=os.cpu_count())
def run_benchmark(grid_count: int, first_seed: int, many_feeder_count: int, process_count: int) -> None:
    seeds = range(first_seed, first_seed + grid_count)
    has_many_feeders = [index < many_feeder_count for index in range(grid_count)]  # They take longest, so go first.
    columns = ("iteration_count", "cold_start_gap", *_ERROR_COLUMNS)
    passed = run_comparisons(compare_with_oracle, columns, process_count, seeds, has_many_feeders)
    print(f"{sum(has_many_feeders):5d} grids: over 400 feeders")
    for feature in FEATURES:
        print(f"{sum(feature in each.features for each in passed):5d} passed: {feature}")
    for name in _ERROR_COLUMNS:
        print(f"largest {name} that passed: {max((abs(getattr(each, name)) for each in passed), default=0.0):.1e}")
    sys.exit(len(passed) < grid_count)


if __name__ == "__main__":
    run_benchmark()
