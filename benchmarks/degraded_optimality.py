"""Degraded random grids against monolithic Ipopt on the same priced problem. Exits with status 1 if any differs."""

import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from tdopf.solver.interface import SolveError
from testbed.degraded_optimality import COST_TOLERANCE, compare_degraded_with_oracle
from testbed.oracle.monolithic import IpoptError


def compare_seed(seed: int) -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as directory:
        try:
            result = compare_degraded_with_oracle(Path(directory), seed)
        except (SolveError, IpoptError) as error:
            return False, f"{type(error).__name__}: {error}"
    return abs(result.cost_gap) <= COST_TOLERANCE, (
        f"{result.iteration_count:10d} {result.violation_count:11d} {result.emergency_feeder_count:10d} "
        f"{result.cost_gap:9.1e} {result.objective_gap:14.1e}"
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--grids", "grid_count", default=50)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
def run_benchmark(grid_count: int, first_seed: int, process_count: int) -> None:
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    seeds, failed_seeds = range(first_seed, first_seed + grid_count), []
    print(" seed  iterations  violations  emergency  cost gap  objective gap")
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for seed, (passed, text) in zip(seeds, executor.map(compare_seed, seeds), strict=True):
            failed_seeds += [] if passed else [seed]
            print(f"{seed:5d}  {text}{'' if passed else '  FAILED'}", flush=True)
    print(f"{grid_count - len(failed_seeds)} of {grid_count} passed; failed seeds: {failed_seeds}")
    sys.exit(bool(failed_seeds))


if __name__ == "__main__":
    run_benchmark()
