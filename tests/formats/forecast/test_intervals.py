"""``offset_minutes`` splits a forecast into its binding and advisory intervals."""

import io
import re
from dataclasses import replace

import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.forecast.reader import parse_forecast, read_forecast
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast
from tests.formats.forecast.test_forecast import build_grid, get_conditions, parse_lines
from tests.support.fuzzing import fuzz_settings

HEADER = "feeder,element,scale,p_mw,q_mvar,cost_per_mwh,in_service,rating_scale"


def assert_equal_intervals(interval, expected):
    assert encode_value(interval.transmission) == encode_value(expected.transmission)
    for name in build_grid()[0].header.feeder_names:
        assert encode_value(get_conditions(interval, name)) == encode_value(get_conditions(expected, name))


@pytest.mark.parametrize(
    ("binding", "advisory", "expected"),
    [
        (["*,load.*,1.1"], [",bus.2,,40"], ["*,load.*,1.1", ",bus.2,,40"]),
        (["*,load.*,1.1", ",bus.2,,40,9"], ["*,LOAD.* ,1.2", ",bus.2,,50"], ["*,load.*,1.2", ",bus.2,,50,9"]),
        ([",bus.2,,40,9", ",bus.3,2"], [",bus.2,0.5", ",bus.3,,7"], [",bus.2,0.5", ",bus.3,,7"]),
        ([",gen.1,,,,31"], [",gen.1,,90"], [",gen.1,,90,,31"]),
        (["radial,load.a,2"], ["*,load.a,3", "radial,load.*,4"], ["radial,load.a,2", "*,load.a,3", "radial,load.*,4"]),
        (["*,pvsystem.*,0.5"], ["*,pvsystem.*,,,0,7"], ["*,pvsystem.*,0.5,,,7"]),
        ([",branch.1,,,,,false"], [",branch.1,,,,,true"], [",branch.1,,,,,true"]),
        (["radial,line.*,,,,,,0.9"], ["radial,Line.*,,,,,,0.8"], ["radial,line.*,,,,,,0.8"]),
        ([], [",bus.*,1.1"], [",bus.*,1.1"]),
    ],
)
def test_interval_inherits_the_cells_that_it_does_not_replace(binding, advisory, expected):
    rows = [*(f"7.5,{row}" for row in advisory), *(f",{row}" for row in binding), "240,,gen.2,,,,40"]
    forecast = decode_value(encode_value(parse_lines(f"offset_minutes,{HEADER}", *rows)), Forecast)
    assert [interval.offset_minutes for interval in forecast.advisory] == [7.5, 240]
    assert_equal_intervals(forecast, parse_lines(HEADER, *binding))
    assert_equal_intervals(forecast.advisory[0], parse_lines(HEADER, *expected))
    assert_equal_intervals(forecast.advisory[1], parse_lines(HEADER, *expected, ",gen.2,,,,40"))


@settings(fuzz_settings, max_examples=25)
@given(
    st.dictionaries(
        st.tuples(st.sampled_from([0, 5, 15]), st.sampled_from(["*,load.*", "*,load.b", "radial,load.b", ",bus.2"])),
        st.floats(0, 10),
    )
)
def test_latest_row_of_each_name_applies_in_csv_and_parquet(scales):
    text = "\n".join(["offset_minutes,feeder,element,scale", *(f"{k[0]},{k[1]},{v}" for k, v in scales.items())])
    frame = pd.read_csv(io.StringIO(text), converters={"scale": float})
    for data in (text.encode(), frame.astype({"element": "category"}).to_parquet(row_group_size=3)):
        forecast = parse_forecast(data, build_grid()[1])
        assert {interval.offset_minutes for interval in forecast.advisory} == {offset for offset, _ in scales} - {0}
        for interval in (forecast, *forecast.advisory):
            rows = {name: value for (at, name), value in sorted(scales.items()) if at <= interval.offset_minutes}
            assert_equal_intervals(interval, parse_lines(HEADER, *(f"{name},{value}" for name, value in rows.items())))


def test_measurements_apply_to_the_binding_interval_only():
    header = "offset_minutes,feeder,element,measured_p_mw,stored_kwh,p_mw"
    rows = ("0,,gen.1,50,,170", "0,radial,storage.battery,,700")
    forecast = parse_lines(header, *rows, "5,,gen.1,60", "5,radial,storage.battery,,600")
    assert_equal_intervals(forecast, parse_lines(header, *rows))
    assert_equal_intervals(forecast.advisory[0], parse_lines(header, ",,gen.1,,,170"))
    assert forecast.warnings == tuple(
        f"forecast: {name} applies only to the binding interval, and is ignored in 1 rows with an offset_minutes, the "
        f"first being data row {row}"
        for name, row in (("measured_p_mw", 3), ("stored_kwh", 4))
    )


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (["-5,,bus.2,1"], "forecast: data row 2 (element 'bus.2'): offset_minutes is -5; expected 0 to 240"),
        (["241,,bus.2,1"], "data row 2 (element 'bus.2'): offset_minutes is 241"),
        (["soon,,bus.2,1"], "data row 2: offset_minutes"),
        (["5,,bus.3,1", ",,bus.99,1"], "forecast: data row 3 (element 'bus.99'): unknown element"),
        (["5,,bus.99,1", "10,,bus.3,1"], "forecast: offset_minutes 5: data row 2 (element 'bus.99'): unknown element"),
        (["5,,bus.2,1", "5,,BUS.2,2"], "data row 3 (element 'BUS.2'): duplicate of data row 2"),
        (["5,,bus.2,-1"], "data row 2 (element 'bus.2'): scale is -1"),
        (["5,,bus.2,1,40"], "data row 2 (element 'bus.2'): give either scale, or p_mw and q_mvar"),
        (["5,,bus.2"], "data row 2 (element 'bus.2'): the row has no value"),
        (["5,radial,line.x,,,,,,0.9", "9,,bus.3,1"], "data row 2 (feeder 'radial', element 'line.x')"),
        (
            [f"{offset},,bus.2,1" for offset in range(1, 98)],
            "offset_minutes has 97 values above 0; expected at most 96",
        ),
    ],
)
def test_bad_row_is_reported_once_with_its_number(tmp_path, rows, message):
    (path := tmp_path / "forecast").write_text("\n".join([f"offset_minutes,{HEADER}", ",,bus.2,1.1", *rows]))
    with pytest.raises(InputError, match=re.escape(message)) as raised:
        read_forecast(path, build_grid()[0])
    assert len(raised.value.problems) == 1


def test_horizon_ends_before_an_island_without_supply():
    rows = ("5,,bus.2,1.1", "10,,branch.1,,,,,false", "10,,branch.3,,,,,false", "20,,branch.1,,,,,true")
    forecast = parse_lines(f"offset_minutes,{HEADER}", *rows)
    assert [interval.offset_minutes for interval in forecast.advisory] == [5]
    assert forecast.warnings[0].startswith("forecast: the intervals from offset_minutes 10 are ignored: ")
    assert_equal_intervals(replace(forecast, advisory=()), parse_lines(HEADER))


def test_earlier_table_versions_have_no_advisory_intervals():
    data, index = b"offset_minutes,element,scale\n5,bus.2,1.1", build_grid()[1]
    assert parse_forecast(data, index, table_version=3).advisory == ()
    with pytest.raises(InputError, match="offset_minutes only once every host is upgraded"):
        parse_forecast(data, index, stored_version=3)
