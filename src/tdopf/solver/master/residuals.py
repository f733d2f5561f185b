"""The optimality errors of the whole problem, from the master's point and the feeders' replies."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.master.boundary import FeederModels
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.problem import MasterPoint, compute_max_norm
from tdopf.solver.units import PRICE_SCALE

# A voltage's residual at this curvature counts half: a stationarity tolerance is then a voltage tolerance too.
_PINNING_CURVATURE = 10 * PRICE_SCALE
_GRADIENT_WEIGHT = 10.0  # ``worst_dual_tolerance`` then admits an error of 0.1% of the feeders' voltage gradient.
_VOLTAGE_ROUNDING_PU = 1e-13  # Of a sweep through a feeder. An active limit's curvature multiplies it by up to 1e13.


class Residuals(NamedTuple):
    """Primal errors are largest entries, in per unit. Dual ones are relative to ``PRICE_SCALE``."""

    primal: float
    mismatch: float  # Between the master's boundary values and the feeders'.
    violation: float  # Of the feeders' limits.
    dual: float  # A mean magnitude, which bounds the first-order gain in relative cost.
    complementarity: float  # The largest in the master, and the mean of the feeders'.
    master_dual: float = 0.0  # The master's part of ``dual``.
    worst_dual: float = 0.0  # The largest stationarity or complementarity error of any feeder or master variable.
    relative_mismatch: float = 0.0  # The feeders' total mismatch in P and Q, over their total size.

    @property
    def largest_primal(self) -> float:
        return max(self.primal, self.mismatch, self.violation)

    @property
    def largest_dual(self) -> float:
        return max(self.dual, self.complementarity)


def _compute_gradient_error(point: MasterPoint, models: FeederModels, curvature: FloatArray) -> float:
    """Return the largest relative correction that the voltage gradient of the feeders' iterates at any bus needs.

    ``curvature`` is, per feeder, the total at its bus. The larger it is, the more of the residual the feeders absorb.
    A large correction can release a limit.
    """
    replies, sum_by_bus, buses = models.replies, models.attachment.sum_by_bus, models.attachment.bus_index
    step, cost = replies[:, Reply.GRADIENT_V_STEP], PRICE_SCALE * point.dual_scale * replies[:, Reply.SIZE]
    residual = abs(point.scaled_stationarity[2 * buses + 1] - sum_by_bus(step)[buses])
    residual = np.maximum(residual - _VOLTAGE_ROUNDING_PU * curvature, 0.0)
    scale = sum_by_bus(cost + _GRADIENT_WEIGHT * abs(replies[:, Reply.GRADIENT_V] - step))[buses]
    return compute_max_norm(residual * curvature / (curvature + _PINNING_CURVATURE) / scale)


def compute_residuals(point: MasterPoint, models: FeederModels, power: FloatArray) -> Residuals:
    """``power`` is the master's P and Q of each feeder. Means over the feeders are weighted by their sizes."""
    replies, master, scale = models.replies, point.iterate, point.dual_scale
    stationarity = abs(point.scaled_stationarity) / (PRICE_SCALE * scale)
    # Where a feeder's limit pins the voltage, the residual is divided by that curvature: it is then a voltage.
    buses = models.attachment.bus_index
    curvature = abs(models.attachment.sum_by_bus(replies[:, Reply.CURVATURE])[buses])
    stationarity[2 * buses + 1] /= 1 + curvature / _PINNING_CURVATURE
    gradient_error = _compute_gradient_error(point, models, curvature)
    price_error = abs(models.price_mismatch).mean(axis=1) / PRICE_SCALE
    feeder_errors = np.array(
        [replies[:, Reply.DUAL_RESIDUAL] / scale, price_error / scale, replies[:, Reply.COMPLEMENTARITY]]
    )
    feeder_dual, price_dual, feeder_gap = feeder_errors @ (replies[:, Reply.SIZE] / replies[:, Reply.SIZE].sum())
    master_dual, master_gap = float(stationarity.mean()), compute_max_norm(master.s * master.z) / (PRICE_SCALE * scale)
    power_mismatch = abs(power - replies[:, Reply.DRAW_P : Reply.DRAW_Q + 1])
    return Residuals(
        primal=max(point.primal_error, compute_max_norm(replies[:, Reply.PRIMAL_RESIDUAL])),
        mismatch=max(
            compute_max_norm(power_mismatch) / point.problem.network.base_mva, compute_max_norm(models.voltage_mismatch)
        ),
        violation=compute_max_norm(replies[:, Reply.VIOLATION]),
        dual=float(max(master_dual, feeder_dual, price_dual)),
        complementarity=float(max(master_gap, feeder_gap)),
        master_dual=master_dual,
        worst_dual=max(compute_max_norm(stationarity), compute_max_norm(feeder_errors), master_gap, gradient_error),
        relative_mismatch=float((power_mismatch / replies[:, Reply.SIZE].sum()).sum()),
    )
