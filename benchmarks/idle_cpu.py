"""The CPU time of three idle hosts with one solved grid, by role.

    python -m benchmarks.idle_cpu

Requires root and iproute2.
"""

import argparse
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.cluster_job import GridJob
from tdopf.synthetic.generate import generate_grid
from testbed.deployment import RunningDeployment, start_deployment
from testbed.network import create_network

_HOST_NAMES = "abc"
_INTERVAL_SECONDS = 300


def read_cpu_seconds(deployment: RunningDeployment) -> Counter[str]:
    seconds = Counter[str]()
    for name in _HOST_NAMES:
        supervisor, *children = deployment.get_host(name).list_processes()
        for role, process in [("supervisor", supervisor), *((each.name().split("-")[0], each) for each in children)]:
            seconds[role] += sum(process.cpu_times()[:2])
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=float, default=60.0, help="the duration of the sample")
    parser.add_argument("--delay", type=float, default=15.0, help="the seconds from the forecast to the sample")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        generate_grid(Path(path, "grid"), bus_count=30, feeder_count=8, forecast_count=1, seed=1, process_count=1)
        with (
            create_network(_HOST_NAMES) as network,
            start_deployment(Path(path), _HOST_NAMES, network=network) as deployment,
        ):
            job = GridJob(deployment, Path(path, "grid"))
            job.add_grid()
            job.time_forecast(*job.take_forecast())
            time.sleep(options.delay)
            initial_seconds = read_cpu_seconds(deployment)
            time.sleep(options.seconds)
            seconds = read_cpu_seconds(deployment) - initial_seconds
    for role, value in [*seconds.most_common(), ("total", seconds.total())]:
        print(f"{role:<12} {value * _INTERVAL_SECONDS / options.seconds:5.1f} core-seconds per five minutes")


if __name__ == "__main__":
    main()
