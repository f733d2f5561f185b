"""Curvature for a bus voltage that alternates across a kink of a feeder's cost, which neither side's model shows."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.options import SolverOptions


def update_kink_curvature(
    curvature: FloatArray, rise: FloatArray, previous_rise: FloatArray, residual: FloatArray, options: SolverOptions
) -> FloatArray:
    """Return each bus's added curvature after the step ``rise``, which has left the stationarity ``residual``.

    A step that undoes the previous one and still overshoots has missed the secant curvature ``residual / rise``. Each
    further crossing is shorter, so the curvature grows until the voltage rests on the kink. Elsewhere it decays.
    """
    is_crossing = (rise * previous_rise < 0) & (abs(rise) > options.kink_step_ratio * abs(previous_rise))
    is_crossing &= (residual * rise > 0) & (abs(residual) > options.smallest_kink_residual)
    secant = np.divide(residual, rise, out=np.zeros_like(rise), where=is_crossing)
    return np.where(is_crossing, curvature + secant, curvature / options.kink_curvature_decay)
