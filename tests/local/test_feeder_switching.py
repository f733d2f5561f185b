"""A forecast's switch states give the result of the model that states the same, and the engine's power flow."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast, read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from testbed.grids import write_public_grid
from testbed.public_data import requires_public_data
from tests.support.replay import assert_replay_agrees
from tests.support.switching_grid import read_switching_grid

HEADER = "feeder,element,in_service,setting,scale,rating_scale\n"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switching")


@pytest.fixture(scope="module")
def grid(directory):
    return read_switching_grid(directory)


def read_rows(directory, grid, *rows, feeder="f"):
    (directory / "forecast.csv").write_text(HEADER + "".join(f"{feeder},{row}\n" for row in rows))
    return read_forecast(directory / "forecast.csv", grid)


def read_column(files, table, column, key="element"):
    rows = decode_table(files[f"{table}.parquet"]).to_pydict()
    return dict(zip(rows[key], rows[column], strict=True))


def read_summary(files):
    return json.loads(files["summary.json"])


@pytest.mark.parametrize(
    ("rows", "commands"),
    [
        (["line.sectionalizer,false", "line.tie,true"], "Close Line.tie 1\nOpen Line.sectionalizer 1"),
        (["line.tie,true"], "Close Line.tie 1"),
        (["line.cable,true", "line.west,false"], "Close Line.cable 2\nDisable Line.west"),
        (["line.sectionalizer,false"], "Disable Line.sectionalizer"),
        (["line.spare,true", "load.*,,,1.2"], "Enable Line.spare\nSet LoadMult=1.2"),
        (["line.spare,true", "line.east,false"], "Enable Line.spare\nDisable Line.east"),
        (["line.p1,false", "line.p2,false"], "Disable Line.p1\nDisable Line.p2"),
        (["line.west,false", "line.east,false"], "Disable Line.west\nDisable Line.east"),
        (["capacitor.fixed,false", "capacitor.off,true"], "Disable Capacitor.fixed\nEdit Capacitor.off states=[1]"),
        (["line.tie,false", "line.west,true", "line.spare,false,,,0.5"], ""),
    ],
)
def test_forecast_equals_the_edited_model_and_the_engine(directory, grid, tmp_path, rows, commands):
    forecast, edited = read_rows(directory, grid, *rows), read_switching_grid(tmp_path, commands)
    files, expected = solve_grid(grid, forecast, process_count=1), solve_grid(edited, None, process_count=1)
    assert read_column(files, "boundaries", "p_mw", "feeder") == pytest.approx(
        read_column(expected, "boundaries", "p_mw", "feeder"), abs=1e-4
    )
    voltages = read_column(files, "nodes", "vm_pu", "node")
    assert voltages == pytest.approx(read_column(expected, "nodes", "vm_pu", "node"), abs=1e-4)
    assert verify_result(grid, forecast, files).passed
    assert_replay_agrees(directory, grid, files, forecast)


def test_result_fails_the_release_check_with_other_switch_states(directory, grid):
    transfer = read_rows(directory, grid, "line.sectionalizer,false", "line.tie,true")
    assert not verify_result(grid, None, solve_grid(grid, transfer, process_count=1)).passed
    assert not verify_result(grid, transfer, solve_grid(grid, None, process_count=1)).passed


def test_earlier_result_may_lack_the_rows_of_a_de_energised_section(grid):
    files = solve_grid(grid, None, process_count=1)
    ders, devices = (decode_table(files[name]) for name in ("ders.parquet", "devices.parquet"))
    files |= {
        "ders.parquet": encode_table(ders[:1].drop_columns("stored_kwh")),
        "devices.parquet": encode_table(devices[:2]),
    }
    assert [violation.limit for violation in verify_result(grid, None, files).violations] == ["digest"]
    files["devices.parquet"] = encode_table(devices[:1])
    assert "missing_row" in [violation.limit for violation in verify_result(grid, None, files).violations]


def test_disconnected_elements_are_named_and_keep_their_state(directory, grid):
    files = solve_grid(grid, read_rows(directory, grid, "line.sectionalizer,false", "load.c,,,0.5"), process_count=1)
    assert read_summary(files)["warnings"] == [
        "feeder f: open switches disconnect 1 MW of load, which this feeder does not serve: load.c; storage.d"
    ]
    assert read_column(files, "boundaries", "disconnected_mw", "feeder") == {"f": 1}
    assert read_column(files, "ders", "p_kw") == {"storage.d": 0, "generator.lv": 0}
    assert read_column(files, "ders", "price_per_mwh") == {"storage.d": None, "generator.lv": None}
    assert read_column(files, "ders", "stored_kwh")["storage.d"] == 200
    assert read_column(files, "devices", "setting") == read_column(files, "devices", "model_setting")


@pytest.mark.parametrize(("row", "setting"), [("false", 0), ("true", 1), ("true,2", 2)])
def test_stated_capacitor_is_held(directory, grid, row, setting):
    forecast = read_rows(directory, grid, f"capacitor.steps,{row}")
    files = solve_grid(grid, forecast, process_count=1)
    assert read_column(files, "devices", "setting")["capacitor.steps"] == setting
    assert_replay_agrees(directory, grid, files, forecast)


def test_consecutive_cases_switch_back_and_forth(directory, grid):
    """The transfer has the same sizes as the model's own circuit, so only its mark tells their warm starts apart."""
    transfer, opened = (read_rows(directory, grid, "line.sectionalizer,false", f"line.tie,{state}") for state in (1, 0))
    with LocalSolver(grid, 1) as solver:
        for forecast in (None, transfer, transfer, opened, None, opened, transfer):
            solver.initial_state = None
            expected = read_summary(solve_grid(grid, forecast, process_count=1))["objective"]
            assert read_summary(solver.solve_forecast(forecast))["objective"] == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (["line.x,false"], r"data row 1 \(feeder 'f', element 'line.x'\): unknown element"),
        (["line.*,false"], "in_service needs a named line or capacitor"),
        (["capacitor.*,false"], "in_service needs a named line or capacitor"),
        (["transformer.e,false"], "in_service is 0, but it applies only to: .*line, capacitor"),
        (["transformer.reg,false"], "in_service is 0, but it applies only to: .*line, capacitor"),
        (["line.tie,true", "LINE.Tie,false"], "data row 2 .*duplicate of data row 1"),
        (["capacitor.steps,false,1"], "in_service contradicts the setting 1"),
        (["line.fused,true"], "'line.fused'.*only some of its conductors are open"),
        (["line.tie,true", "line.p2,false"], "data row 2 .*leaves node p.2 without supply"),
    ],
)
def test_bad_row_is_refused_by_name(directory, grid, rows, message):
    with pytest.raises(InputError, match=message):
        read_rows(directory, grid, *rows)


