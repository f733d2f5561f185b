"""The ratings of branches: ``1 - |flow into the terminal|^2 / rating^2``, for a power or a current."""

from dataclasses import dataclass, field, replace
from typing import ClassVar, Self

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import get_current_limits
from tdopf.model.transmission import Branches, TransmissionNetwork
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.linalg.tasks import compile_tasks, select_range
from tdopf.solver.transmission.assembly import CURVATURE_MAX, add_terminal_hessian, select_terminal_rows
from tdopf.solver.transmission.constraints.family import (
    KEY_BITS,
    HessianTerms,
    Multipliers,
    NetworkState,
    SoftFamily,
    Violation,
    describe_branch,
)
from tdopf.solver.transmission.equations import (
    compute_inner_product,
    compute_terminal_power,
    scale_complex,
    sum_by_index,
)
from tdopf.solver.transmission.formulation import UnsignedArray

# The rows' terminals and weights, each terminal's bus, self admittance and ``mutual``, x, and ``is_current``.
_SMALLEST_STATED_EXCESS = 0.01  # Of a rating.
_Inputs = tuple[UnsignedArray, FloatArray, UnsignedArray, ComplexArray, ComplexArray, FloatArray, bool]


@dataclass(frozen=True)
class FlowLimits(SoftFamily):
    """The flow is the complex power."""

    key_block = 12
    is_current: ClassVar[bool] = False

    terminal: UnsignedArray  # Ascending.
    limit_mva: FloatArray  # At 1 pu.
    weight: FloatArray  # 1 / rating^2, in per unit.
    gradient: FloatArray = field(default_factory=lambda: np.empty((0, 3)))  # By (angle difference, near, far).
    is_emergency: bool = False  # The branches' normal limits are ``PricedRatings``, which have their keys.

    def __len__(self) -> int:
        return len(self.terminal)

    def compute_keys(self) -> IntegerArray:
        return self.terminal.astype(np.int64) + (self.is_emergency << KEY_BITS - 1)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        gradient = np.empty((len(self), 3))
        state.runner.run_tasks(_evaluate_rows, self._list_inputs(state), values, gradient)
        return replace(self, gradient=gradient)

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        _subtract_gradient(self.terminal, state.model.terminal_bus, self.gradient, weights, result)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        state.runner.run_tasks(_multiply_jacobian, self.terminal, state.model.terminal_bus, self.gradient, dx, result)

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        blocks = terms.terminal_blocks, terms.branch_blocks
        state.runner.run_tasks(_add_hessian_terms, self._list_inputs(state), self.gradient, z, weight, *blocks)

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        state.runner.run_tasks(_measure_curvature, self._list_inputs(state), dx, rotation, result)

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        _fill_regularization(self.gradient, largest, result)

    def mark_near_rows(self, state: NetworkState, loading: float, flow_change_pu: float, is_near: BoolArray) -> None:
        arguments = (self._list_inputs(state), state.terminal_power, loading, flow_change_pu, is_near)
        state.runner.run_tasks(_mark_near_rows, *arguments)

    def select_rows(self, is_selected: BoolArray) -> Self:
        rows = np.flatnonzero(is_selected)
        return replace(self, terminal=self.terminal[rows], limit_mva=self.limit_mva[rows], weight=self.weight[rows])

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        price = self.compute_row_scales() * z / self._get_power_per_flow(state)
        multipliers.rating[:] += sum_by_index(self.terminal >> 1, price, len(multipliers.rating))

    def compute_row_scales(self) -> FloatArray:
        return 2 * np.sqrt(self.weight)

    def describe_violation(
        self, network: TransmissionNetwork, state: NetworkState, row: int, excess: float
    ) -> Violation:
        branch, end = divmod(int(self.terminal[row]), 2)
        bound = self.limit_mva[row] * self._get_power_per_flow(state)[row]
        excess_mva = excess / (np.sqrt(1 + excess) + 1) * bound
        name = "emergency " * self.is_emergency + ("current limit" if self.is_current else "rating")
        # The search shifts most of an overload to the buses' imbalances, so a small excess is not its size.
        amount = f"is {excess_mva:.4g} MVA" if excess_mva > _SMALLEST_STATED_EXCESS * bound else "would have to be"
        description = (
            f"{describe_branch(network, branch)}: flow at the {('from', 'to')[end]} end {amount} "
            f"above the {name} of {bound:g} MVA"
        )
        return Violation(description, f"branch.{branch + 1}", "apparent_power_max", bound + excess_mva, bound, "MVA")

    @classmethod
    def build_rows(cls, branches: Branches, is_limited: BoolArray, base_mva: float, *, is_emergency: bool) -> Self:
        limit_mva = get_current_limits(branches).ravel() if cls.is_current else branches.rating_mva.repeat(2)
        terminal = np.flatnonzero(np.repeat(is_limited, 2) & np.isfinite(limit_mva)).astype(np.uint32)
        return cls(terminal, limit_mva[terminal], 1 / (limit_mva[terminal] / base_mva) ** 2, is_emergency=is_emergency)

    def _get_power_per_flow(self, state: NetworkState) -> FloatArray:
        return state.x[2 * state.model.terminal_bus[self.terminal] + 1] if self.is_current else np.ones(len(self))

    def _list_inputs(self, state: NetworkState) -> _Inputs:
        model = state.model
        return (
            self.terminal,
            self.weight,
            model.terminal_bus,
            model.self_admittance,
            state.mutual,
            state.x,
            self.is_current,
        )


