"""Concurrency patterns: background tasks, cancellation, hedging and quorums."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

logger = logging.getLogger(__name__)

T = TypeVar("T")
Item = TypeVar("Item")


class AttemptsFailedError(Exception):
    """Too few attempts succeeded; ``errors`` holds the exception of each failed one."""

    def __init__(self, errors: list[BaseException]) -> None:
        super().__init__("; ".join(str(error) or repr(error) for error in errors))
        self.errors = errors


class BackgroundTasks:
    """Holds references to running tasks, which the event loop does not."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Future[Any]] = set()

    def start(self, awaitable: Awaitable[T], *, log_failure: bool = True) -> asyncio.Future[T]:
        task = asyncio.ensure_future(awaitable)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(partial(_retrieve_failure, log_failure))
        return task

    async def cancel_all(self) -> None:
        await cancel_tasks(self._tasks)


def _retrieve_failure(log_failure: bool, task: asyncio.Future[Any]) -> None:
    if not task.cancelled() and task.exception() and log_failure:
        logger.error("background task failed", exc_info=task.exception())


async def cancel_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel ``tasks`` and wait until they have ended."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    """Return when ``event`` is set, or after ``timeout_seconds``."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()


async def map_concurrently(function: Callable[[Item], Awaitable[T]], items: Iterable[Item], limit: int) -> list[T]:
    """Apply ``function`` to ``items`` in order, at most ``limit`` at a time. The first failure cancels the rest."""
    remaining = enumerate(items)
    results: dict[int, T] = {}

    async def process_items() -> None:
        for index, item in remaining:
            results[index] = await function(item)

    tasks = [asyncio.create_task(process_items()) for _ in range(limit)]
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)
    return [results[index] for index in range(len(results))]


async def run_hedged(
    attempts: Iterable[Callable[[], Awaitable[T]]], hedge_delay: float, retryable: tuple[type[Exception], ...]
) -> T:
    """Return the first result of ``attempts``, and cancel the others.

    The next attempt starts when one fails with a ``retryable`` exception or ``hedge_delay`` seconds pass.
    """
    remaining = list(attempts)
    running: set[asyncio.Future[T]] = set()
    errors: list[BaseException] = []
    try:
        while remaining or running:
            if remaining:
                running.add(asyncio.ensure_future(remaining.pop(0)()))
            timeout = hedge_delay if remaining else None
            finished, _ = await asyncio.wait(running, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            for attempt in finished:
                running.remove(attempt)
                try:
                    return attempt.result()
                except retryable as error:
                    errors.append(error)
        raise AttemptsFailedError(errors)
    finally:
        await cancel_tasks(running)


async def gather_quorum(calls: Iterable[asyncio.Future[T]], quorum_size: int) -> list[T]:
    """Return as soon as ``quorum_size`` of the ``calls`` have succeeded. The others continue."""
    running = set(calls)
    results: list[T] = []
    errors: list[BaseException] = []
    while len(results) < quorum_size:
        if len(results) + len(running) < quorum_size:
            raise AttemptsFailedError(errors)
        finished, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
        for call in finished:
            if error := call.exception():
                errors.append(error)
            else:
                results.append(call.result())
    return results


async def run_until_first_completes(*coroutines: Coroutine[Any, Any, None]) -> None:
    """Run ``coroutines`` concurrently; when one returns or raises, cancel the others and do the same."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await cancel_tasks(tasks)
    finished.pop().result()
