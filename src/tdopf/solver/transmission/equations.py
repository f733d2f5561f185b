"""Kernels for the cost, the balances and their first derivatives.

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


@compile_kernel
def sum_by_index(indices: np.ndarray, values: FloatArray, length: int) -> FloatArray:
    sums = np.zeros(length)
    for row in range(len(indices)):
        sums[indices[row]] += values[row]
    return sums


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
) -> tuple[ComplexArray, ComplexArray]:
    """Return ``(f(x + dx) + f(x - dx)) / 2 - f(x)`` of the balances, and each branch's rotation by ``dx``."""
    power, rotations, balance = np.empty_like(mutual), np.empty_like(mutual[::2]), np.empty_like(model.load)
    runner.run_tasks(_evaluate_second_differences, model, x, mutual, dx, power, rotations)
    runner.run_tasks(_sum_consumption, model, dx, power, 0.0, balance)
    return balance, rotations


@compile_tasks
def _evaluate_second_differences(
    task: int,
    model: Formulation,
    x: FloatArray,
    mutual: ComplexArray,
    dx: FloatArray,
    terminal_power: ComplexArray,
    rotations: ComplexArray,
) -> None:
    for branch in select_range(task, len(mutual) // 2):
        rotations[branch] = rotation = _compute_rotation(model, dx, branch)
        for terminal in range(2 * branch, 2 * branch + 2):
            near, far = 2 * model.terminal_bus[terminal] + 1, 2 * model.terminal_bus[terminal ^ 1] + 1
            own, transfer, inverse = model.self_admittance[terminal], mutual[terminal], rotation.conjugate()
            power = compute_terminal_power(own, transfer, x[near], x[far])[0]
            ahead = compute_terminal_power(own, transfer * rotation, x[near] + dx[near], x[far] + dx[far])[0]
            behind = compute_terminal_power(own, transfer * inverse, x[near] - dx[near], x[far] - dx[far])[0]
            terminal_power[terminal], rotation = scale_complex(0.5, ahead + behind) - power, inverse


def compute_balance_gradient(
    runner: TaskRunner, model: Formulation, x: FloatArray, mutual: ComplexArray, y: FloatArray
) -> FloatArray:
    """Return the gradient of ``y . balance(x)``, with zeros for the priced variables."""
    terms, gradient = np.empty_like(mutual), np.empty_like(x)
    gradient[y.size + 3 * len(model.generator_bus) :] = 0.0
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
