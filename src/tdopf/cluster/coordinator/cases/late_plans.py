"""Finishes a plan after its forecast: the screening for the next plan's N-1 rows, or the rest of a plan that was late.

Without the warm start of a late plan, each later one would be late too.
"""

import asyncio
import logging

from tdopf.results.case_executor import LatePlan

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 900.0  # Plans wait for it, so one that hangs must end.


class LatePlanRunner:
    """Runs at most one plan of a grid. Its warm start is only in this process's memory."""

    def __init__(self) -> None:
        self.is_paused = False  # Set while a case's required work needs the processors.
        self._task: asyncio.Task[bytes | None] | None = None
        self._replaced: bytes | None = None

    @property
    def is_running(self) -> bool:
        return bool(self._task and not self._task.done())

    def start_plan(self, plan: LatePlan) -> None:
        self.cancel_plan()
        self._task, self._replaced = asyncio.create_task(_finish_plan(plan)), plan.replaced
        if running := plan.running:
            self._task.add_done_callback(lambda _: running.cancel())

    def cancel_plan(self) -> None:
        """End the plan's work, and forget its warm start."""
        if self._task:
            self._task.cancel()
        self._task = self._replaced = None

    async def take_warm_start(self, replaced: bytes | None) -> bytes | None:
        """Wait for the plan, if there is one that improves ``replaced``. Cancelling this leaves it running."""
        if replaced != self._replaced:
            self.cancel_plan()
        if (task := self._task) is None:
            return None
        await asyncio.wait([task])
        # It is kept, because a case that ends unpublished or starts again must not take it from the next one.
        return None if task.cancelled() else task.result()


async def _finish_plan(plan: LatePlan) -> bytes | None:
    try:
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            return await plan.finish()
    except Exception:
        logger.exception("a late plan has failed")
        return None
