"""A forecast's switch states give the result of the model that states the same, and the engine's power flow."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast, read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from testbed.grids import write_grid_directory, write_public_grid
from testbed.public_data import requires_public_data
from tests.support.replay import assert_replay_agrees

# Two branches with a tie between their ends. Behind line.spare, a section with every kind of element is de-energised.
MODEL = """\
New Circuit.f basekv=12.47 bus1=src MVAsc3=2000 MVAsc1=2000
New Linecode.c r1=0.3 x1=0.6 r0=0.6 x0=1.8 c1=9 c0=4 normamps=600
New Line.west bus1=src bus2=a linecode=c
New Line.east bus1=src bus2=b linecode=c length=2
New Line.sectionalizer bus1=a bus2=c switch=yes
New Line.tie bus1=b bus2=c switch=yes
New Line.cable bus1=a bus2=b linecode=c length=3
New Load.a bus1=a.1 phases=1 kv=7.2 kw=300 kvar=100
New Load.c bus1=c kv=12.47 kw=2000 kvar=500 model=4
New Transformer.reg buses=[c d] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
New RegControl.reg transformer=reg winding=2 vreg=120 band=20 ptratio=60
New Monitor.reg element=transformer.reg terminal=2
New Storage.d bus1=d kv=12.47 kwrated=100 kwhrated=400 kwhstored=200
New Capacitor.steps bus1=d kv=12.47 kvar=600 numsteps=2 states=[1 0]
New CapControl.steps capacitor=steps element=transformer.reg type=voltage ptratio=60 on=90 off=150
New Capacitor.fixed bus1=a bus2=a.4.4.4 kv=12.47 kvar=300
New Capacitor.off bus1=b kv=12.47 kvar=450 states=[0]
New Line.spare bus1=b bus2=e linecode=c enabled=no
New Transformer.e buses=[e lv] kvs=[12.47 0.48] kvas=[900 900] conns=[delta wye] xhl=2
New Load.lv bus1=lv kv=0.48 kw=400 kvar=100
New Generator.lv bus1=lv kv=0.48 kw=150 kva=200
New Capacitor.lv bus1=lv kv=0.48 kvar=50
New CapControl.lv capacitor=lv element=transformer.e type=voltage ptratio=60 on=90 off=150
New Line.p1 bus1=a.1 bus2=p.1 phases=1 switch=yes
New Line.p2 bus1=a.2 bus2=p.2 phases=1 switch=yes
New Load.p bus1=p.1.2 phases=1 kv=12.47 kw=50 kvar=10
New Line.fused bus1=b bus2=q linecode=c
Open Line.fused 1 2
Open Line.tie 1
Open Line.cable 2
"""
HEADER = "feeder,element,in_service,setting,scale,rating_scale\n"


def read_grid(directory, commands=""):
    directory.mkdir(exist_ok=True)
    (directory / "f.dss").write_text(f"{MODEL}{commands}\nSet VoltageBases=[12.47 0.48]\nCalcVoltageBases\n")
    rows, costs = (
        [{"feeder": "f", "bus": 2, "model": "f.dss"}],
        [{"feeder": "f", "element": "generator.lv", "cost_per_mwh": 1}],
    )
    write_grid_directory(directory, feeder_rows=rows, der_cost_rows=costs, optimize_discrete_controls=True)
    return read_grid_directory(directory, process_count=1)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switching")


@pytest.fixture(scope="module")
def grid(directory):
    return read_grid(directory)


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
    forecast, edited = read_rows(directory, grid, *rows), read_grid(tmp_path, commands)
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


def test_disconnected_elements_are_named_and_keep_their_state(directory, grid):
    files = solve_grid(grid, read_rows(directory, grid, "line.sectionalizer,false", "load.c,,,0.5"), process_count=1)
    assert read_summary(files)["warnings"] == [
        "feeder f: open switches disconnect 1 MW of load, which is not served: load.c; storage.d"
    ]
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
    grid = read_grid(tmp_path, "Edit Line.spare bus1=unconnected")
    grid = replace(grid, feeders=(replace(grid.feeders[0], switching=None),))
    forecast = read_rows(tmp_path, grid, "line.sectionalizer,false")
    assert_replay_agrees(tmp_path, grid, solve_grid(grid, forecast, process_count=1), forecast)
    for name in ("tie", "cable"):
        with pytest.raises(InputError, match="run grid add again"):
            read_rows(tmp_path, grid, f"line.{name},true")


@pytest.mark.parametrize("rows", ["in_service\nf,line.tie,true", "measured_p_mw\nf,feeder,2"])
def test_new_rows_wait_for_the_end_of_an_upgrade(grid, rows):
    with pytest.raises(InputError, match="only once every host is upgraded"):
        parse_forecast(f"feeder,element,{rows}\n".encode(), index_grid(grid), stored_version=3)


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
