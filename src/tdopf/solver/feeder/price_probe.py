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
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem

_SHIFT_RANGE = (1e-6, 1e-5)  # Per unit of a control's range. Equal shifts of two bounds could cancel.


class MultiplierStep(NamedTuple):
    dual: FloatArray  # Of each inequality. Only the entries of voltage and current limits are meaningful.
    balance: FloatArray  # Of ``Iterate.point[MULTIPLIER]``.


def probe_multipliers(formulation: Formulation, subproblem: Subproblem) -> MultiplierStep:
    """Return the change of the Newton step when each DER's bounds are tightened. This overwrites the linearization."""
    state, gradient = subproblem.export_state(), _predict_voltage_gradient(subproblem)
    unshifted_step = _compute_multiplier_step(subproblem, gradient)
    problem = subproblem.problem._replace(controls=subproblem.problem.controls.copy())
    _tighten_bounds(problem.controls[: subproblem.shed_index])
    shifted = Subproblem(formulation, problem, subproblem.price_scale, subproblem.pricing)
    shifted.import_state(state)
    linearize_system(shifted.arrays, float(shifted.scalars["regularization"]), False)
    return MultiplierStep(*map(np.subtract, _compute_multiplier_step(shifted, gradient), unshifted_step))


@lru_cache(maxsize=256)
def _draw_shifts(control_count: int) -> FloatArray:
    return np.random.default_rng(0).uniform(*_SHIFT_RANGE, (2, control_count))


def _tighten_bounds(controls: RecordArray) -> None:
    shifts = _draw_shifts(len(controls))
    bound_shift = shifts[0] * controls["scale"] * (controls["lower"] < controls["upper"])
    controls["lower"] += bound_shift
    controls["upper"] -= bound_shift
    controls["inverse_rating_squared"] *= (1 + shifts[1]) ** 2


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
        work.steps[DUAL_STEP, : len(subproblem.iterate.dual)].copy(),
        columns[:, NEWTON] + voltage_step * columns[:, BY_VOLTAGE],
    )
