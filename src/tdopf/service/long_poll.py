"""Holds requests until a grid's state satisfies them. Requests that wait for the same value share its reads."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

from aiohttp import web

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.service.latest import RESOLVED_LATEST
from tdopf.service.limits import Quota
from tdopf.service.permissions import PRINCIPAL
from tdopf.service.scheduler import RequestScheduler

T = TypeVar("T")
_Waiters = dict[asyncio.Future[Any], Callable[[Any], bool]]

# A result becomes stale, and a deadline passes, without any write to etcd.
_RECHECK_SECONDS = 1.0


class LongPolls:
    def __init__(self, catalog: Catalog, scheduler: RequestScheduler, max_long_polls: int) -> None:
        self._catalog = catalog
        self._scheduler = scheduler
        self._quotas: dict[str, Quota] = defaultdict(lambda: Quota("max_long_polls", max_long_polls))  # By token name.
        self._waiters: dict[tuple[str, str], _Waiters] = {}
        self._rechecks = BackgroundTasks()

    async def poll_until(
        self,
        request: web.Request,
        grid: str,
        read_value: Callable[[], Awaitable[T]],
        is_expected: Callable[[T], bool],
        timeout_seconds: float,
        shared_path: str | None = None,
    ) -> T:
        """Return the first value for which ``is_expected`` holds, or the value when ``timeout_seconds`` pass.

        Requests with the same resolved ``latest`` and equal paths, for which ``shared_path`` can stand, must have
        equivalent ``read_value`` functions. The etcd watch only triggers a read: every returned value comes from a
        linearizable one that started during the request.
        """
        if not timeout_seconds:
            return await read_value()
        expiry, token_name = time.monotonic() + timeout_seconds, PRINCIPAL.get().name
        self._quotas[token_name].check_available()
        latest = RESOLVED_LATEST.get()
        path = f"{request.path} {latest.case.accepted_at}" if latest else shared_path or request.path
        while True:
            change_count = self._catalog.get_change_count(grid)
            value = await read_value()
            if is_expected(value) or time.monotonic() >= expiry or request.transport is None:
                return value
            if change_count != self._catalog.get_change_count(grid):
                continue
            with self._quotas[token_name].reserve():
                waiters = self._get_waiters(grid, path, read_value)
                waiter = asyncio.get_running_loop().create_future()
                waiters[waiter] = lambda value: is_expected(value) or request.transport is None
                try:
                    await asyncio.wait([waiter], timeout=expiry - time.monotonic())
                finally:
                    del waiters[waiter]
                await self._scheduler.wait_for_turn(("long polls", token_name))
            if waiter.done() and waiter.result() is not None:
                return waiter.result()

    def _get_waiters(self, grid: str, path: str, read_value: Callable[[], Awaitable[Any]]) -> _Waiters:
        if (grid, path) not in self._waiters:
            self._waiters[grid, path] = {}
            self._rechecks.start(self._recheck_value(grid, path, read_value, self._catalog.get_change_count(grid)))
        return self._waiters[grid, path]

    async def _recheck_value(
        self, grid: str, path: str, read_value: Callable[[], Awaitable[Any]], change_count: int
    ) -> None:
        """Give each waiter the first value that satisfies it. After an error give None, so that each reads itself."""
        while self._waiters[grid, path]:
            await self._catalog.wait_for_change(grid, change_count, _RECHECK_SECONDS)
            change_count = self._catalog.get_change_count(grid)
            waiters, value = dict(self._waiters[grid, path]), None  # A later waiter needs a later read.
            with suppress(Exception):
                value = await read_value() if waiters else None
            for waiter, is_satisfied in waiters.items():
                if not waiter.done() and (value is None or is_satisfied(value)):
                    waiter.set_result(value)
        del self._waiters[grid, path]
