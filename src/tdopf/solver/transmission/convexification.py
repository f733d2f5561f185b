"""The inertia correction: the least multiple of a positive definite matrix ``M`` that makes the Hessian convex.

Negative prices reward losses, so the negative curvature lies in the differences of angle and voltage across branches.
``M`` is the Laplacian of those differences, weighted by each branch's own curvature. A multiple of the identity would
also shorten the steps that cause no flow; see journal/decisions/nonconvexity.md.
"""

import math
from collections.abc import Callable

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.transmission.equations import sum_by_index
from tdopf.solver.transmission.problem import MasterPoint

_MULTIPLE_MIN, _MULTIPLE_MAX = 1e-10, 1e16  # Beyond these, either M or the Hessian is lost in rounding.
_GENERATOR_WEIGHT = 1e-6  # Keeps M positive definite in a generator with a convex cost.


class Convexification:
    """``M`` at a point. Create it after the network's terms have been assembled in the problem's linear solver."""

    def __init__(self, point: MasterPoint, curvature: FloatArray) -> None:
        """``curvature`` is the Hessian's diagonal without the network's terms. ``M`` includes its negative part."""
        problem, y = point.problem, point.iterate.y
        self._solver, self._terminal_bus = problem.linear_solver, problem.formulation.terminal_bus
        priced = (y[:, 0] + 1j * y[:, 1])[self._terminal_bus] * point.state.mutual.conj()
        self._branch_weight = abs(priced.real[::2] + priced.real[1::2])
        self._degree = sum_by_index(self._terminal_bus, self._branch_weight.repeat(2), len(y))
        self._network_entries = [self._get_branch_entries(axis).copy() for axis in range(2)]
        self.diagonal = np.full(len(point.iterate.x), _GENERATOR_WEIGHT)
        self.diagonal[: y.size] = (self._degree + problem.options.convexification_bus_weight).repeat(2)
        self.diagonal -= np.minimum(curvature, 0.0)

    def set_off_diagonal(self, multiple: float) -> None:
        """Give the solver's off-diagonal blocks ``multiple`` times ``M``. The caller adds ``diagonal``."""
        for axis, entries in enumerate(self._network_entries):
            self._get_branch_entries(axis)[:] = entries - multiple * self._branch_weight

    def multiply_vector(self, x: FloatArray) -> FloatArray:
        product, bus_count = self.diagonal * x, len(self._degree)
        far_bus = self._terminal_bus.reshape(-1, 2)[:, ::-1].ravel()
        for axis in range(2):
            terms = self._branch_weight.repeat(2) * x[2 * far_bus + axis]
            product[axis : 2 * bus_count : 2] -= sum_by_index(self._terminal_bus, terms, bus_count)
        return product

    def _get_branch_entries(self, axis: int) -> FloatArray:
        return self._solver.off_diagonal[: len(self._branch_weight), axis, axis]


def find_least_multiple(is_sufficient: Callable[[float], bool], estimate: float, ratio: float) -> float:
    """Return a sufficient multiple that is at most ``ratio`` times the least one, searching from ``estimate``."""
    lower, upper, trial, growth = 0.0, math.inf, estimate, ratio
    while upper > _MULTIPLE_MIN and upper > ratio * lower and not math.isclose(upper, ratio * lower):
        if trial > _MULTIPLE_MAX:
            raise ConvergenceError(
                f"did not converge: the master's KKT matrix has the wrong inertia at regularization {lower:.0e}"
            )
        lower, upper = (lower, trial) if is_sufficient(trial) else (trial, upper)
        trial = upper / growth if not lower else lower * growth if upper == math.inf else math.sqrt(lower * upper)
        growth = min(growth**2, 100.0)
    return max(upper, _MULTIPLE_MIN)
