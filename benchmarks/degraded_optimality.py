"""Degraded random grids against monolithic Ipopt on the same priced problem.

Exits with status 1 unless every result matches Ipopt's, or is a local minimum at which Ipopt stays.
"""

import os
import sys

import click

from benchmarks.oracle_comparison import run_comparisons
from testbed.degraded_optimality import compare_degraded_with_oracle

_COLUMNS = (
    "iteration_count",
    "violation_count",
    "emergency_feeder_count",
    "cold_start_gap",
    "cost_gap",
    "objective_gap",
)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--grids", "grid_count", default=50)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
def run_benchmark(grid_count: int, first_seed: int, process_count: int) -> None:
    seeds = range(first_seed, first_seed + grid_count)
    sys.exit(len(run_comparisons(compare_degraded_with_oracle, _COLUMNS, process_count, seeds)) < grid_count)


if __name__ == "__main__":
    run_benchmark()
