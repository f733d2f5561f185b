"""Clients that poll ``latest`` from another process while a benchmark runs, and check that it never moves back."""

import asyncio
import multiprocessing
import os
import random
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from threading import Event
from typing import NamedTuple

import aiohttp

from benchmarks.cluster_job import GridJob
from benchmarks.measurement import summarize_values

_START_TIMEOUT_SECONDS = 60.0
_READ_TIMEOUT_SECONDS = 5.0


class Read(NamedTuple):
    start_time: float  # On the monotonic clock.
    milliseconds: float | None  # None if the read failed.


def summarize_reads(reads: list[Read]) -> dict[str, float]:
    milliseconds = [read.milliseconds for read in reads if read.milliseconds is not None]
    return summarize_values(milliseconds) | {"errors": len(reads) - len(milliseconds)}


@contextmanager
def run_readers(job: GridJob, reader_count: int, reads_per_second: float = 1.0) -> Iterator[list[Read]]:
    """Yield a list that holds every read after the block. Each reader has its own connection to one gateway."""
    context = multiprocessing.get_context("spawn")
    base_urls = job.cluster.urls if job.cluster else os.environ["TDOPF_URL"].split(",")
    token = job.cluster.tokens.read if job.cluster else os.environ["TDOPF_TOKEN"]
    gateway_urls = [f"{url}/v1/grids/{job.name}/latest" for url in base_urls]
    urls = [gateway_urls[index % len(gateway_urls)] for index in range(reader_count)]
    reads: list[Read] = []
    with context.Manager() as manager, ProcessPoolExecutor(1, context) as executor:
        started, stop = manager.Event(), manager.Event()
        reading = executor.submit(_read_until_stopped, urls, token, reads_per_second, started, stop)
        try:
            assert started.wait(_START_TIMEOUT_SECONDS)
            yield reads
        finally:
            stop.set()
        reads += reading.result()


def _read_until_stopped(
    urls: list[str], token: str, reads_per_second: float, started: Event, stop: Event
) -> list[Read]:
    reads, newest_time = [], ""
    headers, timeout = {"Authorization": f"Bearer {token}"}, aiohttp.ClientTimeout(_READ_TIMEOUT_SECONDS)
    tls_context = ssl.create_default_context(cafile=os.environ.get("TDOPF_CA_FILE"))

    async def read_repeatedly(url: str, stopped: asyncio.Future) -> None:
        nonlocal newest_time
        async with aiohttp.ClientSession(headers=headers, timeout=timeout, raise_for_status=True) as session:
            while not stopped.done():
                await asyncio.sleep(random.uniform(0, 2 / reads_per_second))
                start_time, seen_time = time.monotonic(), newest_time
                try:
                    async with session.get(url, ssl=tls_context) as response:
                        forecast_time = (await response.json())["forecast_time"]
                except (aiohttp.ClientError, TimeoutError):
                    reads.append(Read(start_time, None))
                    continue
                reads.append(Read(start_time, 1e3 * (time.monotonic() - start_time)))
                assert forecast_time >= seen_time, f"latest moved back from {seen_time} to {forecast_time}"
                newest_time = max(newest_time, forecast_time)

    async def run_all_readers() -> None:
        stopped = asyncio.create_task(asyncio.to_thread(stop.wait))
        await asyncio.gather(*(read_repeatedly(url, stopped) for url in urls))

    started.set()
    asyncio.run(run_all_readers())
    return reads
