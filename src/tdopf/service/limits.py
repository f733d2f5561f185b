"""A gateway's limits on size, rate and concurrency. A request beyond one is refused at once."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from typing import Annotated

import msgspec
from aiohttp import web

from tdopf.formats.grid.bundle import MAX_BUNDLE_BYTES
from tdopf.service.access import reauthorize_request
from tdopf.service.content_encoding import decode_body
from tdopf.service.errors import HttpError
from tdopf.service.permissions import PRINCIPAL

_BURST_SECONDS = 10.0
_BODY_IDLE_TIMEOUT_SECONDS = 30.0
_MIN_BODY_BYTES_PER_SECOND = 16 << 10  # On average, after the first _BODY_IDLE_TIMEOUT_SECONDS.

_PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
_Rate = Annotated[float, msgspec.Meta(gt=0)]


class GatewaySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """``[settings.gateway]`` in ``cluster.toml``. Every limit applies to each gateway separately."""

    # How far a forecast time may be ahead. By default, two intervals of the grid and at least ten minutes.
    max_future_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None
    # Of one table. One that names every load of 2,400 feeders is about 40 MB as CSV.
    max_forecast_bytes: _PositiveInt = 512 << 20
    max_contribution_bytes: _PositiveInt = 64 << 20  # Of one table of contributed rows.
    # Of the tables being received or validated; as much again for priority forecasts.
    max_buffered_bytes: _PositiveInt = 1 << 30
    max_download_bytes: _PositiveInt = 2 << 30  # Of all the distinct result files being sent.
    # Of one compressed grid. The default is also the maximum.
    max_bundle_bytes: Annotated[int, msgspec.Meta(gt=0, le=MAX_BUNDLE_BYTES)] = MAX_BUNDLE_BYTES
    max_concurrent_imports: _PositiveInt = 4  # Bundles on disk are limited to this many of the largest size.
    max_long_polls: _PositiveInt = 2000  # Requests of each token with `wait`.
    reads_per_second: _Rate = 5000.0  # `GET` requests of each token, with bursts of ten seconds' worth.
    writes_per_second: _Rate = 50.0  # Other requests, likewise. A priority grid has one more forecast a second.


class RateLimiter:
    """A token bucket that holds ``_BURST_SECONDS`` of requests."""

    def __init__(self, setting_name: str, requests_per_second: float) -> None:
        self._setting_name = setting_name
        self._requests_per_second = requests_per_second
        self._capacity = self._available = max(requests_per_second * _BURST_SECONDS, 1.0)
        self._updated_at = 0.0

    def admit_request(self, now: float) -> None:
        self._available = min(self._capacity, self._available + (now - self._updated_at) * self._requests_per_second)
        self._updated_at = now
        if self._available < 1:
            raise HttpError(429, f"the token exceeds {self._setting_name} = {self._requests_per_second:g}")
        self._available -= 1


class Quota:
    """A bound on the total of a resource that requests hold at the same time."""

    def __init__(self, setting_name: str, maximum: int) -> None:
        self._setting_name = setting_name
        self._maximum = maximum
        self._reserved = 0

    def check_available(self, amount: int = 1) -> None:
        if self._reserved + amount > self._maximum:
            raise HttpError(429, f"the gateway has reached {self._setting_name} = {self._maximum}")

    @contextmanager
    def reserve(self, amount: int = 1) -> Iterator[None]:
        self.check_available(amount)
        self._reserved += amount
        try:
            yield
        finally:
            self._reserved -= amount


class TokenQueues:
    """One bounded queue for each token, so that no backlog gets more than ``turn_count`` shares of a resource."""

    def __init__(self, description: str, max_pending_count: int, turn_count: int) -> None:
        self._quotas: dict[str, Quota] = defaultdict(lambda: Quota(f"{description} of the token", max_pending_count))
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(turn_count))

    def get_turns(self) -> asyncio.Semaphore:
        return self._turns[PRINCIPAL.get().name]

    @asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        with self._quotas[PRINCIPAL.get().name].reserve():
            async with self.get_turns():
                yield


async def iterate_body(request: web.Request, setting_name: str, max_bytes: int) -> AsyncIterator[bytes]:
    """Yield the decoded body in chunks. A declared length over ``max_bytes`` is refused before any is read."""
    size, excess = 0, HttpError(413, f"the request body exceeds {setting_name} = {max_bytes}")
    if (request.content_length or 0) > max_bytes:
        raise excess
    if content_range := request.headers.get("Content-Range"):
        raise HttpError(400, f"Content-Range {content_range!r} is not supported; send the whole body")
    async for chunk in decode_body(_receive_chunks(request), request.headers.get("Content-Encoding", "")):
        size += len(chunk)
        if size > max_bytes:
            raise excess
        yield chunk


async def _receive_chunks(request: web.Request) -> AsyncIterator[bytes]:
    size, started_at = 0, time.monotonic()
    while True:
        delay_seconds = max(time.monotonic() - started_at - size / _MIN_BODY_BYTES_PER_SECOND, 0.0)
        try:
            async with asyncio.timeout(_BODY_IDLE_TIMEOUT_SECONDS - delay_seconds):
                chunk = await request.content.readany()
        except TimeoutError as error:
            raise HttpError(
                408,
                f"the body paused for {_BODY_IDLE_TIMEOUT_SECONDS:g} s, or is that far behind a rate of "
                f"{_MIN_BODY_BYTES_PER_SECOND} bytes per second",
            ) from error
        except ConnectionError as error:
            raise HttpError(400, f"the connection was lost during the body: {error}") from error
        await reauthorize_request()
        if not chunk:
            return
        size += len(chunk)
        yield chunk
