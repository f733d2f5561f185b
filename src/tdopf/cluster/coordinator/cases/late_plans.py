"""Finishes a plan that was late for its forecast. Without its warm start, each later plan would be late too."""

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

    def start_plan(
        self, background: BackgroundTasks, plan: LatePlan, pool: ClusterScreeningPool, must_pause: Callable[[], bool]
    ) -> None:
        """``pool`` is closed afterwards. Any thread may call ``must_pause``."""
        self._task = background.start(self._finish_plan(plan, pool, must_pause))

    async def take_warm_start(self) -> bytes | None:
        """Wait for the plan, if there is one. Cancelling this leaves it running."""
        if (task := self._task) is None:
            return None
        await asyncio.wait([task])
        self._task = None
        return None if task.cancelled() or task.exception() else task.result()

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
                return await asyncio.wait_for(asyncio.to_thread(plan, pool, check_continuation), _TIMEOUT_SECONDS)
        finally:
            is_running = False
