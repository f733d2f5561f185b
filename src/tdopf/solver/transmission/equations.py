"""Kernels for the cost, the constraints and their first derivatives.

With ``near`` and ``far`` the voltage magnitudes at a terminal and its opposite, the power into the terminal is

    self_admittance * near^2 + near * far * mutual,   mutual = mutual_admittance * exp(j * angle difference).

Terminal derivatives are with respect to (angle difference, near, far).
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.linalg.compilation import compile_inline, compile_kernel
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


@compile_kernel
def evaluate_balance(model: Formulation, x: FloatArray, mutual: ComplexArray, balance: ComplexArray) -> None:
    """Fill ``mutual`` per terminal and ``balance``, consumption minus generation, per bus."""
    balance[:] = 0
    add_bus_injections(model, x, balance)
    add_branch_flows(model, x, mutual, balance, 0, len(mutual))


@compile_kernel
def add_bus_injections(model: Formulation, x: FloatArray, balance: ComplexArray) -> None:
    for bus in range(len(balance)):
        balance[bus] += model.load[bus] + scale_complex(x[2 * bus + 1] * x[2 * bus + 1], model.shunt[bus])
    generation = x[2 * len(balance) :]
    for generator, bus in enumerate(model.generator_bus):
        active = generation[3 * generator]
        balance[bus] -= complex(active, generation[3 * generator + 1] + model.q_per_p[generator] * active)
    for line, bus in enumerate(model.dc_to_bus):
        balance[bus] -= model.dc_gain[line] * generation[3 * model.dc_generator[line]]


@compile_kernel
def add_branch_flows(
    model: Formulation, x: FloatArray, mutual: ComplexArray, balance: ComplexArray, start: int, stop: int
) -> None:
    """Fill ``mutual`` for the terminals from ``start`` to ``stop``, and add their powers to ``balance``."""
    for terminal in range(start, stop, 2):
        difference = x[2 * model.terminal_bus[terminal]] - x[2 * model.terminal_bus[terminal + 1]]
        rotation = complex(np.cos(difference), np.sin(difference))
        mutual[terminal] = model.mutual_admittance[terminal] * rotation
        mutual[terminal + 1] = model.mutual_admittance[terminal + 1] * rotation.conjugate()
    for terminal, bus in enumerate(model.terminal_bus[start:stop], start):
        near, far = x[2 * bus + 1], x[2 * model.terminal_bus[terminal ^ 1] + 1]
        balance[bus] += compute_terminal_power(model.self_admittance[terminal], mutual[terminal], near, far)[0]


@compile_kernel
def add_second_differences(
    model: Formulation,
    x: FloatArray,
    mutual: ComplexArray,
    dx: FloatArray,
    squared_power: FloatArray,
    balance: ComplexArray,
    start: int,
    stop: int,
) -> None:
    """Compute ``(f(x + dx) + f(x - dx)) / 2 - f(x)`` of each terminal's squared power, and of the balances."""
    for bus in range(0 if start else len(balance)):
        balance[bus] += scale_complex(dx[2 * bus + 1] ** 2, model.shunt[bus])
    for first in range(start, stop, 2):
        difference = dx[2 * model.terminal_bus[first]] - dx[2 * model.terminal_bus[first + 1]]
        rotation = complex(np.cos(difference), np.sin(difference))
        for terminal in range(first, first + 2):
            near, far = 2 * model.terminal_bus[terminal] + 1, 2 * model.terminal_bus[terminal ^ 1] + 1
            own, transfer, inverse = model.self_admittance[terminal], mutual[terminal], rotation.conjugate()
            power = compute_terminal_power(own, transfer, x[near], x[far])[0]
            ahead = compute_terminal_power(own, transfer * rotation, x[near] + dx[near], x[far] + dx[far])[0]
            behind = compute_terminal_power(own, transfer * inverse, x[near] - dx[near], x[far] - dx[far])[0]
            balance[model.terminal_bus[terminal]] += scale_complex(0.5, ahead + behind) - power
            mean_square = (compute_inner_product(ahead, ahead) + compute_inner_product(behind, behind)) / 2
            squared_power[terminal], rotation = mean_square - compute_inner_product(power, power), inverse


