"""The family of the rows that couple the intervals.

The horizon's cost weights each interval by its duration. Its optimality conditions are divided by those weights, so
every island keeps its own costs and prices, and only the force of these rows on an output is divided by its weight.
"""

from collections.abc import Sequence
from copy import copy
from itertools import accumulate, pairwise
from typing import Self

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.plan.chain_elimination import ChainElimination
from tdopf.solver.plan.chains import Chain
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.constraints.family import ConstraintFamily, Elimination, NetworkState
from tdopf.solver.transmission.formulation import Formulation

_ROW_KEY_BITS = 12  # A key is a device's first member, and then its row and side.
# A battery's duties can leave an interior of 1e-6 pu, which the linearized capacity rows lack. Steps would then vanish.
_REGULARIZATION = 1e-11


class IntervalCoupling(ConstraintFamily):
    """Each finite limit of ``chains`` is an inequality ``sign * (value - limit)``."""

    key_block = 14

    def __init__(self, chains: Sequence[Chain], interval_weight: FloatArray, bus_count: int) -> None:
        self.chains, self.interval_weight = tuple(chains), interval_weight
        limits = [chain.stack_limits() for chain in chains]
        stacked = np.concatenate(limits, axis=None)
        self._entry = np.flatnonzero(np.isfinite(stacked))
        self.row, self.sign, self._limit = self._entry >> 1, 1.0 - 2.0 * (self._entry & 1), stacked[self._entry]
        self._row_shapes = [each.shape[:2] for each in limits]
        members = np.concatenate([chain.members for chain in chains], axis=None)
        self.variables = 2 * bus_count + 3 * members
        self.member_weight = np.resize(interval_weight, len(members))

    def __len__(self) -> int:
        return len(self.row)

    def compute_keys(self) -> IntegerArray:
        keys = [
            (chain.members[:, :1] << _ROW_KEY_BITS) + np.arange(2 * row_count)
            for chain, (_, row_count) in zip(self.chains, self._row_shapes, strict=True)
        ]
        return np.concatenate(keys, axis=None)[self._entry]

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        pairs = zip(self.chains, self.split_members(state.x[self.variables]), strict=True)
        family, results = copy(self), [chain.linearize_rows(p_pu) for chain, p_pu in pairs]
        family.chains = tuple(chain for chain, _ in results)
        values[:] = self.sign * (np.concatenate([each for _, each in results], axis=None)[self.row] - self._limit)
        return family

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        pairs = zip(self.chains, self.sum_by_row(self.sign * weights), strict=True)
        forces = np.concatenate([sum(chain.list_group_forces(each)) for chain, each in pairs], axis=None)
        result[self.variables] -= forces / self.member_weight

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        pairs = zip(self.chains, self.split_members(dx[self.variables]), strict=True)
        result[:] = self._select_inequalities([chain.multiply_jacobian(step) for chain, step in pairs])

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        row_weights = self.sum_by_row(weight)
        return ChainElimination(
            self.chains, self.interval_weight, row_weights, self._select_inequalities, state, factors
        )

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        result[:] = _REGULARIZATION

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        widths = self.split_members(np.minimum(model.upper - model.lower, 1.0)[self.variables])
        ranges = [each.max(axis=1).repeat(shape[1]) for each, shape in zip(widths, self._row_shapes, strict=True)]
        return np.concatenate(ranges)[self.row]

    def split_members(self, values: FloatArray) -> list[FloatArray]:
        """Return views of ``values``, which has an entry per member, as [device, member] of each chain."""
        return _split_tables(values, [chain.members.shape for chain in self.chains])

    def sum_by_row(self, values: FloatArray) -> list[FloatArray]:
        """Return [device, row] of each chain: the sum of ``values`` over the row's inequalities."""
        row_count = sum(device_count * count for device_count, count in self._row_shapes)
        return _split_tables(np.bincount(self.row, values, row_count), self._row_shapes)

    def _select_inequalities(self, row_steps: Sequence[FloatArray]) -> FloatArray:
        """Return the change of each inequality, given that of each chain's rows."""
        return self.sign * np.concatenate(row_steps, axis=None)[self.row]


def _split_tables(values: np.ndarray, shapes: Sequence[tuple[int, ...]]) -> list[FloatArray]:
    starts = accumulate((rows * columns for rows, columns in shapes), initial=0)
    return [values[start:stop].reshape(shape) for (start, stop), shape in zip(pairwise(starts), shapes, strict=True)]
