"""The choice of the next barrier."""

import numpy as np

from tdopf.solver.master.coupled import CoupledIterate, Residuals
from tdopf.solver.options import SolverOptions


def compute_final_barrier(iterate: CoupledIterate) -> float:
    """Return the barrier at which the objective exceeds the optimum by the relative gap.

    Each active inequality adds the barrier times its weight, and about one is active per free variable.
    """
    network, options = iterate.problem.network, iterate.options
    gap = np.clip(options.relative_gap_per_feeder * len(iterate.power), *options.relative_gap_range)
    weight = 1 + 2 * network.generators.in_service.sum() + 4 * abs(iterate.power).sum() / network.base_mva
    return float(
        np.clip(gap * iterate.cost_scale * abs(iterate.compute_objective()) / weight, *options.final_barrier_range)
    )


def choose_barrier(
    barrier: float,
    mean_product: float,
    step_length: float,
    residuals: Residuals,
    final_barrier: float,
    options: SolverOptions,
) -> float:
    """Return the next barrier, which is smaller only if the master and every feeder meet that level's tolerance.

    ``mean_product`` is the mean of the master's ``slack * dual``, and ``step_length`` that of the last step.
    """
    target = mean_product * max(options.barrier_ratio, (1 - step_length) ** 2)
    error = max(residuals.primal, residuals.mismatch, residuals.largest_dual)
    return min(barrier, max(target, error / options.level_tolerance, final_barrier))
