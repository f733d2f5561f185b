"""Solves forecasts on a new cluster, through the command line and the client alone, so that any version can serve."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import psutil

from benchmarks.measurement import sum_cpu_seconds
from benchmarks.real_day.outcome import RESULT_FILES, Outcome
from benchmarks.real_day.security import VIOLATIONS_FILE
from tdopf.client import Client

_INTERVAL_SECONDS = 300.0
_IDLE_SAMPLE_SECONDS = 5.0
_REPLICATION_TIMEOUT_SECONDS = 600.0
_POLL_SECONDS = 0.1


class ClusterDriver:
    """Without ``supervisor``, the cluster runs on other machines, and its CPU time counts as zero."""

    def __init__(self, client: Client, supervisor: psutil.Process | None, grid: str, data_directory: Path) -> None:
        self._client, self._supervisor, self._grid, self.data_directory = client, supervisor, grid, data_directory
        self.deadline_seconds = 90.0
        self._published_id = self._wait_until_replicated(outdated_id=None)
        initial_cpu_seconds = sum_cpu_seconds(self)
        time.sleep(_IDLE_SAMPLE_SECONDS)
        self._idle_cores = (sum_cpu_seconds(self) - initial_cpu_seconds) / _IDLE_SAMPLE_SECONDS

    def list_processes(self) -> list[psutil.Process]:
        return [self._supervisor, *self._supervisor.children(recursive=True)] if self._supervisor else []

    def contribute_rows(self, table: bytes, forecast_time: str) -> None:
        self._client.contribute_rows(self._grid, table, forecast_time)

    def solve_forecast(self, table: bytes, forecast_time: str) -> Outcome:
        """Time a forecast from the first byte of its submission to the first read of its result as ``latest``."""
        initial_cpu_seconds, started, started_at = sum_cpu_seconds(self), time.perf_counter(), time.time()
        case = self._client.submit_forecast(self._grid, table, forecast_time, deadline=self.deadline_seconds)
        ingest_seconds = time.perf_counter() - started
        case = self._client.wait_for_case(case)
        if case.status != "published":
            elapsed_seconds = time.perf_counter() - started
            core_seconds = self._extrapolate_core_seconds(initial_cpu_seconds, started)
            return Outcome(elapsed_seconds, core_seconds, reason=f"{case.status}: {case.reason}")
        latest = self._client.get_latest(self._grid)
        elapsed_seconds = time.perf_counter() - started
        if latest.forecast_time != case.forecast_time:
            raise AssertionError(f"latest is {latest.forecast_time} after {case.case_id} was published")
        self._published_id = self._wait_until_replicated(self._published_id)
        settling_seconds = time.perf_counter() - started - elapsed_seconds
        core_seconds = self._extrapolate_core_seconds(initial_cpu_seconds, started)
        result = self._client.get_result(self._grid, case.case_id)
        phase_seconds = {"ingest": ingest_seconds, **result.info.phase_seconds}
        phase_seconds["publish and read"] = elapsed_seconds - sum(phase_seconds.values())
        files = {name: result.read_file(name) for name in RESULT_FILES}
        if VIOLATIONS_FILE in result.info.file_sizes:
            files[VIOLATIONS_FILE] = result.read_file(VIOLATIONS_FILE)
        details = phase_seconds, started_at, case.excluded_contribution_count, settling_seconds
        return Outcome(elapsed_seconds, core_seconds, files, "", *details)

    def _extrapolate_core_seconds(self, initial_cpu_seconds: float, started: float) -> float:
        """Return the CPU time since ``started``, plus the idle cluster's for the rest of the interval."""
        idle_seconds = _INTERVAL_SECONDS - (time.perf_counter() - started)
        return sum_cpu_seconds(self) - initial_cpu_seconds + self._idle_cores * idle_seconds

    def _wait_until_replicated(self, outdated_id: int | None) -> int:
        """Wait until the workers hold the model and a warm start other than ``outdated_id``, and return its ID."""
        deadline = time.monotonic() + _REPLICATION_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            health = self._client.get_health().grids.get(self._grid)
            if health and health.loaded_model_number and health.is_settled and health.published_id != outdated_id:
                return health.published_id
            time.sleep(_POLL_SECONDS)
        raise TimeoutError(f"grid {self._grid} was not replicated within {_REPLICATION_TIMEOUT_SECONDS} s")


@contextmanager
def open_driver(grid_directory: Path, process_count: int | None, settings: Sequence[str]) -> Iterator[ClusterDriver]:
    arguments = [f"--set={setting}" for setting in settings] + ([f"--workers={process_count}"] if process_count else [])
    with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as parent:
        data_directory = Path(parent, "cluster")
        try:
            status = _run_cluster_command("up", data_directory, *arguments)
            supervisor = psutil.Process(os.getsid(status["nodes"][0]["pid"]))  # It leads the session of its nodes.
            with Client(status["urls"], status["token"], ca_file=status["ca_file"]) as client:
                yield ClusterDriver(client, supervisor, client.add_grid(grid_directory).grid.name, data_directory)
        finally:
            _run_cluster_command("down", data_directory)


def _run_cluster_command(name: str, data_directory: Path, *arguments: str) -> dict:
    command = [sys.executable, "-m", "tdopf", "cluster", name, f"--data-dir={data_directory}", "--json", *arguments]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
