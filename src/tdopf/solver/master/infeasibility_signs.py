"""Signs of infeasibility that end a first run early. They only start the diagnosis.

See journal/decisions/diagnosis.md.
"""

from collections import deque

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.huber import compute_huber_threshold
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply
from tdopf.solver.units import PRICE_SCALE


class InfeasibilityMonitor:
    def __init__(self, options: SolverOptions) -> None:
        self._options = options
        self._violations: deque[FloatArray] = deque(maxlen=options.steady_iteration_count)
        self._lengths: deque[float] = deque(maxlen=options.steady_iteration_count - 1)

    def suggests_infeasibility(self, iterate: CoupledIterate) -> bool:
        """Record ``iterate``, and return whether a violation is steady or the multipliers diverge."""
        if not iterate.length:  # A start or a recentring, which moves the iterate away from its limits.
            self._violations.clear()
        return self._record_violations(iterate) or PRICE_SCALE * iterate.point.dual_scale > self._options.scarcity_price

    def _record_violations(self, iterate: CoupledIterate) -> bool:
        replies, options, history = iterate.replies, self._options, self._violations
        # The elastic coupling lets a feeder trade a violation for a mismatch of its voltage.
        mismatch = iterate.master.voltage[iterate.attachment.bus_index] - replies[:, Reply.ANCHOR_V]
        violation, imbalance = replies[:, Reply.VIOLATION], abs(iterate.point.balance[:, 0]).sum()
        by_feeder = np.array([violation, violation + abs(mismatch)]) * (1 - replies[:, Reply.HAS_PRICED_LIMITS])
        history.append(np.append(by_feeder, imbalance))
        smallest = compute_huber_threshold(iterate.barrier, options)  # The barrier can cause a smaller violation.
        threshold = np.maximum(options.steady_ratio * np.max(history, axis=0), smallest)
        is_steady = np.min(history, axis=0) > threshold
        # Among thousands of feeders, a minor violation can be steady by chance.
        is_steady[:-1] &= history[-1][:-1] >= options.significant_error_fraction * by_feeder.max(initial=0.0)
        is_steady[-1] &= abs(iterate.master.y).max() > options.scarcity_price
        self._lengths.append(iterate.length)
        # To first order, one full step removes any violation.
        is_conclusive = len(history) == history.maxlen and sum(self._lengths) > 1
        return bool(is_conclusive and is_steady.any())
