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
from itertools import compress
from math import inf
from typing import Generic

from tdopf.formats.forecast.initial_state import InitialState, replace_island_rows, replace_plan_rows
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast
from tdopf.model.unbalanced_islands import list_infeasible_island_buses
from tdopf.results.case_executor import CaseExecutor, Result_co, SolveStoppedError
from tdopf.results.incumbent import Candidate
from tdopf.results.lifecycle import Case, CaseIdentity, ProgressObserver, create_case
from tdopf.results.look_ahead.acceptance import revise_terms
from tdopf.results.look_ahead.direct_solve import DirectSolveMonitor
from tdopf.results.look_ahead.plan_job import PlanJob, PlanState
from tdopf.results.look_ahead.planner import AppliedPlan, Planner, compute_inputs_digest
from tdopf.results.look_ahead.solves import CaseSolves, NoTimeError
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.pipeline import VerificationError
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import InfeasibleError, IterationReport, SolveError
from tdopf.solver.master.path import SolvePath

logger = logging.getLogger(__name__)

PLAN_ERROR_MESSAGE = "internal error in a plan"


@dataclass(frozen=True, slots=True)
class CaseOutcome(Generic[Result_co]):
    result: Result_co
    plan_state: PlanState | None
    has_plan_fallback: bool  # The forecast has advisory intervals, but the result has no plan.
    is_cut_short: bool  # The result has a ``StopPoint``.
    has_plan_error: bool  # A defect, and not the case's data or its deadline, has cost it its plan.


