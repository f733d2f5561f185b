"""The secondary costs: their value, their effect on the objective, and the setpoints under a repeated forecast."""

import json

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.model_blobs import compute_grid_digest
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.synthetic.generate import generate_grid
from testbed.grids import write_grid_directory
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.secondary_costs import measure_largest_move, set_secondary_cost_scale
from testbed.service import write_grid
from tests.support.initial_states import apply_initial_state

OFFERS = {"own": "", "zero": ",gen.*,,0\n", "equal": ",gen.*,,20\n"}


@pytest.fixture(scope="module")
def generated_grid(tmp_path_factory):
    directory = tmp_path_factory.mktemp("grid")
    generate_grid(directory, bus_count=60, feeder_count=10, node_range=(50, 150), forecast_count=0, seed=3)
    return read_grid_directory(directory, process_count=1)


def create_forecast(grid, load_scale, offers="own"):
    table = f"feeder,element,scale,cost_per_mwh\n,bus.*,{load_scale},\n*,load.*,{load_scale},\n{OFFERS[offers]}"
    return parse_forecast(table.encode(), index_grid(grid))


def read_summary(files):
    return json.loads(files["summary.json"])


@pytest.mark.parametrize("offers", OFFERS)
def test_repeated_forecast_settles_after_a_load_step(generated_grid, offers):
    grid = generated_grid
    with LocalSolver(grid, process_count=1) as solver:
        results = [solver.solve_forecast(create_forecast(grid, scale, offers)) for scale in (0.7, 0.85, 0.85, 0.85)]
    assert measure_largest_move(grid, results[0], results[1]) > 0.05
    assert measure_largest_move(grid, results[2], results[3]) < 1e-3


@pytest.mark.parametrize("offers", OFFERS)
def test_optimum_does_not_depend_on_the_warm_start(generated_grid, offers):
    grid = generated_grid
    with LocalSolver(grid, process_count=1) as solver:
        solver.solve_forecast(create_forecast(grid, 0.7, offers))
        initial_state = solver.initial_state
        warm = solver.solve_forecast(create_forecast(grid, 0.85, offers))
    cold = solve_grid(grid, create_forecast(grid, 0.85, offers), process_count=1, initial_state=initial_state)
    assert read_summary(warm)["warm_started"]
    assert measure_largest_move(grid, warm, cold) < 1e-3


def test_default_costs_raise_the_objective_by_less_than_the_documented_fraction(generated_grid):
    default, plain = (
        read_summary(solve_grid(grid, create_forecast(grid, 0.85), process_count=1))
        for grid in (generated_grid, set_secondary_cost_scale(generated_grid, 0))
    )
    assert plain["secondary_cost"] == 0 < default["secondary_cost"]
    assert 0 < default["objective"] / plain["objective"] - 1 < 1e-4


def test_total_cost_after_a_previous_result_matches_ipopt(generated_grid):
    grid = set_secondary_cost_scale(generated_grid, 30)
    forecast = create_forecast(grid, 0.85)
    with LocalSolver(grid, process_count=1) as solver:
        solver.solve_forecast(create_forecast(grid, 0.6))
        oracle = solve_monolithic_grid(grid, apply_initial_state(forecast, solver.index, solver.initial_state))
        summary = read_summary(solver.solve_forecast(forecast))
    without_origin = read_summary(solve_grid(grid, forecast, process_count=1))
    total = summary["objective"] + summary["secondary_cost"]
    assert total == pytest.approx(oracle.objective + oracle.secondary_cost, rel=2e-7)
    assert summary["secondary_cost"] == pytest.approx(oracle.secondary_cost, rel=1e-3)
    assert total > (1 + 2e-6) * (without_origin["objective"] + without_origin["secondary_cost"])


def test_release_check_recomputes_the_secondary_cost_from_the_initial_state(grid):
    forecast = create_forecast(grid, 0.9)
    with LocalSolver(grid, process_count=1) as solver:
        solver.solve_forecast(create_forecast(grid, 0.6))
        files = solver.solve_forecast(forecast)
    summary = read_summary(files)
    assert verify_result(grid, forecast, files).secondary_cost == pytest.approx(summary["secondary_cost"])

    wrong_summary = json.dumps(summary | {"secondary_cost": 1.001 * summary["secondary_cost"]}).encode()
    without_state = {name: data for name, data in files.items() if name != "initial_state.parquet"}
    with pytest.raises(InputError, match="the file is missing"):
        verify_result(grid, forecast, without_state)
    earlier_summary = {name: value for name, value in summary.items() if name != "initial_state_digest"}
    without_state["summary.json"] = json.dumps(earlier_summary).encode()
    zero_summary = json.dumps(summary | {"secondary_cost": 0.0}).encode()
    for changed in (files | {"summary.json": wrong_summary}, files | {"summary.json": zero_summary}):
        assert [each.limit for each in verify_result(grid, forecast, changed).violations] == ["secondary_cost"]
    limits = [each.limit for each in verify_result(grid, forecast, without_state).violations]
    assert sorted(set(limits)) == ["secondary_cost", "stored_kwh"]


def test_result_of_a_model_without_secondary_costs_passes_against_its_grid_directory(tmp_path):
    stored_model = read_grid_directory(write_grid(tmp_path, "upgraded", secondary_cost_scale=0), process_count=1)
    with LocalSolver(stored_model, process_count=1) as solver:
        files = solver.solve_forecast(
            create_forecast(stored_model, 0.9), model_digest=compute_grid_digest(stored_model)
        )
    grid = read_grid_directory(write_grid(tmp_path, "upgraded"), process_count=1)
    report = verify_result(grid, create_forecast(grid, 0.9), files)
    assert report.violations == ()
    assert read_summary(files)["secondary_cost"] == 0 < report.secondary_cost


@pytest.mark.parametrize("scale", [-1, float("nan"), float("inf"), "high"])
def test_invalid_scale_is_refused(tmp_path, scale):
    with pytest.raises(InputError, match="secondary_cost_scale"):
        read_grid_directory(write_grid_directory(tmp_path, secondary_cost_scale=scale))
