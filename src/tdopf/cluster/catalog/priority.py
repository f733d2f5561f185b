"""Decides which work has priority, and how long all other work waits for it. See journal/priority.md."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.transport.tasks import wait_for_event
from tdopf.model.case_status import CaseKind

# The longest pause of any other work. It covers a solve at full scale that loses its leader, and is below the timeout
# of a client whose upload pauses.
MAX_PAUSE_SECONDS = 6.0
_UPLOAD_TIMEOUT_SECONDS = 2.0  # Ends the pause for an upload that does not become a case.
_READ_SECONDS = 0.2  # After a forecast has ended, the time in which its waiting clients read the result.
# A leader's solves share its GIL, so more of them at once only delay each other, and the lease renewal. Cases that
# pause have slots of their own, so that they never hold the one that a priority forecast needs.
_PRIORITY_SLOT_COUNT = 8
_OTHER_SLOT_COUNT = 4


def is_priority_case(grid: GridRecord, case: CaseRecord) -> bool:
    return grid.policy.is_priority and case.kind is CaseKind.FORECAST


def list_priority_cases(grid: GridRecord) -> list[CaseRecord]:
    return [case for case in grid.pending if is_priority_case(grid, case)]


class PriorityControl:
    """One process's view of the priority forecasts. One is *active* while it is being uploaded, queued or solved."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._loop = asyncio.get_running_loop()
        self._upload_expected_until = 0.0
        self._is_changed = asyncio.Event()
        self._slots = {True: asyncio.Semaphore(_PRIORITY_SLOT_COUNT), False: asyncio.Semaphore(_OTHER_SLOT_COUNT)}
        self.has_pending_forecast = False
        catalog.grid_listeners.append(self._read_grids)

    @property
    def is_forecast_active(self) -> bool:
        return self.has_pending_forecast or self._loop.time() < self._upload_expected_until

    def is_priority_grid(self, name: str) -> bool:
        grid = self._catalog.watched_grids.get(name)
        return grid is not None and grid.policy.is_priority

    def expect_forecast(self) -> None:
        """Record that the upload of a priority forecast has begun."""
        self._upload_expected_until = self._loop.time() + _UPLOAD_TIMEOUT_SECONDS
        self._notify_waiters()

    async def wait_until_active(self) -> None:
        while not self.is_forecast_active:
            await self._is_changed.wait()

    async def wait_until_pending(self, is_pending: bool) -> None:
        while self.has_pending_forecast != is_pending:
            await self._is_changed.wait()

    async def wait_for_forecasts(self, timeout_seconds: float = MAX_PAUSE_SECONDS) -> None:
        """Return when no priority forecast is active, or at the timeout. Other work calls this before each step."""
        timeout_at = self._loop.time() + min(timeout_seconds, MAX_PAUSE_SECONDS)
        while self.is_forecast_active and self._loop.time() < timeout_at:
            wake_at = timeout_at if self.has_pending_forecast else min(timeout_at, self._upload_expected_until)
            await wait_for_event(self._is_changed, wake_at - self._loop.time())

    async def pause_batch(self) -> None:
        """Like ``wait_for_forecasts``, and then let the readers go before a batch's many requests resume at once."""
        if self.is_forecast_active:
            await self.wait_for_forecasts()
            await asyncio.sleep(_READ_SECONDS)

    async def pause_case(self, case: CaseRecord) -> None:
        """Wait for the priority forecasts, unless ``case`` is one of them by now, or past half of its deadline."""
        if not (case.kind is CaseKind.FORECAST and self.is_priority_grid(case.grid)):
            await self.wait_for_forecasts(case.received_at + case.deadline_seconds / 2 - CLUSTER_CLOCK.get_time())

    @asynccontextmanager
    async def admit_case(self, grid: GridRecord, case: CaseRecord) -> AsyncIterator[None]:
        """Bound the cases that this process solves at the same time."""
        async with self._slots[is_priority_case(grid, case)]:
            yield

    def _read_grids(self) -> None:
        is_pending = any(map(list_priority_cases, self._catalog.watched_grids.values()))
        if is_pending and not self.has_pending_forecast:
            self._upload_expected_until = 0.0
        self.has_pending_forecast = is_pending
        self._notify_waiters()

    def _notify_waiters(self) -> None:
        self._is_changed.set()
        self._is_changed.clear()
