"""Times a case's phases, and reports its convergence to etcd off the iteration path."""

import asyncio
import math
import time
from contextlib import suppress

from tdopf.cluster.catalog.records import IterationRecord, Progress
from tdopf.cluster.coordinator.cases.owner import CaseOwner
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.transport.tasks import wait_for_event
from tdopf.cluster.transport.trace import record_span
from tdopf.solver.interface import IterationReport

FINISHED_PHASE = "finished"

_MAX_REPORTED_ITERATIONS = 500
_MEASURED_FIELDS = ("objective", "primal_residual", "dual_residual", "boundary_mismatch_pu", "step_length")


class ProgressTracker:
    def __init__(self, owner: CaseOwner, case_id: str) -> None:
        self._owner = owner
        self._case_id = case_id
        self._started = self._phase_started = time.monotonic()
        self.phase = "load"
        self._is_finished = asyncio.Event()
        self.phase_seconds: dict[str, float] = {}
        self.iterations: list[IterationRecord] = []

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self._started

    def get_progress(self) -> Progress:
        return Progress(self._case_id, self.phase, tuple(self.iterations[-_MAX_REPORTED_ITERATIONS:]))

    def start_phase(self, phase: str) -> None:
        record_span("phase", self._phase_started, phase=self.phase, case=self._case_id)
        now = time.monotonic()
        self.phase_seconds[self.phase] = self.phase_seconds.get(self.phase, 0.0) + now - self._phase_started
        self.phase, self._phase_started = phase, now

    def record_iteration(self, report: IterationReport) -> None:
        """Append ``report``; the solver thread calls this."""
        values = {name: float(getattr(report, name)) for name in _MEASURED_FIELDS}
        finite = {name: value if math.isfinite(value) else None for name, value in values.items()}
        elapsed_seconds = self.get_elapsed_seconds()
        self.iterations.append(
            IterationRecord(report.iteration, float(report.barrier), **finite, elapsed_seconds=elapsed_seconds)
        )

    def mark_finished(self) -> None:
        self.phase = FINISHED_PHASE
        self._is_finished.set()

    async def report_until_finished(self) -> None:
        while True:
            is_final_report = self._is_finished.is_set()
            with suppress(EtcdError):
                await self._owner.report_progress(self.get_progress())
            if is_final_report:
                return
            await wait_for_event(self._is_finished, self._owner.progress_interval_seconds)
