"""The slacks and duals of the limits that have their own softness.

Such a limit has one centred slack and dual at each value, on either side of its bound. So a step may cross the bound,
by up to the limit's REACH: the distance that changes the penalty's gradient by about as much as it already is.
"""

import numpy as np

from tdopf.solver.feeder.kernels.layout import DUAL_STEP, REACH, SLACK_STEP, SOFTNESS, unpack_arrays
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays


@compile_inline
def solve_soft_pair(value: float, softness: float, barrier: float) -> tuple[float, float]:
    """Solve ``value + softness * dual = slack`` and ``slack * dual = barrier``."""
    larger = (abs(value) + np.sqrt(value**2 + 4 * softness * barrier)) / 2
    slack = larger if value > 0 else softness * barrier / larger
    return slack, barrier / slack


@compile_subroutine
def center_soft_pairs(arrays: PackedArrays, barrier: float) -> None:
    """Centre the soft pairs at their last evaluated values."""
    _, _, iterate, linearization, _ = unpack_arrays(arrays)
    for index in range(len(iterate.slack)):
        softness = iterate.pricing[SOFTNESS, index]
        if softness > 0:
            value = linearization.values[index]
            lowest = -softness * iterate.dual[index] - 2 * iterate.pricing[REACH, index]
            iterate.slack[index], iterate.dual[index] = solve_soft_pair(max(value, lowest), softness, barrier)


@compile_subroutine
def step_crossing_pairs(arrays: PackedArrays, length: float, barrier: float) -> None:
    """Step and centre each soft pair whose linear step would leave the central path, and clear that step."""
    _, _, iterate, _, work = unpack_arrays(arrays)
    slack, dual = iterate.slack.flat, iterate.dual.flat
    slack_step, dual_step = work.steps[SLACK_STEP].flat, work.steps[DUAL_STEP].flat
    own_softness, reach = iterate.pricing[SOFTNESS], iterate.pricing[REACH]
    for index in range(len(iterate.slack)):
        softness = own_softness[index]
        if softness > 0:
            s, z = slack[index] + length * slack_step[index], dual[index] + length * dual_step[index]
            product = (1 - length) * slack[index] * dual[index] + length * barrier
            if (s < 0 or s * z < product / 2) and abs(s - softness * z) < 2 * reach[index]:
                slack[index], dual[index] = solve_soft_pair(s - softness * z, softness, product)
                slack_step[index] = dual_step[index] = 0.0
