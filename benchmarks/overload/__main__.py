"""The service under many readers, many grids, and ten times each limit of its gateways.

    python -m benchmarks.overload
    python -m benchmarks.overload --scenarios reads_per_second --set gateway.reads_per_second=500

The clients run on cores of their own. The priority grid alternates between two tables, so that every pair of forecasts
is the same work; a slowdown compares the pairs under load with those just before it. Recovery lasts from the end of a
load until a small grid's new forecast is accepted, and until it is published, after any accepted ones.
 A request that fails counts as infinite latency.
"""

import argparse
import json
import math
import multiprocessing
import os
import statistics
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks import cluster_job
from benchmarks.cluster_job import GridJob
from benchmarks.measurement import print_report, summarize_values
from benchmarks.overload.clients import FeederController, RepeatingReader, Response, run_clients
from benchmarks.overload.floods import FLOODS, Floods
from benchmarks.overload.submitters import format_present_time, publish_at_once, publish_forecast
from tdopf.service.limits import GatewaySettings
from tdopf.synthetic.generate import generate_grid
from testbed.cluster import RunningCluster
from testbed.solving_cluster import copy_grid, register_grid_copies, wait_until_replicated

SCENARIOS = ("readers", "latest", "grids", *FLOODS)

Report = dict[str, dict[str, float]]


class Benchmark:
    def __init__(self, options: argparse.Namespace, cluster: RunningCluster, work_directory: Path) -> None:
        self._options, self._cluster, self._work_directory = options, cluster, work_directory
        self._job = GridJob(cluster, cluster_job.prepare_grid(options, work_directory, options.seed))
        self._job.add_grid()
        self._tables = [self._job.take_forecast()[1] for _ in range(2)]
        self._small_grids = self._add_small_grids()
        self._grid_urls = [f"{url}/v1/grids/{self._job.name}" for url in cluster.urls]
        self._time_pairs()

    def measure_readers(self) -> Report:
        feeders = [feeder.name for feeder in self._job.client.get_result(self._job.name).list_feeders()]
        controllers = [
            FeederController(self._grid_urls[index % len(self._grid_urls)], feeders[index % len(feeders)])
            for index in range(self._options.readers)
        ]
        with run_clients(controllers, self._cluster.tokens.read, self._options.client_cores) as read_times:
            self._time_pairs()
            time.sleep(2)
        delays = []
        for case in self._job.client.list_cases(self._job.name, limit=2 * self._options.pairs):
            published_at = case.received_at.timestamp() + (case.latency_seconds or 0.0)
            served = [read_at - published_at for case_id, read_at in read_times if case_id == case.case_id]
            delays += served + [math.inf] * (len(controllers) - len(served))
        return {"readers: from publication to the feeder's setpoints, s": summarize_values(delays)}

    def measure_latest(self) -> Report:
        readers = [RepeatingReader(f"{url}/latest", 0.5) for url in self._grid_urls] * 100
        with run_clients(readers, self._cluster.tokens.read, self._options.client_cores) as responses:
            self._time_pairs()
        cases = self._job.client.list_cases(self._job.name, limit=2 * self._options.pairs)
        milliseconds = [
            1e3 * response.seconds if response.status == 200 else math.inf
            for response in responses
            if any(0 <= response.start_time - case.received_at.timestamp() <= case.latency_seconds for case in cases)
        ]
        return {"latest: during a solve, ms": summarize_values(milliseconds)}

    def measure_grids(self) -> Report:
        names = [directory.name for directory in self._small_grids]
        publish_all = partial(publish_at_once, self._cluster.urls, self._cluster.tokens.submit, names)
        spawn, cores = multiprocessing.get_context("spawn"), self._options.client_cores
        with ProcessPoolExecutor(1, spawn, os.sched_setaffinity, (0, cores)) as executor:
            cold = executor.submit(publish_all).result()
            time.sleep(2)
            alone = self._time_pairs()
            warm = executor.submit(publish_all)
            time.sleep(0.2)
            loaded = self._time_pairs(1)
            return {
                "grids: cold latency, s": summarize_values(cold),
                "grids: warm latency beside the priority grid, s": summarize_values(warm.result()),
                "grids: priority grid": _compare_latencies(alone, loaded),
            }

    def measure_flood(self, name: str) -> Report:
        settings = self._cluster.config.get_settings("gateway", GatewaySettings)
        floods = [
            FLOODS[name](Floods(url, settings, self._job.name, self._small_grids, self._work_directory))
            for url in self._cluster.urls
        ]
        clients = [client for gateway_clients, _ in floods for client in gateway_clients]
        alone = self._time_pairs()
        recovery: dict[str, float] = {}

        def measure_recovery() -> None:
            recovery["accepted, s"], recovery["published, s"] = publish_forecast(
                self._job.client, self._small_grids[0].name
            )

        token = getattr(self._cluster.tokens, floods[0][1])
        with run_clients(clients, token, self._options.client_cores, measure_recovery) as responses:
            started_at = time.time()
            loaded = self._time_pairs()
            ended_at = time.time()
        responses = [
            response for response in responses if started_at <= response.start_time + response.seconds <= ended_at
        ]
        return {
            f"{name}: responses/s by status": _compute_rates(responses, ended_at - started_at),
            f"{name}: 429, ms": summarize_values(1e3 * item.seconds for item in responses if item.status == 429),
            f"{name}: priority grid": _compare_latencies(alone, loaded),
            f"{name}: recovery": recovery,
        }

    def _add_small_grids(self) -> list[Path]:
        source = self._work_directory / "small"
        if not source.exists():
            generate_grid(source, bus_count=30, feeder_count=3, forecast_count=1, seed=self._options.seed)
        directories = [self._work_directory / f"small-{index}" for index in range(self._options.grids)]
        for directory in directories:
            copy_grid(source, directory, directory.name)
        self._job.client.add_grid(directories[0])
        register_grid_copies(self._cluster, directories[0].name, [directory.name for directory in directories[1:]])
        for directory in directories:
            self._job.client.update_policy(directory.name, is_priority=False)
        return directories

    def _time_pairs(self, pair_count: int | None = None) -> list[float]:
        """Return the mean latency of each pair of the priority grid's forecasts."""
        latencies = []
        for table in self._tables * (pair_count or self._options.pairs):
            latencies.append(self._job.time_forecast(format_present_time(), table).latency_seconds)
            wait_until_replicated(self._cluster, self._job.name)
        return [statistics.mean(pair) for pair in zip(latencies[::2], latencies[1::2], strict=True)]


