"""Whether a feeder violates a limit by itself, or only because of its bus's voltage and prices."""

import math
from collections.abc import Callable

import numpy as np

from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.master_step import follow_master
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import Action, AdvanceParameters, Request


def is_violation_independent(
    load_own_kind: Callable[[], Subproblem], load_other_kind: Callable[[], Subproblem]
) -> bool:
    """Return whether one kind of limit is violated, other than as a consequence of relieving the other kind.

    Each argument returns the iterate with only that kind. No boundary voltage may remove an independent violation, or
    else both kinds need that voltage to move in the same direction, so something else prevents it.
    """
    if not is_violation_avoidable(load_own_kind()):
        return True
    if is_violation_avoidable(own := load_own_kind(), is_voltage_free=False):
        return False
    gradient = _get_voltage_gradient(own)
    if is_violation_avoidable(other := load_other_kind(), is_voltage_free=False):
        return False
    return gradient * _get_voltage_gradient(other) > 0


def is_violation_avoidable(subproblem: Subproblem, *, is_voltage_free: bool = True) -> bool:
    """Return whether the violation becomes insignificant at zero prices and a free or the present boundary voltage.

    ``subproblem`` must have soft limits. Its iterate is overwritten.
    """
    options, scalars = subproblem.options, subproblem.scalars
    tolerance = max(options.significant_error_fraction * scalars["violation"], options.feasibility_tolerance)
    scalars["marginal_p"] = scalars["marginal_q"] = 0.0
    linearize_iterate(subproblem.arrays)
    least_error, previous_error = float(scalars["violation"]), math.inf
    while tolerance < least_error < options.steady_ratio * previous_error:
        previous_error = least_error
        for _ in range(options.steady_iteration_count):
            _take_voltage_step(subproblem, is_voltage_free=is_voltage_free)
            least_error = min(least_error, max(scalars["violation"], scalars["primal_residual"]))
    return bool(least_error <= tolerance)


def _get_voltage_gradient(subproblem: Subproblem) -> float:
    by_voltage = subproblem.work.response[0]
    return float(by_voltage[-1] + by_voltage[NEWTON])


def _take_voltage_step(subproblem: Subproblem, *, is_voltage_free: bool) -> None:
    """Follow the Newton step of a master whose only variable is this feeder's boundary voltage."""
    options, scalars, by_voltage = subproblem.options, subproblem.scalars, subproblem.work.response[0]
    gradient = _get_voltage_gradient(subproblem) if is_voltage_free else 0.0
    curvature = max(by_voltage[BY_VOLTAGE], abs(gradient) / options.voltage_radius_pu) or math.inf
    request = np.zeros(len(Request))
    request[[Request.STEP_V, Request.BOUNDARY_V]] = scalars["voltage"] - gradient / curvature
    parameters = AdvanceParameters(
        Action.STEP, length=1.0, overshoot=options.overshoot, feeder_step_limit=options.feeder_step_limit
    )
    follow_master(subproblem.arrays, float(scalars["barrier"]), np.array(parameters, float), request)
