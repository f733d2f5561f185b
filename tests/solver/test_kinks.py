"""Newton's method in one voltage, on a cost with a narrow convex kink."""

import numpy as np
import pytest

from tdopf.solver.master.kinks import update_kink_curvature
from tdopf.solver.options import DEFAULT_OPTIONS

CURVATURE, JUMP, WIDTH_PU = 400.0, 0.17, 5e-5


def run_newton(offset, *, adds_curvature):
    """Return the residual after 30 steps. The minimum lies within the kink, whose own curvature shows only there."""
    voltage, rise, added = np.array([1e-3]), np.zeros(1), np.zeros(1)

    def compute_residual():
        return CURVATURE * voltage + JUMP * (np.clip(voltage / WIDTH_PU, -0.5, 0.5) + offset)

    for _ in range(30):
        curvature = CURVATURE + JUMP / WIDTH_PU * (abs(voltage) < WIDTH_PU / 2) + added * adds_curvature
        previous_rise, rise = rise, -compute_residual() / curvature
        voltage = voltage + rise
        added = update_kink_curvature(added, rise, previous_rise, compute_residual(), DEFAULT_OPTIONS)
    return abs(compute_residual().item())


@pytest.mark.parametrize("offset", [0.0, 0.1, -0.3])
def test_secant_curvature_ends_the_cycle(offset):
    assert run_newton(offset, adds_curvature=False) > JUMP / 2
    assert run_newton(offset, adds_curvature=True) < 1e-6


def test_step_that_does_not_overshoot_adds_no_curvature():
    rise, previous_rise, residual = np.array([[1e-4, 1e-4], [1e-4, -1e-4], [1.0, -1.0]])
    assert not update_kink_curvature(np.zeros(2), rise, previous_rise, residual, DEFAULT_OPTIONS).any()
