"""How far a feeder's own voltage shifts from the master's, for a response that is given."""

from types import SimpleNamespace

import pytest

from tdopf.solver.feeder.barrier_problem import Boundary, _compute_boundary_step
from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, COLUMN_COUNT
from tdopf.solver.options import DEFAULT_OPTIONS

SIZE_MVA, GRADIENT = 3.0, 160.0


def create_subproblem(gradient, voltage):
    response = [[0.0] * (COLUMN_COUNT + 1) for _ in range(3)]
    response[0][BY_VOLTAGE], response[0][-1] = 150.0, gradient
    values = {"voltage": voltage, "marginal": 30 + 0j, "weights": (0.0,) * 4}
    return SimpleNamespace(response=response, size_mva=SIZE_MVA, options=DEFAULT_OPTIONS, **values)


def compute_shift(gradient_jump):
    """Return the shift of a feeder whose gradient after a step differs from its prediction."""
    boundary = Boundary.from_step(create_subproblem(GRADIENT, 0.9697), 1.0, 0.97, 0j)
    return _compute_boundary_step(create_subproblem(GRADIENT + gradient_jump, 0.97), boundary)[0]


@pytest.mark.parametrize("gradient_jump", [-11.0, -GRADIENT])
def test_gradient_that_shrinks_shifts_no_voltage(gradient_jump):
    """At a concave kink, a shift would cross it again, and the feeder would alternate between its sides for good."""
    assert compute_shift(gradient_jump) == 0


def test_crossed_limit_shifts_the_voltage_back():
    assert compute_shift(1e3) < -1e-2
