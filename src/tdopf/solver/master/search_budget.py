"""The shared iteration budget of a solve's searches for a cheaper solution; see journal/peak-missed-its-deadline.md."""

from dataclasses import replace

from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.options import SolverOptions


def count_remaining_iterations(iterate: CoupledIterate) -> int:
    """Return what ``search_work_limit`` leaves after every iteration of the solve so far."""
    return max(iterate.options.search_work_limit // max(len(iterate.replies), 1) - iterate.iteration_count, 0)


def apply_search_budget(iterate: CoupledIterate, options: SolverOptions) -> SolverOptions:
    """Return the options of a run that starts at ``iterate`` and fails when the budget is spent."""
    return replace(options, iteration_limit=min(options.iteration_limit, count_remaining_iterations(iterate)))
