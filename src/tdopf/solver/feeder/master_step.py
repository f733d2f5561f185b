"""A feeder's response to a step of the master."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.barrier_problem import predict_boundary, solve_barrier_problem
from tdopf.solver.feeder.kernels.context import get_options, get_response, get_scalars
from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.kernels.layout import NEWTON
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import compute_step, predict_step_response, take_step
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.soft_limits import update_softness
from tdopf.solver.feeder.trust_region import restrict_step
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.linalg.packing import PackedArrays


@compile_inline
def _is_step_negligible(arrays: PackedArrays, power_tolerance_mw: float) -> bool:
    """Return whether the iterate is already a solution at the end of the computed step.

    The barrier must be unchanged, and the step must leave every residual within half of its stopping tolerance.
    """
    scalars, options, (by_voltage, p, q) = get_scalars(arrays), get_options(arrays), get_response(arrays)
    error = max(abs(scalars.voltage_step), scalars.primal_residual, scalars.dual_residual, scalars.violation)
    if scalars.barrier_step or error > options.primal_tolerance / 2:
        return False
    p_step, q_step = predict_step_response(p, scalars) - p[-1], predict_step_response(q, scalars) - q[-1]
    gradient_step = predict_step_response(by_voltage, scalars) - (by_voltage[-1] + by_voltage[NEWTON])
    return (
        max(abs(p_step), abs(q_step)) <= power_tolerance_mw / 2
        and max(abs(scalars.marginal_p_step), abs(scalars.marginal_q_step)) <= options.negligible_marginal_step
        and abs(gradient_step) <= options.negligible_gradient_step
    )


@compile_in_place
def follow_master(arrays: PackedArrays, barrier: float, parameters: FloatArray, request: FloatArray) -> bool:
    """Extrapolate along the master's step, then solve the barrier problem there. Return whether the iterate has moved.

    ``parameters`` has the fields of ``AdvanceParameters``, and ``request`` the columns of ``Request``.
    """
    _, master_length, final_weight, overshoot, step_limit, power_tolerance_mw = parameters
    step_voltage, marginal_p_step, marginal_q_step, voltage, p, q = request
    length, _ = compute_step(arrays, barrier, step_voltage, complex(marginal_p_step, marginal_q_step), overshoot)
    if length == 1 and _is_step_negligible(arrays, power_tolerance_mw):
        return False
    scalars, boundary = get_scalars(arrays), predict_boundary(arrays, master_length, voltage, complex(p, q))
    scalars.regularization_floor = max(scalars.regularization_floor, final_weight)
    if scalars.softness:
        update_softness(arrays, barrier)
    # The trust region restricts the master's step only if a limit has shortened it.
    length = restrict_step(arrays, length, master_length) if length < master_length else master_length
    take_step(arrays, barrier, length)
    revise_pricing(arrays, Revision.ADAPT.value)
    linearize_iterate(arrays)
    solve_barrier_problem(arrays, boundary, overshoot, int(step_limit), final_weight > 0)
    return True
