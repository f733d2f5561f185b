"""A feeder with many loops, which is eliminated in minimum-fill order."""

import json

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.solver.feeder.model import elimination_order
from tdopf.solver.feeder.model.formulation import Formulation
from testbed.infeasible_grids import write_meshed_grid
from testbed.oracle.monolithic import resolve_forecast, solve_monolithic
from tests.support.meshes import create_mixed_mesh


def solve_for_objective(grid):
    return json.loads(solve_grid(grid, None, process_count=1)["summary.json"])["objective"]


@pytest.mark.parametrize("seed", range(3))
def test_optimum_matches_the_monolithic_one(tmp_path, seed):
    grid = create_mixed_mesh(tmp_path, seed)
    expected = solve_monolithic(*resolve_forecast(grid, None)).objective
    assert solve_for_objective(grid) == pytest.approx(expected, rel=1e-6)


@pytest.mark.parametrize("seed", range(3))
def test_regulators_inside_loops_give_the_optimum_of_the_tree_order(tmp_path, monkeypatch, seed):
    grid = create_mixed_mesh(tmp_path, seed, optimize_discrete_controls=True)
    objective = solve_for_objective(grid)
    monkeypatch.setattr(elimination_order, "_MAX_TREE_ORDER_LOOP_COUNT", np.inf)
    assert objective == pytest.approx(solve_for_objective(grid), rel=1e-6)


def test_borders_of_a_lattice_grow_slower_than_its_side(tmp_path):
    side_count = 16
    grid = read_grid_directory(write_meshed_grid(tmp_path, side_count, seed=0), process_count=1)
    carried_bus_counts = Formulation(grid.feeders[0]).compiled.network.clusters["carried_count"] / 3
    assert carried_bus_counts.mean() < side_count / 2
