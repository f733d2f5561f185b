"""Whole solves of the master: optima against Ipopt, warm starts and the diagnosis of infeasibility."""

import numpy as np
import pytest

from tdopf.solver.complementarity import center_pairs
from tdopf.solver.transmission.opf import solve_opf
from tdopf.solver.transmission.problem import MasterProblem, Softness
from tdopf.solver.transmission.report import build_solution, describe_violations
from tdopf.solver.transmission.start import build_cold_start, export_iterate, import_iterate
from tests.support.monolithic import solve_monolithic
from tests.support.transmission_networks import (
    BUS_COUNT,
    LEAF_BRANCH,
    LEAF_BUS,
    NETWORK_VARIANTS,
    add_island,
    create_network,
    update_rows,
)


@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS.keys() - {"one_bus"}))
def test_optimum_matches_ipopt(variant):
    network = NETWORK_VARIANTS[variant](create_network())
    problem, expected = MasterProblem(network), solve_monolithic(network)

    result = solve_opf(problem)

    assert result.iteration_count <= 25
    assert result.point.cost == pytest.approx(expected.objective, rel=1e-7)
    solution = build_solution(problem, result.point.iterate, np.zeros(0), np.zeros(0))
    np.testing.assert_allclose(solution.generator_p_mw, expected.transmission.generator_p_mw, atol=1e-3)
    has_load = network.buses.load_mw > 0  # An isolated bus has no unique voltage or price.
    for name in ("voltage_pu", "angle_deg", "price_per_mwh"):
        values, expected_values = getattr(solution, name), getattr(expected.transmission, name)
        np.testing.assert_allclose(values[has_load], expected_values[has_load], atol=1e-4, err_msg=name)


def test_single_bus_is_served_by_the_cheapest_generator():
    network = NETWORK_VARIANTS["one_bus"](create_network())
    demand_mw = network.buses.load_mw[0] + network.buses.shunt_mw[0] * 0.94**2
    assert solve_opf(MasterProblem(network)).point.cost == pytest.approx(500 + 15 * demand_mw + 0.02 * demand_mw**2)


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS.keys() - {"one_bus", "two_islands"}))
def test_stored_iterate_starts_a_changed_network(variant, is_reversed):
    networks = [create_network(), NETWORK_VARIANTS[variant](create_network())]
    before, after = map(MasterProblem, networks[::-1] if is_reversed else networks)
    after.cost_scale = before.cost_scale

    start = import_iterate(after, export_iterate(before, solve_opf(before).point.iterate), barrier=0.1)
    center_pairs(start.s, start.z, 0.1, 1.0)

    assert solve_opf(after, start).point.cost == pytest.approx(solve_opf(after).point.cost, rel=1e-8)


def test_stored_optimum_of_the_same_network_needs_no_iteration():
    problem = MasterProblem(NETWORK_VARIANTS["outages"](create_network()))
    stored = export_iterate(problem, solve_opf(problem).point.iterate)
    assert solve_opf(problem, import_iterate(problem, stored, barrier=1.0)).iteration_count == 0
    assert import_iterate(MasterProblem(add_island(create_network())), stored, barrier=1.0) is None


def test_narrow_voltage_bounds_cause_no_large_initial_flow():
    network = update_rows(create_network(), "buses", LEAF_BUS, voltage_min_pu=1.03, voltage_max_pu=1.04)
    problem = MasterProblem(update_rows(network, "branches", LEAF_BRANCH, resistance_pu=0, reactance_pu=1e-5))
    assert np.abs(problem.evaluate_point(build_cold_start(problem)).balance).max() < 2


def test_cold_start_follows_draw_and_target_voltage():
    network = create_network()
    target_voltage = np.where(np.arange(BUS_COUNT) == 4, 1.04, np.nan)
    start = build_cold_start(MasterProblem(network), 1.0, np.full((BUS_COUNT, 2), 0.1), target_voltage)
    assert start.voltage[4] == pytest.approx(1.04, abs=0.01)
    assert start.generation[:, 0].sum() == pytest.approx(network.buses.load_mw.sum() / 100 + 0.1 * BUS_COUNT)


def diagnose_network(network, softness):
    return describe_violations(solve_opf(MasterProblem(network, cost_scale=0.0), softness=softness).point)


@pytest.mark.parametrize(
    ("limit", "expected"),
    [
        ({"rating_mva": 10}, "MVA above the rating of 10 MVA"),
        ({"angle_max_deg": 0.1}, "degrees above the maximum of 0.1 degrees"),
        ({"angle_min_deg": 5}, "degrees below the minimum of 5 degrees"),
    ],
)
def test_soft_limits_name_the_violated_branch(limit, expected):
    network = update_rows(create_network(), "branches", LEAF_BRANCH, **limit)
    largest_violation = diagnose_network(network, Softness(limits=1e-2))[0]
    assert largest_violation.startswith("branch.1 (bus 106 to 112): ")
    assert largest_violation.endswith(expected)


def test_soft_balances_name_the_unsupplied_bus():
    network = update_rows(NETWORK_VARIANTS["isolated_bus"](create_network()), "buses", LEAF_BUS, load_mw=25)
    assert diagnose_network(network, Softness(1e-2, 1e-2)) == ["bus.112: active power balance has a deficit of 25 MW"]


def test_feasible_network_has_no_violation():
    assert diagnose_network(create_network(), Softness(1e-2, 1e-2)) == []
