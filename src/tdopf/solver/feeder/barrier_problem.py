"""Newton's method on one feeder's barrier problem, elastically coupled to the master's boundary values.

The feeder's cost is steep outside a thin curved set of (V, P, Q), which the master's linear step leaves. Forced
to that exact point, the feeder would report a huge gradient. The coupling lets it stop at a nearby point instead, where
its gradient is close to the one that its own extrapolation predicted. The difference is second order in the step, and
the master's next step removes it.
"""

import math
from typing import NamedTuple, Self

from tdopf.solver.feeder.kernels.layout import BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.subproblem import Subproblem, predict_response
from tdopf.solver.feeder.trust_region import take_trusted_step


class Boundary(NamedTuple):
    voltage: float
    power: complex
    marginal: complex
    marginal_radius: float  # How far the marginal values may differ from ``marginal``.
    gradient_range: tuple[float, float]  # The voltage does not shift while its gradient is in this range.
    penalty_factor: float = 1.0
    marginal_direction: complex = 0j  # Of the step that led to ``marginal``; a unit vector.
    limits_excess_response: bool = False

    @classmethod
    def from_iterate(cls, subproblem: Subproblem) -> Self:
        """Return the boundary that keeps the present marginal values, near the present voltage."""
        return cls(subproblem.voltage, 0j, subproblem.marginal, 0.0, (0.0, 0.0))

    @classmethod
    def from_step(cls, subproblem: Subproblem, length: float, voltage: float, power: complex) -> Self:
        """Return the boundary after the fraction ``length`` of the step that ``subproblem`` has just computed."""
        by_voltage, weights, options = subproblem.response[0], subproblem.weights, subproblem.options
        present = by_voltage[-1] + by_voltage[NEWTON]
        predicted = by_voltage[-1] + length * (predict_response(by_voltage, *weights) - by_voltage[-1])
        cap = options.gradient_growth * abs(by_voltage[-1]) + options.gradient_allowance * subproblem.size_mva
        present, predicted = min(max(present, -cap), cap), min(max(predicted, -cap), cap)
        penalty_factor = options.boundary_penalty_factor
        step = length * complex(*weights[2:])
        radius = penalty_factor * math.hypot(step.real, step.imag)
        return cls(
            voltage,
            power,
            subproblem.marginal + step,
            radius,
            (min(present, predicted, 0.0), max(present, predicted, 0.0)),
            penalty_factor,
            step * (penalty_factor / radius) if radius else 0j,
            options.limits_excess_response,
        )


def _compute_boundary_step(subproblem: Subproblem, boundary: Boundary) -> tuple[float, complex]:
    """Return the steps of the feeder's own voltage and marginal values that satisfy the coupling."""
    (by_voltage, p, q), size, options = subproblem.response, subproblem.size_mva, subproblem.options
    step, rise = boundary.marginal - subproblem.marginal, boundary.voltage - subproblem.voltage
    gradient = predict_response(by_voltage, 0.0, rise, step.real, step.imag)
    smallest, largest = boundary.gradient_range
    curvature = boundary.penalty_factor * size / options.voltage_inverse_penalty + max(by_voltage[BY_VOLTAGE], 0.0)
    rise -= (gradient - min(max(gradient, smallest), largest)) / curvature

    p_excess = predict_response(p, 0.0, rise, step.real, step.imag) - boundary.power.real
    q_excess = predict_response(q, 0.0, rise, step.real, step.imag) - boundary.power.imag
    # A DER that is marginal switches fully within a small change of price. If the feeder would respond more than it
    # predicted, its marginal values stop short, along their own step, where it draws the master's power.
    unit = boundary.marginal_direction
    excess_response = -(p_excess * unit.real + q_excess * unit.imag)
    if excess_response > 0 and boundary.limits_excess_response:
        slope = -(p[BY_MARGINAL_P] * unit.real + 2 * p[BY_MARGINAL_Q] * unit.imag) * unit.real
        slope = max(slope - q[BY_MARGINAL_Q] * unit.imag**2, 0.0)
        return rise, step - unit * min(
            excess_response / (slope + options.excess_response_inverse_penalty * size), boundary.marginal_radius
        )

    compliance = options.power_inverse_penalty * size / boundary.penalty_factor
    p_pivot = compliance + max(-p[BY_MARGINAL_P], 0.0)
    ratio = -p[BY_MARGINAL_Q] / p_pivot
    q_shift = (q_excess - ratio * p_excess) / (compliance + max(-q[BY_MARGINAL_Q] - ratio * ratio * p_pivot, 0.0))
    shift = complex(p_excess / p_pivot - ratio * q_shift, q_shift)
    distance = math.hypot(shift.real, shift.imag)
    return rise, step + (
        shift * (boundary.marginal_radius / distance) if distance > boundary.marginal_radius else shift
    )


def solve_barrier_problem(
    subproblem: Subproblem,
    boundary: Boundary,
    overshoot: float = 1.0,
    step_limit: int = 30,
    *,
    is_stationary: bool = False,
) -> None:
    """Iterate a linearized subproblem at its barrier until it is solved to that level's tolerance.

    The reply includes the next Newton step as a correction, so its error is of second order. Once the whole grid
    is stationary, only a violated limit justifies a step away from the master's boundary values.
    """
    barrier, options = subproblem.barrier, subproblem.options
    subproblem.regularization_floor *= options.proximal_floor_decay
    for _ in range(step_limit):
        if is_stationary and subproblem.residuals.violation <= options.primal_tolerance:
            return
        rise, marginal_step = _compute_boundary_step(subproblem, boundary)
        length, decrease = subproblem.compute_step(barrier, subproblem.voltage + rise, marginal_step, overshoot)
        if not is_stationary and _is_level_solved(subproblem, length, decrease):
            return
        take_trusted_step(subproblem, barrier, length)


def _is_level_solved(subproblem: Subproblem, length: float, decrease: float) -> bool:
    """``length`` and ``decrease`` describe the next Newton step."""
    residuals, barrier, options = subproblem.residuals, subproblem.barrier, subproblem.options
    return (
        length >= options.smallest_solved_length
        and decrease <= options.largest_decrease
        and residuals.primal <= options.feeder_primal_tolerance * barrier
        and residuals.dual <= options.feeder_dual_tolerance * barrier
        and (subproblem.softness > 0 or residuals.violation <= options.feeder_violation_tolerance * barrier)
    )
