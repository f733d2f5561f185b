"""When a case omits its required solve, and when it returns to that.

A *direct solve* is a whole solve that no required one precedes. The numbers are the same, so this only orders work.
See journal/decisions/direct-solve.md.
"""

import asyncio
import hashlib
from collections.abc import Callable
from math import inf, isnan

from tdopf.model.arrays import FloatArray
from tdopf.model.forecast import Forecast
from tdopf.results.case_executor import SolveStoppedError
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import IterationReport
from tdopf.solver.master.path import Outcome, SolvePath
from tdopf.solver.master.security import SCREENING

_LARGEST_LOAD_CHANGE = 0.05  # The sum of all buses' and feeders' changes, relative to the total load.
_STALL_ITERATION_COUNT = 40  # Without halving the lowest barrier. A run that converges does that every few iterations.
_RESERVE_FACTOR = 3.0  # Times the preceding solve's duration: what a stalled solve leaves to the required one,
_LARGEST_RESERVE_FRACTION = 1 / 3  # but at most this part of the budget.
# Until its first screening, a secured solve does the work of the required one. It leaves that the same multiple of this
# time, and these parts of the budget at least and at most.
_SECURED_RESERVE_RANGE = (0.1, 0.5)


def are_loads_similar(load_mw: FloatArray, previous_mw: FloatArray | None) -> bool:
    """After a larger step, the preceding solve's duration says nothing about this one's."""
    if previous_mw is None or previous_mw.shape != load_mw.shape:
        return False
    return bool(abs(load_mw - previous_mw).sum() <= _LARGEST_LOAD_CHANGE * abs(previous_mw).sum())


def compute_status_digest(forecast: Forecast) -> bytes:
    """Cover the binding interval's buses, branches, generators, DC lines, feeders and stated switch states.

    A trip or a return is the usual reason for a harder case, and need not change any load.
    """
    network, digest = forecast.transmission, hashlib.sha256(forecast.feeders.get_service_flags().tobytes())
    for elements in (network.buses, network.branches, network.generators, network.dc_lines):
        digest.update(elements.in_service.tobytes() if elements else b"")
    switches = [
        (index, row.element, bool(row.in_service))
        for index, rows in forecast.feeders.limit_rows.items()
        for row in rows
        if not isnan(row.in_service)
    ]
    digest.update(repr(sorted(switches)).encode())
    return digest.digest()


class DirectSolveMonitor:
    """Stops a direct solve that has no incumbent and is in trouble, while the required one can still replace it."""

    def __init__(self, budget: TimeBudget, previous_seconds: float, has_incumbent: Callable[[], bool]) -> None:
        """Call this on the event loop."""
        self._get_time, self._budget = asyncio.get_running_loop().time, budget
        self._start_time, self._unscreened_seconds = self._get_time(), 0.0
        reserve_seconds = min(_RESERVE_FACTOR * previous_seconds, _LARGEST_RESERVE_FRACTION * budget.seconds)
        self._stall_times = budget.cutoff_time - reserve_seconds, budget.start_time + budget.seconds - previous_seconds
        self._lowest_barrier, self._stall_count, self._has_incumbent = inf, 0, has_incumbent

    def check_progress(self, report: IterationReport, path: SolvePath) -> None:
        """Raise ``SolveStoppedError`` after an early failed run, in a late stall, or in late N-1 corrections."""
        self._stall_count += 1
        if report.barrier <= self._lowest_barrier / 2:
            self._lowest_barrier, self._stall_count = report.barrier, 0
        if self._has_incumbent():
            return
        time, (earliest_time, latest_time) = self._get_time(), self._stall_times
        if time < self._budget.spare_end_time and any(entry.outcome == Outcome.FAILED for entry in path.entries):
            raise SolveStoppedError  # A long diagnosis would follow.
        if any(entry.stage == SCREENING for entry in path.entries):
            self._unscreened_seconds = self._unscreened_seconds or time - self._start_time
            if self._is_required_solve_due(time):
                raise SolveStoppedError
        if earliest_time <= time <= latest_time and self._stall_count >= _STALL_ITERATION_COUNT:
            raise SolveStoppedError

    def _is_required_solve_due(self, time: float) -> bool:
        budget, (smallest, largest) = self._budget, _SECURED_RESERVE_RANGE
        reserve_seconds = max(_RESERVE_FACTOR * self._unscreened_seconds, smallest * budget.seconds)
        earliest_time = min(budget.cutoff_time - min(reserve_seconds, largest * budget.seconds), self._stall_times[0])
        return earliest_time <= time <= budget.start_time + budget.seconds - self._unscreened_seconds
