"""Optimality against monolithic Ipopt on seeded random grids. Exits with status 1 if any grid fails."""

import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from tdopf.solver.interface import SolveError
from testbed.optimality import Comparison, compare_with_oracle
from testbed.oracle.monolithic import IpoptError
from testbed.random_grids import FEATURES


def compare_seed(seed: int, has_many_feeders: bool) -> Comparison | str:
    with tempfile.TemporaryDirectory() as directory:
        try:
            return compare_with_oracle(Path(directory), seed, has_many_feeders)
        except (SolveError, IpoptError) as error:
            return f"{type(error).__name__}: {error}"


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--grids", "grid_count", default=100)
@click.option("--first-seed", default=0)
@click.option("--many-feeder-grids", "many_feeder_count", default=10, help="How many grids have over 400 feeders.")
@click.option("--processes", "process_count", default=os.cpu_count())
def run_benchmark(grid_count: int, first_seed: int, many_feeder_count: int, process_count: int) -> None:
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    seeds = range(first_seed, first_seed + grid_count)
    has_many_feeders = [index < many_feeder_count for index in range(grid_count)]  # They take longest, so go first.
    comparisons, failed_seeds = [], []
    print(" seed  iterations  objective gap  controllable gap  price error")
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for seed, outcome in zip(seeds, executor.map(compare_seed, seeds, has_many_feeders), strict=True):
            if isinstance(outcome, str) or not outcome.passed:
                failed_seeds.append(seed)
            if isinstance(outcome, Comparison):
                comparisons.append(outcome)
                outcome = (
                    f"{outcome.iteration_count:10d} {outcome.objective_gap:14.1e} {outcome.controllable_gap:17.1e} "
                    f"{outcome.price_error:12.1e}"
                )
            print(f"{seed:5d}  {outcome}{'  FAILED' if seed in failed_seeds else ''}", flush=True)
    print(f"{sum(has_many_feeders):5d} grids: over 400 feeders")
    for feature in FEATURES:
        print(f"{sum(feature in each.features for each in comparisons):5d} grids: {feature}")
    for name in ("objective_gap", "controllable_gap", "price_error"):
        print(f"largest {name}: {max((abs(getattr(each, name)) for each in comparisons), default=float('nan')):.1e}")
    lower_count = sum(each.objective_gap < 0 and not each.passed for each in comparisons)
    print(f"failed grids whose verified objective is below Ipopt's: {lower_count}")
    print(f"{grid_count - len(failed_seeds)} of {grid_count} passed; failed seeds: {failed_seeds}")
    sys.exit(bool(failed_seeds))


if __name__ == "__main__":
    run_benchmark()
