"""A subproblem's response as a reply to the master, and the master's step as a step of the subproblem."""

from tdopf.solver.feeder.kernels.layout import BY_BARRIER, BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.rounding import count_relaxed_devices
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.window import estimate_voltage_window
from tdopf.solver.messages import Reply, Request


def build_reply(subproblem: Subproblem, penalty: float) -> list[float]:
    """Return the columns of ``Reply``."""
    (by_voltage, p, q), residuals, marginal = subproblem.response, subproblem.residuals, subproblem.marginal
    elasticity = subproblem.size_mva / penalty
    p_compliance = max(-p[BY_MARGINAL_P], 0.0) + elasticity
    q_per_p = -p[BY_MARGINAL_Q] / p_compliance
    q_compliance = max(-q[BY_MARGINAL_Q] - q_per_p * q_per_p * p_compliance, 0.0) + elasticity
    # The coupling's penalty, and the first-order change of cost from the iterate to the anchor.
    correction = marginal * (elasticity / 2 * marginal - complex(p[NEWTON], q[NEWTON])).conjugate()
    return [
        residuals.lagrangian + correction.real,
        subproblem.voltage,
        p[-1] + p[NEWTON] - elasticity * marginal.real,
        q[-1] + q[NEWTON] - elasticity * marginal.imag,
        by_voltage[-1] + by_voltage[NEWTON],
        -marginal.real,
        -marginal.imag,
        by_voltage[BY_VOLTAGE],
        p[BY_VOLTAGE],
        q[BY_VOLTAGE],
        p_compliance,
        q_compliance,
        q_per_p,
        by_voltage[BY_BARRIER],
        p[BY_BARRIER],
        q[BY_BARRIER],
        p[-1],
        q[-1],
        residuals.der_cost,
        residuals.primal,
        residuals.dual,
        residuals.complementarity,
        residuals.violation,
        subproblem.factorization_count,
        count_relaxed_devices(subproblem),
        *estimate_voltage_window(subproblem),
        0.0,
    ]


def convert_master_step(reply: list[float], request: list[float]) -> complex:
    """Return the change of the marginal values along the master's step, which is minus the Hessian times that step."""
    q_step = -request[Request.STEP_W] / reply[Reply.COMPLIANCE_Q]
    return complex(-request[Request.STEP_U] / reply[Reply.COMPLIANCE_P] - reply[Reply.Q_PER_P] * q_step, q_step)
