"""The limits of angle differences: ``limit - (angle at the terminal - angle at the opposite terminal)``."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.transmission import Branches, TransmissionNetwork
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.tasks import compile_tasks, select_range
from tdopf.solver.transmission.assembly import CURVATURE_MAX, add_terminal_hessian, select_terminal_rows
from tdopf.solver.transmission.constraints.family import (
    HessianTerms,
    Multipliers,
    NetworkState,
    SoftFamily,
    Violation,
    describe_branch,
    find_equality_rows,
)
from tdopf.solver.transmission.equations import sum_by_index
from tdopf.solver.transmission.formulation import UnsignedArray, interleave_columns


@dataclass(frozen=True)
class AngleLimits(SoftFamily):
    key_block = 8

    terminal: UnsignedArray  # Ascending.
    limit: FloatArray

    def __len__(self) -> int:
        return len(self.terminal)

    def compute_keys(self) -> UnsignedArray:
        return self.terminal

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        self.multiply_jacobian(state, state.x, values)
        values += self.limit
        return self

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        _subtract_gradient(self.terminal, state.model.terminal_bus, weights, result)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        state.runner.run_tasks(_multiply_jacobian, self.terminal, state.model.terminal_bus, dx, result)

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        state.runner.run_tasks(_add_hessian_terms, self.terminal, weight, terms.terminal_blocks, terms.branch_blocks)

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        result[:] = 1 / CURVATURE_MAX

    def list_equality_rows(self) -> IntegerArray:
        return find_equality_rows(self.terminal >> 1, self.limit)

    def mark_near_rows(self, state: NetworkState, loading: float, flow_change_pu: float, is_near: BoolArray) -> None:
        arguments = (self.terminal, state.model.terminal_bus, self.limit, state.x, loading, is_near)
        state.runner.run_tasks(_mark_near_rows, *arguments)

    def select_rows(self, is_selected: BoolArray) -> Self:
        return replace(self, terminal=self.terminal[is_selected], limit=self.limit[is_selected])

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        signed = np.where(self.terminal & 1, -z, z)
        multipliers.angle[:] += sum_by_index(self.terminal >> 1, signed, len(multipliers.angle))

    def compute_row_scales(self) -> FloatArray:
        return np.ones(len(self))

    def describe_violation(
        self, network: TransmissionNetwork, state: NetworkState, row: int, excess: float
    ) -> Violation:
        (branch, end), excess_deg = divmod(int(self.terminal[row]), 2), np.degrees(excess)
        bound = (network.branches.angle_max_deg, network.branches.angle_min_deg)[end][branch]
        description = (
            f"{describe_branch(network, branch)}: angle difference is {excess_deg:.4g} degrees "
            f"{('above the maximum', 'below the minimum')[end]} of {bound:g} degrees"
        )
        limit, value = (("angle_difference_max", bound + excess_deg), ("angle_difference_min", bound - excess_deg))[end]
        return Violation(description, f"branch.{branch + 1}", limit, value, bound, "deg")


def build_angle_limits(branches: Branches) -> AngleLimits:
    limit = np.radians(interleave_columns(branches.angle_max_deg, -branches.angle_min_deg))
    terminal = np.flatnonzero(np.repeat(branches.in_service, 2) & np.isfinite(limit))
    return AngleLimits(terminal.astype(np.uint32), limit[terminal])


@compile_tasks
def _multiply_jacobian(
    task: int, terminals: UnsignedArray, terminal_bus: UnsignedArray, dx: FloatArray, result: FloatArray
) -> None:
    for row in select_range(task, len(terminals)):
        result[row] = dx[2 * terminal_bus[terminals[row] ^ 1]] - dx[2 * terminal_bus[terminals[row]]]


@compile_in_place
def _subtract_gradient(
    terminals: UnsignedArray, terminal_bus: UnsignedArray, weights: FloatArray, result: FloatArray
) -> None:
    for row, terminal in enumerate(terminals):
        result[2 * terminal_bus[terminal]] += weights[row]
        result[2 * terminal_bus[terminal ^ 1]] -= weights[row]


@compile_tasks
def _add_hessian_terms(
    task: int, terminals: UnsignedArray, weight: FloatArray, terminal_blocks: FloatArray, branch_blocks: FloatArray
) -> None:
    for row in select_terminal_rows(task, terminals):
        add_terminal_hessian(terminals[row], (weight[row], 0.0, 0.0, 0.0, 0.0, 0.0), terminal_blocks, branch_blocks)


@compile_tasks
def _mark_near_rows(
    task: int,
    terminals: UnsignedArray,
    terminal_bus: UnsignedArray,
    limit: FloatArray,
    x: FloatArray,
    loading: float,
    is_near: BoolArray,
) -> None:
    for row in select_range(task, len(terminals)):
        difference = x[2 * terminal_bus[terminals[row]]] - x[2 * terminal_bus[terminals[row] ^ 1]]
        is_near[row] = limit[row] - difference <= (1 - loading) * abs(limit[row])
