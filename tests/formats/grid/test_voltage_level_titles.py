"""Titles above a table of voltage levels without the columns in kV."""

from tdopf.formats.grid.voltage_levels import list_voltage_level_columns
from tdopf.formats.tables.reader import parse_table


def test_year_in_a_title_is_not_a_voltage_limit():
    data = b"Voltage limits as of January 9, 2027\nfeeder,voltage_min_pu,voltage_max_pu\n*,0.9,1.1\n"
    table = parse_table(data, "table", list_voltage_level_columns([]))
    assert len(table.data) == 1 and not table.warnings
