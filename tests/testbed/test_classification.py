"""The verdicts of the optimality benchmarks."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from testbed.grids import write_grid_directory
from testbed.oracle.classification import Verdict, classify_solution
from testbed.oracle.local_minimum import decode_combined_solution
from testbed.oracle.monolithic import resolve_forecast

# Losses fall with the voltage. A load also falls below its vminpu, which is concave, and rises above its vmaxpu.
TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 230 1 1.1 0.97; 2 1 50 0 0 0 1 1 0 230 1 1.2 0.8];
mpc.gen = [1 0 0 500 -500 1 100 1 500 0];
mpc.branch = [1 2 0.02 0.02 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""
FEEDER = """New Circuit.f basekv=12.47 bus1=a MVAsc3=2000 MVAsc1=2000
New Load.a bus1=a kv=12.47 kw=2000 kvar=0 vminpu=0.98 vmaxpu=1.05
Set VoltageBases=[12.47]
CalcVoltageBases"""


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    directory = tmp_path_factory.mktemp("two_minima")
    (directory / "two_buses.m").write_text(TRANSMISSION)
    (directory / "f.dss").write_text(FEEDER)
    settings = {"voltage_min_pu": 0.8, "voltage_max_pu": 1.2, "secondary_cost_scale": 0}
    write_grid_directory(directory, "two_buses.m", [{"feeder": "f", "bus": 2, "model": "f.dss"}], **settings)
    return read_grid_directory(directory, process_count=1)


def classify_restricted_optimum(grid, voltage_min_pu, voltage_max_pu):
    """Solve with narrower limits at the generator's bus, and classify that result in the unrestricted problem."""
    network = grid.header.transmission
    lower, upper = network.buses.voltage_min_pu.copy(), network.buses.voltage_max_pu.copy()
    lower[0], upper[0] = voltage_min_pu, voltage_max_pu
    network = replace(network, buses=replace(network.buses, voltage_min_pu=lower, voltage_max_pu=upper))
    files = solve_grid(replace(grid, header=replace(grid.header, transmission=network)), None, process_count=1)
    objective, solution = json.loads(files["summary.json"])["objective"], decode_combined_solution(grid, files)
    problem = resolve_forecast(grid, None)
    return classify_solution(solution, problem, lambda result: objective / result.objective - 1, 1e-6).verdict


def test_minima_at_the_lowest_voltage_and_on_an_edge_are_distinguished(grid):
    verdicts = {classify_restricted_optimum(grid, *limits) for limits in ((0.97, 0.98), (1.02, 1.1))}
    assert verdicts in ({Verdict.SAME, Verdict.CHEAPER}, {Verdict.SAME, Verdict.DEARER})


@pytest.mark.parametrize("limits", [(0.971, 0.98), (1.02, 1.058), (1.061, 1.1)])
def test_point_near_a_minimum_is_not_one(grid, limits):
    assert classify_restricted_optimum(grid, *limits) == Verdict.NOT_MINIMAL
