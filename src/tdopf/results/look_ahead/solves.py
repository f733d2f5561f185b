"""The solves of one case's binding interval, and the candidates that they give. ``policy.py`` orders them."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import count
from math import inf
from typing import Generic

from tdopf.formats.forecast.plan_rows import StopPoint, add_stop_point, read_stop_point
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.results.case_executor import CaseExecutor, Result_co, SolvePoint, SolveStoppedError
from tdopf.results.incumbent import Candidate, Incumbent
from tdopf.results.lifecycle import Case, ProgressObserver
from tdopf.results.look_ahead.planner import Planner
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import ConvergenceError, MasterResult, SolveError
from tdopf.solver.options import DEFAULT_OPTIONS

FALLBACK_WARNING = "the case is solved without its look-ahead plan"
STOP_WARNING = "the solve was cut short, so this verified result may cost more or be less secure than a complete one"
_LATE_PLAN_REASON = "the deadline left no time for the plan and a solve with it"
_LATE_SOLVE_REASON = "its deadline left no time for the rest"
_REPLAY_REASON = "its initial state records that"
_CONTINUATION_FRACTION = 0.25  # Of a calibration's time until its first solution: the least that a solve from it needs.


class NoTimeError(SolveError):
    """Less time is left than this case has needed for such a solve."""


class CaseSolves(Generic[Result_co]):
    """No two of its coroutines may overlap."""

    def __init__(self, executor: CaseExecutor[Result_co], planner: Planner, budget: TimeBudget) -> None:
        self._executor, self._planner, self._case, self._budget = executor, planner, planner.case, budget
        self.incumbent: Incumbent[Result_co] = Incumbent(budget)
        # Why a result would lack its plan, and the end of its solve.
        self.plan_reason = _REPLAY_REASON if self._case.plan_terms else _LATE_PLAN_REASON
        self.stop_reason = _LATE_SOLVE_REASON
        self.has_required_solve = self.is_required_solve_stopped = False
        self.first_solution: SolvedCase | None = None  # Of the required solve, wherever that stops.
        self.calibration: MasterResult | None = None  # Its solution from which the solves with terms continue.
        # How long it has taken until its first solution and its last one, and the last whole solve until its first.
        self._first_solution_seconds = self._last_solution_seconds = self._whole_solution_seconds = 0.0
        self._solve_indices = count()
        self._unplanned: Candidate[Result_co] | SolveError | None = None  # The end of the whole solve without a plan.

    def get_first_solution_seconds(self) -> float:
        """Return that of the last whole solve. It is infinite without such a solution, and without a deadline."""
        return self._whole_solution_seconds or inf

    def estimate_planned_seconds(self) -> float:
        """Return the least time in which a solve with the plan's terms can be expected to have a solution."""
        return self._first_solution_seconds * (_CONTINUATION_FRACTION if self.calibration else 1.0)

    async def solve_required(
        self,
        *,
        has_plan: bool,
        is_calibration: bool = False,
        previous_seconds: float = inf,
        start_plan: Callable[[], Awaitable[bool]] | None = None,
        observe_progress: ProgressObserver | None = None,
    ) -> None:
        """Stop at the first solution if another solve follows and there is spare time; otherwise solve to the end.

        If it continues, it calls ``start_plan``, which may reduce the feeders, and returns False if that has failed.
        ``previous_seconds`` is ``PlanState.first_solution_seconds``.
        """
        case, budget, solve_index = self._case, self._budget, next(self._solve_indices)
        start_seconds = budget.get_elapsed_seconds()

        def has_time_to_stop(point: SolvePoint[Result_co]) -> bool:
            """A large network has no time to find its N-1 rows twice, so its solve with the plan finds them."""
            if has_plan and len(case.forecast.transmission.buses.number) > DEFAULT_OPTIONS.security.exact_bus_limit:
                if is_calibration:
                    return budget.permits_stopped_calibration()
                return budget.permits_whole_solve(previous_seconds)
            return budget.has_spare_time() and (
                not point.has_deferred_screening or budget.permits_unsecured_incumbent()
            )

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            self.has_required_solve = True
            self._last_solution_seconds = budget.get_elapsed_seconds() - start_seconds
            self._first_solution_seconds = self._first_solution_seconds or self._last_solution_seconds
            is_end, is_followed = not point.number, has_plan or point.has_deferred_screening
            if not (is_end or point.precedes_run or case.screening):
                return False  # The same solution is reported again at once.
            may_stop = is_followed and not is_end and has_time_to_stop(point)
            is_candidate = budget.is_limited and (may_stop or point.precedes_run or (is_end and is_followed))
            if not (is_end or is_candidate or (is_calibration and not self.first_solution)):
                return False
            candidate = await self._create_candidate(case, solve_index, point)
            self.first_solution = self.first_solution or candidate.solution.solved
            if is_calibration:
                self.calibration = self.first_solution.master
            if not candidate.is_cut_short:
                self._unplanned = candidate
            if is_end and not is_followed:
                await candidate.verify_result()  # This overlaps the workers' storage of their parts.
            elif is_candidate:
                may_stop &= await self.incumbent.add_candidate(candidate, is_last=may_stop)
            if start_plan and is_candidate and not (may_stop or is_end):
                may_stop = not await start_plan()  # A feeder whose reduction has failed has lost its iterate.
            self.is_required_solve_stopped = may_stop
            return may_stop

        try:
            await self._executor.solve_case(
                case,
                observe_point,
                defers_screening=True,
                permits_reduction=start_plan is not None,
                observe_progress=observe_progress,
            )
        except ConvergenceError as error:
            self.has_required_solve = True
            if not case.screening:  # With early screenings, the runs would differ.
                self._unplanned = error

    async def solve_unplanned(self) -> Candidate[Result_co]:
        """Return the end of the whole solve without a plan, or raise its error. It is solved at most once."""
        if not self._unplanned:
            case = self._case
            try:  # Only N-1 passes are worth another start than that of the case without advisory rows.
                self._unplanned = await self.solve_whole(
                    replace(case, calibration=self.calibration) if case.screening and self.calibration else case
                )
            except SolveError as error:
                self._unplanned = error
        if isinstance(self._unplanned, SolveError):
            raise self._unplanned
        return self._unplanned

    async def solve_whole(
        self,
        case: Case,
        revise: Callable[[SolvedCase], object] = lambda _: None,
        observe_progress: ProgressObserver | None = None,
        *,
        is_comparison: bool = False,
    ) -> Candidate[Result_co]:
        """Return the end of the solve. A solution for which ``revise`` has other terms is not verified.

        A comparison ends at its first solution if that has other terms. Raise ``SolveStoppedError`` if
        ``observe_progress`` does.
        """
        budget, solve_index = self._budget, next(self._solve_indices)
        # Any solution with a plan is a gain. Without one, only a solution beyond those of the required solve is.
        expected_seconds = (
            self.estimate_planned_seconds() if case.plan_terms or case.calibration else self._last_solution_seconds
        )
        if self.incumbent.has_candidate and budget.get_seconds_until(budget.cutoff_time) < expected_seconds:
            raise NoTimeError(_LATE_SOLVE_REASON)
        start_seconds, self._whole_solution_seconds = budget.get_elapsed_seconds(), 0.0

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            self._whole_solution_seconds = self._whole_solution_seconds or budget.get_elapsed_seconds() - start_seconds
            if not point.number:
                candidates.append(candidate := await self._create_candidate(case, solve_index, point))
                if not revise(candidate.solution.solved):
                    await candidate.verify_result()
            elif point.number == 1 and is_comparison:
                candidate = await self._create_candidate(case, solve_index, point)
                candidates.extend([candidate] if revise(candidate.solution.solved) else [])
            elif point.precedes_run and budget.is_limited:
                candidate = await self._create_candidate(case, solve_index, point)
                if not revise(candidate.solution.solved):
                    await self.incumbent.add_candidate(candidate)
            return bool(candidates)

        candidates: list[Candidate[Result_co]] = []
        await self._executor.solve_case(case, observe_point, defers_screening=False, observe_progress=observe_progress)
        if not candidates:
            raise SolveStoppedError
        return candidates[0]

    async def keep_suspected_solution(self, case: Case, candidate: Candidate[Result_co]) -> None:
        """Make it the incumbent. Its result says that it was cut short, because the comparison would not have ended."""
        describe = partial(self._describe_case, case, StopPoint())
        kept = Candidate(candidate.solve_index, candidate.solution, True, describe)
        await self.incumbent.add_candidate(kept, is_last=True)

    async def repeat_calibration(self) -> None:
        """Give a replay the start that its original had under the same conditions."""

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            self._case = replace(self._case, calibration=(await point.capture_solution()).solved.master)
            return True

        stop, terms = await self._executor.compute(partial(_read_stop_point, self._case)), self._case.plan_terms
        if (stop and stop.defers_screening) or not (self._case.screening or (terms and terms.look_ahead_minutes)):
            return
        case = await self._executor.compute(self._planner.create_case_without_terms)
        with suppress(ConvergenceError):
            await self._executor.solve_case(case, observe_point, defers_screening=True)

    async def repeat_stopped_solve(self) -> Candidate[Result_co] | None:
        """Return the verified result of a replay, unless its initial state has no stop point."""
        if not (stop := await self._executor.compute(partial(_read_stop_point, self._case))):
            return None

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            if point.number in (stop.solution_number, None):
                candidates.append(await self._create_candidate(self._case, 0, point))
            return bool(candidates)

        candidates: list[Candidate[Result_co]] = []
        self.stop_reason = _REPLAY_REASON
        # The warm start of a later result has N-1 rows that a plain start did not have.
        await self._executor.solve_case(
            self._case, observe_point, defers_screening=stop.defers_screening, is_cold=stop.has_plain_start
        )
        await candidates[0].verify_result()
        return candidates[0]

    async def _create_candidate(
        self, case: Case, solve_index: int, point: SolvePoint[Result_co]
    ) -> Candidate[Result_co]:
        solution = await point.capture_solution()
        stop = StopPoint(point.number, point.has_deferred_screening, solution.solved.master.has_plain_start)
        is_cut_short = any(stop)
        describe = partial(self._describe_case, case, stop if is_cut_short else None)
        return Candidate(solve_index, solution, is_cut_short, describe)

    async def _describe_case(self, case: Case, stop: StopPoint | None) -> Case:
        """Return ``case`` with warnings about what its result lacks, and the initial state that repeats it."""
        warnings = []
        if self._planner.forecast.advisory and not (case.plan_terms and case.plan_terms.look_ahead_minutes):
            warnings.append(f"{FALLBACK_WARNING}: {self.plan_reason}")
        if stop:
            warnings.append(f"{STOP_WARNING}: {self.stop_reason}")
        if not warnings:
            return case

        def encode_initial_state() -> bytes | None:
            table = (case if case.plan_terms else self._planner.create_unplanned_case()).initial_state
            if table and stop and not (self._case.plan_terms and stop == _read_stop_point(case)):
                return encode_table(add_stop_point(decode_table(table), stop))
            return table

        forecast = replace(case.forecast, warnings=(*case.forecast.warnings, *warnings))
        return replace(case, forecast=forecast, initial_state=await self._executor.compute(encode_initial_state))


def _read_stop_point(case: Case) -> StopPoint | None:
    return read_stop_point(decode_table(case.initial_state)) if case.initial_state else None
