"""The penalty of the search for the least violation: quadratic up to a threshold, and linear beyond it.

It is minimized by iteratively reweighted least squares. Its multipliers are bounded, whatever the size of a violation,
and a constraint whose multiplier stays below that bound is violated by less than the threshold.
"""

import math

from tdopf.solver.options import SolverOptions


def compute_huber_threshold(barrier: float, options: SolverOptions) -> float:
    return options.huber_threshold_per_root_barrier * math.sqrt(barrier)


def compute_softness(
    softness: float, violation: float, largest_multiplier: float, barrier: float, options: SolverOptions
) -> float:
    """Return the inverse weight that follows ``softness``, at which ``violation`` has ``largest_multiplier``."""
    target = max(violation, compute_huber_threshold(barrier, options)) / largest_multiplier
    return max(target, options.softness_ratio * softness)
