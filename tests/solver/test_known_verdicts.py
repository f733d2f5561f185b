"""Open defects: feasible cases that are called infeasible, and verdicts that are missing or incomplete."""

import pytest

from tdopf.local.solve import solve_grid
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.solver.transmission_only import solve_transmission
from tests.solver.test_degraded_results import create_congested_grid, read_summary, set_limits
from tests.solver.test_excess_prices import create_grid, solve_table
from tests.solver.test_reactive_surplus import create_surplus_network, get_export_mw
from tests.support.known_failures import mark_known_failure
from tests.support.solving import update_conditions
from tests.support.transmission_networks import add_island, create_network, update_rows


@mark_known_failure("all three searches miss the feasible direction of the flow", InfeasibleError)
def test_every_surplus_that_needs_an_export_is_solved(tmp_path):
    for seed in (178, 3923, *range(40, 300)):
        network, flow_mw = create_surplus_network(tmp_path, seed)
        assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)


@mark_known_failure("the diagnosis treats emergency limits as hard limits", InfeasibleError)
def test_branch_that_a_feeder_can_relieve_beyond_its_emergency_limits_gives_a_degraded_result(tmp_path):
    """The rating admits the feeder's 3 MW of constant impedance at ``voltage_pu``, which the bus's limits allow."""
    for voltage_pu in (0.89, 0.88, 0.85):
        grid = create_congested_grid(tmp_path, 10 + 3 * voltage_pu**2, 3000)
        assert read_summary(solve_grid(grid, None, process_count=1))["emergency_feeder_count"] == 1


@mark_known_failure("a feeder without a power flow has no certificate", ConvergenceError)
def test_collapsed_feeder_is_the_cause(tmp_path):
    grid = create_grid(tmp_path, ["", "Edit Load.town vminpu=0 vlowpu=0"], load_mw=10)
    for scale in (20, 40, 100):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
        assert raised.value.violations.keys() == {"f1"}


@mark_known_failure("only the kind of limit with the larger penalty is listed")
def test_independent_voltage_and_current_violations_of_one_feeder_are_listed(tmp_path):
    """The bus allows at most 1.05 pu, and the house overloads its transformer at any voltage."""
    grid = set_limits(create_grid(tmp_path, ["Edit Load.house kw=48"]), None)
    with pytest.raises(InfeasibleError) as raised:
        solve_grid(update_conditions(grid, "f0", voltage_min_pu=1.06, voltage_max_pu=1.2), None, process_count=1)
    assert set(raised.value.violations["f0"].limit) == {b"voltage_min", b"current_max"}


@mark_known_failure("an imbalance below a tenth of the largest is not listed")
def test_deficit_in_each_island_is_listed():
    """The leaf bus of each island has one branch of 65 MVA."""
    network = update_rows(add_island(create_network()), "buses", [11, 23], load_mw=[400, 70])
    with pytest.raises(InfeasibleError) as raised:
        solve_transmission(network)
    assert {b"bus.112", b"bus.124"} <= set(raised.value.violations[""].element)
