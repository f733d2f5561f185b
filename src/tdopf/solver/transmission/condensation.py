"""Elimination of the generators' variables from the Newton system.

Each generator's 3x3 Hessian is factored as ``L D L'``, in the order epigraph, Q, P:

    mean_slope   the epigraph's response to P and to Q
    q_response   Q's response to P, which is nonzero where a segment depends on both
    compliance   the reciprocals of D, as (P, Q, epigraph); zero for a fixed variable

Each pivot is computed as a sum of squares, because the usual differences cancel when a segment's weight is large.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_kernel
from tdopf.solver.linalg.primitives import get_complex, set_complex
from tdopf.solver.linalg.tasks import compile_tasks, select_range
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.generator_model import Segments

# For a generator with a linear cost and no bounds. It changes the matrix but not the residuals.
GENERATOR_CURVATURE_MIN = 1e-10


class GeneratorFactors(NamedTuple):
    mean_slope: FloatArray
    q_response: FloatArray
    compliance: FloatArray
    is_proxied: BoolArray  # Its injection and its response to the prices are those of its proxy; see ``border.py``.


class Responses(NamedTuple):
    """How eliminated P and Q variables move at constant prices, as the entries of sparse matrices.

    ``dx[moved] -= compliance * gradient[forced]``, and ``dx[following] += gain * dx[voltage]``.
    """

    moved: IntegerArray = np.empty(0, np.int64)
    forced: IntegerArray = np.empty(0, np.int64)
    compliance: FloatArray = np.empty(0)
    following: IntegerArray = np.empty(0, np.int64)
    voltage: IntegerArray = np.empty(0, np.int64)
    gain: FloatArray = np.empty(0)


def expand_modes(compliance: FloatArray, variable: IntegerArray, step: FloatArray) -> Responses:
    """Each mode moves ``variable[mode, :]`` by ``step[mode, :]`` times ``-compliance * step . gradient[variable]``."""
    products = compliance[:, None, None] * step[:, :, None] * step[:, None]
    moved, forced = np.broadcast_arrays(variable[:, :, None], variable[:, None])
    return Responses(moved.ravel(), forced.ravel(), products.ravel())


@compile_kernel
def factor_generators(
    model: Formulation, curvature: FloatArray, segments: Segments, weight: FloatArray, is_proxied: BoolArray
) -> GeneratorFactors:
    """``curvature`` is the Hessian's diagonal per variable without the segments, and ``weight`` is per segment."""
    count, bus_variable_count = len(model.generator_bus), 2 * len(model.load)
    mean_slope, q_response, compliance = np.zeros((count, 2)), np.zeros(count), np.zeros((count, 3))
    slope, is_cost = segments.slope, segments.is_cost
    end = 0
    for generator in range(count):
        start, variable = end, bus_variable_count + 3 * generator
        while end < len(segments.generator) and segments.generator[end] == generator:
            end += 1

        epigraph_pivot = p_mean = q_mean = 0.0
        for row in range(start, end):
            epigraph_pivot += is_cost[row] * weight[row]
            p_mean += is_cost[row] * weight[row] * slope[row, 0]
            q_mean += is_cost[row] * weight[row] * slope[row, 1]
        if model.is_free[variable + 2]:
            p_mean, q_mean = p_mean / epigraph_pivot, q_mean / epigraph_pivot
            compliance[generator, 2] = 1 / epigraph_pivot

        q_curvature, response = curvature[variable + 1] + GENERATOR_CURVATURE_MIN, 0.0
        if model.is_free[variable + 1]:
            q_pivot = q_curvature
            for row in range(start, end):
                q_slope = slope[row, 1] - is_cost[row] * q_mean
                q_pivot += weight[row] * q_slope**2
                response -= weight[row] * q_slope * (slope[row, 0] - is_cost[row] * p_mean)
            response /= q_pivot
            compliance[generator, 1] = 1 / q_pivot

        if model.is_free[variable]:
            p_pivot = curvature[variable] + GENERATOR_CURVATURE_MIN + q_curvature * response**2
            for row in range(start, end):
                deviation = slope[row, 0] + response * slope[row, 1] - is_cost[row] * (p_mean + response * q_mean)
                p_pivot += weight[row] * deviation**2
            compliance[generator, 0] = 1 / p_pivot
        mean_slope[generator, 0], mean_slope[generator, 1], q_response[generator] = p_mean, q_mean, response
    return GeneratorFactors(mean_slope, q_response, compliance, is_proxied)


@compile_in_place
def subtract_generator_compliance(
    model: Formulation, factors: GeneratorFactors, diagonal: FloatArray, off_diagonal: FloatArray
) -> None:
    """Subtract the generators' response to the prices from the price entries of each bus's block.

    A DC line responds to two prices, so it also fills its own block of ``off_diagonal``.
    """
    for generator, bus in enumerate(model.generator_bus):
        if factors.is_proxied[generator]:
            continue
        compliance, q_gain = factors.compliance[generator, 0], factors.q_response[generator] + model.q_per_p[generator]
        diagonal[bus, 2, 2] -= compliance
        diagonal[bus, 2, 3] -= compliance * q_gain
        diagonal[bus, 3, 2] -= compliance * q_gain
        diagonal[bus, 3, 3] -= compliance * q_gain**2 + factors.compliance[generator, 1]
    for line, bus in enumerate(model.dc_to_bus):
        edge, compliance = len(model.terminal_bus) // 2 + line, factors.compliance[model.dc_generator[line], 0]
        compliance *= not factors.is_proxied[model.dc_generator[line]]
        diagonal[bus, 2, 2] -= compliance * model.dc_gain[line] ** 2
        off_diagonal[edge] = 0.0
        off_diagonal[edge, 2, 2] = -compliance * model.dc_gain[line]


