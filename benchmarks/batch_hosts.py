"""Runs `benchmarks.batch` on one machine, with one core for each host of a cluster, and hosts of unequal speed.

    tdopf generate GRID_DIR --buses 1500 --feeders 300 --forecasts 1
    python -m benchmarks.batch_hosts GRID_DIR --hosts 28 --tables 6 --forecasts 0

On that grid, a host has the work per core of an eight-core host at full scale. Groups have four hosts. The remaining
cores run the other roles. Further arguments are those of `benchmarks.batch`.
"""

import argparse
import multiprocessing
import os
import random
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NoReturn
from unittest import mock

import numpy as np
import psutil

from benchmarks import batch
from benchmarks.cluster_job import repeat_in_background
from tdopf.cluster.config import layout
from tdopf.cluster.config.provisioning import initialize_deployment
from tdopf.cluster.coordinator.studies import groups
from testbed.deployment import RunningDeployment, create_loopback_host
from testbed.patching import patch_nodes

_SERVICE_HOSTS = ("service-0", "service-1", "service-2")
_STOLEN_FRACTIONS = (0.0, 0.0, 0.03, 0.07, 0.1, 0.15, 0.2, 0.3)  # About the spread of 32 virtual machines of one type.
_STEAL_PERIOD_SECONDS = 0.02
_SAMPLE_SECONDS = 2.0


def install_small_groups(_switch_directory: Path) -> None:
    groups._MIN_WORKERS_PER_GROUP = 4


def steal_cpu_time(core: int, fraction: float) -> NoReturn:
    os.sched_setaffinity(0, [core])
    started_at = time.monotonic()
    while True:
        time.sleep(_STEAL_PERIOD_SECONDS)
        while time.process_time() < fraction * (time.monotonic() - started_at):
            pass


def start_hosts(deployment: RunningDeployment, worker_cores: list[int], service_cores: list[int]) -> None:
    worker_hosts = {f"host-{core}": [core] for core in worker_cores}
    cores_by_host = dict.fromkeys(_SERVICE_HOSTS, service_cores) | worker_hosts
    config = layout.create_config(list(map(create_loopback_host, cores_by_host)))
    config = layout.add_service_nodes(config, {name: name for name in _SERVICE_HOSTS})
    for name in worker_hosts:
        config = layout.scale_workers(config, name, 1)
    initialize_deployment(
        deployment.directory, layout.merge_settings(config, {"studies": {"coordinators_per_host": 3}})
    )
    for name, cores in cores_by_host.items():
        os.sched_setaffinity(0, cores)
        deployment.start_host(name)
    os.sched_setaffinity(0, service_cores)
    deployment.wait_until_ready(timeout=900)


def print_restart_count(deployment: RunningDeployment) -> None:
    logs = [path.read_text() for path in deployment.path.glob("hosts/*/logs/studies+*.log")]
    print(f"restarts in {len(logs)} study coordinators' logs:", sum(log.count("feeder state lost") for log in logs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=28)
    options, sys.argv[1:] = parser.parse_known_args()
    cores, measure_batch = sorted(os.sched_getaffinity(0)), batch.measure_batch
    if len(cores) <= options.hosts:
        parser.error(f"--hosts must be below the {len(cores)} available cores")
    worker_cores = cores[: options.hosts]

    def read_idle_seconds() -> tuple[float, float]:
        times = psutil.cpu_times(percpu=True)
        return time.monotonic(), sum(times[core].idle + times[core].iowait for core in worker_cores) / options.hosts

    def sum_etcd_seconds() -> float:
        processes = [process for name in _SERVICE_HOSTS for process in deployment.get_host(name).list_processes()]
        return sum(sum(process.cpu_times()[:2]) for process in processes if process.name() == "etcd")

    def measure_utilization(*arguments: Any) -> dict[str, object]:
        initial_etcd_seconds = sum_etcd_seconds()
        with repeat_in_background(read_idle_seconds, _SAMPLE_SECONDS) as samples:
            report = measure_batch(*arguments)
        seconds, idle_seconds = np.diff([*samples, read_idle_seconds()], axis=0).T
        print("busy, %:", *np.round(100 * (1 - idle_seconds / seconds)).astype(int))
        report["etcd core-seconds"] = sum_etcd_seconds() - initial_etcd_seconds
        return {"busy fraction": 1 - idle_seconds.sum() / seconds.sum()} | report

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tdopf-benchmark-")))
        stack.enter_context(patch_nodes(directory, install_small_groups))
        deployment = RunningDeployment(directory / "deployment")
        stack.callback(deployment.destroy)
        stack.callback(print_restart_count, deployment)
        for core, fraction in zip(
            worker_cores, random.Random(0).choices(_STOLEN_FRACTIONS, k=options.hosts), strict=True
        ):
            multiprocessing.Process(target=steal_cpu_time, args=(core, fraction), daemon=True).start()
        start_hosts(deployment, worker_cores, cores[options.hosts :])
        os.environ.update(
            TDOPF_URL=",".join(deployment.urls),
            TDOPF_TOKEN=deployment.tokens.admin,
            TDOPF_CA_FILE=str(deployment.directory.authority_certificate_path),
        )
        with mock.patch.object(batch, "measure_batch", measure_utilization):
            batch.main()


if __name__ == "__main__":
    install_small_groups.__module__ = "benchmarks.batch_hosts"  # The nodes import it by this name.
    main()
