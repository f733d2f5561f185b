"""Whether a feeder violates a limit by itself, or only because of its bus's voltage and prices."""

import math

import numpy as np

from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, NEWTON
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.master_step import follow_master
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import Action, AdvanceParameters, Request


def is_violation_avoidable(subproblem: Subproblem) -> bool:
    """Return whether the violation becomes insignificant at zero prices and a free boundary voltage.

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
            _take_voltage_step(subproblem)
            least_error = min(least_error, max(scalars["violation"], scalars["primal_residual"]))
    return bool(least_error <= tolerance)


def _take_voltage_step(subproblem: Subproblem) -> None:
    """Follow the Newton step of a master whose only variable is this feeder's boundary voltage."""
    options, scalars, by_voltage = subproblem.options, subproblem.scalars, subproblem.work.response[0]
    gradient = by_voltage[-1] + by_voltage[NEWTON]
    curvature = max(by_voltage[BY_VOLTAGE], abs(gradient) / options.voltage_radius_pu) or math.inf
    request = np.zeros(len(Request))
    request[[Request.STEP_V, Request.BOUNDARY_V]] = scalars["voltage"] - gradient / curvature
    parameters = AdvanceParameters(
        Action.STEP, length=1.0, overshoot=options.overshoot, feeder_step_limit=options.feeder_step_limit
    )
    follow_master(subproblem.arrays, float(scalars["barrier"]), np.array(parameters, float), request)
