"""The family of the rows that couple the intervals, and their part of the Newton system.

The horizon's cost weights each interval by its duration. Its optimality conditions are divided by those weights, so
every island keeps its own costs and prices, and only the force of these rows on an output is divided by its weight.

Eliminating a device's rows gives it a compliance matrix over time. The part within each interval enters the master's
factorization, which therefore stays block diagonal by interval. It preconditions a Krylov method for the rest.
"""

from collections.abc import Callable, Sequence
from copy import copy
from functools import cached_property
from math import sqrt
from typing import NamedTuple, Self

import numpy as np
from scipy import sparse

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.tasks import TaskRunner, compile_tasks, select_range
from tdopf.solver.plan.chains import Chain
from tdopf.solver.plan.krylov import KrylovSolver
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.constraints.family import (
    ConstraintFamily,
    CoupledStep,
    Elimination,
    IterativeElimination,
    NetworkState,
)
from tdopf.solver.transmission.formulation import Formulation

_ROW_KEY_BITS = 12  # A key is a device's first member, and then its row and side.
_ERROR_FRACTION = 0.1  # A step leaves an imbalance of this part of the point's error,
_TOLERANCE_RANGE_PU = (1e-6, 1e-2)  # within this range,
_RELATIVE_TOLERANCE_RANGE = (1e-12, 0.1)  # and within these parts of the imbalance without the Krylov method.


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
        self.members = np.concatenate([chain.members for chain in chains], axis=None)
        self.variables = 2 * bus_count + 3 * self.members
        self.member_weight = np.resize(interval_weight, len(self.members))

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
        result[:] = self.select_inequalities([chain.multiply_jacobian(step) for chain, step in pairs])

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        return _ChainElimination(self, state, factors, weight)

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

    def select_inequalities(self, row_steps: Sequence[FloatArray]) -> FloatArray:
        """Return the change of each inequality, given that of each chain's rows."""
        return self.sign * np.concatenate(row_steps, axis=None)[self.row]


def _split_tables(values: np.ndarray, shapes: Sequence[tuple[int, ...]]) -> list[FloatArray]:
    parts = np.split(values, np.cumsum([shape[0] * shape[1] for shape in shapes[:-1]], dtype=int))
    return [part.reshape(shape) for part, shape in zip(parts, shapes, strict=True)]


class _ChainFactors(NamedTuple):
    """With a device's Jacobian ``A``, the rows of ``[A * root_compliance, diag(root_row_compliance)]`` span ``basis``.

    If the orthonormal rows of ``basis`` are ``[Y, Z]``, and ``g = root_compliance * weighted force``, the members move
    by ``root_compliance * (g - Y'Y g)``, and the rows by ``root_row_compliance * Z'Y g``. The second form avoids the
    cancellation in ``A`` times the first, which the large weight of an active row would multiply.
    """

    root_compliance: FloatArray  # [device, member]: of its own compliance over its interval's weight.
    root_row_compliance: FloatArray  # [device, row]; 0 for a row without inequalities, which ``basis`` omits.
    basis: FloatArray  # [device, row, member and then row]
    local_compliance: FloatArray  # [device, member]: its share of the response to a force in its own interval.


