"""Newton's method on one feeder's barrier problem, elastically coupled to the master's boundary values.

The feeder's cost is a narrow curved valley in (V, P, Q), so the master's linear step lands slightly outside it. Forced
to that exact point, the feeder would report a huge gradient. The coupling lets it stop at a nearby point instead, where
its gradient is close to the one that its own extrapolation predicted. The difference is second order in the step, and
the master's next step removes it.
"""

import math
from typing import NamedTuple, Self

from tdopf.solver.feeder.kernels.layout import BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.subproblem import Subproblem, predict_response
from tdopf.solver.messages import PRIMAL_TOLERANCE

# How far the feeder's boundary values yield per unit of unpredicted gradient, for a feeder of 1 MVA.
_VOLTAGE_COMPLIANCE = 1e-4
_POWER_COMPLIANCE = 1.0
_OVERREACH_COMPLIANCE = 0.01
# The voltage yields once its gradient exceeds this multiple of the previous one, plus this much per MVA.
_GRADIENT_GROWTH, _GRADIENT_ALLOWANCE = 2.0, 100.0
_RELEASE_RADIUS_PER_STEP = 2.0
# A level is solved when the residuals are within this multiple of the barrier, and the next Newton step would change
# no slack or dual by more than this multiple of its value.
_LEVEL_TOLERANCE, _LARGEST_DECREASE = 300.0, 2.0
# Newton steps that overshoot limits can cycle. A long solve therefore overshoots less, and then gets a proximal term.
_OVERSHOOT_HALVING_STEPS = (3, 4)
_REGULARIZATION_STEP = 6
_LARGEST_REGULARIZATION_FLOOR = 0.3
_REGULARIZATION_DECAY = 0.7  # Per round.
_BALANCING_STEP_LIMIT = 3


class Boundary(NamedTuple):
    voltage: float
    power: complex
    marginal: complex
    marginal_radius: float  # How far the marginal values may differ from ``marginal``.
    gradient_range: tuple[float, float]  # The voltage does not yield while its gradient is in this range.
    stiffness: float = 1.0
    marginal_direction: complex = 0j  # Of the step that led to ``marginal``; a unit vector.
    release_radius: float = 0.0  # How far the voltage yields to a gradient that is smaller than that range.

    @classmethod
    def from_iterate(cls, subproblem: Subproblem) -> Self:
        """Return the boundary that keeps the present marginal values, near the present voltage."""
        return cls(subproblem.voltage, 0j, subproblem.marginal, 0.0, (0.0, 0.0))

    @classmethod
    def from_step(cls, subproblem: Subproblem, length: float, voltage: float, power: complex, stiffness: float) -> Self:
        """Return the boundary after the fraction ``length`` of the step that ``subproblem`` has just computed."""
        by_voltage, weights = subproblem.response[0], subproblem.weights
        present = by_voltage[-1] + by_voltage[NEWTON]
        predicted = by_voltage[-1] + length * (predict_response(by_voltage, *weights) - by_voltage[-1])
        cap = _GRADIENT_GROWTH * abs(by_voltage[-1]) + _GRADIENT_ALLOWANCE * subproblem.size_mva
        present, predicted = min(max(present, -cap), cap), min(max(predicted, -cap), cap)
        step = length * complex(*weights[2:])
        radius = stiffness * math.hypot(step.real, step.imag)
        return cls(
            voltage,
            power,
            subproblem.marginal + step,
            radius,
            (min(present, predicted), max(present, predicted)),
            stiffness,
            step * (stiffness / radius) if radius else 0j,
            _RELEASE_RADIUS_PER_STEP * abs(voltage - subproblem.voltage),
        )


def _compute_boundary_step(subproblem: Subproblem, boundary: Boundary) -> tuple[float, complex]:
    """Return the steps of the feeder's own voltage and marginal values that satisfy the coupling."""
    (by_voltage, p, q), size = subproblem.response, subproblem.size_mva
    step, rise = boundary.marginal - subproblem.marginal, boundary.voltage - subproblem.voltage
    gradient = predict_response(by_voltage, 0.0, rise, step.real, step.imag)
    smallest, largest = boundary.gradient_range
    curvature = boundary.stiffness * size / _VOLTAGE_COMPLIANCE + max(by_voltage[BY_VOLTAGE], 0.0)
    bounded = min(max(gradient, min(smallest, 0.0)), max(largest, 0.0))
    # When a limit is released, the feeder yields toward it, but unbounded it could pass the limit by far.
    release = (bounded - min(max(gradient, smallest), largest)) / curvature
    rise -= (gradient - bounded) / curvature + min(max(release, -boundary.release_radius), boundary.release_radius)

    p_excess = predict_response(p, 0.0, rise, step.real, step.imag) - boundary.power.real
    q_excess = predict_response(q, 0.0, rise, step.real, step.imag) - boundary.power.imag
    # A DER that is marginal switches fully within a small change of price. If the feeder would respond more than it
    # predicted, its marginal values stop short, along their own step, where it draws the master's power.
    unit = boundary.marginal_direction
    overreach = -(p_excess * unit.real + q_excess * unit.imag)
    if overreach > 0 and boundary.stiffness == 1:
        slope = -(p[BY_MARGINAL_P] * unit.real + 2 * p[BY_MARGINAL_Q] * unit.imag) * unit.real
        slope = max(slope - q[BY_MARGINAL_Q] * unit.imag**2, 0.0)
        return rise, step - unit * min(overreach / (slope + _OVERREACH_COMPLIANCE * size), boundary.marginal_radius)

    compliance = _POWER_COMPLIANCE * size / boundary.stiffness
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
    is_closing: bool = False,
) -> None:
    """Iterate a linearized subproblem at its barrier until it is solved to that level's tolerance.

    The reply includes the next Newton step as a correction, so its error is of second order. While the solve is
    closing, only a violated limit justifies a step away from the master's boundary values.
    """
    barrier = subproblem.barrier
    subproblem.regularization_floor *= _REGULARIZATION_DECAY
    for step_count in range(step_limit):
        residuals = subproblem.residuals
        if is_closing and residuals.violation <= PRIMAL_TOLERANCE:
            return
        if step_count in _OVERSHOOT_HALVING_STEPS:
            overshoot /= 2
        if step_count == _REGULARIZATION_STEP:
            subproblem.regularization_floor = min(10 * subproblem.regularization, _LARGEST_REGULARIZATION_FLOOR)
        rise, marginal_step = _compute_boundary_step(subproblem, boundary)
        length, decrease = subproblem.compute_step(barrier, subproblem.voltage + rise, marginal_step, overshoot)
        if not (
            is_closing
            or length < 0.5
            or decrease > _LARGEST_DECREASE
            or max(residuals.primal, residuals.violation) > _LEVEL_TOLERANCE * barrier
        ):
            return
        subproblem.take_step(barrier, length)
        subproblem.linearize()


def reduce_primal_residual(subproblem: Subproblem, tolerance: float, overshoot: float) -> None:
    """Take a few Newton steps at the present voltage and marginal values, each of which would cost a round later."""
    for _ in range(_BALANCING_STEP_LIMIT):
        if subproblem.residuals.primal <= tolerance:
            return
        length = subproblem.compute_step(subproblem.barrier, subproblem.voltage, 0j, overshoot)[0]
        subproblem.take_step(subproblem.barrier, length)
        subproblem.linearize()
