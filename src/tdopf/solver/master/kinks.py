"""Curvature for a bus voltage that alternates across a kink of a feeder's cost, which neither side's model shows."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.options import SolverOptions


def update_kink_curvature(
    curvature: FloatArray,
    voltage_step: FloatArray,
    previous_voltage_step: FloatArray,
    residual: FloatArray,
    options: SolverOptions,
) -> FloatArray:
    """Return each bus's added curvature after the step ``voltage_step``, which has left the stationarity ``residual``.

    A step that reverses the previous one and still overshoots has missed the curvature of the secant. Each
    further crossing is shorter, so the curvature grows until the voltage rests on the kink. Elsewhere it decays.
    """
    is_crossing = (
        (voltage_step * previous_voltage_step < 0)
        & (residual * voltage_step > 0)
        & (abs(residual) > options.smallest_kink_residual)
    )
    # The kink lies within the longer step. The secant over a much shorter one would fix the voltage for many steps.
    width = np.maximum(abs(voltage_step), abs(previous_voltage_step))
    secant = np.divide(abs(residual), width, out=np.zeros_like(voltage_step), where=is_crossing)
    return np.where(is_crossing, curvature + secant, curvature / options.proximal_decay)
