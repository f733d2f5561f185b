"""Updates of slacks and their duals, shared by the master and the feeders."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.compilation import compile_inline, compile_kernel

# A step may leave a product no smaller than this fraction of its value on the straight path to the barrier.
_SMALLEST_RELATIVE_PRODUCT = 0.5


@compile_inline
def _shift_to_product(first: float, second: float, product: float) -> tuple[float, float]:
    """Add the same amount to both values so that they are positive and multiply to ``product``."""
    larger = (abs(first - second) + np.sqrt((first - second) ** 2 + 4 * product)) / 2
    return (larger, product / larger) if first > second else (product / larger, larger)


@compile_kernel
def step_pairs(
    slack: FloatArray,
    dual: FloatArray,
    slack_step: FloatArray,
    dual_step: FloatArray,
    primal_length: float,
    dual_length: float,
    barrier: float,
) -> None:
    """Step in place, then move each pair that came too close to zero, or passed it, back into the interior.

    Only that pair's residuals change, so a few blocking inequalities need not shorten the step of all the others.
    """
    length = max(primal_length, dual_length)
    for index in range(len(slack)):
        s, z = slack[index], dual[index]
        new_s, new_z = s + primal_length * slack_step[index], z + dual_length * dual_step[index]
        smallest = _SMALLEST_RELATIVE_PRODUCT * ((1 - length) * s * z + length * barrier)
        if new_s * new_z < smallest or new_s < 0:
            if new_z * s > new_s * z:
                slack_ratio, dual_ratio = _shift_to_product(new_s / s, new_z / z, smallest / (s * z))
                new_s, new_z = slack_ratio * s, dual_ratio * z
            else:
                new_s = max(new_s, np.sqrt(smallest * s / z))
                new_z = smallest / new_s
        slack[index], dual[index] = new_s, new_z


@compile_kernel
def center_pairs(slack: FloatArray, dual: FloatArray, barrier: float, dual_per_slack: float) -> None:
    """Make every product ``barrier``, changing mostly the smaller of ``dual_per_slack * slack`` and ``dual``."""
    for index in range(len(slack)):
        scaled, dual[index] = _shift_to_product(dual_per_slack * slack[index], dual[index], dual_per_slack * barrier)
        slack[index] = scaled / dual_per_slack
