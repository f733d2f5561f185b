"""The steps of one case's plan, and what they leave to the next case."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from tdopf.model.forecast import join_advisory_overrides
from tdopf.model.plan import PlanFailure
from tdopf.results.case_executor import CaseExecutor, LatePlan
from tdopf.results.look_ahead.horizon import ExactFeeders, raise_supply_voltages, record_exact_feeders
from tdopf.results.look_ahead.planner import AppliedPlan, Planner
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.screening import ScreeningPool
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import SolveError


@dataclass(frozen=True, slots=True)
class PlanState:
    """What one published case passes to the next one's plan."""

    exact_feeders: ExactFeeders | None = None
    warm_start: bytes | None = None


class PlanJob:
    def __init__(self, executor: CaseExecutor[Any], planner: Planner, previous: PlanState) -> None:
        self._executor, self._planner, self._case = executor, planner, planner.case
        exact = previous.exact_feeders
        self._exact = exact if exact and exact.model_digest == self._case.identity.model_digest else None
        self._warm_start = previous.warm_start  # From which this plan starts.
        self.calibration: SolvedCase | None = None  # The solution without a plan, if ``needs_calibration`` held.
        self._reduced: Sequence[ReducedFeeder] = ()
        self._task: asyncio.Task[AppliedPlan] | None = None
        self._is_computing = False  # The preceding case's late plan has ended.
        self._applied: AppliedPlan | None = None

    @property
    def needs_calibration(self) -> bool:
        return bool(self._case.header.feeder_names) and not (self._exact or self.calibration)

    async def reduce_feeders(self) -> None:
        case = self._case
        if self.calibration:
            voltage_pu = case.get_bus_voltages(self.calibration.master)
        elif self._exact:
            voltage_pu = self._exact.voltage_pu
        elif self.needs_calibration:
            raise SolveError("the solve that calibrates the feeders did not converge")
        else:
            return
        overrides = await self._executor.compute(partial(join_advisory_overrides, case.forecast))
        self._reduced = await self._executor.reduce_feeders(overrides, np.where(voltage_pu > 0, voltage_pu, 1.0))
        if self.calibration:
            self._exact = await self._executor.compute(partial(self._record_feeders, self.calibration))

    async def solve_plan(self) -> AppliedPlan:
        """Raise ``SolveError`` if the plan does not converge. It follows ``reduce_feeders``."""
        self._warm_start = await self._executor.take_late_warm_start(self._warm_start) or self._warm_start
        self._is_computing = True
        self._applied = await self._executor.compute_plan(self._compute_plan)
        return self._applied

    def start_plan(self) -> asyncio.Task[AppliedPlan]:
        """Run ``solve_plan`` until it ends, until ``cancel_plan``, or as a late plan after ``conclude_plan``."""
        self._task = asyncio.create_task(self.solve_plan())
        self._task.add_done_callback(lambda task: task.cancelled() or task.exception())  # The case may not read it.
        return self._task

    def cancel_plan(self) -> None:
        if self._task:
            self._task.cancel()

    async def conclude_plan(self, published: SolvedCase) -> PlanState:
        """Return the state for the next case, and leave the plan's remaining work to the executor."""
        exact = self._exact
        if self._reduced:
            exact = await self._executor.compute(partial(self._record_feeders, published))
        if exact and self._applied:
            exact = raise_supply_voltages(exact, self._applied.plan)
        warm_start = self._applied.plan.warm_start if self._applied else self._warm_start
        if self._applied and self._applied.plan.refit_rows:
            self._executor.finish_plan_later(LatePlan(warm_start, self._finish_plan))
        elif self._task and self._is_computing and not (self._applied or self._task.done()):
            self._executor.finish_plan_later(LatePlan(warm_start, self._finish_plan, self._task))
        else:
            self.cancel_plan()
        return PlanState(exact, warm_start)

    def _compute_plan(self, pool: ScreeningPool, check_continuation: Callable[[], None]) -> AppliedPlan:
        horizon = self._planner.build_horizon(self._reduced, self._exact)
        check_continuation()
        plan = self._planner.solve_horizon(horizon, self._warm_start, pool, check_continuation)
        if isinstance(plan, PlanFailure):
            raise SolveError(plan.reason)
        return AppliedPlan(horizon, plan, self._reduced)

    async def _finish_plan(self) -> bytes | None:
        try:
            applied = await self._task if self._task else self._applied
        except SolveError:
            return None

        def screen_plan(pool: ScreeningPool, check_continuation: Callable[[], None]) -> bytes:
            assert applied
            check_continuation()
            return self._planner.screen_plan(applied.plan, pool)

        return await self._executor.compute_plan(screen_plan)

    def _record_feeders(self, solved: SolvedCase) -> ExactFeeders:
        header, digest = self._case.header, self._case.identity.model_digest
        return record_exact_feeders(header, digest, self._reduced, solved.master, solved.feeder_results)
