"""The Newton step, the warm starts, the failures and the N-1 rows of a plan."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.plan import PlanFailure
from tdopf.model.security import SecurityPolicy
from tdopf.model.transmission import CostCurves
from tdopf.solver.interface import SolveError
from tdopf.solver.master.barrier_update import relax_final_barrier
from tdopf.solver.plan import chain_elimination, solve
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.solve import PLAN_OPTIONS, solve_plan
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.start import build_cold_start
from testbed.security import NetworkScreening, solve_secured
from tests.support.horizons import (
    LOAD_SCALES,
    add_battery,
    create_horizon,
    create_one_bus_horizon,
    solve_binding_case,
    update_interval,
)
from tests.support.plan_faults import LARGE_PLAN_OPTIONS
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network, update_rows


@pytest.mark.parametrize("variant", ["base", "all_generator_features", "dc_lines", "reserves", "polygons"])
def test_direction_cancels_every_residual_to_first_order(variant, monkeypatch):
    monkeypatch.setattr(chain_elimination, "_ERROR_FRACTION", 0.0)  # The Krylov method then has its smallest tolerance.
    horizon, rng = add_battery(create_horizon(NETWORK_VARIANTS[variant](create_network()))), np.random.default_rng(0)
    problem = HorizonModel(horizon).build_problem(PLAN_OPTIONS)
    iterate = build_cold_start(problem)
    iterate.y[:] = rng.normal([50, 0], 0.1, iterate.y.shape)
    iterate.z[:] *= 1e-8 * rng.uniform(0.5, 2, len(iterate.z))
    iterate.s[:] *= 1e-9
    system = NewtonSystem(problem.evaluate_point(iterate))
    direction = system.compute_direction(1e-9)

    def evaluate_residuals(length):
        point = problem.evaluate_point(iterate.add_multiple(length, direction))
        return np.hstack([point.stationarity, point.balance.ravel(), point.slack_residual])

    assert system.regularization == 0
    derivative = (evaluate_residuals(1e-6) - evaluate_residuals(-1e-6)) / 2e-6
    np.testing.assert_allclose(derivative, -evaluate_residuals(0), rtol=1e-5, atol=1e-5)


def test_repeated_direction_needs_one_triangular_solve(monkeypatch):
    problem = HorizonModel(add_battery(create_horizon(create_network()))).build_problem(PLAN_OPTIONS)
    point, solves = problem.evaluate_point(build_cold_start(problem)), []
    solve_system = problem.linear_solver.solve_system
    monkeypatch.setattr(problem.linear_solver, "solve_system", lambda side: solves.append(side) or solve_system(side))
    monkeypatch.setattr(chain_elimination, "_ERROR_FRACTION", 0.0)
    system = NewtonSystem(point)
    first = system.compute_direction(0.1)
    assert len(solves) > 2
    solves.clear()
    second = NewtonSystem(point, replaced=system).compute_direction(0.1)
    assert len(solves) == 1
    np.testing.assert_allclose(second.x, first.x, atol=1e-5)


def test_plan_is_independent_of_the_thread_count(monkeypatch):
    horizon = add_battery(create_horizon(NETWORK_VARIANTS["reserves"](create_network())))
    expected = solve_plan(horizon)
    monkeypatch.setattr("tdopf.solver.transmission.problem._BUSES_PER_THREAD", 1)
    assert solve_plan(horizon).warm_start == expected.warm_start


def test_warm_start_gives_the_same_plan():
    previous = solve_plan(add_battery(create_horizon(create_network())))
    horizon = add_battery(create_horizon(create_network(), 1.01 * np.array(LOAD_SCALES)), stored_mwh=3.5)
    warm, cold = solve_plan(horizon, previous.warm_start), solve_plan(horizon)
    assert [stage.rpartition(":")[0] for stage in warm.solve_path] == ["plan_warm:converged"]
    assert warm.cost == pytest.approx(cold.cost, rel=2e-6)


def test_warm_start_of_another_network_is_rejected():
    previous = solve_plan(create_one_bus_horizon([100] * 5, [20]))
    plan = solve_plan(create_horizon(create_network()), previous.warm_start)
    assert [stage.rpartition(":")[0] for stage in plan.solve_path] == ["plan_warm:rejected", "plan_cold:converged"]


def test_later_surplus_is_priced():
    horizon = update_interval(create_one_bus_horizon([100] * 2, [20]), 1, "generators", 0, p_min_mw=150)
    plan = solve_plan(horizon)
    np.testing.assert_allclose(plan.imbalance_mva, [0, 50], atol=0.01)
    assert solve_plan(horizon, plan.warm_start).solve_path[0].startswith("plan_warm:converged")


def test_plan_that_does_not_converge_is_a_failure_within_its_budgets(monkeypatch):
    monkeypatch.setattr(solve, "_ELASTIC_ITERATION_BUDGET", 2)
    failure = solve_plan(create_horizon(create_network()), iteration_budget=3)
    assert isinstance(failure, PlanFailure)
    assert failure.reason.startswith("did not converge")
    assert failure.iteration_count <= 5


def test_observer_can_abandon_a_plan():
    def abandon_plan(report):
        if report.iteration == 3:
            raise TimeoutError

    with pytest.raises(TimeoutError):
        solve_plan(create_horizon(create_network()), observe_iteration=abandon_plan)


def test_deadline_during_a_search_keeps_the_converged_plan():
    horizon = create_one_bus_horizon([100] * 9, [20])
    paid_q = CostCurves(np.tile([0.0, -99.0, 0.0], (5, 1)), np.empty(0, np.int32), np.empty(0), np.empty(0))
    first, second, *others = horizon.networks
    second = replace(second, generators=replace(second.generators, reactive_cost=paid_q))
    horizon = replace(horizon, networks=(first, second, *others))
    expected = solve_plan(horizon)
    first_count = int(expected.solve_path[0].rpartition(":")[2])
    assert expected.solve_path[1].startswith("plan_search")

    def check_deadline(report):
        if report.iteration > first_count:
            raise SolveError("late")

    plan = solve_plan(horizon, observe_iteration=check_deadline)
    assert (plan.cost, plan.solve_path[1]) == (expected.cost, "plan_budget:failed:1")


def create_two_line_horizon():
    """Two parallel lines supply a load. After the loss of one, the other carries 80 MVA."""
    network = update_rows(create_network(), "buses", ..., in_service=np.arange(12) < 2, load_mw=0, load_mvar=0)
    network = update_rows(network, "buses", 1, load_mw=100)
    network = update_rows(network, "branches", ..., in_service=np.arange(17) >= 15, rating_mva=80)
    network = update_rows(
        network, "generators", ..., in_service=np.arange(5) < 2, bus_index=np.arange(5) % 2, p_min_mw=0
    )
    network = update_rows(network, "generators", 1, cost_polynomial=[0, 60, 0])
    horizon = create_horizon(network, (0.7, 0.75, 1.3), (np.inf, 80.0), [0.25] * 3)
    policy = SecurityPolicy(is_generator_selected=np.zeros(5, bool))
    return horizon, policy


def test_generator_starts_ramping_for_an_outage_that_binds_later():
    horizon, policy = create_two_line_horizon()
    tasks = [NetworkScreening(each, policy) for each in horizon.networks]
    needed_mw = solve_secured(horizon.networks[2], policy)[0].solution.generator_p_mw[1]
    assert needed_mw > 45
    assert solve_plan(horizon).generator_p_mw[0, 1] < 0.01

    plan = solve_plan(horizon, security=tasks)
    np.testing.assert_allclose(plan.generator_p_mw[:, 1], needed_mw - np.array([40, 20, 0]), atol=0.5)
    assert solve_binding_case(horizon, plan.transfer).generator_p_mw[1] == pytest.approx(needed_mw - 40, abs=0.5)
    warm = solve_plan(horizon, plan.warm_start, security=tasks)
    assert warm.solve_path[0].startswith("plan_warm:converged")
    np.testing.assert_allclose(warm.generator_p_mw, plan.generator_p_mw, atol=0.5)


@pytest.mark.parametrize("load_scale", [1.0, 3.0], ids=["ordinary", "shortage"])
def test_options_of_a_large_secured_run_give_the_same_plan(load_scale):
    horizon = add_battery(create_horizon(create_network(), load_scale * np.array(LOAD_SCALES)))
    # Without outages, the two plans solve the same problem.
    policy = SecurityPolicy(is_branch_selected=np.zeros(17, bool), is_generator_selected=np.zeros(5, bool))
    tasks, expected = [NetworkScreening(each, policy) for each in horizon.networks], solve_plan(horizon)
    cold = solve_plan(horizon, security=tasks, options=LARGE_PLAN_OPTIONS)
    warm = solve_plan(horizon, cold.warm_start, security=tasks, options=LARGE_PLAN_OPTIONS)
    assert (expected.unserved_mw.sum() > 1) == (load_scale > 1) and warm.refit_rows and cold.refit_rows
    assert [cold.cost, warm.cost] == pytest.approx([expected.cost] * 2, rel=1e-4)


def test_final_barrier_is_relaxed_only_in_a_long_run():
    options = replace(PLAN_OPTIONS, final_barrier_relaxation=(14, 2.0, 1e-5))
    barriers = [relax_final_barrier(1e-6, iteration, options) for iteration in (0, 14, 16, 599)]
    assert barriers == pytest.approx([1e-6, 1e-6, 4e-6, 1e-5])
    assert relax_final_barrier(1e-6, 599, PLAN_OPTIONS) == 1e-6
