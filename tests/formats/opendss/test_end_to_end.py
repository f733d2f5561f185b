"""Grid files in, optimal setpoints out, and the same power flow when the engine replays them."""

import json
import shutil

import pytest

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import solve_grid
from testbed.grids import (
    FIXTURE_DIRECTORY,
    SMALL_GRID_DIRECTORY,
    read_itd_cases,
    write_grid_directory,
    write_itd_grid,
    write_public_grid,
)
from testbed.public_data import requires_public_data
from tests.support.opendss import write_model
from tests.support.replay import assert_replay_agrees


def solve_and_replay(grid_directory, forecast_path=None):
    grid = read_grid_directory(grid_directory, process_count=2)
    forecast = forecast_path and read_forecast(forecast_path, grid)
    files = solve_grid(grid, forecast, model_digest="", forecast_digest="", process_count=1)
    assert_replay_agrees(grid_directory, grid, files, forecast)
    return grid, files


def test_fixture_grid_with_a_forecast_replays_in_the_engine(tmp_path):
    forecast_path = tmp_path / "forecast.csv"
    forecast_path.write_text("feeder,element,scale,p_mw\n*,load.*,1.1,\n*,pvsystem.*,0.6,\nradial,load.c,,0.2\n")
    solve_and_replay(SMALL_GRID_DIRECTORY, forecast_path)


def test_optimized_taps_and_capacitors_replay_in_the_engine(tmp_path):
    grid_directory = shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "fixtures") / SMALL_GRID_DIRECTORY.name
    with (grid_directory / "grid.toml").open("a") as file:
        file.write("optimize_discrete_controls = true\n")
    grid, files = solve_and_replay(grid_directory)
    feeder = grid.feeders[grid.header.feeder_names.index("regulators")]
    assert decode_feeder_solution(feeder, files).device_setting != pytest.approx(feeder.conditions.device_setting)


def test_fixed_q_loads_below_vlow_with_a_load_multiplier_replay_in_the_engine(tmp_path):
    loads = "".join(f"New Load.m{model} bus1=a kv=30 kw=900 kvar=400 model={model}\n" for model in (6, 7))
    row = {"feeder": "f", "bus": 2, "model": write_model(tmp_path, f"{loads}Set LoadMult=0.6")}
    solve_and_replay(write_grid_directory(tmp_path / "grid", feeder_rows=[row]))


@requires_public_data
def test_public_feeders_replay_in_the_engine(tmp_path):
    solve_and_replay(write_public_grid(tmp_path))


@requires_public_data
@pytest.mark.parametrize("case", read_itd_cases(), ids=lambda case: case.name)
def test_itd_case_reaches_the_published_optimum(tmp_path, case):
    _, files = solve_and_replay(write_itd_grid(case, tmp_path))
    assert json.loads(files[SUMMARY_FILE])["objective"] == pytest.approx(case.objective, abs=case.tolerance)
