"""Newton's method on one feeder's barrier problem, elastically coupled to the master's boundary values.

The feeder's cost is a narrow curved valley in (V, P, Q), so the master's linear step lands slightly outside it. Forced
to that exact point, the feeder would report a huge gradient. The coupling lets it stop at a nearby point instead, where
its gradient is close to the one that its own extrapolation predicted. The difference is second order in the step, and
the master's next step removes it.
"""

import math
from typing import NamedTuple, Self

from tdopf.solver.feeder.layout import BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.subproblem import Subproblem

# How far the feeder's boundary values yield per unit of unpredicted gradient, for a feeder of 1 MVA.
_VOLTAGE_COMPLIANCE = 1e-4
_POWER_COMPLIANCE = 1.0
# Newton steps that overshoot limits can cycle, so each step after this many halves the overshoot.
_FULL_OVERSHOOT_STEP_COUNT = 3


class Boundary(NamedTuple):
    voltage: float
    power: complex
    marginal: complex
    marginal_radius: float  # How far the marginal values may differ from ``marginal``.
    gradient_range: tuple[float, float]  # The voltage does not yield while its gradient is in this range.
    stiffness: float = 1.0

    @classmethod
    def from_iterate(cls, subproblem: Subproblem) -> Self:
        """Return the boundary that keeps the present marginal values, near the present voltage."""
        return cls(subproblem.voltage, 0j, subproblem.marginal, 0.0, (0.0, 0.0))

    @classmethod
    def from_step(cls, subproblem: Subproblem, length: float, voltage: float, power: complex, stiffness: float) -> Self:
        """Return the boundary after the fraction ``length`` of the step that ``subproblem`` has just computed."""
        by_voltage, weights = subproblem.response[0], subproblem.weights
        present = by_voltage[-1] + by_voltage[NEWTON]
        predicted = by_voltage[-1] + length * (_predict_response(by_voltage, *weights) - by_voltage[-1])
        step = length * complex(*weights[2:])
        radius = stiffness * math.hypot(step.real, step.imag)
        return cls(
            voltage,
            power,
            subproblem.marginal + step,
            radius,
            (min(present, predicted), max(present, predicted)),
            stiffness,
        )


def _predict_response(row: list[float], barrier: float, voltage: float, p: float, q: float) -> float:
    newton, by_barrier, by_voltage, by_p, by_q, value = row
    return value + newton + by_barrier * barrier + by_voltage * voltage + by_p * p + by_q * q


def _compute_boundary_step(subproblem: Subproblem, boundary: Boundary) -> tuple[float, complex]:
    """Return the steps of the feeder's own voltage and marginal values that satisfy the coupling."""
    (by_voltage, p, q), size = subproblem.response, subproblem.size_mva
    step, rise = boundary.marginal - subproblem.marginal, boundary.voltage - subproblem.voltage
    gradient = _predict_response(by_voltage, 0.0, rise, step.real, step.imag)
    excess = gradient - min(max(gradient, boundary.gradient_range[0]), boundary.gradient_range[1])
    rise -= excess / (boundary.stiffness * size / _VOLTAGE_COMPLIANCE + max(by_voltage[BY_VOLTAGE], 0.0))

    p_excess = _predict_response(p, 0.0, rise, step.real, step.imag) - boundary.power.real
    q_excess = _predict_response(q, 0.0, rise, step.real, step.imag) - boundary.power.imag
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
    subproblem: Subproblem, boundary: Boundary, overshoot: float = 1.0, step_limit: int = 30
) -> None:
    """Iterate a linearized subproblem at its barrier until the next Newton step would stay inside every limit.

    The reply includes that step as a correction, so its error is of second order.
    """
    for step_count in range(step_limit):
        if step_count == 6.0 and subproblem.barrier < 1e-2:
            subproblem.loosen_barrier()
            subproblem.linearize()
        barrier = subproblem.barrier
        rise, marginal_step = _compute_boundary_step(subproblem, boundary)
        if 3.0 <= step_count < 3.0 + 2:
            overshoot /= 2
        length, decrease = subproblem.compute_step(barrier, subproblem.voltage + rise, marginal_step, overshoot)
        residuals = subproblem.residuals
        if not (decrease > 2.0 or max(residuals.primal, residuals.dual) > 1e3 * barrier):
            return
        subproblem.take_step(barrier, length)
        subproblem.linearize()
