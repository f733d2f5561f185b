"""When a case omits its required solve, and when it returns to that.

A *direct solve* is a whole solve that no required one precedes. The numbers are the same, so this only orders work.
See journal/decisions/direct-solve.md.
"""

import asyncio
from math import inf

from tdopf.model.arrays import FloatArray
from tdopf.results.case_executor import SolveStoppedError
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import IterationReport
from tdopf.solver.master.path import Outcome, SolvePath

_LARGEST_LOAD_CHANGE = 0.05  # The sum of all buses' and feeders' changes, relative to the total load.
_STALL_ITERATION_COUNT = 40  # Without a new lowest barrier. A run that converges reaches one every few iterations.
_RESERVE_FACTOR = 3.0  # Times the preceding solve's duration: what a stalled solve leaves to the required one,
_LARGEST_RESERVE_FRACTION = 1 / 3  # but at most this part of the budget.


def are_loads_similar(load_mw: FloatArray, previous_mw: FloatArray | None) -> bool:
    """After a larger step, the preceding solve's duration says nothing about this one's."""
    if previous_mw is None or previous_mw.shape != load_mw.shape:
        return False
    return bool(abs(load_mw - previous_mw).sum() <= _LARGEST_LOAD_CHANGE * abs(previous_mw).sum())


class DirectSolveMonitor:
    """Stops a direct solve that is in trouble, as long as the required one can still replace it."""

    def __init__(self, budget: TimeBudget, previous_seconds: float) -> None:
        """Call this on the event loop."""
        self._get_time, self._spare_end_time = asyncio.get_running_loop().time, budget.spare_end_time
        reserve_seconds = min(_RESERVE_FACTOR * previous_seconds, _LARGEST_RESERVE_FRACTION * budget.seconds)
        self._stall_times = budget.cutoff_time - reserve_seconds, budget.start_time + budget.seconds - previous_seconds
        self._lowest_barrier, self._stall_count = inf, 0

    def check_progress(self, report: IterationReport, path: SolvePath) -> None:
        """Raise ``SolveStoppedError`` after an early failed run, which a long diagnosis follows, or in a late stall."""
        self._stall_count = 0 if report.barrier < self._lowest_barrier else self._stall_count + 1
        self._lowest_barrier = min(self._lowest_barrier, report.barrier)
        if path.solution_count:
            return
        time, (earliest_time, latest_time) = self._get_time(), self._stall_times
        if time < self._spare_end_time and any(entry.outcome == Outcome.FAILED for entry in path.entries):
            raise SolveStoppedError
        if earliest_time <= time <= latest_time and self._stall_count >= _STALL_ITERATION_COUNT:
            raise SolveStoppedError
