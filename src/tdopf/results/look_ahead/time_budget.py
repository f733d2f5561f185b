"""The one time budget of a case. It decides where work stops, and never changes a number.

See journal/decisions/one-deadline.md.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

_RETURN_CHECK_FRACTION = 0.1
_UNSECURED_FRACTION = 0.1  # A whole solve that must find its N-1 limits can take eight times the required one's time.
_SPARE_FRACTION = 0.25
_HEAD_START_FRACTION = 0.1
_CALIBRATION_FRACTION = 0.5
_SOLVE_MARGIN = 1.25  # Times the preceding case's whole solve.
_DIRECT_SOLVE_FRACTION = 1 / 3  # A direct solve needs a preceding one that has taken at most this.
_PLAN_FRACTION = 0.4  # Of the time that is left when a plan begins.
_COMMIT_FRACTION = 0.05
_COMMIT_SECONDS_RANGE = (0.5, 5.0)  # The incumbent is stored already, so only its manifest and its commit remain.
_MAX_START_COUNT = 2  # If this many coordinators have not finished a case, its plan may be what ends them.


@dataclass(frozen=True, slots=True)
class TimeBudget:
    """Times are those of the event loop. Without a deadline they are infinite, and no loop is needed."""

    start_time: float = 0.0
    seconds: float = inf  # From ``start_time`` until the deadline.
    start_count: int = 0  # Of the case, before this start.
    # Once it is set, another case needs the time, so the incumbent is published as soon as there is one.
    preemption: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_limited(self) -> bool:
        return self.seconds < inf

    @property
    def return_check_end_time(self) -> float:
        """Until then contributed limits and positions are checked against the next interval."""
        return self.start_time + _RETURN_CHECK_FRACTION * self.seconds

    @property
    def head_start_end_time(self) -> float:
        """Until then the required solve waits for a plan whose direct solve would replace it."""
        return self.start_time + _HEAD_START_FRACTION * self.seconds

    @property
    def spare_end_time(self) -> float:
        """Until then the case aims at its whole result. Afterwards it verifies and secures what it has first."""
        return self.start_time + _SPARE_FRACTION * self.seconds

    @property
    def cutoff_time(self) -> float:
        """From then on the incumbent is published as soon as there is one."""
        return self.start_time + self.seconds - self._commit_seconds

    @property
    def _commit_seconds(self) -> float:
        shortest, longest = _COMMIT_SECONDS_RANGE
        return min(max(_COMMIT_FRACTION * self.seconds, shortest), longest)

    def permits_plan(self) -> bool:
        return self.start_count < _MAX_START_COUNT

    def permits_direct_solve(self, previous_seconds: float) -> bool:
        """``previous_seconds`` is the time that the preceding case's solve took until its first solution."""
        return self.is_limited and previous_seconds <= _DIRECT_SOLVE_FRACTION * self.seconds and self.has_spare_time()

    def get_elapsed_seconds(self) -> float:
        return asyncio.get_running_loop().time() - self.start_time if self.is_limited else 0.0

    def get_seconds_until(self, time: float) -> float:
        return time - self.start_time - self.get_elapsed_seconds()

    def compute_plan_end_time(self) -> float:
        """Return until when a plan that begins now is awaited.

        A result that waits is lost with its leader, and its warm starts have no copies. So it does not wait to the end.
        """
        if not self.is_limited:
            return inf
        elapsed_seconds = self.get_elapsed_seconds()
        return self.start_time + elapsed_seconds + _PLAN_FRACTION * (self.seconds - elapsed_seconds)

    def permits_unsecured_incumbent(self) -> bool:
        """Return whether a required solve may stop although its N-1 limits are missing or inaccurate."""
        return self.get_seconds_until(self.start_time + _UNSECURED_FRACTION * self.seconds) > 0

    def permits_stopped_calibration(self) -> bool:
        """Return whether a calibration may leave its N-1 passes to the solve that continues from it with the plan."""
        end_time = self.start_time + _CALIBRATION_FRACTION * self.seconds
        return self.get_seconds_until(end_time) > 0 and not self.preemption.is_set()

    def permits_whole_solve(self, previous_seconds: float) -> bool:
        """Return whether there is spare time, or the time in which the preceding case's whole solve had a solution."""
        has_time = self.get_seconds_until(self.cutoff_time) > _SOLVE_MARGIN * previous_seconds
        return self.has_spare_time() or (has_time and not self.preemption.is_set())

    def compute_idle_end_time(self) -> float:
        """Return until when the workers stay idle for a plan that begins now."""
        return max(self.spare_end_time, self.head_start_end_time + self.get_elapsed_seconds())

    def has_spare_time(self) -> bool:
        return self.get_seconds_until(self.spare_end_time) > 0 and not self.preemption.is_set()

    async def wait_for_last_chance(self) -> None:
        """Return shortly after the cutoff or the preemption, when an incumbent of this start would have been stored."""
        await self.wait_until_or_preempted(self.cutoff_time)
        await asyncio.sleep(self._commit_seconds / 4)

    async def wait_until_or_preempted(self, time: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.preemption.wait(), self.get_seconds_until(time))


def compute_queue_timeout(deadline_seconds: float) -> float:
    """Return for how long a case with that deadline waits for the optional work of the one before it."""
    return _SPARE_FRACTION * deadline_seconds
