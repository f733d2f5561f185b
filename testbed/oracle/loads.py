"""The OpenDSS load models for the oracle: exact except within ``width`` of ``vminpu`` and ``vmaxpu``."""

from functools import cache, partial

import casadi

from testbed.oracle.program import define_function


def compute_port_current(real_voltage, imaginary_voltage, p, q):
    squared = real_voltage**2 + imaginary_voltage**2
    return [(p * real_voltage + q * imaginary_voltage) / squared, (p * imaginary_voltage - q * real_voltage) / squared]


@cache
def define_load_current(model):
    """Inputs: the port voltage. Parameters: nominal P and Q, rated voltage, then those of _compute_factors."""
    return define_function(f"load_current_{model}", 2, 15, partial(_compute_load_current, model))


@cache
def define_served_load_current(model):
    """As ``define_load_current``, with the shed fraction as a third input."""

    def compute_current(real_voltage, imaginary_voltage, shed, p, q, *parameters):
        served = (1 - shed) * p, (1 - shed) * q
        return _compute_load_current(model, real_voltage, imaginary_voltage, *served, *parameters)

    return define_function(f"served_load_current_{model}", 3, 15, compute_current)


def _compute_load_current(model, real_voltage, imaginary_voltage, p, q, rated_voltage, *parameters):
    u = casadi.sqrt(real_voltage**2 + imaginary_voltage**2) / rated_voltage
    factors = _compute_factors(model, u, *parameters)
    return compute_port_current(real_voltage, imaginary_voltage, p * factors[0], q * factors[1])


def _compute_factors(model, u, region_u, width, vlow, vmin, vmax, *c):
    """Return P and Q as multiples of their nominal values. A positive ``region_u`` selects the formula, not ``u``."""
    impedance_factors = casadi.vertcat(u**2, u**2)
    if model == 2:
        return impedance_factors

    def evaluate_in_band(v):
        formulas = {
            3: (1, v**2),
            4: (v ** c[0], v ** c[1]),
            5: (v, v),
            7: (1, v**2),
            8: (c[0] * v**2 + c[1] * v + c[2], c[3] * v**2 + c[4] * v + c[5]),
        }
        return casadi.vertcat(*formulas.get(model, (1, 1)))

    def evaluate_outside(v, edge):
        if model in (6, 7):
            return casadi.vertcat((v / edge) ** 2, v**2)
        at_edge = evaluate_in_band(edge) if model in (5, 8) else casadi.vertcat(1, 1)
        if edge is vmax:
            return at_edge * (v / edge) ** 2
        low_current = vlow * evaluate_in_band(1)
        return v * (low_current + (at_edge / vmin - low_current) * (v - vlow) / casadi.fmax(vmin - vlow, 1e-9))

    region_u = casadi.if_else(region_u > 0, region_u, u)
    deficit, below = _smooth_edge(vmin - u, vmin - region_u, width)
    excess, above = _smooth_edge(u - vmax, region_u - vmax, width)
    factors = evaluate_in_band(u + deficit - excess)
    for edge, v, step in ((vmin, vmin - deficit, below), (vmax, vmax + excess, above)):
        at_edge = evaluate_outside(edge, edge)
        change = evaluate_outside(v, edge) - at_edge + step * (at_edge - evaluate_in_band(edge))
        factors += casadi.if_else(step > 0, change, 0)
    if model == 8:
        factors *= casadi.if_else(c[6] > 0, (1 + casadi.tanh(500 * (u - c[6]))) / 2, 1)
    low_q_factor = 1 + c[0] if model in (6, 7) else 1
    return casadi.if_else(u > vlow, factors, impedance_factors * casadi.vertcat(1, low_q_factor))


def _smooth_edge(distance, region_distance, width):
    """Return twice differentiable versions of ``distance * step`` and of ``step``, which is ``region_distance > 0``."""
    t = casadi.fmin(casadi.fmax((region_distance / width + 1) / 2, 0), 1)
    ramp = casadi.if_else(t < 1, width * t**3 * (2 - t), distance)
    return ramp, t**3 * (10 - 15 * t + 6 * t**2)
