"""Where the latency of warm forecasts goes on a cluster of this machine, from the spans that its nodes log.

    python -m testbed.real_day GRID_DIRECTORY --feeders 2400 --as-found
    python -m benchmarks.time_breakdown GRID_DIRECTORY --hours 16.5-17.25

GRID_DIRECTORY may also be from `tdopf generate`. The first forecast is cold, and is not in the table. A row has the
mean per forecast of the sum over a phase's rounds:

50%, 90%, Last  Seconds until that share of the workers had replied.
States          The workers' time until 90%: computing; runnable without a core or the GIL; sending, with encoding and
                the event loops; waiting for a storage node's disk; for other workers; for the coordinator or gateway.
Why last        The last worker's delay after the median one: more CPU time in general; more in its longest feeder or
                shard step; more waiting for a core; anything else, such as a late request or a fault.
Request         From sending one request to a worker until its reply.
Core-s          The CPU time of the workers' computation.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import mean

from benchmarks.measurement import summarize_values
from benchmarks.real_day import cluster
from benchmarks.real_day.__main__ import parse_hours, run_intervals
from benchmarks.real_day.outcome import Outcome
from benchmarks.time_breakdown.limit import Hardware, measure_hardware
from benchmarks.time_breakdown.phases import Segment, Timeline
from benchmarks.time_breakdown.report import format_table
from benchmarks.time_breakdown.spans import read_spans, truncate_logs
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cpu import SINGLE_THREAD_ENVIRONMENT, count_cores
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.synthetic.forecasts import ForecastSchedule, ForecastSeries
from testbed.real_day.forecasts import RealDay


class TracedDriver:
    """Keeps the segments and the limits of each published forecast."""

    def __init__(self, driver: cluster.ClusterDriver, hardware: Hardware, bus_count: int, copy: Path | None) -> None:
        self._driver, self._hardware, self._bus_count, self._copy = driver, hardware, bus_count, copy
        self._directory = ClusterDirectory(driver.data_directory)
        self._workers = {str(node.address): node.name for node in self._directory.read_config().get_nodes(Role.WORKER)}
        self.segments: list[list[Segment]] = []
        self.limits: list[dict[str, float]] = []

    def solve_forecast(self, *arguments: object) -> Outcome:
        paths = list(self._directory.log_directory.glob("*.log"))
        truncate_logs(paths)
        outcome = self._driver.solve_forecast(*arguments)
        if outcome.files:
            spans, end = read_spans(paths), outcome.started_at + outcome.elapsed_seconds
            timeline = Timeline(spans, self._workers, outcome.started_at, end)
            iteration_count = json.loads(outcome.files["summary.json"])["master_iterations"]
            outage_count = sum(span.fields["outage_count"] for span in timeline.spans["shard"])
            work = (timeline.count_factorized_nodes(), self._bus_count, iteration_count, outage_count)
            self.segments.append(timeline.list_segments())
            self.limits.append(self._hardware.compute_limits(*work))
            if self._copy:
                with self._copy.open("a") as file:
                    file.writelines(json.dumps(span.fields) + "\n" for span in spans)
        return outcome


def solve_forecasts(driver: TracedDriver, directory: Path, indices: range, look_ahead_minutes: int) -> Iterator[float]:
    """Yield each forecast's latency."""
    if (directory / "real_day.json").exists():
        samples = run_intervals(driver, RealDay(directory), indices, look_ahead_minutes)
        yield from (sample.latency_seconds for sample in samples)
        return
    series = ForecastSeries(directory, ForecastSchedule())
    for index in range(len(indices)):
        outcome = driver.solve_forecast(series.encode_forecast(index), series.format_time(index))
        yield outcome.elapsed_seconds if outcome.files else float("inf")


def print_summary(driver: TracedDriver, hardware: Hardware, latencies: list[float]) -> None:
    warm, limits = driver.segments[1:], driver.limits[1:]
    print(format_table(warm))
    parts = {part: mean(each[part] for each in limits) for part in limits[0]}
    summary = summarize_values(latencies[1:])
    print(f"Cold {latencies[0]:.2f} s; {summary['count']} warm: p50 {summary['p50']:.2f} s, max {summary['max']:.2f} s")
    print(f"Limit {sum(parts.values()):.2f} s:", ", ".join(f"{part} {seconds:.2f}" for part, seconds in parts.items()))
    for name, rates in (("1 core", hardware.alone), (f"each of {hardware.core_count}", hardware.loaded)):
        print(f"{name}: {rates.flops / 1e9:.0f} Gflop/s, {rates.byte_count / 1e9:.1f} GB/s")
    if last_counts := Counter(segment.last_worker for each in warm for segment in each if segment.last_worker):
        print(f"One worker was last in at most {max(last_counts.values())} of {last_counts.total()} rounds")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--hours", type=parse_hours, default=parse_hours("16.5-17.25"), metavar="START-END")
    parser.add_argument("--look-ahead", type=int, default=0, metavar="MINUTES", help="only for the real day")
    parser.add_argument("--processes", type=int, help="workers; default: one per core")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.NAME=VALUE", help="a cluster setting")
    parser.add_argument("--spans", type=Path, metavar="FILE", help="also append every span to FILE, as JSON lines")
    options = parser.parse_args()
    if len(options.hours) < 2:
        parser.error("--hours must include a cold forecast and a warm one")
    environment = SINGLE_THREAD_ENVIRONMENT | {"TDOPF_LOG_LEVEL": "DEBUG"}
    if not environment.items() <= os.environ.items():  # BLAS has already read its variables.
        sys.exit(subprocess.run(sys.orig_argv, env=os.environ | environment).returncode)

    hardware = measure_hardware(count_cores())
    bus_count = len(read_grid_definition(options.grid_directory).header.transmission.buses.number)
    with cluster.open_driver(options.grid_directory, options.processes, options.set) as cluster_driver:
        driver = TracedDriver(cluster_driver, hardware, bus_count, options.spans)
        latencies = list(solve_forecasts(driver, options.grid_directory, options.hours, options.look_ahead))
    print_summary(driver, hardware, latencies)
    sys.exit(len(driver.segments) < len(latencies))


if __name__ == "__main__":
    main()
