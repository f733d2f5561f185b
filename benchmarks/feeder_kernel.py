"""CPU time of one feeder's warm START and ADVANCE, measured as the workers run them.

Records the commands that solve a grid's first two forecasts, then replays them in several processes that each cycle
over their own feeders, so that a feeder's data has left the cache by its next command. After the cold solve, one
replay of the warm solve gives the totals and one times each kernel, including its dispatch.

    python -m benchmarks.feeder_kernel GRID_DIRECTORY --recording commands.npz
"""

import argparse
import multiprocessing
import sys
import time
from collections import Counter
from dataclasses import astuple
from pathlib import Path

import numpy as np
from numba.core.dispatcher import Dispatcher

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import apply_overrides
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.protocol import Reply
from tdopf.solver.warmup import load_kernels


def record_commands(grid, forecasts, process_count, path):
    arrays = []

    class RecordingSolver(LocalSolver):
        def exchange(self, command, rows):
            arrays.extend([np.hstack([self.warm_start is not None, *astuple(command)]), rows.copy()])
            return super().exchange(command, rows)

    with RecordingSolver(grid, process_count) as solver:
        for forecast in forecasts:
            solver.solve_forecast(forecast)
    np.savez(path, *arrays)


def load_commands(path):
    """Return the commands of the cold solve and those of the warm solve."""
    arrays, solves = list(np.load(path).values()), ([], [])
    for header, rows in zip(arrays[::2], arrays[1::2], strict=True):
        is_warm, operation, barrier, penalty, *parameters = header.tolist()
        command = FeederCommand(Operation(int(operation)), barrier, penalty, tuple(parameters))
        solves[int(is_warm)].append((command, rows))
    return solves


def instrument_kernels(seconds):
    """Make each feeder kernel add its CPU time to ``seconds``."""

    def wrap_kernel(name, kernel):
        def call_kernel(*arguments):
            start_time = time.thread_time()
            result = kernel(*arguments)
            seconds[name] += time.thread_time() - start_time
            return result

        return call_kernel

    for module_name, module in list(sys.modules.items()):
        if module_name.startswith(("tdopf.solver.feeder.", "tdopf.solver.linalg.")):
            for name, value in list(vars(module).items()):
                if isinstance(value, Dispatcher):
                    setattr(module, name, wrap_kernel(name, value))


def replay_commands(solvers, commands):
    """Return the mean CPU seconds of each operation per feeder, and the last replies."""
    seconds, counts = Counter(), Counter(command.operation for command, _ in commands)
    for solver in solvers.values():
        solver.end_case()
    for command, rows in commands:
        start_time = time.thread_time()
        replies = [solver.execute_command(command, rows[index]) for index, solver in solvers.items()]
        seconds[command.operation.name] += (time.thread_time() - start_time) / counts[command.operation] / len(solvers)
    return seconds, np.array(replies)


def prepare_warm_solve(solvers, conditions, cold_commands):
    for index, solver in solvers.items():
        solver.begin_case(conditions[index][0], None)
    replay_commands(solvers, cold_commands)
    for index, solver in solvers.items():
        solver.begin_case(conditions[index][1], solver.get_warm_start())


def measure_read_bandwidth():
    values = np.ones(1 << 24)
    start_time = time.thread_time()
    for _ in range(8):
        values.max()
    return 8 * values.nbytes / (time.thread_time() - start_time)


def measure_process(feeders, conditions, cold_commands, commands, barrier, results):
    start_time = time.thread_time()
    solvers = {index: FeederSolver(feeder) for index, feeder in feeders.items()}
    construction_seconds = (time.thread_time() - start_time) / len(solvers)
    prepare_warm_solve(solvers, conditions, cold_commands)
    barrier.wait()
    seconds, replies = replay_commands(solvers, commands)
    round_count = len(commands)
    kernel_seconds = Counter()
    instrument_kernels(kernel_seconds)
    replay_commands(solvers, commands)
    barrier.wait()
    results.put(
        {
            "read bandwidth (GB/s)": measure_read_bandwidth() / 1e9,
            "factorizations per round": replies[:, Reply.FACTORIZATION_COUNT].mean() / round_count,
            "final DER cost": replies[:, Reply.DER_COST].mean(),
            "construction (us)": 1e6 * construction_seconds,
            **{f"{name} (us)": 1e6 * value for name, value in seconds.items()},
            **{
                f"  {name} (us per round)": 1e6 * value / round_count / len(solvers)
                for name, value in kernel_seconds.most_common()
            },
        }
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--recording", type=Path, required=True, help="an .npz file, which is written if it is absent")
    parser.add_argument("--process-count", type=int, default=8)
    parser.add_argument("--feeder-count", type=int, default=75, help="per process")
    options = parser.parse_args()
    load_kernels()
    grid = read_grid_directory(options.grid_directory, process_count=options.process_count)
    forecasts = [read_forecast(path, grid) for path in sorted((options.grid_directory / "forecasts").iterdir())[:2]]
    conditions = [
        [apply_overrides(feeder, forecast.feeders[index], grid.header.settings) for forecast in forecasts]
        for index, feeder in enumerate(grid.feeders)
    ]
    if not options.recording.exists():
        record_commands(grid, forecasts, options.process_count, options.recording)
    solves, context = load_commands(options.recording), multiprocessing.get_context("fork")
    barrier, results = context.Barrier(options.process_count), context.SimpleQueue()
    indices = np.arange(options.process_count * options.feeder_count) % len(grid.feeders)
    for part in indices.reshape(options.process_count, -1).tolist():
        feeders = {index: grid.feeders[index] for index in part}
        arguments = (feeders, conditions, *solves, barrier, results)
        context.Process(target=measure_process, args=arguments, daemon=True).start()
    reports = [results.get() for _ in range(options.process_count)]
    for name in dict.fromkeys(name for report in reports for name in report):
        print(f"{name:48}{np.mean([report.get(name, 0.0) for report in reports]):14.3f}")


if __name__ == "__main__":
    main()
