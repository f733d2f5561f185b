"""Time and peak memory of the one-machine solve against the number of feeders.

    python -m benchmarks.feeder_scaling [--grids DIRECTORY] [--feeders 240 2400 24000]

Memory is the proportional set size of this process and the solver's, during one further solve that is not timed.
"""

import math
import statistics
import sys
from pathlib import Path

import psutil

from benchmarks.cluster_job import repeat_in_background
from benchmarks.local_job import Workload, create_parser, open_grid_directory, time_solve
from benchmarks.measurement import print_report
from tdopf.local.solve import LocalSolver


def measure_memory_gib() -> float:
    process = psutil.Process()
    return sum(each.memory_full_info().pss for each in (process, *process.children())) / 2**30


def measure_workload(workload: Workload, process_count: int | None) -> dict[str, float]:
    feeder_count = len(workload.grid.feeders)
    *timed_forecasts, last_forecast = workload.iterate_forecasts()
    with LocalSolver(workload.grid, process_count) as solver:
        cold, *warm = (time_solve(f"{feeder_count} feeders", solver, forecast)[0] for forecast in timed_forecasts)
        with repeat_in_background(measure_memory_gib, 0.1) as memory_gib:
            time_solve(f"{feeder_count} feeders, memory", solver, last_forecast)
    return {
        "cold s": cold.seconds,
        "warm p50 s": statistics.median(sample.seconds for sample in warm),
        "warm max s": max(sample.seconds for sample in warm),
        "peak GiB": max(memory_gib),
        "MiB per feeder": 1024 * max(memory_gib) / feeder_count,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--grids", type=Path, help="holds one grid directory per count; absent ones are generated")
    parser.add_argument("--buses", type=int, default=12000)
    parser.add_argument("--feeders", type=int, nargs="+", default=[240, 800, 2400, 8000, 24000])
    parser.add_argument("--warm-forecasts", type=int, default=3)
    options = parser.parse_args()

    report = {}
    for count in options.feeders:
        sizes = {"bus_count": options.buses, "feeder_count": count}
        with open_grid_directory(options.grids and options.grids / str(count), options, **sizes) as directory:
            report[f"{count} feeders"] = measure_workload(
                Workload(directory, options.warm_forecasts + 2, options.processes), options.processes
            )
        print_report(report, None, None)
    sys.exit(any(math.inf in row.values() for row in report.values()))


if __name__ == "__main__":
    main()
