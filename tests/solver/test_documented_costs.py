"""A result is no dearer than the alternatives that its documented cost allows."""

import itertools
import json

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.model.element_index import index_grid
from tdopf.solver.master import holding
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.synthetic.feeder_plan import plan_feeders
from testbed.degraded_optimality import price_solution
from testbed.discrete_controls import enable_discrete_controls
from testbed.oracle.excesses import PricedLimits
from testbed.oracle.feeder import FeederModel
from testbed.oracle.local_minimum import decode_combined_solution
from testbed.oracle.monolithic import resolve_forecast
from testbed.random_grids import create_forecast, write_planned_grid
from testbed.secondary_costs import count_device_steps
from tests.solver.test_discrete_controls import compute_total_cost
from tests.solver.test_excess_prices import create_grid


def create_device_grid(directory, seed, **move_limits):
    """Return a grid of 30 buses and 20 feeders, whose taps and capacitors are optimized."""
    write_planned_grid(directory, plan_feeders(20, (30, 200), seed), 30, seed)
    return enable_discrete_controls(read_grid_directory(directory, process_count=1), **move_limits)


def compute_cost_with_excesses(grid, table):
    forecast = parse_forecast(table.encode(), index_grid(grid))
    files, (_, feeders, conditions) = solve_grid(grid, forecast, process_count=1), resolve_forecast(grid, forecast)
    pricing = PricedLimits(grid.header.settings.emergency_limits)
    models = [FeederModel(*pair, pricing=pricing) for pair in zip(feeders, conditions, strict=True)]
    return compute_total_cost(files) + price_solution(models, decode_combined_solution(grid, files))[1]


def test_der_does_not_run_if_the_overload_that_it_prevents_is_cheaper(tmp_path):
    grid = create_grid(tmp_path, ["New Generator.diesel bus1=town kv=12.47 kw=2000 pf=1"], overload_price_per_mvah=100)
    table = "feeder,element,rating_scale,cost_per_mwh\nf0,line.main,0.315,\nf0,generator.diesel,,{}\n"
    idle_cost = compute_cost_with_excesses(grid, table.format(1000))  # An idle DER's offer adds nothing.
    assert max(compute_cost_with_excesses(grid, table.format(offer)) for offer in (80, 90, 100, 110)) <= idle_cost + 0.1


def assert_moves_cost_no_more_than_holding(directory, seed, options):
    grid = create_device_grid(directory, seed)
    held_grid = enable_discrete_controls(grid, max_tap_moves=0, max_capacitor_moves=0)
    with LocalSolver(grid, 1, options=options) as solver, LocalSolver(held_grid, 1) as held_solver:
        solver.solve_forecast(create_forecast(directory, grid, 99))
        for index in range(100, 112):
            forecast, held_solver.initial_state = create_forecast(directory, grid, index), solver.initial_state
            cost, held_cost = (compute_total_cost(each.solve_forecast(forecast)) for each in (solver, held_solver))
            assert cost <= (1 + 1e-6) * held_cost


@pytest.mark.parametrize("seed", range(3))
def test_moves_of_many_feeders_never_cost_more_than_holding(tmp_path, seed):
    assert_moves_cost_no_more_than_holding(tmp_path, seed, DEFAULT_OPTIONS)


def test_no_device_moves_after_the_second_submission_of_a_forecast(tmp_path):
    for seed in (3, 6, 7):
        grid = create_device_grid(tmp_path / str(seed), seed, max_tap_moves=32, max_capacitor_moves=32)
        with LocalSolver(grid, 1) as solver:
            results = [solver.solve_forecast(None) for _ in range(5)]
        step_counts = [count_device_steps(grid, *pair) for pair in itertools.pairwise(results)]
        assert not any(step_counts[1:])


def test_comparison_with_holding_ends_early_with_the_same_result(tmp_path, monkeypatch):
    grid = create_device_grid(tmp_path, 0)
    abandoned = solve_grid(grid, None, process_count=1)
    monkeypatch.setattr(holding, "cannot_reach_cost", lambda *_, **__: False)
    completed = solve_grid(grid, None, process_count=1)
    assert abandoned["devices.parquet"] == completed["devices.parquet"]
    assert compute_total_cost(abandoned) == pytest.approx(compute_total_cost(completed), rel=1e-10)
    early_count, full_count = (json.loads(each["summary.json"])["master_iterations"] for each in (abandoned, completed))
    assert early_count < full_count
