"""Thousands separators, durations and other names of ``offset_minutes``, by table version."""

import io

import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.formats.forecast.reader import parse_forecast, parse_forecast_table
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tests.support.fuzzing import fuzz_settings
from tests.support.two_bus_grid import read_two_bus_grid

RESERVES = "mpc.reserves.zones = [1 1 0]; mpc.reserves.req = 40; mpc.reserves.cost = [1; 2];"
FIXED_DC_LINE = "mpc.dcline = [1 2 1 0 0 0 0 1 1 50 50 -9 9 -9 9 0 0.03];"


@pytest.fixture(scope="module")
def index(tmp_path_factory):
    return index_grid(read_two_bus_grid(tmp_path_factory.mktemp("grid"), RESERVES + FIXED_DC_LINE))


def encode_parquet(**columns):
    pd.DataFrame(columns).to_parquet(buffer := io.BytesIO())
    return buffer.getvalue()


def encode_durations(unit):
    offsets = pd.to_timedelta([0, 1, 2], "min").as_unit(unit)
    return encode_parquet(element=["bus.2"] * 3, scale=[1, 1.1, 1.2], offset_minutes=offsets)


@settings(fuzz_settings)
@given(st.lists(st.integers(-(10**9), 10**9), min_size=1, max_size=5), st.sampled_from([",,.", ";.,", "\t,.", "\t.,"]))
def test_grouped_integers_are_read_if_a_cell_shows_the_decimal_mark(values, marks):
    delimiter, separator, decimal_mark = marks
    cells = [f"{value:,}".replace(",", separator) for value in values] + [f"0{decimal_mark}92"]
    text = f"element{delimiter}p_mw\n" + "".join(f'bus.1{delimiter}"{cell}"\n' for cell in cells)
    assert parse_forecast_table(text.encode(), "forecast").data["p_mw"].to_pylist() == [*values, 0.92]


def test_several_groups_show_the_separator_and_one_does_not():
    table = parse_forecast_table(b'element,p_mw\nbus.1,"1,200,000"\nbus.2,"1,250"\n', "forecast")
    assert table.data["p_mw"].to_pylist() == [1_200_000, 1250]
    with pytest.raises(InputError, match="could mark decimals or thousands"):
        parse_forecast_table(b'element,p_mw\nbus.2,"1,250"\n', "forecast")


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_durations_are_offsets_in_minutes(index, unit):
    assert [each.offset_minutes for each in parse_forecast(encode_durations(unit), index).advisory] == [1, 2]


def test_duration_in_another_column_is_refused(index):
    with pytest.raises(InputError, match="the column 'p_mw' has type duration"):
        parse_forecast(encode_parquet(element=["bus.2"], p_mw=pd.to_timedelta([5], "s")), index)


@pytest.mark.parametrize(
    "name",
    [
        "offset",
        "Minutes",
        "minutes_ahead",
        "offset_hours",
        "lead_time",
        "Horizon (min)",
        "time offset s",
        "t_offset",
        "delay_min",
    ],
)
def test_other_name_of_the_offset_is_refused_unless_the_table_is_stored(index, name):
    data = f"element,in_service,{name}\ngen.1,false,30\n".encode()
    with pytest.raises(InputError, match="did you mean 'offset_minutes'"):
        parse_forecast(data, index)
    assert not parse_forecast(data, index, table_version=4).transmission.generators.in_service[0]


def test_dc_schedule_with_negative_losses_is_refused_unless_the_table_is_stored(index):
    assert parse_forecast(b"element,p_mw\ndcline.1,30\n", index).transmission.dc_lines.p_max_mw[0] == 30
    with pytest.raises(InputError, match=r"dcline\.1: its losses are negative"):
        parse_forecast(data := b"element,p_mw\ndcline.1,-100\n", index)
    assert parse_forecast(data, index, table_version=4).transmission.dc_lines.p_max_mw[0] == -97


@pytest.mark.parametrize(
    "data",
    [
        encode_durations("s"),
        b'element,p_mw\ngen.1,"1,200"\ngen.2,0.5\n',
        b"element,reserve_cost_per_mwh\ngen.1,-1\n",
    ],
    ids=["duration", "separator", "negative_offer"],
)
def test_table_that_version_4_would_misread_waits_for_the_upgrade(index, data):
    parse_forecast(data, index)
    parse_forecast(b"element,p_mw,offset_minutes\ngen.1,90,\ngen.1,80,5\n", index, stored_version=4)
    with pytest.raises(InputError, match="only once every host is upgraded"):
        parse_forecast(data, index, stored_version=4)


@pytest.mark.parametrize(
    "text", ["element;p_mw\nbus.1;1,250\nbus.2;0.9\n", 'element,p_mw\nbus.1,1.250\nbus.2,"12,5"\n']
)
def test_cell_that_contradicts_the_delimiter_shows_no_thousands_separator(text):
    with pytest.raises(InputError, match="could mark decimals or thousands"):
        parse_forecast_table(text.encode(), "forecast")


@pytest.mark.parametrize("name", ["dt", "interval_minutes", "hour"])
def test_date_or_length_of_the_interval_is_ignored_with_a_warning(index, name):
    (warning,) = parse_forecast(f"element,scale,{name}\nbus.2,1,5\n".encode(), index).warnings
    assert name in warning
