"""The latency that each fault adds to the fault-free median, with readers running.

    python -m benchmarks.faults
    python -m benchmarks.faults --compare standby_mode=replay,mirror,checkpoint --faults straggler machine-lost
    python -m benchmarks.faults --workers 1000 --failure-domains 16 --compare use_relays=false,true

Two forecast tables alternate, so that each sample has fault-free twins that did the same work and must have the same
objective. A fault starts at a random moment of the solve and lasts until its result is read. A lost machine is a
failure domain whose processes are all stopped, so that no connection is reset. Faults and variants are interleaved.
"""

import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

import psutil

from benchmarks import cluster_job
from benchmarks.background_readers import run_readers
from benchmarks.cluster_job import GridJob, Sample, summarize_values
from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from tests.support.solving_cluster import (
    find_processes,
    get_leader,
    suspend_processes,
    update_settings,
    wait_until_replicated,
)

NO_FAULT = "none"
OBJECTIVE_TOLERANCE = 1e-6


@contextmanager
def kill_processes(processes: list[psutil.Process]) -> Iterator[None]:
    for process in processes:
        process.kill()
    yield


def throttle_processes(processes: list[psutil.Process]) -> AbstractContextManager[object]:
    """Let ``processes`` run for a tenth of the time."""

    def stop_briefly() -> None:
        with suspend_processes(processes):
            time.sleep(0.009)

    return cluster_job.repeat_in_background(stop_briefly, 0.001)


# By name: the role of the victim, whether its whole failure domain is affected, and the fault.
FAULTS = {
    "worker-killed": (Role.WORKER, False, kill_processes),
    "worker-paused": (Role.WORKER, False, suspend_processes),
    "worker-slow": (Role.WORKER, False, throttle_processes),
    "machine-lost": (Role.WORKER, True, suspend_processes),
    "leader-machine-lost": (Role.COORDINATOR, True, suspend_processes),
    "storage-node-lost": (Role.STORAGE, False, suspend_processes),
    "etcd-member-lost": (Role.ETCD, False, suspend_processes),
}


def choose_victims(job: GridJob, role: Role, is_whole_domain: bool, generator: random.Random) -> list[str]:
    config = job.cluster.config
    victim = leader = config.get_node(get_leader(job.cluster, job.name))
    if role is not Role.COORDINATOR:
        excluded_domain = leader.failure_domain if is_whole_domain else None
        victim = generator.choice([node for node in config.get_nodes(role) if node.failure_domain != excluded_domain])
    return job.cluster.get_node_names(failure_domain=victim.failure_domain) if is_whole_domain else [victim.name]


def measure_fault(job: GridJob, fault: str, table_index: int, solve_seconds: float, generator: random.Random) -> Sample:
    print(f"{fault}: ", end="", file=sys.stderr)
    if fault == NO_FAULT:
        return job.measure_forecast(table_index)
    if fault == "straggler":
        with update_settings(job.cluster, injected_reply_delay_seconds=2.0):
            return job.measure_forecast(table_index)

    role, is_whole_domain, apply_fault = FAULTS[fault]
    victims = choose_victims(job, role, is_whole_domain, generator)
    processes, config = find_processes(job.cluster, victims), job.cluster.config
    # The timed client uses a surviving gateway: a client's failover time is set by its own timeout.
    urls = [config.get_gateway_url(node) for node in config.get_nodes(Role.GATEWAY) if node.name not in victims]
    job.client.close()
    job.client = Client(urls, job.cluster.tokens.admin)
    with ExitStack() as active_fault:

        def start_fault() -> None:
            time.sleep(generator.uniform(0, solve_seconds))
            active_fault.enter_context(apply_fault(processes))

        sample = job.time_forecast(*job.take_forecast(table_index), start_fault)
    time.sleep(1.0)  # Lets the leader's health report show the fault.
    job.cluster.wait_until_ready(*victims)
    wait_until_replicated(job.cluster, job.name)
    return sample


def summarize_fault(samples: list[tuple[int, Sample]], fault_free: list[tuple[int, Sample]]) -> dict[str, float]:
    """Compare each (table index, sample) with the fault-free samples of the same table."""
    added_seconds, objective_errors = [], []
    for table_index, sample in samples:
        twins = [twin for twin_index, twin in fault_free if twin_index == table_index]
        added_seconds.append(sample.latency_seconds - statistics.median(twin.latency_seconds for twin in twins))
        is_published = sample.status == "published"
        objective_errors.append(abs(sample.objective / twins[0].objective - 1) if is_published else float("inf"))
    cold_count = max(sample.counters.get("cold_feeders", 0) for _, sample in samples)
    return summarize_values(added_seconds) | {"cold_feeders": cold_count, "objective_error": max(objective_errors)}


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--faults", nargs="*", choices=["straggler", *FAULTS])
    parser.add_argument("--repeats", type=int, default=3, help="each gives two samples per fault and variant")
    parser.add_argument("--readers", type=int, default=200, help="each reads `latest` once a second")
    parser.add_argument("--compare", default="standby_mode=replay", metavar="SETTING=A,B", help="variants to compare")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    faults = ["straggler", *FAULTS] if options.faults is None else options.faults
    setting, _, variants = options.compare.partition("=")
    generator = random.Random(options.seed)

    samples: dict[str, dict[str, list[tuple[int, Sample]]]] = defaultdict(lambda: defaultdict(list))
    with ExitStack() as stack:
        work_directory = stack.enter_context(cluster_job.open_work_directory(options))
        directory = cluster_job.prepare_grid(options, work_directory, options.seed)
        cluster = stack.enter_context(cluster_job.open_cluster(options, work_directory / f"seed-{options.seed}"))
        job = GridJob(cluster, directory)
        job.add_grid()
        wait_until_replicated(cluster, job.name)
        phases = [job.measure_forecast(table_index) for table_index in (0, 1)][-1].phase_seconds
        read_latency = stack.enter_context(run_readers(job, options.readers))
        for variant in variants.split(",") * options.repeats:
            with update_settings(cluster, **{setting: variant}):
                for fault in (NO_FAULT, *faults):
                    for table_index in (0, 1):
                        sample = measure_fault(job, fault, table_index, phases["feeders"] + phases["master"], generator)
                        samples[variant][fault].append((table_index, sample))

    report = {}
    for variant, by_fault in samples.items():
        prefix, fault_free = f"{setting}={variant}:", by_fault[NO_FAULT]
        report[f"{prefix} fault-free, s"] = summarize_values(sample.latency_seconds for _, sample in fault_free)
        report[f"{prefix} fault-free, core-s"] = summarize_values(sample.core_seconds for _, sample in fault_free)
        report |= {f"{prefix} {fault}, added s": summarize_fault(by_fault[fault], fault_free) for fault in faults}
    report["reads of latest, ms"] = read_latency
    cluster_job.print_report(report, samples, options.json)
    sys.exit(not all(row.get("objective_error", 0.0) <= OBJECTIVE_TOLERANCE for row in report.values()))


if __name__ == "__main__":
    main()