class _ChainElimination(IterativeElimination):
    def __init__(
        self, family: IntervalCoupling, state: NetworkState, factors: GeneratorFactors, weight: FloatArray
    ) -> None:
        """Replace the members' compliances in ``factors`` by their local ones. A concave cost is made convex."""
        self._family, self._model, self._runner, self._generators = family, state.model, state.runner, factors
        compliance = factors.compliance[family.members, 0]
        self.convexified_count = int(np.count_nonzero(compliance < 0))
        roots = family.split_members(np.sqrt(abs(compliance) / family.member_weight))
        self._factors = [
            _factor_chain(state.runner, *arguments, len(family.interval_weight))
            for arguments in zip(family.chains, roots, family.sum_by_row(weight), strict=True)
        ]
        local = np.concatenate([each.local_compliance for each in self._factors], axis=None)
        factors.compliance[family.members, 0] = local * family.member_weight
        self._solver: tuple[KrylovSolver, IntegerArray, sparse.csc_array, sparse.csr_array] | None = None

    def solve_coupling(
        self,
        gradient: FloatArray,
        right_hand_side: FloatArray,
        solve_condensed: Callable[[FloatArray], FloatArray],
        force_unknown: IntegerArray | None,
        error: float,
    ) -> CoupledStep:
        """The Krylov method's unknowns are the injections that are due to the forces of other intervals."""
        if not self._solver:
            unknowns, injection = self._build_injections(force_unknown, right_hand_side.size)
            self._solver = KrylovSolver(len(unknowns)), unknowns, injection, injection.T
        (solver, unknowns, injection, gathering), (variables, step_per_p) = self._solver, self._member_steps
        reduced_gradient, injected = (
            np.einsum("ij,ij->j", gradient[variables], step_per_p),
            np.zeros(right_hand_side.size),
        )

        def multiply_matrix(power: FloatArray) -> FloatArray:
            injected[unknowns] = power
            force = gathering @ solve_condensed(injected.reshape(-1, 4)).take(unknowns)
            return power - injection @ self._compute_remote_steps(force)[0]

        solution = solve_condensed(right_hand_side)
        steps, row_steps = self._compute_remote_steps(gathering @ solution.take(unknowns) - reduced_gradient)
        imbalance = injection @ steps
        norm = float(np.linalg.norm(imbalance))
        smallest, largest = (each * norm for each in _RELATIVE_TOLERANCE_RANGE)
        if norm > (
            tolerance := float(np.clip(np.clip(_ERROR_FRACTION * error, *_TOLERANCE_RANGE_PU), smallest, largest))
        ):
            right_hand_side.reshape(-1)[unknowns] += solver.solve_system(multiply_matrix, imbalance, tolerance)
            solution = solve_condensed(right_hand_side)
            steps, row_steps = self._compute_remote_steps(gathering @ solution.take(unknowns) - reduced_gradient)
        return CoupledStep(solution, variables, steps * step_per_p, self._family.select_inequalities(row_steps))

    @cached_property
    def _member_steps(self) -> tuple[IntegerArray, FloatArray]:
        """[(P, Q, epigraph), member]: the variables, and their steps per unit of P."""
        members = self._family.members
        slope, response = self._generators.mean_slope[members], self._generators.q_response[members]
        steps = np.array([np.ones(len(members)), response, slope[:, 0] + slope[:, 1] * response])
        return self._family.variables + np.arange(3)[:, None], steps

    def _build_injections(
        self, force_unknown: IntegerArray | None, unknown_count: int
    ) -> tuple[IntegerArray, sparse.csc_array]:
        """Return the unknowns whose equations a member's step changes, and the matrix [such unknown, member] of that.

        Its transpose gives the forces on the members. A proxied generator acts on its proxy instead of its bus.
        """
        members, model = self._family.members, self._model
        is_proxied, response = self._generators.is_proxied[members], self._generators.q_response[members]
        active = 4 * model.generator_bus[members].astype(np.int64) + 2
        if force_unknown is not None:
            active = np.where(is_proxied, force_unknown[self._family.variables], active)
        gain = np.where(is_proxied, -response, response + model.q_per_p[members])
        is_entry = np.column_stack([np.ones(len(members), np.bool_), gain != 0])
        unknown = (active[:, None] + np.arange(2))[is_entry]
        is_used = np.zeros(unknown_count, np.bool_)
        is_used[unknown] = True
        unknowns, row = np.flatnonzero(is_used), np.empty(unknown_count, np.int64)
        row[unknowns] = np.arange(len(unknowns))
        values, starts = np.column_stack([1.0 - 2.0 * is_proxied, gain])[is_entry], np.cumsum(1 + is_entry[:, 1])
        return unknowns, sparse.csc_array((values, row[unknown], np.append(0, starts)), (len(unknowns), len(members)))

    def _compute_remote_steps(self, force: FloatArray) -> tuple[FloatArray, list[FloatArray]]:
        """Return the members' steps beyond those of their local compliances, and the whole steps of the rows."""
        family, steps = self._family, np.empty_like(force)
        row_steps = [np.empty_like(each.root_row_compliance) for each in self._factors]
        forces = family.split_members(force * family.member_weight)
        for arguments in zip(self._factors, forces, family.split_members(steps), row_steps, strict=True):
            self._runner.run_tasks(_apply_forces, *arguments)
        return steps, row_steps


