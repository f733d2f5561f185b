"""The ranges of generating units: ``sign * (sum of P over the unit's machines - limit)``.

With the machines' compliances ``c``, the weight ``w`` of a unit's rows and ``d = 1 + w * sum(c)``, forces ``f`` give

    dP[i] = c[i] / d * f[i] + sum over j of c[i] * c[j] * w / d * (f[i] - f[j]).

The second term is a transfer between two machines. Unlike the Sherman-Morrison formula, this form does not cancel when
``w`` is large.
"""

from dataclasses import dataclass
from itertools import combinations
from typing import Self

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.condensation import GeneratorFactors, Responses, expand_modes
from tdopf.solver.transmission.constraints.family import (
    ConstraintFamily,
    Elimination,
    Multipliers,
    NetworkState,
    compute_side_keys,
    find_equality_rows,
)
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray
from tdopf.solver.transmission.generator_model import Unit

_TRANSFER_SIGN = np.array([1.0, -1.0])[:, None]


@dataclass(frozen=True)
class UnitRanges(ConstraintFamily):
    key_block = 6

    members: IntegerArray  # The generators of all units, by unit.
    member_start: IntegerArray  # Each unit's first index in ``members``.
    pairs: IntegerArray  # [pair, (unit, generator, generator)]: any two machines of a unit.
    unit: IntegerArray  # Per row.
    sign: FloatArray
    limit: FloatArray

    def __len__(self) -> int:
        return len(self.unit)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.members[self.member_start[self.unit]], self.sign)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        self.multiply_jacobian(state, state.x, values)
        values -= self.sign * self.limit
        return self

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        result[self._list_variables(state.model)] -= self._sum_by_member(weights)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        result[:] = (
            self.sign * np.add.reduceat(dx[self._list_variables(state.model)], self.member_start[:-1])[self.unit]
        )

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        return _Transfers(self, state.model, factors, weight)

    def list_equality_rows(self) -> IntegerArray:
        return find_equality_rows(self.unit, -self.sign * self.limit)

    def list_edges(self, model: Formulation) -> UnsignedArray:
        ends = model.generator_bus[self.pairs[:, 1:]]
        return ends[ends[:, 0] != ends[:, 1]]

    def list_coupled_generators(self) -> IntegerArray:
        return self.pairs[:, 1:]

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        multipliers.unit[self.members] = price = -self._sum_by_member(z)
        multipliers.generator[self.members, 0] -= price

    def _list_variables(self, model: Formulation) -> IntegerArray:
        return 2 * len(model.load) + 3 * self.members

    def _sum_by_member(self, weights: FloatArray) -> FloatArray:
        return np.bincount(self.unit, self.sign * weights).astype(float).repeat(np.diff(self.member_start))


def build_unit_ranges(units: list[Unit]) -> UnitRanges:
    limits = np.array([(unit.lower, unit.upper) for unit in units]).ravel()
    rows = np.flatnonzero(np.isfinite(limits))
    pairs = [(index, *pair) for index, unit in enumerate(units) for pair in combinations(unit.members, 2)]
    return UnitRanges(
        members=np.array([member for unit in units for member in unit.members], np.int64),
        member_start=np.cumsum([0, *(len(unit.members) for unit in units)]),
        pairs=np.array(pairs, np.int64).reshape(-1, 3),
        unit=rows >> 1,
        sign=1.0 - 2.0 * (rows & 1),
        limit=limits[rows],
    )


class _Transfers(Elimination):
    moves_generators = True

    def __init__(self, units: UnitRanges, model: Formulation, factors: GeneratorFactors, weight: FloatArray) -> None:
        """Divide the machines' compliances in ``factors`` by ``d``."""
        compliance, unit, machines = factors.compliance[:, 0], units.pairs[:, 0], units.pairs[:, 1:]
        unit_weight = np.bincount(units.unit, weight)
        divisor = 1 + unit_weight * np.add.reduceat(compliance[units.members], units.member_start[:-1])
        self.convexified_count = int(np.count_nonzero(divisor < 0))
        self._compliance = compliance[machines].prod(axis=1) * (unit_weight / divisor)[unit]
        compliance[units.members] /= divisor.repeat(np.diff(units.member_start))

        # Per unit of a transfer, [pair, machine, axis]: the steps of (P, Q, epigraph), and the injected (P, Q).
        response, slope, ones = factors.q_response[machines], factors.mean_slope[machines], np.ones(machines.shape)
        self._step = _TRANSFER_SIGN * np.stack([ones, response, slope[..., 0] + slope[..., 1] * response], axis=2)
        self._injection = _TRANSFER_SIGN * np.stack([ones, response + model.q_per_p[machines]], axis=2)
        self._injection[factors.is_proxied[machines[:, 0]]] = 0.0
        self._variable = 2 * len(model.load) + 3 * machines[..., None] + np.arange(3)
        self._bus = model.generator_bus[machines]
        self._is_edge = self._bus[:, 0] != self._bus[:, 1]
        self._injection[~self._is_edge, 0] += self._injection[~self._is_edge, 1]
        self._injection[~self._is_edge, 1] = 0.0

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        weighted = self._compliance[:, None, None] * self._injection
        np.subtract.at(diagonal[:, 2:, 2:], self._bus, weighted[..., None] * self._injection[..., None, :])
        edge_blocks[:] = 0.0
        edge_blocks[:, 2:, 2:] = -(weighted[:, 0, :, None] * self._injection[:, 1, None, :])[self._is_edge]

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        transfer = -self._compliance * self._reduce_gradient(gradient)
        np.add.at(right_hand_side[:, 2:], self._bus, transfer[:, None, None] * self._injection)

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        price_step = (solution[self._bus, 2:] * self._injection).sum(axis=(1, 2))
        transfer = self._compliance * (price_step - self._reduce_gradient(gradient))
        np.add.at(dx, self._variable, transfer[:, None, None] * self._step)

    def list_responses(self) -> list[Responses]:
        variable, step = self._variable[..., :2].reshape(-1, 4), self._step[..., :2].reshape(-1, 4)
        return [expand_modes(self._compliance, variable, step)]

    def _reduce_gradient(self, gradient: FloatArray) -> FloatArray:
        return (gradient[self._variable] * self._step).sum(axis=(1, 2))
