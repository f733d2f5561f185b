"""A feeder sheds a fraction of its own load at the price of lost load."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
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


@pytest.mark.parametrize("seed", [4, 10, 12, 29, 40, 50, 56, 78, 188, 1031, 1093, 3042])
def test_price_of_an_excess_buys_no_shedding(tmp_path, seed):
    """Each grid has ample generation, and shed load would cost less than the excess that it relieves."""
    case = create_stressed_case(seed)
    case.write_grid(tmp_path, is_short=False, emergency_limits=EMERGENCY_LIMITS, shortage={})
    assert not read_rows(
        solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1), "shedding.parquet"
    )


def solve_ample_case(directory, seed, **settings):
    """Return the cost with its penalties, and the shed MW."""
    create_stressed_case(seed).write_grid(directory, is_short=False, emergency_limits=EMERGENCY_LIMITS, **settings)
    files = solve_grid(read_grid_directory(directory, process_count=1), None, process_count=1)
    summary = json.loads(files["summary.json"])
    return summary["objective"] + (summary["penalty_cost"] or 0), summary["unserved_mw"]


@pytest.mark.parametrize(
    "seed", [1044, pytest.param(1032, marks=mark_known_failure("the run without shedding has a dearer tap position"))]
)
def test_load_is_shed_without_a_shortage_only_if_that_saves_money(tmp_path, seed):
    cost, shed_mw = solve_ample_case(tmp_path / "priced", seed, shortage={})
    assert not shed_mw or cost < solve_ample_case(tmp_path / "plain", seed)[0]
    assert shed_mw < 0.001  # At seed 1044, 0.2 kW cost 2 $/h, and permit a bus voltage that saves 14 $/h of generation.


def test_feeder_with_an_unavoidable_undervoltage_sheds_if_it_is_the_only_load(tmp_path):
    """The feeder of 53 kW meets its limit only above 1 pu, and the generator has 51 kW."""
    create_stressed_case(142).write_grid(tmp_path, is_short=True, emergency_limits=EMERGENCY_LIMITS, shortage={})
    files = solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)
    (row,) = read_rows(files, "shedding.parquet")
    assert row["feeder"] == "f0" and 0.001 < row["p_mw"] < 0.02


def test_cold_solve_of_a_shortage_does_not_depend_on_earlier_solves(tmp_path):
    grid = create_shared_bus_grid(tmp_path, WEAK, **SHORTAGES[1])
    with LocalSolver(grid, 1) as solver:
        expected = solve_load(solver, 65)[0]
        solve_load(solver, 20)
        solver.warm_start = solver.initial_state = None
        files, shed_mw = solve_load(solver, 65)
    assert shed_mw > 0 and files["nodes.parquet"] == expected["nodes.parquet"]


def test_further_load_of_a_partly_shed_feeder_costs_the_price_of_lost_load(tmp_path):
    """The bus's price is that of an injection there, so it differs by the feeder's losses and its loads' voltage."""
    feeders = {"lossy": {"commands": "Edit Load.town kw=6000 kvar=1000 model=1 vminpu=0.6 vmaxpu=1.3", "ohms": 0.8}}
    costs = []
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, **SHORTAGES[1]), 1) as solver:
        for scale in (1.0, 1.01):
            table = f"feeder,element,scale\nlossy,load.*,{scale}\n,bus.2,0\n,gen.1,0.05\n"
            files = solver.solve_forecast(parse_forecast(table.encode(), solver.index))
            summary = json.loads(files["summary.json"])
            costs.append(summary["objective"] + summary["penalty_cost"])
    assert read_rows(files, "buses.parquet")[1]["price_per_mwh"] < 0.97 * POLICY.lost_load_price_per_mwh
    assert (costs[1] - costs[0]) / 0.06 == pytest.approx(POLICY.lost_load_price_per_mwh, rel=1e-3)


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
