"""Kernels for the cost, the constraints and their first derivatives.

With ``near`` and ``far`` the voltage magnitudes at a terminal and its opposite, the power into the terminal is

    self_admittance * near^2 + near * far * mutual,   mutual = mutual_admittance * exp(j * angle difference).

Terminal derivatives are with respect to (angle difference, near, far). A task writes only its own terminals,
and a second kernel sums them by bus.
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_kernel, keep_loop_rolled
from tdopf.solver.linalg.tasks import TaskRunner, compile_tasks, select_range
from tdopf.solver.transmission.formulation import Formulation


@compile_inline
def compute_inner_product(left: complex, right: complex) -> float:
    return left.real * right.real + left.imag * right.imag


@compile_inline
def scale_complex(factor: float, value: complex) -> complex:
    """Return ``factor * value`` in two multiplications; Numba would promote ``factor`` to complex."""
    return complex(factor * value.real, factor * value.imag)


@compile_inline
def compute_terminal_power(
    self_admittance: complex, mutual: complex, near: float, far: float
) -> tuple[complex, tuple[complex, complex, complex]]:
    """Return the power into a terminal and its three derivatives."""
    own, transfer = scale_complex(near, self_admittance), scale_complex(far, mutual)
    by_angle = complex(-near * transfer.imag, near * transfer.real)
    return scale_complex(near, own + transfer), (by_angle, own + own + transfer, scale_complex(near, mutual))


@compile_inline
def _multiply_segment(model: Formulation, row: int, generation: FloatArray) -> float:
    """Return the linear part of a segment's inequality at the flat generator variables ``generation``."""
    start = 3 * model.segment_generator[row]
    power_part = model.segment_slope[row, 0] * generation[start] + model.segment_slope[row, 1] * generation[start + 1]
    return model.segment_is_cost[row] * generation[start + 2] - power_part


@compile_inline
def _sum_unit_power(model: Formulation, unit: int, generation: FloatArray) -> float:
    total = 0.0
    for entry in range(model.member_start[unit], model.member_start[unit + 1]):
        total += generation[3 * model.unit_members[entry]]
    return total


@compile_kernel
def evaluate_costs(polynomial: FloatArray, generation: FloatArray, axis: int) -> FloatArray:
    """Return [(value, first derivative, second derivative), generator] of polynomials in P (``axis`` 0) or Q (1)."""
    result = np.empty((3, len(polynomial)))
    for generator in range(len(polynomial)):
        power = generation[generator, axis]
        value = first = second = 0.0
        for degree in range(polynomial.shape[1] - 1, -1, -1):
            second = second * power + 2 * first
            first = first * power + value
            value = value * power + polynomial[generator, degree]
        result[0, generator], result[1, generator], result[2, generator] = value, first, second
    return result


@compile_inline
def _sum_terminals(model: Formulation, values: ComplexArray, bus: int) -> complex:
    total = 0j
    for entry in range(model.terminal_start[bus], model.terminal_start[bus + 1]):
        keep_loop_rolled()
        total += values[model.bus_terminals[entry]]
    return total


def evaluate_balance(
    runner: TaskRunner, model: Formulation, x: FloatArray, mutual: ComplexArray, balance: ComplexArray
) -> ComplexArray:
    """Fill ``mutual``, and ``balance`` with each bus's consumption minus generation; return each terminal's power."""
    power = np.empty_like(mutual)
    runner.run_tasks(_evaluate_flows, model, x, mutual, power)
    runner.run_tasks(_sum_consumption, model, x, power, 1.0, balance)
    _subtract_generation(model, x, balance)
    return power


@compile_tasks
def _sum_consumption(
    task: int, model: Formulation, x: FloatArray, power: ComplexArray, load_weight: float, balance: ComplexArray
) -> None:
    for bus in select_range(task, len(balance)):
        local = scale_complex(load_weight, model.load[bus]) + scale_complex(x[2 * bus + 1] ** 2, model.shunt[bus])
        balance[bus] = _sum_terminals(model, power, bus) + local


