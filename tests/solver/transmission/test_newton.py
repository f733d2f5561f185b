"""The master's derivatives against finite differences, and its inertia correction."""

import numpy as np
import pytest

from tdopf.model.security import SecurityPolicy
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.security_warm_start import detach_rows
from tdopf.solver.transmission.constraints.angles import AngleLimits
from tdopf.solver.transmission.constraints.security import SecurityModel
from tdopf.solver.transmission.iterate import MasterIterate, compute_step_lengths
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import MasterProblem, Softness
from tdopf.solver.transmission.refinement import refine_direction
from tdopf.solver.transmission.start import build_cold_start
from testbed.security import NetworkScreening, solve_secured
from testbed.shortages import add_emergency_ratings
from tests.support.bordered_rows import add_random_rows
from tests.support.transmission_networks import BUS_COUNT, NETWORK_VARIANTS, add_reserves, create_network

VARIANTS = ["base", "quartic_costs", "piecewise_costs", "two_islands", "fixed_generators", "binding_angles"]
VARIANTS += ["capability_curves", "dispatchable_load", "reactive_costs", "all_generator_features", "dc_lines"]
VARIANTS += ["polygons", "unit_maximum", "unit_minimum", "units_with_polygons", "voltage_dependent_limits"]
VARIANTS += ["reserves", "reserves_of_batteries", "reserves_of_units", "interfaces", "shortage of reserves"]
VARIANTS += ["current_limits", "shortage of base", "shortage of current_limits", "shortage of dc_lines"]
BORDERED_VARIANTS = ["base", "all_generator_features", "dc_lines", "units_with_polygons", "voltage_dependent_limits"]
VARIANTS += [f"bordered {variant}" for variant in [*BORDERED_VARIANTS, "fixed_generators", "shortage of base"]]
VARIANTS += ["secured current_limits", "secured all_generator_features", "secured shortage of base"]


def take_step(iterate, direction, primal_length, dual_length):
    """Return a new iterate with x, y and s moved by ``primal_length`` and z by ``dual_length``."""
    return MasterIterate(
        primal_length * direction.x + iterate.x,
        primal_length * direction.y + iterate.y,
        primal_length * direction.s + iterate.s,
        dual_length * direction.z + iterate.z,
        iterate.priced_count,
    )


def add_outage_rows(problem):
    """Return ``problem`` with the rows of its secured optimum, and with the reactive reserve."""
    network, policy = problem.network, SecurityPolicy(voltage_margin_pu=0.0, overload_price_per_mvah=20.0)
    warm_start = solve_secured(network, policy)[0].warm_start
    rows = detach_rows(warm_start, problem, NetworkScreening(network, policy))[1].rows
    assert rows.correction.nnz
    assert set(rows.monitor < 2 * len(network.branches.in_service)) == {False, True}
    return problem.replace_security(SecurityModel(policy, rows, has_reactive_reserve=True))


def create_problem(variant):
    if variant.startswith("secured "):
        return add_outage_rows(create_problem(variant.removeprefix("secured ")))
    if variant.startswith("bordered "):
        return add_random_rows(create_problem(variant.removeprefix("bordered ")))
    network = NETWORK_VARIANTS[variant.removeprefix("shortage of ")](create_network())
    if variant in NETWORK_VARIANTS:
        return MasterProblem(network)
    network = add_reserves(network, shortfall_price_per_mwh=12.0) if network.reserves else network
    policy = ShortagePolicy(100.0, branch_overload_price_per_mvah=50.0)
    return MasterProblem(add_emergency_ratings(network, 1.2)).permit_shortage(policy)


def create_random_iterate(problem, rng):
    iterate = build_cold_start(problem)
    iterate.x[:] += 0.01 * rng.normal(size=len(iterate.x)) * problem.formulation.is_free
    iterate.y[:] = rng.normal([50, 0], 0.1, iterate.y.shape)
    iterate.z[:] *= rng.uniform(0.5, 2, len(iterate.z))
    return iterate


