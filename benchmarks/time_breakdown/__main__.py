"""Where the latency of warm forecasts goes on a cluster of this machine, from the spans that its nodes log.

    python -m testbed.real_day GRID_DIRECTORY --feeders 2400 --as-found --security --reserves --interfaces
    python -m benchmarks.time_breakdown GRID_DIRECTORY --hours 16.75-17.1 --look-ahead 60 --contributions 100

GRID_DIRECTORY may also be from `tdopf generate`. The first forecast is cold, and is not in the table. A row has the
mean per forecast of the sum over a phase's rounds:

50%, 90%, Last  Seconds until that share of the workers had replied.
States          The workers' time until 90%: computing; runnable without a core or the GIL; sending, with encoding and
                the event loops; waiting for a storage node's disk; for other workers; for the coordinator or gateway.
Why last        The last worker's delay after the median one: more CPU time in general; more in its longest feeder or
                shard step; more waiting for a core; anything else, such as a late request or a fault.
Request         From sending one request to a worker until its reply.
Core-s          The CPU time of the workers' computation.

Above each forecast's line are its solves and plans, each with its seconds and their parts:

c  The coordinator alone: the master or the plan.
f  The feeders: the count of rounds of steps / the seconds of all rounds.
s  Screened outages, in complete screenings / seconds.
v  Verified and stored solutions, which are the incumbents and the result / seconds.
"""

import argparse
import math
import os
import subprocess
import sys
import time

from benchmarks.real_day import cluster
from benchmarks.real_day.outcome import Outcome
from benchmarks.time_breakdown.limit import measure_hardware
from benchmarks.time_breakdown.phases import Timeline
from benchmarks.time_breakdown.report import Breakdown, Window
from benchmarks.time_breakdown.spans import read_spans, truncate_logs
from benchmarks.time_breakdown.workload import (
    add_workload_arguments,
    count_buses,
    map_node_addresses,
    solve_forecasts,
)
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cpu import SINGLE_THREAD_ENVIRONMENT, count_cores


class TracedDriver:
    """Adds each published forecast to ``breakdown``."""

    def __init__(self, driver: cluster.ClusterDriver, breakdown: Breakdown) -> None:
        self._driver, self._breakdown, self._directory = driver, breakdown, ClusterDirectory(driver.data_directory)
        self.contribute_rows = driver.contribute_rows
        self._nodes = map_node_addresses(self._directory.read_config())

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        truncate_logs(self._directory.log_directory.glob("*.log"))
        outcome = self._driver.solve_forecast(table, forecast_time)
        if outcome.files:
            spans, window = read_spans(self._directory.log_directory.glob("*.log")), Window.from_outcome(outcome)
            self._breakdown.add_forecast(Timeline(spans, self._nodes, window.start, window.end), window)
        return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_workload_arguments(parser)
    parser.add_argument("--processes", type=int, help="workers; default: one per core")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.NAME=VALUE", help="a cluster setting")
    parser.add_argument("--time-limit", type=float, default=math.inf, metavar="SECONDS", help="then submit no more")
    options = parser.parse_args()
    if len(options.hours) < 2:
        parser.error("--hours must include a cold forecast and a warm one")
    environment = SINGLE_THREAD_ENVIRONMENT | {"TDOPF_LOG_LEVEL": "DEBUG"}
    if not environment.items() <= os.environ.items():  # BLAS has already read its variables.
        sys.exit(subprocess.run(sys.orig_argv, env=os.environ | environment).returncode)

    breakdown = Breakdown(measure_hardware(count_cores()), count_buses(options.grid_directory))
    with cluster.open_driver(options.grid_directory, options.processes, options.set) as driver:
        driver.deadline_seconds, latencies, end_time = options.deadline, [], time.monotonic() + options.time_limit
        for seconds in solve_forecasts(TracedDriver(driver, breakdown), options):
            latencies.append(seconds)
            if time.monotonic() > end_time:
                break
    breakdown.print_report(latencies)
    sys.exit(math.inf in latencies)


if __name__ == "__main__":
    main()
