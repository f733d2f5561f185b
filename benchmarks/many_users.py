"""The priority grid's latency alone, and beside study grids that solve without pause and many readers of ``latest``.

    python -m benchmarks.many_users
    python -m benchmarks.many_users --study-grids 0 --readers 200 --reads-per-second 10

Two new clusters solve the same forecasts in turn, and so do the same work. Each forecast is under load on one of them,
alternately the first and the second. A failed read counts as infinite latency, and the run fails if a reader gets an
older result.
"""

import argparse
import itertools
import math
import random
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import timedelta
from functools import partial
from pathlib import Path

import tomli_w

from benchmarks import cluster_job
from benchmarks.background_readers import run_readers
from benchmarks.cluster_job import GridJob, Sample
from benchmarks.measurement import print_report, summarize_values
from testbed.cluster import RunningCluster
from testbed.solving_cluster import wait_until_replicated

_RAMP_UP_SECONDS = 2.0
_STUDY_TABLE_COUNT = 3


def add_study_grid(cluster: RunningCluster, source_directory: Path, directory: Path) -> GridJob:
    """Add the grid in ``source_directory`` under the name of ``directory``."""
    if not directory.exists():
        directory.mkdir()
        configuration = tomllib.loads((source_directory / "grid.toml").read_text())
        configuration |= {"name": directory.name, "data_roots": [str(source_directory.resolve())]}
        (directory / "grid.toml").write_text(tomli_w.dumps(configuration))
        for path in source_directory.resolve().iterdir():
            if path.name != "grid.toml":
                (directory / path.name).symlink_to(path)
    job = GridJob(cluster, directory)
    job.add_grid()
    return job


def solve_next_table(job: GridJob, tables: Iterator[bytes]) -> Sample:
    (newest,) = job.client.list_cases(job.name, limit=1)
    return job.time_forecast((newest.forecast_time + timedelta(minutes=5)).isoformat(), next(tables))


def measure_sequence(
    options: argparse.Namespace, job: GridJob, studies: list[GridJob], first_loaded: int, values: dict[str, list[float]]
) -> list[float]:
    """Return the forecasts' latencies, of which every second is under load. Append the load's own to ``values``."""
    # The study tables are encoded beforehand, so that neither a pause nor the encoder's CPU time is measured.
    study_loops = [
        partial(solve_next_table, study, itertools.cycle([study.take_forecast()[1] for _ in range(_STUDY_TABLE_COUNT)]))
        for study in studies
    ]
    latencies = []
    for index in range(options.pairs):
        if index % 2 != first_loaded:
            latencies.append(job.measure_forecast().latency_seconds)
            continue
        forecast = job.take_forecast()
        with ExitStack() as load:
            reads = load.enter_context(run_readers(job, options.readers, options.reads_per_second))
            study_samples = [load.enter_context(cluster_job.repeat_in_background(loop)) for loop in study_loops]
            time.sleep(_RAMP_UP_SECONDS * random.uniform(1, 3))
            started = time.monotonic()
            latencies.append(job.time_forecast(*forecast).latency_seconds)
        for grid_job in (job, *studies):
            wait_until_replicated(job.cluster, grid_job.name)
        values["latest during the priority solve, ms"] += [
            math.inf if milliseconds is None else milliseconds
            for start_time, milliseconds in reads
            if milliseconds is None or 0 <= start_time - started <= latencies[-1]
        ]
        values["study latency, s"] += [sample.latency_seconds for sample in itertools.chain(*study_samples)]
    return latencies


def add_grids(options: argparse.Namespace, cluster: RunningCluster, work_directory: Path) -> list[GridJob]:
    """Return the priority grid and then the study grids, each after a cold and a warm forecast."""
    prepare_grid = partial(cluster_job.prepare_grid, options, work_directory)
    jobs = [GridJob(cluster, prepare_grid(seed=1))]
    jobs[0].add_grid()
    for seed in range(2, 2 + options.study_grids):
        jobs.append(add_study_grid(cluster, prepare_grid(seed), work_directory / f"study{seed}"))
    for job in jobs:
        job.client.update_policy(job.name, is_priority=job is jobs[0] or options.equal_priority)
        job.measure_forecast()
        job.measure_forecast()
    return jobs


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--study-grids", type=int, default=2, help="each as large as the priority grid")
    parser.add_argument("--readers", type=int, default=200)
    parser.add_argument("--reads-per-second", type=float, default=2.0, help="of each reader")
    parser.add_argument("--pairs", type=int, default=6, help="count of solves in each condition")
    parser.add_argument("--equal-priority", action="store_true", help="give the study grids priority too")
    options = parser.parse_args()
    values: dict[str, list[float]] = defaultdict(list)
    sequences = []
    with cluster_job.open_work_directory(options) as work_directory:
        for first_loaded in range(2):
            with cluster_job.open_new_cluster(options, work_directory) as cluster:
                job, *studies = add_grids(options, cluster, work_directory)
                sequences.append(measure_sequence(options, job, studies, first_loaded, values))
    for index, both in enumerate(zip(*sequences, strict=True)):
        loaded, alone = both[index % 2], both[1 - index % 2]
        values["priority latency alone, s"].append(alone)
        values["priority latency under load, s"].append(loaded)
        values["slowdown of a forecast, %"].append(100 * (loaded / alone - 1))
    print_report({name: summarize_values(group) for name, group in values.items()}, values, options.json)


if __name__ == "__main__":
    main()
