"""Updates of slacks and their duals, shared by the master and the feeders."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline, compile_kernel

# A step may leave a product no smaller than this fraction of its value on the straight path to the barrier.
_SMALLEST_RELATIVE_PRODUCT = 0.5
_CHUNK_LENGTH = 128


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
    slacks, duals, slack_steps, dual_steps = slack.flat, dual.flat, slack_step.flat, dual_step.flat

    def propose_pair(index: int) -> tuple[float, float, float, bool | np.bool_]:
        s, z = slacks[index], duals[index]
        new_s, new_z = s + primal_length * slack_steps[index], z + dual_length * dual_steps[index]
        smallest = _SMALLEST_RELATIVE_PRODUCT * ((1 - length) * s * z + length * barrier)
        return new_s, new_z, smallest, (new_s * new_z < smallest) | (new_s < 0)

    # A vectorized loop computes both branches, so only the chunks that need the correction run it.
    for start in range(0, len(slack), _CHUNK_LENGTH):
        end, blocked_count = min(start + _CHUNK_LENGTH, len(slack)), 0
        for index in range(start, end):
            blocked_count += int(propose_pair(index)[3])
        if not blocked_count:
            for index in range(start, end):
                slacks[index], duals[index], _, _ = propose_pair(index)
            continue
        for index in range(start, end):
            s, z = slacks[index], duals[index]
            new_s, new_z, smallest, is_blocked = propose_pair(index)
            if is_blocked and new_z * s > new_s * z:
                slack_ratio, dual_ratio = _shift_to_product(new_s / s, new_z / z, smallest / (s * z))
                new_s, new_z = slack_ratio * s, dual_ratio * z
            elif is_blocked:
                new_s = max(new_s, np.sqrt(smallest * s / z))
                new_z = smallest / new_s
            slacks[index], duals[index] = new_s, new_z


@compile_kernel
def center_pairs(slack: FloatArray, dual: FloatArray, barrier: float, dual_per_slack: float) -> None:
    """Make every product ``barrier``, changing mostly the smaller of ``dual_per_slack * slack`` and ``dual``."""
    for index in range(len(slack)):
        scaled, dual[index] = _shift_to_product(dual_per_slack * slack[index], dual[index], dual_per_slack * barrier)
        slack[index] = scaled / dual_per_slack
