"""A feeder's response to a step of the master."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.barrier_problem import solve_barrier_problem
from tdopf.solver.feeder.coupling import predict_boundary
from tdopf.solver.feeder.kernels.context import get_options, get_scalars
from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import compute_step, take_step
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.soft_limits import update_softness
from tdopf.solver.feeder.trust_region import restrict_step
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.packing import PackedArrays


@compile_in_place
def follow_master(arrays: PackedArrays, barrier: float, parameters: FloatArray, request: FloatArray) -> None:
    """Extrapolate along the master's step, then solve the barrier problem there.

    ``parameters`` has the fields of ``AdvanceParameters``, and ``request`` the columns of ``Request``.
    """
    _, master_length, final_weight, overshoot, step_limit, _ = parameters
    step_voltage, marginal_p_step, marginal_q_step, voltage, p, q, network_compliance = request
    length, _ = compute_step(arrays, barrier, step_voltage, complex(marginal_p_step, marginal_q_step), overshoot)
    scalars, boundary = (
        get_scalars(arrays),
        predict_boundary(arrays, master_length, voltage, complex(p, q), network_compliance),
    )
    scalars.regularization_floor = max(scalars.regularization_floor, final_weight)
    if scalars.softness:
        update_softness(arrays, barrier)
    # The trust region restricts the master's step only if a limit has shortened it.
    length = restrict_step(arrays, length, master_length) if length < master_length else master_length
    take_step(arrays, barrier, length)
    revise_pricing(arrays, Revision.ADAPT.value)
    linearize_iterate(arrays)
    is_stationary = final_weight > get_options(arrays).final_weight_range[0]  # No other rule raises it that far.
    solve_barrier_problem(arrays, boundary, overshoot, int(step_limit), is_stationary)
