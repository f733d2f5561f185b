"""CPU time of one feeder's START, PROBE and ADVANCE, measured as the workers run them.

Records the commands of a cold solve, then replays them in several processes that each cycle over their own feeders,
so that a feeder's data has left the cache by its next command. After a warm-up, one replay gives the totals and
one times each kernel, including its dispatch.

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

from tdopf.formats.grid_directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.messages import Reply
from tdopf.solver.warmup import load_kernels


def record_commands(grid, process_count, path):
    arrays = []

    class RecordingSolver(LocalSolver):
        def exchange(self, command, rows):
            arrays.extend([np.hstack(astuple(command)), rows.copy()])
            return super().exchange(command, rows)

    with RecordingSolver(grid, process_count) as solver:
        solver.solve_forecast(None)
    np.savez(path, *arrays)


def load_commands(path):
    arrays = list(np.load(path).values())
    for header, rows in zip(arrays[::2], arrays[1::2], strict=True):
        operation, barrier, penalty, *parameters = header.tolist()
        yield FeederCommand(Operation(int(operation)), barrier, penalty, tuple(parameters)), rows


def instrument_kernels(seconds):
    """Make each feeder kernel add its CPU time to ``seconds``."""

    def wrap_kernel(name, kernel):
        def call_kernel(*arguments):
            start_time = time.thread_time()
            result = kernel(*arguments)
            elapsed = time.thread_time() - start_time
            seconds[f"{name}[{len(arguments[0])}]" if type(arguments[0]) is tuple else name] += elapsed
            return result

        return call_kernel

    for module_name, module in list(sys.modules.items()):
        if module_name.startswith("tdopf.solver.feeder."):
            for name, value in list(vars(module).items()):
                if isinstance(value, Dispatcher):
                    setattr(module, name, wrap_kernel(name, value))
                elif isinstance(value, dict) and isinstance(value.get(int), Dispatcher):
                    value.update({key: wrap_kernel(kernel.__name__, kernel) for key, kernel in value.items()})


def replay_commands(solvers, commands):
    """Return the mean CPU seconds of each operation per feeder, and the last replies."""
    seconds, counts = Counter(), Counter(command.operation for command, _ in commands)
    for command, rows in commands:
        start_time = time.thread_time()
        replies = [solver.execute_command(command, rows[index]) for index, solver in solvers.items()]
        seconds[command.operation.name] += (time.thread_time() - start_time) / counts[command.operation] / len(solvers)
    for solver in solvers.values():
        solver.end_case()
    return seconds, np.array(replies)


def measure_read_bandwidth():
    values = np.ones(1 << 24)
    start_time = time.thread_time()
    for _ in range(8):
        values.max()
    return 8 * values.nbytes / (time.thread_time() - start_time)


def measure_process(feeders, commands, barrier, results):
    start_time = time.thread_time()
    solvers = {index: FeederSolver(feeder) for index, feeder in feeders.items()}
    construction_seconds = (time.thread_time() - start_time) / len(solvers)
    replay_commands(solvers, commands)
    barrier.wait()
    seconds, replies = replay_commands(solvers, commands)
    round_count = sum(command.operation != Operation.PROBE for command, _ in commands)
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
    if not options.recording.exists():
        record_commands(grid, options.process_count, options.recording)
    commands, context = list(load_commands(options.recording)), multiprocessing.get_context("fork")
    barrier, results = context.Barrier(options.process_count), context.SimpleQueue()
    indices = np.arange(options.process_count * options.feeder_count) % len(grid.feeders)
    for part in indices.reshape(options.process_count, -1).tolist():
        feeders = {index: grid.feeders[index] for index in part}
        context.Process(target=measure_process, args=(feeders, commands, barrier, results), daemon=True).start()
    reports = [results.get() for _ in range(options.process_count)]
    for name in dict.fromkeys(name for report in reports for name in report):
        print(f"{name:48}{np.mean([report.get(name, 0.0) for report in reports]):14.3f}")


if __name__ == "__main__":
    main()
