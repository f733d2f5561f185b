"""The control flow of a plan: a few runs of the master on the whole horizon, under one iteration budget."""

from collections.abc import Sequence
from dataclasses import replace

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
from tdopf.solver.master.starts import Start
from tdopf.solver.master.warm_start import decode_warm_start, encode_warm_start, has_stored_shortage, start_warm
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.schedule import build_plan
from tdopf.solver.plan.security import HorizonScreening
from tdopf.solver.serial_pool import SerialPool

ITERATION_BUDGET = 250  # Of all runs of a plan.
# No result has a plan's powers, and the reduced feeders are less accurate than this.
PLAN_OPTIONS = replace(
    DEFAULT_OPTIONS,
    primal_tolerance=1e-5,
    dual_tolerance=1e-5,
    master_dual_tolerance=1e-5,
    worst_dual_tolerance=1e-3,
    relative_gap=3e-7,
    final_barrier_range=(1e-8, 1e-5),
    iteration_limit=100,
    restoration_limit=1,
)


class _BudgetSpentError(ConvergenceError):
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

    ``observe_iteration`` may raise an exception to abandon the solve.
    """

    def observe(report: IterationReport) -> None:
        if observe_iteration:
            observe_iteration(report)
        if report.iteration >= iteration_budget:
            raise _BudgetSpentError(f"did not converge within {iteration_budget} iterations")

    path, reason = SolvePath(), ""
    has_windows = horizon.calibration is not None and not horizon.has_emergency_limits
    # The windows are estimates, so the last run has none.
    for start, is_windowed in ((Start.WARM, has_windows), (Start.COLD, has_windows), (Start.REWEIGHTED, False)):
        if start == Start.WARM and not warm_start:
            continue
        model = HorizonModel(horizon, has_windows=is_windowed)
        try:
            if plan := _run_from_start(model, start, warm_start, security, options, observe, path):
                return plan
        except ConvergenceError as error:
            path.record_stage(start, Outcome.FAILED)
            reason = str(error)
            if isinstance(error, _BudgetSpentError):
                break
    return PlanFailure(PlanFailureCause.NOT_CONVERGED, reason, path.iteration_count, tuple(map(str, path.entries)))


def _run_from_start(
    model: HorizonModel,
    start: Start,
    warm_start: bytes | None,
    security: Sequence[SecurityTask] | None,
    options: SolverOptions,
    observe: Observer,
    path: SolvePath,
) -> Plan | None:
    """Return None if ``warm_start`` is of another horizon or too distant. Raise ``ConvergenceError`` on a failure."""
    problem = model.build_problem(options)
    task = HorizonScreening(model, security) if security else None
    warm_start, carried = detach_rows(warm_start, problem, task)
    passes, warm = SecurityPasses(task, options.security, carried) if task else None, None
    if start == Start.WARM and warm_start:
        problem = problem.permit_shortage(model.shortage) if has_stored_shortage(problem, warm_start) else problem
        problem = passes.add_carried_rows(problem) if passes else problem
        warm = decode_warm_start(problem, warm_start)
    iterate = CoupledIterate(problem, Attachment(problem.network, (), ()), SerialPool(()), path)
    prices = warm.y if warm else None
    weight = min(
        choose_cost_weight(prices, options, has_priced_limits=False, is_alternative=start == Start.REWEIGHTED),
        passes.choose_largest_weight(problem) if passes else 1.0,
        choose_shortage_weight(iterate, problem.shortage) if problem.shortage else 1.0,
    )
    if start != Start.WARM:
        iterate.start(options.cold_barrier, None, ObjectiveWeights(weight))
    elif not (warm and start_warm(iterate, warm, weight)):
        path.record_stage(start, Outcome.REJECTED)
        return None
    run = Run(options, [], model.shortage, observe, True, passes.revise_rows if passes else None)
    complete_run(iterate, run)
    path.record_stage(start, Outcome.CONVERGED)
    if passes:
        passes.finish_run(iterate, run)
    warm_start = encode_warm_start(iterate.problem, iterate.master)
    return build_plan(model, iterate.point, path, passes.attach_final_rows(warm_start) if passes else warm_start)
