"""The response of a feeder's multipliers to a small shift of its DERs' bounds.

A unique multiplier changes in proportion to the shift. Where a limit coincides with a bound, the two can exchange their
multipliers, which change in proportion to the shift over their slacks. See journal/bugs/limit-at-a-der-bound.md.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, DUAL_STEP, NEWTON, RecordArray
from tdopf.solver.feeder.kernels.linearization import linearize_system
from tdopf.solver.feeder.kernels.newton import compute_step
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.linalg.compilation import compile_in_place

_SHIFT_RANGE = (1e-6, 1e-5)  # Per unit of a control's range. Equal shifts of two bounds could cancel.


class MultiplierStep(NamedTuple):
    dual: FloatArray  # Of each inequality. Only the entries of voltage and current limits are meaningful.
    balance: FloatArray  # Of ``Iterate.point[MULTIPLIER]``.


def probe_multipliers(subproblem: Subproblem) -> MultiplierStep:
    """Return the change of the Newton step when each DER's bounds are tightened. This overwrites the linearization."""
    gradient, controls = _predict_voltage_gradient(subproblem), subproblem.problem.controls
    unshifted_step, unshifted_controls = _compute_multiplier_step(subproblem, gradient), controls.tobytes()
    try:
        tighten_bounds(controls[: subproblem.shed_index], _draw_shifts(subproblem.shed_index))
        linearize_system(subproblem.arrays, float(subproblem.scalars["regularization"]), False)
        shifted_step = _compute_multiplier_step(subproblem, gradient)
    finally:
        controls.view(np.float64)[:] = np.frombuffer(unshifted_controls)
    return MultiplierStep(shifted_step.dual - unshifted_step.dual, shifted_step.balance - unshifted_step.balance)


@lru_cache(maxsize=256)
def _draw_shifts(control_count: int) -> FloatArray:
    return np.random.default_rng(0).uniform(*_SHIFT_RANGE, (2, control_count))


@compile_in_place
def tighten_bounds(controls: RecordArray, shifts: FloatArray) -> None:
    for index, control in enumerate(controls):
        if control.lower < control.upper:
            control.lower += shifts[0, index] * control.scale
            control.upper -= shifts[0, index] * control.scale
        control.inverse_rating_squared *= (1 + shifts[1, index]) ** 2


def _predict_voltage_gradient(subproblem: Subproblem) -> float:
    return float(subproblem.work.response[0, -1] + subproblem.work.response[0, NEWTON])


def _compute_multiplier_step(subproblem: Subproblem, voltage_gradient: float) -> MultiplierStep:
    """The boundary voltage moves to keep ``voltage_gradient``, since the master's voltage can satisfy one limit."""
    scalars, work = subproblem.scalars, subproblem.work
    curvature = max(work.response[0, BY_VOLTAGE], subproblem.size_mva / subproblem.options.voltage_inverse_penalty)
    voltage_step = (voltage_gradient - _predict_voltage_gradient(subproblem)) / curvature
    compute_step(subproblem.arrays, float(scalars["barrier"]), float(scalars["voltage"] + voltage_step), 0j, 1.0)
    columns = subproblem.get_multiplier_columns()
    return MultiplierStep(
        work.steps[DUAL_STEP, : subproblem.count_inequalities()].copy(),
        columns[:, NEWTON] + voltage_step * columns[:, BY_VOLTAGE],
    )
