"""The kink at 0 MW between a battery's charge and discharge offers.

The cost ``h * abs(P)`` is the least ``h * t`` with ``-t <= P <= t``. Its barrier problem has a closed-form ``t``, and
the derivative ``h * P / t``. Newton's method on that alone would jump across the kink, so the curvature uses a dual
estimate of ``P / t``, the side, from -1 to 1. It is stored, plus ``_SIDE_OFFSET``, in the dual of Q's absent third
inequality.
"""

import math

from tdopf.solver.feeder.kernels.layout import (
    BY_BARRIER,
    CURVATURE,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    NEWTON,
    RESIDUAL,
    SLACK_STEP,
    Record,
    unpack_arrays,
)
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays

_SIDE_OFFSET = 4.0  # No change of side then lowers the dual enough for step_pairs to correct it.
_SMALLEST_RELATIVE_WIDTH = 1e-14  # At a barrier of 0, a narrower kink overflows the single-precision columns.


@compile_inline
def get_kink_row(index: int) -> int:
    """Return the inequality that serves the kink of the P at ``index``."""
    return INEQUALITIES_PER_CONTROL * (index + 1) + 2


@compile_inline
def _solve_kink(control: Record, value: float, barrier: float) -> tuple[float, float]:
    """Return the kink's width, and ``t``."""
    width = max(barrier * control.weight / control.kink_slope, _SMALLEST_RELATIVE_WIDTH * control.scale)
    return width, width + math.sqrt(width * width + value * value)


@compile_inline
def _linearize_side(control: Record, value: float, side: float, barrier: float) -> tuple[float, float, float]:
    """Return the side's Newton step, and its derivatives by the barrier and by P."""
    width, bound = _solve_kink(control, value, barrier)
    root = bound - width
    by_barrier = -side * control.weight / (control.kink_slope * root)
    return value / bound - side, by_barrier, (1 - side * value / root) / bound


@compile_subroutine
def condense_kinks(arrays: PackedArrays, barrier: float) -> tuple[float, float]:
    """Write each kink's terms, per MW of its P. Return their shares of the duality gap and of the Lagrangian."""
    _, problem, iterate, _, work = unpack_arrays(arrays)
    gap = lagrangian = 0.0
    for index in range(0, len(problem.controls), 2):
        control = problem.controls[index]
        if control.kink_slope:
            slope, row, value = control.kink_slope, get_kink_row(index), iterate.control[index]
            side = min(max(iterate.dual[row] - _SIDE_OFFSET, -1.0), 1.0)
            newton, by_barrier, by_value = _linearize_side(control, value, side, barrier)
            work.terms[row, NEWTON], work.terms[row, BY_BARRIER] = slope * newton, slope * by_barrier
            work.terms[row, RESIDUAL], work.terms[row, CURVATURE] = slope * side, slope * by_value
            width, bound = _solve_kink(control, value, barrier)
            gap += slope * (bound - side * value)
            lagrangian += slope * (bound - abs(value) - width * math.log(2 * width * bound / control.scale**2))
    return gap, lagrangian


@compile_subroutine
def compute_side_steps(arrays: PackedArrays, barrier: float, barrier_step: float, length: float) -> None:
    """Write the steps that keep each side within its range at ``length``. The controls must not have moved yet."""
    _, problem, iterate, _, work = unpack_arrays(arrays)
    for index in range(0, len(problem.controls), 2):
        control = problem.controls[index]
        if control.kink_slope and length:
            row = get_kink_row(index)
            side = min(max(iterate.dual[row] - _SIDE_OFFSET, -1.0), 1.0)
            newton, by_barrier, by_value = _linearize_side(control, iterate.control[index], side, barrier)
            side += length * (newton + by_barrier * barrier_step + by_value * work.control_step[index])
            work.steps[DUAL_STEP, row] = (min(max(side, -1.0), 1.0) + _SIDE_OFFSET - iterate.dual[row]) / length
            work.steps[SLACK_STEP, row] = 0.0


@compile_subroutine
def center_kinks(arrays: PackedArrays, barrier: float) -> None:
    """Move each side to the central path at ``barrier``."""
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    for index in range(0, len(problem.controls), 2):
        control = problem.controls[index]
        if control.kink_slope:
            row, value = get_kink_row(index), iterate.control[index]
            iterate.slack[row], iterate.dual[row] = 1.0, _SIDE_OFFSET + value / _solve_kink(control, value, barrier)[1]
