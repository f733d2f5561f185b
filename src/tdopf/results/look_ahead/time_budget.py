"""How a case with advisory intervals divides the time until its deadline. Times count from the case's start."""

from dataclasses import dataclass
from math import inf

_PLAN_FRACTION = 0.4
_GRACE_FRACTION = 0.05  # For the plan to notice its limit, and to return a solution that it already has.
_FAILED_RUN_FRACTION = 0.6
_SOLVE_MARGIN_FACTOR = 2.0  # Times the expected duration of a binding solve.
_MAX_START_COUNT = 2  # If this many coordinators have not finished a case, its plan may be what ends them.


@dataclass(frozen=True, slots=True)
class TimeBudget:
    remaining_seconds: float = inf
    start_count: int = 0  # Of the case, before this start.

    def permits_plan(self) -> bool:
        return self.start_count < _MAX_START_COUNT

    def compute_plan_limit(self, solve_seconds: float) -> float:
        """Return when the plan must end, if a binding solve is expected to take ``solve_seconds``."""
        latest_seconds = self.remaining_seconds - _SOLVE_MARGIN_FACTOR * solve_seconds
        return max(min(_PLAN_FRACTION * self.remaining_seconds, latest_seconds), 0.0)

    def compute_plan_timeout(self, solve_seconds: float) -> float:
        """Return when to stop waiting for a plan that has not ended by itself."""
        return self.compute_plan_limit(solve_seconds) + _GRACE_FRACTION * self.remaining_seconds

    def permits_failed_run(self, elapsed_seconds: float) -> bool:
        """Return whether a binding solve with a plan may continue after one of its runs has failed."""
        return elapsed_seconds <= _FAILED_RUN_FRACTION * self.remaining_seconds

    def permits_solves(self, elapsed_seconds: float, solve_seconds: float) -> bool:
        return elapsed_seconds + _SOLVE_MARGIN_FACTOR * solve_seconds <= self.remaining_seconds
