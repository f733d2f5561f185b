"""Crowds of HTTP clients, spread over processes that run on cores of their own."""

import asyncio
import gc
import itertools
import math
import multiprocessing
import os
import random
import re
import resource
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from threading import Event
from typing import Any, NamedTuple

import aiohttp
import yarl

RAMP_UP_SECONDS = 4.0

_CONTENT_LENGTH = re.compile(rb"Content-Length: (\d+)")


class Response(NamedTuple):
    start_time: float  # Unix seconds.
    seconds: float
    status: int  # 0 if the request failed.


@dataclass(frozen=True)
class RepeatingClient:
    """Sends a request every ``interval_seconds``, or as soon as the last is answered. Ignores ``Retry-After``."""

    method: str
    urls: Sequence[str]  # Used in turn. {now} stands for the present time.
    interval_seconds: float
    body_paths: Sequence[Path] = ()

    async def __call__(self, session: aiohttp.ClientSession, responses: list[Response]) -> None:
        for url, body_path in zip(itertools.cycle(self.urls), itertools.cycle(self.body_paths or [None])):
            start_time, status = time.time(), 0
            url = url.replace("{now}", datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ"))
            body = body_path and body_path.open("rb")
            try:
                async with session.request(self.method, url, data=body) as response:
                    await response.read()
                    status = response.status
            except aiohttp.ClientError:
                pass
            responses.append(Response(start_time, time.time() - start_time, status))
            await asyncio.sleep(start_time + self.interval_seconds - time.time())


@dataclass(frozen=True)
class RepeatingReader:
    """A ``RepeatingClient`` for one GET, on a raw connection: aiohttp's client costs more than the gateway's answer."""

    url: str
    interval_seconds: float
    extra_header_lines: str = ""

    async def __call__(self, session: aiohttp.ClientSession, responses: list[Response]) -> None:
        url = yarl.URL(self.url)
        headers = f"Host: {url.host}\r\nAuthorization: {session.headers['Authorization']}\r\n{self.extra_header_lines}"
        request = f"GET {url.path_qs} HTTP/1.1\r\n{headers}\r\n".encode()
        start_time = time.time()
        try:
            reader, writer = await asyncio.open_connection(url.host, url.port)
            with closing(writer):
                while True:
                    writer.write(request)
                    head = await reader.readuntil(b"\r\n\r\n")
                    if length := _CONTENT_LENGTH.search(head):
                        await reader.readexactly(int(length[1]))
                    responses.append(Response(start_time, time.time() - start_time, int(head[9:12])))
                    await asyncio.sleep(start_time + self.interval_seconds - time.time())
                    start_time = time.time()
        except (OSError, asyncio.IncompleteReadError):
            responses.append(Response(start_time, time.time() - start_time, 0))


@dataclass(frozen=True)
class FeederController:
    """Waits for each new result and reads its feeder by forecast time, as the manual advises. Never retries."""

    grid_url: str
    feeder: str

    async def __call__(self, session: aiohttp.ClientSession, read_times: list[tuple[str, float]]) -> None:
        headers: dict[str, str] = {}
        while True:
            async with session.get(f"{self.grid_url}/latest?wait=90", headers=headers) as response:
                forecast_time = (await response.json())["forecast_time"]
                headers = {"If-None-Match": response.headers["ETag"]}
            async with session.get(f"{self.grid_url}/results/{forecast_time}/feeders/{self.feeder}") as response:
                is_served = response.ok and (await response.json())["feeder"] == self.feeder
            read_times.append((forecast_time, time.time() if is_served else math.inf))


HttpClient = Callable[[aiohttp.ClientSession, list[Any]], Awaitable[None]]


@contextmanager
def run_clients(
    clients: Sequence[HttpClient], token: str, cores: Sequence[int], on_stop: Callable[[], None] = lambda: None
) -> Iterator[list[Any]]:
    """Run ``clients`` during the block, which starts after their ramp-up. The list then holds all of their records."""
    context = multiprocessing.get_context("spawn")
    records: list[Any] = []
    with context.Manager() as manager, ProcessPoolExecutor(len(cores), context) as executor:
        started, stop = manager.Barrier(len(cores) + 1), manager.Event()
        runs = [
            executor.submit(_run_process, clients[index :: len(cores)], token, core, started, stop)
            for index, core in enumerate(cores)
        ]
        try:
            started.wait(timeout=120)
            time.sleep(RAMP_UP_SECONDS + 1)
            yield records
        finally:
            stop.set()
        on_stop()
        records += itertools.chain.from_iterable(run.result() for run in runs)


def _run_process(clients: Sequence[HttpClient], token: str, core: int, started: Any, stop: Event) -> list[Any]:
    os.sched_setaffinity(0, [core])
    gc.disable()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    records: list[Any] = []

    async def run_client(client: HttpClient, session: aiohttp.ClientSession) -> None:
        await asyncio.sleep(random.uniform(0, RAMP_UP_SECONDS))
        await client(session, records)

    async def run_until_stopped() -> None:
        options = {"connector": aiohttp.TCPConnector(limit=0), "headers": {"Authorization": f"Bearer {token}"}}
        async with aiohttp.ClientSession(**options) as session:
            tasks = [asyncio.create_task(run_client(client, session)) for client in clients]
            await asyncio.to_thread(stop.wait)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    started.wait()
    asyncio.run(run_until_stopped())
    return records
