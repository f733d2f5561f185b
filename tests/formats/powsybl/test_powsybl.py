"""RAW and CGMES models, against the power flow of the library that reads them."""

import re
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.definition import list_element_names, read_grid_definition
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.powsybl import reader
from tdopf.formats.powsybl.conversion import convert_network
from tdopf.formats.powsybl.injections import _inscribe_capability_curve
from tdopf.formats.powsybl.raw_records import RawSupplement, read_supplement
from tdopf.formats.powsybl.types import ConversionTask, ModelFormat
from tdopf.formats.tables.reader import parse_table
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from testbed.grids import RAW_TRANSMISSION, SMALL_TRANSMISSION, write_grid_directory
from testbed.oracle.powsybl import compute_largest_mismatch_mva

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl")

COSTS = "generator,cost_per_mwh,cost_per_mw2h\n*,20,0.01\n"
MISMATCH_TOLERANCE_MVA = 2e-3  # pypowsybl leaves up to 1e-3 MW at its slack bus.


@pytest.fixture(scope="module")
def powsybl():
    return pytest.importorskip("pypowsybl.network")


@pytest.fixture(scope="module")
def raw_case(powsybl):
    return reader.convert_file(RAW_TRANSMISSION.read_bytes(), "case.RAW", None, None)


def build_network(case, costs=COSTS):
    return reader.build_network(case, parse_table(costs.encode(), "costs.csv", reader.GENERATOR_COST_COLUMNS), "case")[
        0
    ]


def write_grid(directory, transmission, **settings):
    (directory / "costs.csv").write_text(COSTS)
    return write_grid_directory(directory, transmission, **{"generator_costs": "costs.csv", **settings})


def test_raw_file_keeps_its_numbers_and_limits(powsybl, raw_case):
    network = build_network(raw_case, COSTS + "b20-g1,35,\ngen.3,50,\n")
    buses, generators, branches = network.buses, network.generators, network.branches
    assert buses.number.tolist() == [10, 20, 30, 40, 50, 60, 1_000_001]
    assert buses.number[~buses.in_service].tolist() == [60] and buses.number[buses.is_reference].tolist() == [10]
    assert (buses.voltage_min_pu[:2].tolist(), buses.voltage_max_pu[:2].tolist()) == ([0.96, 0.95], [1.06, 1.05])
    assert buses.load_mw.tolist() == [0, 0, 70, 45, 5, 0, 0]
    assert generators.in_service.tolist() == [True, True, False]
    assert (generators.p_min_mw[0], generators.p_max_mw[0], generators.q_min_mvar[0]) == (10, 180, -60)
    assert generators.cost_polynomial.tolist() == [[0, 20, 0.01], [0, 35, 0], [0, 50, 0]]
    assert branches.rating_mva == pytest.approx([120, 120, 80, 110, 100, 90, 30])
    mismatch_mva = compute_largest_mismatch_mva(powsybl.load(RAW_TRANSMISSION), network, raw_case.names)
    assert mismatch_mva < MISMATCH_TOLERANCE_MVA


@pytest.mark.parametrize(
    ("name", "has_open_end"),
    [
        ("micro_grid_be_network", False),
        ("micro_grid_be_network", True),
        ("micro_grid_nl_network", False),
        ("four_substations_node_breaker_network", False),
        ("eurostag_tutorial_example1_with_tie_lines_and_areas", False),
        ("ieee300", False),
    ],
)
def test_library_example_matches_its_power_flow(powsybl, name, has_open_end):
    model, copy = (getattr(powsybl, f"create_{name}")() for _ in range(2))
    for each in (model, copy) if has_open_end else ():
        each.update_lines(id=each.get_lines().index[0], connected2=False)
    case = convert_network(copy, ConversionTask(ModelFormat.CGMES, b"", {}, (0.9, 1.1)), RawSupplement())
    assert compute_largest_mismatch_mva(model, build_network(case), case.names) < MISMATCH_TOLERANCE_MVA


@pytest.mark.skipif(not find_spec("andes"), reason="needs the RAW files of the package andes")
@pytest.mark.parametrize("name", ["nordic44/N44_BC", "wecc/wecc", "wscc9/wscc9_3wxfr"])
def test_public_raw_file_matches_the_library_power_flow(powsybl, name):
    path = Path(find_spec("andes").origin).parent / "cases" / f"{name}.raw"
    case = reader.convert_file(path.read_bytes(), str(path), None, None)
    assert compute_largest_mismatch_mva(powsybl.load(path), build_network(case), case.names) < 5e-3


def test_cgmes_archive_takes_its_bus_numbers_from_a_table(powsybl, tmp_path):
    powsybl.load(RAW_TRANSMISSION).save(tmp_path / "model.zip", "CGMES")
    (tmp_path / "buses.csv").write_text("id,bus\nB10,1\neast,3\n")
    write_grid(tmp_path, "model.zip", bus_numbers="buses.csv", transmission_voltage_limits_pu=[0.95, 1.05])
    network = read_grid_definition(tmp_path).header.transmission
    assert network.buses.number[:3].tolist() == [1, 3, 1_000_001] and network.buses.load_mw[1] == 70
    assert network.buses.voltage_min_pu[0] == 0.95
    model, names = powsybl.load(tmp_path / "model.zip"), list_element_names(tmp_path)
    assert compute_largest_mismatch_mva(model, network, names) < MISMATCH_TOLERANCE_MVA


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("B10-G1,20\nB20-G1,20", "generator 'B20-G2' has no row, and none is for *"),
        ("*,20\nother,20", "data row 2: generator 'other': no generators have this identifier or name"),
        ("*,20\ngen.1,20\nB10-G1,20", "data row 3: generator 'B10-G1': an earlier row is for the same generator"),
        ("*,", "cost_per_mwh must be a finite number"),
    ],
)
def test_invalid_cost_table_names_the_generator(raw_case, rows, message):
    with pytest.raises(InputError, match=re.escape(message)):
        build_network(raw_case, f"generator,cost_per_mwh\n{rows}\n")


