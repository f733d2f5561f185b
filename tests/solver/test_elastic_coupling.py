"""Where a feeder's own boundary values rest, for a response that is given."""

import pytest

from tdopf.model.minimal import build_minimal_feeder
from tdopf.solver.feeder.coupling import Boundary, compute_boundary_step
from tdopf.solver.feeder.kernels.layout import BY_MARGINAL_Q, BY_VOLTAGE
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.units import PRICE_SCALE

SIZE_MVA = 3.0
INVERSE_PENALTY = DEFAULT_OPTIONS.voltage_inverse_penalty / SIZE_MVA
BOUNDARY = Boundary(
    voltage=0.97,
    power=0j,
    marginal=0j,
    gradient=160.0,
    largest_gradient=1000.0,
    voltage_step=3e-4,
    marginal_step=0j,
    network_compliance=1e-6,
)


@compile_in_place
def call_coupling(arrays, boundary):
    return compute_boundary_step(arrays, boundary)


def solve_coupling(boundary, gradient_error, curvature=0.0, q_slope=0.0, q_error=0.0):
    """Return the voltage's shift and the marginal step of a feeder that is at the master's voltage."""
    formulation = Formulation(feeder := build_minimal_feeder())
    formulation.size_mva = SIZE_MVA
    subproblem = Subproblem(formulation, formulation.build_problem(feeder.conditions, 1.0), 1.0)
    (by_voltage, _, q), subproblem.scalars["voltage"] = subproblem.work.response[:3], boundary.voltage
    by_voltage[[BY_VOLTAGE, BY_MARGINAL_Q, -1]] = curvature, q_slope, boundary.gradient + gradient_error
    q[[BY_VOLTAGE, BY_MARGINAL_Q, -1]] = q_slope, -0.1, q_error
    voltage, marginal_step = call_coupling(subproblem.arrays, boundary)
    return voltage - boundary.voltage, marginal_step


@pytest.mark.parametrize(("network_compliance", "gradient_error"), [(1e-8, 500.0), (1e-8, -500.0), (1e-3, 0.2)])
def test_voltage_minimizes_the_cost_of_feeder_and_network(network_compliance, gradient_error):
    shift, _ = solve_coupling(BOUNDARY._replace(network_compliance=network_compliance), gradient_error, curvature=150.0)
    assert shift == pytest.approx(-gradient_error / (150.0 + 1 / network_compliance))


def test_stiff_network_yields_beyond_the_largest_gradient():
    shift, _ = solve_coupling(BOUNDARY, 1e4)
    assert shift == pytest.approx(-840 * 1e-6 - (1e4 - 840) * INVERSE_PENALTY)


@pytest.mark.parametrize(
    ("gradient_error", "expected_shift"), [(5.0, -3e-4 - 4.7 * INVERSE_PENALTY), (-5.0, 5 * INVERSE_PENALTY)]
)
def test_large_compliance_applies_only_within_the_step(gradient_error, expected_shift):
    shift, _ = solve_coupling(BOUNDARY._replace(network_compliance=1e-3), gradient_error)
    assert shift == pytest.approx(expected_shift)


def test_voltage_and_marginal_value_satisfy_both_couplings():
    """At a limit near the source, Q follows the voltage closely, so each coupling disturbs the other."""
    shift, step = solve_coupling(BOUNDARY._replace(marginal_step=5j), 0.0, curvature=1e6, q_slope=1e3, q_error=-0.2)
    assert -5 < step.imag < 0
    assert -0.2 + 1e3 * shift - 0.1 * step.imag == pytest.approx(SIZE_MVA / PRICE_SCALE * step.imag, abs=1e-9)
    assert shift == pytest.approx(-BOUNDARY.network_compliance * (1e6 * shift + 1e3 * step.imag))


def test_feeder_that_cannot_respond_follows_an_extreme_price():
    """It draws nothing, and the master's power has the offset of the reply's anchor, and a rounding error."""
    price = 7000.0
    power = -SIZE_MVA / DEFAULT_OPTIONS.boundary_penalty * price - 1e-14
    boundary = BOUNDARY._replace(power=complex(power), marginal=complex(price), marginal_step=complex(-20.0))
    assert solve_coupling(boundary, 0.0)[1] == pytest.approx(price, abs=1e-9)
