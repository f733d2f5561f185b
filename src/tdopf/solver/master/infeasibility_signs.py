"""Signs of infeasibility that end a first run early. They only start the diagnosis; see journal/diagnosis.md."""

from collections import deque

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply


class InfeasibilityMonitor:
    def __init__(self, options: SolverOptions) -> None:
        self._options = options
        self._violations: deque[FloatArray] = deque(maxlen=options.steady_iteration_count)
        self._lengths: deque[float] = deque(maxlen=options.steady_iteration_count - 1)
        self._smallest_error, self._smallest_objective, self._stagnation_count = np.inf, np.inf, 0

    def suggests_infeasibility(self, iterate: CoupledIterate) -> bool:
        """Record ``iterate``, and return whether a violation is steady, none falls, or the multipliers diverge."""
        if not iterate.length:  # A start or a recentring, which moves the iterate away from its limits.
            self._violations.clear()
            self._smallest_error = self._smallest_objective = np.inf
        is_steady, is_stagnant = self._record_violations(iterate), self._record_error(iterate)
        return is_steady or is_stagnant or iterate.point.dual_scale > self._options.diverged_dual_scale

    def _record_violations(self, iterate: CoupledIterate) -> bool:
        replies, options, history = iterate.replies, self._options, self._violations
        # The elastic coupling lets a feeder trade a violation for a mismatch of its voltage.
        mismatch = iterate.master.voltage[iterate.attachment.bus_index] - replies[:, Reply.ANCHOR_V]
        violation, imbalance = replies[:, Reply.VIOLATION], abs(iterate.point.balance[:, 0]).sum()
        history.append(np.concatenate([violation, violation + abs(mismatch), [imbalance]]))
        threshold = np.maximum(options.steady_ratio * np.max(history, axis=0), options.smallest_steady_violation)
        is_steady = np.min(history, axis=0) > threshold
        is_steady[-1] &= abs(iterate.master.y).max() > options.scarcity_price
        self._lengths.append(iterate.length)
        is_conclusive = len(history) == history.maxlen and sum(self._lengths) >= options.steady_total_length
        return bool(is_conclusive and is_steady.any())

    def _record_error(self, iterate: CoupledIterate) -> bool:
        error, options = iterate.residuals.largest_primal, self._options
        # Long steps along the curved constraints of a nonconvex problem keep the error large, but lower the cost.
        objective = iterate.estimate_balanced_objective()
        self._stagnation_count += objective >= self._smallest_objective
        self._smallest_objective = min(objective, self._smallest_objective)
        if error < options.stagnation_ratio * self._smallest_error:
            self._smallest_error, self._stagnation_count = error, 0
        was_feasible = self._smallest_error < options.smallest_steady_violation
        return self._stagnation_count >= options.stagnation_limit and not was_feasible
