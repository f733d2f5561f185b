"""The shared iteration budget of a solve's searches for a cheaper solution.

See journal/bugs/peak-missed-its-deadline.md.
"""

from collections.abc import Callable

from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.options import SolverOptions


def count_remaining_iterations(iterate: CoupledIterate) -> int:
    """Return what ``search_work_limit`` leaves after every iteration of the solve so far."""
    return max(iterate.options.search_work_limit // max(len(iterate.replies), 1) - iterate.iteration_count, 0)


def has_search_budget(iterate: CoupledIterate, iteration_count: int = 1) -> bool:
    """Return whether ``iteration_count`` iterations remain. If not, the result is marked as cut short."""
    has_budget = count_remaining_iterations(iterate) >= iteration_count
    iterate.path.is_cut_short |= not has_budget
    return has_budget


def follow_within_budget(
    iterate: CoupledIterate,
    options: SolverOptions,
    observe: Observer | None,
    monitor: InfeasibilityMonitor | None = None,
    revise: Callable[[CoupledIterate], bool] | None = None,
    is_abandoned: Callable[[CoupledIterate], bool] | None = None,
) -> bool:
    """Like ``follow_central_path``, but the run fails when the budget is spent, which marks the result."""

    def is_interrupted(iterate: CoupledIterate) -> bool:
        if not has_search_budget(iterate):
            raise ConvergenceError(f"the search budget is spent after {iterate.iteration_count} iterations")
        return bool(is_abandoned and is_abandoned(iterate))

    return follow_central_path(iterate, options, observe, monitor, is_interrupted, revise)
