"""Signs of infeasibility that end a first run early. They only start the diagnosis; see journal/diagnosis.md."""

from collections import deque

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.problem import compute_max_norm


class InfeasibilityMonitor:
    def __init__(self, options: SolverOptions) -> None:
        self._options = options
        self._violations: deque[FloatArray] = deque(maxlen=options.steady_iteration_count)
        self._lengths: deque[float] = deque(maxlen=options.steady_iteration_count - 1)

    def suggests_infeasibility(self, iterate: CoupledIterate) -> bool:
        """Record ``iterate``, and return whether a violation is steady or the multipliers diverge."""
        point, y, options, history = iterate.point, iterate.master.y, self._options, self._violations
        imbalance = abs(point.balance[:, 0]).sum()
        history.append(np.append(iterate.replies[:, Reply.VIOLATION], imbalance))
        threshold = np.maximum(options.steady_ratio * np.max(history, axis=0), options.smallest_steady_violation)
        is_steady = np.min(history, axis=0) > threshold
        is_steady[-1] &= compute_max_norm(y) > options.scarcity_price
        self._lengths.append(iterate.length)
        is_conclusive = len(history) == history.maxlen and sum(self._lengths) >= options.steady_total_length
        return bool(is_conclusive and is_steady.any()) or point.dual_scale > options.diverged_dual_scale
