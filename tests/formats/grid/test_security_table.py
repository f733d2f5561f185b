"""The table [security] of grid.toml."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tdopf.model.branch_ratings import override_ratings
from tdopf.model.errors import InputError
from tdopf.model.security import SecurityPolicy, apply_post_outage_limits, select_outages
from tdopf.model.shortage import select_overload_ratings
from testbed.grids import SMALL_TRANSMISSION, write_grid_directory
from testbed.service import write_grid


def read_definition(directory, **settings):
    """Row 1 of the branches has the ratings 120, 150 and none, row 2 has all three, and the others have only A."""
    text = SMALL_TRANSMISSION.read_text().replace("120 0 0 0", "120 150 0 0", 1)
    (directory / "rated.m").write_text(text.replace("120 0 0 0", "120 130 140 0", 1))
    return read_grid_definition(write_grid_directory(directory, directory / "rated.m", **settings))


def read_header(directory, **settings):
    return decode_header(encode_header(read_definition(directory, **settings).header))


def test_table_is_stored_with_its_defaults(tmp_path):
    assert read_header(tmp_path).settings.security is None
    policy = read_header(tmp_path, security={}).settings.security
    assert policy == SecurityPolicy(None, None, "C", 1.0, 2000, 0.05)
    assert read_definition(tmp_path, security={}).warnings == ()


def test_outages_are_named_as_in_a_forecast(tmp_path):
    network = read_header(tmp_path).transmission
    ends = network.buses.number[[network.branches.to_index[2], network.branches.from_index[2]]]
    generator = f"GEN.{network.buses.number[network.generators.bus_index[1]]}:1"
    table = {"outages": [" Branch.* ", generator], "excluded_outages": ["branch.1", "branch.{}-{}".format(*ends)]}
    branches, generators = select_outages(network, read_header(tmp_path, security=table).settings.security)
    assert (np.flatnonzero(~branches).tolist(), np.flatnonzero(generators).tolist()) == ([0, 2], [1])


@pytest.mark.parametrize(("rating", "expected_mva"), [("A", [120, 120]), ("b", [150, 130]), ("C", [150, 140])])
def test_rating_falls_back_to_the_preceding_one(tmp_path, rating, expected_mva):
    table = {"rating": rating, "rating_scale": 1.5, "voltage_margin_pu": 0.02}
    header = read_header(tmp_path, security=table, shortage={"branch_overload_price_per_mvah": 5000})
    network = header.transmission
    limits = apply_post_outage_limits(network, header.settings.security)
    rows = np.flatnonzero(network.branches.rating_mva == 120)[:2]
    assert limits.branches.rating_mva[rows] == pytest.approx(1.5 * np.array(expected_mva))
    assert limits.buses.voltage_min_pu == pytest.approx(network.buses.voltage_min_pu - 0.02)
    assert limits.buses.voltage_max_pu == pytest.approx(network.buses.voltage_max_pu + 0.02)
    assert select_overload_ratings(network.branches, header.settings.shortage).rating_mva[rows].tolist() == expected_mva


def test_derating_lowers_only_the_post_outage_ratings_that_the_model_lacks(tmp_path):
    header = read_header(tmp_path, security={})
    network, count = header.transmission, len(header.transmission.branches.rating_mva)
    derated = replace(network, branches=override_ratings(network.branches, np.full(count, 0.5), np.full(count, np.nan)))
    ratings = [apply_post_outage_limits(each, header.settings.security).branches for each in (network, derated)]
    assert [each.rating_mva.tolist() for each in ratings] == [[150, 140, 100, 100], [150, 140, 50, 50]]


@pytest.mark.parametrize("model_mva", [100, np.inf])
@pytest.mark.parametrize("forecast_mva", [70, 130])
def test_branch_without_an_emergency_rating_has_the_forecasts_rating_after_an_outage(tmp_path, model_mva, forecast_mva):
    header = read_header(tmp_path, security={}, shortage={"branch_overload_price_per_mvah": 100})
    own = replace(header.transmission.branches, rating_mva=np.full(4, float(model_mva)), emergency_rating_mva=None)
    branches = override_ratings(own, np.full(4, np.nan), np.array([forecast_mva, np.nan, np.nan, np.nan]))
    network = apply_post_outage_limits(replace(header.transmission, branches=branches), header.settings.security)
    assert network.branches.rating_mva.tolist() == [forecast_mva, model_mva, model_mva, model_mva]
    assert select_overload_ratings(branches, header.settings.shortage).rating_mva[0] == max(model_mva, forecast_mva)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"outages": ["branch.99"]}, "outages: 'branch.99': unknown element; the network has branch.1 to branch."),
        ({"excluded_outages": ["gen.0"]}, "excluded_outages: 'gen.0': unknown element"),
        ({"outages": ["bus.1"]}, "'bus.1': expected a branch or a generator"),
        ({"outages": "branch.*"}, r"Expected `array`, got `str` - at `\$.outages`"),
        ({"outages": []}, "selects no outage"),
        ({"outages": ["gen.1"], "excluded_outages": ["gen.*"]}, "selects no outage"),
        ({"rating": "D"}, "rating is 'D'; expected 'A', 'B' or 'C'"),
        ({"rating_scale": 0}, r"> 0.0 - at `\$.rating_scale`"),
        ({"voltage_margin_pu": 0.6}, r"<= 0.5 - at `\$.voltage_margin_pu`"),
        ({"overload_price_per_mvah": float("nan")}, r"at `\$.overload_price_per_mvah`"),
        ({"exclude_outages": []}, "unknown key 'exclude_outages'; did you mean 'excluded_outages'"),
    ],
)
def test_bad_value_is_named(tmp_path, table, message):
    with pytest.raises(InputError, match=rf"grid\.toml: .*security.*{message}"):
        read_definition(tmp_path, security=table)


def test_ratings_that_defeat_their_purpose_have_a_warning(tmp_path):
    [missing] = read_grid_definition(write_grid_directory(tmp_path, SMALL_TRANSMISSION, security={})).warnings
    assert "no branch has such a rating above its rating A" in missing
    [lower] = read_definition(tmp_path, security={"rating_scale": 0.9}).warnings
    assert "is below rating A" in lower


def test_policy_is_no_input_of_a_feeder_import(tmp_path):
    plain, secure = (read_grid_definition(write_grid(tmp_path, "g", **each)) for each in ({}, {"security": {}}))
    assert [feeder.settings for feeder in plain.feeders] == [feeder.settings for feeder in secure.feeders]
