"""A feeder's return to the master's barrier after a decision of its own."""

from tdopf.solver.feeder.barrier_problem import solve_barrier_problem
from tdopf.solver.feeder.coupling import Boundary, compute_boundary_step
from tdopf.solver.feeder.kernels.context import get_context, get_marginal, get_options, get_scalars
from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import compute_step, take_step
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.trust_region import restrict_step
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.packing import PackedArrays

# A boundary voltage, the feeder's voltage gradient that the network balances there, and ``NETWORK_COMPLIANCE``.
NetworkModel = tuple[float, float, float]


@compile_in_place
def descend_to_barrier(
    arrays: PackedArrays, barrier: float, network: NetworkModel, barrier_ratio: float, step_limit: int
) -> None:
    """Follow the feeder's own central path at constant marginal values, and end linearized at ``barrier``."""
    scalars, options, (voltage, gradient, compliance) = get_scalars(arrays), get_options(arrays), network
    largest = options.gradient_growth * abs(gradient) + options.gradient_allowance * get_context(arrays).size_mva
    boundary = Boundary(voltage, 0j, get_marginal(scalars), gradient, largest, 0.0, 0j, compliance)
    revise_pricing(arrays, Revision.RAISE.value)
    while True:
        linearize_iterate(arrays)
        solve_barrier_problem(arrays, boundary, 1.0, step_limit, False)
        if scalars.barrier <= barrier:
            return
        target = max(barrier_ratio * scalars.barrier, barrier)
        next_voltage, marginal_step = compute_boundary_step(arrays, boundary)
        length, _ = compute_step(arrays, target, next_voltage, marginal_step, 1.0)
        take_step(arrays, target, restrict_step(arrays, length, 1.0))
        revise_pricing(arrays, Revision.ADAPT.value)