class CurrentLimits(FlowLimits):
    """The flow is the complex power over the terminal's voltage magnitude."""

    key_block = 13
    is_current = True


def build_flow_limits(
    branches: Branches, is_limited: BoolArray, base_mva: float, *, is_emergency: bool = False
) -> list[FlowLimits]:
    """Return the limits of the branches that ``is_limited``: on the power, and on the current if any has one."""
    power, current = (
        kind.build_rows(branches, is_limited, base_mva, is_emergency=is_emergency)
        for kind in (FlowLimits, CurrentLimits)
    )
    return [power, current] if len(current) else [power]


@compile_inline
def _compute_flow(
    is_current: bool, self_admittance: complex, mutual: complex, near: float, far: float
) -> tuple[complex, tuple[complex, complex, complex]]:
    """Return the power into a terminal, or that power over ``near``, and its three derivatives."""
    if not is_current:
        return compute_terminal_power(self_admittance, mutual, near, far)
    transfer = scale_complex(far, mutual)
    by_angle = complex(-transfer.imag, transfer.real)
    return scale_complex(near, self_admittance) + transfer, (by_angle, self_admittance, mutual)


@compile_tasks
def _evaluate_rows(task: int, inputs: _Inputs, values: FloatArray, gradient: FloatArray) -> None:
    terminals, weight, terminal_bus, self_admittance, mutual, x, is_current = inputs
    for row in select_range(task, len(terminals)):
        terminal = terminals[row]
        near, far = x[2 * terminal_bus[terminal] + 1], x[2 * terminal_bus[terminal ^ 1] + 1]
        flow, derivatives = _compute_flow(is_current, self_admittance[terminal], mutual[terminal], near, far)
        values[row] = 1 - weight[row] * compute_inner_product(flow, flow)
        for axis in range(3):
            gradient[row, axis] = -2 * weight[row] * compute_inner_product(flow, derivatives[axis])


@compile_in_place
def _subtract_gradient(
    terminals: UnsignedArray, terminal_bus: UnsignedArray, gradient: FloatArray, weights: FloatArray, result: FloatArray
) -> None:
    for row, terminal in enumerate(terminals):
        near, far, weight = 2 * terminal_bus[terminal], 2 * terminal_bus[terminal ^ 1], weights[row]
        result[near] -= weight * gradient[row, 0]
        result[far] += weight * gradient[row, 0]
        result[near + 1] -= weight * gradient[row, 1]
        result[far + 1] -= weight * gradient[row, 2]


@compile_tasks
def _multiply_jacobian(
    task: int,
    terminals: UnsignedArray,
    terminal_bus: UnsignedArray,
    gradient: FloatArray,
    dx: FloatArray,
    result: FloatArray,
) -> None:
    for row in select_range(task, len(terminals)):
        near, far = 2 * terminal_bus[terminals[row]], 2 * terminal_bus[terminals[row] ^ 1]
        by_angle = gradient[row, 0] * (dx[near] - dx[far])
        result[row] = by_angle + gradient[row, 1] * dx[near + 1] + gradient[row, 2] * dx[far + 1]