@compile_in_place
def _subtract_generation(model: Formulation, x: FloatArray, balance: ComplexArray) -> None:
    generation = x[2 * len(balance) :]
    for generator, bus in enumerate(model.generator_bus):
        active = generation[3 * generator]
        balance[bus] -= complex(active, generation[3 * generator + 1] + model.q_per_p[generator] * active)
    for line, bus in enumerate(model.dc_to_bus):
        balance[bus] -= model.dc_gain[line] * generation[3 * model.dc_generator[line]]


@compile_inline
def _compute_rotation(model: Formulation, x: FloatArray, branch: int) -> complex:
    difference = x[2 * model.terminal_bus[2 * branch]] - x[2 * model.terminal_bus[2 * branch + 1]]
    return complex(np.cos(difference), np.sin(difference))


@compile_tasks
def _evaluate_flows(task: int, model: Formulation, x: FloatArray, mutual: ComplexArray, power: ComplexArray) -> None:
    for branch in select_range(task, len(mutual) // 2):
        rotation = _compute_rotation(model, x, branch)
        for terminal in range(2 * branch, 2 * branch + 2):
            near, far = x[2 * model.terminal_bus[terminal] + 1], x[2 * model.terminal_bus[terminal ^ 1] + 1]
            mutual[terminal] = transfer = model.mutual_admittance[terminal] * rotation
            power[terminal] = compute_terminal_power(model.self_admittance[terminal], transfer, near, far)[0]
            rotation = rotation.conjugate()


def compute_second_differences(
    runner: TaskRunner, model: Formulation, x: FloatArray, mutual: ComplexArray, dx: FloatArray
) -> tuple[FloatArray, ComplexArray]:
    """Return ``(f(x + dx) + f(x - dx)) / 2 - f(x)`` of each terminal's squared power, and of the balances."""
    power, squared_power, balance = np.empty_like(mutual), np.empty(len(mutual)), np.empty_like(model.load)
    runner.run_tasks(_evaluate_second_differences, model, x, mutual, dx, power, squared_power)
    runner.run_tasks(_sum_consumption, model, dx, power, 0.0, balance)
    return squared_power, balance


@compile_tasks
def _evaluate_second_differences(
    task: int,
    model: Formulation,
    x: FloatArray,
    mutual: ComplexArray,
    dx: FloatArray,
    terminal_power: ComplexArray,
    squared_power: FloatArray,
) -> None:
    for branch in select_range(task, len(mutual) // 2):
        rotation = _compute_rotation(model, dx, branch)
        for terminal in range(2 * branch, 2 * branch + 2):
            near, far = 2 * model.terminal_bus[terminal] + 1, 2 * model.terminal_bus[terminal ^ 1] + 1
            own, transfer, inverse = model.self_admittance[terminal], mutual[terminal], rotation.conjugate()
            power = compute_terminal_power(own, transfer, x[near], x[far])[0]
            ahead = compute_terminal_power(own, transfer * rotation, x[near] + dx[near], x[far] + dx[far])[0]
            behind = compute_terminal_power(own, transfer * inverse, x[near] - dx[near], x[far] - dx[far])[0]
            terminal_power[terminal] = scale_complex(0.5, ahead + behind) - power
            mean_square = (compute_inner_product(ahead, ahead) + compute_inner_product(behind, behind)) / 2
            squared_power[terminal], rotation = mean_square - compute_inner_product(power, power), inverse


@compile_tasks
def evaluate_inequalities(
    task: int, model: Formulation, x: FloatArray, mutual: ComplexArray, values: FloatArray, flow_gradient: FloatArray
) -> None:
    """Fill ``values`` with g(x) and ``flow_gradient`` with the terminal derivatives of its flow rows."""
    for row in select_range(task, len(model.bound_variable)):
        variable = model.bound_variable[row]
        values[row] = model.bound_sign[row] * (x[variable] - model.bound_limit[row])
    generation = x[2 * len(model.load) :]
    for row in select_range(task, len(model.segment_generator)):
        values[model.segment_start + row] = _multiply_segment(model, row, generation) - model.segment_intercept[row]
    for row in select_range(task, len(model.unit_index)):
        total = _sum_unit_power(model, model.unit_index[row], generation)
        values[model.unit_start + row] = model.unit_sign[row] * (total - model.unit_limit[row])
    for row in select_range(task, len(model.reactive_variable)):
        total = model.reactive_constant[row]
        for axis in range(2):
            value = x[model.reactive_variable[row, axis]]
            total += (model.reactive_linear[row, axis] + model.reactive_quadratic[row, axis] * value) * value
        values[model.reactive_start + row] = total
    for row in select_range(task, len(model.angle_terminal)):
        terminal = model.angle_terminal[row]
        difference = x[2 * model.terminal_bus[terminal]] - x[2 * model.terminal_bus[terminal ^ 1]]
        values[model.angle_start + row] = model.angle_limit[row] - difference
    for row in select_range(task, len(model.flow_terminal)):
        terminal = model.flow_terminal[row]
        near, far = x[2 * model.terminal_bus[terminal] + 1], x[2 * model.terminal_bus[terminal ^ 1] + 1]
        power, derivatives = compute_terminal_power(model.self_admittance[terminal], mutual[terminal], near, far)
        values[model.flow_start + row] = 1 - model.flow_weight[row] * compute_inner_product(power, power)
        for axis in range(3):
            flow_gradient[row, axis] = -2 * model.flow_weight[row] * compute_inner_product(power, derivatives[axis])


def compute_balance_gradient(
    runner: TaskRunner, model: Formulation, x: FloatArray, mutual: ComplexArray, y: FloatArray
) -> FloatArray:
    """Return the gradient of ``y . balance(x)``."""
    terms, gradient = np.empty_like(mutual), np.empty_like(x)
    runner.run_tasks(_differentiate_flows, model, x, mutual, y, terms)
    runner.run_tasks(_sum_balance_gradient, model, x, y, terms, gradient)
    gradient[y.size + 3 * model.dc_generator] -= model.dc_gain * y[model.dc_to_bus, 0]
    return gradient


@compile_inline
def _differentiate_terminal(
    model: Formulation, x: FloatArray, mutual: ComplexArray, y: FloatArray, terminal: int
) -> tuple[complex, complex]:
    """Return the priced power's derivatives by ``angle + 1j * voltage`` of the terminal, and of the opposite one."""
    bus, far_bus = model.terminal_bus[terminal], model.terminal_bus[terminal ^ 1]
    price = complex(y[bus, 0], y[bus, 1])
    _, (by_angle, by_near, by_far) = compute_terminal_power(
        model.self_admittance[terminal], mutual[terminal], x[2 * bus + 1], x[2 * far_bus + 1]
    )
    angle_term = compute_inner_product(price, by_angle)
    return complex(angle_term, compute_inner_product(price, by_near)), complex(
        -angle_term, compute_inner_product(price, by_far)
    )


@compile_tasks
def _differentiate_flows(
    task: int, model: Formulation, x: FloatArray, mutual: ComplexArray, y: FloatArray, terms: ComplexArray
) -> None:
    for branch in select_range(task, len(mutual) // 2):
        from_near, from_far = _differentiate_terminal(model, x, mutual, y, 2 * branch)
        to_near, to_far = _differentiate_terminal(model, x, mutual, y, 2 * branch + 1)
        terms[2 * branch], terms[2 * branch + 1] = from_near + to_far, to_near + from_far


@compile_tasks
def _sum_balance_gradient(
    task: int, model: Formulation, x: FloatArray, y: FloatArray, terms: ComplexArray, result: FloatArray
) -> None:
    for bus in select_range(task, len(y)):
        total, price = _sum_terminals(model, terms, bus), complex(y[bus, 0], y[bus, 1])
        result[2 * bus] = total.real
        result[2 * bus + 1] = total.imag + 2 * x[2 * bus + 1] * compute_inner_product(price, model.shunt[bus])
    for generator in select_range(task, len(model.generator_bus)):
        bus, start = model.generator_bus[generator], y.size + 3 * generator
        result[start] = -y[bus, 0] - model.q_per_p[generator] * y[bus, 1]
        result[start + 1], result[start + 2] = -y[bus, 1], 0.0


@compile_in_place
def subtract_inequality_gradient(
    model: Formulation, flow_gradient: FloatArray, weights: FloatArray, result: FloatArray
) -> None:
    """Subtract the gradient of ``weights . g(x)`` from ``result``."""
    for row, variable in enumerate(model.bound_variable):
        result[variable] -= model.bound_sign[row] * weights[row]
    generation = result[2 * len(model.load) :]
    for row, generator in enumerate(model.segment_generator):
        weight = weights[model.segment_start + row]
        generation[3 * generator] += model.segment_slope[row, 0] * weight
        generation[3 * generator + 1] += model.segment_slope[row, 1] * weight
        generation[3 * generator + 2] -= model.segment_is_cost[row] * weight
    for row, unit in enumerate(model.unit_index):
        for entry in range(model.member_start[unit], model.member_start[unit + 1]):
            generation[3 * model.unit_members[entry]] -= model.unit_sign[row] * weights[model.unit_start + row]
    for row in range(len(model.reactive_variable)):
        weight = weights[model.reactive_start + row]
        for axis in range(2):
            result[model.reactive_variable[row, axis]] -= weight * model.reactive_gradient[row, axis]
    for row, terminal in enumerate(model.angle_terminal):
        weight = weights[model.angle_start + row]
        result[2 * model.terminal_bus[terminal]] += weight
        result[2 * model.terminal_bus[terminal ^ 1]] -= weight
    for row, terminal in enumerate(model.flow_terminal):
        near, far = 2 * model.terminal_bus[terminal], 2 * model.terminal_bus[terminal ^ 1]
        weight = weights[model.flow_start + row]
        result[near] -= weight * flow_gradient[row, 0]
        result[far] += weight * flow_gradient[row, 0]
        result[near + 1] -= weight * flow_gradient[row, 1]
        result[far + 1] -= weight * flow_gradient[row, 2]


@compile_tasks
def multiply_inequality_jacobian(
    task: int, model: Formulation, flow_gradient: FloatArray, dx: FloatArray, result: FloatArray
) -> None:
    """Fill ``result`` with the derivative of g along ``dx``."""
    for row in select_range(task, len(model.bound_variable)):
        variable = model.bound_variable[row]
        result[row] = model.bound_sign[row] * dx[variable]
    generation = dx[2 * len(model.load) :]
    for row in select_range(task, len(model.segment_generator)):
        result[model.segment_start + row] = _multiply_segment(model, row, generation)
    for row in select_range(task, len(model.unit_index)):
        total = _sum_unit_power(model, model.unit_index[row], generation)
        result[model.unit_start + row] = model.unit_sign[row] * total
    for row in select_range(task, len(model.reactive_variable)):
        total = 0.0
        for axis in range(2):
            total += model.reactive_gradient[row, axis] * dx[model.reactive_variable[row, axis]]
        result[model.reactive_start + row] = total
    for row in select_range(task, len(model.angle_terminal)):
        terminal = model.angle_terminal[row]
        near, far = 2 * model.terminal_bus[terminal], 2 * model.terminal_bus[terminal ^ 1]
        result[model.angle_start + row] = dx[far] - dx[near]
    for row in select_range(task, len(model.flow_terminal)):
        terminal = model.flow_terminal[row]
        near, far = 2 * model.terminal_bus[terminal], 2 * model.terminal_bus[terminal ^ 1]
        result[model.flow_start + row] = (
            flow_gradient[row, 0] * (dx[near] - dx[far])
            + flow_gradient[row, 1] * dx[near + 1]
            + flow_gradient[row, 2] * dx[far + 1]
        )
