"""The warm run of a large secured plan, forced on small networks."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.security import SecurityPolicy
from tdopf.model.transmission import CostCurves
from tdopf.solver.interface import SolveError
from tdopf.solver.plan import homotopy
from tdopf.solver.plan.security import _mark_complete_intervals
from tdopf.solver.plan.solve import solve_plan
from tdopf.solver.transmission.newton import NewtonSystem
from testbed.security import NetworkScreening
from tests.solver.plan.test_plan_runs import create_two_line_horizon
from tests.support.horizons import LOAD_SCALES, add_battery, create_horizon, solve_binding_case, update_interval
from tests.support.plan_faults import LARGE_PLAN_OPTIONS
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network


def create_scaled_horizon(load_scale, network=None):
    return add_battery(create_horizon(network or create_network(), load_scale * np.array(LOAD_SCALES)))


def solve_large_plan(horizon, previous=None, policy=None, **options):
    """Without ``policy`` there are no outages, so the problem is that of a plan without security."""
    first = horizon.networks[0]
    policy = policy or SecurityPolicy(
        is_branch_selected=np.zeros_like(first.branches.in_service),
        is_generator_selected=np.zeros_like(first.generators.in_service),
    )
    tasks = [NetworkScreening(each, policy) for each in horizon.networks]
    return solve_plan(horizon, previous and previous.warm_start, security=tasks, options=LARGE_PLAN_OPTIONS, **options)


def list_stages(plan):
    return [stage.rpartition(":")[0] for stage in plan.solve_path]


@pytest.mark.parametrize("variant", ["base", "all_generator_features", "dc_lines", "reserves", "polygons"])
@pytest.mark.parametrize("load_scale", [0.9, 1.001, 1.05])
def test_warm_run_has_the_cost_and_the_terms_of_the_exact_plan(variant, load_scale):
    network = NETWORK_VARIANTS[variant](create_network())
    horizon = create_scaled_horizon(load_scale, network)
    plan, expected = (
        solve_large_plan(horizon, solve_large_plan(create_scaled_horizon(1.0, network))),
        solve_plan(horizon),
    )
    assert list_stages(plan) == ["plan_warm:converged"]
    assert plan.cost == pytest.approx(expected.cost, rel=2e-4)
    outputs_mw = [solve_binding_case(horizon, each.transfer).generator_p_mw for each in (plan, expected)]
    np.testing.assert_allclose(*outputs_mw, atol=0.01 * horizon.networks[0].buses.load_mw.sum() + 0.5)


def test_first_barrier_follows_the_change_of_the_data():
    previous, barriers = solve_plan(create_scaled_horizon(1.0)), []
    for load_scale in (1.0, 1.002, 1.05):
        solve_large_plan(create_scaled_horizon(load_scale), previous, observe_iteration=(reports := []).append)
        barriers.append(reports[0].barrier)
    assert 3 * barriers[0] < barriers[1] < barriers[2] / 3


@pytest.mark.parametrize("load_scales", [(1.3, 1.6), (1.6, 1.3)], ids=["begins", "ends"])
def test_shortage_needs_no_cold_run(load_scales):
    previous, horizon = solve_large_plan(create_scaled_horizon(load_scales[0])), create_scaled_horizon(load_scales[1])
    plan, expected = solve_large_plan(horizon, previous), solve_plan(horizon)
    assert list_stages(plan) == ["plan_warm:converged"]
    assert (previous.unserved_mw.sum() > 1) != (expected.unserved_mw.sum() > 1)
    np.testing.assert_allclose(plan.unserved_mw, expected.unserved_mw, atol=0.05)


def test_distant_warm_start_is_rejected():
    plan = solve_large_plan(create_scaled_horizon(1.0), solve_large_plan(create_scaled_horizon(3.0)))
    assert list_stages(plan)[:2] == ["plan_warm:rejected", "plan_cold:converged"]


def test_run_that_needs_an_inertia_correction_factors_once_per_iteration(monkeypatch):
    previous, factor_matrix, multiples = solve_plan(create_scaled_horizon(1.0)), NewtonSystem._factor_matrix, []

    def factor_nonconvex_matrix(system, regularization):
        multiples.append(regularization)
        return factor_matrix(system, regularization) and regularization >= 1

    monkeypatch.setattr(NewtonSystem, "_factor_matrix", factor_nonconvex_matrix)
    plan = solve_large_plan(create_scaled_horizon(1.01), previous)
    assert list_stages(plan) == ["plan_warm:converged"]
    assert multiples[0] == 0 and len(multiples) == plan.iteration_count + 1


def test_cold_plan_has_the_outage_rows_of_its_passes():
    horizon, policy = create_two_line_horizon()
    expected = solve_plan(horizon, security=[NetworkScreening(each, policy) for each in horizon.networks])
    plan = solve_large_plan(horizon, policy=policy)
    assert list_stages(plan) == ["plan_cold:converged", "plan_secured:converged", "plan_refitted:converged"]
    np.testing.assert_allclose(plan.generator_p_mw[:, 1], expected.generator_p_mw[:, 1], atol=0.5)


def test_failed_warm_run_is_followed_by_a_cold_one(monkeypatch):
    horizon, previous = create_scaled_horizon(1.05), solve_large_plan(create_scaled_horizon(1.0))
    monkeypatch.setattr(homotopy, "_ITERATION_LIMIT", 0)
    plan = solve_large_plan(horizon, previous)
    assert list_stages(plan) == ["plan_warm:failed", "plan_cold:converged", "plan_secured:failed"]
    assert plan.cost == pytest.approx(solve_plan(horizon).cost, rel=0.05)  # That of the coarse run.


def test_deadline_during_a_pass_keeps_the_plan_before_it():
    horizon, policy = create_two_line_horizon()
    cold_count = int(solve_large_plan(horizon, policy=policy).solve_path[0].rpartition(":")[2])

    def check_deadline(report):
        if report.iteration > cold_count:
            raise SolveError("late")

    plan = solve_large_plan(horizon, policy=policy, observe_iteration=check_deadline)
    assert list_stages(plan) == ["plan_cold:converged", "plan_secured:failed"]


def test_plan_with_outage_rows_keeps_the_last_reactive_power(monkeypatch):
    horizon, policy = create_two_line_horizon()
    previous = solve_large_plan(horizon, policy=policy)
    paid_q = CostCurves(np.outer(np.arange(5) == 1, [0.0, -1.0, 0.0]), np.empty(0, np.int32), np.empty(0), np.empty(0))
    networks = [replace(each, generators=replace(each.generators, reactive_cost=paid_q)) for each in horizon.networks]
    horizon = replace(horizon, networks=tuple(networks))
    damped = solve_large_plan(horizon, previous, policy)
    monkeypatch.setattr(homotopy, "_REACTIVE_CURVATURE", 0.0)
    free = solve_large_plan(horizon, previous, policy)
    assert damped.cost > free.cost + 1  # Only the free plan moves its Q far enough to earn that price.


@pytest.mark.parametrize(
    ("open_index", "expected", "expected_brief"), [(None, [1, 4], [1]), (1, [0, 1, 4], [0, 1]), (3, [1, 2, 4], [1, 4])]
)
def test_screening_before_publication_is_complete_once_per_topology(open_index, expected, expected_brief):
    horizon = create_horizon(create_network())
    for index in range(open_index or 5, 5):
        horizon = update_interval(horizon, index, "branches", 16, in_service=False)
    marks = [_mark_complete_intervals(horizon.networks, is_brief) for is_brief in (False, True)]
    assert [np.flatnonzero(each).tolist() for each in marks] == [expected, expected_brief]
