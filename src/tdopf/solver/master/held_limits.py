"""The comparison of a solution that holds priced limits above their price with the solution that exceeds them.

During a run, a group of limits holds up to several times its price, because the duals of a step overshoot. The duals of
a solution are exact, so an excess is cheaper wherever they are above the price.
"""

from contextlib import suppress
from dataclasses import replace

from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.holding import compute_total_cost
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.search_budget import follow_within_budget, has_search_budget
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Action, Reply


def release_held_limits(iterate: CoupledIterate, options: SolverOptions, observe: Observer | None) -> None:
    """Release the limits that the converged ``iterate`` holds above their price, for as long as its cost falls."""
    if not _holds_limits_above_price(iterate) or not has_search_budget(iterate):
        return
    best, last_iteration = iterate.save_solution(), iterate.iteration_count + options.search_iteration_limit
    with suppress(ConvergenceError):
        while _holds_limits_above_price(iterate):
            iterate.recenter(options.rounding_barrier, Action.RELEASE)
            options = replace(options, iteration_limit=last_iteration - iterate.iteration_count, restoration_limit=0)
            follow_within_budget(iterate, options, observe)
            gain = compute_total_cost(best) - compute_total_cost(iterate)
            if gain <= iterate.options.dual_tolerance * abs(best.compute_objective()):  # The accuracy of a minimum.
                break
            best = iterate.save_solution()
    iterate.restore_solution(best)


def _holds_limits_above_price(iterate: CoupledIterate) -> bool:
    return bool((iterate.replies[:, Reply.LARGEST_HELD_PRICE] > 1).any())
