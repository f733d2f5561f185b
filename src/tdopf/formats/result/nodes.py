"""The encoder of nodes.parquet, which many processes write at once.

Each feeder's rows are a *part*: a complete Parquet file with one row group. The whole table is the concatenation of
the parts and one more footer, whose offsets point into them. Readers follow offsets, so they skip the inner footers.

    PAR1 pages footer PAR1 | PAR1 pages footer PAR1 | ... | footer of all row groups PAR1

No Parquet library can move an encoded row group, so this module writes the metadata itself. The numbers in the
structures are the field identifiers of parquet.thrift. Decoding is left to PyArrow.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from tdopf.formats.tables.arrow_arrays import join_names
from tdopf.formats.tables.thrift import (
    BINARY,
    I32,
    I64,
    STRUCT,
    Value,
    encode_binary,
    encode_integer,
    encode_list,
    encode_struct,
)
from tdopf.model.arrays import FloatArray, NameArray
from tdopf.model.result import FEEDER_SCHEMAS, Columns, Schema

_SCHEMA: Schema = {"feeder": bytes, **FEEDER_SCHEMAS["nodes"]}
_MAGIC = b"PAR1"
_LENGTH_BYTES = 4
_OFFSET_PLACEHOLDER = b"\xff" * 10  # Occurs in neither a varint nor UTF-8.

# Enumerations of parquet.thrift.
_DATA_PAGE = _REQUIRED = _UTF8 = _PLAIN = encode_integer(0)
_RLE, _BYTE_STREAM_SPLIT, _ZSTD = encode_integer(3), encode_integer(9), encode_integer(6)
_PHYSICAL_TYPES = {bytes: encode_integer(6), float: encode_integer(5)}
_ENCODINGS = {bytes: _PLAIN, float: _BYTE_STREAM_SPLIT}


@dataclass(frozen=True, slots=True)
class PartLayout:
    """What a footer needs to know about one part."""

    byte_count: int
    row_count: int
    page_offsets: tuple[int, ...]  # Per column, from the start of the part.
    fragments: tuple[bytes, ...]  # The encoded RowGroup structure, split where the page offsets go.


class EncodedColumn(NamedTuple):
    page: bytes  # Compressed, with its header.
    uncompressed_size: int
    metadata: Value  # The ColumnChunk structure.


def encode_name_columns(feeder_name: str, node_names: NameArray) -> tuple[EncodedColumn, ...]:
    """Encode the columns of a feeder's part that are the same in every result."""
    name, row_count = feeder_name.encode(), len(node_names)
    # Statistics let a reader skip the other feeders' row groups.
    statistics = encode_struct({3: encode_integer(0, I64), 5: encode_binary(name), 6: encode_binary(name)})
    feeder_page = (len(name).to_bytes(_LENGTH_BYTES, "little") + name) * row_count
    return (
        _encode_column("feeder", feeder_page, row_count, statistics),
        _encode_column("node", join_names(node_names, prefix_size=_LENGTH_BYTES), row_count),
    )


def _encode_column(column: str, page: bytes, row_count: int, statistics: Value | None = None) -> EncodedColumn:
    column_type = _SCHEMA[column]
    compressed = pa.Codec("zstd", compression_level=1).compress(page, asbytes=True)
    data_page_header = encode_struct({1: encode_integer(row_count), 2: _ENCODINGS[column_type], 3: _RLE, 4: _RLE})
    _, page_header = encode_struct(
        {1: _DATA_PAGE, 2: encode_integer(len(page)), 3: encode_integer(len(compressed)), 5: data_page_header}
    )
    column_metadata = {
        1: _PHYSICAL_TYPES[column_type],
        2: encode_list(I32, [_ENCODINGS[column_type]]),
        3: encode_list(BINARY, [encode_binary(column.encode())]),
        4: _ZSTD,
        5: encode_integer(row_count, I64),
        6: encode_integer(len(page_header) + len(page), I64),
        7: encode_integer(len(page_header) + len(compressed), I64),
        9: (I64, _OFFSET_PLACEHOLDER),
    }
    if statistics:
        column_metadata[12] = statistics
    column_chunk = encode_struct({2: encode_integer(0, I64), 3: encode_struct(column_metadata)})
    return EncodedColumn(page_header + compressed, len(page), column_chunk)


def encode_node_part(
    feeder_name: str, nodes: Columns, name_columns: tuple[EncodedColumn, ...] = ()
) -> tuple[bytes, PartLayout]:
    """Encode one feeder's rows of the nodes table. ``name_columns`` is from ``encode_name_columns``, if it was kept."""
    row_count = len(nodes["node"])
    if any(len(values) != row_count for values in nodes.values()):
        raise ValueError(f"feeder {feeder_name}: expected {row_count} values in every column of nodes")
    columns = [
        *(name_columns or encode_name_columns(feeder_name, nodes["node"])),
        *(_encode_column(name, _split_byte_streams(nodes[name]), row_count) for name in ("vm_pu", "va_deg")),
    ]
    body, page_offsets = bytearray(_MAGIC), []
    for column in columns:
        page_offsets.append(len(body))
        body += column.page

    column_chunks = [column.metadata for column in columns]
    total_size = encode_integer(sum(column.uncompressed_size for column in columns), I64)
    _, row_group = encode_struct(
        {1: encode_list(STRUCT, column_chunks), 2: total_size, 3: encode_integer(row_count, I64)}
    )
    contents = (row_count, tuple(page_offsets), tuple(row_group.split(_OFFSET_PLACEHOLDER)))
    body += encode_node_footer([PartLayout(len(body), *contents)])
    return bytes(body), PartLayout(len(body), *contents)


def encode_node_footer(layouts: Sequence[PartLayout]) -> bytes:
    """Return the bytes that make the concatenated parts with these ``layouts`` one Parquet file."""
    row_groups, part_offset = [], 0
    for layout in layouts:
        row_group = layout.fragments[0]
        for page_offset, fragment in zip(layout.page_offsets, layout.fragments[1:], strict=True):
            row_group += encode_integer(part_offset + page_offset)[1] + fragment
        row_groups.append((STRUCT, row_group))
        part_offset += layout.byte_count
    _, file_metadata = encode_struct(
        {
            1: encode_integer(1),
            2: _encode_schema(),
            3: encode_integer(sum(layout.row_count for layout in layouts), I64),
            4: encode_list(STRUCT, row_groups),
            6: encode_binary(b"tdopf"),
            7: encode_list(STRUCT, [encode_struct({1: encode_struct({})})] * len(_SCHEMA)),  # Type-defined sort order.
        }
    )
    return (b"" if layouts else _MAGIC) + file_metadata + len(file_metadata).to_bytes(_LENGTH_BYTES, "little") + _MAGIC


@cache
def _encode_schema() -> Value:
    elements = [encode_struct({4: encode_binary(b"schema"), 5: encode_integer(len(_SCHEMA))})]
    for column, column_type in _SCHEMA.items():
        fields = {1: _PHYSICAL_TYPES[column_type], 3: _REQUIRED, 4: encode_binary(column.encode())}
        elements.append(encode_struct(fields | {6: _UTF8} if column_type is bytes else fields))
    return encode_list(STRUCT, elements)


def _split_byte_streams(values: FloatArray) -> bytes:
    return values.astype("<f8").view(np.uint8).reshape(-1, 8).T.tobytes()
