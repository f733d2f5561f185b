"""The layouts and limits of Parquet input."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tdopf.formats.tables import parquet_input
from tdopf.formats.tables.reader import Column, ColumnKind, parse_table
from tdopf.model.errors import InputError

COLUMNS = (Column("element"), Column("scale", ColumnKind.NUMBER))
SHARED_PREFIXES = {"use_dictionary": False, "column_encoding": {"element": "DELTA_BYTE_ARRAY"}}


def encode_parquet(columns, **options):
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output, compression="zstd", **options)
    return output.getvalue()


def test_row_limit_is_refused_before_decoding(monkeypatch):
    monkeypatch.setattr(parquet_input, "MAX_ROW_COUNT", 2)
    with pytest.raises(InputError, match="3 rows exceed the limit of 2 rows"):
        parse_table(encode_parquet({"scale": [1.0] * 3}), "forecast", COLUMNS)


@pytest.mark.parametrize("column_count", [5000, 20_000])
def test_error_about_a_wide_header_is_short(column_count):
    data = encode_parquet({str(index): pa.nulls(0) for index in range(column_count)})
    with pytest.raises(InputError, match=r"'element' is missing|20000 columns exceed") as raised:
        parse_table(data, "forecast", [Column("element", required=True)])
    assert len(str(raised.value)) < 1000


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
@pytest.mark.parametrize("name_count", [100, 20_000])
def test_every_layout_gives_the_same_rows(options, name_count):
    row_count = 20_000
    records = [{"element": f"load.{index % name_count}", "scale": index / 8} for index in range(row_count)]
    columns = {name: [record[name] for record in records] for name in ("element", "scale")}
    data = encode_parquet({"ignored": [{"a": 1, "b": [2]}] * row_count, **columns}, **options)
    assert parse_table(data, "forecast", COLUMNS).to_records() == records


def test_table_without_rows_is_read():
    assert parse_table(encode_parquet({"element": pa.array([], pa.string())}), "forecast", COLUMNS).to_records() == []
