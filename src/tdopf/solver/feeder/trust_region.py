"""The trust region of a feeder's controls, enforced by the proximal weight of the next factorization.

Without it, a control with an almost linear cost is sent many times its range, and each step moves one control.
"""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.subproblem import Subproblem


def take_trusted_step(
    subproblem: Subproblem, barrier: float, length: float, full_length: float = 1.0, previous: FloatArray | None = None
) -> FloatArray:
    """Take at most ``length`` of the computed step, and linearize. Return each control's move relative to its range.

    ``full_length`` is the length that no limit shortens, and ``previous`` the result of the last call.
    """
    options, controls = subproblem.options, subproblem.problem.controls
    step = subproblem.work.control_step / controls["scale"]
    distance = float(abs(step).max(initial=0.0))
    if length < full_length or previous is not None:
        if (excess := full_length * distance / options.control_radius) > 1:
            subproblem.raise_regularization(min(excess, options.largest_proximal_growth))
        if length * distance > options.largest_control_step:
            length = options.largest_control_step / distance
    if previous is not None:
        weighted = controls["weight"] * previous
        # A step that undoes the last one has crossed a load's kink, which neither side's model shows.
        if length * (weighted @ step) < -options.reversed_step_fraction * (weighted @ previous):
            subproblem.raise_regularization(options.reversal_proximal_growth)
            length /= 2
    subproblem.take_step(barrier, length)
    subproblem.linearize()
    return length * step
