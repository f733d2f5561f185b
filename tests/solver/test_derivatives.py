"""A feeder's reply against central differences of its exactly solved barrier problem."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from tdopf.solver.feeder.kernels.linearization import linearize_iterate, linearize_system
from tdopf.solver.feeder.kernels.newton import compute_step, take_step
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.reply import write_reply
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Reply
from testbed.discrete_controls import enable_discrete_controls
from testbed.grids import FEEDER_FIXTURES
from tests.support.solving import select_feeder

# The boundary voltage, the marginal values of P and Q, and the barrier.
PARAMETERS = np.array([1.01, 30.0, 2.0, 1.0])
STEPS = np.array([2e-6, 1e-3, 1e-3, 1e-3])
DIRECTIONS = {"voltage": 0, "marginal_p": 1, "marginal_q": 2}
PENALTY = 1e4  # Small enough for its terms to exceed the tolerances.
ANCHOR = slice(Reply.ANCHOR_V, Reply.ANCHOR_Q + 1)
GRADIENT = slice(Reply.GRADIENT_V, Reply.GRADIENT_Q + 1)


def compute_exact_reply(formulation, conditions, parameters):
    voltage, marginal_p, marginal_q, barrier = parameters.tolist()
    marginal = complex(marginal_p, marginal_q)
    subproblem = Subproblem(formulation, formulation.build_problem(conditions, 1.0), 1.0)
    subproblem.start_cold(voltage, marginal, barrier)
    arrays, scalars, reply = subproblem.arrays, subproblem.scalars, np.full(len(Reply), np.nan)
    for _ in range(100):
        linearize_iterate(arrays)
        length, _ = compute_step(arrays, barrier, voltage, 0j, 0.0)
        take_step(arrays, barrier, length)
    # The proximal term and the damping shorten steps, and are no part of the exact Hessian.
    linearize_system(arrays, 0.0, False)
    assert max(scalars["primal_residual"], scalars["dual_residual"]) < 1e-7
    write_reply(arrays, PENALTY, reply)
    assert np.isfinite(reply).all()
    return reply


@pytest.fixture(
    scope="module", params=[*FEEDER_FIXTURES, "regulators+devices", "open_delta+devices", "open_delta+balanced"]
)
def reply_and_derivatives(request, grid):
    name, _, variant = request.param.partition("+")
    (feeder,) = select_feeder(enable_discrete_controls(grid) if variant == "devices" else grid, name).feeders
    if variant == "balanced":
        ders = replace(feeder.circuit.ders, is_balanced=np.diff(feeder.circuit.ders.offset) == 3)
        feeder = replace(feeder, circuit=replace(feeder.circuit, ders=ders))
    compute_reply = partial(
        compute_exact_reply, Formulation(feeder, replace(DEFAULT_OPTIONS, damping_per_barrier=0.0)), feeder.conditions
    )
    differences = [compute_reply(PARAMETERS + step) - compute_reply(PARAMETERS - step) for step in np.diag(STEPS)]
    return compute_reply(PARAMETERS), np.array(differences) / (2 * STEPS[:, None])


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_gradient_matches_differences_of_cost(reply_and_derivatives, direction):
    reply, derivatives = reply_and_derivatives
    derivative = derivatives[DIRECTIONS[direction]]
    assert derivative[Reply.COST] == pytest.approx(reply[GRADIENT] @ derivative[ANCHOR], rel=1e-4, abs=1e-6)


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_hessian_matches_differences_of_gradient(reply_and_derivatives, direction):
    reply, derivatives = reply_and_derivatives
    derivative = derivatives[DIRECTIONS[direction]]
    factor = np.array([[1, 0, 0], [reply[Reply.SLOPE_P], 1, 0], [reply[Reply.SLOPE_Q], reply[Reply.Q_PER_P], 1]])
    rise, u, w = np.linalg.solve(factor, derivative[ANCHOR])
    by_rise, by_u, by_w = factor.T @ derivative[GRADIENT]
    expected = reply[[Reply.CURVATURE, Reply.COMPLIANCE_P, Reply.COMPLIANCE_Q]] * [rise, by_u, by_w]
    np.testing.assert_allclose([by_rise, u, w], expected, rtol=1e-4, atol=1e-5)


def test_barrier_derivatives_match_differences(reply_and_derivatives):
    reply, derivatives = reply_and_derivatives
    expected = derivatives[-1, [Reply.GRADIENT_V, Reply.ANCHOR_P, Reply.ANCHOR_Q]]
    values = reply[Reply.GRADIENT_V_BY_BARRIER : Reply.ANCHOR_Q_BY_BARRIER + 1]
    np.testing.assert_allclose(values, expected, rtol=1e-4, atol=1e-6)
