"""The steps of one case's plan, and what they leave to the next case."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from math import inf
from typing import Any

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.forecast import join_advisory_overrides
from tdopf.model.plan import PlanFailure
from tdopf.results.case_executor import CaseExecutor, LatePlan
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.direct_solve import are_loads_similar, compute_status_digest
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
    # These three only order the next case's work.
    first_solution_seconds: float = inf  # Of its last whole solve, if that had a solution and a deadline.
    load_mw: FloatArray | None = None  # Of each bus, and then of each feeder.
    status_digest: bytes = b""

    def forget_duration(self) -> "PlanState":
        """Return the state with which the next case has no direct solve."""
        return replace(self, first_solution_seconds=inf)

    def get_exact_feeders(self, case: Case) -> ExactFeeders | None:
        exact = self.exact_feeders
        return exact if exact and exact.model_digest == case.identity.model_digest else None

    def lacks_calibration(self, case: Case) -> bool:
        return bool(case.header.feeder_names) and not self.get_exact_feeders(case)


class PlanJob:
    def __init__(self, executor: CaseExecutor[Any], planner: Planner, previous: PlanState) -> None:
        self._executor, self._planner, self._case = executor, planner, planner.case
        self._exact, self._previous_load_mw = previous.get_exact_feeders(self._case), previous.load_mw
        self._previous_status_digest, self._status_digest = previous.status_digest, b""
        self._load_mw: FloatArray | None = None  # It is known once the feeders are reduced.
        self._warm_start = previous.warm_start  # From which this plan starts.
        self._reduced: Sequence[ReducedFeeder] = ()
        self._task: asyncio.Task[AppliedPlan] | None = None
        self._is_computing = False  # The preceding case's late plan has ended.
        self._applied: AppliedPlan | None = None

    @property
    def has_similar_loads(self) -> bool:
        """Return whether the reduced case resembles the preceding one."""
        return self._load_mw is not None and are_loads_similar(self._load_mw, self._previous_load_mw)

    @property
    def is_ready(self) -> bool:
        """Any thread may read this."""
        return self._applied is not None

    async def compare_statuses(self) -> bool:
        """Return whether the same elements are in service as in the preceding case, and record them for the next."""
        self._status_digest = await self._executor.compute(partial(compute_status_digest, self._case.forecast))
        return self._status_digest == self._previous_status_digest

    async def reduce_feeders(self, unplanned: SolvedCase | None) -> None:
        """If no earlier result calibrates the feeders, this case's solution without a plan does."""
        case = self._case
        if case.header.feeder_names:
            if self._exact:
                voltage_pu = self._exact.voltage_pu
            elif unplanned:
                voltage_pu = case.get_bus_voltages(unplanned.master)
            else:
                raise SolveError("the solve that calibrates the feeders did not converge")
            overrides = join_advisory_overrides(case.forecast)
            self._reduced = await self._executor.reduce_feeders(overrides, np.where(voltage_pu > 0, voltage_pu, 1.0))
            if unplanned and not self._exact:
                self._exact = await self._executor.compute(partial(self._record_feeders, unplanned))
        feeder_mw = [feeder.load_mva[0].real for feeder in self._reduced]
        self._load_mw = np.append(case.forecast.transmission.buses.load_mw, feeder_mw)

    async def solve_plan(self) -> AppliedPlan:
        """Raise ``SolveError`` if the plan does not converge. It follows ``reduce_feeders``."""
        self._warm_start = await self._executor.take_late_warm_start(self._warm_start) or self._warm_start
        self._is_computing = True
        self._applied = await self._executor.compute_plan(self._compute_plan)
        return self._applied

    def start_plan(self) -> None:
        """Run ``solve_plan`` until it ends, until ``cancel_plan``, or as a late plan after ``conclude_plan``."""
        self._task = asyncio.create_task(self.solve_plan())
        self._task.add_done_callback(lambda task: task.cancelled() or task.exception())  # The case may not read it.

    async def wait_for_end(self, timeout_seconds: float) -> bool:
        """Return whether the started plan has converged or failed."""
        assert self._task
        return bool((await asyncio.wait([self._task], timeout=timeout_seconds))[0])

    def get_plan(self) -> AppliedPlan:
        """Return the started plan, which must have ended, or raise its error."""
        assert self._task
        return self._task.result()

    def cancel_plan(self) -> None:
        if self._task:
            self._task.cancel()

    async def conclude_plan(self, published: SolvedCase, first_solution_seconds: float) -> PlanState:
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
        return PlanState(exact, warm_start, first_solution_seconds, self._load_mw, self._status_digest)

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
