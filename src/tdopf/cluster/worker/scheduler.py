"""Runs a worker's computation on its event loop, one feeder at a time, most urgent first.

A worker is one core's worth of work. Without a second thread there are no locks and no hand-over of the GIL, and
a priority request waits for at most one feeder of another grid.
"""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable, Iterable, Iterator
from enum import IntEnum
from typing import Any, NamedTuple, TypeVar

Result = TypeVar("Result")

# How long to compute before the event loop polls the sockets again.
_SLICE_SECONDS = 0.002
# The pause after a job, in which its caller can reply before the next job takes the event loop.
_REPLY_SECONDS = 0.0002


class Priority(IntEnum):
    FORECAST = 0
    FORECAST_HEDGE = 1
    STUDY = 2
    STUDY_HEDGE = 3
    BACKGROUND = 4


class _Job(NamedTuple):
    priority: Priority
    sequence_number: int
    pending_results: Iterator[Any]
    results: list[Any]
    future: asyncio.Future[list[Any]]


class Scheduler:
    def __init__(self) -> None:
        # Invariant: _run_slice is scheduled exactly when this heap is not empty.
        self._jobs: list[_Job] = []
        self._sequence_numbers = itertools.count()

    def map_items(
        self, priority: Priority, function: Callable[..., Result], *iterables: Iterable[Any]
    ) -> asyncio.Future[list[Result]]:
        """Return a future of ``list(map(function, *iterables))``. Jobs of equal ``priority`` run in order."""
        loop = asyncio.get_running_loop()
        if not self._jobs:
            loop.call_soon(self._run_slice)
        job = _Job(priority, next(self._sequence_numbers), map(function, *iterables), [], loop.create_future())
        heapq.heappush(self._jobs, job)
        return job.future

    def _run_slice(self) -> None:
        slice_end = time.perf_counter() + _SLICE_SECONDS
        job = self._jobs[0]
        try:
            while not job.future.cancelled() and time.perf_counter() < slice_end:
                job.results.append(next(job.pending_results))
        except StopIteration:
            job.future.set_result(job.results)
        except Exception as error:
            job.future.set_exception(error)
        if job.future.done():
            heapq.heappop(self._jobs)
        if self._jobs:
            loop = asyncio.get_running_loop()
            if job.future.done():
                loop.call_later(_REPLY_SECONDS, self._run_slice)
            else:
                loop.call_soon(self._run_slice)
