"""The finite bounds of the free voltages and powers: ``sign * (x[variable] - limit)``."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.linalg.tasks import compile_tasks, select_range
from tdopf.solver.linalg.vectors import select_whole_runs
from tdopf.solver.transmission.constraints.family import (
    ConstraintFamily,
    HessianTerms,
    Multipliers,
    NetworkState,
    compute_side_keys,
)
from tdopf.solver.transmission.equations import sum_by_index
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray, interleave_columns


@dataclass(frozen=True)
class Bounds(ConstraintFamily):
    key_block = 0

    variable: UnsignedArray  # Ascending.
    sign: FloatArray
    limit: FloatArray

    def __len__(self) -> int:
        return len(self.variable)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.variable, self.sign)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        state.runner.run_tasks(_evaluate_rows, self.variable, self.sign, self.limit, 1.0, state.x, values)
        return self

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        state.runner.run_tasks(_subtract_gradient, self.variable, self.sign, weights, result)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        state.runner.run_tasks(_evaluate_rows, self.variable, self.sign, self.limit, 0.0, dx, result)

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        state.runner.run_tasks(_add_weights, self.variable, weight, terms.diagonal)

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        is_voltage = self.variable < 2 * len(model.load)
        return np.where(is_voltage, 1.0, np.minimum(model.upper - model.lower, 1.0)[self.variable])

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        by_variable = sum_by_index(self.variable, -self.sign * z, len(state.x))
        multipliers.voltage[:] += by_variable[1 : 2 * len(multipliers.voltage) : 2]


def build_bounds(model: Formulation, is_implied: BoolArray) -> Bounds:
    """``is_implied[variable, side]`` marks the bounds that other rows imply, which would be degenerate."""
    limits = interleave_columns(model.lower, model.upper)
    rows = np.flatnonzero(np.isfinite(limits) & np.repeat(model.is_free, 2) & ~is_implied.ravel())
    return Bounds((rows >> 1).astype(np.uint32), 1.0 - 2.0 * (rows & 1), limits[rows])


@compile_tasks
def _evaluate_rows(
    task: int,
    variable: UnsignedArray,
    sign: FloatArray,
    limit: FloatArray,
    limit_weight: float,
    x: FloatArray,
    values: FloatArray,
) -> None:
    for row in select_range(task, len(variable)):
        values[row] = sign[row] * (x[variable[row]] - limit_weight * limit[row])


@compile_tasks
def _subtract_gradient(
    task: int, variable: UnsignedArray, sign: FloatArray, weights: FloatArray, result: FloatArray
) -> None:
    for row in select_whole_runs(task, variable, 0):
        result[variable[row]] -= sign[row] * weights[row]


@compile_tasks
def _add_weights(task: int, variable: UnsignedArray, weight: FloatArray, diagonal: FloatArray) -> None:
    for row in select_whole_runs(task, variable, 0):
        diagonal[variable[row]] += weight[row]
