"""Voltage levels, margins, derated branches and outages, from the input files to the verified result."""

import json
import re

import numpy as np
import pytest

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.check import check_grid
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from tdopf.solver.interface import InfeasibleError
from testbed.grids import FEEDER_FIXTURES, SMALL_TRANSMISSION, write_grid_directory
from testbed.oracle.monolithic import resolve_forecast, solve_monolithic
from tests.support.replay import assert_replay_agrees

FEEDER_ROWS = [
    {"feeder": "radial", "bus": 2, "model": FEEDER_FIXTURES["radial"]},
    {"feeder": "regulators", "bus": 10, "model": FEEDER_FIXTURES["regulators"], "source_ratio": 0.98},
]
LEVEL_HEADER = "feeder,min_kv,max_kv,voltage_min_pu,voltage_max_pu\n"
NAMES = "mpc.gen_name = {'Coal 1'; 'O''Hare'};\nmpc.branch_name = {'north'; 'south'; 'twin'; 'twin'};\n"


def write_grid(directory, levels=None, feeder_rows=FEEDER_ROWS, **settings):
    directory.mkdir(exist_ok=True)
    (directory / "case.m").write_text(SMALL_TRANSMISSION.read_text() + NAMES)
    if levels is not None:
        (directory / "levels.csv").write_text(LEVEL_HEADER + levels)
        settings["voltage_levels"] = "levels.csv"
    return write_grid_directory(directory, "case.m", feeder_rows, secondary_cost_scale=0, **settings)


def read_grid(directory, *arguments, **settings):
    return read_grid_directory(write_grid(directory, *arguments, **settings), process_count=1)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("limits")


@pytest.fixture(scope="module")
def grid(directory):
    return read_grid(directory, optimize_discrete_controls=True)


@pytest.fixture(scope="module")
def ordinary_files(grid):
    return solve_grid(grid, None, process_count=1)


@pytest.fixture
def parse(tmp_path):
    def parse_text(grid, text):
        (tmp_path / "forecast.csv").write_text(text)
        return read_forecast(tmp_path / "forecast.csv", grid)

    return parse_text


def read_rows(files, name, **equal):
    rows = decode_table(files[f"{name}.parquet"]).to_pylist()
    return [row for row in rows if all(row[column] == value for column, value in equal.items())]


def read_summary(files):
    return json.loads(files["summary.json"])


def read_voltages(files, feeder, bus_pattern):
    return [row["vm_pu"] for row in read_rows(files, "nodes", feeder=feeder) if re.match(bus_pattern, row["node"])]


def test_each_voltage_level_has_its_own_limits_and_the_margin(tmp_path, parse):
    levels = "*,,,0.96,1.1\n*,12.47,12.47,,1.03\nradial,1,35,,1.01\n"
    grid = read_grid(tmp_path / "grid", levels, voltage_margin_pu=0.005)
    files = solve_grid(grid, None, process_count=1)
    assert max(read_voltages(files, "radial", "(?!sourcebus)")) == pytest.approx(1.005, abs=1e-6)
    assert max(read_voltages(files, "radial", "sourcebus")) > 1.01
    assert max(read_voltages(files, "regulators", "(?!sourcebus)")) > 1.01
    assert {round(row["bound"], 9) for row in read_rows(files, "limits", feeder="radial")} == {1.005}
    oracle = solve_monolithic(*resolve_forecast(grid, None))
    assert read_summary(files)["objective"] == pytest.approx(oracle.objective, rel=1e-6)

    replaced = parse(grid, "feeder,element,voltage_max_pu,voltage_margin_pu\nradial,limits,1.02,0\n")
    relaxed_files = solve_grid(grid, replaced, process_count=1)
    assert max(read_voltages(relaxed_files, "radial", "")) == pytest.approx(1.02, abs=1e-6)
    assert {violation.limit for violation in verify_result(grid, None, relaxed_files).violations} == {"voltage_max"}


def test_grid_check_proposes_limits_that_admit_a_feeder_with_voltage_levels(tmp_path):
    settings = {"feeder_rows": FEEDER_ROWS[:1], "voltage_margin_pu": 0.002}
    (finding,) = check_grid(read_grid(tmp_path / "narrow", "*,1,35,1.02,1.03\n", **settings), process_count=1)
    assert "voltage_margin_pu 0.002" in finding.reason and finding.replaces_voltage_levels
    levels = f"*,1,35,1.02,1.03\nradial,,,{finding.voltage_min_pu},{finding.voltage_max_pu}\n"
    assert check_grid(read_grid(tmp_path / "wide", levels, **settings), process_count=1) == []


