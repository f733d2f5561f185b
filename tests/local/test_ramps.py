"""Ramp limits over time, from measured output, and as the reason of a failure."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.initial_state import read_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.files import INITIAL_STATE_FILE, SUMMARY_FILE, decode_table, read_result_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.master import run
from testbed.grids import write_grid_directory
from testbed.service import INFEASIBLE_FORECAST, encode_forecast, format_interval, run_tdopf


@pytest.fixture
def ramped_grid(grid):
    settings = replace(grid.header.settings, generator_ramp_mw=np.array([20.0, 2.0]), secondary_cost_scale=0.0)
    return replace(grid, header=replace(grid.header, settings=settings))


@pytest.fixture
def solver(ramped_grid):
    with LocalSolver(ramped_grid, process_count=1) as solver:
        yield solver


def solve_table(solver, table, interval_index):
    return solver.solve_forecast(parse_forecast(table, solver.index), forecast_time=format_interval(interval_index))


def get_output_mw(files):
    return decode_table(files["generators.parquet"])["p_mw"][1].as_py()


@pytest.mark.parametrize("interval_count", [0.8, 1, 3])
def test_ramp_scales_with_the_time_since_the_last_result(ramped_grid, solver, interval_count):
    first = solve_table(solver, encode_forecast(), 0)
    second = solve_table(solver, encode_forecast(0.88), interval_count)
    assert get_output_mw(second) - get_output_mw(first) == pytest.approx(-2 * interval_count, abs=1e-3)

    forecast = parse_forecast(encode_forecast(0.88), solver.index)
    assert verify_result(ramped_grid, forecast, second).passed
    repeated = solve_grid(ramped_grid, forecast, process_count=1, initial_state=second[INITIAL_STATE_FILE])
    assert get_output_mw(repeated) == pytest.approx(get_output_mw(second), abs=1e-3)


@pytest.mark.parametrize(("interval_count", "expected_stage"), [(1, "warm"), (100, "second_start")])
def test_second_start_needs_ramps_that_reach_a_distant_dispatch(solver, monkeypatch, interval_count, expected_stage):
    solve_table(solver, encode_forecast(), 0)
    monkeypatch.setattr(run, "has_new_negative_prices", lambda *_: True)
    summary = json.loads(solve_table(solver, encode_forecast(), interval_count)[SUMMARY_FILE])
    assert summary["solve_path"][-1].startswith(expected_stage)


@pytest.mark.parametrize("has_last_result", [False, True])
def test_measured_output_is_the_origin_for_one_interval(ramped_grid, solver, has_last_result):
    if has_last_result:
        solve_table(solver, encode_forecast(), -3)
    table = b"element,measured_p_mw\ngen.2,30\n"
    files = solve_table(solver, table, 0)
    assert get_output_mw(files) == pytest.approx(32, abs=1e-3)
    assert verify_result(ramped_grid, parse_forecast(table, solver.index), files).passed
    other = verify_result(ramped_grid, parse_forecast(table.replace(b"30", b"29"), solver.index), files)
    assert {(violation.element, violation.limit) for violation in other.violations} == {("gen.2", "p_max")}


@pytest.mark.parametrize(
    ("table", "blames_ramps"),
    [
        (encode_forecast(1.25), True),
        (encode_forecast(0.7), True),
        (INFEASIBLE_FORECAST, False),
        (b"element,scale\nbus.*,3\n", False),
    ],
    ids=["rising_load", "falling_load", "overloaded_feeder", "load_above_capacity"],
)
def test_reason_names_the_ramps_only_if_they_are_the_cause(solver, table, blames_ramps):
    solve_table(solver, encode_forecast(), 0)
    with pytest.raises(InfeasibleError) as raised:
        solve_table(solver, table, 1)
    prefix = "infeasible: the generator ramp limits are the cause: they limit 2 generators to "
    assert str(raised.value).startswith(prefix) == ("ramp" in str(raised.value)) == blames_ramps


def test_reason_names_ramps_that_explain_the_deficit_beside_another_cause(solver):
    solve_table(solver, encode_forecast(), 0)
    with pytest.raises(InfeasibleError, match=r"feeder radial: .*the ramp limits can explain the deficit"):
        solve_table(solver, b"feeder,element,scale,ampacity_scale\n,bus.*,1.25,\nradial,limits,,0.05\n", 1)


def test_generator_that_loses_its_load_has_no_ramp_limit(ramped_grid, tmp_path):
    header = replace(ramped_grid.header, feeder_names=(), feeder_bus_numbers=())
    table = b"element,scale,in_service\nbus.*,0.8,\nbus.3,0,\nbranch.3,,false\nbranch.4,,false\n"
    with LocalSolver(replace(ramped_grid, header=header, feeders=()), process_count=1) as solver:
        assert get_output_mw(solve_table(solver, b"element,scale\nbus.*,1\n", 0)) > 10
        files = solve_table(solver, table, 1)
    assert get_output_mw(files) == pytest.approx(0, abs=1e-4)
    assert json.loads(files[SUMMARY_FILE])["warnings"] == ["gen.2 is shut down, because its island has no load"]


def test_command_scales_the_ramp_from_the_time_of_a_result_directory(tmp_path):
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.2,2\n")
    (tmp_path / "forecast.csv").write_text("element,scale\nbus.*,0.7\n")
    solve = ("solve", write_grid_directory(tmp_path, generator_ramps="ramps.csv"), "--output")
    run_tdopf(*solve, tmp_path / "first", "--time", format_interval(0))
    options = ("--time", format_interval(3), "--initial-state", tmp_path / "first")
    run_tdopf(*solve, tmp_path / "second", *options, "--forecast", tmp_path / "forecast.csv")
    first, second = (get_output_mw(read_result_directory(tmp_path / name)) for name in ("first", "second"))
    assert second - first == pytest.approx(-6, abs=1e-3)


def test_typed_initial_state_needs_a_positive_interval_count(tmp_path):
    (tmp_path / "state.csv").write_text("element,bus,p_mw,interval_count\ngen.2,3,40,-1\n")
    with pytest.raises(InputError, match="data row 1: interval_count is -1"):
        read_initial_state(tmp_path / "state.csv")
