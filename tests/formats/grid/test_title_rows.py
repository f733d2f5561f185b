"""The distinction between titles and data rows above the header of a grid's tables."""

import pytest

from tdopf.formats.bus_branch.costs import list_cost_columns
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.tables import FEEDER_COLUMNS
from tdopf.formats.grid.voltage_levels import list_voltage_level_columns
from tdopf.formats.tables.reader import Column, ColumnKind, parse_table
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_powsybl import RAW_TRANSMISSION, write_grid
from tests.support.cgmes_files import CgmesModel

TITLES = ["Version,3", "Version,3,,,", "Version,3,draft", "January 9, 2027, 08:00"]
TITLES += ["Voltage limits,2027", "Feeders as of January 9, 2027,,"]


def check_rows_above_header(header, columns, data_rows):
    for title in TITLES:
        assert not len(parse_table(f"{title}\n{header}\n".encode(), "table", columns).data)
    for row in data_rows:
        with pytest.raises(InputError, match="is above the header"):
            parse_table(f"{row}\n{header}\n".encode(), "table", columns)


@pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl")
@pytest.mark.parametrize("header", ["generator,cost_per_mwh", "generator,cost_per_mwh,cost_per_mw2h"])
def test_cost_row_names_a_generator(header):
    pytest.importorskip("pypowsybl")
    check_rows_above_header(
        header, list_cost_columns(CgmesModel().convert()), ["*,50", "G1,10", "gen.2,10,0", "G1x,10", "gne.2,10"]
    )


def test_feeder_row_names_a_file():
    rows = ["alder,2,m.dss", "alder road north 2,2,a/Master.DSS,1"]
    check_rows_above_header("feeder,bus,model,source_ratio", FEEDER_COLUMNS, rows)


def test_voltage_level_row_has_a_limit():
    header = "feeder,min_kv,max_kv,voltage_min_pu,voltage_max_pu"
    check_rows_above_header(header, list_voltage_level_columns([]), ["*,1,20,0.9", ",,1,,1.1"])


def test_voltage_level_row_names_a_feeder():
    header, columns = "feeder,voltage_min_pu", list_voltage_level_columns(["alder"])
    check_rows_above_header(header, columns, ["Alder,1", "aldre,0.9"])
    table = parse_table(f"Version,2\n{header}\n*,0.9\n".encode(), "table", columns)
    assert len(table.data) == 1 and "['Version', '2']" in table.warnings[0]


def test_bus_number_row_names_a_bus(tmp_path):
    write_grid(tmp_path, RAW_TRANSMISSION, bus_numbers="buses.csv")
    (tmp_path / "buses.csv").write_text("Version,2\nid,bus\neast,77\n")
    assert 77 in read_grid_definition(tmp_path).header.transmission.buses.number
    (tmp_path / "buses.csv").write_text("east,77\nid,bus\n")
    with pytest.raises(InputError, match="is above the header"):
        read_grid_definition(tmp_path)


def test_forecast_row_with_an_invalid_cell_is_no_title():
    columns = [Column("element", required=True), Column("p_mw", ColumnKind.NUMBER), Column("q_mvar", ColumnKind.NUMBER)]
    check_rows_above_header("element,p_mw,q_mvar", columns, ["bus.1,5,NA"])
