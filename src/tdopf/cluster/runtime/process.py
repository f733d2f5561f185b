"""Process lifetime: the environment of a node, restart state and termination signals."""

import asyncio
import logging
import os
import signal
import time
from collections.abc import Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

logger = logging.getLogger(__name__)

# A node keeps the memory that it frees, in huge pages: every case needs the same amount again, and on a virtual machine
# a page fault can cost more than the work on that page. See journal/measurements/interval-cost.md.
_MALLOC_TUNABLES = {"trim_threshold": 512 << 20, "mmap_threshold": 64 << 20, "arena_max": 1, "hugetlb": 1}
ALLOCATOR_ENVIRONMENT = {
    "GLIBC_TUNABLES": ":".join(f"glibc.malloc.{name}={value}" for name, value in _MALLOC_TUNABLES.items()),
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}

ACTIVITY_POLL_SECONDS = 1
MAX_BLOCKED_POLL_COUNT = 15

_MIN_RESTART_DELAY_SECONDS = 0.1
_MAX_RESTART_DELAY_SECONDS = 5.0
_STABLE_RUN_SECONDS = 5.0


class ProcessState(msgspec.Struct):
    """What a supervisor knows about one of its nodes."""

    name: str
    data_directory: str | None = None
    pid: int | None = None
    restart_count: int = 0
    failure_count: int = 0  # The restarts that no signal caused.
    problem: str = ""  # Why the node is not running.

    def record_start(self, pid: int) -> None:
        self.pid, self.problem = pid, ""

    def record_problem(self, problem: str) -> None:
        if problem != self.problem:
            logger.warning("node is not running", extra={"node": self.name, "problem": problem})
        self.pid, self.problem = None, problem

    def record_failure(self, problem: str) -> None:
        self.restart_count += 1
        self.failure_count += 1
        self.record_problem(problem)

    def record_exit(self, exit_status: int) -> None:
        if exit_status > 0:
            self.record_failure(f"exited with status {exit_status}")
        else:
            self.restart_count += 1
            self.record_problem(f"ended by signal {-exit_status}" if exit_status else "exited with status 0")


def read_process_activity(pid: int) -> tuple[str, int]:
    """Return the state letter of ``/proc/PID/stat``, which is empty after an exit, and the CPU time in clock ticks."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return fields[0], int(fields[11]) + int(fields[12])
    return "", 0


async def kill_if_paused(pid: int) -> None:
    """Run until the child ``pid`` has exited. Polls are counted, so a pause that includes the caller does not count."""
    paused_count = 0
    while state := read_process_activity(pid)[0]:
        paused_count = paused_count + 1 if state == "T" else 0
        if paused_count > MAX_BLOCKED_POLL_COUNT:
            os.kill(pid, signal.SIGKILL)
            return
        await asyncio.sleep(ACTIVITY_POLL_SECONDS)


class RestartBackoff:
    """Doubles the delay before each restart, until a process has run for ``_STABLE_RUN_SECONDS``."""

    def __init__(self) -> None:
        self._delay = 0.0
        self._start_time = time.monotonic()

    def compute_delay(self, run_seconds: float) -> float:
        doubled = 0.0 if run_seconds >= _STABLE_RUN_SECONDS else 2 * self._delay
        self._delay = min(max(doubled, _MIN_RESTART_DELAY_SECONDS), _MAX_RESTART_DELAY_SECONDS)
        return self._delay

    async def wait(self) -> None:
        await asyncio.sleep(self.compute_delay(time.monotonic() - self._start_time))
        self._start_time = time.monotonic()


async def run_until_terminated(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run ``coroutine``, and cancel it on the first SIGTERM or SIGINT."""
    task = asyncio.create_task(coroutine)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()
