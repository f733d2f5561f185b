"""The latency that each fault adds to a forecast, with readers running.

    python -m benchmarks.faults
    python -m benchmarks.faults --compare standbys=replay,mirror,checkpoint --faults straggler machine-lost
    python -m benchmarks.faults --workers 1000 --failure-domains 16 --compare use_relays=false,true

Two new clusters solve the same forecasts in turn, and so do the same work. Each forecast has its fault on one of them,
alternately the first and the second, so that neither the order nor a cache biases the differences; the row "none" shows
their noise. A fault starts at a random moment of the solve and lasts until the result is read. A lost machine is a
failure domain whose processes are all stopped, so that no connection is reset.
"""

import random
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks import cluster_job
from benchmarks.alternatives.checkpoint_standbys import CHECKPOINT_SWITCH, install_checkpoints
from benchmarks.background_readers import run_readers, summarize_reads
from benchmarks.cluster_job import GridJob, Sample
from benchmarks.measurement import print_report, summarize_values
from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.patching import activate_switch, patch_nodes
from testbed.solving_cluster import (
    find_processes,
    get_leader,
    suspend_processes,
    update_settings,
    wait_until_replicated,
)
from testbed.straggler import STRAGGLER_SWITCH, install_straggler

NO_FAULT = "none"
OBJECTIVE_TOLERANCE = 1e-6


class Pair(NamedTuple):
    reference: Sample
    sample: Sample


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


def time_with_process_fault(
    job: GridJob, forecast: tuple[str, bytes], fault: str, max_start_seconds: float, generator: random.Random
) -> Sample:
    role, is_whole_domain, apply_fault = FAULTS[fault]
    victims = choose_victims(job, role, is_whole_domain, generator)
    processes, config = find_processes(job.cluster, victims), job.cluster.config
    # The timed client uses a surviving gateway: a client's failover time is set by its own timeout.
    urls = [config.get_gateway_url(node) for node in config.get_nodes(Role.GATEWAY) if node.name not in victims]
    job.client.close()
    job.client = Client(urls, job.cluster.tokens.admin)
    with ExitStack() as active_fault:

        def start_fault() -> None:
            time.sleep(generator.uniform(0, max_start_seconds))
            active_fault.enter_context(apply_fault(processes))

        sample = job.time_forecast(*forecast, start_fault)
    time.sleep(1.0)  # Lets the leader's health report show the fault.
    job.cluster.wait_until_ready(*victims)
    wait_until_replicated(job.cluster, job.name)
    return sample


@contextmanager
def select_variant(job: GridJob, switch_directory: Path, setting: str, variant: str) -> Iterator[None]:
    """Apply a coordinator setting or, for "standbys", a ``standby_mode`` or the checkpoint alternative."""
    if (setting, variant) == ("standbys", "checkpoint"):
        selection = activate_switch(switch_directory, CHECKPOINT_SWITCH)
    else:
        selection = update_settings(job.cluster, **{"standby_mode" if setting == "standbys" else setting: variant})
    with selection:
        yield


def measure_sequence(
    job: GridJob, switch_directory: Path, setting: str, steps: list[tuple[str, str]], seed: int
) -> list[Sample]:
    """Solve one forecast for each (value of ``setting``, fault) of ``steps``."""
    generator, fault_free, samples = random.Random(seed), [job.measure_forecast()], []
    for variant, fault in steps:
        # A fault must start before the result is read, so it starts within the shortest solve so far.
        solve_seconds = min(sample.phase_seconds["feeders"] + sample.phase_seconds["master"] for sample in fault_free)
        forecast = job.take_forecast()
        straggler = activate_switch(switch_directory, STRAGGLER_SWITCH) if fault == "straggler" else nullcontext()
        print(f"{fault}: ", end="", file=sys.stderr)
        with select_variant(job, switch_directory, setting, variant), straggler:
            if fault in FAULTS:
                samples.append(time_with_process_fault(job, forecast, fault, solve_seconds, generator))
            else:
                samples.append(job.measure_submission(*forecast))
        if fault == NO_FAULT and samples[-1].status == "published":
            fault_free.append(samples[-1])
    return samples


def summarize_fault(pairs: list[Pair]) -> dict[str, float]:
    errors = [abs(sample.objective / reference.objective - 1) for reference, sample in pairs]
    return summarize_values(sample.latency_seconds - reference.latency_seconds for reference, sample in pairs) | {
        "cold_feeders": max(sample.counters.get("cold_feeders", 0) for _, sample in pairs),
        "objective_error": float(np.max(errors)),  # NaN if a case was not published.
    }


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--faults", nargs="*", choices=["straggler", *FAULTS])
    parser.add_argument("--repeats", type=int, default=5, help="samples per fault and variant")
    parser.add_argument("--readers", type=int, default=200, help="each reads `latest` once a second")
    parser.add_argument("--compare", default="standbys=replay", metavar="SETTING=A,B", help="variants to compare")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    faults = ["straggler", *FAULTS] if options.faults is None else options.faults
    setting, _, variants = options.compare.partition("=")
    # Each row is a variant, its fault, and the index of the cluster that has the fault.
    schedule = [
        (variant, fault, (repeat + index) % 2)
        for repeat in range(options.repeats)
        for variant in variants.split(",")
        for index, fault in enumerate((NO_FAULT, *faults))
    ]

    sequences, reads = [], []
    with (
        cluster_job.open_work_directory(options) as work_directory,
        TemporaryDirectory() as switches,
        patch_nodes(Path(switches), install_straggler, install_checkpoints),
    ):
        directory = cluster_job.prepare_grid(options, work_directory, options.seed)
        for cluster_index in range(2):
            steps = [(variant, fault if index == cluster_index else NO_FAULT) for variant, fault, index in schedule]
            with cluster_job.open_new_cluster(options, work_directory) as cluster:
                job = GridJob(cluster, directory)
                job.add_grid()
                wait_until_replicated(cluster, job.name)
                job.measure_forecast()
                with run_readers(job, options.readers) as cluster_reads:
                    sequences.append(
                        measure_sequence(job, Path(switches), setting, steps, options.seed + cluster_index)
                    )
                reads += cluster_reads

    samples: dict[str, dict[str, list[Pair]]] = defaultdict(lambda: defaultdict(list))
    for (variant, fault, index), *both in zip(schedule, *sequences, strict=True):
        samples[variant][fault].append(Pair(both[1 - index], both[index]))
    report = {}
    for variant, by_fault in samples.items():
        prefix, fault_free = f"{setting}={variant}:", by_fault[NO_FAULT]
        report[f"{prefix} fault-free, s"] = summarize_values(sample.latency_seconds for _, sample in fault_free)
        report[f"{prefix} fault-free, core-s"] = summarize_values(sample.core_seconds for _, sample in fault_free)
        report |= {f"{prefix} {fault}, added s": summarize_fault(pairs) for fault, pairs in by_fault.items()}
    report["reads of latest, ms"] = summarize_reads(reads)
    print_report(report, samples, options.json)
    sys.exit(not all(row.get("objective_error", 0.0) <= OBJECTIVE_TOLERANCE for row in report.values()))


if __name__ == "__main__":
    main()
