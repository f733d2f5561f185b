"""A feeder sheds a fraction of its own load at the price of lost load."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.serial_pool import SerialPool
from testbed.degraded_optimality import price_solution
from testbed.grids import FEEDER_FIXTURES
from testbed.oracle.excesses import PricedLimits
from testbed.oracle.feeder import FeederModel
from testbed.oracle.local_minimum import decode_combined_solution
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.stressed_feeders import EMERGENCY_LIMITS, create_stressed_case
from tests.solver.test_emergency_bounds import SHORTAGES, create_shared_bus_grid, solve_load
from tests.solver.test_excess_prices import read_rows
from tests.support.known_failures import mark_known_failure
from tests.support.solving import RecordingPool, select_feeder
from tests.support.transmission_networks import update_rows

POLICY = ShortagePolicy()
LARGE = {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01}
TINY = {"tiny": {"commands": "Edit Load.town kw=50 kvar=10", "ohms": 275}}  # It meets its limits at 1 pu.
WEAK = {"weak": {"commands": "Edit Load.town kw=300 kvar=50", "ohms": 90}, "large1": LARGE, "large2": LARGE}


def update_header(grid, network=None, **settings):
    header = grid.header
    settings = replace(header.settings, secondary_cost_scale=0.0, **settings)
    return replace(grid, header=replace(header, transmission=network or header.transmission, settings=settings))


def set_bus_load(grid, load_mw):
    return update_header(grid, update_rows(grid.header.transmission, "buses", 1, load_mw=load_mw))


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_feeder_that_is_the_only_load_is_served_partly_as_by_ipopt(grid, name):
    grid = select_feeder(grid, name)
    network = update_rows(grid.header.transmission, "buses", slice(None), load_mw=0.0, load_mvar=0.0, shunt_mw=0.0)
    # The loads' kinks give several local minima in the bus voltage.
    is_own_bus = network.buses.number == grid.feeders[0].bus_number
    network = update_rows(network, "buses", is_own_bus, voltage_min_pu=1.0, voltage_max_pu=1.0001)
    network = update_rows(network, "branches", slice(None), resistance_pu=0.0)
    network = update_rows(network, "generators", slice(None), p_min_mw=0.0)
    draw_mw = read_rows(solve_grid(update_header(grid, network), None, process_count=1), "boundaries.parquet")[0][
        "p_mw"
    ]
    conditions = grid.feeders[0].conditions
    capacity_mw = 0.6 * (draw_mw - conditions.der_p_max_kw.sum() / 1e3) if draw_mw > 0 else 0.0
    network = update_rows(
        network, "generators", slice(None), p_max_mw=max(capacity_mw, 0.0) / len(network.generators.p_max_mw)
    )
    grid = update_header(grid, network, shortage=POLICY)

    files, expected = solve_grid(grid, None, process_count=1), solve_monolithic_grid(grid)

    (row,), summary = read_rows(files, "shedding.parquet"), json.loads(files["summary.json"])
    assert 0.01 < row["fraction"] == pytest.approx(expected.feeders[0].shed_fraction, rel=1e-4)
    total = expected.objective + expected.penalty_cost
    assert summary["objective"] + summary["penalty_cost"] == pytest.approx(total, rel=1e-5)
    prices = [row["price_per_mwh"] for row in read_rows(files, "buses.parquet")]
    np.testing.assert_allclose(prices, expected.transmission.price_per_mwh, rtol=0.01)


@pytest.mark.parametrize(("feeders", "resistance_pu", "load_mw"), [(TINY, 0.08, 90), (WEAK, 0.0, 62)])
def test_shed_load_at_an_emergency_bound_is_that_of_ipopt(tmp_path, feeders, resistance_pu, load_mw):
    grid = set_bus_load(create_shared_bus_grid(tmp_path, feeders, resistance_pu, **SHORTAGES[1]), load_mw)
    files, limits = solve_grid(grid, None, process_count=1), PricedLimits(grid.header.settings.emergency_limits)
    models = [FeederModel(feeder, feeder.conditions, pricing=limits) for feeder in grid.feeders]

    expected = solve_monolithic_grid(grid, pricings=price_solution(models, decode_combined_solution(grid, files))[0])

    (row,) = read_rows(files, "shedding.parquet")
    index = grid.header.feeder_names.index(row["feeder"])
    assert 0.01 < row["fraction"] == pytest.approx(expected.feeders[index].shed_fraction, rel=0.01)
    assert json.loads(files["summary.json"])["objective"] == pytest.approx(expected.objective, rel=1e-4)


def test_feeder_beyond_a_hard_limit_sheds_its_own_load(grid):
    grid = select_feeder(grid, "passive")
    feeder = replace(grid.feeders[0], conditions=replace(grid.feeders[0].conditions, ampacity_scale=0.1))
    grid = update_header(replace(grid, feeders=(feeder,)), shortage=POLICY)
    (row,) = read_rows(solve_grid(grid, None, process_count=1), "shedding.parquet")
    assert row["cause"] == "feeder_limits"
    assert row["fraction"] == pytest.approx(solve_monolithic_grid(grid).feeders[0].shed_fraction, rel=1e-4)


def test_policy_does_not_change_an_ordinary_solve(grid):
    expected, files = (solve_grid(update_header(grid, shortage=each), None, process_count=1) for each in (None, POLICY))
    assert files["nodes.parquet"] == expected["nodes.parquet"]


def test_shedding_starts_continues_and_ends_from_warm_starts(tmp_path):
    with LocalSolver(create_shared_bus_grid(tmp_path, TINY, 0.08, **SHORTAGES[1]), 1) as solver:
        amounts_mw = [solve_load(solver, load_mw)[1] for load_mw in (40, 90, 91, 90, 40)]
    assert amounts_mw[0] == amounts_mw[4] == 0
    assert 0 < amounts_mw[1] == pytest.approx(amounts_mw[3], rel=1e-4) and amounts_mw[1] < amounts_mw[2] < 0.05


@pytest.mark.parametrize("seed", [4, 10, 12, 29, 50, 56, 3042])
def test_price_of_an_excess_buys_no_shedding(tmp_path, seed):
    """Each grid has ample generation, and shed load would cost less than the excess that it relieves."""
    case = create_stressed_case(seed)
    case.write_grid(tmp_path, is_short=False, emergency_limits=EMERGENCY_LIMITS, shortage={})
    assert not read_rows(
        solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1), "shedding.parquet"
    )


@mark_known_failure("the run without shedding fails, or costs more")
def test_feeder_at_an_emergency_limit_sheds_nothing_for_the_excess_of_a_neighbour(tmp_path):
    for seed in (40, 1032, 1044, 1093):
        case = create_stressed_case(seed)
        directory = case.write_grid(
            tmp_path / str(seed), is_short=False, emergency_limits=EMERGENCY_LIMITS, shortage={}
        )
        files = solve_grid(read_grid_directory(directory, process_count=1), None, process_count=1)
        assert not read_rows(files, "shedding.parquet")


def test_bus_price_that_a_feeder_sets_by_its_excess_does_not_make_it_shed(tmp_path):
    create_stressed_case(1032).write_grid(tmp_path, is_short=False, emergency_limits=EMERGENCY_LIMITS, shortage={})
    files = solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)
    assert "f1" not in {row["feeder"] for row in read_rows(files, "shedding.parquet")}


@pytest.mark.parametrize(("feeders", "resistance_pu", "load_mw"), [(TINY, 0.08, 90), (WEAK, 0.0, 62)])
def test_checkpoint_of_a_shedding_feeder_gives_identical_replies(tmp_path, feeders, resistance_pu, load_mw):
    """A new solver also repeats its standalone solves, which must leave the command's iterate intact."""
    grid = set_bus_load(create_shared_bus_grid(tmp_path, feeders, resistance_pu), load_mw)

    def create_solvers():
        solvers = [FeederSolver(feeder) for feeder in grid.feeders]
        for solver, feeder in zip(solvers, grid.feeders, strict=True):
            solver.begin_case(feeder.conditions, None, grid.header.settings.emergency_limits, POLICY)
        return solvers

    pool, solvers = RecordingPool(grid), create_solvers()
    pool.solvers = create_solvers()
    assert pool.solve_grid(has_priced_limits=True, shortage=POLICY).penalty > 0
    for command, rows, expected in pool.exchanges:
        np.testing.assert_array_equal(SerialPool(solvers).exchange(command, rows), expected, str(command))
        states, solvers = [solver.export_state() for solver in solvers], create_solvers()
        for solver, state in zip(solvers, states, strict=True):
            solver.import_state(state)


def test_standalone_solve_preserves_the_iterate(tmp_path):
    grid = create_shared_bus_grid(tmp_path, {"weak": WEAK["weak"]})
    pool = RecordingPool(grid)
    (solver,) = pool.solvers
    solver.begin_case(grid.feeders[0].conditions, None, grid.header.settings.emergency_limits)
    pool.solve_grid(has_priced_limits=True)
    subproblem = solver._load_state()
    expected = subproblem.export_iterate()
    assert solver._bounds._solve_standalone(0.97)
    np.testing.assert_array_equal(subproblem.export_iterate(), expected)