def _factor_chain(
    runner: TaskRunner, chain: Chain, root_compliance: FloatArray, row_weight: FloatArray, interval_count: int
) -> _ChainFactors:
    (device_count, row_count), member_count = row_weight.shape, chain.members.shape[1]
    factors = _ChainFactors(
        root_compliance,
        np.divide(1.0, np.sqrt(row_weight), out=np.zeros_like(row_weight), where=row_weight > 0),
        np.empty((device_count, row_count, member_count + row_count)),
        np.empty_like(root_compliance),
    )
    pattern = np.vstack([group.pattern for group in chain.groups])
    row_group = np.repeat(np.arange(len(chain.groups)), [len(group.pattern) for group in chain.groups])
    coefficient = np.array([group.coefficient for group in chain.groups])
    runner.run_tasks(_orthonormalize_rows, pattern, row_group, coefficient, factors)
    runner.run_tasks(_compute_local_compliances, interval_count, factors)
    return factors


@compile_tasks
def _orthonormalize_rows(
    task: int, pattern: FloatArray, row_group: IntegerArray, coefficient: FloatArray, factors: _ChainFactors
) -> None:
    """The modified Gram-Schmidt process. A row has no entries in the columns of later rows."""
    (row_count, member_count), (root, row_root, basis, _) = pattern.shape, factors
    for device in select_range(task, len(basis)):
        for row in range(row_count):
            if not row_root[device, row]:
                continue
            own = basis[device, row]
            for member in range(member_count):
                own[member] = pattern[row, member] * coefficient[row_group[row], device, member] * root[device, member]
            for column in range(row):
                own[member_count + column] = 0.0
            own[member_count + row] = row_root[device, row]
            for earlier in range(row):
                if row_root[device, earlier]:
                    other = basis[device, earlier]
                    product = _multiply_vectors(own, other, member_count + earlier + 1)
                    for column in range(member_count + earlier + 1):
                        own[column] -= product * other[column]
            scale = 1 / sqrt(_multiply_vectors(own, own, member_count + row + 1))
            for column in range(member_count + row + 1):
                own[column] *= scale


@compile_tasks
def _compute_local_compliances(task: int, interval_count: int, factors: _ChainFactors) -> None:
    """The members of an interval share their total response to a common force, by their own compliances."""
    root, row_root, basis, result = factors
    member_count = root.shape[1]
    for device in select_range(task, len(basis)):
        for interval in range(interval_count):
            own = 0.0
            for member in range(interval, member_count, interval_count):
                own += root[device, member] ** 2
            total = own
            for row in range(row_root.shape[1]):
                if row_root[device, row]:
                    projection = 0.0
                    for member in range(interval, member_count, interval_count):
                        projection += basis[device, row, member] * root[device, member]
                    total -= projection**2
            for member in range(interval, member_count, interval_count):
                result[device, member] = root[device, member] ** 2 * total / own if total > 0 else 0.0


@compile_tasks
def _apply_forces(task: int, factors: _ChainFactors, force: FloatArray, step: FloatArray, row_step: FloatArray) -> None:
    """Fill ``step``, less its local part, and ``row_step``, given the weighted ``force``."""
    root, row_root, basis, local_compliance = factors
    member_count, row_count = root.shape[1], row_root.shape[1]
    for device in select_range(task, len(basis)):
        own_step, own_row_step = step[device], row_step[device]
        for member in range(member_count):
            own_step[member] = root[device, member] * force[device, member]
        for row in range(row_count):
            own_row_step[row] = 0.0
            if row_root[device, row]:
                vector = basis[device, row]
                product = _multiply_vectors(vector, own_step, member_count)
                # The part that earlier rows have left is orthogonal to them only together with its row entries.
                for column in range(row):
                    product -= vector[member_count + column] * own_row_step[column]
                for member in range(member_count):
                    own_step[member] -= product * vector[member]
                for column in range(row + 1):
                    own_row_step[column] += product * vector[member_count + column]
        for row in range(row_count):
            own_row_step[row] *= row_root[device, row]
        for member in range(member_count):
            local_step = local_compliance[device, member] * force[device, member]
            own_step[member] = root[device, member] * own_step[member] - local_step


@compile_inline
def _multiply_vectors(first: FloatArray, second: FloatArray, count: int) -> float:
    """Return the inner product of the first ``count`` entries."""
    total = 0.0
    for index in range(count):
        total += first[index] * second[index]
    return total