def _compare_latencies(alone: list[float], loaded: list[float]) -> dict[str, float]:
    before, during = statistics.median(alone), statistics.median(loaded)
    return {"alone, s": before, "loaded, s": during, "slowdown, %": round(100 * (during / before - 1), 1)}


def _compute_rates(responses: list[Response], seconds: float) -> dict[str, float]:
    counts = Counter(response.status for response in responses)
    return {f"{status or 'failed'}:": count / seconds for status, count in sorted(counts.items())}


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--readers", type=int, default=1000)
    parser.add_argument("--grids", type=int, default=200, help="count of three-feeder grids without priority")
    parser.add_argument("--pairs", type=int, default=3, help="of priority forecasts in each condition")
    parser.add_argument("--client-core-count", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    options.client_cores = cores[-options.client_core_count :]
    os.sched_setaffinity(0, cores[: -options.client_core_count] or cores)
    report: Report = {}
    with (
        cluster_job.open_work_directory(options) as work_directory,
        cluster_job.open_new_cluster(options, work_directory) as cluster,
    ):
        benchmark = Benchmark(options, cluster, work_directory)
        for name in options.scenarios:
            figures = benchmark.measure_flood(name) if name in FLOODS else getattr(benchmark, f"measure_{name}")()
            print_report(figures, None, None)
            report |= figures
        term_count = sum(cluster.read_log(node).count("leading a grid") for node in cluster.get_node_names())
        print(f"{term_count} leader terms for {options.grids + 1} grids")
    if options.json:
        options.json.write_text(json.dumps(report, indent=1))


if __name__ == "__main__":
    main()
