"""The priority grid's latency alone, and beside study grids that solve without pause and many readers of ``latest``.

    python -m benchmarks.many_users
    python -m benchmarks.many_users --study-grids 0 --readers 200 --reads-per-second 10

The two conditions alternate, and each pair solves the same table from the same predecessor. A failed read counts as
infinite latency, and the run fails if a reader gets an older result.
"""

import argparse
import itertools
import math
import random
import statistics
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import timedelta
from functools import partial
from pathlib import Path

import tomli_w

from benchmarks import cluster_job
from benchmarks.background_readers import run_readers
from benchmarks.cluster_job import GridJob, Sample, summarize_values
from tests.support.cluster import RunningCluster
from tests.support.solving_cluster import wait_until_replicated

_RAMP_UP_SECONDS = 2.0
_STUDY_TABLE_COUNT = 3


def add_study_grid(cluster: RunningCluster, source_directory: Path, directory: Path) -> GridJob:
    """Add the grid in ``source_directory`` under the name of ``directory``."""
    if not directory.exists():
        directory.mkdir()
        configuration = tomllib.loads((source_directory / "grid.toml").read_text())
        (directory / "grid.toml").write_text(tomli_w.dumps(configuration | {"name": directory.name}))
        for path in source_directory.resolve().iterdir():
            if path.name != "grid.toml":
                (directory / path.name).symlink_to(path)
    job = GridJob(cluster, directory)
    job.add_grid()
    return job


def solve_next_table(job: GridJob, tables: Iterator[bytes]) -> Sample:
    (newest,) = job.client.list_cases(job.name, limit=1)
    return job.time_forecast((newest.forecast_time + timedelta(minutes=5)).isoformat(), next(tables))


def measure_pairs(options: argparse.Namespace, job: GridJob, studies: list[GridJob]) -> dict[str, list[float]]:
    # The study tables are encoded beforehand, so that neither a pause nor the encoder's CPU time is measured.
    study_loops = [
        partial(solve_next_table, study, itertools.cycle([study.take_forecast()[1] for _ in range(_STUDY_TABLE_COUNT)]))
        for study in studies
    ]
    alone, loaded, study_latencies, read_milliseconds = [], [], [], []
    for index in range(options.pairs):
        job.measure_forecast(index)
        alone.append(job.measure_forecast(index + 1).latency_seconds)
        job.measure_forecast(index)
        forecast = job.take_forecast(index + 1)
        with ExitStack() as load:
            reads = load.enter_context(run_readers(job, options.readers, options.reads_per_second))
            study_samples = [load.enter_context(cluster_job.repeat_in_background(loop)) for loop in study_loops]
            time.sleep(_RAMP_UP_SECONDS * random.uniform(1, 3))
            started = time.monotonic()
            loaded.append(job.time_forecast(*forecast).latency_seconds)
        wait_until_replicated(job.cluster, job.name)
        read_milliseconds += [
            math.inf if milliseconds is None else milliseconds
            for start_time, milliseconds in reads
            if milliseconds is None or 0 <= start_time - started <= loaded[-1]
        ]
        study_latencies += [sample.latency_seconds for sample in itertools.chain(*study_samples)]
    return {
        "priority latency alone, s": alone,
        "priority latency under load, s": loaded,
        "study latency, s": study_latencies,
        "latest during the priority solve, ms": read_milliseconds,
    }


def main() -> None:
    parser = cluster_job.create_parser(__doc__)
    parser.add_argument("--study-grids", type=int, default=2, help="each as large as the priority grid")
    parser.add_argument("--readers", type=int, default=200)
    parser.add_argument("--reads-per-second", type=float, default=2.0, help="of each reader")
    parser.add_argument("--pairs", type=int, default=5, help="count of solves in each condition")
    parser.add_argument("--equal-priority", action="store_true", help="give the study grids priority too")
    options = parser.parse_args()
    with (
        cluster_job.open_work_directory(options) as work_directory,
        cluster_job.open_cluster(options, work_directory) as cluster,
    ):
        prepare_grid = partial(cluster_job.prepare_grid, options, work_directory)
        job = GridJob(cluster, prepare_grid(seed=1))
        job.add_grid()
        studies = [
            add_study_grid(cluster, prepare_grid(seed), work_directory / f"study{seed}")
            for seed in range(2, 2 + options.study_grids)
        ]
        for grid_job in (job, *studies):
            grid_job.client.update_policy(grid_job.name, is_priority=grid_job is job or options.equal_priority)
            grid_job.measure_forecast()
        values = measure_pairs(options, job, studies)
    alone, loaded = (statistics.median(values[f"priority latency {name}, s"]) for name in ("alone", "under load"))
    report = {name: summarize_values(group) for name, group in values.items()}
    cluster_job.print_report(report | {"slowdown of the median, %": 100 * (loaded / alone - 1)}, values, options.json)


if __name__ == "__main__":
    main()
