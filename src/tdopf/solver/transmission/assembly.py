"""Kernels that assemble the compact KKT matrix, whose unknowns per bus are (angle, voltage, P price, Q price).

``weight`` is the barrier curvature z / s of each inequality: its row adds ``weight * grad g grad g'`` to the Hessian.
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.linalg.compilation import compile_inline, compile_kernel, keep_loop_rolled
from tdopf.solver.linalg.primitives import clear_range, mark_nonnegative
from tdopf.solver.linalg.static_blocks import ONE, VECTOR, load_static, store_static
from tdopf.solver.linalg.tasks import compile_tasks, select_range
from tdopf.solver.transmission.equations import compute_inner_product, compute_terminal_power, scale_complex
from tdopf.solver.transmission.formulation import Formulation

# Dual regularization keeps weight * |grad g|^2 of a branch row below this. Without it, rounding in the rank-one term
# swamps the rest of the block, and congested cases stall near the optimum.
CURVATURE_MAX = 1e16


@compile_kernel
def compute_inequality_weights(
    model: Formulation,
    flow_gradient: FloatArray,
    s: FloatArray,
    z: FloatArray,
    softness: float,
    regularization_max: float,
) -> tuple[FloatArray, FloatArray]:
    """Return ``z / (s + shift * z)`` and ``shift``, the coefficient of dz in each linearized inequality."""
    weight, shift = np.empty(len(s)), np.empty(len(s))
    for row in range(model.flow_start):
        shift[row] = 0.0 if row < model.angle_start else softness + 1 / CURVATURE_MAX
    for row in range(len(flow_gradient)):
        squared_norm = flow_gradient[row, 0] ** 2 + flow_gradient[row, 1] ** 2 + flow_gradient[row, 2] ** 2
        shift[model.flow_start + row] = softness + min(squared_norm * (1 / CURVATURE_MAX), regularization_max)
    for row in range(len(s)):
        weight[row] = z[row] / (s[row] + shift[row] * z[row])
    return weight, shift


@compile_tasks
def assemble_branches(
    task: int,
    model: Formulation,
    x: FloatArray,
    y: FloatArray,
    z: FloatArray,
    mutual: ComplexArray,
    weight: FloatArray,
    off_diagonal: FloatArray,
    diagonal: FloatArray,
) -> None:
    """Fill ``off_diagonal[branch]``, block (from, to), and ``diagonal[terminal]``, its share of its bus's block.

    ``diagonal`` holds only the upper triangle of each block's first two rows; these terms add nothing to the others.
    """
    branches = select_range(task, len(mutual) // 2)
    start, stop = 2 * branches.start, 2 * branches.stop
    angle_row, flow_row = np.searchsorted(model.angle_terminal, start), np.searchsorted(model.flow_terminal, start)
    for terminal in range(mark_nonnegative(start), stop):
        opposite = terminal ^ 1
        bus, far_bus = model.terminal_bus[terminal], model.terminal_bus[opposite]
        near, far = x[2 * bus + 1], x[2 * far_bus + 1]
        admittance, transfer = model.self_admittance[terminal], mutual[terminal]
        power, (by_angle, by_near, by_far) = compute_terminal_power(admittance, transfer, near, far)

        # As a function of the terminal's power, the Lagrangian has the gradient `price` and the Hessian
        # `isotropic * I + radial * power power'`.
        isotropic = radial = angle_weight = 0.0
        if flow_row < len(model.flow_terminal) and model.flow_terminal[flow_row] == terminal:
            isotropic = 2 * model.flow_weight[flow_row] * z[model.flow_start + flow_row]
            radial = 4 * model.flow_weight[flow_row] ** 2 * weight[model.flow_start + flow_row]
            flow_row += 1
        if angle_row < len(model.angle_terminal) and model.angle_terminal[angle_row] == terminal:
            angle_weight = weight[model.angle_start + angle_row]
            angle_row += 1
        price = complex(y[bus, 0], y[bus, 1]) + scale_complex(isotropic, power)
        hessian = (isotropic, radial, power)
        priced = price * transfer.conjugate()

        angle_angle = _evaluate_bilinear_form(hessian, by_angle, by_angle) - near * far * priced.real + angle_weight
        angle_near = _evaluate_bilinear_form(hessian, by_angle, by_near) + far * priced.imag
        angle_far = _evaluate_bilinear_form(hessian, by_angle, by_far) + near * priced.imag
        near_near = _evaluate_bilinear_form(hessian, by_near, by_near) + 2 * compute_inner_product(price, admittance)
        near_far = _evaluate_bilinear_form(hessian, by_near, by_far) + priced.real

        if terminal < opposite:
            clear_range(diagonal, 8 * terminal, 16)
        diagonal[terminal, 0, 0] += angle_angle
        diagonal[terminal, 0, 1] += angle_near
        diagonal[terminal, 0, 2] += by_angle.real
        diagonal[terminal, 0, 3] += by_angle.imag
        diagonal[terminal, 1, 1] += near_near
        diagonal[terminal, 1, 2] += by_near.real
        diagonal[terminal, 1, 3] += by_near.imag
        diagonal[opposite, 0, 0] += angle_angle
        diagonal[opposite, 0, 1] -= angle_far
        diagonal[opposite, 1, 1] += _evaluate_bilinear_form(hessian, by_far, by_far)

        far_angle_column = (-angle_angle, -angle_near, -by_angle.real, -by_angle.imag)
        far_voltage_column = (angle_far, near_far, by_far.real, by_far.imag)
        branch = terminal >> 1
        if terminal & 1:
            for column in range(4):
                off_diagonal[branch, 0, column] += far_angle_column[column]
                off_diagonal[branch, 1, column] += far_voltage_column[column]
        else:
            for row in range(4):
                off_diagonal[branch, row, 0] = far_angle_column[row]
                off_diagonal[branch, row, 1] = far_voltage_column[row]
                off_diagonal[branch, row, 2] = off_diagonal[branch, row, 3] = 0.0


@compile_tasks
def sum_network_diagonal(
    task: int, model: Formulation, x: FloatArray, y: FloatArray, shares: FloatArray, diagonal: FloatArray
) -> None:
    """Fill ``diagonal[bus]`` with the sum of its terminals' ``shares`` and of its shunt's terms."""
    for bus in select_range(task, len(diagonal)):
        clear_range(diagonal, 8 * bus, 8)
        total = load_static(diagonal, 8 * bus, 0, ONE, VECTOR)
        for entry in range(model.terminal_start[bus], model.terminal_start[bus + 1]):
            keep_loop_rolled()
            total = total + load_static(shares, 8 * model.bus_terminals[entry], 0, ONE, VECTOR)
        store_static(diagonal, 8 * bus, 0, total)
        diagonal[bus, 1, 1] += 2 * compute_inner_product(complex(y[bus, 0], y[bus, 1]), model.shunt[bus])
        diagonal[bus, 1, 2] += 2 * x[2 * bus + 1] * model.shunt[bus].real
        diagonal[bus, 1, 3] += 2 * x[2 * bus + 1] * model.shunt[bus].imag


@compile_tasks
def complete_diagonal(
    task: int,
    network_diagonal: FloatArray,
    curvature: FloatArray,
    slope: FloatArray,
    compliance: FloatArray,
    dual_shift: float,
    diagonal: FloatArray,
) -> None:
    """Fill ``diagonal`` with the upper triangles of ``network_diagonal`` plus the terms local to a bus, symmetrized."""
    for bus in select_range(task, len(diagonal)):
        for row in range(2):
            for column in range(row, 4):
                diagonal[bus, row, column] = diagonal[bus, column, row] = network_diagonal[bus, row, column]
        for axis in range(2):
            diagonal[bus, axis, axis] += curvature[2 * bus + axis]
            diagonal[bus, 1, 2 + axis] += slope[bus, axis]
            diagonal[bus, 2 + axis, 1] += slope[bus, axis]
            diagonal[bus, 2 + axis, 2 + axis] = -compliance[bus, axis, axis] - dual_shift
            diagonal[bus, 2 + axis, 3 - axis] = -compliance[bus, 0, 1]


@compile_inline
def _evaluate_bilinear_form(hessian: tuple[float, float, complex], left: complex, right: complex) -> float:
    isotropic, radial, power = hessian
    radial_part = compute_inner_product(power, left) * compute_inner_product(power, right)
    return isotropic * compute_inner_product(left, right) + radial * radial_part
