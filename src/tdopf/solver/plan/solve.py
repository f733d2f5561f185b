"""The control flow of a plan: a few runs of the master on the whole horizon, under one iteration budget."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.plan import Horizon, Plan, PlanFailure, PlanFailureCause
from tdopf.model.security_task import SecurityTask
from tdopf.solver.interface import ConvergenceError, IterationReport, SolveError
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import Outcome, SolvePath
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.plan import crossing, serving
from tdopf.solver.plan.battery_reserve import cover_shortfalls
from tdopf.solver.plan.crossing import CrossingState, PlannedInterval, Target
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.imbalances import sum_imbalances
from tdopf.solver.plan.room import find_impossible_moves
from tdopf.solver.plan.runs import RunInputs, Solution, Start, execute_run
from tdopf.solver.plan.schedule import (
    UNSERVED_TOLERANCE_MW,
    build_plan,
    compute_cost,
    get_awards,
    list_reserve_restrictions,
)

ITERATION_BUDGET = 250  # Of all runs of a plan, without its N-1 passes.
_ELASTIC_ITERATION_BUDGET = 150  # If those have all failed.
# No result has a plan's powers, and the reduced feeders are less accurate than this.
PLAN_OPTIONS = replace(
    DEFAULT_OPTIONS,
    primal_tolerance=1e-4,
    dual_tolerance=1e-5,
    master_dual_tolerance=1e-5,
    worst_dual_tolerance=1e-3,
    final_barrier_range=(3e-7, 3e-7),
    direction_limit=3,
    restoration_limit=1,
)
_SERVING_ATTEMPT_COUNT = 3
_LOST_LOAD_FRACTION = 0.01  # An interval with an imbalance of this part of its load cannot be saved.


class _BudgetSpentError(SolveError):
    pass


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

    ``observe_iteration`` may raise an exception to abandon the solve. After a run has converged, a ``SolveError`` only
    ends the attempts to improve its plan.
    """
    return _PlanSolve(horizon, warm_start, security, observe_iteration, options, iteration_budget).find_plan()


def _find_withheld_load(solution: Solution) -> BoolArray:
    """Select the intervals that shed load for a later surplus. A high price alone can be that of an offer."""
    is_withheld = serving.find_withholding_intervals(solution.model, *solution.compute_outputs_and_prices())
    if solution.model.has_route or not is_withheld.any():
        return np.zeros_like(is_withheld)
    return is_withheld & (solution.compute_unserved_power() > UNSERVED_TOLERANCE_MW)


