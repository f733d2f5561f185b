"""Open defects: titles that are refused as data rows."""

import pytest

from tdopf.formats.bus_branch.bus_numbers import BUS_NUMBER_COLUMNS
from tdopf.formats.grid.voltage_levels import VOLTAGE_LEVEL_COLUMNS
from tdopf.formats.tables.reader import parse_table
from tdopf.model.errors import InputError


@pytest.mark.xfail(strict=True, raises=InputError, reason="the title reads like a data row")
@pytest.mark.parametrize(
    ("table", "columns"),
    [(b"id,bus\nA,1\n", BUS_NUMBER_COLUMNS), (b"feeder,voltage_min_pu\n*,0.9\n", VOLTAGE_LEVEL_COLUMNS)],
)
def test_version_above_the_header_is_ignored(table, columns):
    assert len(parse_table(b"Version,2\n" + table, "table", columns).data) == 1
