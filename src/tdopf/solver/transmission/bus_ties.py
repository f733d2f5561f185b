"""The dual residual at the ends of a rated branch of almost no impedance.

The gradient of its limit is proportional to its admittance. So a second-order or rounding error in its flow leaves
large residuals of opposite signs at its ends, although the error of their prices is only residual / admittance.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.transmission.constraints.catalog import Constraints
from tdopf.solver.transmission.constraints.flows import FlowLimits
from tdopf.solver.transmission.formulation import Formulation

# With more dual regularization, the steps would ignore such a branch's limit. See journal/bugs/rated-bus-tie.md.
TIE_REGULARIZATION_MAX = 0.1
_TIE_ADMITTANCE_MIN_PU = 1.25e5  # Failures began between 1e5, the import's value for a zero impedance, and 3e5.
_LINE_ADMITTANCE_PU = 10.0


class BusTies:
    def __init__(self, end_buses: IntegerArray, admittance: FloatArray) -> None:
        """``end_buses`` is [tie, (from, to)], and ``admittance`` is each tie's magnitude in per unit."""
        buses, index = np.unique(end_buses, return_inverse=True)
        identity = sparse.eye_array(len(buses), format="csc")
        incidence = identity[:, index[:, 0]] - identity[:, index[:, 1]]
        laplacian = incidence @ sparse.diags_array(admittance / _LINE_ADMITTANCE_PU) @ incidence.T
        self._variables, self._factor = 2 * buses[:, None] + np.arange(2), splu((identity + laplacian).tocsc())

    def scale_residual(self, stationarity: FloatArray) -> FloatArray:
        """Keep the sum over joined buses, and scale their differences to those that an ordinary line would have."""
        scaled = stationarity.copy()
        scaled[self._variables] = self._factor.solve(stationarity[self._variables])
        return scaled


def find_bus_ties(model: Formulation, constraints: Constraints) -> BusTies | None:
    admittance = np.abs(model.mutual_admittance[::2])
    is_rated = np.zeros(len(admittance), np.bool_)
    for family in constraints.families:
        if isinstance(family, FlowLimits):
            is_rated[family.terminal >> 1] = True
    if not len(rows := np.flatnonzero(is_rated & (admittance > _TIE_ADMITTANCE_MIN_PU))):
        return None
    return BusTies(model.terminal_bus.reshape(-1, 2)[rows].astype(np.int64), admittance[rows])
