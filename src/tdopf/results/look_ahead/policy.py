"""The order of a case's work under its one deadline: no option costs an interval.

1. The *required solve* has no plan, and converges before it screens an outage. Its solution is the first incumbent.
   If the case has no further work, this is its only solve. Without a deadline, it runs only to calibrate the feeders.
   A case that resembles a quick preceding one omits it, unless later work gets into trouble; see ``direct_solve.py``.
2. The feeders are reduced, and the plan is solved, beside whatever remains to be solved without it.
3. The *whole solve* has the plan's terms, and screens as early as it likes. It starts from the last published result,
   so its numbers do not depend on how far the other solves have come. After a calibration, it starts from that.
4. After publication, a late plan is finished, and a large secured one is screened for the N-1 rows of the next one.

At the cutoff, or after a failure of optional work, the incumbent is published. See journal/decisions/one-deadline.md.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import compress, count
from math import inf
from typing import Generic

from tdopf.formats.forecast.initial_state import InitialState, replace_island_rows, replace_plan_rows
from tdopf.formats.forecast.plan_rows import StopPoint, add_stop_point, read_stop_point
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast
from tdopf.model.unbalanced_islands import list_infeasible_island_buses
from tdopf.results.case_executor import CaseExecutor, Result_co, SolvePoint, SolveStoppedError
from tdopf.results.incumbent import Candidate, Incumbent
from tdopf.results.lifecycle import Case, CaseIdentity, ProgressObserver, create_case
from tdopf.results.look_ahead.acceptance import is_suspicion_refuted, revise_terms
from tdopf.results.look_ahead.direct_solve import DirectSolveMonitor
from tdopf.results.look_ahead.plan_job import PlanJob, PlanState
from tdopf.results.look_ahead.planner import AppliedPlan, Planner, compute_inputs_digest
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.pipeline import VerificationError
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import ConvergenceError, InfeasibleError, IterationReport, MasterResult, SolveError
from tdopf.solver.master.path import SolvePath
from tdopf.solver.options import DEFAULT_OPTIONS

logger = logging.getLogger(__name__)

FALLBACK_WARNING = "the case is solved without its look-ahead plan"
STOP_WARNING = "the solve was cut short, so this verified result may cost more or be less secure than a complete one"
PLAN_ERROR_MESSAGE = "internal error in a plan"
_LATE_PLAN_REASON = "the deadline left no time for the plan and a solve with it"
_LATE_SOLVE_REASON = "its deadline left no time for the rest"
_REPLAY_REASON = "its initial state records that"
_CONTINUATION_FRACTION = 0.25  # Of a calibration's time until its first solution.


@dataclass(frozen=True, slots=True)
class CaseOutcome(Generic[Result_co]):
    result: Result_co
    plan_state: PlanState | None
    has_plan_fallback: bool  # The forecast has advisory intervals, but the result has no plan.
    is_cut_short: bool  # The result has a ``StopPoint``.
    has_plan_error: bool  # A defect, and not the case's data or its deadline, has cost it its plan.


class _NoTimeError(SolveError):
    """Less time is left than this case has needed for such a solve."""


class _RequiredSolveError(Exception):
    """Carries the ``error`` of a required solve past the handlers that would blame the plan for it."""

    def __init__(self, error: Exception) -> None:
        super().__init__(error)
        self.error = error


async def execute_case(
    executor: CaseExecutor[Result_co],
    index: GridIndex,
    forecast: Forecast,
    state: InitialState | None,
    identity: CaseIdentity,
    previous: PlanState | None,
    budget: TimeBudget,
    check_islanded_feeders: Callable[[frozenset[str]], Awaitable[None]] | None = None,
) -> CaseOutcome[Result_co]:
    """Return the result to publish, or raise the error of the case without a plan.

    A ``state`` that has the plan of this very model and forecast is a replay's, and is not planned again.
    After a verdict on an island with feeders, the case is solved without that island, and its state records that.
    ``check_islanded_feeders`` gets the names of the feeders that this disconnects, and may raise to prevent it.
    """
    if state and state.plan and state.plan.inputs_digest != compute_inputs_digest(identity):
        state = await executor.compute(partial(replace_plan_rows, index, state, None))
    bus_numbers: list[int] = []
    connected_names = frozenset[str]()
    while True:
        if bus_numbers or (state and state.infeasible_bus_numbers):
            state = await executor.compute(partial(replace_island_rows, index, state, bus_numbers))
        case = await executor.compute(partial(create_case, index.header, forecast, state, identity))
        names = frozenset(compress(index.header.feeder_names, case.forecast.feeders.get_service_flags().tolist()))
        if check_islanded_feeders and connected_names - names:
            await check_islanded_feeders(connected_names - names)
        try:
            return await _CaseWork(executor, Planner(index, forecast, state, case), previous, budget).find_outcome()
        except InfeasibleError as error:
            found = list_infeasible_island_buses(case.forecast, index.header, error.violations)
            if set(found) <= set(bus_numbers):
                raise
            bus_numbers, connected_names = sorted({*bus_numbers, *found}), names


class _CaseWork(Generic[Result_co]):
    def __init__(
        self, executor: CaseExecutor[Result_co], planner: Planner, previous: PlanState | None, budget: TimeBudget
    ) -> None:
        self._executor, self._planner, self._case, self._budget = executor, planner, planner.case, budget
        self._incumbent: Incumbent[Result_co] = Incumbent(budget)
        self._solve_indices, self._previous = count(), previous or PlanState()
        self._plan_job: PlanJob | None = None  # Unless the case has no advisory intervals, or has its terms already.
        self._plan_reason, self._stop_reason = _LATE_PLAN_REASON, _LATE_SOLVE_REASON
        if self._case.plan_terms:
            self._plan_reason = _REPLAY_REASON
        elif planner.forecast.advisory:
            self._plan_job = PlanJob(executor, planner, self._previous)
        self._active_job = self._plan_job  # None once the plan is dropped.
        self._plan_end_time: float | None = None  # Until when the plan is awaited. None before its start.
        self._has_plan_error = False
        self._has_required_solve = self._is_required_solve_stopped = False
        self._first_solution: SolvedCase | None = None  # Of the required solve, wherever that stops.
        self._calibration: MasterResult | None = None  # The solution from which the whole solve continues.
        # How long the required solve has taken until its first solution, and until its last one.
        self._first_solution_seconds = self._last_solution_seconds = 0.0
        self._whole_solution_seconds = 0.0  # The same for the first solution of the last whole solve.
        self._unplanned: Candidate[Result_co] | SolveError | None = None  # The end of the whole solve without a plan.

    async def find_outcome(self) -> CaseOutcome[Result_co]:
        job = self._plan_job
        try:
            candidate = await (self._solve_until_cutoff() if self._budget.is_limited else self._solve_and_verify())
            seconds = self._whole_solution_seconds or self._first_solution_seconds or inf
            plan_state = await job.conclude_plan(candidate.solution.solved, seconds) if job else None
        except BaseException:
            if job:
                job.cancel_plan()
            raise
        assert candidate.result
        lacks_plan = bool(self._planner.forecast.advisory) and not candidate.result.summary["look_ahead_minutes"]
        return CaseOutcome(candidate.result, plan_state, lacks_plan, candidate.is_cut_short, self._has_plan_error)

    async def _solve_until_cutoff(self) -> Candidate[Result_co]:
        solving, cutoff = map(asyncio.create_task, (self._solve_or_fall_back(), self._incumbent.wait_for_cutoff()))
        try:
            await asyncio.wait([solving, cutoff], return_when=asyncio.FIRST_COMPLETED)
        finally:
            is_solved = solving.done()
            await _cancel_tasks(solving, cutoff)
        candidate = solving.result() if is_solved else self._incumbent.get_best_candidate()
        assert candidate
        return candidate

    async def _solve_or_fall_back(self) -> Candidate[Result_co]:
        """Return the whole result or, if that has failed, the incumbent."""
        try:
            return await self._solve_and_verify()
        except Exception as error:
            # Another start can still reach the whole result.
            if not isinstance(error, SolveError) and self._budget.has_spare_time():
                raise
            if not isinstance(error, _NoTimeError):
                logger.warning("a solve has failed", extra={"grid": self._case.header.name, "error": repr(error)})
                self._stop_reason = str(error) if isinstance(error, SolveError) else repr(error)
            await self._incumbent.verify_candidates()
            if not (candidate := self._incumbent.get_best_candidate()):
                raise
        await candidate.verify_result()  # With the reasons that are known by now.
        return candidate

    async def _solve_and_verify(self) -> Candidate[Result_co]:
        """Return the result that the case has without a deadline, or the one without its plan."""
        case, budget = self._case, self._budget
        if case.plan_terms:
            if case.plan_terms.look_ahead_minutes and self._previous.lacks_calibration(case):
                await self._repeat_calibration()
            if stop := await self._executor.compute(partial(_read_stop_point, case)):
                return await self._repeat_stopped_solve(stop)
        if self._active_job and not budget.permits_plan():
            self._active_job, self._plan_reason = None, f"the case was interrupted {budget.start_count} times"
        if job := self._active_job:
            if self._previous.lacks_calibration(case):
                await self._solve_required(is_calibration=True)
            elif budget.permits_direct_solve(self._previous.first_solution_seconds):
                await self._prepare_direct_solve(job)
            elif budget.is_limited:
                await self._solve_required()
            await self._start_plan()
        if self._active_job and (planned := await self._try_plan(self._active_job)):
            return planned
        if budget.is_limited and not self._has_required_solve:
            await self._solve_required()
        unplanned = await self._solve_unplanned()
        await unplanned.verify_result()  # With the reason for which it has no plan.
        return unplanned

    async def _repeat_calibration(self) -> None:
        """Give a replay the start that its original had under the same conditions."""

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            if is_final := _ends_calibration(case, point):
                self._case = replace(self._case, calibration=(await point.capture_solution()).solved.master)
            return is_final

        case = await self._executor.compute(self._planner.create_case_without_terms)
        with suppress(ConvergenceError):
            await self._executor.solve_case(case, observe_point, defers_screening=True)

    async def _repeat_stopped_solve(self, stop: StopPoint) -> Candidate[Result_co]:
        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            if point.number in (stop.solution_number, None):
                candidates.append(await self._create_candidate(self._case, 0, point))
            return bool(candidates)

        candidates: list[Candidate[Result_co]] = []
        self._stop_reason = _REPLAY_REASON
        # The warm start of a later result has N-1 rows that a plain start did not have.
        await self._executor.solve_case(
            self._case, observe_point, defers_screening=stop.defers_screening, is_cold=stop.has_plain_start
        )
        await candidates[0].verify_result()
        return candidates[0]

    async def _prepare_direct_solve(self, job: PlanJob) -> None:
        """Start the plan. If it is slow, the required solve runs beside it, and yields to it within the spare time."""
        budget, get_time = self._budget, asyncio.get_running_loop().time
        await self._start_plan()
        if not (self._active_job and job.has_similar_loads):
            return await self._solve_required()

        def stop_for_plan(_report: IterationReport, path: SolvePath) -> None:
            if job.is_ready and not path.solution_count and get_time() < budget.spare_end_time:
                raise SolveStoppedError

        if not await job.wait_for_end(budget.get_seconds_until(budget.head_start_end_time)):
            await self._solve_required(observe_progress=stop_for_plan)

    async def _solve_required(
        self, *, is_calibration: bool = False, observe_progress: ProgressObserver | None = None
    ) -> None:
        """Stop at the first solution if another solve follows and there is spare time; otherwise solve to the end.

        It does not stop before the end of a calibration. A solve that continues starts the plan.
        """
        case, budget, solve_index = self._case, self._budget, next(self._solve_indices)
        start_seconds = budget.get_elapsed_seconds()

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            self._has_required_solve = True
            self._last_solution_seconds = budget.get_elapsed_seconds() - start_seconds
            self._first_solution_seconds = self._first_solution_seconds or self._last_solution_seconds
            is_end, is_followed = not point.number, bool(self._active_job) or point.has_deferred_screening
            if not (is_end or point.precedes_run or case.screening):
                return False  # The same solution is reported again at once.
            is_calibrating = is_calibration and not self._calibration
            ends_calibration = is_calibrating and _ends_calibration(case, point)
            may_stop = is_followed and not is_end and ends_calibration == is_calibrating and budget.has_spare_time()
            may_stop &= not point.has_deferred_screening or budget.permits_unsecured_incumbent()
            is_candidate = may_stop or point.precedes_run or (is_end and is_followed)
            is_candidate |= bool(self._active_job) and not self._first_solution
            if not (is_end or is_candidate):
                return False
            if not (budget.is_limited or is_end or may_stop) and self._first_solution:
                return False
            candidate = await self._create_candidate(case, solve_index, point)
            self._first_solution = self._first_solution or candidate.solution.solved
            if ends_calibration:
                self._calibration = candidate.solution.solved.master
            if not candidate.is_cut_short:
                self._unplanned = candidate
            if is_end and not is_followed:
                await candidate.verify_result()  # This overlaps the workers' storage of their parts.
            elif budget.is_limited and is_candidate:
                may_stop &= await self._incumbent.add_candidate(candidate)
            if starts_plan and self._active_job and not (may_stop or is_end):
                await self._start_plan(is_within_solve=True)
                may_stop = not self._active_job  # A feeder whose reduction has failed has lost its iterate.
            self._is_required_solve_stopped = may_stop
            return may_stop

        starts_plan = budget.is_limited and bool(self._active_job) and self._plan_end_time is None
        try:
            await self._executor.solve_case(
                case,
                observe_point,
                defers_screening=True,
                permits_reduction=starts_plan,
                observe_progress=observe_progress,
            )
        except ConvergenceError as error:
            self._has_required_solve = True
            if not case.screening:  # With early screenings, the runs would differ.
                self._unplanned = error

    async def _start_plan(self, *, is_within_solve: bool = False) -> None:
        """Reduce the feeders and, if there is a deadline, solve the plan in the background. Do that only once."""
        if not (job := self._active_job) or self._plan_end_time is not None:
            return
        end_time = self._budget.compute_plan_end_time()
        if not is_within_solve:
            self._executor.start_planning()
        try:
            await job.reduce_feeders(self._first_solution)
        except Exception as error:
            return self._drop_plan(error)
        self._plan_end_time = end_time
        if self._budget.is_limited:
            job.start_plan()

    async def _try_plan(self, job: PlanJob) -> Candidate[Result_co] | None:
        """Return the verified result with the plan, or record why there is none."""
        try:
            applied = await (self._wait_for_plan(job) if self._budget.is_limited else job.solve_plan())
            try:
                return await self._apply_plan(applied)
            except _NoTimeError:
                raise
            except SolveError as error:
                if isinstance(error, VerificationError):
                    self._record_plan_error()
                raise SolveError(f"with its terms, the binding interval failed: {error}") from error
        except _RequiredSolveError as wrapper:
            required_error = wrapper.error
        except Exception as error:
            self._drop_plan(error)
            return None
        raise required_error

    def _drop_plan(self, error: Exception) -> None:
        """Record ``error`` as the reason, or raise it if it must end this start of the case."""
        if isinstance(error, SolveError):
            self._plan_reason = self._plan_reason if isinstance(error, _NoTimeError) else str(error)
        elif self._executor.is_interruption(error):
            raise error
        else:
            self._record_plan_error()
            self._plan_reason = repr(error)
        self._active_job = None

    def _record_plan_error(self) -> None:
        logger.exception(PLAN_ERROR_MESSAGE, extra={"grid": self._case.header.name})
        self._has_plan_error = True

    async def _wait_for_plan(self, job: PlanJob) -> AppliedPlan:
        """Once the spare time has ended, the idle workers complete what the required solve has left."""
        budget, end_time = self._budget, self._plan_end_time
        assert end_time is not None

        async def wait_until(time: float) -> bool:
            return await job.wait_for_end(budget.get_seconds_until(time))

        self._executor.start_planning()
        if self._is_required_solve_stopped and not (await wait_until(budget.spare_end_time) and job.is_ready):
            solving = asyncio.create_task(self._solve_beside_plan())
            try:
                if not (await wait_until(end_time) and job.is_ready):
                    await solving
            finally:
                await _cancel_tasks(solving)
            self._executor.start_planning()
        if not await wait_until(min(end_time, budget.cutoff_time - self._estimate_planned_seconds())):
            raise _NoTimeError(_LATE_SOLVE_REASON)
        return job.get_plan()

    def _estimate_planned_seconds(self) -> float:
        """Return the least time in which a solve with the plan's terms can be expected to have a solution."""
        return self._first_solution_seconds * (_CONTINUATION_FRACTION if self._calibration else 1.0)

    async def _solve_beside_plan(self) -> None:
        try:
            await self._incumbent.add_candidate(await self._solve_unplanned())
        except SolveError as error:
            self._unplanned = error

    async def _apply_plan(self, applied: AppliedPlan) -> Candidate[Result_co]:
        suspected: Candidate[Result_co] | None = None  # The last solution, of the terms before ``applied``.
        while True:
            case = await self._executor.compute(partial(self._planner.create_planned_case, applied))
            case = replace(case, calibration=self._calibration)
            revise = partial(self._revise_terms, applied, case)
            try:
                candidate = await self._solve_with_terms(case, revise)
            except _NoTimeError:
                raise
            except SolveError as error:
                if not (revised := revise(error)):
                    raise
            else:
                revised = revise(candidate.solution.solved)
                if revised and revised.suspected and not self._has_required_solve:
                    await self._solve_omitted_required()
                    revised = revise(candidate.solution.solved)
                if not revised:
                    await candidate.verify_result()
                    return candidate
                if revised.is_final and suspected:
                    await suspected.verify_result()
                    return suspected
                suspected = candidate
            applied = revised

    async def _solve_with_terms(self, case: Case, revise: Callable[[SolvedCase], object]) -> Candidate[Result_co]:
        """If a direct solve fails or is stopped, the required one follows before anything else is tried."""
        if self._budget.is_limited and not self._has_required_solve:
            monitor = DirectSolveMonitor(self._budget, self._previous.first_solution_seconds)
            try:
                return await self._solve_whole(case, revise, monitor.check_progress)
            except SolveStoppedError:
                await self._solve_omitted_required()
            except SolveError:
                await self._solve_omitted_required()
                raise
        return await self._solve_whole(case, revise)

    async def _solve_omitted_required(self) -> None:
        try:
            await self._solve_required()
        except Exception as error:
            raise _RequiredSolveError(error) from error

    def _revise_terms(self, applied: AppliedPlan, case: Case, outcome: SolvedCase | SolveError) -> AppliedPlan | None:
        """The required solve usually refutes a suspicion, which saves a third solve."""
        revised = revise_terms(applied, case, outcome)
        return (
            None
            if revised and self._first_solution and is_suspicion_refuted(revised, self._first_solution)
            else revised
        )

    async def _solve_unplanned(self) -> Candidate[Result_co]:
        if isinstance(self._unplanned, SolveError):
            raise self._unplanned
        self._unplanned = self._unplanned or await self._solve_whole(self._case)
        return self._unplanned

    async def _solve_whole(
        self,
        case: Case,
        revise: Callable[[SolvedCase], object] = lambda _: None,
        observe_progress: ProgressObserver | None = None,
    ) -> Candidate[Result_co]:
        """Return the end of the solve. A solution for which ``revise`` has other terms is not verified."""
        budget, solve_index = self._budget, next(self._solve_indices)
        # Any solution with a plan is a gain. Without one, only a solution beyond those of the required solve is.
        expected_seconds = self._last_solution_seconds if case is self._case else self._estimate_planned_seconds()
        if self._incumbent.has_candidate and budget.get_seconds_until(budget.cutoff_time) < expected_seconds:
            raise _NoTimeError(_LATE_SOLVE_REASON)
        start_seconds, self._whole_solution_seconds = budget.get_elapsed_seconds(), 0.0

        async def observe_point(point: SolvePoint[Result_co]) -> bool:
            self._whole_solution_seconds = self._whole_solution_seconds or budget.get_elapsed_seconds() - start_seconds
            if not point.number:
                candidates.append(candidate := await self._create_candidate(case, solve_index, point))
                if not revise(candidate.solution.solved):
                    await candidate.verify_result()
            elif point.precedes_run and budget.is_limited:
                candidate = await self._create_candidate(case, solve_index, point)
                if not revise(candidate.solution.solved):
                    await self._incumbent.add_candidate(candidate)
            return False

        candidates: list[Candidate[Result_co]] = []
        await self._executor.solve_case(case, observe_point, defers_screening=False, observe_progress=observe_progress)
        if not candidates:
            raise SolveStoppedError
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
            warnings.append(f"{FALLBACK_WARNING}: {self._plan_reason}")
        if stop:
            warnings.append(f"{STOP_WARNING}: {self._stop_reason}")
        if not warnings:
            return case

        def encode_initial_state() -> bytes | None:
            table = (case if case.plan_terms else self._planner.create_unplanned_case()).initial_state
            if table and stop and not (case is self._case and case.plan_terms and stop == _read_stop_point(case)):
                return encode_table(add_stop_point(decode_table(table), stop))
            return table

        forecast = replace(case.forecast, warnings=(*case.forecast.warnings, *warnings))
        return replace(case, forecast=forecast, initial_state=await self._executor.compute(encode_initial_state))


def _ends_calibration(case: Case, point: SolvePoint[Result_co]) -> bool:
    """The N-1 rows of a large network are worth finding beside the plan. Any other work would be repeated."""
    is_large = len(case.forecast.transmission.buses.number) > DEFAULT_OPTIONS.security.exact_bus_limit
    return not (point.number and case.screening and is_large)


def _read_stop_point(case: Case) -> StopPoint | None:
    return read_stop_point(decode_table(case.initial_state)) if case.initial_state else None


async def _cancel_tasks(*tasks: asyncio.Task[object]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
