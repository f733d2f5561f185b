"""The bytes of segment files and of their index files.

A segment is a sequence of records: a header, the blob's data and its hash list. Zeros may lie between records. A record
is valid if its data matches the digest in its header, so it needs no other checksum and depends on no other record.

An index file lists the records of a closed segment that are still in use. It can be lost: a scan then finds the same
records, and possibly some deleted ones.
"""

import errno
import os
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from tdopf.cluster.storage.digest import CHUNK_BYTES, HASH_BYTES, BlobRef, compute_digest, compute_hash_list
from tdopf.filesystem.durability import write_durably

SEGMENT_SUFFIX = ".segment"
INDEX_SUFFIX = ".index"
# Each commit starts a new block, so a torn write cannot damage a record of an earlier commit.
BLOCK_BYTES = 4096

_MAGIC = b"TDOPFREC"
_HEADER = struct.Struct("<8s32sQ")  # Magic, digest, size.
_INDEX_ENTRY = struct.Struct("<32sQQ")  # A Record.
HEADER_BYTES = _HEADER.size


class Record(NamedTuple):
    digest: bytes
    size: int
    offset: int  # Of the data, which follows the header.


def encode_header(ref: BlobRef) -> bytes:
    return _HEADER.pack(_MAGIC, bytes.fromhex(ref.digest), ref.size)


def compute_hash_list_size(blob_size: int) -> int:
    return -(-blob_size // CHUNK_BYTES) * HASH_BYTES


def compute_record_size(blob_size: int) -> int:
    return HEADER_BYTES + blob_size + compute_hash_list_size(blob_size)


def count_unlisted_bytes(records: Iterable[Record], segment_size: int) -> int:
    """Return the bytes of a segment that are neither in ``records``, which are in file order, nor padding."""
    byte_count = position = 0
    for record in records:
        start = record.offset - HEADER_BYTES
        if start % BLOCK_BYTES == 0:
            position += -position % BLOCK_BYTES
        byte_count += start - position
        position = start + compute_record_size(record.size)
    return byte_count + segment_size - position


def scan_records(contents: bytes | bytearray) -> Iterator[Record]:
    """Yield the valid records. The size in an invalid one is not trusted: the search resumes after its magic."""
    view, position = memoryview(contents), 0
    while 0 <= (position := contents.find(_MAGIC, position)) <= len(contents) - HEADER_BYTES:
        _, digest, size = _HEADER.unpack_from(contents, position)
        offset, end = position + HEADER_BYTES, position + compute_record_size(size)
        hash_list = bytes(view[offset + size : end])
        if (
            end <= len(contents)
            and compute_digest(size, hash_list) == digest.hex()
            and compute_hash_list(view[offset : offset + size]) == hash_list
        ):
            yield Record(digest, size, offset)
            position = end
        else:
            position += len(_MAGIC)


def read_durable_contents(path: Path) -> bytearray:
    """Return the file as the disk holds it, with zeros for unreadable blocks.

    After a killed process or a failed fsync, the page cache has bytes that the disk lacks.
    """
    with path.open("rb", buffering=0) as file:
        descriptor = file.fileno()
        os.fsync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        contents = bytearray(os.fstat(descriptor).st_size)
        for offset in range(0, len(contents), BLOCK_BYTES):
            try:
                os.preadv(descriptor, [memoryview(contents)[offset : offset + BLOCK_BYTES]], offset)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
    return contents


def write_index(segment_path: Path, segment_size: int, records: Iterable[Record]) -> None:
    body = b"".join(_INDEX_ENTRY.pack(*record) for record in records)
    write_durably(segment_path.with_suffix(INDEX_SUFFIX), _compute_checksum(segment_path, segment_size, body), body)


def read_index(segment_path: Path, segment_size: int) -> list[Record] | None:
    """Return None if the index file is missing, damaged, or was written for another name or ``segment_size``."""
    try:
        contents = segment_path.with_suffix(INDEX_SUFFIX).read_bytes()
    except OSError:
        return None
    checksum, body = contents[:HASH_BYTES], contents[HASH_BYTES:]
    if checksum != _compute_checksum(segment_path, segment_size, body):
        return None
    return list(map(Record._make, _INDEX_ENTRY.iter_unpack(body)))


def _compute_checksum(segment_path: Path, segment_size: int, body: bytes) -> bytes:
    return blake3(segment_path.name.encode() + segment_size.to_bytes(8) + body).digest()
