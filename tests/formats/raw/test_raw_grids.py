"""Grids with a RAW model: their tables, forecasts and solutions."""

import re

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.matpower.writer import format_matpower
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from testbed.grids import RAW_TRANSMISSION, SMALL_TRANSMISSION, write_grid_directory
from tests.support.raw_files import format_raw_text

LINE_WITH_REACTOR = "1,3,'2',0.01,0.06,0.6,0,0,0,0.02,0,0,-0.5"


def read_raw_grid(directory, text, cost_rows="gen.1,20,\n*,40,", **settings):
    (directory / "case.raw").write_bytes(text.encode("cp1252"))
    (directory / "costs.csv").write_text(f"generator,cost_per_mwh,cost_per_mw2h\n{cost_rows}\n")
    write_grid_directory(directory, "case.raw", generator_costs="costs.csv", **settings)
    return read_grid_directory(directory, process_count=1)


def solve_dispatch(grid, forecast_text=None):
    forecast = forecast_text and parse_forecast(forecast_text.encode(), index_grid(grid))
    table = decode_table(solve_grid(grid, forecast, process_count=1)["generators.parquet"])
    return table["p_mw"].to_numpy() + 1j * table["q_mvar"].to_numpy()


def test_cost_table_names_generators_by_identifier_or_row(tmp_path):
    grid = read_raw_grid(tmp_path, RAW_TRANSMISSION.read_text(), "*,20,0.01\nb20-g1,35,\ngen.3,50,")
    assert grid.header.transmission.generators.cost_polynomial.tolist() == [[0, 20, 0.01], [0, 35, 0], [0, 50, 0]]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("B10-G1,20,\nB20-G1,20,", "generator 'B20-G2' has no row, and none is for *"),
        ("*,20,\nother,20,", "data row 2: generator 'other': no generators have this identifier or name"),
        ("*,20,\ngen.1,20,\nB10-G1,20,", "data row 3: generator 'B10-G1': an earlier row is for the same generator"),
        ("*,,", "cost_per_mwh must be a finite number"),
    ],
)
def test_invalid_cost_table_names_the_generator(tmp_path, rows, message):
    with pytest.raises(InputError, match=re.escape(message)):
        read_raw_grid(tmp_path, RAW_TRANSMISSION.read_text(), rows)


def test_forecast_names_elements_by_identifier_or_name(tmp_path):
    grid = read_raw_grid(tmp_path, RAW_TRANSMISSION.read_text().replace("SHIFTER", "M\u00fchle"))
    rows = "element,p_mw,in_service\ngen.B20-G1,33,\nbranch.L-10-20-2,,true\nbranch.MU\u0308HLE,,false\n"
    network = parse_forecast(rows.encode(), index_grid(grid)).transmission
    assert network.generators.p_max_mw[1] == 33
    assert network.branches.in_service[:4].tolist() == [True, True, True, False]


@pytest.mark.parametrize(("encoding", "name"), [("cp1252", "M\u00fchle"), ("utf-8", "Mu\u0308hle")])
def test_ramp_table_matches_an_accented_name_in_a_matpower_case(tmp_path, encoding, name):
    text = SMALL_TRANSMISSION.read_text()
    other_names = "; ''" * (len(parse_matpower(text, "case").generators.bus_index) - 1)
    (tmp_path / "case.m").write_text(f"{text}\nmpc.gen_name = {{'M\u00fchle'{other_names}}};\n", encoding=encoding)
    (tmp_path / "ramps.csv").write_text(f"element,ramp_mw\ngen.{name},5\n", encoding="utf-8")
    grid = read_grid_directory(write_grid_directory(tmp_path, "case.m", generator_ramps="ramps.csv"), process_count=1)
    assert grid.header.settings.generator_ramp_mw[0] == 5


def test_load_at_an_isolated_bus_gets_a_warning(tmp_path):
    read_raw_grid(tmp_path, format_raw_text(bus="4,'SPARE',230,4", load="4,'1',1,1,1,5,1"))
    (warning,) = read_grid_definition(tmp_path).warnings
    assert warning.endswith("5 MW and 1 Mvar of load are not served, at out-of-service bus 4")


def test_line_shunts_act_as_bus_shunts_and_open_with_their_line(tmp_path):
    grid = read_raw_grid(tmp_path, format_raw_text(branch=LINE_WITH_REACTOR))
    with_bus_shunts = format_raw_text(branch="1,3,'2',0.01,0.06,0.6", fixed_shunt="1,'1',1,2,0\n3,'1',1,0,-50")
    assert solve_dispatch(grid) == pytest.approx(solve_dispatch(read_raw_grid(tmp_path, with_bus_shunts)), abs=1e-3)
    without_line = solve_dispatch(read_raw_grid(tmp_path, format_raw_text()))
    assert solve_dispatch(grid, "element,in_service\nbranch.4,false\n") == pytest.approx(without_line, abs=1e-3)


def test_matpower_export_has_line_shunts_at_their_buses(tmp_path):
    network = read_raw_grid(tmp_path, format_raw_text(branch=LINE_WITH_REACTOR)).header.transmission
    buses = parse_matpower(format_matpower(network, "case"), "case").buses
    assert (buses.shunt_mw.tolist(), buses.shunt_mvar.tolist()) == ([2, 0, 0], [0, 0, -50])


def test_forecast_cannot_close_a_transformer_with_impedance_correction(tmp_path):
    transformer = "1,3,0,'T',1,1,1,0,0,2,'',0\n0,0.1\n1,0,0,90,0,0,0,0,1.1,0.9,1.1,0.9,33,4\n1.0"
    grid = read_raw_grid(tmp_path, format_raw_text(transformer=transformer))
    with pytest.raises(InputError, match=r"branch\.4 cannot return to service"):
        parse_forecast(b"element,in_service\nbranch.4,true\n", index_grid(grid))


@pytest.mark.parametrize("p_mw", [0, 20, 60])
@pytest.mark.parametrize(("mode", "power_factor"), [(2, 0.98), (3, -0.98)])
def test_wind_generator_keeps_its_power_factor_at_the_forecast_output(tmp_path, mode, power_factor, p_mw):
    generator = f"3,'W',50,0,9999,-9999,1,0,100,0,1,0,0,1,1,100,50,0,1,1,0,1,0,1,0,1,{mode},{power_factor}"
    text = format_raw_text(generator=generator).replace("'BUS 3',230,1", "'BUS 3',230,2")
    grid = read_raw_grid(tmp_path, text, "*,20,0.01\ngen.3,0,", secondary_cost_scale=0)
    output_mva = solve_dispatch(grid, f"element,p_mw\ngen.B3-GW,{p_mw}\n")[2]
    assert output_mva == pytest.approx(p_mw * (1 + 1j * np.tan(np.arccos(power_factor))), abs=1e-3)
