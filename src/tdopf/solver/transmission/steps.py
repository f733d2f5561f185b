"""Higher-order corrections of the Newton direction. Each costs one solve with the existing factor."""

from typing import NamedTuple

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.iterate import MasterIterate, compute_step_lengths
from tdopf.solver.transmission.newton import NewtonSystem

# A step may carry a slack or multiplier to minus its present value; step_pairs then returns that pair to the interior.
OVERSHOOT_FRACTION = 2.0
LENGTH_PRODUCT_RATIO_MIN = 0.8  # A correction is rejected if it shrinks primal_length * dual_length by more.


class Step(NamedTuple):
    direction: MasterIterate
    primal_length: float
    dual_length: float


def compute_corrected_direction(
    system: NewtonSystem,
    barrier: float,
    draw: FloatArray | None = None,
    voltage_gradient: FloatArray | None = None,
    fraction: float = OVERSHOOT_FRACTION,
    corrector_count: int = 1,
) -> Step:
    """Return the step towards ``s * z = barrier``, corrected for the term ``ds * dz`` that Newton's method omits.

    A step of length ``a`` contains that term ``a^2`` times and the correction ``a`` times, hence the factor ``a``.
    """

    def compute_step(target: float | FloatArray) -> Step:
        direction = system.compute_direction(target, draw, voltage_gradient)
        return Step(direction, *compute_step_lengths(system.point.iterate, direction, fraction))

    step = compute_step(barrier)
    for _ in range(corrector_count):
        direction, primal_length, dual_length = step
        corrected = compute_step(direction.s * direction.z * -min(primal_length, dual_length) + barrier)
        if corrected.primal_length * corrected.dual_length < LENGTH_PRODUCT_RATIO_MIN * primal_length * dual_length:
            break
        step = corrected
    return step
