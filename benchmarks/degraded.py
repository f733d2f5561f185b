"""Consecutive intervals of the real day in which some feeders have limits that they may be unable to meet.

    python -m benchmarks.degraded --feeders 200 --affected 12 --first 216 --seed 11 [--severe]

The first and the last interval have the ordinary limits. Every result is verified again from its files.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.excesses import decode_excesses
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.solver.interface import SolveError
from testbed.degraded_optimality import apply_limits, choose_limits
from testbed.real_day.forecasts import RealDay
from testbed.real_day.grid import write_real_grid

_EMERGENCY_LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
_REPORTED_FIELDS = ("master_iterations", "violation_count", "emergency_feeder_count", "held_device_count")


def solve_intervals(directory, arguments):
    grid, day = read_grid_directory(directory, process_count=arguments.processes), RealDay(directory)
    limits = choose_limits(grid, arguments.affected, arguments.seed, arguments.severe)
    intervals = range(arguments.first, arguments.first + arguments.intervals + 2)
    with LocalSolver(grid, arguments.processes) as solver:
        for interval in intervals:
            forecast = parse_forecast(day.encode_forecast(interval), solver.index)
            if interval in intervals[1:-1]:
                forecast = apply_limits(forecast, limits)
            started = time.perf_counter()
            try:
                files = solver.solve_forecast(forecast)
            except SolveError as error:
                print(json.dumps({"interval": interval, "reason": str(error)}), flush=True)
                continue
            seconds, summary = round(time.perf_counter() - started, 1), json.loads(files["summary.json"])
            row = {"interval": interval, "seconds": seconds, "degraded_feeder_count": len(decode_excesses(files))}
            row |= {name: summary[name] for name in _REPORTED_FIELDS}
            print(json.dumps(row | {"verified": verify_result(grid, forecast, files).passed}), flush=True)
            day.advance_storage(files["ders.parquet"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--feeders", type=int, default=200)
    parser.add_argument("--affected", type=int, default=12, help="the count of feeders with other limits")
    parser.add_argument("--severe", action="store_true", help="higher minimum voltages and lower ratings")
    parser.add_argument("--first", type=int, default=216, help="the first interval of the day")
    parser.add_argument("--intervals", type=int, default=3, help="the count of intervals with other limits")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        directory = write_real_grid(Path(path), arguments.feeders, emergency_limits=_EMERGENCY_LIMITS)
        solve_intervals(directory, arguments)


if __name__ == "__main__":
    main()
