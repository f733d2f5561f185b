"""Solves a case with its plan if that is possible, and otherwise without: a plan never loses an interval.

1. The feeders are reduced. If the last result has not calibrated them, a solve without a plan does.
2. The plan is solved, and its terms are added to the initial state.
3. The binding case is solved and verified like any other.
4. After publication, a large secured plan is screened for the N-1 rows of the next one.
"""

import logging
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, replace
from functools import partial
from time import monotonic
from typing import Protocol, TypeVar

import numpy as np

from tdopf.formats.forecast.initial_state import InitialState, replace_plan_rows
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast, OverrideTable, join_advisory_overrides
from tdopf.model.plan import Horizon, Plan, PlanFailure
from tdopf.results.lifecycle import Case, CaseIdentity, create_case
from tdopf.results.look_ahead.acceptance import revise_terms
from tdopf.results.look_ahead.horizon import ExactFeeders, record_exact_feeders
from tdopf.results.look_ahead.planner import AppliedPlan, Planner, compute_inputs_digest
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.screening import ScreeningPool
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import SolveError
from tdopf.solver.master.path import Outcome, SolvePath
from tdopf.solver.options import SolverOptions

logger = logging.getLogger(__name__)

T = TypeVar("T")

FALLBACK_WARNING = "the case is solved without its look-ahead plan"
_SECURITY_TIME_FACTOR = 1.5  # A secured solve is expected to take this multiple of the preliminary one's time.
_PRELIMINARY_SEARCH_DIVISOR = 4

# It is called after every iteration of the master, and may raise ``SolveError`` to abandon the solve.
PathObserver = Callable[[SolvePath], None]


@dataclass(frozen=True, slots=True)
class LatePlan:
    """The part of a plan that follows its case, and only improves the next plan's warm start."""

    replaced: bytes | None  # The warm start in its case's ``PlanState``. A case with another one ignores this plan.
    # It screens with that pool, calls the second argument between iterations, and returns the new warm start.
    finish: Callable[[ScreeningPool, Callable[[], None]], bytes | None]


@dataclass(frozen=True, slots=True)
class PlanState:
    """What one published case passes to the next one's plan."""

    exact_feeders: ExactFeeders | None = None
    warm_start: bytes | None = None
    solve_seconds: float = 0.0  # Of its binding solve, unless that was cold.


class CaseExecutor(Protocol):
    """Runs the steps of one case, in local processes or on workers."""

    @property
    def screening_pool(self) -> ScreeningPool: ...

    async def compute(self, function: Callable[[], T]) -> T:
        """Call ``function``, which may block."""

    def start_planning(self) -> None:
        """Count the time until the next ``solve_binding`` as the plan's."""

    def limit_time(self, seconds: float) -> AbstractAsyncContextManager[object]:
        """Raise ``TimeoutError`` if the block still waits after ``seconds``, even for a computation."""

    def check_continuation(self) -> None:
        """Within ``compute``: pause for more urgent work, or raise if the case has ended."""

    def is_interruption(self, error: Exception) -> bool:
        """Return whether ``error`` says nothing about the case, which will be started again."""

    def finish_plan_later(self, plan: LatePlan) -> None:
        """Finish ``plan`` once this case has ended, if there is a next case to gain from it."""

    async def take_late_warm_start(self, replaced: bytes | None) -> bytes | None:
        """Wait for the plan of an earlier ``finish_plan_later``, if there is one with that ``replaced``."""

    async def reduce_feeders(self, overrides: OverrideTable, bus_voltage_pu: FloatArray) -> Sequence[ReducedFeeder]: ...

    async def solve_preliminary(self, case: Case, observe_path: PathObserver) -> SolvedCase:
        """Solve ``case`` with ``choose_preliminary_options``, and leave no trace of it."""

    async def solve_binding(self, case: Case, observe_path: PathObserver | None) -> SolvedCase:
        """Solve and verify ``case``, or raise ``SolveError``. The result of the last call is the one to publish."""


class _NoPlanError(SolveError):
    pass


