"""Holds a request until a grid's state satisfies it."""

import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from aiohttp import web

from tdopf.service.admission import REQUEST_ACCESS
from tdopf.service.state import Gateway

T = TypeVar("T")

# A result becomes stale, and a deadline passes, without any write to etcd.
_RECHECK_SECONDS = 1.0


async def poll_until(
    gateway: Gateway,
    request: web.Request,
    grid: str,
    read_value: Callable[[], Awaitable[T]],
    is_expected: Callable[[T], bool],
    timeout_seconds: float,
) -> T:
    """Return the first value for which ``is_expected`` holds, or the last one read when ``timeout_seconds`` pass.

    The etcd watch only triggers a read. Every returned value comes from ``read_value``, which is linearizable.
    """
    expiry = time.monotonic() + timeout_seconds
    quota = gateway.long_polls[REQUEST_ACCESS.get()]
    if timeout_seconds:
        quota.check_available()
    while True:
        change_count = gateway.catalog.get_change_count(grid)
        value = await read_value()
        now = time.monotonic()
        if is_expected(value) or now >= expiry or request.transport is None:
            return value
        # Aligning the rechecks of all held requests lets them share one read.
        interval = _RECHECK_SECONDS - now % _RECHECK_SECONDS
        with quota.reserve():
            await gateway.catalog.wait_for_change(grid, change_count, min(expiry - now, interval))
            await gateway.admission.scheduler.wait_for_turn(("long polls", REQUEST_ACCESS.get()))
