"""The RPC methods of a storage node, and the errors of the blob client."""

from types import NoneType
from typing import Annotated
from uuid import UUID

import msgspec

from tdopf.cluster.config.machines import MachineView
from tdopf.cluster.config.schema import Address
from tdopf.cluster.storage.digest import CHUNK_BYTES, BlobRef
from tdopf.cluster.transport.method import Method

# Blobs are partitioned by the first byte of their digest, for repair and garbage collection.
BUCKET_COUNT = 256
PART_BYTES = 8 * CHUNK_BYTES
MAX_WRITE_BYTES = 2 * PART_BYTES  # A larger blob is uploaded in parts.
BULK_CHANNEL = "bulk"
REQUEST_TIMEOUT_SECONDS = 10.0
QUERY_TIMEOUT_SECONDS = 3.0  # For requests that a node answers from memory.
_MIN_BYTES_PER_SECOND = 2e6

Bucket = Annotated[int, msgspec.Meta(ge=0, lt=BUCKET_COUNT)]
Marks = dict[str, int]


class StorageError(Exception):
    """A storage operation failed."""


class StorageUnavailableError(StorageError):
    """Too few storage nodes completed the operation. A write may still be applied."""


class BlobNotFoundError(StorageError):
    """Every storage node answered, and none holds an intact copy of the blob."""


def get_bucket(digest: str) -> int:
    return int(digest[:2], 16)


def merge_marks(*replicas: Marks) -> Marks:
    """Return the highest mark of each grid. Of a counter's entries, named ``#COUNTER/VALUE``, the highest remains."""
    merged = {grid: max(other[grid] for other in replicas if grid in other) for marks in replicas for grid in marks}
    entries = sorted((name for name in merged if name.startswith("#")), key=lambda name: (len(name), name))
    highest_entries = set({name.partition("/")[0]: name for name in entries}.values())
    return {name: value for name, value in merged.items() if name in highest_entries or not name.startswith("#")}


def compute_transfer_timeout(size: int) -> float:
    return REQUEST_TIMEOUT_SECONDS + size / _MIN_BYTES_PER_SECOND


class WriteRequest(msgspec.Struct, frozen=True):
    ref: BlobRef
    data: memoryview


class PartRequest(msgspec.Struct, frozen=True):
    """Bytes at ``offset`` of a multipart upload, which becomes a blob when it is completed."""

    upload_id: UUID
    offset: int
    data: memoryview


class CompletionRequest(msgspec.Struct, frozen=True):
    upload_id: UUID
    ref: BlobRef


class ReadRequest(msgspec.Struct, frozen=True):
    """The chunk-aligned range [``start``, ``end``) of a blob."""

    ref: BlobRef
    start: int
    end: int


class ReadReply(msgspec.Struct, frozen=True):
    """Bytes as they are on disk, which the reader verifies. ``hash_list`` is None if the node lacks the blob."""

    hash_list: bytes | None
    data: memoryview


class LocateReply(msgspec.Struct, frozen=True):
    held_indices: list[int]  # In the request.
    group_count: int  # A reader that knows fewer groups cannot conclude that a blob is lost.
    # The node's own group, in its configuration.
    config_revision: int = 0
    replicas: tuple[Address, ...] = ()
    machine: MachineView = MachineView()
    is_filling: bool = False  # It started with an empty or a copied disk, and has not yet copied its peers' blobs.


class NodeTime(msgspec.Struct, frozen=True):
    """A reading of one storage process's monotonic clock."""

    process_id: str
    seconds: float  # Since the start of that process.


class SweepRequest(msgspec.Struct, frozen=True):
    """Delete the blobs of ``bucket`` that are not live and were last written or retained before ``cutoff``."""

    bucket: Bucket
    live_digests: set[str]
    cutoff: NodeTime


WRITE_BLOB = Method("storage.write_blob", WriteRequest, NoneType)
WRITE_RESERVED_BLOB = Method("storage.write_reserved_blob", WriteRequest, NoneType)  # May use the reserve.
WRITE_PART = Method("storage.write_part", PartRequest, NoneType)
COMPLETE_UPLOAD = Method("storage.complete_upload", CompletionRequest, NoneType)
READ_BLOB = Method("storage.read_blob", ReadRequest, ReadReply, has_large_reply=True)
LOCATE_BLOBS = Method("storage.locate_blobs", list[BlobRef], LocateReply)
REPAIR_BLOB = Method("storage.repair_blob", BlobRef, NoneType)
# Copies the blobs from the peers at once, if all of them fit within a part of the reserve.
COPY_BLOBS = Method("storage.copy_blobs", list[BlobRef], NoneType)
RETAIN_BLOBS = Method("storage.retain_blobs", list[BlobRef], list[bool])
GET_USE_AGES = Method("storage.get_use_ages", list[BlobRef], list[float | None])
CHECK_WRITABLE = Method("storage.check_writable", NoneType, NoneType)  # Refused while the disk is full.
GET_BUCKET_CHECKSUMS = Method("storage.get_bucket_checksums", NoneType, list[int])
LIST_BUCKET = Method("storage.list_bucket", int, list[BlobRef])
ADVANCE_MARKS = Method("storage.advance_marks", Marks, NoneType)
GET_LOCAL_MARKS = Method("storage.get_local_marks", NoneType, Marks)  # Answered while catching up, too.
READ_MARKS = Method("storage.read_marks", NoneType, Marks)
READ_VERIFIED_MARKS = Method("storage.read_verified_marks", NoneType, Marks)  # Evidence without an etcd quorum.
READ_CLOCK = Method("storage.read_clock", NoneType, NodeTime)
SWEEP_BUCKET = Method("storage.sweep_bucket", SweepRequest, list[str])
