"""Whole solves of the master: optima against Ipopt, warm starts and the diagnosis of infeasibility."""

import numpy as np
import pytest

from tdopf.solver.interface import InfeasibleError
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.start import build_cold_start, export_iterate, import_iterate
from tdopf.solver.transmission_only import solve_transmission
from testbed.oracle.monolithic import solve_monolithic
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
    expected = solve_monolithic(network)

    result = solve_transmission(network)

    assert result.statistics.master_iterations <= 25
    assert result.statistics.objective == pytest.approx(expected.objective, rel=1e-7)
    solution = result.solution
    np.testing.assert_allclose(solution.generator_p_mw, expected.transmission.generator_p_mw, atol=1e-3)
    has_load = network.buses.load_mw > 0  # An isolated bus has no unique voltage or price.
    for name in ("voltage_pu", "angle_deg", "price_per_mwh"):
        values, expected_values = getattr(solution, name), getattr(expected.transmission, name)
        np.testing.assert_allclose(values[has_load], expected_values[has_load], atol=1e-4, err_msg=name)


def test_single_bus_is_served_by_the_cheapest_generator():
    network = NETWORK_VARIANTS["one_bus"](create_network())
    demand_mw = network.buses.load_mw[0] + network.buses.shunt_mw[0] * 0.94**2
    assert solve_transmission(network).statistics.objective == pytest.approx(500 + 15 * demand_mw + 0.02 * demand_mw**2)


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS.keys() - {"one_bus", "two_islands"}))
def test_stored_iterate_starts_a_changed_network(variant, is_reversed):
    networks = [create_network(), NETWORK_VARIANTS[variant](create_network())]
    before, after = networks[::-1] if is_reversed else networks

    statistics = solve_transmission(after, solve_transmission(before).warm_start).statistics

    assert statistics.objective == pytest.approx(solve_transmission(after).statistics.objective, rel=1e-8)


def test_stored_iterate_is_restored_exactly_on_the_same_network_only():
    problem = MasterProblem(NETWORK_VARIANTS["outages"](create_network()))
    stored = export_iterate(problem, build_cold_start(problem, barrier=3.0))
    np.testing.assert_array_equal(export_iterate(problem, import_iterate(problem, stored, barrier=1.0)), stored)
    assert import_iterate(MasterProblem(add_island(create_network())), stored, barrier=1.0) is None


def test_narrow_voltage_bounds_cause_no_large_initial_flow():
    network = update_rows(create_network(), "buses", LEAF_BUS, voltage_min_pu=1.03, voltage_max_pu=1.04)
    problem = MasterProblem(update_rows(network, "branches", LEAF_BRANCH, resistance_pu=0, reactance_pu=1e-5))
    assert np.abs(problem.evaluate_point(build_cold_start(problem)).balance).max() < 2


def test_cold_start_covers_the_draw():
    network = create_network()
    start = build_cold_start(MasterProblem(network), 1.0, np.full((BUS_COUNT, 2), 0.1))
    assert start.generation[:, 0].sum() == pytest.approx(network.buses.load_mw.sum() / 100 + 0.1 * BUS_COUNT)


def diagnose_network(network):
    with pytest.raises(InfeasibleError) as raised:
        solve_transmission(network)
    return str(raised.value).removeprefix("infeasible: ").split("; ")


@pytest.mark.parametrize(
    ("limit", "expected"),
    [
        ({"rating_mva": 10}, "would have to be above the rating of 10 MVA"),
        ({"angle_max_deg": 0.1}, "degrees above the maximum of 0.1 degrees"),
        ({"angle_min_deg": 5}, "degrees below the minimum of 5 degrees"),
    ],
)
def test_soft_limits_name_the_violated_branch(limit, expected):
    network = update_rows(create_network(), "branches", LEAF_BRANCH, **limit)
    reasons = diagnose_network(network)
    assert any(reason.startswith("branch.1 (bus 106 to 112): ") and reason.endswith(expected) for reason in reasons)


def test_soft_balances_name_the_unsupplied_bus():
    network = update_rows(NETWORK_VARIANTS["isolated_bus"](create_network()), "buses", LEAF_BUS, load_mw=25)
    assert diagnose_network(network) == ["bus.112: active power balance has a deficit of 25 MW"]


def test_warm_start_is_discarded_when_its_rows_belong_to_other_buses():
    network = create_network()
    warm_start = solve_transmission(network).warm_start
    swapped = update_rows(network, "generators", [0, 2], bus_index=network.generators.bus_index[[2, 0]])
    assert solve_transmission(network, warm_start).statistics.warm_started
    assert not solve_transmission(swapped, warm_start).statistics.warm_started


def test_verdict_names_a_current_limit_in_mva_at_the_solved_voltage():
    network = NETWORK_VARIANTS["current_limits"](create_network())
    network = update_rows(network, "branches", LEAF_BRANCH, max_mva_per_pu=10.0)
    with pytest.raises(InfeasibleError, match=r"branch\.1 .* above the current limit of 10\.[3-6]\d* MVA") as error:
        solve_transmission(network)
    assert b"apparent_power_max" in error.value.violations[""].limit
