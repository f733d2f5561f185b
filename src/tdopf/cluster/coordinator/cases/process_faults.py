"""Distinguishes a fault of the coordinator's process from a fault of the case."""

import asyncio
import threading
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

_POLL_SECONDS = 1.0
# Longer than any wait for a helper thread. Polls are counted, so a pause of the whole process does not count.
_MAX_BLOCKED_POLL_COUNT = 15


class ProcessFaultError(Exception):
    """This process cannot solve cases. It exits, and its supervisor starts another."""


class UnconfirmedCaseError(Exception):
    """A case raised an unexpected exception, which another attempt need not."""


def is_resource_error(error: BaseException) -> bool:
    """Return whether ``error`` shows a lack of memory, threads or other resources of the operating system."""
    if isinstance(error, TimeoutError | ConnectionError):
        return False
    # CPython has no exception type for a failed thread start.
    return isinstance(error, MemoryError | OSError) or (
        isinstance(error, RuntimeError) and error.args == ("can't start new thread",)
    )


async def run_computation(function: Callable[[], T], is_waiting: Callable[[], bool] = lambda: False) -> T:
    """Call ``function`` on a thread. Raise ``ProcessFaultError`` if it uses no CPU time, unless ``is_waiting``."""
    cpu_clocks: list[int] = []

    def call_function() -> T:
        cpu_clocks.append(time.pthread_getcpuclockid(threading.get_ident()))
        return function()

    computation = asyncio.get_running_loop().run_in_executor(None, call_function)
    cpu_seconds, blocked_count = 0.0, 0
    try:
        while not (await asyncio.wait([computation], timeout=_POLL_SECONDS))[0]:
            previous_seconds, cpu_seconds = cpu_seconds, sum(map(time.clock_gettime, cpu_clocks))
            blocked_count = 0 if cpu_seconds > previous_seconds or is_waiting() else blocked_count + 1
            if blocked_count >= _MAX_BLOCKED_POLL_COUNT:
                raise ProcessFaultError(f"a computation has used no CPU time for {blocked_count * _POLL_SECONDS:g} s")
        return computation.result()
    finally:
        computation.cancel()
