"""Elimination of the generating units' inequalities, which couple the P of their machines.

With the machines' compliances ``c``, the weight ``w`` of a unit's rows and ``d = 1 + w * sum(c)``, forces ``f`` give

    dP[i] = c[i] / d * f[i] + sum over j of c[i] * c[j] * w / d * (f[i] - f[j]).

The second term is a transfer between two machines. Unlike the Sherman-Morrison formula, this form does not cancel when
``w`` is large.
"""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.formulation import Formulation

_TRANSFER_SIGN = np.array([1.0, -1.0])[:, None]


class UnitCoupling:
    """The transfers' terms. Each method follows the function of ``condensation.py`` that has the first term."""

    def __init__(self, model: Formulation, factors: GeneratorFactors, weight: FloatArray) -> None:
        """Divide the machines' compliances in ``factors`` by ``d``. ``weight`` is per inequality."""
        compliance, unit, machines = factors.compliance[:, 0], model.member_pairs[:, 0], model.member_pairs[:, 1:]
        unit_weight = np.bincount(model.unit_index, weight[model.unit_start : model.reactive_start])
        divisor = 1 + unit_weight * np.add.reduceat(compliance[model.unit_members], model.member_start[:-1])
        self.convexified_count = int(np.count_nonzero(divisor < 0))  # Negative eigenvalues that the weights remove.
        self._compliance = compliance[machines].prod(axis=1) * (unit_weight / divisor)[unit]
        compliance[model.unit_members] /= divisor.repeat(np.diff(model.member_start))

        # Per unit of a transfer, [pair, machine, axis]: the steps of (P, Q, epigraph), and the injected (P, Q).
        response, slope, ones = factors.q_response[machines], factors.mean_slope[machines], np.ones(machines.shape)
        self._step = _TRANSFER_SIGN * np.stack([ones, response, slope[..., 0] + slope[..., 1] * response], axis=2)
        self._injection = _TRANSFER_SIGN * np.stack([ones, response + model.q_per_p[machines]], axis=2)
        self._variable = 2 * len(model.load) + 3 * machines[..., None] + np.arange(3)
        self._bus = model.generator_bus[machines]
        self._is_edge = self._bus[:, 0] != self._bus[:, 1]
        self._injection[~self._is_edge, 0] += self._injection[~self._is_edge, 1]
        self._injection[~self._is_edge, 1] = 0.0

    def subtract_compliance(self, diagonal: FloatArray, off_diagonal: FloatArray) -> None:
        weighted = self._compliance[:, None, None] * self._injection
        np.subtract.at(diagonal[:, 2:, 2:], self._bus, weighted[..., None] * self._injection[..., None, :])
        blocks = off_diagonal[len(off_diagonal) - np.count_nonzero(self._is_edge) :]
        blocks[:] = 0.0
        blocks[:, 2:, 2:] = -(weighted[:, 0, :, None] * self._injection[:, 1, None, :])[self._is_edge]

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        transfer = -self._compliance * self._reduce_gradient(gradient)
        np.add.at(right_hand_side[:, 2:], self._bus, transfer[:, None, None] * self._injection)

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        price_step = (solution[self._bus, 2:] * self._injection).sum(axis=(1, 2))
        transfer = self._compliance * (price_step - self._reduce_gradient(gradient))
        np.add.at(dx, self._variable, transfer[:, None, None] * self._step)

    def _reduce_gradient(self, gradient: FloatArray) -> FloatArray:
        return (gradient[self._variable] * self._step).sum(axis=(1, 2))
