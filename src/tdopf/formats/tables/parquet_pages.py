"""The true size of a Parquet file, read from its page headers before any page is decompressed.

A decoder never checks the footer's totals: it allocates what each page header states. PyArrow does not expose those
headers. The numbers in this module are the field identifiers of parquet.thrift.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from tdopf.formats.tables.thrift import Struct, ThriftDecoder

_TRAILER_BYTES = 8  # The footer's length, then the magic number.
_MAX_METADATA_VALUE_COUNT = 5_000_000  # Bounds the time spent here; a column chunk takes about 70.
_DICTIONARY_PAGE = 2
_PLAIN, _DELTA_LENGTH_BYTE_ARRAY, _DELTA_BYTE_ARRAY = 0, 6, 7


@dataclass(slots=True)
class ColumnSize:
    """Totals over the pages of one top-level column."""

    value_count: int = 0
    byte_count: int = 0  # Decompressed, but still encoded.
    largest_page_bytes: int = 0  # No value is longer.
    dictionary_entry_count: int = 0
    plain_value_count: int = 0
    has_plain_first_page: bool = False
    has_shared_prefixes: bool = False
    has_delta_lengths: bool = False  # PyArrow cannot read such text as a dictionary.

    @property
    def requires_batches(self) -> bool:
        """Whether the length of the text can be found only by decoding it."""
        return self.has_shared_prefixes or (self.has_delta_lengths and self.dictionary_entry_count > 0)


def measure_columns(data: bytes, leaf_names: list[str]) -> dict[str, ColumnSize]:
    """Return the sizes by name, given the top-level name of each leaf column. Raises ``ValueError`` if malformed."""
    sizes = {name: ColumnSize() for name in leaf_names}
    decoder = ThriftDecoder(data, _MAX_METADATA_VALUE_COUNT)
    footer_offset = len(data) - _TRAILER_BYTES - int.from_bytes(data[-_TRAILER_BYTES:][:4], "little")
    try:
        for row_group in decoder.read_struct(footer_offset)[4]:
            for name, chunk in zip(leaf_names, row_group[1], strict=True):
                _add_chunk(sizes[name], list(_iterate_page_headers(decoder, chunk[3])))
    except (LookupError, TypeError, AttributeError, RecursionError) as error:
        raise ValueError(f"malformed metadata before offset {decoder.offset}") from error
    return sizes


def _iterate_page_headers(decoder: ThriftDecoder, chunk_metadata: Struct) -> Iterator[Struct]:
    data_offset, dictionary_offset = chunk_metadata[9], chunk_metadata.get(11, 0)
    offset = dictionary_offset if 0 < dictionary_offset < data_offset else data_offset
    remaining_count = chunk_metadata[5]
    while remaining_count > 0:
        header = decoder.read_struct(offset)
        value_count, _ = _get_count_and_encoding(header)
        if min(header[2], header[3], value_count) < 0:
            raise ValueError(f"the page at offset {offset} has a negative size")
        offset, remaining_count = decoder.offset + header[3], remaining_count - value_count
        yield header


def _get_count_and_encoding(header: Struct) -> tuple[int, int | None]:
    """Return the value count and encoding of a data page of version 1 or 2. Any other page has no values."""
    match header[1]:
        case 0:
            return header[5][1], header[5][2]
        case 3:
            return header[8][1], header[8][4]
    return 0, None


def _add_chunk(size: ColumnSize, headers: list[Struct]) -> None:
    data_pages = [page for page in map(_get_count_and_encoding, headers) if page[0] > 0]
    size.plain_value_count += sum(count for count, encoding in data_pages if encoding == _PLAIN)
    size.has_plain_first_page |= any(encoding == _PLAIN for _, encoding in data_pages[:1])
    for header in headers:
        _add_page(size, header)


def _add_page(size: ColumnSize, header: Struct) -> None:
    value_count, encoding = _get_count_and_encoding(header)
    byte_count = max(header[2], header[3])
    if header[1] == _DICTIONARY_PAGE:
        size.dictionary_entry_count += header[7][1]
        if not 0 <= header[7][1] <= byte_count:  # The decoder allocates the entries before it reads them.
            raise ValueError(f"a dictionary page of {byte_count} bytes declares {header[7][1]} entries")
    size.value_count += value_count
    size.byte_count += byte_count
    size.largest_page_bytes = max(size.largest_page_bytes, byte_count)
    size.has_delta_lengths |= encoding == _DELTA_LENGTH_BYTE_ARRAY
    size.has_shared_prefixes |= encoding == _DELTA_BYTE_ARRAY