@pytest.mark.parametrize(
    ("levels", "message"),
    [
        ("*,1,20,0.9,\n*,10,35,0.9,\n", "data row 2: feeder '*': 10 to 35 kV overlaps 1 to 20 kV"),
        ("nowhere,,,0.9,\n", "unknown feeder"),
        ("*,1,35,,\n", "both empty"),
        ("radial,7.2,7.2,0.9,\n", "no node from 7.2 to 7.2 kV line to line"),
        ("*,1,35,1.06,\n", "voltage_min_pu 1.06 is not below voltage_max_pu 1.05"),
    ],
)
def test_invalid_voltage_level_is_refused(tmp_path, levels, message):
    with pytest.raises(InputError, match=re.escape(message)):
        read_grid(tmp_path, levels)


@pytest.mark.parametrize(
    ("table", "feeder", "element", "limit", "bound"),
    [
        ("rating_scale\nradial,Line.Head_A,0.25", "radial", "line.head_a", "current_max", 125),
        ("rating_scale\n*,line.*,0.9\nradial,line.*,0.25", "radial", "line.head_a", "current_max", 125),
        (
            "rating_scale,hold\nregulators,transformer.reg1,0.28,false",
            "regulators",
            "transformer.reg1",
            "current_max",
            0.28 * 2750 / 7.2,
        ),
        ("voltage_max_pu\nradial,bus.b,0.99", "radial", "node.b.", "voltage_max", 0.99),
        ("voltage_max_pu\n,bus.3,1.01", None, "bus.3", "voltage_max", 1.01),
        ("rating_scale\n,branch.north,0.3", None, "branch.1", "", 36),
        ("rating_mva\n,branch.2-1,36", None, "branch.1", "", 36),
    ],
)
def test_forecast_limit_binds_and_the_release_check_enforces_it(
    grid, ordinary_files, parse, table, feeder, element, limit, bound
):
    forecast = parse(grid, f"feeder,element,{table}\n")
    files = solve_grid(grid, forecast, process_count=1)
    rows = [row for row in read_rows(files, "limits") if (row["feeder"] or None) == feeder and limit in row["limit"]]
    assert pytest.approx(bound) in [row["bound"] for row in rows if row["element"].startswith(element)]
    assert verify_result(grid, forecast, files).passed
    violations = verify_result(grid, forecast, ordinary_files).violations
    assert any(violation.feeder == feeder and violation.element.startswith(element) for violation in violations)


def test_reason_names_the_derating(grid, parse):
    with pytest.raises(InfeasibleError, match=r"line\.b_c .* rating_scale is 0\.01, and normamps is"):
        solve_grid(grid, parse(grid, "feeder,element,rating_scale\nradial,line.b_c,0.01\n"), process_count=1)


def test_ders_out_of_service_exchange_nothing(directory, grid, ordinary_files, parse):
    forecast = parse(grid, "feeder,element,in_service\nradial,generator.diesel,false\n*,storage.*,false\n")
    files = solve_grid(grid, forecast, process_count=1)
    setpoints = {row["element"]: (row["p_kw"], row["q_kvar"]) for row in read_rows(files, "ders", feeder="radial")}
    assert setpoints["generator.diesel"] == setpoints["storage.battery"] == (0, 0) != setpoints["pvsystem.roof"]
    assert_replay_agrees(directory, grid, files, forecast)
    violations = verify_result(grid, forecast, ordinary_files).violations
    assert {violation.element for violation in violations} == {"generator.diesel", "storage.battery"}


