"""The amounts that feeders shed, with a free bus voltage or a tap."""

import json

import pytest

from tdopf.local.solve import LocalSolver, solve_grid
from testbed.grids import FEEDER_FIXTURES
from testbed.oracle.monolithic import solve_monolithic_grid
from tests.solver.test_emergency_bounds import CAPACITY_MW, FIXED_BUS, PUMP, REGULATOR, create_grid, solve_load
from tests.solver.test_excess_prices import read_rows
from tests.solver.test_feeder_shedding import POLICY, update_header
from tests.support.solving import select_feeder
from tests.support.transmission_networks import update_rows

VOLTAGE_RADIUS_PU = 0.002


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_shedding_at_a_free_bus_voltage_is_a_local_minimum(grid, name):
    """Ipopt solves near the result's bus voltage, because ``neutrals`` has a 4% cheaper minimum at 0.94 pu."""
    grid = select_feeder(grid, name)
    network = update_rows(grid.header.transmission, "buses", ..., load_mw=0.0, load_mvar=0.0, shunt_mw=0.0)
    network = update_rows(update_rows(network, "branches", ..., resistance_pu=0.0), "generators", ..., p_min_mw=0.0)
    (boundary,) = read_rows(solve_grid(update_header(grid, network), None, process_count=1), "boundaries.parquet")
    capacity_mw = max(0.6 * (boundary["p_mw"] - grid.feeders[0].conditions.der_p_max_kw.sum() / 1e3), 0.0)
    network = update_rows(network, "generators", ..., p_max_mw=capacity_mw / len(network.generators.p_max_mw))

    files = solve_grid(update_header(grid, network, shortage=POLICY), None, process_count=1)

    (boundary,), summary = read_rows(files, "boundaries.parquet"), json.loads(files["summary.json"])
    is_own_bus = network.buses.number == grid.feeders[0].bus_number
    minimum_pu = max(network.buses.voltage_min_pu[is_own_bus].item(), boundary["vm_pu"] - VOLTAGE_RADIUS_PU)
    maximum_pu = min(network.buses.voltage_max_pu[is_own_bus].item(), boundary["vm_pu"] + VOLTAGE_RADIUS_PU)
    network = update_rows(network, "buses", is_own_bus, voltage_min_pu=minimum_pu, voltage_max_pu=maximum_pu)
    expected = solve_monolithic_grid(update_header(grid, network, shortage=POLICY))
    expected_cost = expected.objective + expected.penalty_cost
    assert summary["unserved_mw"] > 0
    assert summary["objective"] + summary["penalty_cost"] == pytest.approx(expected_cost, rel=1e-5)


@pytest.mark.parametrize("price", [10_000, 8_000, 12_000])
def test_feeder_with_a_tap_sheds_no_more_than_the_shortfall(tmp_path, price):
    """Holding the tap and shedding the shortfall at the bus is feasible."""
    commands = f"{REGULATOR}\nEdit Load.town bus1=top\n{PUMP}"
    for shortfall_mw in (0.3, 0.35, 0.4, 0.45, 0.5):
        grid = create_grid(tmp_path, FIXED_BUS, commands, amps=50, shortage={"lost_load_price_per_mwh": price})
        with LocalSolver(grid, 1) as solver:
            (boundary,) = read_rows(solve_load(solver, 50)[0], "boundaries.parquet")
            assert solve_load(solver, CAPACITY_MW - boundary["p_mw"] + shortfall_mw)[1] <= shortfall_mw + 1e-3
