"""Higher-order corrections of the Newton direction. Each costs one solve with the existing factor."""

from dataclasses import replace
from typing import NamedTuple

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.iterate import MasterIterate, compute_step_lengths
from tdopf.solver.transmission.newton import NewtonSystem


class Step(NamedTuple):
    direction: MasterIterate
    primal_length: float
    dual_length: float


def compute_corrected_direction(
    system: NewtonSystem,
    barrier: float,
    draw: FloatArray,
    voltage_gradient: FloatArray,
    fraction: float,
    margin: float = 0.0,
) -> Step:
    """Return the step towards ``s * z = barrier``, corrected for the term ``ds * dz`` that Newton's method omits.

    A step of length ``a`` contains that term ``a^2`` times and the correction ``a`` times, hence the factor ``a``.
    The step lengths are those of slacks that are larger by ``margin``.
    """
    iterate = replace(system.point.iterate, s=system.point.iterate.s + margin)

    def compute_step(target: float | FloatArray) -> Step:
        direction = system.compute_direction(target, draw, voltage_gradient)
        return Step(direction, *compute_step_lengths(iterate, direction, fraction))

    direction, primal_length, dual_length = step = compute_step(barrier)
    corrected = compute_step(direction.s * direction.z * -min(primal_length, dual_length) + barrier)
    ratio_min = system.point.problem.options.corrector_length_ratio
    if corrected.primal_length * corrected.dual_length < ratio_min * primal_length * dual_length:
        return step
    return corrected
