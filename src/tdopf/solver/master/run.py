"""A run from its start to the result: the central path, the second start and the refinements."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import ConvergenceError, Operation
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.holding import compute_total_cost
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.master.path import Outcome
from tdopf.solver.master.recovery import has_new_negative_prices
from tdopf.solver.master.shortage import continue_with_shortage, exceeds_shortage_prices, has_shortage_prices
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import DevicePolicy, Reply
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.start import mirror_dispatch

SECOND_START = "second_start"


class Run(NamedTuple):
    """The rules of one run."""

    options: SolverOptions
    device_policies: list[DevicePolicy]
    shortage: ShortagePolicy | None
    observe: Observer | None
    is_first: bool  # No diagnosis precedes it, so a sign of infeasibility ends it.
    revise: Callable[[CoupledIterate], bool] | None = None  # See ``follow_central_path``.
    start_operation: Operation = Operation.START  # Of a shortage. RESTART keeps the saved solution.


def complete_run(iterate: CoupledIterate, run: Run) -> None:
    """Move the started ``iterate`` to an optimum, with a shortage if its prices call for one."""

    def create_monitor() -> InfeasibilityMonitor | None:
        return InfeasibilityMonitor(run.options) if run.is_first else None

    if (policy := run.shortage) and not iterate.problem.shortage:
        follow_central_path(iterate, run.options, run.observe, create_monitor(), has_shortage_prices, run.revise)
        is_short = has_shortage_prices(iterate) or _has_excess_in_shortage(iterate)
        if not (is_short or exceeds_shortage_prices(iterate, policy)):
            return
        continue_with_shortage(iterate, policy, run.device_policies, run.start_operation)
    follow_central_path(iterate, run.options, run.observe, create_monitor(), revise=run.revise)
    if run.is_first and not policy and _has_excess_in_shortage(iterate):
        raise ConvergenceError("did not converge: the solution may cover a deficit with an emergency excess")


def _has_excess_in_shortage(iterate: CoupledIterate) -> bool:
    return bool(iterate.replies[:, Reply.HAS_EXCESS_IN_SHORTAGE].any())


def needs_second_start(iterate: CoupledIterate, warm: MasterIterate | None) -> bool:
    """Return whether the run from ``warm``, or from a cold start, has converged at newly negative prices."""
    prices = iterate.master.y / iterate.weights.cost
    return has_new_negative_prices(prices, warm.y if warm else np.zeros_like(prices), iterate.options)


def compare_second_start(iterate: CoupledIterate, run: Run) -> Outcome:
    """Leave the converged ``iterate`` at the cheaper of its solution and the one from the mirrored dispatch."""
    options, first = run.options, iterate.save_solution()
    dispatch = mirror_dispatch(iterate.problem, iterate.master)
    with suppress(ConvergenceError):
        # With larger costs, the first steps would leave that dispatch.
        weights = ObjectiveWeights(options.extreme_cost_weight)
        iterate.start(options.cold_barrier, None, weights, run.device_policies, dispatch, Operation.RESTART)
        # A solution exists already, so a difficult run is not worth its time.
        options = replace(options, iteration_limit=options.search_iteration_limit, restoration_limit=0)
        follow_central_path(iterate, options, run.observe, InfeasibilityMonitor(options))
        gain = compute_total_cost(first) - compute_total_cost(iterate)
        if gain > options.dual_tolerance * abs(first.compute_objective()):  # The accuracy of a minimum.
            return iterate.path.record_stage(SECOND_START, Outcome.CONVERGED)
    iterate.restore_solution(first)
    return iterate.path.record_stage(SECOND_START, Outcome.REJECTED)
