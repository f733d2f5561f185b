"""Newton's method on the problem of one trial; see trials.py."""

import math

from tdopf.solver.feeder.kernels.context import get_options, get_response, get_scalars
from tdopf.solver.feeder.kernels.inequalities import condense_inequalities
from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, NEWTON, unpack_arrays
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import compute_step, take_step
from tdopf.solver.linalg.compilation import compile_in_place, compile_subroutine
from tdopf.solver.linalg.norms import find_largest_magnitude
from tdopf.solver.linalg.packing import PackedArrays

# The relaxed boundary voltage, the penalty of a change from it, and the smallest and largest voltage gradient that the
# transmission network balances there.
VoltageCost = tuple[float, float, float, float]
_PENALTY_TOLERANCE = 1.1


@compile_in_place
def compute_trial_cost(arrays: PackedArrays, voltage_cost: VoltageCost) -> float:
    """Return the feeder's own cost, plus that of its draw and of moving its boundary voltage."""
    scalars, (_, p, q), (voltage, penalty, smallest, largest) = get_scalars(arrays), get_response(arrays), voltage_cost
    rise, cost = scalars.voltage - voltage, scalars.lagrangian + scalars.marginal_p * p[-1] + scalars.marginal_q * q[-1]
    return cost + rise * (penalty * rise / 2 - (largest if rise < 0 else smallest))


@compile_in_place
def sum_inequality_terms(arrays: PackedArrays, barrier: float) -> float:
    """Return the inequalities' part of the linearized iterate's Lagrangian, if it had this ``barrier``."""
    return condense_inequalities(arrays, barrier, get_scalars(arrays).softness, (0.0, 0.0))[2]


@compile_subroutine
def _is_balanced(arrays: PackedArrays) -> bool:
    """Return whether the power flow is solved, and the duals have grown to match any violation's penalty."""
    scalars, tolerance = get_scalars(arrays), get_options(arrays).trial_tolerance_pu
    penalized_violation = scalars.softness * find_largest_magnitude(unpack_arrays(arrays)[2].dual)
    unpenalized_violation = scalars.violation - _PENALTY_TOLERANCE * penalized_violation
    return scalars.primal_residual <= tolerance and unpenalized_violation <= tolerance


@compile_in_place
def minimize_trial_cost(arrays: PackedArrays, voltage_cost: VoltageCost, cutoff: float, cost_tolerance: float) -> bool:
    """Iterate until the cost converges, or two consecutive steps end above ``cutoff``; return whether it converged."""
    scalars, options, by_voltage = get_scalars(arrays), get_options(arrays), get_response(arrays)[0]
    (relaxed_voltage, penalty, smallest, largest), cost = voltage_cost, math.inf
    linearize_iterate(arrays)
    for step_count in range(int(options.trial_step_limit)):
        curvature = max(by_voltage[BY_VOLTAGE], 0.0)
        gradient = by_voltage[-1] + by_voltage[NEWTON] - curvature * (scalars.voltage - relaxed_voltage)
        voltage = relaxed_voltage - (gradient - min(max(gradient, smallest), largest)) / (penalty + curvature)
        length, _ = compute_step(arrays, options.trial_barrier, voltage, 0j, 1.0)
        previous_cost, cost = cost, compute_trial_cost(arrays, voltage_cost)
        is_step_small = length == 1 and abs(scalars.voltage_step) <= options.trial_tolerance_pu
        if is_step_small and abs(cost - previous_cost) < cost_tolerance and _is_balanced(arrays):
            return True
        if step_count > 1 and min(cost, previous_cost) > cutoff:
            return False
        take_step(arrays, options.trial_barrier, length)
        linearize_iterate(arrays)
    return _is_balanced(arrays)
