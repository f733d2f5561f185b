"""The table of ``benchmarks.time_breakdown`` for clusters of several hosts, which already have the grid.

    python -m benchmarks.time_breakdown.remote submit HOST GRID_DIRECTORY ADMIN_DIRECTORY...
    python -m benchmarks.time_breakdown.remote report ADMIN_DIRECTORY/run.json LOG_DIRECTORY

Start the nodes with TDOPF_LOG_LEVEL=DEBUG, and run `tdopf cluster status` once, which saves the tokens. Run `submit` on
HOST, with OPENBLAS_NUM_THREADS=1; the limit assumes that all hosts are like it. Several clusters solve each forecast in
turn, so they can share machines. Then copy a cluster's logs below LOG_DIRECTORY, with or without gzip. The calls to a
host's nodes give the offset of its clock.
"""

import argparse
import signal
from contextlib import ExitStack
from pathlib import Path

from msgspec import Struct, json

from benchmarks.real_day.cluster import ClusterDriver
from benchmarks.real_day.outcome import Outcome
from benchmarks.time_breakdown.limit import Hardware, measure_hardware
from benchmarks.time_breakdown.phases import Timeline
from benchmarks.time_breakdown.report import Breakdown, Window
from benchmarks.time_breakdown.spans import measure_clock_offsets, read_spans, shift_span
from benchmarks.time_breakdown.workload import add_workload_arguments, count_buses, map_node_addresses, solve_forecasts
from tdopf.client import Client
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cpu import count_cores
from tdopf.formats.grid.definition import read_grid_definition

_MARGIN_SECONDS = 1.0  # Around a forecast, for the spans of hosts whose clocks differ.


class Run(Struct):
    hardware: Hardware
    bus_count: int
    nodes: dict[str, str]  # By address.
    hosts: dict[str, str]  # By node.
    client_host: str
    windows: list[Window] = []
    latencies: list[float | None] = []  # JSON has no infinity.


class RecordingDriver:
    """Prints the leader's host before each forecast, and the result's counters after it."""

    def __init__(self, client: Client, directory: ClusterDirectory, run: Run, options: argparse.Namespace) -> None:
        self._client, self._directory, self.run, self._options = client, directory, run, options
        self._grid = read_grid_definition(options.grid_directory).header.name
        self._driver = ClusterDriver(client, None, self._grid, directory.path)
        self._driver.deadline_seconds, self.contribute_rows = options.deadline, self._driver.contribute_rows

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        if self._options.wait_for_signal:
            signal.sigwait([signal.SIGUSR1])
        health = self._client.get_health().grids.get(self._grid)
        print(f"{self._directory.path.name}: led by {health and self.run.hosts[health.leader]}", flush=True)
        outcome = self._driver.solve_forecast(table, forecast_time)
        if outcome.files:
            self.run.windows.append(Window.from_outcome(outcome))
            print(f"submitted at {outcome.started_at:.2f}", self._client.get_result(self._grid).info.counters)
        return outcome

    def record_latency(self, seconds: float) -> None:
        self.run.latencies.append(seconds)
        (self._directory.path / "run.json").write_bytes(json.encode(self.run))


def submit_forecasts(options: argparse.Namespace) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    hardware, bus_count, drivers = measure_hardware(count_cores()), count_buses(options.grid_directory), []
    with ExitStack() as stack:
        for directory in map(ClusterDirectory, options.admin_directories):
            config, ca_file = directory.read_config(), directory.authority_certificate_path
            client = Client(config.get_gateway_urls(), directory.read_tokens().admin, ca_file=ca_file)
            hosts, worker_count = {node.name: node.host for node in config.nodes}, len(config.get_nodes(Role.WORKER))
            nodes = map_node_addresses(config)
            run = Run(hardware._replace(core_count=worker_count), bus_count, nodes, hosts, options.host)
            drivers.append(RecordingDriver(stack.enter_context(client), directory, run, options))
        for latencies in zip(*(solve_forecasts(driver, options) for driver in drivers), strict=True):
            for driver, seconds in zip(drivers, latencies, strict=True):
                driver.record_latency(seconds)


def print_report(options: argparse.Namespace) -> None:
    run = json.decode(options.run_file.read_bytes(), type=Run)
    all_spans, breakdown = read_spans(options.log_directory.rglob("*.log*")), Breakdown(run.hardware, run.bus_count)
    for window in run.windows:
        first, last = window.start - _MARGIN_SECONDS, window.end + _MARGIN_SECONDS
        spans = [span for span in all_spans if first < span.end and span.start < last and span.process in run.hosts]
        offsets = measure_clock_offsets(spans, run.nodes, run.hosts)
        spans = [shift_span(span, -offsets.get(run.hosts[span.process], 0.0)) for span in spans]
        start, end = (time - offsets.get(run.client_host, 0.0) for time in (window.start, window.end))
        breakdown.add_forecast(Timeline(spans, run.nodes, start, end), window)
    breakdown.print_report([float("inf") if seconds is None else seconds for seconds in run.latencies])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    submit, report = commands.add_parser("submit"), commands.add_parser("report")
    submit.set_defaults(function=submit_forecasts)
    submit.add_argument("host", help="the name of this machine in the clusters")
    add_workload_arguments(submit)
    submit.add_argument("admin_directories", type=Path, nargs="+")
    submit.add_argument(
        "--wait-for-signal", action="store_true", help="submit each forecast on SIGUSR1, to time faults"
    )
    report.set_defaults(function=print_report)
    report.add_argument("run_file", type=Path)
    report.add_argument("log_directory", type=Path)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
