"""Everything that users wait for, through the command line, plain HTTP and the Python client, in seconds.

    python -m benchmarks.interfaces --buses 30 --feeders 8 --first-run
    python -m benchmarks.interfaces

Long commands run once, and the others --repeats times. Every command must succeed, so every result is verified.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import httpx

from benchmarks import cluster_job
from benchmarks.cluster_job import GridJob
from benchmarks.measurement import print_report, summarize_values
from tdopf.formats.result.files import RESULT_FILES
from tdopf.synthetic.forecasts import ForecastSeries
from testbed.cluster import RunningCluster
from testbed.service import open_http, run_tdopf
from testbed.solving_cluster import wait_until_replicated

_CSV_TABLES = ("buses", "generators", "boundaries", "ders", "devices", "limits", "branches", "prices")


class Timings(defaultdict[str, list[float]]):
    def __init__(self) -> None:
        super().__init__(list)

    def time_call(self, name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        started = time.perf_counter()
        value = function(*arguments)
        self[name].append(time.perf_counter() - started)
        print(f"{name}: {self[name][-1]:.3f} s", file=sys.stderr)
        return value


def measure_local_commands(options: argparse.Namespace, work_directory: Path, timings: Timings) -> Path:
    """Time the commands that need no cluster, and return the grid directory."""
    for _ in range(options.repeats):
        timings.time_call("--help, CLI", run_tdopf, "--help")
    directory = options.grid or work_directory / "grid"
    if not options.grid:
        size = ("--buses", options.buses, "--feeders", options.feeders)
        timings.time_call("generate, CLI", run_tdopf, "generate", directory, *size)
    if options.cluster_only:
        return directory
    forecast_path = work_directory / "forecast.parquet"
    forecast_path.write_bytes(ForecastSeries(directory).encode_forecast(0))
    forecast = ("--forecast", forecast_path)
    solve = ("solve", directory, *forecast, "--output", work_directory / "result")
    if options.first_run:
        environment = os.environ | {"NUMBA_CACHE_DIR": str(work_directory / "empty-cache")}
        run_uncached = partial(subprocess.run, env=environment, check=True, stdout=subprocess.DEVNULL)
        timings.time_call(
            "solve with compilation, CLI", run_uncached, [sys.executable, "-m", "tdopf", *solve, "--no-cache"]
        )
    with tempfile.TemporaryDirectory() as cache_directory, patch.dict(os.environ, XDG_CACHE_HOME=cache_directory):
        timings.time_call("grid check with an empty import cache, CLI", run_tdopf, "grid", "check", directory)
        timings.time_call("grid check, CLI", run_tdopf, "grid", "check", directory)
        timings.time_call("solve, CLI", run_tdopf, *solve)
        timings.time_call("verify, CLI", run_tdopf, "verify", directory, work_directory / "result", *forecast)
    return directory


def measure_submissions(job: GridJob, http: httpx.Client, work_directory: Path, timings: Timings) -> None:
    path = work_directory / "forecast.parquet"

    def submit_with_cli(forecast_time: str) -> str:
        arguments = ("submit", job.name, path, "--time", forecast_time, "--wait", "--json")
        return run_tdopf(*arguments, cluster=job.cluster)["status"]

    def submit_with_http(forecast_time: str) -> str:
        url = f"/v1/grids/{job.name}/forecasts/{forecast_time}"
        timings.time_call("submit until accepted, HTTP", partial(http.put, url, content=path.read_bytes()))
        return http.get(url, params={"wait": 100}).json()["status"]

    def submit_with_client(forecast_time: str) -> str:
        return job.client.wait_for_case(job.client.submit_forecast(job.name, path, forecast_time)).status

    for interface, submit in {"CLI": submit_with_cli, "HTTP": submit_with_http, "Python": submit_with_client}.items():
        forecast_time, table = job.take_forecast()
        path.write_bytes(table)
        status = timings.time_call(f"submit until published, {interface}", submit, forecast_time)
        assert status == "published", status
        wait_until_replicated(job.cluster, job.name)


def measure_reads(job: GridJob, http: httpx.Client, work_directory: Path, timings: Timings) -> None:
    client, grid, result = job.client, job.name, job.client.get_result(job.name)
    feeder = max(result.list_feeders(), key=lambda entry: entry.node_count).name
    output_directory = work_directory / "download"
    base = client.list_cases(grid, limit=2)[1].result_id
    feeder_path = f"results/latest/feeders/{feeder}"
    # By operation: the command's arguments, the HTTP paths, and the client's call.
    operations = {
        "latest": (["latest", grid], ["latest"], partial(client.get_latest, grid)),
        "list cases": (["cases", grid], ["forecasts"], partial(client.list_cases, grid)),
        "download a result": (
            ["latest", grid, "--output", output_directory],
            [f"results/latest/{name}" for name in RESULT_FILES],
            partial(result.download_files, output_directory),
        ),
        "one feeder": (["feeder", grid, feeder], [feeder_path], partial(result.get_feeder_setpoints, feeder)),
        "voltage profile": (
            ["feeder", grid, feeder, "--voltages"],
            [f"{feeder_path}/voltages"],
            partial(result.get_voltage_profile, feeder),
        ),
        "binding limits": (["limits", grid], ["results/latest/binding-limits"], result.list_binding_limits),
        "branch flows": (["branches", grid], ["results/latest/branches"], result.list_branch_flows),
        "price components": (["prices", grid], ["results/latest/prices"], result.list_bus_prices),
        "comparison": (
            ["compare", grid, base],
            [f"results/latest/comparison/{base}"],
            partial(result.compare_with, base),
        ),
        "export CSV": (
            ["export", "csv", grid, "--output", output_directory],
            [f"results/latest/{name}.csv" for name in _CSV_TABLES],
            partial(result.export_csv, output_directory),
        ),
        "export MATPOWER": (
            ["export", "matpower", grid, "--output", work_directory / "solved.m"],
            ["results/latest/matpower"],
            result.export_matpower,
        ),
        "export one feeder": (
            ["export", "opendss", grid, "--feeder", feeder, "--output", output_directory],
            [f"{feeder_path}/opendss"],
            partial(result.export_opendss, feeder),
        ),
    }

    def get_paths(paths: list[str]) -> None:
        for path in paths:
            http.get(f"/v1/grids/{grid}/{path}").raise_for_status()

    for name, (arguments, paths, call_client) in operations.items():
        timings.time_call(f"{name}, CLI", partial(run_tdopf, cluster=job.cluster), *arguments)
        timings.time_call(f"{name}, HTTP", get_paths, paths)
        timings.time_call(f"{name}, Python", call_client)
    for table in ("ders", "nodes"):
        timings.time_call(f"{table} as a data frame, Python", result.read_table, table)


def measure_cluster(options: argparse.Namespace, directory: Path, work_directory: Path, timings: Timings) -> None:
    cluster = RunningCluster(work_directory / "cluster")
    tdopf = partial(run_tdopf, cluster=cluster)
    start = ["cluster", "up", "--data-dir", cluster.path, *(["--workers", options.workers] if options.workers else [])]
    try:
        timings.time_call("cluster up, CLI", run_tdopf, *start)
        job = GridJob(cluster, directory)
        timings.time_call("grid add, CLI", tdopf, "grid", "add", directory)
        assert job.measure_forecast().status == "published"
        timings.time_call("grid add with no change, Python", job.client.add_grid, directory)
        with open_http(cluster) as http:
            for _ in range(options.repeats):
                timings.time_call("cluster status, CLI", run_tdopf, "cluster", "status", "--data-dir", cluster.path)
                measure_submissions(job, http, work_directory, timings)
                measure_reads(job, http, work_directory, timings)
        export = ("export", "opendss", job.name, "--output", work_directory / "scripts")
        timings.time_call("export every feeder, CLI", tdopf, *export)
        timings.time_call("cluster down, CLI", run_tdopf, "cluster", "down", "--data-dir", cluster.path)
        timings.time_call("cluster restart, CLI", run_tdopf, *start)
    finally:
        cluster.stop()


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--first-run", action="store_true", help="also time a solve with an empty kernel cache")
    parser.add_argument("--cluster-only", action="store_true", help="skip grid check, solve and verify")
    options = parser.parse_args()
    timings = Timings()
    with cluster_job.open_work_directory(options) as work_directory:
        directory = measure_local_commands(options, work_directory, timings)
        measure_cluster(options, directory, work_directory, timings)
    report = {name: summarize_values(seconds) for name, seconds in timings.items()}
    print_report(report, timings, options.json)


if __name__ == "__main__":
    main()
