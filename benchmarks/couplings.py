"""The three couplings of master and feeders, timed alternately on the same forecasts.

python -m benchmarks.couplings [--grid DIRECTORY] [--repeats 3]
"""

from collections import defaultdict

from benchmarks import local_job
from benchmarks.local_job import Workload, summarize_samples, time_forecasts
from benchmarks.measurement import print_report
from tdopf.solver.couplings import get_coupling_options
from tdopf.solver.interface import Coupling


def main() -> None:
    parser = local_job.create_parser(__doc__)
    local_job.add_grid_arguments(parser)
    parser.add_argument("--forecasts", type=int, default=3, help="the first is cold")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--couplings", type=Coupling, nargs="+", choices=list(Coupling), default=list(Coupling))
    options = parser.parse_args()
    sizes = {"bus_count": options.buses, "feeder_count": options.feeders}
    with local_job.open_grid_directory(options.grid, options, **sizes) as directory:
        workload = Workload(directory, options.forecasts, options.processes)

    groups = defaultdict(list)
    for coupling in options.couplings * options.repeats:
        samples = time_forecasts(coupling, workload, options.processes, options=get_coupling_options(coupling))
        groups[f"{coupling} cold"] += samples[:1]
        groups[f"{coupling} warm"] += samples[1:]
    report = {}
    for label, samples in groups.items():
        report |= summarize_samples(label, samples)
    print_report(report, None, None)


if __name__ == "__main__":
    main()
