"""Pauses re-replication and storage repair for priority forecasts. See journal/decisions/machine-loss.md."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS, PAUSE_PER_RUNNING_SECOND, PriorityControl
from tdopf.cluster.config.schema import Role
from tdopf.cluster.coordinator.replication.replicator import Replicator
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK

_MIN_PAUSE_SECONDS = 1.0
_CALL_TIMEOUT_SECONDS = 1.0


class BackgroundControl:
    def __init__(self, context: ClusterContext, priority: PriorityControl) -> None:
        self._priority = priority
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._replicators: set[Replicator] = set()
        self._is_paused = False

    @contextmanager
    def control_replicator(self, replicator: Replicator) -> Iterator[None]:
        self._replicators.add(replicator)
        if self._is_paused:
            replicator.pause_assignments()
        try:
            yield
        finally:
            self._replicators.remove(replicator)

    async def pause_for_forecasts(self) -> None:
        """Run until cancelled."""
        budget_seconds = MAX_PAUSE_SECONDS
        while True:
            resumed_at = self._loop.time()
            await asyncio.sleep(max(_MIN_PAUSE_SECONDS - budget_seconds, 0.0) / PAUSE_PER_RUNNING_SECOND)
            await self._priority.wait_until_active()
            paused_at = self._loop.time()
            earned_seconds = PAUSE_PER_RUNNING_SECOND * (paused_at - resumed_at)
            budget_seconds = min(budget_seconds + earned_seconds, MAX_PAUSE_SECONDS)
            await self._pause_while_needed(budget_seconds)
            budget_seconds -= self._loop.time() - paused_at

    async def _pause_while_needed(self, max_seconds: float) -> None:
        self._is_paused = True
        addresses = {node.address for node in self._context.config.get_nodes(Role.STORAGE)}
        for replicator in self._replicators:
            addresses.update(replicator.pause_assignments())
        for address in addresses:
            self._context.rpc.call(address, PAUSE_BACKGROUND_WORK, max_seconds, timeout=_CALL_TIMEOUT_SECONDS)
        await self._priority.wait_for_forecasts(max_seconds)
        self._is_paused = False
        for replicator in self._replicators:
            replicator.resume_assignments()
        for address in addresses:
            self._context.rpc.call(address, PAUSE_BACKGROUND_WORK, 0.0, timeout=_CALL_TIMEOUT_SECONDS)
