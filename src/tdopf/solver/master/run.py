"""One run to an optimum, and the further runs that compare it with another dispatch or other supply voltages."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import ConvergenceError, Operation
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.holding import cannot_reach_cost, compute_total_cost
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.master.path import Outcome
from tdopf.solver.master.recovery import cross_windows, has_new_negative_prices
from tdopf.solver.master.search_budget import follow_within_budget, has_search_budget
from tdopf.solver.master.shortage import (
    ShortageMonitor,
    choose_shortage_weight,
    exceeds_shortage_prices,
    restart_run,
    take_in_shortage,
)
from tdopf.solver.master.supply_voltages import (
    bound_deepened_excesses,
    bound_excesses_at_high_offers,
    needs_supply_voltages,
    revoke_shortage_terms,
)
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import DevicePolicy, Reply
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.start import mirror_dispatch

SECOND_START = "second_start"
_CONTINUED_BARRIER = 3e-3  # A run that was nearly solved continues from this barrier after a change of its bounds.
# With larger costs, a first excess's price looks like a sign of infeasibility. Smaller ones delay a large grid.
_WEIGHT_WITHOUT_SHEDDING = 0.01
_DERATING_LIMIT = 20


class Run(NamedTuple):
    """The rules of one run."""

    options: SolverOptions
    device_policies: list[DevicePolicy]
    shortage: ShortagePolicy | None
    observe: Observer | None
    is_first: bool  # No diagnosis precedes it, so a sign of infeasibility ends it.
    revise: Callable[[CoupledIterate], bool] | None = None  # See ``follow_central_path``.


def complete_run(iterate: CoupledIterate, run: Run) -> None:
    """Move the started ``iterate`` to an optimum, with a shortage if its prices call for one."""

    def follow_path(is_interrupted: Callable[[CoupledIterate], bool] | None = None) -> bool:
        monitor = InfeasibilityMonitor(run.options) if run.is_first else None
        return follow_central_path(iterate, run.options, run.observe, monitor, is_interrupted, run.revise)

    is_converged = is_new_shortage = False
    if (policy := run.shortage) and not iterate.problem.shortage:
        is_converged = follow_path(ShortageMonitor().suggests_shortage) and not exceeds_shortage_prices(iterate, policy)
        if not is_converged:
            is_new_shortage = take_in_shortage(iterate, policy, run.device_policies)
    if iterate.problem.shortage and iterate.replies[:, Reply.HAS_PRICED_LIMITS].any():
        follow_path(needs_supply_voltages)
        if bound_deepened_excesses(iterate, suspects_controls=True) or is_new_shortage:
            restart_run(iterate, run.device_policies, _CONTINUED_BARRIER)
    if not is_converged:
        follow_path()
    while bound_deepened_excesses(iterate):
        _restart_with_bounds(iterate, run)
        follow_path()
    for _ in range(_DERATING_LIMIT):
        if not iterate.replies[:, Reply.NEEDS_DERATING].any():
            break
        restart_run(iterate, run.device_policies, _CONTINUED_BARRIER)
        follow_path()


def _restart_with_bounds(iterate: CoupledIterate, run: Run) -> None:
    """Continue the converged ``iterate`` with new ``supply_voltages``, which may need shed load."""
    barrier = _CONTINUED_BARRIER if iterate.problem.shortage else run.options.shortage_barrier
    iterate.permit_shortage(run.shortage)
    weight = choose_shortage_weight(iterate, run.shortage) if run.shortage else 1.0
    restart_run(iterate, run.device_policies, barrier, weight)


def compare_without_shedding(iterate: CoupledIterate, run: Run) -> None:
    """If the converged ``iterate`` sheds load or bounds excesses where no bus is short, try it without that.

    The price of a first excess can exceed that of the load which causes it, but only money justifies shedding.
    """
    if (terms := revoke_shortage_terms(iterate)) is None:
        return
    supply_voltages, has_shortage = terms
    # The feeder that has shed load must push its neighbours beyond their windows, at the price of a first excess.
    run = run._replace(options=cross_windows(run.options))

    def start_run() -> None:
        if not has_shortage:
            iterate.full_problem = iterate.full_problem.forbid_shortage()
        restart_run(iterate, run.device_policies, _CONTINUED_BARRIER, _WEIGHT_WITHOUT_SHEDDING)

    def is_better(first: CoupledIterate) -> bool:
        loss = iterate.compute_objective() - first.compute_objective()
        return loss < run.options.dual_tolerance * abs(first.compute_objective()) and not bound_deepened_excesses(
            iterate
        )

    def is_abandoned(first: CoupledIterate, running: CoupledIterate) -> bool:
        return not running.has_relaxed_devices() and cannot_reach_cost(CoupledIterate.compute_objective, first, running)

    _compare_supply_voltages(iterate, run, "without_shedding", supply_voltages, start_run, is_better, is_abandoned)


def compare_with_bounds(iterate: CoupledIterate, run: Run) -> None:
    """If an expensive redispatch has deepened an excess, try bounding it.

    Shedding may then cost no more than the deeper excess had saved; otherwise the supply voltage is out of reach.
    """
    if (supply_voltages := bound_excesses_at_high_offers(iterate)) is None:
        return

    rise = np.where(supply_voltages > 0, supply_voltages - iterate.replies[:, Reply.ANCHOR_V], 0.0)
    scaled_saving = -(rise * iterate.replies[:, Reply.SLOPE_P]) @ iterate.replies[:, Reply.GRADIENT_P]
    saving = max(float(scaled_saving) / (iterate.cost_scale * iterate.problem.network.base_mva), 0.0)

    def is_affordable(first: CoupledIterate) -> bool:
        tolerance = run.options.dual_tolerance * abs(first.compute_objective())
        return bool(iterate.compute_penalty() <= first.compute_penalty() + saving + tolerance)

    start_run = partial(_restart_with_bounds, iterate, run)
    _compare_supply_voltages(iterate, run, "excesses_bounded", supply_voltages, start_run, is_affordable)


def _compare_supply_voltages(
    iterate: CoupledIterate,
    run: Run,
    stage: str,
    supply_voltages: FloatArray,
    start_run: Callable[[], None],
    is_accepted: Callable[[CoupledIterate], bool],
    is_abandoned: Callable[[CoupledIterate, CoupledIterate], bool] | None = None,
) -> None:
    """Make a run with ``supply_voltages``, and return to the first solution unless ``is_accepted`` of that."""
    if not has_search_budget(iterate, run.options.stall_limit):
        return
    first, iterate.supply_voltages = iterate.save_solution(), supply_voltages
    options = replace(run.options, iteration_limit=run.options.search_iteration_limit)
    with suppress(ConvergenceError):
        start_run()
        monitor, is_dearer = InfeasibilityMonitor(options), partial(is_abandoned, first) if is_abandoned else None
        if follow_within_budget(iterate, options, run.observe, monitor, run.revise, is_dearer) and is_accepted(first):
            iterate.path.record_stage(stage, Outcome.CONVERGED)
            return
    iterate.restore_solution(first)
    iterate.path.record_stage(stage, Outcome.REJECTED)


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
