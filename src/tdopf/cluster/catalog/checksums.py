"""Checksums of the records in etcd, whose own database has none.

A record is read from one member, changed and written to all. Without a checksum, that would spread one disk's damage.
The JSON object ends with ``keyed_crc32``, which covers the key and the bytes before it, and ``crc32``, which covers
only the bytes before it. Directory version 3 writes and checks only the latter, and earlier versions neither.
"""

import zlib

from msgspec import Struct, json

from tdopf.cluster.etcd.messages import KeyValue, Put

_FIELD_PREFIX = b',"crc32":"'
_KEYED_FIELD_PREFIX = b',"keyed_crc32":"'


def create_record_put(key: str, record: Struct) -> Put:
    """Return the write of ``record``, with its checksums, to ``key``."""
    return Put(key, _append_checksums(key, json.encode(record)[:-1]))


def has_valid_checksum(item: KeyValue) -> bool:
    """Return False also for a value without a checksum."""
    body, prefix, _ = item.value.rpartition(_KEYED_FIELD_PREFIX)
    if prefix:
        return item.value == _append_checksums(item.key, body)
    return item.value == _append_checksum(item.value.rpartition(_FIELD_PREFIX)[0])


def is_damaged(item: KeyValue) -> bool:
    """Return whether ``item`` has a wrong checksum. A value without one is not known to be damaged."""
    return (_FIELD_PREFIX in item.value or _KEYED_FIELD_PREFIX in item.value) and not has_valid_checksum(item)


def _append_checksums(key: str, body: bytes) -> bytes:
    return _append_checksum(b'%s%s%08x"' % (body, _KEYED_FIELD_PREFIX, zlib.crc32(body, zlib.crc32(key.encode()))))


def _append_checksum(body: bytes) -> bytes:
    return b'%s%s%08x"}' % (body, _FIELD_PREFIX, zlib.crc32(body))
