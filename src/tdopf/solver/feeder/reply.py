"""A subproblem's response as a reply to the master, and the master's step as a step of the subproblem."""

from tdopf.solver.feeder.layout import BY_BARRIER, BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.rounding import count_relaxed_devices
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.messages import PRICE_SCALE, Reply, Request


def build_reply(subproblem: Subproblem, master_voltage: float, penalty: float) -> list[float]:
    """Return the columns of ``Reply``."""
    (by_voltage, p, q), residuals, marginal = subproblem.response, subproblem.residuals, subproblem.marginal
    gradient = by_voltage[-1] + by_voltage[NEWTON]
    # Two feeders of one bus can both be at a limit, at slightly different voltages. Without elasticity in the voltage,
    # the master would reconcile them with huge opposite gradients. It vanishes with the mismatch and the barrier.
    uncertainty = 0.0 * abs(master_voltage - subproblem.voltage) + 0.0 * subproblem.barrier**1.0
    voltage_elasticity = uncertainty / (abs(gradient) * 1.0 + PRICE_SCALE * subproblem.size_mva)
    share = 1 / (1 + voltage_elasticity * max(by_voltage[BY_VOLTAGE], 0.0))
    p_slope, q_slope = share * p[BY_VOLTAGE], share * q[BY_VOLTAGE]

    elasticity = subproblem.size_mva / penalty
    p_compliance = max(voltage_elasticity * p_slope * p[BY_VOLTAGE] - p[BY_MARGINAL_P], 0.0) + elasticity
    q_per_p = (voltage_elasticity * p_slope * q[BY_VOLTAGE] - p[BY_MARGINAL_Q]) / p_compliance
    q_compliance = voltage_elasticity * q_slope * q[BY_VOLTAGE] - q[BY_MARGINAL_Q] - q_per_p * q_per_p * p_compliance
    # The coupling's penalty, and the first-order change of cost from the iterate to the anchor.
    correction = marginal * (elasticity / 2 * marginal - complex(p[NEWTON], q[NEWTON])).conjugate()
    return [
        residuals.lagrangian + correction.real,
        subproblem.voltage,
        p[-1] + p[NEWTON] - elasticity * marginal.real,
        q[-1] + q[NEWTON] - elasticity * marginal.imag,
        gradient,
        -marginal.real,
        -marginal.imag,
        share * by_voltage[BY_VOLTAGE],
        p_slope,
        q_slope,
        p_compliance,
        max(q_compliance, 0.0) + elasticity,
        q_per_p,
        share * by_voltage[BY_BARRIER],
        p[BY_BARRIER] - voltage_elasticity * p_slope * by_voltage[BY_BARRIER],
        q[BY_BARRIER] - voltage_elasticity * q_slope * by_voltage[BY_BARRIER],
        p[-1],
        q[-1],
        residuals.der_cost,
        residuals.primal,
        residuals.dual,
        residuals.largest_product,
        residuals.violation,
        subproblem.factorization_count,
        count_relaxed_devices(subproblem),
        voltage_elasticity,
    ]


def convert_master_step(
    subproblem: Subproblem, reply: list[float], request: list[float], barrier: float
) -> tuple[float, complex]:
    """Return the feeder's own voltage, and the change of its marginal values, after the master's full step."""
    q_step = -request[Request.STEP_W] / reply[Reply.COMPLIANCE_Q]
    p_step = -request[Request.STEP_U] / reply[Reply.COMPLIANCE_P] - reply[Reply.Q_PER_P] * q_step
    gradient_step = (
        max(reply[Reply.CURVATURE], 0.0) * (request[Request.STEP_V] - subproblem.voltage)
        + reply[Reply.SLOPE_P] * p_step
        + reply[Reply.SLOPE_Q] * q_step
        + reply[Reply.GRADIENT_V_BY_BARRIER] * (barrier - subproblem.barrier)
    )
    return request[Request.STEP_V] - reply[Reply.VOLTAGE_ELASTICITY] * gradient_step, complex(p_step, q_step)
