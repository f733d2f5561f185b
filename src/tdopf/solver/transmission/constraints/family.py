"""The interface of a constraint family: rows ``g(x) >= 0`` of one kind, and all that the solver needs to know of them.

Every per-row argument is a view of only that family's rows. A family is immutable. Its derivatives are valid only in
the instance that ``evaluate_rows`` has returned.
"""
# ruff: noqa: B027

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import ClassVar, NamedTuple, Self

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.transmission.condensation import GeneratorFactors, Responses
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray

KEY_BITS = 46  # A family's keys are below ``2 ** KEY_BITS``, unless the next key blocks are also its own.
_EQUALITY_WIDTH_PU = 1e-5  # Two opposite limits that are closer than this are an equality.


class NetworkState(NamedTuple):
    """The variables at a point, and the values of ``equations.py`` that all families share."""

    runner: TaskRunner
    model: Formulation
    x: FloatArray
    mutual: ComplexArray  # Per terminal.
    terminal_power: ComplexArray


class HessianTerms(NamedTuple):
    """The sums to which each family adds the Hessian of ``-z . g``, and ``weight * grad g grad g'`` of each row."""

    diagonal: FloatArray  # Per variable.
    terminal_blocks: FloatArray  # As in ``assembly.add_terminal_hessian``.
    branch_blocks: FloatArray


class Multipliers(NamedTuple):
    """Scaled values per unit, or a change of them. See ``TransmissionPrices``."""

    active: FloatArray
    reactive: FloatArray
    voltage: FloatArray
    generator: FloatArray
    unit: FloatArray
    converter: FloatArray
    rating: FloatArray
    angle: FloatArray
    reserve: FloatArray
    interface: FloatArray
    feeder_voltage: FloatArray  # Each feeder's voltage gradient, per MVA of its size.


class Violation(NamedTuple):
    """A row of ``ViolatedLimits``."""

    description: str
    element: str
    limit: str
    value: float
    bound: float
    unit: str


class Elimination(ABC):
    """A family's terms in the condensed system, beyond those of independent generators in ``condensation.py``."""

    convexified_count = 0  # The generators' negative eigenvalues that these terms remove.
    moves_generators = False  # It has ``list_responses``.

    @abstractmethod
    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        """Add to the buses' ``diagonal`` blocks, and fill the blocks of the family's ``list_edges``."""

    @abstractmethod
    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        """Add to the condensed ``right_hand_side``, [bus, (angle, voltage, P price, Q price)]."""

    @abstractmethod
    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        """Complete ``dx``, given the ``solution`` of the condensed system."""

    def list_responses(self) -> list[Responses]:
        """Return what ``expand_solution`` adds to the P and Q of proxied generators, which must not see the prices."""
        return []


class CoupledStep(NamedTuple):
    solution: FloatArray  # Of the condensed system.
    add_steps: Callable[[FloatArray], None]  # Completes dx, given the expansion of ``solution``.
    row_steps: FloatArray  # The derivative of the family's rows along the whole step.
    guess: FloatArray  # The part of ``solution`` from which the iterative method can start for a similar system.


class IterativeElimination(Elimination):
    """Its terms would fill the factorization, which therefore only preconditions them. A problem has at most one."""

    @abstractmethod
    def solve_coupling(
        self,
        gradient: FloatArray,
        right_hand_side: FloatArray,
        solve_condensed: Callable[[FloatArray], FloatArray],
        force_unknown: IntegerArray | None,
        error: float,
        guess: FloatArray | None,
    ) -> CoupledStep:
        """Solve the condensed system with these terms, well within the point's ``error`` in per unit.

        It may overwrite ``right_hand_side``, and the proxies' forces in ``gradient`` are still missing.
        ``force_unknown`` is that of the border, if there is one. ``guess`` is that of an earlier ``CoupledStep``.
        """

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None: ...

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None: ...

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None: ...


