"""Measure the uploads of the verify phase without a solve: many writers each store one blob at the same moment.

Run ``python -m benchmarks.storage_bursts DATA_DIRECTORY`` against a running cluster. On several machines, pass the same
``--start-time`` and consecutive values of ``--machine-index``; a burst lasts as long as on the slowest machine.
"""

import asyncio
import json
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.tasks import BackgroundTasks


async def run_writer(directory, writer_index, blob_bytes, start_times):
    durations, tasks = [], BackgroundTasks()
    async with ClusterContext(directory) as context:
        tasks.start(context.blobs.keep_connected(writer_index))
        for start_time in start_times:
            data = os.urandom(blob_bytes)
            await asyncio.sleep(start_time - time.time())
            await context.blobs.put_stripe(data, str(start_time))
            durations.append(time.time() - start_time)
        await asyncio.sleep(1.0)  # For the replicas outside the majority.
        await tasks.cancel_all()
    return durations


def run_process(path, blob_bytes, start_times, writer_indices):
    async def run_writers():
        directory = ClusterDirectory(path)
        return await asyncio.gather(
            *(run_writer(directory, index, blob_bytes, start_times) for index in writer_indices)
        )

    return asyncio.run(run_writers())


@click.command()
@click.argument("data_directory", type=Path)
@click.option("--writers", "writer_count", default=960, help="On this machine. Each has its own connections.")
@click.option("--processes", "process_count", default=8)
@click.option("--blob-bytes", default=60_000)
@click.option("--bursts", "burst_count", default=6)
@click.option("--period", "period_seconds", default=3.0)
@click.option("--start-time", type=float, help="Unix time of the first burst.  [default: in 10 s]")
@click.option("--machine-index", default=0)
def main(
    data_directory, writer_count, process_count, blob_bytes, burst_count, period_seconds, start_time, machine_index
):
    start_time = start_time or time.time() + 10
    start_times = [start_time + index * period_seconds for index in range(burst_count)]
    indices = range(machine_index * writer_count, (machine_index + 1) * writer_count)
    with ProcessPoolExecutor(process_count) as executor:
        shares = [indices[first::process_count] for first in range(process_count)]
        results = executor.map(partial(run_process, data_directory, blob_bytes, start_times), shares)
        durations = [writer for writers in results for writer in writers]
    print(json.dumps({"burst_seconds": [round(max(burst), 3) for burst in zip(*durations, strict=True)]}))


if __name__ == "__main__":
    main()
