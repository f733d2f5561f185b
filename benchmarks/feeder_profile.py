"""The feeders' CPU time in warm intervals of the real day, by phase and by feeder model, in one process.

    python -m testbed.real_day GRID_DIRECTORY --feeders 120 --as-found
    python -m benchmarks.feeder_profile GRID_DIRECTORY --hours 13-13.25 18.5-18.75
    PYTHONPATH=OTHER_CHECKOUT/src python -m benchmarks.feeder_profile GRID_DIRECTORY

Each range of hours starts with a cold solve, which is not measured. Models are named by their count of nodes.
"""

import argparse
import cProfile
import gc
import json
import time
from collections import Counter
from contextlib import nullcontext
from pathlib import Path

import numpy as np

from benchmarks.real_day.__main__ import parse_hours
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.shard import FeederShard
from tdopf.local.solve import LocalSolver
from tdopf.solver.interface import Operation
from tdopf.solver.protocol import Action, Reply
from testbed.real_day.forecasts import RealDay, format_forecast_time


class TimedSolver(LocalSolver):
    """Calls one shard per feeder in this process, in place of the pool's process."""

    def __init__(self, grid):
        super().__init__(grid, 1)
        self.shards = [FeederShard([feeder], grid.header.settings, self.options) for feeder in grid.feeders]
        self.models = [len(feeder.circuit.nodes.name) for feeder in grid.feeders]
        self.seconds, self.factorizations, self.profile = Counter(), Counter(), nullcontext()
        self.last_counts = np.zeros(len(self.shards))

    def call_shards(self, name, values, *shared, phase=None):
        results, values = [], values if isinstance(values, np.ndarray) else list(values)
        with self.profile:
            for index, (shard, model) in enumerate(zip(self.shards, self.models, strict=True)):
                start_time = time.thread_time()
                results.extend(getattr(shard, name)(values[index : index + 1], *shared))
                self.seconds[phase or name, model] += time.thread_time() - start_time
        return results

    def broadcast_call(self, name, *arguments):
        for shard in self.shards:
            getattr(shard, name)(*arguments)

    def exchange(self, command, rows):
        is_advance = command.operation == Operation.ADVANCE
        phase = Action(int(command.parameters[0])).name if is_advance else command.operation.name
        replies = np.array(self.call_shards("execute_command", rows, command, phase=phase))
        counts = replies[:, Reply.FACTORIZATION_COUNT]
        for model, count in zip(self.models, (counts - is_advance * self.last_counts).clip(0), strict=True):
            self.factorizations[phase, model] += count
        self.last_counts = counts
        return replies


def print_table(title, values, feeder_counts, scale):
    """Print ``scale`` times the mean per feeder of ``values``, whose keys are a phase and a model."""
    phases = list(dict.fromkeys(phase for phase, _ in values))
    print(f"\n{title}\n{'nodes':>6}{'feeders':>8}", *(f"{phase[:10]:>10}" for phase in (*phases, "total")))
    for models in (*([model] for model in sorted(feeder_counts)), list(feeder_counts)):
        count = sum(feeder_counts[model] for model in models)
        means = [scale * sum(values[phase, model] for model in models) / count for phase in phases]
        name = models[0] if len(models) == 1 else "all"
        print(f"{name:>6}{count:8}", *(f"{mean:10.2f}" for mean in (*means, sum(means))))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--hours", type=parse_hours, nargs="+", default=[parse_hours("16.5-16.75")])
    parser.add_argument("--profile", type=Path, metavar="FILE", help="write cProfile's statistics, which adds time")
    options = parser.parse_args()
    seconds, factorizations, profile, warm_count = Counter(), Counter(), cProfile.Profile(), 0
    grid = read_grid_directory(options.grid_directory)
    for indices in options.hours:
        with TimedSolver(grid) as solver:
            day = RealDay(options.grid_directory)
            for index in indices:
                forecast = parse_forecast(day.encode_forecast(index), solver.index)
                files = solver.solve_forecast(forecast, forecast_time=format_forecast_time(index))
                day.advance_storage(files["ders.parquet"])
                summary = json.loads(files["summary.json"])
                cost = sum(summary[name] for name in ("objective", "penalty_cost", "secondary_cost"))
                print(f"{format_forecast_time(index)} {summary['gather_rounds']} rounds, {cost:.2f} $/h in all")
                gc.freeze()  # As in a worker, a collection does not traverse the models.
                if index != indices[0]:
                    seconds.update(solver.seconds)
                    factorizations.update(solver.factorizations)
                    warm_count += 1
                solver.seconds, solver.factorizations = Counter(), Counter()
                solver.profile = profile if options.profile else nullcontext()
    print_table("Factorizations per feeder and interval", factorizations, Counter(solver.models), 1 / warm_count)
    print_table("CPU milliseconds per feeder and interval", seconds, Counter(solver.models), 1e3 / warm_count)
    if options.profile:
        profile.dump_stats(options.profile)


if __name__ == "__main__":
    main()
