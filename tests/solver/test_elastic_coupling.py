"""How far a feeder's own voltage shifts from the master's, for a response that is given."""

import pytest

from tdopf.model.minimal import build_minimal_feeder
from tdopf.solver.feeder.barrier_problem import _compute_boundary_step, predict_boundary
from tdopf.solver.feeder.kernels.context import get_response, get_scalars
from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.options import DEFAULT_OPTIONS

SIZE_MVA, GRADIENT = 3.0, 160.0


@compile_in_place
def simulate_step(arrays, gradient_jump):
    by_voltage, scalars = get_response(arrays)[0], get_scalars(arrays)
    by_voltage[BY_VOLTAGE], by_voltage[-1], scalars.voltage, scalars.marginal_p = 150.0, GRADIENT, 0.9697, 30.0
    boundary = predict_boundary(arrays, 1.0, 0.97, 0j)
    by_voltage[-1], scalars.voltage = GRADIENT + gradient_jump, 0.97
    return _compute_boundary_step(arrays, boundary)[0]


def compute_shift(gradient_jump):
    """Return the shift of a feeder whose gradient after a step differs from its prediction."""
    formulation = Formulation(feeder := build_minimal_feeder())
    formulation.size_mva = SIZE_MVA
    subproblem = Subproblem(formulation, formulation.build_problem(feeder.conditions, 1.0), 1.0)
    return simulate_step(subproblem.arrays, gradient_jump)


@pytest.mark.parametrize("gradient_jump", [-11.0, -GRADIENT])
def test_gradient_that_shrinks_shifts_no_voltage(gradient_jump):
    """At a concave kink, a shift would cross it again, and the feeder would alternate between its sides for good."""
    assert compute_shift(gradient_jump) == 0


def test_crossed_limit_shifts_the_voltage_back():
    assert compute_shift(1e3) == pytest.approx(-1e3 * DEFAULT_OPTIONS.voltage_inverse_penalty / SIZE_MVA, rel=0.01)