@compile_tasks
def _add_hessian_terms(
    task: int,
    inputs: _Inputs,
    gradient: FloatArray,
    z: FloatArray,
    barrier_weight: FloatArray,
    terminal_blocks: FloatArray,
    branch_blocks: FloatArray,
) -> None:
    terminals, weight, terminal_bus, self_admittance, mutual, x, is_current = inputs
    for row in select_terminal_rows(task, terminals):
        terminal = terminals[row]
        near, far = x[2 * terminal_bus[terminal] + 1], x[2 * terminal_bus[terminal ^ 1] + 1]
        flow, derivatives = _compute_flow(is_current, self_admittance[terminal], mutual[terminal], near, far)
        # As a function of the flow, the Lagrangian has the gradient `price` and the Hessian `isotropic * I`.
        isotropic = 2 * weight[row] * z[row]
        price = scale_complex(isotropic, flow)
        priced = price * mutual[terminal].conjugate()
        if is_current:
            second = (-far * priced.real, 0.0, priced.imag, 0.0, 0.0)
        else:
            near_near = 2 * compute_inner_product(price, self_admittance[terminal])
            second = (-near * far * priced.real, far * priced.imag, near * priced.imag, near_near, priced.real)
        form = (isotropic, derivatives, barrier_weight[row], (gradient[row, 0], gradient[row, 1], gradient[row, 2]))
        entries = (
            _multiply_derivatives(form, 0, 0) + second[0],
            _multiply_derivatives(form, 0, 1) + second[1],
            _multiply_derivatives(form, 0, 2) + second[2],
            _multiply_derivatives(form, 1, 1) + second[3],
            _multiply_derivatives(form, 1, 2) + second[4],
            _multiply_derivatives(form, 2, 2),
        )
        add_terminal_hessian(terminal, entries, terminal_blocks, branch_blocks)


@compile_inline
def _multiply_derivatives(
    form: tuple[float, tuple[complex, ...], float, tuple[float, ...]], first: int, second: int
) -> float:
    isotropic, derivatives, barrier_weight, gradient = form
    product = compute_inner_product(derivatives[first], derivatives[second])
    return isotropic * product + barrier_weight * (gradient[first] * gradient[second])


@compile_tasks
def _measure_curvature(task: int, inputs: _Inputs, dx: FloatArray, rotations: ComplexArray, result: FloatArray) -> None:
    terminals, weight, terminal_bus, self_admittance, mutual, x, is_current = inputs
    for row in select_range(task, len(terminals)):
        terminal = terminals[row]
        near, far = 2 * terminal_bus[terminal] + 1, 2 * terminal_bus[terminal ^ 1] + 1
        own, transfer, rotation = self_admittance[terminal], mutual[terminal], rotations[terminal >> 1]
        rotation = rotation.conjugate() if terminal & 1 else rotation
        flow = _compute_flow(is_current, own, transfer, x[near], x[far])[0]
        ahead = _compute_flow(is_current, own, transfer * rotation, x[near] + dx[near], x[far] + dx[far])[0]
        behind = _compute_flow(is_current, own, transfer * rotation.conjugate(), x[near] - dx[near], x[far] - dx[far])[
            0
        ]
        mean_square = (compute_inner_product(ahead, ahead) + compute_inner_product(behind, behind)) / 2
        result[row] = weight[row] * (compute_inner_product(flow, flow) - mean_square)


@compile_in_place
def _fill_regularization(gradient: FloatArray, largest: float, result: FloatArray) -> None:
    for row in range(len(result)):
        squared_norm = gradient[row, 0] ** 2 + gradient[row, 1] ** 2 + gradient[row, 2] ** 2
        result[row] = min(squared_norm * (1 / CURVATURE_MAX), largest)


@compile_tasks
def _mark_near_rows(
    task: int, inputs: _Inputs, power: ComplexArray, loading: float, flow_change_pu: float, is_near: BoolArray
) -> None:
    terminals, weight, terminal_bus, _, _, x, is_current = inputs
    for row in select_range(task, len(terminals)):
        flow, threshold = power[terminals[row]], max(min(loading, 1 - flow_change_pu * np.sqrt(weight[row])), 0.0)
        if is_current:
            threshold *= x[2 * terminal_bus[terminals[row]] + 1]
        is_near[row] = weight[row] * compute_inner_product(flow, flow) >= threshold**2
