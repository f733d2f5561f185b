"""The latency that a lost machine adds on separate hosts, with readers running and re-replication under way.

Solves are deterministic, so a second new cluster repeats the work of the first. On the first, each host runs
`tdopf node`, and a client machine with TDOPF_URL, TDOPF_TOKEN and TDOPF_CA_FILE runs

    python -m benchmarks.machine_loss reference GRID_DIR reference.json

It prints a --max-delay, which makes every loss precede the publication. On the second cluster, run

    python -m benchmarks.machine_loss host --data-dir DIR --max-delay SECONDS    # on each host, for `tdopf node`
    python -m benchmarks.machine_loss measure GRID_DIR reference.json

The hosts follow a fixed schedule: forecasts alternately lose a host that does not lead, and the leader's, at moments
that are spread evenly over the solve. A lost host stops all of its processes, so that no connection is reset. Once the
others have replaced its copies, it restarts with empty memory. The next forecast is submitted as soon as its nodes are
ready, while feeders are moving back to it. The timed client uses a gateway that survives.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path

import psutil

from benchmarks.background_readers import run_readers, summarize_reads
from benchmarks.cluster_job import GridJob, Sample
from benchmarks.measurement import print_report
from benchmarks.remote_job import is_replicated
from tdopf.client import Client
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.monitoring import get_health
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.model.circuit import INTERVAL_HOURS
from tdopf.synthetic.forecasts import ForecastSchedule
from testbed.cluster import wait_until

# Forecast 0 is cold, and forecast 1 has no earlier loss. Neither is counted.
FIRST_TRIAL_INDEX = 2
FAULTS = ("worker machine", "leader's machine")
# Fractions of --max-delay, in an order that also spreads the losses of a shorter run.
DELAY_FRACTIONS = (0.55, 0.95, 0.15, 0.75, 0.35, 0.05, 0.85, 0.45, 0.65, 0.25)
TIMEOUT_SECONDS = 300.0


def get_fault(forecast_index: int) -> str:
    return FAULTS[forecast_index % 2 if forecast_index >= FIRST_TRIAL_INDEX else 0]


def choose_victim(forecast_index: int, hosts: list[str], leader_host: str, previous_victim: str | None) -> str:
    if get_fault(forecast_index) == FAULTS[1]:
        return leader_host
    candidates = sorted(set(hosts) - {leader_host, previous_victim})
    return candidates[forecast_index // 2 % len(candidates)]


def get_forecast_index(forecast_time: datetime) -> int:
    return round((forecast_time - ForecastSchedule().start_time) / timedelta(hours=INTERVAL_HOURS))


class ScheduledHost:
    """Runs this host's nodes, and loses them when the schedule says so."""

    def __init__(self, context: ClusterContext, max_delay_seconds: float) -> None:
        self._context, self._max_delay_seconds = context, max_delay_seconds
        self._catalog = Catalog(context.etcd, context.blobs)
        self._supervisor = self._start_supervisor()

    async def run_schedule(self) -> None:
        await run_until_first_completes(self._catalog.follow_grids(), self._follow_schedule())

    async def _follow_schedule(self) -> None:
        config, newest_index, victim = self._context.config, 0, None
        async for grids in self._catalog.watch_grids():
            for case in (case for grid in grids.values() for case in grid.pending):
                if (index := get_forecast_index(case.forecast_time)) <= newest_index:
                    continue
                delay_seconds = self._max_delay_seconds * DELAY_FRACTIONS[(index // 2 - 1) % len(DELAY_FRACTIONS)]
                delay = asyncio.create_task(asyncio.sleep(delay_seconds))
                leader_host = config.get_node((await get_health(self._context.etcd, case.grid)).leader).host
                victim = choose_victim(index, [host.name for host in config.hosts], leader_host, victim)
                newest_index = index
                if victim == self._context.directory.read_host_name():
                    processes = [self._supervisor, *self._supervisor.children(recursive=True)]
                    await delay
                    await self._lose_host(case, processes)

    async def _lose_host(self, case: CaseRecord, processes: list[psutil.Process]) -> None:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        print(f"lost during {case.case_id}", flush=True)
        while not await self._is_replaced(case):
            await asyncio.sleep(0.5)
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(processes, timeout=5)
        self._supervisor = self._start_supervisor()

    async def _is_replaced(self, case: CaseRecord) -> bool:
        with suppress(EtcdError):
            grid, health = await self._catalog.get_grid(case.grid), await get_health(self._context.etcd, case.grid)
            is_current = health and not grid.pending and health.published_id == grid.latest.solve_id
            return bool(is_current and health.unreachable_workers and health.is_settled)
        return False

    def _start_supervisor(self) -> psutil.Popen:
        command = [sys.executable, "-m", "tdopf", "node", "--data-dir", self._context.directory.path]
        return psutil.Popen(command, stdin=subprocess.DEVNULL)


async def run_host(options: argparse.Namespace) -> None:
    async with ClusterContext(ClusterDirectory(options.data_dir)) as context:
        await ScheduledHost(context, options.max_delay).run_schedule()


def start_job(grid_directory: Path) -> GridJob:
    job = GridJob(None, grid_directory)
    job.add_grid()
    wait_until(lambda: is_replicated(job), TIMEOUT_SECONDS)
    job.time_forecast(*job.take_forecast())
    return job


def record_reference(options: argparse.Namespace) -> None:
    job, samples = start_job(options.grid_directory), []
    with run_readers(job, options.readers):
        for _ in range(1 + len(FAULTS) * options.trials):
            forecast = job.take_forecast()
            wait_until(lambda: is_replicated(job), TIMEOUT_SECONDS)
            samples.append(job.time_forecast(*forecast))
    options.reference.write_text(json.dumps(samples, default=vars))
    print(f"--max-delay {min(sample.latency_seconds - sample.phase_seconds['ingest'] for sample in samples):.2f}")


def wait_for_return(job: GridJob) -> bool:
    """Wait until the lost host has been replaced and is ready again; return whether feeders are still moving."""

    def get_grid_health(is_complete: bool):
        cluster = job.client.get_health()
        grid = cluster.grids.get(job.name)
        is_ready = grid and not grid.unreachable_workers and all(node.is_up for node in cluster.nodes)
        return grid if bool(is_ready) == is_complete else None

    wait_until(lambda: get_grid_health(False), TIMEOUT_SECONDS)
    return not wait_until(lambda: get_grid_health(True), TIMEOUT_SECONDS).is_settled


def measure_losses(options: argparse.Namespace) -> None:
    references = [Sample(**fields) for fields in json.loads(options.reference.read_text())]
    job, urls, trials, victim = start_job(options.grid_directory), os.environ["TDOPF_URL"].split(","), [], None
    nodes = {node.name: node for node in job.client.get_health().nodes}
    hosts = [node.failure_domain for node in nodes.values()]
    # TDOPF_URL must list every gateway, in the order that `tdopf cluster status` prints.
    gateway_hosts = [node.failure_domain for node in nodes.values() if node.role == Role.GATEWAY]
    with run_readers(job, options.readers) as reads:
        for index, reference in enumerate(references[: 1 + len(FAULTS) * options.trials], 1):
            forecast = job.take_forecast()
            is_replicating = wait_for_return(job) if victim else not wait_until(lambda: is_replicated(job))
            leader_host = nodes[job.client.get_health().grids[job.name].leader].failure_domain
            victim = choose_victim(index, hosts, leader_host, victim)
            job.client.close()
            job.client = Client([url for url, host in zip(urls, gateway_hosts, strict=True) if host != victim])
            sample = job.time_forecast(*forecast)
            added_seconds = sample.latency_seconds - reference.latency_seconds
            phases = {phase: round(seconds, 2) for phase, seconds in sample.phase_seconds.items()}
            print(f"  {get_fault(index)} {victim}: {added_seconds:+.2f} s, {is_replicating=} {phases}", file=sys.stderr)
            if index >= FIRST_TRIAL_INDEX:
                is_identical = sample.objective == reference.objective
                trial = {"added_seconds": added_seconds, "is_replicating": is_replicating, "is_identical": is_identical}
                trials.append({"fault": get_fault(index), "victim": victim, "sample": sample, **trial})

    report = {"fault-free, s": summarize_seconds([sample.latency_seconds for sample in references[1:]])}
    for fault in FAULTS:
        selected = [trial for trial in trials if trial["fault"] == fault]
        report[f"{fault}, added s"] = summarize_seconds([trial["added_seconds"] for trial in selected]) | {
            "while_replicating": sum(trial["is_replicating"] for trial in selected),
            "identical_objectives": sum(trial["is_identical"] for trial in selected),
        }
    print_report(report | {"reads of latest, ms": summarize_reads(reads)}, trials, options.json)
    sys.exit(any(trial["sample"].status != "published" for trial in trials))


def summarize_seconds(seconds: list[float]) -> dict[str, float]:
    return {"count": len(seconds), "median": statistics.median(seconds), "worst": max(seconds)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    host = commands.add_parser("host")
    host.add_argument("--data-dir", type=Path, required=True)
    host.add_argument("--max-delay", type=float, required=True, help="the latest loss, in seconds from acceptance")
    host.set_defaults(run=lambda options: asyncio.run(run_host(options)))
    for name, run in (("reference", record_reference), ("measure", measure_losses)):
        client = commands.add_parser(name)
        client.add_argument("grid_directory", type=Path)
        client.add_argument("reference", type=Path, help="the samples without faults")
        client.add_argument("--trials", type=int, default=10, help="per fault")
        client.add_argument("--readers", type=int, default=200, help="each reads `latest` once a second")
        client.add_argument("--json", type=Path, metavar="FILE", help="also write the report and every trial to FILE")
        client.set_defaults(run=run)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
