"""The trust region of a feeder's controls, enforced by the proximal weight of the next factorization.

Without it, a control with an almost linear cost is sent many times its range, and each step moves one control.
"""

from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.subproblem import Subproblem


def take_trusted_step(subproblem: Subproblem, barrier: float, length: float, full_length: float | None = None) -> None:
    """Take at most ``length`` of the computed step, and linearize.

    A step that follows the master's has its ``full_length``, and is restricted only if a limit has shortened it.
    """
    options, controls = subproblem.options, subproblem.problem.controls
    distance = float(abs(subproblem.work.control_step / controls["scale"]).max(initial=0.0))
    if full_length is None or length < full_length:
        if (excess := (full_length or 1.0) * distance / options.control_radius) > 1:
            subproblem.raise_regularization(min(excess, options.largest_proximal_growth))
        if length * distance > options.largest_control_step:
            length = options.largest_control_step / distance
    subproblem.take_step(barrier, length)
    subproblem.revise_pricing(Revision.RAISE if full_length is None else Revision.ADAPT)
    subproblem.linearize()