def test_feeder_out_of_service_is_absent_for_one_interval(tmp_path, directory, grid, ordinary_files, parse):
    forecast = parse(grid, "feeder,element,in_service\nregulators,feeder,false\n")
    with LocalSolver(grid, process_count=1) as solver:
        before, files, after = (solver.solve_forecast(each) for each in (None, forecast, None))
    without = solve_grid(read_grid(tmp_path / "without", feeder_rows=FEEDER_ROWS[:1]), None, process_count=1)
    assert read_summary(files)["objective"] == pytest.approx(read_summary(without)["objective"], rel=1e-6)
    assert "regulators" in read_summary(files)["warnings"][0]
    assert not np.any(read_voltages(files, "regulators", ""))
    assert read_rows(files, "devices") == read_rows(before, "devices")
    assert min(read_voltages(after, "regulators", "")) > 0.9
    assert verify_result(grid, forecast, files).passed
    assert_replay_agrees(directory, grid, files, forecast)
    assert "out_of_service" in {
        violation.limit for violation in verify_result(grid, forecast, ordinary_files).violations
    }


def test_bus_can_be_de_energised_with_its_feeder(grid, parse):
    table = "feeder,element,in_service,scale\n,branch.1-10,false,\n,branch.10-3,false,\n,bus.10,,0\n"
    with pytest.raises(InputError, match="1 feeder"):
        parse(grid, table)
    files = solve_grid(grid, parse(grid, f"{table}regulators,feeder,false,\n"), process_count=1)
    assert read_rows(files, "boundaries", feeder="regulators")[0]["p_mw"] == pytest.approx(0, abs=1e-5)


def test_identifiers_name_the_same_rows_as_numbers(tmp_path, grid, parse):
    table = "element,p_mw,in_service\n{},150,\n{},100,\n{},,false\n"
    expected = parse(grid, table.format("gen.1", "gen.2", "branch.4")).transmission
    for names in (("GEN.coal 1", "gen.o'hare", "branch.10-3"), ("gen.1:1", "gen.3:1", "branch.3-10:1")):
        network = parse(grid, table.format(*names)).transmission
        np.testing.assert_array_equal(network.generators.p_max_mw, expected.generators.p_max_mw)
        np.testing.assert_array_equal(network.branches.in_service, expected.branches.in_service)
    (tmp_path / "ramps.csv").write_text("element,ramp_mw,owner\ngen.O'Hare,7,north\n")
    definition = read_grid_definition(write_grid(tmp_path, generator_ramps="ramps.csv"))
    assert definition.header.settings.generator_ramp_mw.tolist() == [np.inf, 7]
    assert ["'twin'" in definition.warnings[0], "ignored: ['owner']" in definition.warnings[1]] == [True, True]


@pytest.mark.parametrize(
    ("table", "message"),
    [
        (
            "rating_scale\nradial,line.nowhere,0.5",
            "data row 1 (feeder 'radial', element 'line.nowhere'): unknown element",
        ),
        ("rating_scale\nradial,line.d_a,0.5", "no such energised branch with a rating"),
        ("rating_scale\nradial,line.a_b,0", "expected a value above 0"),
        ("rating_scale\n,branch.1,0", "expected a value above 0"),
        ("rating_scale\n*,line.a_b,0.5", "needs its feeder's name"),
        ("rating_scale\nradial,line.a_b,0.5\nradial,LINE.a_b,0.6", "duplicate of data row 1"),
        ("rating_scale\nradial,load.a,0.5", "applies only to: branch, line"),
        ("rating_scale,ampacity_scale\nradial,line.a_b,0.5,\nradial,limits,,0", "has no effect"),
        ("rating_scale,scale\nradial,line.a_b,0.5,2", "take only rating_scale"),
        ("rating_scale,rating_mva\n,branch.1,0.5,40", "not both"),
        ("voltage_min_pu\nradial,bus.nowhere,0.9", "no such bus"),
        ("voltage_min_pu\nradial,line.a_b,0.9", "applies only to: limits, bus"),
        ("voltage_min_pu\nradial,bus.b,1.06", "voltage_min_pu 1.06 is not below voltage_max_pu 1.05"),
        ("voltage_min_pu\n,bus.2,1.07", "bus.2: voltage_min_pu 1.07"),
        ("voltage_margin_pu\nradial,limits,0.06", "twice voltage_margin_pu 0.06"),
        ("in_service\n,branch.twin,false", "unknown element"),
        ("in_service\n,branch.1,false\n,branch.north,false", "duplicate of data row 1"),
    ],
)
def test_invalid_forecast_limit_is_refused(grid, parse, table, message):
    with pytest.raises(InputError, match=re.escape(message)):
        parse(grid, f"feeder,element,{table}\n")