class _LatePlanError(SolveError):
    pass


def choose_preliminary_options(options: SolverOptions) -> SolverOptions:
    """That solve only calibrates the feeders. In a large grid, its searches would take the plan's time."""
    return replace(options, search_work_limit=options.search_work_limit // _PRELIMINARY_SEARCH_DIVISOR)


async def execute_case(
    executor: CaseExecutor,
    index: GridIndex,
    forecast: Forecast,
    state: InitialState | None,
    identity: CaseIdentity,
    previous: PlanState | None,
    budget: TimeBudget,
) -> PlanState | None:
    """End with a successful ``executor.solve_binding``, or raise the error of the case without a plan.

    A ``state`` that has the plan of this very model and forecast is a replay's, and is not planned again.
    """
    started = monotonic()
    if state and state.plan and state.plan.inputs_digest != compute_inputs_digest(identity):
        state = await executor.compute(partial(replace_plan_rows, index, state, None))
    case = await executor.compute(partial(create_case, index.header, forecast, state, identity))
    if not forecast.advisory or case.plan_terms:
        await executor.solve_binding(case, None)
        return None
    previous = previous or PlanState()
    builder = Planner(index, forecast, state, case)
    planner = _Planner(executor, builder, builder.case, previous, started, budget, previous.solve_seconds)
    try:
        solved = await planner.solve_with_plan()
    except Exception as error:
        if executor.is_interruption(error):
            raise
        if not isinstance(error, SolveError):
            logger.exception("unexpected error in a plan", extra={"grid": index.header.name})
        solved = await planner.solve_without_plan(str(error) if isinstance(error, SolveError) else repr(error))
    return await executor.compute(partial(planner.record_state, solved))


@dataclass
class _Planner:
    _executor: CaseExecutor
    _planner: Planner
    _case: Case  # Without a plan.
    _previous: PlanState
    _started: float
    _budget: TimeBudget
    _solve_seconds: float  # The expected duration of a binding solve.
    _reduced: Sequence[ReducedFeeder] = ()
    _warm_start: bytes | None = None  # Of the newest plan.
    _horizon: Horizon | None = None

    async def solve_with_plan(self) -> SolvedCase:
        executor, budget, self._warm_start = self._executor, self._budget, self._previous.warm_start
        if not budget.permits_plan():
            raise _NoPlanError(f"the case was interrupted {budget.start_count} times")
        executor.start_planning()
        try:
            async with executor.limit_time(
                budget.compute_plan_timeout(self._solve_seconds) - self._get_elapsed_seconds()
            ):
                exact = await self._reduce_feeders() if self._case.header.feeder_names else None
                self._warm_start = await executor.take_late_warm_start(self._warm_start) or self._warm_start
                horizon, plan = await executor.compute(partial(self._solve_plan, exact))
        except (TimeoutError, _LatePlanError):
            if self._horizon:
                executor.finish_plan_later(LatePlan(self._warm_start, partial(self._finish_late_plan, self._horizon)))
            raise self._create_late_error() from None
        self._warm_start = plan.warm_start
        if plan.refit_rows:
            executor.finish_plan_later(LatePlan(plan.warm_start, partial(self._screen_plan, plan)))
        try:
            return await self._apply_plan(horizon, plan)
        except SolveError as error:
            raise _NoPlanError(f"with its terms, the binding interval failed: {error}") from error

    async def _apply_plan(self, horizon: Horizon, plan: Plan) -> SolvedCase:
        applied = AppliedPlan(horizon, plan, self._reduced)
        while True:
            case = await self._executor.compute(partial(self._planner.create_planned_case, applied))
            try:
                solved = await self._solve_binding(case, self._check_binding_time)
                if not ((revised := revise_terms(applied, case, solved)) and self._has_time_for_solves(1)):
                    return solved
            except SolveError as error:
                if not ((revised := revise_terms(applied, case, error)) and self._has_time_for_solves(2)):
                    raise
            applied = revised

    def _has_time_for_solves(self, count: int) -> bool:
        return self._budget.permits_solves(self._get_elapsed_seconds(), count * self._solve_seconds)

    async def solve_without_plan(self, reason: str) -> SolvedCase:
        case = await self._executor.compute(
            partial(self._planner.create_unplanned_case, f"{FALLBACK_WARNING}: {reason}")
        )
        return await self._solve_binding(case, None)

    def record_state(self, solved: SolvedCase) -> PlanState:
        solve_seconds = self._solve_seconds if solved.master.statistics.warm_started else 0.0
        return PlanState(self._record_feeders(solved), self._warm_start, solve_seconds)

    async def _solve_binding(self, case: Case, observe_path: PathObserver | None) -> SolvedCase:
        started = monotonic()
        solved = await self._executor.solve_binding(case, observe_path)
        self._solve_seconds = monotonic() - started
        return solved

    def _record_feeders(self, solved: SolvedCase) -> ExactFeeders | None:
        if not self._reduced:
            return None
        header, digest = self._case.header, self._case.identity.model_digest
        return record_exact_feeders(header, digest, self._reduced, solved.master, solved.feeder_results)

    async def _reduce_feeders(self) -> ExactFeeders | None:
        """Return the solution that calibrates them."""
        executor, case, exact = self._executor, self._case, self._previous.exact_feeders
        if exact and exact.model_digest == case.identity.model_digest:
            await self._reduce_at_voltages(exact.voltage_pu)
            return exact
        # Security moves the feeders little, and would take most of this solve's time.
        header = replace(case.header, settings=replace(case.header.settings, security=None))
        solved = await executor.solve_preliminary(replace(case, header=header), self._check_plan_time)
        self._solve_seconds = self._get_elapsed_seconds() * (_SECURITY_TIME_FACTOR if case.screening else 1.0)
        await self._reduce_at_voltages(case.get_bus_voltages(solved.master))
        return await executor.compute(partial(self._record_feeders, solved))

    async def _reduce_at_voltages(self, voltage_pu: FloatArray) -> None:
        self._check_plan_time(None)
        overrides = join_advisory_overrides(self._case.forecast)
        self._reduced = await self._executor.reduce_feeders(overrides, np.where(voltage_pu > 0, voltage_pu, 1.0))

    def _solve_plan(self, exact: ExactFeeders | None) -> tuple[Horizon, Plan]:
        horizon = self._horizon = self._planner.build_horizon(self._reduced, exact)

        def check_continuation() -> None:
            self._executor.check_continuation()
            self._check_plan_time(None)

        plan = self._planner.solve_horizon(horizon, self._warm_start, self._executor.screening_pool, check_continuation)
        if isinstance(plan, PlanFailure):
            raise _NoPlanError(plan.reason)
        return horizon, plan

    def _finish_late_plan(
        self, horizon: Horizon, pool: ScreeningPool, check_continuation: Callable[[], None]
    ) -> bytes | None:
        check_continuation()
        plan = self._planner.solve_horizon(horizon, self._warm_start, pool, check_continuation)
        return self._screen_plan(plan, pool, check_continuation) if isinstance(plan, Plan) else None

    def _screen_plan(self, plan: Plan, pool: ScreeningPool, check_continuation: Callable[[], None]) -> bytes:
        check_continuation()
        return self._planner.screen_plan(plan, pool)

    def _get_elapsed_seconds(self) -> float:
        return monotonic() - self._started

    def _create_late_error(self) -> SolveError:
        return _LatePlanError(
            f"the plan was not ready within {self._budget.compute_plan_limit(self._solve_seconds):.3g} s"
        )

    def _check_plan_time(self, _: SolvePath | None) -> None:
        if self._get_elapsed_seconds() > self._budget.compute_plan_limit(self._solve_seconds):
            raise self._create_late_error()

    def _check_binding_time(self, path: SolvePath) -> None:
        has_failed = any(entry.outcome is Outcome.FAILED for entry in path.entries)
        if has_failed and not self._budget.permits_failed_run(self._get_elapsed_seconds()):
            raise _NoPlanError("a run has failed, and the deadline is near")
