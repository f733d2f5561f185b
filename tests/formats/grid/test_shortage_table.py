"""The table [shortage] of grid.toml."""

import pytest

from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tdopf.model.errors import InputError
from tdopf.model.shortage import ShortagePolicy
from testbed.grids import SMALL_TRANSMISSION, write_grid_directory
from testbed.service import run_tdopf, write_grid


def read_definition(directory, transmission=SMALL_TRANSMISSION, **settings):
    return read_grid_definition(write_grid_directory(directory, transmission, **settings))


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, None),
        ({"shortage": {}}, ShortagePolicy(10_000, 850, None)),
        ({"shortage": {"lost_load_price_per_mwh": 3500, "reserve_price_per_mwh": 90.5}}, ShortagePolicy(3500, 90.5)),
    ],
)
def test_table_is_stored_with_its_defaults(tmp_path, settings, expected):
    definition = read_definition(tmp_path, **settings)
    assert decode_header(encode_header(definition.header)).settings.shortage == expected
    assert definition.warnings == ()


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"lost_load_price_per_mwh": 0}, r">= 1.0 - at `\$.lost_load_price_per_mwh`"),
        ({"lost_load_price_per_mwh": float("nan")}, r"nan.* at `\$.lost_load_price_per_mwh`"),
        ({"reserve_price_per_mwh": "850"}, r"got `str` - at `\$.reserve_price_per_mwh`"),
        ({"branch_overload_price_per_mvah": float("inf")}, r"<= 1000000.0 - at `\$.branch_overload_price_per_mvah`"),
        ({"lost_load_price": 9000}, "unknown key 'lost_load_price'; did you mean 'lost_load_price_per_mwh'"),
        ({"max_tap_moves": 2}, r"'max_tap_moves' belongs above the first \[table\]"),
        (True, "Expected `object | null`, got `bool`"),
    ],
)
def test_bad_value_is_named(tmp_path, table, message):
    with pytest.raises(InputError, match=rf"grid\.toml: .*shortage.*{message}"):
        read_definition(tmp_path, shortage=table)


def test_grid_check_warns_about_prices_that_defeat_their_purpose(tmp_path):
    table = {"lost_load_price_per_mwh": 35, "branch_overload_price_per_mvah": 5000}
    offer, rating = run_tdopf("grid", "check", write_grid(tmp_path, "g", shortage=table), "--json")["warnings"]
    assert "= 35 is below the offer of 1 generator(s), such as gen.2 at 36.4 $/MWh" in offer
    assert "no branch has a rating B or C above its rating A" in rating
    (tmp_path / "rated.m").write_text(SMALL_TRANSMISSION.read_text().replace("120 0 0 0", "120 0 150 0", 1))
    assert (
        read_definition(tmp_path, tmp_path / "rated.m", shortage=table | {"lost_load_price_per_mwh": 37}).warnings == ()
    )


def test_prices_are_no_input_of_a_feeder_import(tmp_path):
    plain, priced = (read_grid_definition(write_grid(tmp_path, "g", **each)) for each in ({}, {"shortage": {}}))
    assert [feeder.settings for feeder in plain.feeders] == [feeder.settings for feeder in priced.feeders]
