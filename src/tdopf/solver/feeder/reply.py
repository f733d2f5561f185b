"""A subproblem's response as a reply to the master, and the master's step as a step of the subproblem."""

from tdopf.solver.feeder.devices import count_relaxed_devices
from tdopf.solver.feeder.kernels.layout import BY_BARRIER, BY_MARGINAL_P, BY_MARGINAL_Q, BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.window import estimate_voltage_window
from tdopf.solver.protocol import Reply, Request, create_reply


def build_reply(subproblem: Subproblem, penalty: float) -> list[float]:
    """Return the columns of ``Reply``."""
    (by_voltage, p, q), residuals, marginal = subproblem.response, subproblem.residuals, subproblem.marginal
    inverse_penalty = subproblem.size_mva / penalty
    p_compliance = max(-p[BY_MARGINAL_P], 0.0) + inverse_penalty
    q_per_p = -p[BY_MARGINAL_Q] / p_compliance
    q_compliance = max(-q[BY_MARGINAL_Q] - q_per_p * q_per_p * p_compliance, 0.0) + inverse_penalty
    # The coupling's penalty, and the first-order change of cost from the iterate to the anchor.
    correction = marginal * (inverse_penalty / 2 * marginal - complex(p[NEWTON], q[NEWTON])).conjugate()
    voltage_min, voltage_max = estimate_voltage_window(subproblem)
    return create_reply(
        cost=residuals.lagrangian + correction.real,
        anchor_v=subproblem.voltage,
        anchor_p=p[-1] + p[NEWTON] - inverse_penalty * marginal.real,
        anchor_q=q[-1] + q[NEWTON] - inverse_penalty * marginal.imag,
        gradient_v=by_voltage[-1] + by_voltage[NEWTON],
        gradient_p=-marginal.real,
        gradient_q=-marginal.imag,
        curvature=by_voltage[BY_VOLTAGE],
        slope_p=p[BY_VOLTAGE],
        slope_q=q[BY_VOLTAGE],
        compliance_p=p_compliance,
        compliance_q=q_compliance,
        q_per_p=q_per_p,
        gradient_v_by_barrier=by_voltage[BY_BARRIER],
        anchor_p_by_barrier=p[BY_BARRIER],
        anchor_q_by_barrier=q[BY_BARRIER],
        draw_p=p[-1],
        draw_q=q[-1],
        der_cost=residuals.der_cost,
        primal_residual=residuals.primal,
        dual_residual=residuals.dual,
        complementarity=residuals.complementarity,
        violation=residuals.violation,
        factorization_count=subproblem.factorization_count,
        relaxed_device_count=count_relaxed_devices(subproblem),
        voltage_min=voltage_min,
        voltage_max=voltage_max,
        is_predicted=0.0,
    )


def convert_master_step(reply: list[float], request: list[float]) -> complex:
    """Return the change of the marginal values along the master's step, which is minus the Hessian times that step."""
    q_step = -request[Request.STEP_W] / reply[Reply.COMPLIANCE_Q]
    return complex(-request[Request.STEP_U] / reply[Reply.COMPLIANCE_P] - reply[Reply.Q_PER_P] * q_step, q_step)
