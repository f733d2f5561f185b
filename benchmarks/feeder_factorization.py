"""CPU time of a command with one factorization, for each of a grid's feeder sizes and for square meshes.

    python -m benchmarks.feeder_factorization GRID_DIRECTORY --mesh-sides 10 20

Each feeder is first solved at a fixed boundary. The commands cycle over all feeders, as a worker's do.
"""

import argparse
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.grid import Feeder
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Action, AdvanceParameters, DevicePolicy, Reply, Request, StartParameters
from tdopf.solver.warmup import load_kernels
from testbed.infeasible_grids import write_meshed_grid

_BARRIER, _PENALTY = 1e-3, DEFAULT_OPTIONS.boundary_penalty
_START = FeederCommand(Operation.START, _BARRIER, _PENALTY, StartParameters(1.0, 1.0, 0.0))
_RECENTER = FeederCommand(Operation.ADVANCE, _BARRIER, _PENALTY, AdvanceParameters(Action.RECENTER))


def create_started_solver(feeder: Feeder) -> FeederSolver:
    solver, warm_start = FeederSolver(feeder), None
    for _ in range(2):
        solver.begin_case(feeder.conditions, warm_start, EmergencyLimits(0.9, 1.1, 1.5))
        solver.execute_command(_START, np.array([1.0, 30.0, 0.0, DevicePolicy.HOLD, 0.9, 1.1, 0.0]))
        warm_start = solver.get_warm_start()
    return solver


def measure_feeders(feeders: list[Feeder], round_count: int) -> np.ndarray:
    """Return each feeder's median microseconds per factorization."""
    solvers, request = list(map(create_started_solver, feeders)), np.zeros(len(Request))
    seconds, counts = np.empty((2, round_count + 1, len(solvers)))
    for round_index, index in np.ndindex(seconds.shape):
        start_time = time.thread_time()
        counts[round_index, index] = solvers[index].execute_command(_RECENTER, request)[Reply.FACTORIZATION_COUNT]
        seconds[round_index, index] = time.thread_time() - start_time
    return 1e6 * np.median(seconds[1:] / np.diff(counts, axis=0), axis=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--mesh-sides", type=int, nargs="*", default=[])
    parser.add_argument("--rounds", type=int, default=40)
    options = parser.parse_args()
    load_kernels()
    feeders = list(read_grid_directory(options.grid_directory).feeders)
    for side_count in options.mesh_sides:
        with tempfile.TemporaryDirectory() as directory:
            feeders += read_grid_directory(write_meshed_grid(Path(directory), side_count, seed=0)).feeders
    indices_by_size = defaultdict(list)
    for index, feeder in enumerate(feeders):
        indices_by_size[len(feeder.circuit.nodes.name)].append(index)
    microseconds = measure_feeders(feeders, options.rounds)
    for node_count, indices in sorted(indices_by_size.items()):
        mean = microseconds[indices].mean()
        print(f"{feeders[indices[0]].name:14}{node_count:5} nodes {mean:7.0f} us {mean / node_count:6.3f} us per node")


if __name__ == "__main__":
    main()
