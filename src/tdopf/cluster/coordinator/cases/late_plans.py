"""Finishes a plan after its forecast: the screening for the next plan's N-1 rows, or all of a plan that was late.

Without the warm start of a late plan, each later one would be late too.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing

from tdopf.cluster.coordinator.screening.pool import ClusterScreeningPool
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.results.look_ahead.policy import LatePlan

_POLL_SECONDS = 0.05
_TIMEOUT_SECONDS = 900.0  # Forecasts wait for it, so one that hangs must end.


class LatePlanRunner:
    """Runs at most one plan of a grid. Its warm start is only in this process's memory."""

    def __init__(self) -> None:
        self.is_paused = False  # Set while a binding solve needs the processors.
        self._task: asyncio.Future[bytes | None] | None = None
        self._replaced: bytes | None = None

    @property
    def is_running(self) -> bool:
        return bool(self._task and not self._task.done())

    def start_plan(
        self, background: BackgroundTasks, plan: LatePlan, pool: ClusterScreeningPool, must_pause: Callable[[], bool]
    ) -> None:
        """``pool`` is closed afterwards. Any thread may call ``must_pause``."""
        if self._task:
            self._task.cancel()
        self._task, self._replaced = background.start(self._finish_plan(plan, pool, must_pause)), plan.replaced

    async def take_warm_start(self, replaced: bytes | None) -> bytes | None:
        """Wait for the plan, if there is one that improves ``replaced``. Cancelling this leaves it running."""
        if (task := self._task) is None:
            return None
        if replaced != self._replaced:
            task.cancel()
        await asyncio.wait([task])
        is_current, self._task, self._replaced = replaced == self._replaced, None, None
        return task.result() if is_current and not (task.cancelled() or task.exception()) else None

    async def _finish_plan(
        self, plan: LatePlan, pool: ClusterScreeningPool, must_pause: Callable[[], bool]
    ) -> bytes | None:
        is_running = True

        def check_continuation() -> None:
            while is_running and (self.is_paused or must_pause()):
                time.sleep(_POLL_SECONDS)
            if not is_running:
                raise asyncio.CancelledError

        try:
            with closing(pool):
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    return await asyncio.to_thread(plan.finish, pool, check_continuation)
        finally:
            is_running = False
