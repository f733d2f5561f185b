"""How far a feeder's draw can follow its linear response to the marginal values before its DERs saturate."""

import numpy as np

from tdopf.solver.feeder.kernels.layout import BY_MARGINAL_P, unpack_arrays
from tdopf.solver.linalg.compilation import (
    compile_inline,
    compile_subroutine,
)
from tdopf.solver.linalg.packing import PackedArrays


@compile_inline
def _estimate_ranges(arrays: PackedArrays, axis: int, margin: float) -> tuple[float, float]:
    """Return the possible fall and rise of the drawn P (``axis`` 0) or Q (1).

    Each is the total rate of the controls, times the harmonic mean of the price changes that saturate them.
    """
    network, problem, iterate, linearization, _ = unpack_arrays(arrays)
    total, inverse_down, inverse_up = 0.0, 1e-300, 1e-300
    for der in range(len(network.der_offset) - 1):
        index = 2 * der + axis
        control, rate = problem.controls[index], abs(linearization.controls[index, BY_MARGINAL_P + axis])
        value, inverse_rating_squared = iterate.control[index], problem.controls[2 * der].inverse_rating_squared
        reach = np.sqrt(max(1 / inverse_rating_squared - iterate.control[index ^ 1] ** 2, 0.0))
        rise, fall = min(control.upper, reach) - value, value - max(control.lower, -reach)
        total += rate
        inverse_down += rate**2 / (min(max(rise, 0.0), control.scale) + margin * control.scale)
        inverse_up += rate**2 / (min(max(fall, 0.0), control.scale) + margin * control.scale)
    return total**2 / inverse_down, total**2 / inverse_up


@compile_subroutine
def estimate_power_ranges(arrays: PackedArrays, margin: float) -> tuple[tuple[float, float], tuple[float, float]]:
    """Return the fall and rise of P, then of Q. ``margin`` times its range is added to each DER's distance."""
    return _estimate_ranges(arrays, 0, margin), _estimate_ranges(arrays, 1, margin)
