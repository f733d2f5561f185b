"""The stored form of a grid: one blob for the header and one for each feeder."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import TypeVar

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.grid.model_migration import ADDED_FEEDER_FIELDS, ADDED_HEADER_FIELDS, AddedFields, add_fields
from tdopf.formats.grid.storage_migration import restore_storage_limits
from tdopf.model.grid import Feeder, Grid, GridHeader

T = TypeVar("T")

MODEL_FORMAT_VERSION = 6
FIRST_BUNDLE_VERSION = 5  # From it on, the cluster keeps the bundle of a model, and so can import it again.

# A blob is its magic bytes, one version byte and a MessagePack value.
_FEEDER_MAGIC = b"TDOPFFDR"
_HEADER_MAGIC = b"TDOPFHDR"


def _encode_blob(magic: bytes, value: object) -> bytes:
    return magic + bytes([MODEL_FORMAT_VERSION]) + encode_value(value)


def _decode_blob(
    magic: bytes, data: bytes | memoryview, value_type: type[T], added_fields: Mapping[int, AddedFields]
) -> T:
    view = memoryview(data)
    if len(view) <= len(magic) or view[: len(magic)] != magic:
        raise ValueError(f"the blob is not an encoded {value_type.__name__}")
    if (version := view[len(magic)]) not in range(1, MODEL_FORMAT_VERSION + 1):
        raise ValueError(f"model format version {version} is not supported; expected at most {MODEL_FORMAT_VERSION}")
    payload = view[len(magic) + 1 :]
    if not (migrations := [added_fields[later] for later in sorted(added_fields) if later > version]):
        return decode_value(payload, value_type)
    fields = decode_value(payload, dict)
    for migration in migrations:
        add_fields(fields, migration)
    return decode_value(encode_value(fields), value_type)


def encode_feeder(feeder: Feeder) -> bytes:
    return _encode_blob(_FEEDER_MAGIC, feeder)


def decode_feeder(data: bytes | memoryview) -> Feeder:
    feeder = _decode_blob(_FEEDER_MAGIC, data, Feeder, ADDED_FEEDER_FIELDS)
    return restore_storage_limits(feeder) if data[len(_FEEDER_MAGIC)] == 3 else feeder


def encode_header(header: GridHeader) -> bytes:
    return _encode_blob(_HEADER_MAGIC, header)


def decode_header(data: bytes | memoryview) -> GridHeader:
    return _decode_blob(_HEADER_MAGIC, data, GridHeader, ADDED_HEADER_FIELDS)


def compute_model_digest(header_digest: str, feeder_digests: Iterable[str]) -> str:
    """Combine the hexadecimal SHA-256 digests of the header blob and of the feeder blobs, in feeder order."""
    return hashlib.sha256("".join([header_digest, *feeder_digests]).encode()).hexdigest()


def compute_grid_digest(grid: Grid) -> str:
    """Return the model digest of a grid in memory."""
    feeder_digests = (hashlib.sha256(encode_feeder(feeder)).hexdigest() for feeder in grid.feeders)
    return compute_model_digest(hashlib.sha256(encode_header(grid.header)).hexdigest(), feeder_digests)
