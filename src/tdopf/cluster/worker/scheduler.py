"""Runs a worker's computation on one thread, one feeder at a time, most urgent first.

The event loop stays free to answer heartbeats, however long a feeder takes. Only this thread touches a feeder's
solver, so there are no locks, and a priority request waits for at most one feeder of another grid.
"""

import asyncio
import bisect
import itertools
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from enum import IntEnum
from functools import partial
from typing import Any, NamedTuple, TypeVar

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS, PAUSE_PER_RUNNING_SECOND, WorkClass
from tdopf.cluster.transport.trace import is_tracing, record_span
from tdopf.cluster.worker.liveness import RunningItem

Result = TypeVar("Result")

# The pause after a job, in which its caller can reply, or add its next job before a less urgent one begins.
_REPLY_SECONDS = 0.0002
# Batches stay paused between a forecast's rounds, because a request waits for the running item, and for the GIL.
_BATCH_PAUSE_SECONDS = 0.3


class Priority(IntEnum):
    HANDOVER = -1  # Frees or passes on an ended attempt's solvers, before the next attempt uses them.
    FORECAST = 0
    FORECAST_HEDGE = 1
    STUDY = 2
    STUDY_HEDGE = 3
    BACKGROUND = 4
    BATCH = 5  # It can last for hours, so it must not delay re-replication or screening.
    BATCH_HEDGE = 6


_PRIORITIES = {
    WorkClass.PRIORITY: Priority.FORECAST,
    WorkClass.ORDINARY: Priority.STUDY,
    WorkClass.STUDY: Priority.STUDY,
    WorkClass.BATCH: Priority.BATCH,
}


def get_request_priority(work_class: WorkClass, *, is_hedge: bool) -> Priority:
    return Priority(_PRIORITIES[work_class] + is_hedge)


class _Job(NamedTuple):
    priority: Priority
    sequence_number: int
    pending_results: Iterator[Any]
    results: list[Any]
    future: asyncio.Future[list[Any]]
    created_at: float


class Scheduler:
    def __init__(self) -> None:
        # Sorted. Invariant: a job is running, or _start_job is scheduled, exactly when this list is not empty.
        self._jobs: list[_Job] = []
        self._sequence_numbers = itertools.count()
        self._executor = ThreadPoolExecutor(1, "computation")
        self._item_numbers = itertools.count()
        # The running item's number, its thread's CPU clock, and that clock's value when the item began.
        self._item_start: tuple[int, int, float] | None = None
        # The CPU time of the ended runs by priority; and the running one's priority, CPU clock and initial reading.
        self._cpu_usage: tuple[dict[Priority, float], tuple[Priority, int, float] | None] = ({}, None)
        self._batches_paused_until = 0.0
        self._batches_resumed_until = 0.0  # After a pause of the longest duration, batches run until this time.
        self._pause_timer: asyncio.TimerHandle | None = None  # Set while it is what has scheduled _start_job.

    async def wait_for_forecasts(self, timeout_at: float) -> None:
        """Return when batches are not paused, or at the event loop's time ``timeout_at``."""
        loop = asyncio.get_running_loop()
        while (seconds := min(self._batches_paused_until, timeout_at) - loop.time()) > _REPLY_SECONDS:
            await asyncio.sleep(seconds)

    def count_jobs(self) -> int:
        return len(self._jobs)

    def get_running_item(self) -> RunningItem | None:
        if (item_start := self._item_start) is None:
            return None
        number, cpu_clock, start_seconds = item_start
        return RunningItem(number, time.clock_gettime(cpu_clock) - start_seconds)

    def sum_less_urgent_cpu_seconds(self, priority: Priority) -> float:
        """Return the CPU time so far of all items that are less urgent than ``priority``, with the running one."""
        ended_seconds, running = self._cpu_usage
        seconds = sum(value for other, value in ended_seconds.items() if other > priority)
        return seconds + (time.clock_gettime(running[1]) - running[2] if running and running[0] > priority else 0.0)

    def map_items(
        self, priority: Priority, function: Callable[..., Result], *iterables: Iterable[Any]
    ) -> asyncio.Future[list[Result]]:
        """Return a future of ``list(map(function, *iterables))``. Jobs of equal ``priority`` run in order."""
        loop = asyncio.get_running_loop()
        if not self._jobs:
            loop.call_soon(self._start_job)
        elif self._pause_timer and priority < Priority.BATCH:
            self._pause_timer.cancel()
            self._pause_timer = None
            loop.call_soon(self._start_job)
        job = _Job(
            priority, next(self._sequence_numbers), map(function, *iterables), [], loop.create_future(), loop.time()
        )
        bisect.insort(self._jobs, job)
        return job.future

    def _start_job(self) -> None:
        loop, job, self._pause_timer = asyncio.get_running_loop(), self._jobs[0], None
        resume_at = min(self._batches_paused_until, job.created_at + MAX_PAUSE_SECONDS)
        if job.priority >= Priority.BATCH and loop.time() >= self._batches_resumed_until:
            if resume_at > loop.time() + _REPLY_SECONDS:
                self._pause_timer = loop.call_at(resume_at, self._start_job)
                return
            if resume_at < self._batches_paused_until:
                self._batches_resumed_until = loop.time() + MAX_PAUSE_SECONDS / PAUSE_PER_RUNNING_SECOND
        run = loop.run_in_executor(self._executor, self._run_items, job)
        run.add_done_callback(partial(self._finish_run, job))

    def _run_items(self, job: _Job) -> bool:
        """Compute until a more urgent job arrives, and return whether ``job`` is complete."""
        cpu_clock = time.pthread_getcpuclockid(threading.get_ident())
        ended_seconds, start_seconds = self._cpu_usage[0], time.clock_gettime(cpu_clock)
        self._cpu_usage = (ended_seconds, (job.priority, cpu_clock, start_seconds))
        started_at, item_starts = time.monotonic(), []
        try:
            while self._jobs[0] is job and not job.future.cancelled():
                item_starts.append(time.clock_gettime(cpu_clock))
                self._item_start = (next(self._item_numbers), cpu_clock, item_starts[-1])
                job.results.append(next(job.pending_results))
        except StopIteration:
            return True
        finally:
            self._item_start = None
            end_seconds = time.clock_gettime(cpu_clock)
            seconds = ended_seconds.get(job.priority, 0.0) + end_seconds - start_seconds
            self._cpu_usage = (ended_seconds | {job.priority: seconds}, None)
            if is_tracing():
                item_seconds = [round(end - start, 6) for start, end in itertools.pairwise([*item_starts, end_seconds])]
                record_span("compute", started_at, priority=job.priority.name, item_seconds=item_seconds)
        return False

    def _finish_run(self, job: _Job, run: asyncio.Future[bool]) -> None:
        error = run.exception()
        if not job.future.cancelled():
            if error:
                job.future.set_exception(error)
            elif run.result():
                job.future.set_result(job.results)
            else:
                self._start_job()
                return
        self._jobs.remove(job)
        loop = asyncio.get_running_loop()
        if job.priority is Priority.FORECAST:
            self._batches_paused_until = loop.time() + _BATCH_PAUSE_SECONDS
        if not self._jobs:
            return
        if job.priority is Priority.BATCH:  # A batch needs throughput, and a timer takes at least a millisecond.
            loop.call_soon(self._start_job)
        else:
            loop.call_later(_REPLY_SECONDS, self._start_job)
