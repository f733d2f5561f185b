"""A feeder's limits as a penalty, while the master searches for the least violation."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.huber import compute_softness


def _get_excess(subproblem: Subproblem) -> FloatArray:
    return np.maximum(-subproblem.get_limit_values()[subproblem.hard_count :], 0.0)


def update_softness(subproblem: Subproblem, barrier: float) -> None:
    """Reweight the penalty of a linearized subproblem, for its next linearization."""
    options, excess = subproblem.options, _get_excess(subproblem)
    # A gross violation gets smaller multipliers, so that it does not push other feeders beyond their limits.
    multiplier_sum = options.largest_limit_multiplier / max(1.0, excess.max(initial=0.0) / options.gross_violation)
    subproblem.softness = compute_softness(subproblem.softness, float(excess.sum()), multiplier_sum, barrier, options)


def compute_penalty(subproblem: Subproblem) -> float:
    """Return the sum of a linearized subproblem's violations, each times its multiplier."""
    dual = subproblem.iterate.dual[subproblem.hard_count :]
    return subproblem.problem.limit_weight * float(_get_excess(subproblem) @ dual)