@compile_kernel
def evaluate_inequalities(
    model: Formulation, x: FloatArray, mutual: ComplexArray, values: FloatArray, flow_gradient: FloatArray
) -> None:
    """Fill ``values`` with g(x) and ``flow_gradient`` with the terminal derivatives of its flow rows."""
    for row, variable in enumerate(model.bound_variable):
        values[row] = model.bound_sign[row] * (x[variable] - model.bound_limit[row])
    generation = x[2 * len(model.load) :]
    for row in range(len(model.segment_generator)):
        values[model.segment_start + row] = _multiply_segment(model, row, generation) - model.segment_intercept[row]
    for row, terminal in enumerate(model.angle_terminal):
        difference = x[2 * model.terminal_bus[terminal]] - x[2 * model.terminal_bus[terminal ^ 1]]
        values[model.angle_start + row] = model.angle_limit[row] - difference
    for row, terminal in enumerate(model.flow_terminal):
        near, far = x[2 * model.terminal_bus[terminal] + 1], x[2 * model.terminal_bus[terminal ^ 1] + 1]
        power, derivatives = compute_terminal_power(model.self_admittance[terminal], mutual[terminal], near, far)
        values[model.flow_start + row] = 1 - model.flow_weight[row] * compute_inner_product(power, power)
        for axis in range(3):
            flow_gradient[row, axis] = -2 * model.flow_weight[row] * compute_inner_product(power, derivatives[axis])


@compile_kernel
def add_balance_gradient(
    model: Formulation, x: FloatArray, mutual: ComplexArray, y: FloatArray, result: FloatArray
) -> None:
    """Add the gradient of ``y . balance(x)`` to ``result``."""
    for bus in range(len(y)):
        price = complex(y[bus, 0], y[bus, 1])
        result[2 * bus + 1] += 2 * x[2 * bus + 1] * compute_inner_product(price, model.shunt[bus])
    for generator, bus in enumerate(model.generator_bus):
        result[y.size + 3 * generator] -= y[bus, 0] + model.q_per_p[generator] * y[bus, 1]
        result[y.size + 3 * generator + 1] -= y[bus, 1]
    for line, bus in enumerate(model.dc_to_bus):
        result[y.size + 3 * model.dc_generator[line]] -= model.dc_gain[line] * y[bus, 0]
    for terminal, bus in enumerate(model.terminal_bus):
        near, far = 2 * bus, 2 * model.terminal_bus[terminal ^ 1]
        price = complex(y[bus, 0], y[bus, 1])
        _, (by_angle, by_near, by_far) = compute_terminal_power(
            model.self_admittance[terminal], mutual[terminal], x[near + 1], x[far + 1]
        )
        result[near] += compute_inner_product(price, by_angle)
        result[far] -= compute_inner_product(price, by_angle)
        result[near + 1] += compute_inner_product(price, by_near)
        result[far + 1] += compute_inner_product(price, by_far)


@compile_kernel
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


@compile_kernel
def multiply_inequality_jacobian(
    model: Formulation, flow_gradient: FloatArray, dx: FloatArray, result: FloatArray
) -> None:
    """Fill ``result`` with the derivative of g along ``dx``."""
    for row, variable in enumerate(model.bound_variable):
        result[row] = model.bound_sign[row] * dx[variable]
    generation = dx[2 * len(model.load) :]
    for row in range(len(model.segment_generator)):
        result[model.segment_start + row] = _multiply_segment(model, row, generation)
    for row, terminal in enumerate(model.angle_terminal):
        near, far = 2 * model.terminal_bus[terminal], 2 * model.terminal_bus[terminal ^ 1]
        result[model.angle_start + row] = dx[far] - dx[near]
    for row, terminal in enumerate(model.flow_terminal):
        near, far = 2 * model.terminal_bus[terminal], 2 * model.terminal_bus[terminal ^ 1]
        result[model.flow_start + row] = (
            flow_gradient[row, 0] * (dx[near] - dx[far])
            + flow_gradient[row, 1] * dx[near + 1]
            + flow_gradient[row, 2] * dx[far + 1]
        )