@pytest.mark.parametrize("variant", VARIANTS)
def test_stationarity_is_the_gradient_of_the_lagrangian(variant):
    problem = create_problem(variant)
    iterate = create_random_iterate(problem, np.random.default_rng(0))

    def evaluate_lagrangian(variable, offset):
        moved = iterate.copy()
        moved.x[variable] += offset
        point = problem.evaluate_point(moved)
        return problem.cost_scale * point.cost + (iterate.y * point.balance).sum() - iterate.z @ point.inequality

    free = np.flatnonzero(problem.formulation.is_free)
    expected = [(evaluate_lagrangian(index, 1e-6) - evaluate_lagrangian(index, -1e-6)) / 2e-6 for index in free]
    np.testing.assert_allclose(problem.evaluate_point(iterate).stationarity[free], expected, rtol=1e-6, atol=1e-6)


@pytest.mark.parametrize("softness", [Softness(), Softness(limits=1e-2, balance=1e-3)])
@pytest.mark.parametrize("variant", VARIANTS)
def test_direction_cancels_every_residual_to_first_order(variant, softness):
    rng = np.random.default_rng(1)
    problem = create_problem(variant)
    iterate, bus_count = create_random_iterate(problem, rng), problem.bus_count
    draw, slope = rng.normal(0, 0.1, (2, bus_count, 2))
    gradient, curvature = rng.uniform(0, 10, (2, bus_count))
    root = rng.normal(0, 0.03, (bus_count, 2, 2))
    compliance, target = root @ root.transpose(0, 2, 1), rng.uniform(0.1, 1, len(iterate.s))

    # The point omits the feeders' right-hand sides, so this also covers their replacement.
    system = NewtonSystem(problem.evaluate_point(iterate, softness=softness), curvature, slope, compliance)
    direction = system.compute_direction(target, draw, gradient)

    def evaluate_residuals(length):
        moved = take_step(iterate, direction, length, length)
        draw_change = slope * direction.voltage[:, None] - np.einsum("bij,bj->bi", compliance, direction.y)
        moved_gradient = gradient + length * (curvature * direction.voltage + (slope * direction.y).sum(axis=1))
        point = problem.evaluate_point(moved, draw + length * draw_change, moved_gradient, softness)
        return np.hstack([point.stationarity, point.balance.ravel(), point.slack_residual, moved.s * moved.z - target])

    assert system.regularization == 0
    near, far = ((evaluate_residuals(step) - evaluate_residuals(-step)) / (2 * step) for step in (1e-5, 2e-5))
    derivative = (4 * near - far) / 3
    np.testing.assert_allclose(derivative, -evaluate_residuals(0), rtol=1e-6, atol=1e-6)


@pytest.fixture(params=["base", "bordered base"])
def point(request):
    problem = create_problem(request.param)
    return problem.evaluate_point(build_cold_start(problem))


def test_negative_voltage_curvature_is_regularized(point):
    system = NewtonSystem(point, curvature=np.full(BUS_COUNT, -1e5))
    assert 0.5 < system.regularization <= 2


def test_non_finite_matrix_raises_convergence_error(point):
    with pytest.raises(ConvergenceError, match="did not converge"):
        NewtonSystem(point, curvature=np.full(BUS_COUNT, np.nan))


def test_step_lengths_stop_at_the_fraction(point):
    iterate, direction = point.iterate, NewtonSystem(point).compute_direction(0.0)
    moved = take_step(iterate, direction, *compute_step_lengths(point.problem.runner, iterate, direction, 0.9))
    assert (moved.s / iterate.s).min() == pytest.approx(0.1)
    assert (moved.z / iterate.z).min() == pytest.approx(0.1)


@pytest.mark.parametrize("dual_step", [1.0, 2.0, 3.0, 5.0])
def test_refined_direction_is_finite_between_opposite_active_limits(dual_step):
    """No step relieves both angle limits of a branch, and their slacks are lost in rounding."""
    problem = MasterProblem(create_network())
    (angles, angle_rows), iterate = problem.constraints.get_family(AngleLimits), build_cold_start(problem)
    rows = angle_rows.start + np.flatnonzero(angles.terminal >> 1 == 0)
    iterate.s[rows], iterate.z[rows] = 1e-30, 1e6
    system = NewtonSystem(problem.evaluate_point(iterate))
    direction = MasterIterate(*map(np.zeros_like, (iterate.x, iterate.y, iterate.s, iterate.z)))
    direction.z[rows] = dual_step
    refined = refine_direction(system, direction, 0.0)
    assert np.isfinite(np.concatenate([refined.x, refined.y, refined.s, refined.z], axis=None)).all()
