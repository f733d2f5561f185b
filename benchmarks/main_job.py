"""The main job on a real cluster: add a grid, submit consecutive forecasts, and read each result.

    python -m benchmarks.main_job --forecasts 20
    python -m benchmarks.main_job --seeds 11 12 13 --forecasts 100 --events

Replication, TLS, verification and fsync are on. The exit status is 1 unless every forecast is published.
"""

import argparse
import sys
import time
from collections import defaultdict
from datetime import datetime
from functools import partial
from pathlib import Path

from benchmarks import cluster_job
from benchmarks.cluster_job import GridJob, Sample
from benchmarks.measurement import print_report, sum_cpu_seconds, sum_memory_gib, summarize_values
from tdopf.synthetic.forecasts import ForecastSchedule
from testbed.cluster import RunningCluster
from testbed.solving_cluster import wait_until_replicated

INTERVAL_SECONDS = 300.0


def measure_grid(
    options: argparse.Namespace, cluster: RunningCluster, directory: Path, values: dict[str, list[float]]
) -> list[Sample]:
    """Run one grid's forecasts, and append each measurement to its list in ``values``."""
    events = {"load_step_index": options.forecasts // 3, "generator_loss_index": 2 * options.forecasts // 3}
    job = GridJob(cluster, directory, ForecastSchedule(options.start_time, **(events if options.events else {})))
    started = time.perf_counter()
    job.add_grid()
    values["grid add, s"].append(time.perf_counter() - started)
    wait_until_replicated(cluster, job.name)
    values["grid add until loaded on workers, s"].append(time.perf_counter() - started)

    cold, *warm = samples = [job.measure_forecast() for _ in range(options.forecasts)]
    for kind, group in (("cold", [cold]), ("warm", warm)):
        values[f"{kind} latency, s"] += [sample.latency_seconds for sample in group]
        values[f"{kind} master iterations"] += [sample.master_iterations for sample in group]
        values[f"{kind} gather rounds"] += [sample.gather_rounds for sample in group]
    for sample in warm:
        for phase, seconds in sample.phase_seconds.items():
            values[f"warm phase: {phase}, s"].append(seconds)

    initial_cpu_seconds = sum_cpu_seconds(cluster)
    time.sleep(options.idle_seconds)
    idle_cores = (sum_cpu_seconds(cluster) - initial_cpu_seconds) / options.idle_seconds
    values["idle load, cores"].append(idle_cores)
    values["core-seconds per warm solve"] += [sample.core_seconds for sample in warm]
    values["core-seconds per interval"] += [
        sample.core_seconds + idle_cores * (INTERVAL_SECONDS - sample.busy_seconds) for sample in warm
    ]

    # Reading a process's memory map stalls it, so memory is sampled during one further forecast that is not timed.
    with cluster_job.repeat_in_background(partial(sum_memory_gib, cluster)) as memory_gib:
        samples.append(job.measure_forecast())
    values["peak memory (PSS), GiB"].append(max(memory_gib))

    if options.restart:
        forecast = job.take_forecast()
        cluster.stop()
        started = time.perf_counter()
        cluster.start()
        start_seconds = time.perf_counter() - started
        samples.append(job.time_forecast(*forecast))
        values["restart to first result, s"].append(start_seconds + samples[-1].latency_seconds)
    return samples


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="one grid and one cluster per seed")
    parser.add_argument("--forecasts", type=int, default=10, help="per seed; the first is cold")
    parser.add_argument("--start-time", type=datetime.fromisoformat, default=ForecastSchedule().start_time)
    parser.add_argument("--events", action="store_true", help="add a load step and the loss of the largest generator")
    parser.add_argument("--restart", action="store_true", help="also time a restart of the whole cluster")
    parser.add_argument("--idle-seconds", type=float, default=10.0, help="how long to measure the idle cluster's CPU")
    options = parser.parse_args()

    values: dict[str, list[float]] = defaultdict(list)
    samples: list[Sample] = []
    for seed in options.seeds:
        with cluster_job.open_work_directory(options) as work_directory:
            directory = cluster_job.prepare_grid(options, work_directory, seed)
            with cluster_job.open_cluster(options, work_directory / f"seed-{seed}") as cluster:
                samples += measure_grid(options, cluster, directory, values)
    published_count = sum(sample.status == "published" for sample in samples)
    report = {"forecasts": {"submitted": len(samples), "published": published_count}}
    report |= {name: summarize_values(group) for name, group in values.items()}
    print_report(report, samples, options.json)
    sys.exit(published_count < len(samples))


if __name__ == "__main__":
    main()
