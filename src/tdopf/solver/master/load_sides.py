"""The runs that move loads off the jumps of their models; see journal/load-between-sides-of-a-jump.md.

A run lets a load on a jump draw any power between the two sides, which its model does not. Each such load is then
confined to one side by a voltage bound, and the run continues.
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
from tdopf.solver.master.search_budget import apply_search_budget, count_remaining_iterations
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Action, LoadSide, Reply


def has_loads_on_jumps(iterate: CoupledIterate) -> bool:
    return bool(iterate.replies[:, Reply.JUMP_PORT_COUNT].any())


def confine_loads(
    iterate: CoupledIterate,
    options: SolverOptions,
    observe: Observer | None,
    monitor: InfeasibilityMonitor | None,
    *,
    has_devices: bool,
) -> None:
    """Move the converged ``iterate`` to an optimum with no load on a jump, or restore it if every attempt fails.

    A feeder tries each ``LoadSide``, then each again with device moves, until it converges without a new excess.
    After one attempt has converged, the others are subject to the search budget.
    """
    saved, arguments = iterate.save_solution(), np.full(len(iterate.replies), LoadSide.INNER)
    best_cost, best_arguments, retry_iteration_count = math.inf, arguments, 0
    while arguments.max() < len(LoadSide) * (1 + has_devices):
        first_iteration = iterate.iteration_count
        cost, needs_retry = _run_attempt(
            iterate, arguments, options, observe, monitor, is_optional=best_cost < math.inf
        )
        if cost < best_cost:
            retry_iteration_count = 2 * (iterate.iteration_count - first_iteration)  # With this attempt's repetition.
            if not needs_retry.any() or count_remaining_iterations(iterate) < retry_iteration_count:
                return
            best_cost, best_arguments = cost, arguments
        iterate.restore_solution(saved)
        if not needs_retry.any() or count_remaining_iterations(iterate) < retry_iteration_count:
            break
        arguments = arguments + needs_retry
    # A feeder cannot save a confined solution, so the cheapest attempt is repeated.
    if best_cost < math.inf and _run_attempt(iterate, best_arguments, options, observe, monitor)[0] == math.inf:
        iterate.restore_solution(saved)


def _run_attempt(
    iterate: CoupledIterate,
    arguments: IntegerArray,
    options: SolverOptions,
    observe: Observer | None,
    monitor: InfeasibilityMonitor | None,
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
            run_options = apply_search_budget(iterate, options) if is_optional else options
            follow_central_path(iterate, run_options, observe, monitor)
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


def has_excesses_near_band(iterate: CoupledIterate) -> bool:
    """Return whether a feeder that exceeds priced limits has a port for ``LoadSide.BAND``.

    At ``scarcity_cost_weight``, a price above ``scarcity_price`` shows that the network needs the excesses, so hard
    bounds on those loads would make it infeasible. The weight alone can be due to the previous interval's prices.
    """
    options, weight = iterate.options, iterate.weights.cost
    if weight <= options.scarcity_cost_weight and abs(iterate.master.y).max() > weight * options.scarcity_price:
        return False
    port_counts = iterate.replies[iterate.replies[:, Reply.EXCEEDED_GROUP_COUNT] > 0, Reply.BAND_PORT_COUNT]
    return bool(len(port_counts) and port_counts.all())


def compare_with_band(iterate: CoupledIterate, options: SolverOptions, observe: Observer | None) -> bool:
    """Return whether ``LoadSide.BAND`` in the feeders with an excess lowers the cost. If not, restore ``iterate``.

    If each of those feeders has a port for it, the search may remove every excess, so it is exempt from the budget.
    """
    has_excess = iterate.replies[:, Reply.EXCEEDED_GROUP_COUNT] > 0
    is_optional = not iterate.replies[has_excess, Reply.BAND_PORT_COUNT].all()
    if is_optional and not count_remaining_iterations(iterate):
        return False
    saved = iterate.save_solution()
    with suppress(ConvergenceError):
        _confine_to_band(iterate, has_excess, options, observe, InfeasibilityMonitor(options), is_optional=is_optional)
        if compute_total_cost(iterate) < compute_total_cost(saved):
            return True
    iterate.restore_solution(saved)
    return False


def _confine_to_band(
    iterate: CoupledIterate,
    is_selected: BoolArray,
    options: SolverOptions,
    observe: Observer | None,
    monitor: InfeasibilityMonitor | None,
    *,
    is_optional: bool = False,
) -> None:
    sides = np.where(is_selected, LoadSide.BAND, LoadSide.INNER)
    while True:
        iterate.recenter(max(iterate.barrier, options.rounding_barrier), Action.CONFINE, sides)
        run_options = apply_search_budget(iterate, options) if is_optional else options
        follow_central_path(iterate, _limit_iterations(run_options), observe, monitor)
        if not has_loads_on_jumps(iterate):
            return


def _limit_iterations(options: SolverOptions) -> SolverOptions:
    return replace(options, iteration_limit=options.search_iteration_limit, restoration_limit=0)
