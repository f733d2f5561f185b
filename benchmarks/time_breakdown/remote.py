"""The table of ``benchmarks.time_breakdown`` for a cluster of several hosts, which already has the grid.

    python -m benchmarks.time_breakdown.remote submit RUN_FILE ADMIN_DIRECTORY HOST GRID_DIRECTORY
    python -m benchmarks.time_breakdown.remote report RUN_FILE LOG_DIRECTORY

Start the nodes with TDOPF_LOG_LEVEL=DEBUG, and without relays. Run `submit` on HOST, with OPENBLAS_NUM_THREADS=1,
TDOPF_URL, TDOPF_TOKEN and TDOPF_CA_FILE; the limit assumes that all hosts are like it. Then copy all logs below
LOG_DIRECTORY, with or without gzip. The calls to a host's workers give the offset of its clock.
"""

import argparse
from datetime import datetime, timedelta
from pathlib import Path

from msgspec import Struct, json

from benchmarks.real_day.cluster import ClusterDriver
from benchmarks.real_day.outcome import Outcome
from benchmarks.time_breakdown.limit import Hardware, measure_hardware
from benchmarks.time_breakdown.phases import Timeline
from benchmarks.time_breakdown.report import Breakdown, Window
from benchmarks.time_breakdown.spans import measure_clock_offsets, read_spans, shift_span
from benchmarks.time_breakdown.workload import (
    add_workload_arguments,
    count_buses,
    map_worker_addresses,
    solve_forecasts,
)
from tdopf.client import Client
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cpu import count_cores
from tdopf.formats.grid.definition import read_grid_definition

_MARGIN_SECONDS = 1.0  # Around a forecast, for the spans of hosts whose clocks differ.


class Run(Struct):
    hardware: Hardware
    bus_count: int
    workers: dict[str, str]  # By address.
    hosts: dict[str, str]  # By node.
    client_host: str
    windows: list[Window]
    latencies: list[float | None]  # JSON has no infinity.


class RecordingDriver:
    def __init__(self, driver: ClusterDriver, day_count: int) -> None:
        self._driver, self._shift = driver, timedelta(days=day_count)
        self.windows: list[Window] = []

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        outcome = self._driver.solve_forecast(table, (datetime.fromisoformat(forecast_time) + self._shift).isoformat())
        if outcome.files:
            self.windows.append(Window.from_outcome(outcome))
        return outcome


def submit_forecasts(options: argparse.Namespace) -> None:
    config = ClusterDirectory(options.admin_directory).read_config()
    if config.get_nodes(Role.RELAY):
        raise SystemExit("the cluster has relays, whose requests are not traced")
    workers, hosts = map_worker_addresses(config), {node.name: node.host for node in config.nodes}
    hardware = measure_hardware(count_cores())._replace(core_count=len(workers))
    with Client() as client:
        grid = read_grid_definition(options.grid_directory).header.name
        driver = RecordingDriver(ClusterDriver(client, None, grid, options.admin_directory), options.days_later)
        latencies = list(solve_forecasts(driver, options))
    run = Run(hardware, count_buses(options.grid_directory), workers, hosts, options.host, driver.windows, latencies)
    options.run_file.write_bytes(json.encode(run))


def print_report(options: argparse.Namespace) -> None:
    run = json.decode(options.run_file.read_bytes(), type=Run)
    all_spans, breakdown = read_spans(options.log_directory.rglob("*.log*")), Breakdown(run.hardware, run.bus_count)
    for window in run.windows:
        margins = window.start - _MARGIN_SECONDS, window.end + _MARGIN_SECONDS
        spans = [span for span in all_spans if span.process in run.hosts and span.measure_overlap(*margins)]
        offsets = measure_clock_offsets(spans, run.workers, run.hosts)
        spans = [shift_span(span, -offsets.get(run.hosts[span.process], 0.0)) for span in spans]
        start, end = (time - offsets.get(run.client_host, 0.0) for time in (window.start, window.end))
        breakdown.add_forecast(Timeline(spans, run.workers, start, end), window)
    breakdown.print_report([float("inf") if seconds is None else seconds for seconds in run.latencies])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    submit, report = commands.add_parser("submit"), commands.add_parser("report")
    for command, function in ((submit, submit_forecasts), (report, print_report)):
        command.add_argument("run_file", type=Path)
        command.set_defaults(function=function)
    submit.add_argument("admin_directory", type=Path)
    submit.add_argument("host", help="the name of this machine in the cluster")
    add_workload_arguments(submit)
    submit.add_argument("--days-later", type=int, default=0, metavar="COUNT", help="to repeat forecasts on one grid")
    report.add_argument("log_directory", type=Path)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
