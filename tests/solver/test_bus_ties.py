"""A transmission branch of almost no impedance at its rating, where the limits of both ends are almost parallel."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.reader import read_matpower
from testbed.grids import write_grid_directory
from testbed.loads import scale_loads
from tests.solver.test_degraded_results import read_summary
from tests.solver.test_edge_of_feasibility import solve_verified_network
from tests.solver.test_excess_prices import solve_table
from tests.solver.test_verdicts import NETWORK_DIRECTORY
from tests.support.transmission_networks import create_network, update_rows

TIE_INDEX = 7


@pytest.mark.parametrize("scale", [0.95, 0.972, 1.0])
def test_network_with_a_bus_tie_is_solved_by_the_first_run(tmp_path, scale):
    grid = read_grid_directory(write_grid_directory(tmp_path, NETWORK_DIRECTORY / "bus_tie.m"), process_count=1)
    table = f"element,scale,p_mw,in_service\nbus.*,{scale},,\ngen.4,,0,\nbranch.7,,,false\ngen.2,,,false\n"
    assert len(read_summary(solve_table(grid, table))["solve_path"]) == 1


@pytest.mark.parametrize("reactance_pu", [1e-5, 3e-6, 1e-6, 1e-7, 1e-8])
def test_cost_with_a_bus_tie_is_the_extrapolated_cost_with_short_lines(reactance_pu):
    network = scale_loads(read_matpower(NETWORK_DIRECTORY / "bus_tie.m"), 0.972)
    network = replace(network, generators=replace(network.generators, in_service=np.array([True, False, True, False])))
    rows = np.arange(len(network.branches.in_service))

    def compute_cost(tie_reactance_pu):
        reactances = np.where(rows == TIE_INDEX, tie_reactance_pu, network.branches.reactance_pu)
        branches = replace(network.branches, reactance_pu=reactances, in_service=rows != 6)
        result = solve_verified_network(replace(network, branches=branches))
        assert len(result.statistics.solve_path) == 1
        return result.statistics.objective

    line_reactances_pu = [1e-4, 2e-4, 3e-4]
    cost_polynomial = np.polyfit(line_reactances_pu, list(map(compute_cost, line_reactances_pu)), 2)
    assert compute_cost(reactance_pu) == pytest.approx(np.polyval(cost_polynomial, reactance_pu), rel=1e-6)


@pytest.mark.parametrize("reactance_pu", [1e-7, 1e-8, 1e-9])
@pytest.mark.parametrize("index", range(8))
def test_rated_branch_of_almost_no_impedance_has_a_result(index, reactance_pu):
    values = {"reactance_pu": reactance_pu, "resistance_pu": 0, "charging_pu": 0}
    solve_verified_network(update_rows(create_network(), "branches", index, **values))
