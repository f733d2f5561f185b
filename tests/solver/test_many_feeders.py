"""Consecutive forecasts of 420 feeders, under the offers that make the problem degenerate or nonconvex."""

import json

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import SUMMARY_FILE, decode_table
from tdopf.local.solve import LocalSolver
from tdopf.synthetic.forecasts import ForecastSeries
from tdopf.synthetic.generate import generate_grid
from testbed.offers import OfferScenarios, append_offers, encode_forecast_table
from testbed.secondary_costs import set_secondary_cost_scale
from testbed.stored_energy import add_stored_energy


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    directory = tmp_path_factory.mktemp("grid")
    generate_grid(directory, bus_count=2100, feeder_count=420, node_range=(30, 120), forecast_count=0, seed=12)
    grid = read_grid_directory(directory, process_count=2)
    with LocalSolver(grid, process_count=2) as solver:
        dispatch_mw = decode_table(solver.solve_forecast(None)["generators.parquet"])["p_mw"].to_numpy()
    return grid, ForecastSeries(directory), OfferScenarios(grid.header.transmission, dispatch_mw, seed=12)


def solve_forecasts(workload, scenario, secondary_cost_scale, *, carries_energy=False):
    """Return the summaries of two consecutive forecasts, each of which has passed the release check."""
    grid, series, scenarios = workload
    summaries = []
    with LocalSolver(set_secondary_cost_scale(grid, secondary_cost_scale), process_count=2) as solver:
        for interval in range(2):
            table = append_offers(series.build_table(interval), scenarios.compute_offers(scenario, interval))
            data = encode_forecast_table(table)
            data = data if carries_energy else add_stored_energy(data, grid)
            files = solver.solve_forecast(parse_forecast(data, solver.index))
            summaries.append(json.loads(files[SUMMARY_FILE]))
    return summaries


@pytest.mark.parametrize("scenario", ["own", "zero", "negative", "tenth-at-cap"])
def test_forecasts_converge_from_a_cold_and_a_warm_start(workload, scenario):
    summaries = solve_forecasts(workload, scenario, 1.0)
    assert [summary["warm_started"] for summary in summaries] == [False, True]
    assert max(summary["master_iterations"] for summary in summaries) <= 80
    assert all(summary["kkt_residual"] <= summary["max_kkt_residual"] <= 1e-4 for summary in summaries)


def test_feeder_whose_controls_alternate_does_not_fail_the_warm_run(workload):
    assert solve_forecasts(workload, "negative", 1.0, carries_energy=True)[1]["warm_started"]


def test_secondary_costs_are_not_needed_to_converge(workload):
    assert [summary["secondary_cost"] for summary in solve_forecasts(workload, "zero", 0.0)] == [0.0, 0.0]


def test_idle_offer_at_the_price_cap_costs_few_iterations(workload):
    own, capped = (solve_forecasts(workload, scenario, 1.0)[0] for scenario in ("own", "one-at-cap"))
    assert capped["master_iterations"] <= 2 * own["master_iterations"]
