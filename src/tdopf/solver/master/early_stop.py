"""Signs of infeasibility that end a first attempt early. They only start the diagnosis; see journal/diagnosis.md."""

from collections import deque

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.interface import ConvergenceError, IterationReport
from tdopf.solver.master.central_path import Observer
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.messages import PRICE_SCALE, Reply
from tdopf.solver.transmission.problem import compute_max_norm

# A violation is steady if its smallest value in _WINDOW_LENGTH iterations is _STEADY_RATIO of its largest.
_WINDOW_LENGTH, _STEADY_RATIO = 6, 0.85
_SMALLEST_VIOLATION = 1e-4
_SMALLEST_TOTAL_LENGTH = 1.5  # Steps this long would remove three quarters of a violation that can be removed.
_SCARCITY_PRICE = 100 * PRICE_SCALE  # Below it, a steady imbalance is only the result of short steps.
_DIVERGED_DUAL_SCALE = 100.0


def create_stopping_observer(iterate: CoupledIterate, observe: Observer | None) -> Observer:
    """Wrap ``observe`` to raise ``ConvergenceError`` once a violation is steady or the multipliers diverge."""
    window: deque[FloatArray] = deque(maxlen=_WINDOW_LENGTH)
    lengths: deque[float] = deque(maxlen=_WINDOW_LENGTH - 1)

    def observe_iteration(report: IterationReport) -> None:
        if observe:
            observe(report)
        point, y = iterate.point, iterate.master.y
        imbalance = abs(point.balance[:, 0] + point.softness.balance * y[:, 0]).sum()
        window.append(np.append(iterate.replies[:, Reply.VIOLATION], imbalance))
        is_steady = np.min(window, axis=0) > np.maximum(_STEADY_RATIO * np.max(window, axis=0), _SMALLEST_VIOLATION)
        is_steady[-1] &= compute_max_norm(y) > _SCARCITY_PRICE and imbalance > 2 * abs(point.balance[:, 0]).sum()
        lengths.append(report.step_length)
        is_conclusive = len(window) == _WINDOW_LENGTH and sum(lengths) >= _SMALLEST_TOTAL_LENGTH
        if (is_conclusive and is_steady.any()) or point.dual_scale > _DIVERGED_DUAL_SCALE:
            raise ConvergenceError(f"did not converge: a violation persists after {report.iteration} iterations")

    return observe_iteration
