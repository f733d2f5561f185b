"""The trust region of a feeder's controls, enforced by the proximal weight of the next factorization.

Without it, a control with an almost linear cost is sent many times its range, and each step moves one control.
"""

from tdopf.solver.feeder.kernels.context import get_scalars
from tdopf.solver.feeder.kernels.layout import unpack_arrays
from tdopf.solver.linalg.compilation import compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays


@compile_subroutine
def restrict_step(arrays: PackedArrays, length: float, full_length: float) -> float:
    """Return at most ``length``. If the computed step's ``full_length`` leaves the region, raise the next weight."""
    _, problem, _, _, work = unpack_arrays(arrays)
    options, distance = problem.options[0], 0.0
    for index, control in enumerate(problem.controls):
        distance = max(distance, abs(work.control_step[index] / control.scale))
    excess = full_length * distance / options.control_radius
    if excess > 1:
        get_scalars(arrays).regularization *= min(excess, options.proximal_growth) * options.proximal_decay
    return options.control_radius / distance if length * distance > options.control_radius else length
