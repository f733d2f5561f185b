"""Reading the applied index and the cluster version from a stopped etcd member's database, which is a bbolt file."""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

from tdopf.cluster.etcd.directories import get_database_path

_PAGE_HEADER = struct.Struct("<8xHH4x")  # Flags and element count.
_META_PAGE = struct.Struct("<16x56sQ")  # The fields, and their checksum.
_META_FIELDS = struct.Struct("<8xI4xQ24xQ")  # Page size, root page and transaction ID.
_META_PREFIX = struct.pack("<II", 0xED0CDAED, 2)  # Magic number and version.
_PAGE_SIZES = [1024 << exponent for exponent in range(15)]
_FNV_OFFSET_BASIS, _FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3
_BRANCH_ELEMENT = struct.Struct("<8xQ")  # Child page.
_LEAF_ELEMENT = struct.Struct("<4xII4x")  # Offset of the key from the element, and its size.
_BUCKET_HEADER = struct.Struct("<Q8x")  # Root page; 0 if the page follows this header.
_INDEX = struct.Struct(">Q")
_BRANCH_FLAG = 1
_MAX_KEY_BYTES = 256
_READ_ERRORS = (OSError, LookupError, OverflowError, RecursionError, struct.error)


class _Meta(NamedTuple):
    page_size: int
    root_page: int
    transaction_id: int


def read_applied_index(data_directory: Path) -> int | None:
    """Return etcd's consistent index, or None if the file is unreadable. The log may not record it as committed."""
    try:
        with get_database_path(data_directory).open("rb") as file:
            value_offset = _find_value_offset(file, b"meta", b"consistent_index")
            return _unpack(file, _INDEX, value_offset)[0] if value_offset else 0
    except _READ_ERRORS:
        return None


def read_cluster_version(data_directory: Path) -> bytes:
    """Return the start of etcd's cluster version, such as ``3.5.0``; it is empty if absent or unreadable."""
    with suppress(*_READ_ERRORS), get_database_path(data_directory).open("rb") as file:
        if value_offset := _find_value_offset(file, b"cluster", b"clusterVersion"):
            return os.pread(file.fileno(), len(b"3.5.0"), value_offset)
    return b""


def _read_meta(file: BinaryIO, offset: int) -> _Meta | None:
    """Return the meta page at ``offset``, or None unless it passes bbolt's validation."""
    fields, stored_checksum = _unpack(file, _META_PAGE, offset)
    checksum = _FNV_OFFSET_BASIS
    for byte in fields:
        checksum = (checksum ^ byte) * _FNV_PRIME % 2**64
    is_valid = fields.startswith(_META_PREFIX) and checksum == stored_checksum
    return _Meta(*_META_FIELDS.unpack(fields)) if is_valid else None


def _choose_meta(file: BinaryIO) -> _Meta:
    """Return the newer of the valid meta pages, as bbolt does. Without the first, it searches for the second."""
    if first := _read_meta(file, 0):
        second = _read_meta(file, first.page_size)
        return second if second and second.transaction_id > first.transaction_id else first
    for page_size in _PAGE_SIZES:
        if second := _read_meta(file, page_size):
            return second
    raise LookupError("neither meta page is valid")


def _find_value_offset(file: BinaryIO, bucket: bytes, key: bytes) -> int | None:
    page_size, root_page, _ = _choose_meta(file)
    bucket_offset = dict(_iterate_keys(file, page_size, root_page * page_size))[bucket]
    (bucket_page,) = _unpack(file, _BUCKET_HEADER, bucket_offset)
    page_offset = bucket_page * page_size or bucket_offset + _BUCKET_HEADER.size
    return dict(_iterate_keys(file, page_size, page_offset)).get(key)


def _iterate_keys(file: BinaryIO, page_size: int, page_offset: int) -> Iterator[tuple[bytes, int]]:
    """Yield each key of the tree at ``page_offset``, with the offset of its value."""
    flags, element_count = _unpack(file, _PAGE_HEADER, page_offset)
    for index in range(element_count):
        offset = page_offset + _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
        if flags == _BRANCH_FLAG:
            yield from _iterate_keys(file, page_size, _unpack(file, _BRANCH_ELEMENT, offset)[0] * page_size)
        else:
            key_offset, key_size = _unpack(file, _LEAF_ELEMENT, offset)
            key = os.pread(file.fileno(), min(key_size, _MAX_KEY_BYTES), offset + key_offset)
            yield key, offset + key_offset + key_size


def _unpack(file: BinaryIO, layout: struct.Struct, offset: int) -> tuple[Any, ...]:
    return layout.unpack(os.pread(file.fileno(), layout.size, offset))
