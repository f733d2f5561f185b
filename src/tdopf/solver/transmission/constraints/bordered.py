"""Families whose rows couple many buses or generators, and therefore have their own vertices in the factorization."""

from abc import abstractmethod
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.primitives import clear_range
from tdopf.solver.transmission.assembly import CURVATURE_MAX
from tdopf.solver.transmission.constraints.family import ConstraintFamily, NetworkState
from tdopf.solver.transmission.equations import sum_by_index

_NO_INDICES = np.empty(0, np.int64)


class BorderPattern(NamedTuple):
    """A family's unknowns in the Newton system, and the sparsity of its Jacobian.

    The *terms* are the family's rows, and then any further gradients ``v`` whose ``v v'`` is part of the Hessian.
    A *kept* variable is a priced variable that only these rows and its own bounds depend on. It needs no elimination.

    Vertices are numbered from 0 in each family, and have at most four unknowns, among which the factorization pivots.
    A kept variable is most accurate in the vertex of its rows.
    """

    term_vertex: IntegerArray
    entry_term: IntegerArray  # Entries with the same term and variable add up.
    entry_variable: IntegerArray  # Indices in x: of an angle, a voltage, a generator's P or Q, or a kept variable.
    kept_variable: IntegerArray = _NO_INDICES
    kept_vertex: IntegerArray = _NO_INDICES


@dataclass(frozen=True)
class BorderedFamily(ConstraintFamily):
    """Its ``evaluate_rows`` sets ``gradient``, and its ``add_hessian_terms`` ignores ``weight``."""

    pattern: BorderPattern
    gradient: FloatArray = field(default_factory=lambda: np.empty(0), kw_only=True)  # Per entry of ``pattern``.

    @abstractmethod
    def __len__(self) -> int: ...

    def compute_curvature_weights(self, z: FloatArray) -> FloatArray:
        """Return the nonnegative factor of ``v v'`` in the Hessian of ``-z . g``, for each term after the rows."""
        return np.empty(0)

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        _subtract_gradient(*self._list_entries(), weights, result)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        _multiply_jacobian(*self._list_entries(), dx, result)

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        result[:] = np.minimum(self._sum_by_row(self.gradient**2) / CURVATURE_MAX, largest)

    def _list_entries(self) -> tuple[IntegerArray, IntegerArray, FloatArray]:
        """Return the terms, variables and values, with the same types in every family."""
        pattern = self.pattern
        return np.asarray(pattern.entry_term, np.int64), np.asarray(pattern.entry_variable, np.int64), self.gradient

    def _sum_by_row(self, values: FloatArray) -> FloatArray:
        return sum_by_index(self.pattern.entry_term, values, len(self.pattern.term_vertex))[: len(self)]


@compile_in_place
def _subtract_gradient(
    terms: IntegerArray, variables: IntegerArray, gradient: FloatArray, weights: FloatArray, result: FloatArray
) -> None:
    for entry, term in enumerate(terms):
        if term < len(weights):
            result[variables[entry]] -= weights[term] * gradient[entry]


@compile_in_place
def _multiply_jacobian(
    terms: IntegerArray, variables: IntegerArray, gradient: FloatArray, dx: FloatArray, result: FloatArray
) -> None:
    clear_range(result, 0, len(result))
    for entry, term in enumerate(terms):
        if term < len(result):
            result[term] += gradient[entry] * dx[variables[entry]]
