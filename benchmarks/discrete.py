"""Latency and cost with optimized taps and capacitors, against the same forecasts with the devices fixed.

    python -m benchmarks.discrete [--grid DIRECTORY] [--forecasts 8]

The two solves alternate, and each discrete solve starts from the settings of the previous one. The exit status is 1 if
a solve fails or the median ratio of the latencies exceeds 2.
"""

import sys

from benchmarks import local_job
from benchmarks.cluster_job import print_report, summarize_values
from benchmarks.local_job import Workload, summarize_samples, time_solve
from tdopf.local.solve import LocalSolver
from testbed.discrete_controls import enable_discrete_controls

LATENCY_RATIO_MAX = 2.0


def main() -> None:
    parser = local_job.create_parser(__doc__)
    local_job.add_grid_arguments(parser)
    parser.add_argument("--forecasts", type=int, default=8, help="the first is cold")
    options = parser.parse_args()
    sizes = {"bus_count": options.buses, "feeder_count": options.feeders}
    with local_job.open_grid_directory(options.grid, options, **sizes) as directory:
        workload = Workload(directory, options.forecasts, options.processes)
    grid = enable_discrete_controls(workload.grid)

    pairs = []
    with LocalSolver(workload.grid, options.processes) as fixed_solver, LocalSolver(grid, options.processes) as solver:
        for index, forecast in enumerate(workload.iterate_forecasts()):
            continuous, _ = time_solve(f"continuous #{index}", fixed_solver, forecast)
            discrete, _ = time_solve(f"discrete #{index}", solver, forecast)
            pairs.append((continuous, discrete))

    report = summarize_samples("continuous", [continuous for continuous, _ in pairs])
    report |= summarize_samples("discrete", [discrete for _, discrete in pairs])
    report["latency ratio"] = summarize_values(discrete.seconds / fixed.seconds for fixed, discrete in pairs)
    report["cost change, $/h"] = summarize_values(discrete.objective - fixed.objective for fixed, discrete in pairs)
    print_report(report, None, None)
    has_failure = any(sample.reason for pair in pairs for sample in pair)
    sys.exit(has_failure or report["latency ratio"]["p50"] > LATENCY_RATIO_MAX)


if __name__ == "__main__":
    main()
