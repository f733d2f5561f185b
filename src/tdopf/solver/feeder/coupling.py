"""The elastic coupling of a feeder's own boundary values to the master's.

The feeder's cost is steep outside a thin curved set of (V, P, Q), which the master's linear step leaves. Forced
to that exact point, the feeder would report a huge gradient. The coupling lets it stop at a nearby point instead. The
difference is second order in the step, and the master's next step removes it.

The voltage yields to an unpredicted gradient as far as the transmission network would. So a feeder whose cost has a
kink within the step stops where the master would have stopped, had it known that kink.
"""

import math
from typing import NamedTuple

from tdopf.solver.feeder.kernels.context import get_context, get_marginal, get_options, get_response, get_scalars
from tdopf.solver.feeder.kernels.layout import BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE
from tdopf.solver.feeder.kernels.newton import predict_response, predict_step_response
from tdopf.solver.linalg.compilation import compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.units import PRICE_SCALE


class Boundary(NamedTuple):
    """The master's boundary values after its step, and what the feeder's model predicted for them."""

    voltage: float
    power: complex
    marginal: complex
    gradient: float  # By the voltage.
    largest_gradient: float
    voltage_step: float  # From the feeder's own voltage before the step.
    marginal_step: complex  # The marginal values stay within its magnitude of ``marginal``.
    network_compliance: float  # See Request.


@compile_subroutine
def predict_boundary(
    arrays: PackedArrays, length: float, voltage: float, power: complex, network_compliance: float
) -> Boundary:
    """Return the boundary after the fraction ``length`` of the step just computed."""
    by_voltage, scalars, options = get_response(arrays)[0], get_scalars(arrays), get_options(arrays)
    gradient = by_voltage[-1] + length * (predict_step_response(by_voltage, scalars) - by_voltage[-1])
    largest = options.gradient_growth * abs(by_voltage[-1]) + options.gradient_allowance * get_context(arrays).size_mva
    marginal_step = length * complex(scalars.marginal_p_step, scalars.marginal_q_step)
    return Boundary(
        voltage,
        power,
        get_marginal(scalars) + marginal_step,
        min(max(gradient, -largest), largest),
        largest,
        voltage - scalars.voltage,
        marginal_step,
        network_compliance,
    )


@compile_subroutine
def _compute_marginal_step(arrays: PackedArrays, boundary: Boundary, rise: float, voltage_compliance: float) -> complex:
    """Return the step of the marginal values that satisfies the coupling of P and Q.

    The voltage steps by ``rise`` at the master's marginal values, and yields by ``voltage_compliance`` per unit of the
    gradient that other marginal values add.
    """
    (by_voltage, p, q), step = get_response(arrays), boundary.marginal - get_marginal(get_scalars(arrays))
    radius = abs(boundary.marginal_step)
    if not radius:
        return step
    p_slope, q_slope = by_voltage[BY_MARGINAL_P], by_voltage[BY_MARGINAL_Q]
    p_compliance = max(-p[BY_MARGINAL_P], 0.0) + voltage_compliance * p_slope * p_slope
    q_compliance = -q[BY_MARGINAL_Q] + voltage_compliance * q_slope * q_slope
    mutual = -p[BY_MARGINAL_Q] + voltage_compliance * p_slope * q_slope
    options, size = get_options(arrays), get_context(arrays).size_mva
    power = boundary.power + size / options.boundary_penalty * boundary.marginal  # A reply's anchor has this offset.
    p_excess = predict_response(p, 0.0, rise, step) - power.real
    q_excess = predict_response(q, 0.0, rise, step) - power.imag
    # A DER that is marginal switches fully within a small change of price. If the feeder would respond more than it
    # predicted, its marginal values stop short, along their own step, where it draws the master's power.
    unit = boundary.marginal_step * (1 / radius)
    excess_response = -(p_excess * unit.real + q_excess * unit.imag)
    if excess_response > 0:
        slope = (p_compliance * unit.real + 2 * mutual * unit.imag) * unit.real + q_compliance * unit.imag**2
        # Without the added slope, a rounding error would hold the marginal values of a feeder that cannot respond.
        return step - unit * min(excess_response / (max(slope, 0.0) + size / PRICE_SCALE), radius)

    compliance = options.power_inverse_penalty * size
    p_pivot = compliance + p_compliance
    ratio = mutual / p_pivot
    q_shift = (q_excess - ratio * p_excess) / (compliance + max(q_compliance - ratio * mutual, 0.0))
    shift = complex(p_excess / p_pivot - ratio * q_shift, q_shift)
    return step + (shift * (radius / abs(shift)) if abs(shift) > radius else shift)


@compile_subroutine
def _solve_coupling(
    arrays: PackedArrays, boundary: Boundary, voltage: float, gradient: float, inverse_penalty: float
) -> tuple[float, complex]:
    """Return what ``compute_boundary_step`` does, for a voltage that equals ``voltage`` at ``gradient``.

    Both steps are solved together: at a limit near the source, a unit of marginal value can add 10,000 to the gradient.
    """
    by_voltage, scalars = get_response(arrays)[0], get_scalars(arrays)
    compliance = inverse_penalty / (1 + inverse_penalty * max(by_voltage[BY_VOLTAGE], 0.0))
    rise = voltage - scalars.voltage
    excess = predict_response(by_voltage, 0.0, rise, boundary.marginal - get_marginal(scalars)) - gradient
    step = _compute_marginal_step(arrays, boundary, rise - compliance * excess, compliance)
    return voltage - compliance * (predict_response(by_voltage, 0.0, rise, step) - gradient), step


@compile_subroutine
def compute_boundary_step(arrays: PackedArrays, boundary: Boundary) -> tuple[float, complex]:
    """Return the feeder's own next voltage, and the step of its marginal values, that satisfy the coupling.

    The network's compliance holds only nearby: a small one up to the largest gradient, and a large one within the
    voltage's step. Beyond that, ``voltage_inverse_penalty`` applies.
    """
    compliance, options = boundary.network_compliance, get_options(arrays)
    voltage, step = _solve_coupling(arrays, boundary, boundary.voltage, boundary.gradient, compliance)
    shift, inverse_penalty = boundary.voltage - voltage, options.voltage_inverse_penalty / get_context(arrays).size_mva
    if compliance < inverse_penalty:
        largest_shift = compliance * (math.copysign(boundary.largest_gradient, shift) - boundary.gradient)
    else:
        largest_shift = boundary.voltage_step if shift * boundary.voltage_step > 0 else 0.0
    if abs(shift) <= abs(largest_shift):
        return voltage, step
    gradient = boundary.gradient + largest_shift / compliance
    return _solve_coupling(arrays, boundary, boundary.voltage - largest_shift, gradient, inverse_penalty)
