"""Load shapes with which a feeder in voltage collapse still has a power flow, for the diagnosis.

Below a threshold voltage, a load becomes the impedance that draws its power there. If the voltage minimum is
higher, the equations are unchanged within the limits, so a certificate of infeasibility holds for the real loads too.
"""

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.circuit import Loads
from tdopf.solver.feeder.kernels.loads import BELOW_VMIN, EDGES, IN_BAND

COLLAPSE_VOLTAGE_PU = 0.5**0.5  # A lagging constant power behind an impedance collapses below this voltage.
# Newton's method can cycle across the lower threshold, where the Jacobian of a collapsing feeder is almost singular.
RAISED_COLLAPSE_VOLTAGE_PU = 0.85


def _compute_collapse_voltages(loads: Loads, threshold_pu: FloatArray | float) -> FloatArray:
    """Return the voltage below which each load is replaced, per unit of its rating, or 0 if it is never."""
    voltage = threshold_pu / np.maximum(loads.rated_voltage_pu, 1.0)  # A rating can be above the bus's voltage.
    return np.where((loads.vmin_pu < voltage) & (loads.vlow_pu <= voltage) & (loads.model != 2), voltage, 0.0)


def limit_load_admittances(
    loads: Loads, shapes: FloatArray, shape_index: IndexArray, threshold_pu: FloatArray | float
) -> tuple[FloatArray, IndexArray]:
    """Return the result of ``build_load_shapes`` with a further shape for each load that can collapse."""
    voltage = _compute_collapse_voltages(loads, threshold_pu)
    edge, limited = voltage[voltage > 0, None], shapes[shape_index[voltage > 0]]
    a, b, c, exponent = np.split(limited[:, IN_BAND], 4, axis=1)
    limited[:, BELOW_VMIN] = 0.0
    limited[:, BELOW_VMIN, :2] = a + b / edge + c * edge ** (exponent - 2)
    limited[:, EDGES, :2] = edge * [0.0, 1.0]
    limited_index = shape_index.copy()
    limited_index[voltage > 0] = len(shapes) + np.arange(len(limited))
    return np.concatenate((shapes, limited)), limited_index
