"""Small Parquet files that decode to large tables."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tdopf.formats.tables import parquet_input
from tdopf.formats.tables.reader import Column, ColumnKind, parse_table
from tdopf.formats.tables.thrift import encode_integer
from tdopf.model.errors import InputError

COLUMNS = (Column("element", is_categorical=True), Column("scale", ColumnKind.NUMBER))
LIMIT_BYTES = 4 << 20
LONG_TEXT = pa.repeat("x" * 10_000, 4000)
DISTINCT_TEXT = pa.array(map(str, range(3000)))
SHARED_PREFIXES = {"use_dictionary": False, "column_encoding": {"element": "DELTA_BYTE_ARRAY"}}


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(parquet_input, "MAX_DECODED_BYTES", LIMIT_BYTES)
    monkeypatch.setattr(parquet_input, "_MAX_BATCH_BYTES", LIMIT_BYTES // 8)


def encode_parquet(columns, **options):
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output, compression="zstd", **options)
    return output.getvalue()


@pytest.mark.parametrize(
    ("columns", "options"),
    [
        pytest.param({"element": LONG_TEXT}, {}, id="dictionary"),
        pytest.param(
            {"element": pa.concat_arrays([LONG_TEXT, DISTINCT_TEXT])},
            {"dictionary_pagesize_limit": 11_000},
            id="full dictionary",
        ),
        pytest.param({"element": LONG_TEXT.dictionary_encode()}, {}, id="categorical"),
        pytest.param({"element": LONG_TEXT}, {"use_dictionary": False}, id="compression"),
        pytest.param({"element": LONG_TEXT}, SHARED_PREFIXES, id="shared prefixes"),
        pytest.param({"element": LONG_TEXT}, SHARED_PREFIXES | {"data_page_version": "2.0"}, id="version 2 pages"),
        pytest.param({"element": pa.nulls(4000, pa.binary(10_000))}, {}, id="wide nulls"),
        pytest.param({"scale": pa.repeat(1.0, 1_000_000)}, {}, id="run lengths"),
    ],
)
def test_expansion_beyond_the_limit_is_refused(columns, options):
    data = encode_parquet(columns, **options)
    assert len(data) < 20_000
    with pytest.raises(InputError, match=f"decoded bytes exceed the limit of {LIMIT_BYTES}"):
        parse_table(data, "forecast", COLUMNS)


def test_size_in_the_footer_is_not_trusted():
    data = encode_parquet({"element": LONG_TEXT}, use_dictionary=False)
    _, stated_size = encode_integer(pq.read_metadata(io.BytesIO(data)).row_group(0).total_byte_size)
    data = data.replace(stated_size, encode_integer(LIMIT_BYTES // 2)[1])
    assert pq.read_metadata(io.BytesIO(data)).row_group(0).total_byte_size < LIMIT_BYTES
    with pytest.raises(InputError, match="decoded bytes exceed the limit"):
        parse_table(data, "forecast", COLUMNS)


def test_nested_column_is_refused_by_name():
    with pytest.raises(InputError, match="the column 'scale' has type list"):
        parse_table(encode_parquet({"scale": [[1.0, 2.0]]}), "forecast", COLUMNS)


@pytest.mark.parametrize(
    "options",
    [
        {},
        SHARED_PREFIXES,
        {"use_dictionary": False},
        {"use_dictionary": False, "column_encoding": {"element": "DELTA_LENGTH_BYTE_ARRAY"}},
        {"dictionary_pagesize_limit": 100, "data_page_size": 100},
        {"data_page_version": "2.0", "row_group_size": 700, "write_page_index": True, "write_page_checksum": True},
    ],
)
def test_every_layout_gives_the_same_rows(options):
    row_count = 3000
    records = [{"element": f"load.{index}", "scale": index / 8} for index in range(row_count)]
    columns = {name: [record[name] for record in records] for name in ("element", "scale")}
    data = encode_parquet({"ignored": [{"a": 1, "b": [2]}] * row_count, **columns}, **options)
    assert parse_table(data, "forecast", COLUMNS).to_records() == records


def test_table_without_rows_is_read():
    assert parse_table(encode_parquet({"element": LONG_TEXT[:0]}), "forecast", COLUMNS).to_records() == []