class ConstraintFamily(ABC):
    """The default methods are those of linear rows that are never omitted."""

    key_block: ClassVar[int]  # Distinguishes the families in a stored warm start, so it must never change.

    @abstractmethod
    def __len__(self) -> int: ...

    @abstractmethod
    def compute_keys(self) -> np.ndarray:
        """Return an identifier of each row for warm starts, which does not depend on the other rows."""

    @abstractmethod
    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        """Fill ``values`` with g, and return the family with its derivatives at ``state``."""

    @abstractmethod
    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        """Subtract the gradient of ``weights . g`` from ``result``."""

    @abstractmethod
    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        """Fill ``result`` with the derivative of g along ``dx``."""

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        """Add the terms that the family's ``Elimination`` does not have."""

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination | None:
        """Return the terms of rows that couple eliminated variables. It may lower the compliances in ``factors``."""
        return None

    def list_edges(self, model: Formulation) -> UnsignedArray:
        """Return the pairs of buses that the family's ``Elimination`` couples."""
        return np.empty((0, 2), np.uint32)

    def list_coupled_generators(self) -> IntegerArray:
        """Return all pairs of generators that the family's ``Elimination`` couples, directly or not."""
        return np.empty((0, 2), np.int64)

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        """Fill the zeros of ``result`` with ``(g(x + dx) + g(x - dx)) / 2 - g(x)``.

        ``rotation`` is ``exp(j * angle difference)`` of ``dx``, per branch.
        """

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        """Fill the zeros of ``result`` with the coefficient of dz that keeps each linearized row well conditioned."""

    def list_equality_rows(self) -> IntegerArray:
        """Return the rows of ``find_equality_rows``, if the family has pairs of opposite limits."""
        return np.empty(0, np.int64)

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        """Return the range of each row's value, at most 1. A new row's slack is at least a fixed part of it."""
        return np.ones(len(self))

    def mark_near_rows(self, state: NetworkState, loading: float, flow_change_pu: float, is_near: BoolArray) -> None:
        """Clear ``is_near`` of each row that is below ``loading`` of its limit, and not within ``flow_change_pu``."""

    def select_rows(self, is_selected: BoolArray) -> Self:
        """Return the family without the rows that ``mark_near_rows`` has cleared."""
        return self

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        """Add the rows' prices, as linear functions of ``z``."""


class SoftFamily(ConstraintFamily):
    """Limits that the diagnosis may exceed, and that a verdict therefore names."""

    @abstractmethod
    def compute_row_scales(self) -> FloatArray:
        """Return the decrease of each row at its limit, per pu or radian of the limited quantity."""

    @abstractmethod
    def describe_violation(
        self, network: TransmissionNetwork, state: NetworkState, row: int, excess: float
    ) -> Violation:
        """Return the violation at which ``row`` has the value ``-excess``."""


def describe_branch(network: TransmissionNetwork, branch: int) -> str:
    numbers, branches = network.buses.number, network.branches
    return f"branch.{branch + 1} (bus {numbers[branches.from_index[branch]]} to {numbers[branches.to_index[branch]]})"


def compute_side_keys(indices: IntegerArray | UnsignedArray, sign: FloatArray) -> IntegerArray:
    """Return the keys of lower limits, whose ``sign`` is positive, and of upper ones."""
    return 2 * indices.astype(np.int64) + (sign < 0)


def find_equality_rows(element: IntegerArray | UnsignedArray, constant: FloatArray) -> IntegerArray:
    """Return both rows, ``constant + f`` and ``constant - f``, of each ``element`` whose two limits almost coincide.

    ``element`` is ascending. Such a pair has no interior, so ``MasterPoint.equality_rows`` gives it one.
    """
    first = np.flatnonzero((element[:-1] == element[1:]) & (constant[:-1] + constant[1:] < _EQUALITY_WIDTH_PU))
    return np.append(first, first + 1)
