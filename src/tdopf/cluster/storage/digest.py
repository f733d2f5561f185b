"""Blob identity: a two-level BLAKE3 hash tree, so that any range of a blob can be verified alone.

The *hash list* is the concatenated hashes of the blob's ``CHUNK_BYTES`` chunks. The digest is the hash of the blob's
size and its hash list.
"""

from mmap import mmap
from typing import Annotated

import msgspec
from blake3 import blake3

CHUNK_BYTES = 1 << 18
HASH_BYTES = 32

Buffer = bytes | bytearray | memoryview | mmap
Digest = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]


class BlobRef(msgspec.Struct, frozen=True, gc=False):
    digest: Digest
    size: Annotated[int, msgspec.Meta(ge=0)]


class CorruptBlobError(Exception):
    """Stored or received bytes do not match the blob's digest."""


def compute_hash_list(data: Buffer) -> bytes:
    view = memoryview(data)
    return b"".join(blake3(view[start : start + CHUNK_BYTES]).digest() for start in range(0, len(view), CHUNK_BYTES))


def compute_digest(size: int, hash_list: bytes) -> str:
    return blake3(size.to_bytes(8) + hash_list).hexdigest()


def compute_blob_ref(data: Buffer) -> BlobRef:
    view = memoryview(data).cast("B")
    return BlobRef(compute_digest(len(view), compute_hash_list(view)), len(view))


def verify_blob(ref: BlobRef, data: Buffer) -> bytes:
    """Return the hash list of ``data``; raise ``CorruptBlobError`` unless it is the blob."""
    hash_list = compute_hash_list(data)
    if BlobRef(compute_digest(len(data), hash_list), len(data)) != ref:
        raise CorruptBlobError(f"the {len(data)} bytes received do not match blob {ref.digest}")
    return hash_list


def align_range(ref: BlobRef, offset: int, length: int) -> tuple[int, int]:
    """Return the start and end of the whole chunks that cover ``length`` bytes at ``offset``."""
    end = offset + length
    return offset - offset % CHUNK_BYTES, min(ref.size, end + -end % CHUNK_BYTES)


def verify_chunks(ref: BlobRef, hash_list: bytes, start: int, end: int, data: Buffer) -> None:
    """Raise ``CorruptBlobError`` unless ``data`` is the chunk-aligned range [``start``, ``end``) of the blob."""
    if (
        len(data) != end - start
        or compute_digest(ref.size, hash_list) != ref.digest
        or not hash_list.startswith(compute_hash_list(data), start // CHUNK_BYTES * HASH_BYTES)
    ):
        raise CorruptBlobError(f"bytes {start}..{end} of blob {ref.digest} do not match its digest")
