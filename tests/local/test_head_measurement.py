"""A feeder's measured head power scales its loads."""

import json

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from testbed.grids import write_grid_directory
from tests.support.engine_results import read_grid
from tests.support.replay import assert_replay_agrees
from tests.verification.test_release_check import edit_table

# The line loses 3% of the power, and one load follows the voltage. The generator is cheap, so it runs.
MODEL = """\
New Circuit.f basekv=12.47 bus1=src MVAsc3=2000 MVAsc1=2000
New Line.main bus1=src bus2=a r1=2 x1=2 r0=2 x0=2
New Line.switch bus1=a bus2=b switch=yes
New Load.a bus1=a kv=12.47 kw=1500 kvar=500 model=2
New Load.b bus1=b kv=12.47 kw=1000 kvar=200
New Load.export bus1=a kv=12.47 kw=-100 kvar=0
New PVSystem.a bus1=a kv=12.47 pmpp=500 kva=500 kvarmax=0 kvarmaxabs=0
New Generator.a bus1=a kv=12.47 kw=300 minkvar=0 maxkvar=0
Set VoltageBases=[12.47]
CalcVoltageBases
"""
HEADER = "feeder,element,measured_p_mw,scale,in_service,measured_voltage_pu,voltage_min_pu,voltage_max_pu\n"
FIXED_VOLTAGE = ",bus.2,,,,,1.03,1.03"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("measurement")


@pytest.fixture(scope="module")
def grid(directory):
    (directory / "f.dss").write_text(MODEL)
    write_grid_directory(directory, feeder_rows=[{"feeder": "f", "bus": 2, "model": "f.dss"}], voltage_min_pu=0.9)
    return read_grid_directory(directory, process_count=1)


def parse_rows(grid, *rows):
    return parse_forecast((HEADER + "\n".join(rows) + "\n").encode(), index_grid(grid))


def read_outcome(files):
    return decode_table(files["boundaries.parquet"])["p_mw"][0].as_py(), json.loads(files["summary.json"])["warnings"]


@pytest.mark.parametrize("rows", [[], ["f,pvsystem.a,,0.4"], ["f,load.a,,0.1"], ["f,line.switch,,,false"]])
@pytest.mark.parametrize("measured_mw", [2.3, -0.4])
def test_draw_equals_the_measurement_while_setpoints_stay(directory, grid, rows, measured_mw):
    measurements = (f"f,feeder,{measured_mw}", "f,generator.a,0.3", ",bus.2,,,,1.03,1.03,1.03")
    forecast = parse_rows(grid, *measurements, *rows)
    files = solve_grid(grid, forecast, process_count=1)
    assert read_outcome(files)[0] == pytest.approx(measured_mw, abs=2e-4)
    assert verify_result(grid, forecast, files).passed
    assert not verify_result(grid, parse_rows(grid, FIXED_VOLTAGE, *rows), files).passed
    if measured_mw > 0 and not rows:
        assert_replay_agrees(directory, grid, files, forecast)


def test_last_result_gives_the_outputs_and_the_voltage(grid):
    forecast = parse_rows(grid, "f,feeder,2.3", FIXED_VOLTAGE)
    with LocalSolver(grid, 1) as solver:
        first, second = (solver.solve_forecast(forecast) for _ in range(2))
    warning = (
        "feeder f: measured_p_mw takes generator.a as idle, for lack of a last setpoint or their own measured_p_mw"
    )
    assert read_outcome(first) == (
        pytest.approx(2.1, abs=0.01),
        [warning],
    )  # The generator starts, and the voltage rises.
    assert read_outcome(second) == (pytest.approx(2.3, abs=2e-4), [])
    assert verify_result(grid, forecast, second).passed
    scale = decode_table(second["boundaries.parquet"])["load_scale"][0].as_py()
    scaled = parse_rows(grid, f"f,load.a,,{scale}", f"f,load.b,,{scale}", FIXED_VOLTAGE)
    assert read_outcome(solve_grid(grid, scaled, process_count=1))[0] == pytest.approx(2.3, abs=2e-4)


@pytest.mark.parametrize("measured_mw", [-5, 2300])
def test_impossible_measurement_keeps_the_forecast_loads(grid, measured_mw):
    p_mw, warnings = read_outcome(solve_grid(grid, parse_rows(grid, f"f,feeder,{measured_mw}"), process_count=1))
    assert p_mw == pytest.approx(read_outcome(solve_grid(grid, None, process_count=1))[0])
    assert [text.startswith("feeder f: measured_p_mw is ignored") for text in warnings] == [True]


