"""Checksums of the records in etcd, whose own database has none.

A record is read from one member, changed and written to all. Without a checksum, that would spread one disk's damage.
The checksum is the JSON object's last field, and covers the bytes before it.
"""

import zlib

from msgspec import Struct, json

_FIELD_PREFIX = b',"crc32":"'


def encode_record(record: Struct) -> bytes:
    return _append_checksum(json.encode(record)[:-1])


def has_wrong_checksum(value: bytes) -> bool:
    """Return False also for a record without a checksum, as data directory versions 1 and 2 have."""
    body, prefix, _ = value.rpartition(_FIELD_PREFIX)
    return bool(prefix) and value != _append_checksum(body)


def _append_checksum(body: bytes) -> bytes:
    return b'%s%s%08x"}' % (body, _FIELD_PREFIX, zlib.crc32(body))
