"""The master's searches among the sides of loads' jumps; see journal/bugs/load-between-sides-of-a-jump.md.

Feeders normally confine their loads within the run; see feeder/load_sides.py. These further runs serve the feeders that
have deferred that choice, a result whose every excess may be due to a side, and a failed run.
"""

import math
from contextlib import suppress
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, IntegerArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.device_recovery import find_failing_feeders
from tdopf.solver.master.holding import compute_total_cost
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.master.search_budget import follow_within_budget, has_search_budget
from tdopf.solver.master.side_tolerance import may_sides_remove_excesses
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Action, LoadSide, Reply


def has_loads_on_jumps(iterate: CoupledIterate) -> bool:
    return bool(iterate.replies[:, Reply.JUMP_PORT_COUNT].any())


def confine_loads(
    iterate: CoupledIterate, options: SolverOptions, observe: Observer | None, *, has_devices: bool
) -> None:
    """Move the converged ``iterate`` to an optimum with no load on a jump, or restore it if every attempt fails.

    A feeder tries each ``LoadSide``, then each again with device moves, until it converges without a new excess.
    After one attempt has converged, the others are subject to the search budget.
    """
    if not has_loads_on_jumps(iterate):
        return
    saved, arguments = iterate.save_solution(), np.full(len(iterate.replies), LoadSide.INNER)
    best_cost, best_arguments, retry_iteration_count = math.inf, arguments, 0
    while arguments.max() < len(LoadSide) * (1 + has_devices):
        first_iteration = iterate.iteration_count
        cost, needs_retry = _run_attempt(iterate, arguments, options, observe, is_optional=best_cost < math.inf)
        if cost < best_cost:
            retry_iteration_count = 2 * (iterate.iteration_count - first_iteration)  # With this attempt's repetition.
            if not needs_retry.any() or not has_search_budget(iterate, retry_iteration_count):
                return
            best_cost, best_arguments = cost, arguments
        iterate.restore_solution(saved)
        if not needs_retry.any() or not has_search_budget(iterate, retry_iteration_count):
            break
        arguments = arguments + needs_retry
    # A feeder saves one solution, which every attempt starts from, so the cheapest attempt is repeated.
    if best_cost < math.inf and _run_attempt(iterate, best_arguments, options, observe)[0] == math.inf:
        iterate.restore_solution(saved)


def _run_attempt(
    iterate: CoupledIterate,
    arguments: IntegerArray,
    options: SolverOptions,
    observe: Observer | None,
    *,
    is_optional: bool = False,
) -> tuple[float, BoolArray]:
    """Return the total cost, which is infinite after a failure, and which feeders should try their next argument."""
    bus_index, is_confined = iterate.attachment.bus_index, np.zeros(len(arguments), bool)
    exceeded_counts, relaxed_cost = iterate.replies[:, Reply.EXCEEDED_GROUP_COUNT].copy(), compute_total_cost(iterate)
    try:
        while has_loads_on_jumps(iterate):  # A confined port stays confined, so this ends.
            is_confined |= iterate.replies[:, Reply.JUMP_PORT_COUNT] > 0
            iterate.recenter(options.rounding_barrier, Action.CONFINE, arguments)
            follow = follow_within_budget if is_optional else follow_central_path
            follow(iterate, options, observe, InfeasibilityMonitor(options))
    except ConvergenceError:
        is_failing = find_failing_feeders(iterate.replies, bus_index, iterate.master.voltage, iterate.options)
        is_failing &= is_confined
        return math.inf, is_failing if is_failing.any() else is_confined
    has_new_excess = iterate.replies[:, Reply.EXCEEDED_GROUP_COUNT] > exceeded_counts
    if exceeded_counts.any():  # The result is degraded anyway, and no side is cheaper than the unconfined solution.
        has_new_excess &= compute_total_cost(iterate) - relaxed_cost > options.side_search_gain * abs(relaxed_cost)
    needs_retry = is_confined & np.isin(bus_index, bus_index[has_new_excess])
    if has_new_excess.any() and not (needs_retry.any() or exceeded_counts.any()):  # The cause is on another bus.
        needs_retry = is_confined
    return compute_total_cost(iterate), needs_retry


def find_feeders_near_band(iterate: CoupledIterate) -> BoolArray:
    """Return whether each feeder of the failed ``iterate`` is failing and has a port for ``LoadSide.BAND``."""
    replies, bus_index = iterate.replies, iterate.attachment.bus_index
    is_failing = find_failing_feeders(replies, bus_index, iterate.master.voltage, iterate.options)
    return is_failing & (replies[:, Reply.BAND_PORT_COUNT] > 0)


def solve_with_loads_in_band(iterate: CoupledIterate, options: SolverOptions, observe: Observer | None) -> None:
    """Move a started iterate to an optimum with no load on a jump, or raise ``ConvergenceError``.

    Where a jump allows two power flows, a run can stall in the one outside the band although the other is feasible.
    """
    with suppress(ConvergenceError):
        follow_central_path(iterate, _limit_iterations(options), observe, InfeasibilityMonitor(options))
    # The failed run's multipliers would trigger a monitor at once.
    _confine_to_band(iterate, find_feeders_near_band(iterate), options, observe, None)


def _has_excesses_near_band(iterate: CoupledIterate) -> bool:
    """Return whether ``LoadSide.BAND`` may remove every excess, in which case no feeder has tried it by itself.

    At ``scarcity_cost_weight``, a price above ``scarcity_price`` shows that the network needs the excesses, so hard
    bounds on those loads would make it infeasible. The weight alone can be due to the previous interval's prices.
    """
    options, weight, replies = iterate.options, iterate.weights.cost, iterate.replies
    if weight <= options.scarcity_cost_weight and abs(iterate.master.y).max() > weight * options.scarcity_price:
        return False
    has_ports = replies[replies[:, Reply.EXCEEDED_GROUP_COUNT] > 0, Reply.BAND_PORT_COUNT].any()
    return bool(has_ports) and may_sides_remove_excesses(replies, iterate.attachment.bus_index)


def compare_with_band(iterate: CoupledIterate, options: SolverOptions, observe: Observer | None) -> None:
    """Leave the converged ``iterate`` at ``LoadSide.BAND`` in the feeders with an excess, if that lowers the cost.

    The search is exempt from the budget, because a case that can meet its limits must not be degraded.
    """
    if not _has_excesses_near_band(iterate):
        return
    has_excess, saved = iterate.replies[:, Reply.EXCEEDED_GROUP_COUNT] > 0, iterate.save_solution()
    with suppress(ConvergenceError):
        _confine_to_band(iterate, has_excess, options, observe, InfeasibilityMonitor(options))
        if compute_total_cost(iterate) < compute_total_cost(saved):
            return
    iterate.restore_solution(saved)


def _confine_to_band(
    iterate: CoupledIterate,
    is_selected: BoolArray,
    options: SolverOptions,
    observe: Observer | None,
    monitor: InfeasibilityMonitor | None,
) -> None:
    sides = np.where(is_selected, LoadSide.BAND, LoadSide.INNER)
    while True:
        iterate.recenter(max(iterate.barrier, options.rounding_barrier), Action.CONFINE, sides)
        follow_central_path(iterate, _limit_iterations(options), observe, monitor)
        if not has_loads_on_jumps(iterate):
            return


def _limit_iterations(options: SolverOptions) -> SolverOptions:
    return replace(options, iteration_limit=options.search_iteration_limit, restoration_limit=0)
