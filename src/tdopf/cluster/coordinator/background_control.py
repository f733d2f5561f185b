"""Pauses re-replication and storage repair for priority forecasts. See journal/machine-loss.md."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from tdopf.cluster.config.schema import Role
from tdopf.cluster.coordinator.replication.replicator import Replicator
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK
from tdopf.cluster.transport.tasks import wait_for_event

# Covers a solve at full scale that loses its leader.
_MAX_PAUSE_SECONDS = 8.0
_MIN_PAUSE_SECONDS = 1.0
# Each second of background work earns this much pause, so it gets a third of the time under any load.
_PAUSE_PER_RUNNING_SECOND = 2.0
_UPLOAD_TIMEOUT_SECONDS = 2.0  # Ends the pause for an upload that does not become a case.
_CALL_TIMEOUT_SECONDS = 1.0


class BackgroundControl:
    def __init__(self, context: ClusterContext) -> None:
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._replicators: set[Replicator] = set()
        self._has_priority_case = False
        self._upload_expected_until = 0.0
        self._is_paused = False
        self._is_changed = asyncio.Event()

    def expect_forecast(self) -> None:
        self._upload_expected_until = self._loop.time() + _UPLOAD_TIMEOUT_SECONDS
        self._is_changed.set()

    def set_priority_case(self, is_pending: bool) -> None:
        if is_pending and not self._has_priority_case:
            self._upload_expected_until = 0.0
        self._has_priority_case = is_pending
        self._is_changed.set()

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
        budget_seconds = _MAX_PAUSE_SECONDS
        while True:
            resumed_at = self._loop.time()
            await asyncio.sleep(max(_MIN_PAUSE_SECONDS - budget_seconds, 0.0) / _PAUSE_PER_RUNNING_SECOND)
            while not self._is_pause_needed():
                self._is_changed.clear()
                await self._is_changed.wait()
            paused_at = self._loop.time()
            earned_seconds = _PAUSE_PER_RUNNING_SECOND * (paused_at - resumed_at)
            budget_seconds = min(budget_seconds + earned_seconds, _MAX_PAUSE_SECONDS)
            await self._pause_while_needed(budget_seconds)
            budget_seconds -= self._loop.time() - paused_at

    def _is_pause_needed(self) -> bool:
        return self._has_priority_case or self._loop.time() < self._upload_expected_until

    async def _pause_while_needed(self, max_seconds: float) -> None:
        deadline, self._is_paused = self._loop.time() + max_seconds, True
        addresses = {node.address for node in self._context.config.get_nodes(Role.STORAGE)}
        for replicator in self._replicators:
            addresses.update(replicator.pause_assignments())
        for address in addresses:
            self._context.rpc.call(address, PAUSE_BACKGROUND_WORK, max_seconds, timeout=_CALL_TIMEOUT_SECONDS)
        while self._is_pause_needed() and self._loop.time() < deadline:
            self._is_changed.clear()
            wake_time = deadline if self._has_priority_case else min(deadline, self._upload_expected_until)
            await wait_for_event(self._is_changed, wake_time - self._loop.time())
        self._is_paused = False
        for replicator in self._replicators:
            replicator.resume_assignments()
        for address in addresses:
            self._context.rpc.call(address, PAUSE_BACKGROUND_WORK, 0.0, timeout=_CALL_TIMEOUT_SECONDS)