class _PlanSolve:
    def __init__(
        self,
        horizon: Horizon,
        warm_start: bytes | None,
        security: Sequence[SecurityTask] | None,
        observer: Observer | None,
        options: SolverOptions,
        iteration_budget: float,
    ) -> None:
        self._horizon, self._observer, self._iteration_budget = horizon, observer, iteration_budget
        self._near_count, self._path = crossing.count_near_intervals(horizon.duration_hours), SolvePath()
        self._state, self._reason = CrossingState(), ""  # The reason is that of the last failure.
        if warm_start:
            self._state, warm_start = CrossingState.decode_state(warm_start)
        self._inputs = RunInputs(options, security, warm_start, self._observe_iteration, self._path)

    def find_plan(self) -> Plan | PlanFailure:
        solution, path = self._spend_budget(self._find_solution), self._path
        if not solution:
            self._iteration_budget = path.iteration_count + _ELASTIC_ITERATION_BUDGET
            solution = self._spend_budget(self._find_elastic_solution)
        if not solution:
            stages = tuple(map(str, path.entries))
            return PlanFailure(PlanFailureCause.NOT_CONVERGED, self._reason, path.iteration_count, stages)
        return self._complete_plan(solution if solution.start == Start.COLD else self._secure_solution(solution))

    def _spend_budget(self, find_solutions: Callable[[], Iterator[Solution | None]]) -> Solution | None:
        """Return the last of ``find_solutions`` before the end of the budget."""
        solution = None
        try:
            for solution in find_solutions():  # noqa: B007
                pass
            solution = solution and self._serve_all_load(solution)
            solution = solution and self._omit_lost_intervals(solution)
            solution = solution and self._restrict_ramps(solution)
            solution = solution and self._restrict_reserves(solution)
        except SolveError as error:
            if not (solution or isinstance(error, _BudgetSpentError)):
                raise
            self._reason = str(error)
            self._path.record_stage("plan_budget", Outcome.FAILED)
        return solution

    def _find_solution(self) -> Iterator[Solution | None]:
        model = HorizonModel(self._horizon)
        if solution := self._continue_crossing(model):
            yield solution
            return
        if self._inputs.warm_start:
            solution = self._execute_run(Start.WARM, model)
        if not solution and (solution := self._execute_run(Start.COLD, model)):
            solution = self._secure_solution(solution)
        yield solution
        yield self._leave_surplus(solution) if solution else self._recover_from_failures(model)

    def _find_elastic_solution(self) -> Iterator[Solution | None]:
        yield self._execute_run(Start.ELASTIC, HorizonModel(self._horizon, is_elastic=True))

    def _secure_solution(self, solution: Solution) -> Solution:
        """Make the N-1 passes of a large plan. A failure or a deadline leaves the last solution before it."""
        inputs, previous_count = self._inputs, self._path.iteration_count
        for start in (Start.SECURED, Start.REFITTED) if solution.lacks_rows() else ():
            assert inputs.security
            warm_start = solution.refit_rows(inputs.security, is_brief=True)
            self._inputs = inputs._replace(warm_start=warm_start, observe=self._observe_pass)
            if not (secured := self._execute_run(start, solution.model)):
                break
            solution = secured
        self._inputs = inputs
        self._iteration_budget += self._path.iteration_count - previous_count
        return solution

    def _complete_plan(self, solution: Solution) -> Plan:
        iterate, passes, state = (
            solution.iterate,
            solution.passes,
            self._state.encode_state(),
        )
        if passes and solution.has_final_passes():
            passes.finish_run(iterate, solution.run._replace(observe=self._observe_pass))
        plan = build_plan(solution.model, iterate.point, self._path, state + solution.encode_warm_start())
        if not passes or solution.has_final_passes():
            return plan
        return replace(plan, refit_rows=lambda security: state + solution.refit_rows(security))

    def _observe_iteration(self, report: IterationReport) -> None:
        if self._observer:
            self._observer(report)
        if report.iteration >= self._iteration_budget:
            raise _BudgetSpentError(f"did not converge within {report.iteration} iterations")

    def _observe_pass(self, report: IterationReport) -> None:
        """A pass that fails returns to the best solution before it."""
        try:
            if self._observer:
                self._observer(report)
        except SolveError as error:
            raise ConvergenceError(str(error)) from error

    def _leave_surplus(self, first: Solution) -> Solution:
        """Return ``first``, or a solution in which its intervals with a surplus are in a better minimum."""
        model, iterate, dispatch = first.model, first.iterate, first.get_dispatch()
        q_prices = iterate.master.y[:, 1].reshape(model.interval_count, -1) / iterate.weights.cost
        load_mvar = np.array([each.buses.load_mvar.sum() for each in model.islands])
        levels = crossing.compute_surplus_levels(q_prices, load_mvar, self._near_count, iterate.options)
        state, near_level = self._state, float(levels[: self._near_count].max())
        if not (levels.any() and state.is_search_due(near_level)):
            self._state = state.record_skipped_search() if levels.any() else CrossingState()
            return first
        self._state = state.record_rejection(near_level)
        for interval in crossing.list_searched_intervals(levels, self._near_count):
            planned = PlannedInterval(dispatch[interval], iterate.problem.shortage is not None)
            if not (target := self._search_target(model, interval, planned)):
                continue
            if interval < self._near_count:
                second = self._cross_to_target(Start.CROSSING, target, first)
            else:
                second = self._switch_far_intervals(first, target)
            if second:
                return second
        return first

    def _serve_all_load(self, first: Solution) -> Solution:
        """Return a solution that sheds no load which a binding interval would serve, or else ``first``."""
        if not (is_withheld := _find_withheld_load(first)).any():
            return first
        if self._horizon.has_margins:  # No interval sheds the load that only the margins need.
            model = first.model.replace_horizon(replace(first.model.horizon, has_margins=False))
            exact = self._execute_run(Start.RESTRICTED, model, first.get_dispatch())
            if exact and not _find_withheld_load(exact).any():
                return exact
        # Without a policy, any shed load loses its interval, so none is worth arranging.
        if is_withheld[0] or not self._horizon.shortage:
            model = HorizonModel(serving.lower_surplus_price(self._horizon, int(is_withheld.argmax())), is_elastic=True)
            return self._execute_run(Start.REDUCED, model) or first
        solution = first
        for _ in range(_SERVING_ATTEMPT_COUNT):
            model = HorizonModel(serving.require_serving(solution.model, *solution.compute_outputs_and_prices()))
            if not (restricted := self._execute_run(Start.RESTRICTED, model, solution.get_dispatch())):
                break
            solution = restricted
            if not (is_withheld := _find_withheld_load(solution)).any():
                return solution
            if is_withheld[0]:
                break
        return first

    def _omit_lost_intervals(self, first: Solution) -> Solution:
        """A smaller imbalance saves no interval, so nothing is spent on one that is far beyond the plan's errors."""
        model = first.model
        load_mw = np.array([abs(each.buses.load_mw).sum() for each in model.islands])
        is_lost = sum_imbalances(first.iterate.point, model.interval_count).sum(axis=1) > _LOST_LOAD_FRACTION * load_mw
        is_lost[0] = False
        if not is_lost.any():
            return first
        return self._execute_run(Start.REDUCED, HorizonModel(model.horizon, is_elastic=True, is_lost=is_lost)) or first

    def _restrict_ramps(self, first: Solution) -> Solution:
        """Return a solution that keeps the ramp limits on which ``first`` depends, or else ``first``."""
        model, dispatch = first.model, first.get_dispatch()
        if not (
            is_impossible := find_impossible_moves(model, model.base_mva * dispatch[:, : model.generator_count])
        ).any():
            return first
        model = model.replace_horizon(replace(model.horizon, has_strict_ramp=is_impossible))
        return self._execute_run(Start.RESTRICTED, model, dispatch) or first

    def _restrict_reserves(self, first: Solution) -> Solution:
        """Return the cheapest solution in which the batteries have the energy for their awards, or else ``first``."""

        def solve_horizons(horizons: list[Horizon]) -> list[Solution]:
            models = map(first.model.replace_horizon, horizons)
            return list(
                filter(None, (self._execute_run(Start.RESTRICTED, each, first.get_dispatch()) for each in models))
            )

        if solutions := solve_horizons(list_reserve_restrictions(first.model, first.iterate.point)):
            last_mw, first_mw = (get_awards(each.model, each.iterate.point) for each in (solutions[-1], first))
            solutions += solve_horizons(cover_shortfalls(first.model.horizon, last_mw, first_mw))
        return min(solutions, key=lambda each: compute_cost(each.model, each.iterate.point), default=first)

    def _continue_crossing(self, model: HorizonModel) -> Solution | None:
        state = self._state
        if (schedules_pu := state.shift_schedules(self._horizon, model.row_count)) is None:
            return None
        self._state = CrossingState()
        start_pu, route_pu = (crossing.limit_route(model, each) for each in schedules_pu)  # A result may have lagged.
        model = HorizonModel(self._horizon, route_pu=route_pu[: self._near_count].copy())
        if not (solution := self._execute_run(Start.SHIFTED, model, start_pu)):
            return None
        if solution.compute_unserved_power()[0] > UNSERVED_TOLERANCE_MW:  # The next step has become infeasible.
            self._path.record_stage("plan_comparison", Outcome.REJECTED)
            return None
        # A route that followed each solution would fall further behind in every case, so only its end does.
        dispatch, end = solution.get_dispatch(), slice(self._near_count - 1, None)
        np.copyto(route_pu[end], dispatch[end], where=~np.isnan(route_pu[end]))
        self._state = CrossingState(state.crossing_count - 1, schedules_pu=np.array([dispatch, route_pu]))
        return solution

    def _recover_from_failures(self, model: HorizonModel) -> Solution | None:
        target = self._search_target(model, self._near_count - 1, None)
        return self._cross_to_target(Start.RELAXED, target, None) if target else None

    def _search_target(self, model: HorizonModel, interval: int, planned: PlannedInterval | None) -> Target | None:
        """An iteration of one interval counts as that part of one in the budget."""
        path, previous_count = self._path, self._path.iteration_count
        target = crossing.search_target(model, interval, planned, self._inputs.options, self._observer, path)
        self._iteration_budget += (path.iteration_count - previous_count) * (1 - 1 / model.interval_count)
        path.record_stage("plan_search", Outcome.CONVERGED if target else Outcome.REJECTED)
        return target

    def _cross_to_target(self, start: Start, target: Target, first: Solution | None) -> Solution | None:
        """Return None if the run fails, or if the dispatches on the way shed more load than ``first``."""
        model = HorizonModel(self._horizon)
        start_pu = crossing.limit_route(model, np.tile(target.p_pu, (model.interval_count, 1)))
        route_pu = np.where(target.is_regional, start_pu, np.nan)
        route_pu[: target.interval] = np.nan
        model = HorizonModel(self._horizon, route_pu=route_pu[: self._near_count])
        if not (solution := self._execute_run(start, model, start_pu)):
            return None
        if first and (solution.compute_unserved_power() - first.compute_unserved_power()).sum() > UNSERVED_TOLERANCE_MW:
            self._path.record_stage("plan_comparison", Outcome.REJECTED)
            return None
        dispatch = solution.get_dispatch()
        schedules_pu = np.array([dispatch, np.where(target.is_regional, dispatch, np.nan)])
        self._state = CrossingState(crossing.count_cases(model, dispatch[0], target), schedules_pu=schedules_pu)
        return solution

    def _switch_far_intervals(self, first: Solution, target: Target) -> Solution | None:
        """Return None unless the horizon is cheaper with its intervals from that of ``target`` on in that minimum."""
        model, start_pu = first.model, first.get_dispatch()
        start_pu[target.interval :] = target.p_pu
        if not (second := self._execute_run(Start.SWITCHED, model, start_pu)):
            return None
        if compute_cost(model, second.iterate.point) >= compute_cost(model, first.iterate.point):
            self._path.record_stage("plan_comparison", Outcome.REJECTED)
            return None
        self._state = CrossingState()
        return second

    def _execute_run(self, start: Start, model: HorizonModel, start_pu: FloatArray | None = None) -> Solution | None:
        try:
            solution = execute_run(self._inputs, start, model, start_pu)
        except ConvergenceError as error:
            self._reason = str(error)
            self._path.record_stage(start, Outcome.FAILED)
            return None
        self._path.record_stage(start, Outcome.CONVERGED if solution else Outcome.REJECTED)
        return solution