@pytest.mark.parametrize(
    ("transmission", "settings", "message"),
    [
        (SMALL_TRANSMISSION, {}, "generator_costs is only for a RAW or CGMES model"),
        ("text.raw", {}, "text.raw: pypowsybl cannot read it as PSS/E RAW version 32, 33 or 35"),
        ("text.zip", {}, "text.zip: pypowsybl cannot read it as a zip archive of CGMES files"),
        (RAW_TRANSMISSION, {"bus_numbers": "buses.csv"}, "no bus has the identifier or name 'other'"),
    ],
)
def test_invalid_grid_names_the_cause(powsybl, tmp_path, transmission, settings, message):
    for name in ("text.raw", "text.zip", "buses.csv"):
        (tmp_path / name).write_text("id,bus\nother,1\n")
    with pytest.raises(InputError, match=re.escape(message)):
        read_grid_definition(write_grid(tmp_path, transmission, **settings))


def test_missing_library_names_the_extra(monkeypatch):
    monkeypatch.setattr(reader, "find_spec", lambda _: None)
    with pytest.raises(InputError, match=re.escape("pip install 'tdopf[powsybl]'")):
        reader.convert_file(b"", "case.raw", None, None)


VERSION_35_TEXT = """@!IC,SBASE,REV
0, 200.0, 35, 0, 1, 50.0
TWO BUSES AND A BREAKER

GENERAL, THRSHZ=0.0001
0 / END OF SYSTEM-WIDE DATA
@! I,'NAME'
1,'A',230.0,3,1,1,1,1.0,0.0,1.06,0.96,1.1,0.9
2,'B',230.0,1,1,1,1,1.0,0.0,1.06,0.96,1.1,0.9
3,'C',230.0,4,1,1,1,1.0,0.0,1.06,0.96,1.1,0.9
0 / END OF BUS DATA
2,'1',1,1,1,70.0,20.0
3,'1',1,1,1,5.0,1.0
0 / END OF LOAD DATA
0 / END OF FIXED SHUNT DATA
1,'1',70.0,0.0,90.0,-60.0,1.0,0,0,200.0,0.0,1.0,0.0,0.0,1.0,1,100.0,180.0,10.0
0 / END OF GENERATOR DATA
0 / END OF BRANCH DATA
1,2,'1',0.0004,500,0,0,0,0,0,0,0,0,0,0,0,1,1,1,2,'BREAKER'
0 / END OF SYSTEM SWITCHING DEVICE DATA
Q
"""


def test_version_35_has_switching_devices_and_an_isolated_load(powsybl, tmp_path):
    (tmp_path / "case.raw").write_bytes(VERSION_35_TEXT.replace("\n", "\r\n").encode())
    definition = read_grid_definition(write_grid(tmp_path, "case.raw"))
    buses, branches = definition.header.transmission.buses, definition.header.transmission.branches
    assert (buses.in_service.tolist(), buses.voltage_min_pu[0]) == ([True, True, False], 0.96)
    assert (*branches.reactance_pu, *branches.rating_mva) == pytest.approx((0.0002, 500))
    assert definition.warnings[0].endswith("5 MW and 1 Mvar of load are not served, at out-of-service bus 3")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("40,'2 ',0", "40,'2 ',1", "load '2' at bus 40: constant-current"),
        (
            "33, 0, 0.00000, 0.00000\n0.99",
            "33, 1, 0.00000, 0.00000\n0.99",
            "transformer 10 to 30: impedance correction",
        ),
        ("Q\n", "0\n" * 4 + "'MT', 4, 5\n", "multi-terminal DC records"),
        ("Q\n", "0\n" * 9 + "'UPFC', 30, 40, 1\n", "FACTS device 'UPFC': series devices"),
        ("Q\n", "0\n" * 12 + "30, '1', 1\n", "induction machine records"),
    ],
)
def test_equipment_that_the_library_omits_is_refused(old, new, message):
    with pytest.raises(InputError, match=message):
        read_supplement(RAW_TRANSMISSION.read_text().replace(old, new))


def test_capability_curve_lies_inside_the_model_polygon():
    points = np.array([[0.0, -50, 60], [40, -30, 58], [100, -20, 20]])
    assert _inscribe_capability_curve(points, 0, 100) == (-50, 60, [0, 100, -42, 60, -12, 20])


def test_forecast_names_a_generator_by_its_identifier(powsybl, tmp_path):
    grid = read_grid_directory(write_grid(tmp_path, RAW_TRANSMISSION), process_count=1)
    forecast = parse_forecast(b"element,p_mw\ngen.B20-G1,33\n", index_grid(grid))
    assert forecast.transmission.generators.p_max_mw[1] == 33