IncumbentRecorder = Callable[[CaseOutcome[Result_co]], Awaitable[None]]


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
    record_incumbent: IncumbentRecorder[Result_co] | None = None,
) -> CaseOutcome[Result_co]:
    """Return the result to publish, or raise the error of the case without a plan.

    A ``state`` that has the plan of this very model and forecast is a replay's, and is not planned again.
    After a verdict on an island with feeders, the case is solved without that island, and its state records that.
    ``check_islanded_feeders`` gets the names of the feeders that this disconnects, and may raise to prevent it.
    ``record_incumbent`` gets each better verified incumbent, one at a time, while the case continues.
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
            work = _CaseWork(executor, Planner(index, forecast, state, case), previous, budget, record_incumbent)
            return await work.find_outcome()
        except InfeasibleError as error:
            found = list_infeasible_island_buses(case.forecast, index.header, error.violations)
            if set(found) <= set(bus_numbers):
                raise
            bus_numbers, connected_names = sorted({*bus_numbers, *found}), names


class _CaseWork(Generic[Result_co]):
    def __init__(
        self,
        executor: CaseExecutor[Result_co],
        planner: Planner,
        previous: PlanState | None,
        budget: TimeBudget,
        record_incumbent: IncumbentRecorder[Result_co] | None,
    ) -> None:
        self._executor, self._planner, self._case, self._budget = executor, planner, planner.case, budget
        self._solves, self._previous = CaseSolves(executor, planner, budget), previous or PlanState()
        is_planned = planner.forecast.advisory and not self._case.plan_terms
        self._plan_job = PlanJob(executor, planner, self._previous) if is_planned else None
        self._active_job = self._plan_job  # None once the plan is dropped.
        self._plan_end_time: float | None = None  # Until when the plan is awaited. None before its start.
        self._has_plan_error, self._record_incumbent = False, record_incumbent

    async def find_outcome(self) -> CaseOutcome[Result_co]:
        job = self._plan_job
        try:
            candidate = await (self._solve_until_cutoff() if self._budget.is_limited else self._solve_and_verify())
            seconds = inf if candidate.is_cut_short else self._solves.get_first_solution_seconds()
            plan_state = await job.conclude_plan(candidate.solution.solved, seconds) if job else None
        except BaseException:
            if job:
                job.cancel_plan()
            raise
        return self._create_outcome(candidate, plan_state)

    def _create_outcome(self, candidate: Candidate[Result_co], plan_state: PlanState | None) -> CaseOutcome[Result_co]:
        assert candidate.result
        lacks_plan = bool(self._planner.forecast.advisory) and not candidate.result.summary["look_ahead_minutes"]
        return CaseOutcome(candidate.result, plan_state, lacks_plan, candidate.is_cut_short, self._has_plan_error)

    async def _solve_until_cutoff(self) -> Candidate[Result_co]:
        incumbent = self._solves.incumbent
        solving, cutoff = map(asyncio.create_task, (self._solve_or_fall_back(), incumbent.wait_for_cutoff()))
        recording = asyncio.create_task(self._record_incumbents())
        try:
            await asyncio.wait([solving, cutoff], return_when=asyncio.FIRST_COMPLETED)
        finally:
            is_solved = solving.done()
            await _cancel_tasks(solving, cutoff, recording)
        candidate = solving.result() if is_solved else incumbent.get_best_candidate()
        assert candidate
        return candidate

    async def _record_incumbents(self) -> None:
        """Such an outcome leaves the preceding plan's state, without the evidence for a direct solve."""
        best, plan_state = None, self._previous.forget_duration()
        while self._record_incumbent:
            best = await self._solves.incumbent.wait_for_improvement(best)
            await self._record_incumbent(self._create_outcome(best, plan_state if self._plan_job else None))

    async def _solve_or_fall_back(self) -> Candidate[Result_co]:
        """Return the whole result or, if that has failed, the incumbent."""
        try:
            return await self._solve_and_verify()
        except Exception as error:
            # Another start can still reach the whole result.
            if not isinstance(error, SolveError) and self._budget.has_spare_time():
                raise
            if not isinstance(error, NoTimeError):
                logger.warning("a solve has failed", extra={"grid": self._case.header.name, "error": repr(error)})
                self._solves.stop_reason = str(error) if isinstance(error, SolveError) else repr(error)
            await self._solves.incumbent.verify_candidates()
            if not (candidate := self._solves.incumbent.get_best_candidate()):
                raise
        await candidate.verify_result()  # With the reasons that are known by now.
        return candidate

    async def _solve_and_verify(self) -> Candidate[Result_co]:
        """Return the result that the case has without a deadline, or the one without its plan."""
        case, budget, solves = self._case, self._budget, self._solves
        if case.plan_terms:
            if self._planner.forecast.advisory and self._previous.lacks_calibration(case):
                await solves.repeat_calibration()
            if repeated := await solves.repeat_stopped_solve():
                return repeated
        if self._active_job and not budget.permits_plan():
            self._active_job, solves.plan_reason = None, f"the case was interrupted {budget.start_count} times"
        if job := self._active_job:
            has_same_statuses = await job.compare_statuses()
            if self._previous.lacks_calibration(case):
                await self._solve_required(is_calibration=True)
            elif has_same_statuses and budget.permits_direct_solve(self._previous.first_solution_seconds):
                await self._prepare_direct_solve(job)
            elif budget.is_limited:
                await self._solve_required()
            await self._start_plan()
        if self._active_job and (planned := await self._try_plan(self._active_job)):
            return planned
        if budget.is_limited and not solves.has_required_solve:
            await self._solve_required()
        unplanned = await solves.solve_unplanned()
        await unplanned.verify_result()  # With the reason for which it has no plan.
        return unplanned

    async def _prepare_direct_solve(self, job: PlanJob) -> None:
        """Start the plan. If it is slow, the required solve runs beside it, and yields to it within the spare time."""
        budget, get_time = self._budget, asyncio.get_running_loop().time

        def stop_for_plan(_report: IterationReport, path: SolvePath) -> None:
            if job.is_ready and not path.solution_count and get_time() < budget.spare_end_time:
                raise SolveStoppedError

        await self._start_plan()
        if not (self._active_job and job.has_similar_loads):
            await self._solve_required()
        elif not await job.wait_for_end(budget.get_seconds_until(budget.head_start_end_time)):
            await self._solve_required(observe_progress=stop_for_plan)

    async def _solve_required(
        self, *, is_calibration: bool = False, observe_progress: ProgressObserver | None = None
    ) -> None:
        has_plan = self._active_job is not None
        starts_plan = has_plan and self._budget.is_limited and self._plan_end_time is None
        await self._solves.solve_required(
            has_plan=has_plan,
            is_calibration=is_calibration,
            previous_seconds=self._previous.first_solution_seconds,
            start_plan=partial(self._start_plan, is_within_solve=True) if starts_plan else None,
            observe_progress=observe_progress,
        )

    async def _start_plan(self, *, is_within_solve: bool = False) -> bool:
        """Reduce the feeders once and, under a deadline, solve the plan in the background. False if it is dropped."""
        if (job := self._active_job) and self._plan_end_time is None:
            end_time = self._budget.compute_plan_end_time()
            if not is_within_solve:
                self._executor.start_planning()
            try:
                await job.reduce_feeders(self._solves.first_solution)
            except Exception as error:
                self._drop_plan(error)
                return False
            self._plan_end_time = end_time
            if self._budget.is_limited:
                job.start_plan()
        return job is not None

    async def _try_plan(self, job: PlanJob) -> Candidate[Result_co] | None:
        """Return the verified result with the plan, or record why there is none."""
        try:
            applied = await (self._wait_for_plan(job) if self._budget.is_limited else job.solve_plan())
            try:
                return await self._apply_plan(applied)
            except NoTimeError:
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
        if not isinstance(error, SolveError):
            if self._executor.is_interruption(error):
                raise error
            self._record_plan_error()
            self._solves.plan_reason = repr(error)
        elif not isinstance(error, NoTimeError):
            self._solves.plan_reason = str(error)
        self._active_job = None

    def _record_plan_error(self) -> None:
        logger.exception(PLAN_ERROR_MESSAGE, extra={"grid": self._case.header.name})
        self._has_plan_error = True

    async def _wait_for_plan(self, job: PlanJob) -> AppliedPlan:
        """If the plan is slow, the idle workers complete what the required solve has left."""
        budget, end_time = self._budget, self._plan_end_time
        assert end_time is not None

        async def wait_until(time: float) -> bool:
            return await job.wait_for_end(budget.get_seconds_until(time))

        self._executor.start_planning()
        idle_end_time = min(budget.compute_idle_end_time(), end_time)
        if self._solves.is_required_solve_stopped and not (await wait_until(idle_end_time) and job.is_ready):
            solving = asyncio.create_task(self._solve_beside_plan())
            try:
                if not (await wait_until(end_time) and job.is_ready):
                    await solving
            finally:
                await _cancel_tasks(solving)
            self._executor.start_planning()
        if not await wait_until(min(end_time, budget.cutoff_time - self._solves.estimate_planned_seconds())):
            raise NoTimeError
        return job.get_plan()

    async def _solve_beside_plan(self) -> None:
        with suppress(SolveError):  # The case meets it again if it has no plan.
            await self._solves.incumbent.add_candidate(await self._solves.solve_unplanned())

    async def _apply_plan(self, applied: AppliedPlan) -> Candidate[Result_co]:
        suspected: Candidate[Result_co] | None = None  # The last solution, of the terms before ``applied``.
        while True:
            case = await self._executor.compute(partial(self._planner.create_planned_case, applied))
            case = replace(case, calibration=self._solves.calibration)
            revise = partial(revise_terms, applied, case)
            try:
                candidate = await self._solve_with_terms(case, revise, is_comparison=bool(applied.suspected))
            except NoTimeError:
                raise
            except SolveError as error:
                if not (revised := revise(error)):
                    raise
            else:
                if not (revised := revise(candidate.solution.solved)):
                    await candidate.verify_result()
                    return candidate
                if revised.is_final and suspected:
                    await suspected.verify_result()
                    return suspected
                suspected = candidate
                # The required solve's first solution has no N-1 rows, or outdated ones.
                is_needed = bool(case.screening) or not self._solves.incumbent.has_candidate
                if revised.suspected and self._budget.is_limited and is_needed:
                    await self._solves.keep_suspected_solution(case, candidate)
            applied = revised

    async def _solve_with_terms(
        self, case: Case, revise: Callable[[SolvedCase], object], *, is_comparison: bool
    ) -> Candidate[Result_co]:
        """If a direct solve fails or is stopped, the required one follows before anything else is tried."""
        solves = self._solves
        solve_whole = partial(solves.solve_whole, case, revise, is_comparison=is_comparison)
        if self._budget.is_limited and not (solves.has_required_solve or solves.incumbent.has_candidate):
            seconds = self._previous.first_solution_seconds
            monitor = DirectSolveMonitor(self._budget, seconds, lambda: solves.incumbent.has_candidate)
            try:
                return await solve_whole(monitor.check_progress)
            except SolveStoppedError:
                await self._solve_omitted_required()
            except SolveError:
                await self._solve_omitted_required()
                raise
        return await solve_whole()

    async def _solve_omitted_required(self) -> None:
        try:
            await self._solve_required()
        except Exception as error:
            raise _RequiredSolveError(error) from error


async def _cancel_tasks(*tasks: asyncio.Task[object]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