@compile_tasks
def fill_right_hand_side(task: int, gradient: FloatArray, balance: FloatArray, result: FloatArray) -> None:
    """Write the buses' terms of the condensed right-hand side, [bus, (angle, voltage, P price, Q price)]."""
    for bus in select_range(task, len(balance)):
        set_complex(result, 4 * bus, -get_complex(gradient, 2 * bus))
        set_complex(result, 4 * bus + 2, -get_complex(balance, 2 * bus))


@compile_in_place
def add_generator_terms(
    model: Formulation, factors: GeneratorFactors, gradient: FloatArray, result: FloatArray
) -> None:
    """Complete the ``result`` of ``fill_right_hand_side``."""
    for generator, bus in enumerate(model.generator_bus):
        if factors.is_proxied[generator]:
            continue
        p_gradient, q_gradient = _reduce_gradient(factors, gradient, 2 * len(result), generator)
        p_step = -factors.compliance[generator, 0] * p_gradient
        q_gain = factors.q_response[generator] + model.q_per_p[generator]
        result[bus, 2] += p_step
        result[bus, 3] += q_gain * p_step - factors.compliance[generator, 1] * q_gradient
    for line, bus in enumerate(model.dc_to_bus):
        generator = model.dc_generator[line]
        if factors.is_proxied[generator]:
            continue
        p_gradient = _reduce_gradient(factors, gradient, 2 * len(result), generator)[0]
        result[bus, 2] -= model.dc_gain[line] * factors.compliance[generator, 0] * p_gradient


@compile_tasks
def expand_solution(
    task: int,
    model: Formulation,
    factors: GeneratorFactors,
    gradient: FloatArray,
    solution: FloatArray,
    dx: FloatArray,
    dy: FloatArray,
) -> None:
    """Fill ``dx`` and ``dy``, given the ``solution`` of the condensed system."""
    for bus in select_range(task, len(solution)):
        dx[2 * bus] = solution[bus, 0] * model.is_free[2 * bus]
        dx[2 * bus + 1] = solution[bus, 1] * model.is_free[2 * bus + 1]
        set_complex(dy, 2 * bus, get_complex(solution, 4 * bus + 2))
    for generator in select_range(task, len(model.generator_bus)):
        bus, response = model.generator_bus[generator], factors.q_response[generator]
        price_step = solution[bus, 2] + (response + model.q_per_p[generator]) * solution[bus, 3]
        line = np.searchsorted(model.dc_generator, generator)
        if line < len(model.dc_generator) and model.dc_generator[line] == generator:
            price_step += model.dc_gain[line] * solution[model.dc_to_bus[line], 2]
        q_price_step = solution[bus, 3]
        if factors.is_proxied[generator]:
            price_step = q_price_step = 0.0
        _expand_generator(factors, gradient, dy.size, generator, price_step, q_price_step, dx)


@compile_in_place
def expand_proxied_steps(
    model: Formulation, factors: GeneratorFactors, generators: IntegerArray, gradient: FloatArray, dx: FloatArray
) -> None:
    """Fill the entries of ``dx`` of the proxied ``generators``, which do not respond to the prices."""
    for generator in generators:
        _expand_generator(factors, gradient, 2 * len(model.load), generator, 0.0, 0.0, dx)


@compile_inline
def _expand_generator(
    factors: GeneratorFactors,
    gradient: FloatArray,
    generator_start: int,
    generator: int,
    price_step: float,
    q_price_step: float,
    dx: FloatArray,
) -> None:
    p_gradient, q_gradient = _reduce_gradient(factors, gradient, generator_start, generator)
    start, response = generator_start + 3 * generator, factors.q_response[generator]
    dx[start] = factors.compliance[generator, 0] * (price_step - p_gradient)
    dx[start + 1] = factors.compliance[generator, 1] * (q_price_step - q_gradient) + response * dx[start]
    cost_step = factors.mean_slope[generator, 0] * dx[start] + factors.mean_slope[generator, 1] * dx[start + 1]
    dx[start + 2] = cost_step - factors.compliance[generator, 2] * gradient[start + 2]


@compile_inline
def _reduce_gradient(
    factors: GeneratorFactors, gradient: FloatArray, generator_start: int, generator: int
) -> tuple[float, float]:
    """Return the P and Q entries of ``L^-1 gradient``."""
    start = generator_start + 3 * generator
    q_gradient = gradient[start + 1] + factors.mean_slope[generator, 1] * gradient[start + 2]
    p_gradient = gradient[start] + factors.mean_slope[generator, 0] * gradient[start + 2]
    return p_gradient + factors.q_response[generator] * q_gradient, q_gradient
