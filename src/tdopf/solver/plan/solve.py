"""The control flow of a plan: a few runs of the master on the whole horizon, under one iteration budget."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import StrEnum
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.plan import Horizon, Plan, PlanFailure, PlanFailureCause
from tdopf.model.security_task import SecurityTask
from tdopf.solver.interface import ConvergenceError, IterationReport
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import Outcome, SolvePath
from tdopf.solver.master.recovery import choose_cost_weight
from tdopf.solver.master.run import Run, complete_run
from tdopf.solver.master.security import SecurityPasses
from tdopf.solver.master.security_warm_start import detach_rows
from tdopf.solver.master.shortage import choose_shortage_weight
from tdopf.solver.master.warm_start import decode_warm_start, encode_warm_start, has_stored_shortage, start_warm
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.plan.crossing import (
    Target,
    build_fastest_ramp,
    count_near_intervals,
    count_steps,
    has_crossed,
    list_surplus_intervals,
    search_target,
)
from tdopf.solver.plan.divergence import check_prices
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.schedule import build_plan, compute_cost
from tdopf.solver.plan.security import HorizonScreening
from tdopf.solver.serial_pool import SerialPool

ITERATION_BUDGET = 250  # Of all runs of a plan.
# Of a large plan's N-1 passes; see ``SecurityOptions``.
_COLD_PASS_LIMIT, _UNPRICED_TOLERANCE, _RELATIVE_GAP = 2, 0.1, 0.03
# No result has a plan's powers, and the reduced feeders are less accurate than this.
PLAN_OPTIONS = replace(
    DEFAULT_OPTIONS,
    primal_tolerance=1e-5,
    master_dual_tolerance=1e-5,
    worst_dual_tolerance=1e-3,
    relative_gap=3e-7,
    final_barrier_range=(1e-8, 3e-7),
    restoration_limit=1,
)


class _Start(StrEnum):
    WARM = "plan_warm"
    COLD = "plan_cold"
    CROSSING = "plan_crossing"  # On the fastest ramp toward a distant minimum.
    RELAXED = "plan_relaxed"  # Likewise after failures, with small costs and without the windows, which are estimates.
    SWITCHED = "plan_switched"  # With only the far intervals in a distant minimum.


class _BudgetSpentError(Exception):
    pass


class _Solution(NamedTuple):
    model: HorizonModel
    iterate: CoupledIterate
    run: Run
    passes: SecurityPasses | None
    crossing_count: int = 0  # The cases that still cross, counting this one.

    def get_dispatch(self) -> FloatArray:
        return self.model.split_rows(self.iterate.master.generation[:, 0])


def solve_plan(
    horizon: Horizon,
    warm_start: bytes | None = None,
    *,
    security: Sequence[SecurityTask] | None = None,
    observe_iteration: Observer | None = None,
    options: SolverOptions = PLAN_OPTIONS,
    iteration_budget: int = ITERATION_BUDGET,
) -> Plan | PlanFailure:
    """Return the optimum of ``horizon``. ``warm_start`` is that of an earlier plan, and ``security`` is per interval.

    ``observe_iteration`` may raise an exception to abandon the solve.
    """
    return _PlanSolve(horizon, security, observe_iteration, options, iteration_budget).find_plan(warm_start)


def _limit_passes(options: SolverOptions, model: HorizonModel, *, is_warm: bool) -> SolverOptions:
    """A large plan has few N-1 passes. It carries its corrected rows to the next case, which continues them."""
    if model.interval_count * len(model.islands[0].buses.number) <= options.security.exact_bus_limit:
        return options
    security = replace(
        options.security,
        coarse_pass_limit=0 if is_warm else _COLD_PASS_LIMIT,
        final_pass_limit=1,
        unpriced_tolerance=_UNPRICED_TOLERANCE,
        final_tolerance=_UNPRICED_TOLERANCE,
        relative_gap=_RELATIVE_GAP,
        largest_relative_gap=_RELATIVE_GAP,
    )
    return replace(options, security=security)


@dataclass
class _PlanSolve:
    _horizon: Horizon
    _security: Sequence[SecurityTask] | None
    _observer: Observer | None
    _options: SolverOptions
    _iteration_budget: float
    _path: SolvePath = field(default_factory=SolvePath)
    _reason: str = ""  # Of the last failure.

    def find_plan(self, warm_start: bytes | None) -> Plan | PlanFailure:
        crossing_count, warm_start = (max(warm_start[0] - 1, 0), warm_start[1:]) if warm_start else (0, None)
        solution, path = None, self._path
        try:
            if warm_start:
                model = self._build_model(is_crossing=crossing_count > 0)
                solution = self._run_from_start(_Start.WARM, model, warm_start)
            if solution and crossing_count:
                solution = solution._replace(crossing_count=crossing_count)
            elif solution := solution or self._run_from_start(_Start.COLD, self._build_model(), warm_start):
                solution = self._leave_surplus(solution, warm_start)
            else:
                solution = self._recover_from_failures(warm_start)
        except _BudgetSpentError:
            path.record_stage("plan_budget", Outcome.FAILED)
            self._reason = f"did not converge within {path.iteration_count} iterations"
        if not solution:
            stages = tuple(map(str, path.entries))
            return PlanFailure(PlanFailureCause.NOT_CONVERGED, self._reason, path.iteration_count, stages)
        model, iterate, run, passes, crossing_count = solution
        if passes:  # They have their own limits, and always end at a solution.
            passes.finish_run(iterate, run._replace(observe=self._observer))
        warm_start = encode_warm_start(iterate.problem, iterate.master)
        warm_start = passes.attach_final_rows(warm_start) if passes else warm_start
        return build_plan(model, iterate.point, path, bytes([crossing_count]) + warm_start)

    def _observe_iteration(self, report: IterationReport) -> None:
        if self._observer:
            self._observer(report)
        if report.iteration >= self._iteration_budget:
            raise _BudgetSpentError

    def _leave_surplus(self, first: _Solution, warm_start: bytes | None) -> _Solution:
        """Return ``first``, or a solution in which its intervals with a surplus are in a better minimum."""
        model, iterate, near_count = first.model, first.iterate, count_near_intervals(self._horizon.duration_hours)
        prices, dispatch = (
            iterate.master.y.reshape(model.interval_count, -1) / iterate.weights.cost,
            first.get_dispatch(),
        )
        for interval in list_surplus_intervals(prices, near_count, self._options):
            if not (target := self._search_target(model, interval, dispatch[interval])):
                continue
            if interval < near_count:
                second = self._cross_to_target(_Start.CROSSING, target, warm_start)
                if second and has_crossed(model, dispatch[0], second.get_dispatch()[interval], target):
                    return second
            else:
                start_pu = np.where(np.arange(len(dispatch))[:, None] < interval, dispatch, target.p_pu)
                second = self._run_from_start(_Start.SWITCHED, self._build_model(), warm_start, start_pu)
                if second and compute_cost(model, second.iterate.point) < compute_cost(model, iterate.point):
                    return second
            if second:
                self._path.record_stage("plan_comparison", Outcome.REJECTED)
        return first

    def _recover_from_failures(self, warm_start: bytes | None) -> _Solution | None:
        model = self._build_model(has_windows=False)
        target = self._search_target(model, count_near_intervals(self._horizon.duration_hours) - 1, None)
        return self._cross_to_target(_Start.RELAXED, target, warm_start) if target else None

    def _search_target(self, model: HorizonModel, interval: int, planned_pu: FloatArray | None) -> Target | None:
        """An iteration of one interval counts as that part of one in the budget."""
        path, previous_count = self._path, self._path.iteration_count
        target = search_target(model, interval, planned_pu, self._options, self._observer, path)
        self._iteration_budget += (path.iteration_count - previous_count) * (1 - 1 / model.interval_count)
        path.record_stage("plan_search", Outcome.CONVERGED if target else Outcome.REJECTED)
        return target

    def _cross_to_target(self, start: _Start, target: Target, warm_start: bytes | None) -> _Solution | None:
        model = self._build_model(has_windows=start != _Start.RELAXED, is_crossing=True)
        if not (solution := self._run_from_start(start, model, warm_start, build_fastest_ramp(model, target))):
            return None
        return solution._replace(crossing_count=count_steps(model, solution.get_dispatch()[0], target.p_pu) + 1)

    def _build_model(self, *, has_windows: bool = True, is_crossing: bool = False) -> HorizonModel:
        has_windows &= not self._horizon.has_emergency_limits
        return HorizonModel(self._horizon, has_windows=has_windows, is_crossing=is_crossing)

    def _run_from_start(
        self, start: _Start, model: HorizonModel, warm_start: bytes | None, start_pu: FloatArray | None = None
    ) -> _Solution | None:
        """Record the run's outcome. Unless the start is warm, ``warm_start`` only has the state of the N-1 passes."""
        options, path = _limit_passes(self._options, model, is_warm=start == _Start.WARM), self._path
        problem, task = (
            model.build_problem(options),
            HorizonScreening(model, self._security) if self._security else None,
        )
        warm_start, carried = detach_rows(warm_start, problem, task)
        passes, warm = SecurityPasses(task, options.security, carried) if task else None, None
        if start == _Start.WARM and warm_start:
            problem = problem.permit_shortage(model.shortage) if has_stored_shortage(problem, warm_start) else problem
            problem = passes.add_carried_rows(problem) if passes else problem
            warm = decode_warm_start(problem, warm_start)
        iterate = CoupledIterate(problem, Attachment(problem.network, (), ()), SerialPool(()), path)
        weight = min(
            choose_cost_weight(warm.y if warm else None, options, has_priced_limits=False, is_alternative=False),
            {
                _Start.CROSSING: options.extreme_cost_weight,
                _Start.SWITCHED: options.extreme_cost_weight,
                _Start.RELAXED: options.scarcity_cost_weight,
            }.get(start, 1.0),
            passes.choose_largest_weight(problem) if passes else 1.0,
            choose_shortage_weight(iterate, problem.shortage) if problem.shortage else 1.0,
        )
        if passes:
            iterate.options = options = passes.adapt_options(problem, warm)

        def revise_problem(iterate: CoupledIterate) -> bool:
            return check_prices(iterate) or bool(passes and passes.revise_rows(iterate))

        run = Run(options, [], model.shortage, self._observe_iteration, False, revise_problem)
        try:
            if start != _Start.WARM:
                barrier = (
                    options.cold_barrier if start in (_Start.COLD, _Start.CROSSING) else options.local_search_barrier
                )
                dispatch = None if start_pu is None else model.join_rows(start_pu)
                iterate.start(barrier, None, ObjectiveWeights(weight), (), dispatch)
            elif not (warm and start_warm(iterate, warm, weight)):
                path.record_stage(start, Outcome.REJECTED)
                return None
            complete_run(iterate, run)
        except ConvergenceError as error:
            self._reason = str(error)
            path.record_stage(start, Outcome.FAILED)
            return None
        path.record_stage(start, Outcome.CONVERGED)
        return _Solution(model, iterate, run, passes)
