"""The penalty of the search for the least violation: quadratic up to a threshold, and linear beyond it.

It is minimized by iteratively reweighted least squares. Its multipliers are bounded, whatever the size of a violation,
and a constraint whose multiplier stays below that bound is violated by less than the threshold.

``options`` are the master's ``SolverOptions``, or a kernel's record of them.
"""

import math
from typing import Any

from tdopf.solver.linalg.compilation import compile_inline


@compile_inline
def compute_huber_threshold(barrier: float, options: Any) -> float:
    return options.huber_threshold_per_root_barrier * math.sqrt(barrier)


@compile_inline
def compute_softness(
    softness: float, violation: float, largest_multiplier: float, barrier: float, options: Any
) -> float:
    """Return the inverse weight that follows ``softness``, at which ``violation`` has ``largest_multiplier``."""
    target = max(violation, compute_huber_threshold(barrier, options)) / largest_multiplier
    return max(target, options.barrier_ratio * softness)
