"""What the cluster benchmarks share: their options, a cluster with a grid on it, and the timing of one forecast."""

import argparse
import math
import sys
import tempfile
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

from benchmarks.measurement import sum_cpu_seconds
from tdopf.client import Client
from tdopf.cluster.supervisor.operations import add_storage_group
from tdopf.synthetic.forecasts import ForecastSchedule, ForecastSeries
from tdopf.synthetic.generate import generate_grid
from testbed.cluster import RunningCluster
from testbed.solving_cluster import wait_until_replicated


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--grid", type=Path, help="a directory from `tdopf generate`; by default one is generated")
    parser.add_argument("--buses", type=int, default=12000)
    parser.add_argument("--feeders", type=int, default=2400)
    parser.add_argument("--workers", type=int, help="default: one per core")
    parser.add_argument("--failure-domains", type=int)
    parser.add_argument("--storage-groups", type=int, default=1)
    parser.add_argument(
        "--set", action="append", default=[], metavar="[SECTION.]KEY=VALUE", help="default SECTION: coordinator"
    )
    parser.add_argument(
        "--work-dir", type=Path, help="keep generated grids and the cluster's data here, and reuse them"
    )
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the report and every sample to FILE")
    return parser


@contextmanager
def open_work_directory(options: argparse.Namespace) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as temporary:
        yield options.work_dir or Path(temporary)


def prepare_grid(options: argparse.Namespace, work_directory: Path, seed: int) -> Path:
    directory = options.grid or work_directory / f"grid-{options.buses}-{options.feeders}-{seed}"
    if not options.grid and not (directory / "grid.toml").exists():
        generate_grid(directory, bus_count=options.buses, feeder_count=options.feeders, forecast_count=1, seed=seed)
    return directory


@contextmanager
def open_cluster(options: argparse.Namespace, directory: Path) -> Iterator[RunningCluster]:
    settings: dict[str, dict[str, str]] = defaultdict(dict)
    for key, value in (setting.split("=", 1) for setting in options.set):
        section, _, name = key.rpartition(".")
        settings[section or "coordinator"][name] = value
    cluster = RunningCluster(directory)
    try:
        cluster.start(worker_count=options.workers, failure_domain_count=options.failure_domains, settings=settings)
        while len(cluster.config.storage_groups) < options.storage_groups:
            cluster.run(add_storage_group)
        yield cluster
    finally:
        cluster.stop()


@contextmanager
def open_new_cluster(options: argparse.Namespace, work_directory: Path) -> Iterator[RunningCluster]:
    """Run a cluster without history. Any two solve the same forecasts with bit-identical iterates."""
    work_directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=work_directory) as path,
        open_cluster(options, Path(path, "cluster")) as cluster,
    ):
        yield cluster


@dataclass
class Sample:
    case_id: str
    status: str
    latency_seconds: float = math.inf  # A forecast that is not published counts as infinite.
    objective: float = math.nan
    master_iterations: float = math.inf
    gather_rounds: float = math.inf
    phase_seconds: dict[str, float] = field(default_factory=dict)
    counters: dict[str, int] = field(default_factory=dict)
    # From the submission until the new warm starts are replicated.
    busy_seconds: float = math.nan
    core_seconds: float = math.nan


class GridJob:
    """Submits the consecutive forecasts of one generated grid. If ``cluster`` is None, TDOPF_URL names the cluster."""

    def __init__(
        self, cluster: RunningCluster | None, directory: Path, schedule: ForecastSchedule | None = None
    ) -> None:
        self.cluster = cluster
        ca_file = cluster.directory.authority_certificate_path if cluster else None
        self.client = Client(cluster.urls, cluster.tokens.admin, ca_file=ca_file) if cluster else Client()
        self.name = tomllib.loads((directory / "grid.toml").read_text())["name"]
        self._directory = directory
        self._series = ForecastSeries(directory, schedule or ForecastSchedule())
        self._next_index = 0

    def add_grid(self) -> None:
        """Add the grid; if the cluster already has it, continue after its newest forecast."""
        if self.name not in [grid.name for grid in self.client.list_grids()]:
            self.client.add_grid(self._directory)
        for newest in self.client.list_cases(self.name, limit=1):
            while datetime.fromisoformat(self._series.format_time(self._next_index)) <= newest.forecast_time:
                self._next_index += 1

    def take_forecast(self, content_index: int | None = None) -> tuple[str, bytes]:
        """Return the next forecast time, with its own table or with that of the forecast ``content_index``."""
        index = self._next_index
        self._next_index += 1
        return self._series.format_time(index), self._series.encode_forecast(
            index if content_index is None else content_index
        )

    def time_forecast(self, forecast_time: str, table: bytes, on_accepted: Callable[[], None] = lambda: None) -> Sample:
        """Time one forecast, from the first byte of its submission to the first read of its result as ``latest``."""
        started = time.perf_counter()
        case = self.client.submit_forecast(self.name, table, forecast_time)
        accepted = time.perf_counter()
        on_accepted()
        case = self.client.wait_for_case(case)
        sample = Sample(case.case_id, case.status)
        if case.status == "published":
            latest = self.client.get_latest(self.name)
            sample.latency_seconds = time.perf_counter() - started
            if latest.forecast_time != case.forecast_time:
                raise AssertionError(f"latest is {latest.forecast_time} after {case.case_id} was published")
            info = self.client.get_result(self.name, case.case_id).info
            sample.objective, sample.counters = info.summary.objective, info.counters
            sample.master_iterations, sample.gather_rounds = info.summary.master_iterations, info.summary.gather_rounds
            sample.phase_seconds = {"ingest": accepted - started, **info.phase_seconds}
            sample.phase_seconds["publish and read"] = sample.latency_seconds - sum(sample.phase_seconds.values())
        details = case.reason or f"{sample.master_iterations} iterations {sample.counters}"
        print(f"{self.name} {case.case_id} {case.status} {sample.latency_seconds:.2f} s {details}", file=sys.stderr)
        return sample

    def measure_forecast(self, content_index: int | None = None) -> Sample:
        return self.measure_submission(*self.take_forecast(content_index))

    def measure_submission(self, forecast_time: str, table: bytes) -> Sample:
        """Time a forecast, and count the cluster's CPU time until its warm starts are replicated."""
        started, initial_cpu_seconds = time.perf_counter(), sum_cpu_seconds(self.cluster)
        sample = self.time_forecast(forecast_time, table)
        wait_until_replicated(self.cluster, self.name)
        sample.busy_seconds = time.perf_counter() - started
        sample.core_seconds = sum_cpu_seconds(self.cluster) - initial_cpu_seconds
        return sample


@contextmanager
def repeat_in_background(function: Callable[[], Any], interval_seconds: float = 0.0) -> Iterator[list[Any]]:
    """Call ``function`` repeatedly on another thread, and yield the growing list of its results."""
    results, is_stopped = [], threading.Event()

    def repeat_function() -> None:
        results.append(function())
        while not is_stopped.wait(interval_seconds):
            results.append(function())

    with ThreadPoolExecutor(1) as executor:
        repetition = executor.submit(repeat_function)
        try:
            yield results
        finally:
            is_stopped.set()
        repetition.result()
