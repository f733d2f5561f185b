"""Newton's method on the problem of one trial; see trials.py."""

import math

from tdopf.solver.feeder.kernels.context import get_options, get_response, get_scalars
from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, NEWTON, unpack_arrays
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import compute_step, take_step
from tdopf.solver.feeder.kernels.steps import find_largest_magnitude
from tdopf.solver.linalg.compilation import compile_in_place, compile_subroutine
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


@compile_subroutine
def _is_balanced(arrays: PackedArrays, primal_tolerance: float) -> bool:
    """Return whether the power flow is solved, and the duals have grown to match any violation's penalty."""
    scalars, tolerance = get_scalars(arrays), get_options(arrays).trial_primal_tolerance
    penalized_violation = scalars.softness * find_largest_magnitude(unpack_arrays(arrays)[2].dual)
    unpenalized_violation = scalars.violation - _PENALTY_TOLERANCE * penalized_violation
    return scalars.primal_residual <= primal_tolerance and unpenalized_violation <= tolerance


@compile_in_place
def minimize_trial_cost(arrays: PackedArrays, voltage_cost: VoltageCost, cutoff: float, settled_change: float) -> bool:
    """Iterate until the cost converges, or stays above ``cutoff``; return whether it has converged."""
    scalars, options, by_voltage = get_scalars(arrays), get_options(arrays), get_response(arrays)[0]
    (relaxed_voltage, penalty, smallest, largest), cost, excess_count = voltage_cost, math.inf, 0
    linearize_iterate(arrays)
    for step_count in range(int(options.trial_step_limit)):
        curvature = max(by_voltage[BY_VOLTAGE], 0.0)
        gradient = by_voltage[-1] + by_voltage[NEWTON] - curvature * (scalars.voltage - relaxed_voltage)
        voltage = relaxed_voltage - (gradient - min(max(gradient, smallest), largest)) / (penalty + curvature)
        length, decrease = compute_step(arrays, options.trial_barrier, voltage, 0j, 1.0)
        previous_cost, cost = cost, compute_trial_cost(arrays, voltage_cost)
        is_settled = abs(cost - previous_cost) < settled_change
        tolerance = options.trial_settled_tolerance if is_settled else options.trial_primal_tolerance
        is_step_small = length == 1 and (is_settled or decrease <= options.trial_largest_decrease)
        is_voltage_settled = abs(scalars.voltage_step) <= options.trial_voltage_tolerance_pu
        if is_step_small and is_voltage_settled and _is_balanced(arrays, tolerance):
            return True
        is_losing = cost - options.abandonment_error_fraction * scalars.stationarity_error > cutoff
        excess_count = excess_count + 1 if step_count and is_losing else 0
        if excess_count == options.abandonment_step_count:
            return False
        if 2 * step_count >= options.trial_step_limit:  # A growing proximal term ends a cycle across a load's edge.
            scalars.regularization_floor = options.trial_proximal_growth * scalars.regularization
        take_step(arrays, options.trial_barrier, length)
        linearize_iterate(arrays)
    return _is_balanced(arrays, options.trial_settled_tolerance)
