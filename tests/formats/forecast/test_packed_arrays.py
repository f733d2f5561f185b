import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.formats.codec import decode_value, encode_value
from tdopf.model.feeder_limits import LimitRow
from tdopf.model.forecast import FeederOverrides, OverrideTable, pack_overrides
from tdopf.model.packed_arrays import concatenate_packed, pack_slices

SPECIAL_VALUES = st.sampled_from([np.nan, -0.0, 0.0, np.inf, 2.0**52, 65535.0, 6.5535, 2.0**32 - 1]) | st.floats()


@st.composite
def generate_array(draw):
    """Return runs of decimals, with a few arbitrary values among them."""
    rng = np.random.default_rng(draw(st.integers(0, 1000)))
    limit, digit_count = draw(st.sampled_from([1, 100, 32768, 2**31, 2**55])), draw(st.integers(0, 11))
    values = rng.integers(-limit, limit, draw(st.integers(0, 30))) / 10**digit_count
    values = rng.permutation(np.append(values, draw(st.lists(SPECIAL_VALUES, max_size=2))))
    return np.repeat(values, draw(st.sampled_from([1, 1, 3, 20])))


def pack_array(values):
    return pack_slices(values, [0], [len(values)])


def encode_with_one_nan(values):
    return np.where(np.isnan(values), np.nan, values).tobytes()


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(generate_array(), min_size=1, max_size=5))
def test_selected_arrays_keep_every_bit(arrays):
    packed = concatenate_packed(list(map(pack_array, arrays))).select_arrays(np.arange(len(arrays))[::-1])
    for index, expected in enumerate(reversed(arrays)):
        assert encode_with_one_nan(packed.unpack_array(index)) == encode_with_one_nan(expected)


@pytest.mark.parametrize(
    ("values", "expected_word_count"),
    [
        (np.repeat([np.pi, np.nan], 200), 5),
        (np.append(np.arange(398), [65534, np.nan]) / 1e4, 102),
        (np.append(np.arange(398), [65535, np.nan]) / 1e4, 202),
        (np.append(np.arange(398), [2**32 - 1, np.nan]) / 1e4, 401),
        (np.full(7, np.nan), 4),
        (np.sqrt(np.arange(400)), 401),
    ],
)
def test_the_shortest_exact_encoding_is_used(values, expected_word_count):
    packed = pack_array(values)
    assert len(packed.words) == expected_word_count
    np.testing.assert_array_equal(packed.unpack_array(0), values)


def test_selected_feeders_keep_their_overrides_in_transport():
    feeders = [
        FeederOverrides({"scale": np.array([1.5, np.nan])}),
        FeederOverrides(),
        FeederOverrides({"in_service": np.array([1.0, 0.0])}, (LimitRow(3, "line.a", 0.5, 0.5, 0.5),)),
    ]
    table = decode_value(encode_value(pack_overrides(feeders).select_feeders(np.array([2, 0]))), OverrideTable)
    assert encode_value(list(table)) == encode_value([feeders[2], feeders[0]])
    assert table.get_service_flags().tolist() == [False, True]
