"""Clients that poll ``latest`` from another process while a benchmark runs, and check that it never moves back."""

import asyncio
import multiprocessing
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection

import aiohttp

from benchmarks.cluster_job import GridJob, summarize_values

_READ_INTERVAL_SECONDS = 1.0
_READ_TIMEOUT_SECONDS = 5.0


@contextmanager
def run_readers(job: GridJob, reader_count: int) -> Iterator[dict[str, float]]:
    """Yield a dictionary that holds, after the block, the read latency in milliseconds and the error count."""
    context = multiprocessing.get_context("spawn")
    stop_receiver, stop_sender = context.Pipe(duplex=False)
    urls = [f"{url}/v1/grids/{job.name}/latest" for url in job.cluster.urls]
    summary: dict[str, float] = {}
    with ProcessPoolExecutor(1, context) as executor:
        reading = executor.submit(_read_until_stopped, urls, job.cluster.tokens.read, reader_count, stop_receiver)
        try:
            yield summary
        finally:
            stop_sender.send_bytes(b"stop")
        summary |= reading.result()


def _read_until_stopped(urls: list[str], token: str, reader_count: int, stop_receiver: Connection) -> dict[str, float]:
    milliseconds, errors = [], []
    newest_time = ""

    async def read_repeatedly(session: aiohttp.ClientSession, reader_index: int) -> None:
        nonlocal newest_time
        await asyncio.sleep(_READ_INTERVAL_SECONDS * reader_index / reader_count)
        while not stop_receiver.poll():
            started, seen_time = time.perf_counter(), newest_time
            try:
                async with session.get(urls[reader_index % len(urls)], raise_for_status=True) as response:
                    forecast_time = (await response.json())["forecast_time"]
            except (aiohttp.ClientError, TimeoutError) as error:
                errors.append(error)
            else:
                if forecast_time < seen_time:
                    raise AssertionError(f"latest moved back from {seen_time} to {forecast_time}")
                newest_time = max(newest_time, forecast_time)
                milliseconds.append(1e3 * (time.perf_counter() - started))
            await asyncio.sleep(_READ_INTERVAL_SECONDS)

    async def run_all_readers() -> None:
        headers, timeout = {"Authorization": f"Bearer {token}"}, aiohttp.ClientTimeout(_READ_TIMEOUT_SECONDS)
        async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
            await asyncio.gather(*(read_repeatedly(session, index) for index in range(reader_count)))

    asyncio.run(run_all_readers())
    return summarize_values(milliseconds) | {"errors": len(errors)}
