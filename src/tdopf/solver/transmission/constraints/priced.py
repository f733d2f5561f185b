"""Priced variables, which relax the problem: each lies between 0 and ``upper``, and has a linear cost."""

from dataclasses import dataclass
from typing import ClassVar, Self

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.transmission.constraints.family import ConstraintFamily, HessianTerms, Multipliers, NetworkState
from tdopf.solver.transmission.formulation import Formulation

FIRST_PRICED_KEY_BLOCK = 16  # The families of a shortage have the blocks from this one on,
FIRST_SECURITY_KEY_BLOCK = 32  # and those of ``security.py`` from this one on.
_SMALLEST_MARGIN = 0.1  # A new variable starts as if it were worth at most 1 minus this of its price.


@dataclass(frozen=True)
class PricedVariables(ConstraintFamily):
    """The rows are the variables' lower bounds, and then their upper bounds."""

    is_penalty: ClassVar[bool] = True  # The objective omits the variables' cost.

    start: int  # The index in x of the first variable.
    element: IntegerArray  # Per variable: the index of its bus or branch.
    upper: FloatArray
    price: FloatArray  # $/h per unit.

    @property
    def variables(self) -> slice:
        return slice(self.start, self.start + len(self.element))

    def __len__(self) -> int:
        return 2 * len(self.element)

    def compute_values(self, multipliers: Multipliers) -> FloatArray:
        """Return the scaled cost that one unit of each variable would save in a problem that lacks it."""
        return np.zeros(len(self.element))

    def subtract_injections(self, x: FloatArray, balance: FloatArray) -> None:
        """Subtract the variables' terms of ``balance[bus, (P, Q)]``."""

    def compute_balance_gradient(self, y: FloatArray) -> FloatArray:
        """Return the derivative of ``y . balance`` by each variable."""
        return np.zeros(len(self.element))

    def compute_keys(self) -> IntegerArray:
        return np.append(2 * self.element, 2 * self.element + 1)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        self.multiply_jacobian(state, state.x, values)
        values[len(self.element) :] += self.upper
        return self

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        _add_row_pairs(weights, -1.0, result[self.variables])

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        _fill_row_pairs(dx[self.variables], result)

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        _add_row_pairs(weight, 1.0, terms.diagonal[self.variables])

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        return np.zeros(len(self))  # ``compute_central_values`` is strictly within the bounds.

    def compute_central_values(self, cost_scale: float, y: FloatArray, barrier: float) -> FloatArray:
        """Return the variables at which the forces of their bounds balance their prices, less their values at ``y``."""
        price = cost_scale * self.price
        gain = np.maximum(price + self.compute_balance_gradient(y), _SMALLEST_MARGIN * price) * self.upper
        return self.upper * 2 * barrier / (gain + 2 * barrier + np.hypot(gain, 2 * barrier))


@compile_in_place
def _add_row_pairs(rows: FloatArray, lower_sign: float, result: FloatArray) -> None:
    """Add to each variable its upper bound's row, and its lower bound's with ``lower_sign``."""
    upper = rows[len(result) :]
    for index in range(len(result)):
        result[index] += lower_sign * rows[index] + upper[index]


@compile_in_place
def _fill_row_pairs(values: FloatArray, rows: FloatArray) -> None:
    upper = rows[len(values) :]
    for index in range(len(values)):
        rows[index], upper[index] = values[index], -values[index]