@pytest.mark.parametrize(("row", "message"), [("f,load.a,1", "applies only to"), ("f,generator.*,1", "needs a named")])
def test_bad_row_is_refused_by_name(grid, row, message):
    with pytest.raises(InputError, match=f"data row 1 .*{message}"):
        parse_rows(grid, row)


@pytest.mark.parametrize(
    ("stored_kwh", "minute", "cells", "expected_kw"),
    [(60, 5, ",0", 600), (50, 5, ",0", 600), (200, 5, ",180", 600), (60, 10, ",0", 0), (200, 5, "0,0", 0)],
    ids=["nearly empty", "just empty", "higher floor", "empty earlier", "measured empty"],
)
def test_battery_follows_its_last_setpoint_until_it_is_empty(tmp_path, stored_kwh, minute, cells, expected_kw):
    """The energy limits the next setpoint, and not the output during the measurement."""
    battery = "New Storage.a bus1=a kv=12.47 kwrated=600 kva=600 kwhrated=200 %reserve=0 %idlingkw=0 %effdischarge=100"
    grid = read_grid(tmp_path, battery)
    header = "feeder,element,measured_p_mw,stored_kwh,min_stored_kwh\n"
    first, second = (
        parse_forecast(f"{header}{rows}\n".encode(), index_grid(grid))
        for rows in (f"f,storage.a,,{stored_kwh},", f"f,feeder,0.3\nf,storage.a,,{cells}")
    )
    with LocalSolver(grid, 1) as solver:
        files = solver.solve_forecast(first, forecast_time="2027-01-01T00:00:00Z")
        assert decode_table(files["ders.parquet"])["p_kw"][0].as_py() == pytest.approx(600, abs=0.1)
        files = solver.solve_forecast(second, forecast_time=f"2027-01-01T00:{minute:02}:00Z")
    scale = decode_table(files["boundaries.parquet"])["load_scale"][0].as_py()
    assert 300 * scale == pytest.approx(300 + expected_kw, rel=0.02)
    assert verify_result(grid, second, files).passed


def read_shortage_grid(directory, **settings):
    """Without its generator, the feeder draws about 2 MW."""
    (directory / "f.dss").write_text(MODEL.replace("kw=300 minkvar", "kw=0 minkvar"))
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss"}]
    write_grid_directory(directory, feeder_rows=rows, voltage_min_pu=0.9, shortage={}, **settings)
    return read_grid_directory(directory, process_count=1)


def parse_limited_rows(grid, ampacity_scale, measured_mw=""):
    table = (
        "feeder,element,measured_p_mw,ampacity_scale,measured_voltage_pu,voltage_min_pu,voltage_max_pu\n"
        f"f,limits,{measured_mw},{ampacity_scale}\nf,pvsystem.a,0.5\n,bus.2,,,1.03,1.03,1.03\n"
    )
    return parse_forecast(table.encode(), index_grid(grid))


@pytest.mark.parametrize("secondary_cost_scale", [0, 1])
def test_measurement_lacks_the_load_that_the_last_result_sheds(tmp_path, secondary_cost_scale):
    grid = read_shortage_grid(tmp_path, secondary_cost_scale=secondary_cost_scale)
    with LocalSolver(grid, 1) as solver:
        files = solver.solve_forecast(parse_limited_rows(grid, 0.1))
        (expected,) = decode_table(files["shedding.parquet"])["p_mw"].to_pylist()
        assert expected > 0.5
        for ampacity_scale, shed_mw in ((0.1, [expected]), (0.1, [expected]), (1, []), (1, [])):
            forecast = parse_limited_rows(grid, ampacity_scale, read_outcome(files)[0])
            files = solver.solve_forecast(forecast)
            assert decode_table(files["boundaries.parquet"])["load_scale"][0].as_py() == pytest.approx(1, abs=1e-3)
            assert decode_table(files["shedding.parquet"])["p_mw"].to_pylist() == pytest.approx(shed_mw, abs=3e-3)
            assert verify_result(grid, forecast, files).passed


def test_measurement_of_an_almost_wholly_shed_load_is_ignored(tmp_path):
    grid = read_shortage_grid(tmp_path)
    with LocalSolver(grid, 1) as solver:
        files = solver.solve_forecast(parse_limited_rows(grid, 0.004))
        assert decode_table(files["shedding.parquet"])["fraction"][0].as_py() > 0.9
        files = solver.solve_forecast(parse_limited_rows(grid, 1, 0.01))
    assert read_outcome(files)[0] == pytest.approx(2, abs=0.1)
    assert "measured_p_mw is ignored, because the last result sheds 9" in read_outcome(files)[1][0]


