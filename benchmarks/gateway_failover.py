"""What a lost or isolated gateway costs the Python client, and how many requests it repeats under overload.

    python -m benchmarks.gateway_failover

The time of ``wait_for_latest`` runs from a publication just after the fault. Under overload, the gateways share a core.
"""

import argparse
import itertools
import os
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path

import httpx

from benchmarks.measurement import print_report, summarize_values
from benchmarks.overload.clients import RepeatingReader, run_clients
from tdopf.api.errors import UnavailableError
from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.deployment import RunningDeployment, start_deployment
from testbed.service import encode_forecast, publish_forecast, write_grid

GRID, HOST, GATEWAY = "failover", "d", "gateway-0"

Fault = Callable[[], AbstractContextManager[object]]


class Benchmark:
    def __init__(self, cluster: RunningDeployment, directory: Path) -> None:
        self._cluster, self._indices = cluster, itertools.count()
        for node in cluster.config.get_host_nodes(HOST):
            if node.name != GATEWAY:
                cluster.stop_node(node.name)
        self._other_client = Client(cluster.urls[1:], cluster.tokens.admin, timeout=60)
        self._other_client.add_grid(write_grid(directory, GRID))
        publish_forecast(self._other_client, GRID, next(self._indices))

    @contextmanager
    def pause_gateway(self) -> Iterator[None]:
        self._cluster.pause_node(GATEWAY)
        try:
            yield
        finally:
            self._cluster.resume_node(GATEWAY)

    def time_operations(self, fault: Fault) -> dict[str, float]:
        """Each operation has a client of its own, which is connected to the faulty gateway."""
        time.sleep(2)  # The gateway recovers from the previous fault.
        with (
            self._connect() as reader,
            self._connect() as submitter,
            self._connect() as waiter,
            ThreadPoolExecutor(3) as executor,
        ):
            previous = waiter.get_latest(GRID)
            with fault():
                start_time = time.monotonic()
                waiting = executor.submit(_get_end_time, waiter.wait_for_latest, GRID, previous)
                reading = executor.submit(_get_end_time, reader.get_latest, GRID)
                submitting = executor.submit(_get_end_time, submitter.submit_study, GRID, encode_forecast())
                published_at = _get_end_time(publish_forecast, self._other_client, GRID, next(self._indices))
                return {
                    "get_latest": reading.result() - start_time,
                    "submit_study": submitting.result() - start_time,
                    "wait_for_latest": max(waiting.result() - published_at, 0.0),
                }

    def count_requests(self, client_count: int, seconds: float) -> dict[str, dict[str, float]]:
        """Run clients that read ``latest``, and count what they send."""
        events: list[str] = []
        durations: list[float] = []
        end_time = time.monotonic() + seconds

        def record_request(request: httpx.Request) -> None:
            events.append("probes" if request.method == "HEAD" else "attempts")

        def run_client(_: int) -> None:
            with Client(self._cluster.urls, self._cluster.tokens.read) as client:
                client._gateways._session.event_hooks["request"].append(record_request)
                while (start_time := time.monotonic()) < end_time:
                    events.append("calls")
                    try:
                        durations.append(_get_end_time(client.get_latest, GRID) - start_time)
                    except UnavailableError:
                        durations.append(float("inf"))
                    time.sleep(0.1)

        with ThreadPoolExecutor(client_count) as executor:
            list(executor.map(run_client, range(client_count)))
        return {"requests": dict(Counter(events)), "get_latest, s": summarize_values(durations)}

    def _connect(self) -> Client:
        client = Client(self._cluster.urls, self._cluster.tokens.submit)
        client.get_latest(GRID)
        return client


def _get_end_time(function: Callable[..., object], *arguments: object) -> float:
    function(*arguments)
    return time.monotonic()


def _report_faults(benchmark: Benchmark, faults: dict[str, Fault], repeat_count: int) -> None:
    for name, fault in faults.items():
        samples = [benchmark.time_operations(fault) for _ in range(repeat_count)]
        report = {f"{name}: {key}, s": summarize_values(each[key] for each in samples) for key in samples[0]}
        print_report(report, None, None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--connections", type=int, default=3000, help="that flood each gateway")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as path, start_deployment(Path(path), "abcd") as cluster:
        benchmark = Benchmark(cluster, Path(path, "grid"))
        faults: dict[str, Fault] = {"none": nullcontext, "paused": benchmark.pause_gateway}
        faults["isolated"] = lambda: cluster.isolate_host(HOST)
        print_report(benchmark.count_requests(1, 5), None, None)
        _report_faults(benchmark, faults, options.repeats)

        print("Under overload:")
        cores = sorted(os.sched_getaffinity(0))
        for name in cluster.get_node_names(Role.GATEWAY):
            os.sched_setaffinity(cluster.get_pid(name), cores[:1])
        readers = [RepeatingReader(f"{url}/v1/grids/{GRID}/latest", 0.0) for url in cluster.urls] * options.connections
        with run_clients(readers, cluster.tokens.read, cores[-1:]):
            print_report(benchmark.count_requests(20, 15), None, None)
            _report_faults(benchmark, faults, options.repeats)


if __name__ == "__main__":
    main()