def test_model_of_an_earlier_release_opens_lines_and_names_the_remedy(directory, tmp_path):
    grid = read_switching_grid(tmp_path, "Edit Line.spare bus1=unconnected")
    grid = replace(grid, feeders=(replace(grid.feeders[0], switching=None),))
    forecast = read_rows(tmp_path, grid, "line.sectionalizer,false")
    assert_replay_agrees(tmp_path, grid, solve_grid(grid, forecast, process_count=1), forecast)
    for name in ("tie", "cable"):
        with pytest.raises(InputError, match="run grid add again"):
            read_rows(tmp_path, grid, f"line.{name},true")


@pytest.mark.parametrize(
    "rows",
    [
        "in_service\nf,line.tie,true",
        "measured_p_mw\nf,feeder,2",
        "charge_cost_per_mwh\nf,storage.d,10",
        "discharge_cost_per_mwh\n*,storage.*,50",
        "stored_kwh,min_stored_kwh\nf,storage.d,200,200",
    ],
)
def test_new_rows_wait_for_the_end_of_an_upgrade(grid, rows):
    with pytest.raises(InputError, match="only once every host is upgraded"):
        parse_forecast(f"feeder,element,{rows}\n".encode(), index_grid(grid), stored_version=3)


@pytest.mark.parametrize(
    ("element", "commands"),
    [("line.fused", "Open Line.fused 2 2"), ("capacitor.fixed", "Open Capacitor.fixed 1 2")],
)
def test_model_of_an_earlier_release_refuses_to_close_a_partly_open_element(tmp_path, element, commands):
    grid = read_switching_grid(tmp_path, f"Edit Line.spare bus1=unconnected\n{commands}")
    grid = replace(grid, feeders=(replace(grid.feeders[0], switching=None),))
    with pytest.raises(InputError, match=f"'{element}'.*run grid add again"):
        read_rows(tmp_path, grid, f"{element},true")
    read_rows(tmp_path, grid, f"{element},false", "capacitor.steps,true")


@requires_public_data
@pytest.mark.parametrize(
    ("name", "rows"),
    [
        ("ieee13", ["line.671692,false", "capacitor.cap2,false"]),
        ("ieee123", ["line.sw5,false", "capacitor.c83,false"]),
    ],
)
def test_public_feeder_matches_the_engine(tmp_path, name, rows):
    grid = read_grid_directory(write_public_grid(tmp_path, [name]), process_count=1)
    forecast = read_rows(tmp_path, grid, *rows, feeder=name)
    assert_replay_agrees(tmp_path, grid, solve_grid(grid, forecast, process_count=1), forecast)
