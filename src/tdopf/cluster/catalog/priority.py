"""Decides the class of all work, carries it, and pauses other work for priority forecasts.

A request or a case enters its class once, and every task that it starts inherits it. Workers read it from ``CaseTag``.
See journal/decisions/priority.md.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar
from enum import StrEnum, auto
from typing import Generic, NamedTuple, Protocol, TypeVar

from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.study_keys import StudyName
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.transport.tasks import wait_for_event
from tdopf.model.case_status import CaseKind

T = TypeVar("T")

# The longest pause of any other work. It covers a solve at full scale that loses its leader, and is below the timeout
# of a client whose upload pauses.
MAX_PAUSE_SECONDS = 6.0
# Each second of other work earns this much pause, so it gets a third of the time under any load.
PAUSE_PER_RUNNING_SECOND = 2.0
_UPLOAD_TIMEOUT_SECONDS = 2.0  # Ends the pause for an upload that does not become a case.
_READ_SECONDS = 0.2  # After a forecast has ended, the time in which its waiting clients read the result.
# A leader's solves share its GIL, so more of them at once only delay each other, and the lease renewal.
_PRIORITY_SLOT_COUNT = 8
_OTHER_SLOT_COUNT = 4


class WorkClass(StrEnum):
    PRIORITY = auto()  # A forecast of a grid whose policy has priority.
    ORDINARY = auto()  # Any other forecast, and all work that is not part of a case.
    STUDY = auto()  # A single study or a replay.
    BATCH = auto()  # A study of a batch.


_WORK_CLASS = ContextVar("work_class", default=WorkClass.ORDINARY)


def classify_forecasts(grid: GridRecord) -> WorkClass:
    return WorkClass.PRIORITY if grid.policy.is_priority else WorkClass.ORDINARY


def classify_case(grid: GridRecord, case: CaseRecord) -> WorkClass:
    if case.kind is CaseKind.FORECAST:
        return classify_forecasts(grid)
    return WorkClass.BATCH if StudyName(case.grid, case.case_id).batch_id else WorkClass.STUDY


def classify_etcd_writes(grid: GridRecord) -> TrafficClass:
    """Every write of a grid's record has the class of its forecasts, because they are serialized with each other."""
    return TrafficClass.PRIORITY if classify_forecasts(grid) is WorkClass.PRIORITY else TrafficClass.ORDINARY


def needs_preloading(grid: GridRecord) -> bool:
    """Return whether processes load the inputs of ``grid`` before its next forecast arrives."""
    return classify_forecasts(grid) is WorkClass.PRIORITY


def list_priority_cases(grid: GridRecord) -> list[CaseRecord]:
    return [case for case in grid.pending if classify_case(grid, case) is WorkClass.PRIORITY]


def get_work_class() -> WorkClass:
    return _WORK_CLASS.get()


@contextmanager
def enter_work_class(work_class: WorkClass) -> Iterator[None]:
    token = _WORK_CLASS.set(work_class)
    try:
        yield
    finally:
        _WORK_CLASS.reset(token)


class PartitionedResource(NamedTuple, Generic[T]):
    """Two instances of a bounded resource, so that other work never holds the one that a priority forecast needs."""

    reserved: T
    shared: T

    def get_partition(self) -> T:
        """Return the instance for the current work class."""
        return self.reserved if get_work_class() is WorkClass.PRIORITY else self.shared


def partition_resource(create_instance: Callable[[], T]) -> PartitionedResource[T]:
    return PartitionedResource(create_instance(), create_instance())


class _GridWatch(Protocol):
    watched_grids: dict[str, GridRecord]
    grid_listeners: list[Callable[[], None]]


class PriorityControl:
    """One process's view of the priority forecasts. One is *active* while it is being uploaded, queued or solved."""

    def __init__(self, catalog: _GridWatch) -> None:
        self._catalog = catalog
        self._loop = asyncio.get_running_loop()
        self._upload_expected_until = 0.0
        self._is_changed = asyncio.Event()
        self._slots = PartitionedResource(asyncio.Semaphore(_PRIORITY_SLOT_COUNT), asyncio.Semaphore(_OTHER_SLOT_COUNT))
        self._pause_budget_seconds = MAX_PAUSE_SECONDS  # Shared by this process's cases.
        self._budget_updated_at = self._loop.time()
        self._paused_count = 0
        self.has_pending_forecast = False
        catalog.grid_listeners.append(self._read_grids)

    @property
    def is_forecast_active(self) -> bool:
        return self.has_pending_forecast or self._loop.time() < self._upload_expected_until

    def classify_forecast(self, grid_name: str) -> WorkClass:
        """Return the class by the grid's watched record, without a request to etcd."""
        grid = self._catalog.watched_grids.get(grid_name)
        return classify_forecasts(grid) if grid else WorkClass.ORDINARY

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

    async def pause_claims(self) -> None:
        """Like ``pause_batch``, within the budget of ``pause_case``."""
        if self.is_forecast_active:
            await self._pause_within_budget(MAX_PAUSE_SECONDS)
            await asyncio.sleep(_READ_SECONDS)

    def must_pause(self, case: CaseRecord) -> bool:
        """Return whether a priority forecast is active, and ``case`` is not one by now. Any thread may call this."""
        return self.is_forecast_active and not (
            case.kind is CaseKind.FORECAST and self.classify_forecast(case.grid) is WorkClass.PRIORITY
        )

    async def pause_case(self, case: CaseRecord) -> None:
        """Wait while ``must_pause``, but not past half of the deadline of ``case``, nor beyond the pause budget."""
        if self.must_pause(case):
            await self._pause_within_budget(case.received_at + case.deadline_seconds / 2 - CLUSTER_CLOCK.get_time())

    @asynccontextmanager
    async def admit_case(self, grid: GridRecord, case: CaseRecord) -> AsyncIterator[None]:
        """Enter the class of ``case``, and bound the cases that this process solves at the same time."""
        with enter_work_class(classify_case(grid, case)):
            async with self._slots.get_partition():
                yield

    async def _pause_within_budget(self, timeout_seconds: float) -> None:
        self._update_budget(paused_change=1)
        try:
            await self.wait_for_forecasts(min(timeout_seconds, self._pause_budget_seconds))
        finally:
            self._update_budget(paused_change=-1)

    def _update_budget(self, paused_change: int) -> None:
        previous_time, self._budget_updated_at = self._budget_updated_at, self._loop.time()
        rate = -1.0 if self._paused_count else PAUSE_PER_RUNNING_SECOND
        budget_seconds = self._pause_budget_seconds + rate * (self._budget_updated_at - previous_time)
        self._pause_budget_seconds = min(max(budget_seconds, 0.0), MAX_PAUSE_SECONDS)
        self._paused_count += paused_change

    def _read_grids(self) -> None:
        is_pending = any(map(list_priority_cases, self._catalog.watched_grids.values()))
        if is_pending and not self.has_pending_forecast:
            self._upload_expected_until = 0.0
        self.has_pending_forecast = is_pending
        self._notify_waiters()

    def _notify_waiters(self) -> None:
        self._is_changed.set()
        self._is_changed.clear()
