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
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from tdopf.formats.result.files import decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_numpy, join_names
from tdopf.formats.tables.thrift import (
    BINARY,
    I32,
    I64,
    LIST,
    PLACEHOLDER,
    STRUCT,
    Value,
    create_template,
    encode_binary,
    encode_integer,
    encode_list,
    encode_struct,
    encode_zigzag,
    fill_integers,
)
from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import FloatArray, IntegerArray, NameArray
from tdopf.model.result import Columns
from tdopf.model.result_tables import NODES, Schema

_SCHEMA: Schema = {column.name: column.type for column in NODES.columns}
_MAGIC = b"PAR1"
_LENGTH_BYTES = 4
_NUMBER_BYTES = 8
_NUMBER_COLUMNS = ("vm_pu", "va_deg")
# A negative level omits entropy coding, which gains nothing on mantissas.
_CODECS = {bytes: pa.Codec("zstd", 1), float: pa.Codec("zstd", -1)}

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
    row_group: bytes  # The encoded RowGroup structure, with a placeholder for each page offset.


class _Page(NamedTuple):
    header: bytes
    data: bytes  # Compressed.
    uncompressed_size: int
    metadata: Value  # The ColumnChunk structure, with a placeholder for the page's offset.


class NodePart(NamedTuple):
    data: bytes
    layout: PartLayout
    columns: Columns  # As decoded from data.


class NodePartEncoder:
    """Encodes the parts of one feeder. Its names are encoded, and checked with PyArrow's reader, only once."""

    def __init__(self, feeder_name: str, node_names: NameArray) -> None:
        name, row_count = feeder_name.encode(), len(node_names)
        self._feeder_name, self._node_names, self._is_checked = feeder_name, node_names, False
        self._name_pages = (
            _encode_page("feeder", (len(name).to_bytes(_LENGTH_BYTES, "little") + name) * row_count, row_count, name),
            _encode_page("node", join_names(node_names, prefix_size=_LENGTH_BYTES), row_count),
        )

    def encode_part(self, nodes: Columns) -> NodePart:
        """Encode the number columns of ``nodes``."""
        row_count = len(self._node_names)
        if any(len(nodes[name]) != row_count for name in _NUMBER_COLUMNS):
            raise ValueError(f"feeder {self._feeder_name}: expected {row_count} values in every column of nodes")
        number_pages = [_encode_page(name, _split_byte_streams(nodes[name]), row_count) for name in _NUMBER_COLUMNS]
        pages = [*self._name_pages, *number_pages]
        offsets = tuple(accumulate((len(page.header) + len(page.data) for page in pages), initial=len(_MAGIC)))
        chunks = encode_list(STRUCT, [page.metadata for page in pages])
        total_size = encode_integer(sum(page.uncompressed_size for page in pages), I64)
        _, row_group = encode_struct({1: chunks, 2: total_size, 3: encode_integer(row_count, I64)})
        footer = encode_node_footer([PartLayout(0, row_count, offsets[:-1], row_group)])
        data = b"".join([_MAGIC, *(piece for page in pages for piece in page[:2]), footer])

        columns: Columns = {"node": self._node_names}
        for name, page, end in zip(_NUMBER_COLUMNS, number_pages, offsets[-len(number_pages) :], strict=True):
            columns[name] = _decode_numbers(data[end - len(page.data) : end], row_count)
        if not self._is_checked:
            self._compare_with_reader(data, columns)
        return NodePart(data, PartLayout(len(data), row_count, offsets[:-1], row_group), columns)

    def _compare_with_reader(self, data: bytes, columns: Columns) -> None:
        table = decode_table(data)
        for name, values in columns.items():
            if not np.array_equal(convert_to_numpy(table[name], _SCHEMA[name]), values, name in _NUMBER_COLUMNS):
                raise RuntimeError(f"feeder {self._feeder_name}: the encoded column {name} differs from its values")
        self._is_checked = True


def _encode_page(column: str, values: bytes, row_count: int, feeder_name: bytes | None = None) -> _Page:
    data = _CODECS[_SCHEMA[column]].compress(values, asbytes=True)
    header_template, chunk_template = _create_page_templates(column)
    count = encode_zigzag(row_count)
    header = header_template % (encode_zigzag(len(values)), encode_zigzag(len(data)), count)
    sizes = encode_zigzag(len(header) + len(values)), encode_zigzag(len(header) + len(data))
    statistics = () if feeder_name is None else (encode_binary(feeder_name)[1],) * 2
    return _Page(header, data, len(values), (STRUCT, chunk_template % (count, *sizes, PLACEHOLDER, *statistics)))


