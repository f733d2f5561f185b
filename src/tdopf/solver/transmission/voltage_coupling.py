"""Elimination of the voltage-dependent rows, which couple a generator's Q with the voltage of its bus.

Such a generator has no segment that depends on Q, so its Q is independent of its P. With Q's compliance ``c`` without
these rows, their weights ``w`` and their gradients ``(a, b)`` by (V, Q):

    compliance = c / (1 + c * sum(w * b^2))
    dQ / dV    = -compliance * sum(w * a * b)

As in ``condensation.py``, the curvature that remains in V is a sum of squares, which does not cancel for a large ``w``.
"""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.formulation import Formulation


class VoltageCoupling:
    """The terms of ``dQ / dV``. Each method follows the function of ``condensation.py`` that has the other terms."""

    def __init__(self, model: Formulation, factors: GeneratorFactors, weight: FloatArray) -> None:
        """Lower the compliances of Q in ``factors``. ``model`` is that of a point, and ``weight`` is per inequality."""
        generators, owner = np.unique(model.reactive_generator, return_inverse=True)
        weight, (by_voltage, by_q) = weight[model.reactive_start : model.angle_start], model.reactive_gradient.T
        own = factors.compliance[generators, 1]
        factors.compliance[generators, 1] = compliance = own / (1 + own * np.bincount(owner, weight * by_q**2))
        self._response = -compliance * np.bincount(owner, weight * by_voltage * by_q)
        self._curvature = np.bincount(owner, weight * (by_voltage + self._response[owner] * by_q) ** 2)
        self._curvature += np.divide(self._response**2, own, out=np.zeros_like(own), where=own != 0)
        self._bus, self._variable = model.generator_bus[generators], 2 * len(model.load) + 3 * generators + 1

    def add_matrix_terms(self, diagonal: FloatArray) -> None:
        np.add.at(diagonal[:, 1, 1], self._bus, self._curvature)
        np.subtract.at(diagonal[:, 1, 3], self._bus, self._response)
        np.subtract.at(diagonal[:, 3, 1], self._bus, self._response)

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        np.subtract.at(right_hand_side[:, 1], self._bus, self._response * gradient[self._variable])

    def expand_solution(self, solution: FloatArray, dx: FloatArray) -> None:
        dx[self._variable] += self._response * solution[self._bus, 1]
