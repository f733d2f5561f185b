"""The cause that a solved result gives for each shed load."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.forecast import create_empty_forecast
from tdopf.model.grid import Grid, GridHeader, GridSettings
from tdopf.model.ramps import apply_ramp_limits
from tdopf.model.transmission import find_bus_indices
from tdopf.results.derived_files import derive_file
from tdopf.results.price_components import compute_branch_prices
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission
from tests.solver.test_shortages import OVERLOADS, SHEDDING, SHORTAGES, create_variant, limit_leaf_branch
from tests.support.solved_grid import copy_solved_grid
from tests.support.transmission_networks import (
    LEAF_BRANCH,
    LEAF_BUS,
    create_network,
    supply_leaf_by_dc_line,
    update_rows,
)
from tests.support.two_bus_grid import read_two_bus_grid, solve_rows


def create_grid(network, policy=SHEDDING, **settings):
    return Grid(GridHeader("test", GridSettings(shortage=policy, **settings), network, (), ()), ())


def solve_shortage(grid, forecast=None):
    files = solve_grid(grid, forecast, process_count=1)
    assert verify_result(grid, forecast, files).violations == ()
    return files


def get_causes(files):
    shedding = decode_table(files["shedding.parquet"]).to_pydict()
    assert json.loads(files["summary.json"])["unserved_mw_by_cause"].keys() == set(shedding["cause"])
    return dict(zip(shedding["bus"], shedding["cause"], strict=True))


def raise_offers():
    network = SHORTAGES["capacity"]()
    return update_rows(network, "generators", 0, p_max_mw=300.0, cost_polynomial=[0.0, 20_000.0, 0.0])


def limit_leaf_angle():
    return update_rows(create_network(), "branches", LEAF_BRANCH, angle_min_deg=-0.4, angle_max_deg=0.4)


def limit_leaf_dc_line():
    return update_rows(supply_leaf_by_dc_line(create_network()), "buses", LEAF_BUS, load_mw=150.0, load_mvar=0.0)


def trap_generator():
    """A few MW behind a full branch do not turn a lack of capacity into congestion."""
    network = update_rows(
        limit_leaf_branch(SHORTAGES["capacity"](), 10.0), "buses", LEAF_BUS, load_mw=0.0, load_mvar=0.0
    )
    return update_rows(network, "generators", 4, bus_index=LEAF_BUS, p_min_mw=0.0, p_max_mw=20.0)


@pytest.mark.parametrize(
    ("create_shortage", "cause"),
    [
        *((SHORTAGES[name], "capacity") for name in ("capacity", "island", "piecewise_costs", "dc_lines")),
        *((SHORTAGES[name], "congestion") for name in ("congestion", "load_pocket", "current_limits")),
        *((SHORTAGES[name], "voltage") for name in ("reactive_deficit", "voltage_collapse")),
        (trap_generator, "capacity"),
        (raise_offers, "offers"),
        (limit_leaf_angle, "congestion"),
        (limit_leaf_dc_line, "congestion"),
    ],
)
def test_cause_is_the_limit_that_was_tightened(create_shortage, cause):
    assert set(get_causes(solve_shortage(create_grid(create_shortage()))).values()) == {cause}


def test_two_load_pockets_have_their_own_causes():
    network = update_rows(SHORTAGES["voltage_collapse"](), "branches", [7, 8], rating_mva=10.0)  # Those of bus 108.
    causes = get_causes(solve_shortage(create_grid(network)))
    assert (causes[108], causes[112]) == ("congestion", "voltage")


def test_ramp_limits_are_the_cause_if_they_withhold_the_capacity():
    grid = create_grid(create_variant(), generator_ramp_mw=np.full(5, 10.0))
    forecast = apply_ramp_limits(create_empty_forecast(grid.header), grid.header, np.full(5, 50.0))
    assert set(get_causes(solve_shortage(grid, forecast)).values()) == {"ramp_limits"}


@pytest.mark.parametrize("create_shortage", [SHORTAGES["congestion"], limit_leaf_angle])
def test_branch_limits_explain_the_prices_where_no_other_limit_binds(create_shortage):
    network = update_rows(create_shortage(), "branches", slice(None), resistance_pu=0.0)
    network = update_rows(network, "buses", slice(None), shunt_mw=0.0, voltage_min_pu=0.5, voltage_max_pu=1.2)
    network = update_rows(network, "buses", network.generators.bus_index, voltage_max_pu=1.0)
    solution = solve_transmission(network, shortage=SHEDDING).solution
    check_transmission(findings := Findings(None), network, solution, np.empty(0, int))
    per_mwh, _ = compute_branch_prices(network, solution, findings.get_binding_limits())
    assert np.ptp(per_mwh) > 5000
    assert per_mwh == pytest.approx(solution.price_per_mwh - solution.price_per_mwh[0], abs=1.0)


def test_overloaded_branch_has_its_price_as_shadow_price():
    network = limit_leaf_branch(create_network(), 0.95 * create_network().buses.load_mw[LEAF_BUS])
    grid = create_grid(network, OVERLOADS)
    files = solve_shortage(grid)
    summary = json.loads(files["summary.json"])
    assert (summary["degraded"], summary["unserved_mw"], summary["overloaded_branch_count"]) == (True, 0, 1)
    branch = decode_table(derive_file("branches.parquet", grid.header, network, files)).to_pylist()[LEAF_BRANCH]
    assert branch["loading"] > 1 and branch["shadow_price"] == pytest.approx(5000, rel=1e-4)
    assert summary["penalty_cost"] == pytest.approx(5000 * (branch["loading"] - 1) * branch["rating_mva"])


def test_feeder_that_sheds_at_a_cheap_bus_has_its_own_limits_as_the_cause():
    """The amounts are Ipopt's. The prices are those of a solve that has the feeders' draws as fixed loads."""
    solved = copy_solved_grid(has_shortage=True)
    header, solution = solved.grid.header, solved.transmission
    feeder_bus, buses = (
        find_bus_indices(header.transmission.buses, header.feeder_bus_numbers),
        header.transmission.buses,
    )
    draw_mw, draw_mvar = (
        np.bincount(feeder_bus, each, 4) for each in (solution.boundary_p_mw, solution.boundary_q_mvar)
    )
    network = update_rows(
        header.transmission,
        "buses",
        slice(None),
        load_mw=buses.load_mw + draw_mw,
        load_mvar=buses.load_mvar + draw_mvar,
    )
    solved.transmission = replace(solution, prices=solve_transmission(network, shortage=OVERLOADS).solution.prices)
    shedding = decode_table(solved.assemble_files()["shedding.parquet"]).to_pydict()
    causes = dict(zip(shedding["feeder"], shedding["cause"], strict=True))
    assert (causes["passive"], causes["loops"], causes[None]) == ("feeder_limits", "congestion", "congestion")


@pytest.mark.parametrize("limits", ["60 0 0 0 0 1 -360 360", "0 0 0 0 0 1 -1.7 1.7"], ids=["ratings", "angles"])
def test_equal_parallel_branches_are_congested(tmp_path, limits):
    fields = f"mpc.gen(3, 8) = 0; mpc.branch = [1 2 0 0.05 0 {limits}; 1 2 0 0.05 0 {limits}];"
    assert get_causes(solve_rows(read_two_bus_grid(tmp_path, fields, shortage={}))) == {2: "congestion"}


def test_load_that_is_shed_to_hold_reserve_lacks_capacity(tmp_path):
    fields = "mpc.gen(3, 8) = 0; mpc.reserves.zones = [1 1 0]; mpc.reserves.req = 80; mpc.reserves.cost = [0; 0];"
    grid = read_two_bus_grid(tmp_path, fields, shortage={"lost_load_price_per_mwh": 800})
    assert get_causes(solve_rows(grid)) == {2: "capacity"}
