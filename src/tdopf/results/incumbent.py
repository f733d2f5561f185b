"""Keeps the best converged dispatch of a case ready for publication while its solves continue."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic

from tdopf.results.case_executor import Result_co, Solution
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.pipeline import VerificationError

logger = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class Candidate(Generic[Result_co]):
    solve_index: int  # Of the case's solves.
    solution: Solution[Result_co]
    is_cut_short: bool  # Its case has a stop point.
    describe_case: Callable[[], Awaitable[Case]]  # With its stop point, and warnings that say what it lacks and why.
    result: Result_co | None = None  # Once it is verified.
    _warnings: tuple[str, ...] = ()  # Of the case of ``result``.

    async def verify_result(self) -> None:
        """Set ``result``, or replace it if the case has other warnings by now."""
        case = await self.describe_case()
        if not self.result or case.forecast.warnings != self._warnings:
            self.result, self._warnings = await self.solution.verify_result(case), case.forecast.warnings


def rank_result(summary: Mapping[str, Any], fewest_unsolved_count: int) -> tuple[int, bool, bool, float]:
    """A smaller value is better: security precedes the plan, and the plan precedes the cost.

    An outage without a power flow hides its excesses, so several more than another result has outweigh everything.
    """
    details = summary.get("security_details") or {}
    further_count = max(_count_unsolved_outages(summary) - fewest_unsolved_count - 1, 0)
    has_unpriced_excess = bool(details.get("unpriced_count"))
    cost = summary["objective"] + summary["penalty_cost"] + details.get("penalty_cost", 0.0)
    return further_count, has_unpriced_excess, not (has_unpriced_excess or summary["look_ahead_minutes"]), cost


def select_best_result(summaries: Sequence[Mapping[str, Any]]) -> int:
    """Return the index of the first of the best."""
    fewest_count = min(map(_count_unsolved_outages, summaries))
    return min(range(len(summaries)), key=lambda index: rank_result(summaries[index], fewest_count))


def _count_unsolved_outages(summary: Mapping[str, Any]) -> int:
    return int((summary.get("security_details") or {}).get("unsolved_count", 0))


class Incumbent(Generic[Result_co]):
    """A solve reports only its best solution so far, so its newest candidate replaces its others.

    A verification needs a screening, which is wasted if the case ends early. So none begins within the spare time.
    """

    def __init__(self, budget: TimeBudget) -> None:
        self._budget = budget
        self._unverified: dict[int, Candidate[Result_co]] = {}  # Both are by ``Candidate.solve_index``.
        self._verified: dict[int, Candidate[Result_co]] = {}
        self._has_result, self._verification = asyncio.Event(), asyncio.Lock()
        self._has_unverified, self._has_new_result = asyncio.Event(), asyncio.Event()

    @property
    def has_candidate(self) -> bool:
        return bool(self._unverified or self._verified)

    async def add_candidate(self, candidate: Candidate[Result_co], *, is_last: bool = False) -> bool:
        """Return False if a feeder has failed its check, as with a load on a jump that no search has confined yet.

        No later candidate of its solve replaces one that ``is_last``, so the case does not wait for its verification.
        """
        if any(result.check.violations for result in candidate.solution.solved.feeder_results):
            return False
        self._unverified[candidate.solve_index] = candidate
        self._has_unverified.set()
        if not (is_last or self._budget.has_spare_time()):
            await self.verify_candidates()
        return True

    async def verify_candidates(self) -> None:
        """Discard each that fails the release check. Any other error discards its candidate too, and is raised."""
        async with self._verification:
            while self._unverified:
                index = max(self._unverified)
                candidate = self._unverified[index]
                try:
                    await candidate.verify_result()
                    self._verified[index] = candidate
                    self._has_result.set()
                    self._has_new_result.set()
                except VerificationError as error:
                    logger.warning("an intermediate solution is discarded", extra={"error": str(error)})
                except Exception:
                    self._discard_unverified(candidate)
                    raise
                self._discard_unverified(candidate)

    def _discard_unverified(self, candidate: Candidate[Result_co]) -> None:
        if self._unverified.get(candidate.solve_index) is candidate:
            del self._unverified[candidate.solve_index]

    def get_best_candidate(self) -> Candidate[Result_co] | None:
        """Return the best of those that are verified."""
        summaries = {candidate: candidate.result.summary for candidate in self._verified.values() if candidate.result}
        return list(summaries)[select_best_result(list(summaries.values()))] if summaries else None

    async def wait_for_improvement(self, previous: Candidate[Result_co] | None) -> Candidate[Result_co]:
        """Return the best candidate, once that is not ``previous``."""
        while (best := self.get_best_candidate()) is previous or not best:
            self._has_new_result.clear()
            await self._has_new_result.wait()
        return best

    async def wait_for_cutoff(self) -> None:
        """Return when there is a verified candidate, and the case is preempted or has only the time to publish it."""
        budget = self._budget
        await budget.wait_until_or_preempted(budget.spare_end_time)
        verification = asyncio.create_task(self._verify_in_background())
        try:
            await budget.wait_until_or_preempted(budget.cutoff_time)
            await self._has_result.wait()
        finally:
            verification.cancel()

    async def _verify_in_background(self) -> None:
        """A fault of the cluster also reaches the running solve, which handles it."""
        while True:
            if not self._unverified:
                self._has_unverified.clear()
                await self._has_unverified.wait()
            try:
                await self.verify_candidates()
            except Exception:
                logger.warning("an intermediate solution could not be verified", exc_info=True)