def _decode_numbers(data: bytes, row_count: int) -> FloatArray:
    streams = np.frombuffer(_CODECS[float].decompress(data, _NUMBER_BYTES * row_count, asbytes=True), np.uint8)
    return _join_streams(streams.reshape(_NUMBER_BYTES, row_count)).view(np.float64)


@cache
def _create_page_templates(column: str) -> tuple[bytes, bytes]:
    """Return the templates of the PageHeader and the ColumnChunk structures."""
    column_type, short, long = _SCHEMA[column], (I32, PLACEHOLDER), (I64, PLACEHOLDER)
    data_page_header = encode_struct({1: short, 2: _ENCODINGS[column_type], 3: _RLE, 4: _RLE})
    _, page_header = encode_struct({1: _DATA_PAGE, 2: short, 3: short, 5: data_page_header})
    column_metadata = {
        1: _PHYSICAL_TYPES[column_type],
        2: encode_list(I32, [_ENCODINGS[column_type]]),
        3: encode_list(BINARY, [encode_binary(column.encode())]),
        4: _ZSTD,
        **dict.fromkeys((5, 6, 7, 9), long),  # The row count, the two sizes and the offset.
    }
    if column == "feeder":  # Statistics let a reader skip the other feeders' row groups.
        name = (BINARY, PLACEHOLDER)
        column_metadata[12] = encode_struct({3: encode_integer(0, I64), 5: name, 6: name})
    _, column_chunk = encode_struct({2: encode_integer(0, I64), 3: encode_struct(column_metadata)})
    return create_template(page_header), create_template(column_chunk)


def encode_node_footer(layouts: Sequence[PartLayout]) -> bytes:
    """Return the bytes that make the concatenated parts with these ``layouts`` one Parquet file."""
    starts = accumulate([layout.byte_count for layout in layouts], initial=0)
    offsets = [start + offset for layout, start in zip(layouts, starts, strict=False) for offset in layout.page_offsets]
    _, row_groups = encode_list(STRUCT, [(STRUCT, layout.row_group) for layout in layouts])
    row_count = encode_zigzag(sum(layout.row_count for layout in layouts))
    file_metadata = _create_footer_template() % (row_count, fill_integers(row_groups, offsets))
    return (b"" if layouts else _MAGIC) + file_metadata + len(file_metadata).to_bytes(_LENGTH_BYTES, "little") + _MAGIC


@cache
def _create_footer_template() -> bytes:
    file_metadata = {
        1: encode_integer(1),
        2: _encode_schema(),
        3: (I64, PLACEHOLDER),
        4: (LIST, PLACEHOLDER),
        6: encode_binary(b"tdopf"),
        7: encode_list(STRUCT, [encode_struct({1: encode_struct({})})] * len(_SCHEMA)),  # Type-defined sort order.
    }
    return create_template(encode_struct(file_metadata)[1])


def _encode_schema() -> Value:
    elements = [encode_struct({4: encode_binary(b"schema"), 5: encode_integer(len(_SCHEMA))})]
    for column, column_type in _SCHEMA.items():
        fields = {1: _PHYSICAL_TYPES[column_type], 3: _REQUIRED, 4: encode_binary(column.encode())}
        elements.append(encode_struct(fields | {6: _UTF8} if column_type is bytes else fields))
    return encode_list(STRUCT, elements)


def _split_byte_streams(values: FloatArray) -> bytes:
    return _split_streams(values.astype(np.float64).view(np.int64)).tobytes()


@compile_cached()
def _split_streams(words: IntegerArray) -> np.ndarray:
    streams = np.empty((_NUMBER_BYTES, len(words)), np.uint8)
    for byte in range(_NUMBER_BYTES):
        for row in range(len(words)):
            streams[byte, row] = words[row] >> 8 * byte & 0xFF
    return streams


@compile_cached()
def _join_streams(streams: np.ndarray) -> IntegerArray:
    words = np.zeros(streams.shape[1], np.int64)
    for byte in range(_NUMBER_BYTES):
        for row in range(len(words)):
            words[row] |= np.int64(streams[byte, row]) << 8 * byte
    return words