def read_load_scale(files):
    return decode_table(files["boundaries.parquet"])["load_scale"][0].as_py()


@pytest.mark.parametrize("measured_mw", [2.4, 24, 240])
def test_measurement_far_above_the_feeders_load_sheds_nothing(tmp_path, measured_mw):
    grid = read_grid(tmp_path, "Edit Vsource.source mvasc3=2000 mvasc1=2100\nEdit Line.main length=0.01", shortage={})
    files = solve_grid(grid, parse_rows(grid, f"f,feeder,{measured_mw}"), process_count=1)
    draw_mw, (warning,) = read_outcome(files)
    assert draw_mw == pytest.approx(0.3, rel=0.05) and "measured_p_mw is ignored" in warning


def test_measurement_that_would_collapse_the_voltage_is_ignored(tmp_path):
    grid = read_grid(tmp_path, "Edit Line.main length=20", shortage={}, voltage_min_pu=0.8)
    files = solve_grid(grid, parse_rows(grid, "f,feeder,0.85"), process_count=1)
    assert read_load_scale(files) is None and not json.loads(files["summary.json"])["degraded"]


def test_measurement_corrects_a_forecast_that_is_far_too_low(tmp_path):
    grid = read_grid(tmp_path, "")
    files = solve_grid(grid, parse_rows(grid, "f,feeder,0.9", "f,load.a,,0.05"), process_count=1)
    assert read_load_scale(files) == pytest.approx(60, rel=0.03)


@pytest.mark.parametrize("row", ["f,pvsystem.a,3.0", "f,pvsystem.a,-0.4", "f,generator.a,300", "f,generator.a,-0.3"])
def test_output_beyond_a_ders_rating_is_ignored(grid, row):
    expected, files = (
        solve_grid(grid, parse_rows(grid, "f,feeder,2.3", *rows), process_count=1) for rows in ([], [row])
    )
    assert read_load_scale(files) == read_load_scale(expected)
    assert f"measured_p_mw of {row.split(',')[1]} is ignored" in read_outcome(files)[1][0]


@pytest.mark.parametrize("secondary_cost_scale", [0, 1])
@pytest.mark.parametrize("load_scale", [0.05, 0.3, 1, 2.5])
@pytest.mark.parametrize(
    "commands",
    [
        "Edit Line.main length=8\nNew PVSystem.p bus1=a kv=12.47 pmpp=6000 kva=6000 kvarmax=0 kvarmaxabs=0",
        "Edit Line.main normamps=60\nNew PVSystem.p bus1=a kv=12.47 pmpp=3000 kva=3000",
        "New Transformer.t buses=[a b] kvs=[12.47 4.16] kvas=[20000 20000] %noloadloss=1.5",
    ],
    ids=["reverse_flow", "curtailment", "no_load_losses"],
)
def test_last_draw_gives_the_last_load(tmp_path, commands, load_scale, secondary_cost_scale):
    grid = read_grid(
        tmp_path, commands, secondary_cost_scale=secondary_cost_scale, voltage_max_pu=1.2, voltage_min_pu=0.8
    )
    with LocalSolver(grid, 1) as solver:
        draw_mw = read_outcome(solver.solve_forecast(parse_rows(grid, f"f,load.a,,{load_scale}")))[0]
        files = solver.solve_forecast(parse_rows(grid, f"f,feeder,{draw_mw}"))
    assert read_load_scale(files) == pytest.approx(load_scale, rel=1e-3)


@pytest.mark.parametrize("column", ["load_scale", "disconnected_mw"])
@pytest.mark.parametrize("value", [0.5, float("nan")])
def test_edited_live_column_is_rejected(grid, column, value):
    forecast = parse_rows(grid, "f,feeder,1.3", "f,line.switch,,,false")
    files = solve_grid(grid, forecast, process_count=1)
    edited = edit_table(files, "boundaries", lambda frame: frame.assign(**{column: value}))
    assert [(each.feeder, each.limit) for each in verify_result(grid, forecast, edited).violations] == [("f", column)]
    earlier = edit_table(files, "boundaries", lambda frame: frame.drop(columns=column))
    assert verify_result(grid, forecast, earlier).passed


def test_earlier_result_may_state_its_disconnected_load_without_the_scale(grid):
    forecast = parse_rows(grid, "f,feeder,1.3", "f,line.switch,,,false")
    files = solve_grid(grid, forecast, process_count=1, model_digest="of an earlier import")
    files = edit_table(files, "boundaries", lambda frame: frame.assign(disconnected_mw=1.0))
    assert verify_result(grid, forecast, files).passed
