"""The priority grid's latency alone, and beside study grids that solve without pause and many readers of ``latest``.

    python -m benchmarks.many_users
    python -m benchmarks.many_users --study-grids 0 --readers 200 --reads-per-second 10

The two conditions alternate, and each pair solves the same table from the same predecessor. Each reader has its own
connections, alternates between the gateways, and fails the run if it gets an error or an older result.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import random
import statistics
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from functools import partial
from pathlib import Path
from threading import Event

import aiohttp
import tomli_w

from benchmarks import cluster_job
from benchmarks.cluster_job import GridJob, Sample, summarize_values
from tests.support.cluster import RunningCluster
from tests.support.solving_cluster import wait_until_replicated

Read = tuple[float, float]  # The monotonic start time and the duration, in seconds.

_RAMP_UP_SECONDS = 2.0
_STUDY_TABLE_COUNT = 3


async def run_reader(urls: list[str], token: str, period_seconds: float, stopped: asyncio.Future) -> list[Read]:
    reads, newest_time = [], ""
    gateway_urls = itertools.cycle(random.sample(urls, len(urls)))
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}, raise_for_status=True) as session:
        while not stopped.done():
            await asyncio.sleep(random.uniform(0, 2 * period_seconds))
            started = time.monotonic()
            async with session.get(next(gateway_urls)) as response:
                forecast_time = (await response.json())["forecast_time"]
            reads.append((started, time.monotonic() - started))
            assert forecast_time >= newest_time, f"latest moved back from {newest_time} to {forecast_time}"
            newest_time = forecast_time
    return reads


def run_readers(options: argparse.Namespace, urls: list[str], token: str, started: Event, stop: Event) -> list[Read]:
    async def gather_reads() -> list[list[Read]]:
        stopped = asyncio.create_task(asyncio.to_thread(stop.wait))
        readers = [run_reader(urls, token, 1 / options.reads_per_second, stopped) for _ in range(options.readers)]
        return await asyncio.gather(*readers)

    started.set()
    return list(itertools.chain(*asyncio.run(gather_reads())))


@contextmanager
def start_readers(options: argparse.Namespace, job: GridJob, reads: list[Read]) -> Iterator[None]:
    """Run the readers in a process of their own, and append their reads to ``reads`` on exit."""
    urls = [f"{url}/v1/grids/{job.name}/latest" for url in job.cluster.urls]
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(1, context) as executor:
        started, stop = manager.Event(), manager.Event()
        readers = executor.submit(run_readers, options, urls, job.cluster.tokens.read, started, stop)
        try:
            assert started.wait(60)
            yield
        finally:
            stop.set()
        reads += readers.result()


def add_study_grid(cluster: RunningCluster, source_directory: Path, directory: Path) -> GridJob:
    """Add the grid in ``source_directory`` under the name of ``directory``, without priority."""
    if not directory.exists():
        directory.mkdir()
        configuration = tomllib.loads((source_directory / "grid.toml").read_text())
        (directory / "grid.toml").write_text(tomli_w.dumps(configuration | {"name": directory.name}))
        for path in source_directory.resolve().iterdir():
            if path.name != "grid.toml":
                (directory / path.name).symlink_to(path)
    job = GridJob(cluster, directory)
    job.add_grid()
    job.client.update_policy(job.name, is_priority=False)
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
        forecast, reads = job.take_forecast(index + 1), []
        with ExitStack() as load:
            load.enter_context(start_readers(options, job, reads))
            study_samples = [load.enter_context(cluster_job.repeat_in_background(loop)) for loop in study_loops]
            time.sleep(_RAMP_UP_SECONDS * random.uniform(1, 3))
            started = time.monotonic()
            loaded.append(job.time_forecast(*forecast).latency_seconds)
        wait_until_replicated(job.cluster, job.name)
        read_milliseconds += [1000 * duration for start, duration in reads if 0 <= start - started <= loaded[-1]]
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
            grid_job.measure_forecast()
        values = measure_pairs(options, job, studies)
    alone, loaded = (statistics.median(values[f"priority latency {name}, s"]) for name in ("alone", "under load"))
    report = {name: summarize_values(group) for name, group in values.items()}
    cluster_job.print_report(report | {"slowdown of the median, %": 100 * (loaded / alone - 1)}, values, options.json)


if __name__ == "__main__":
    main()
