"""The location of each blob of one replica, in memory. Any thread may call any method.

Entries are packed into byte arrays, one per two-byte prefix of the digest, because a replica holds millions of them.
"""

import struct
import threading
from collections import defaultdict
from typing import NamedTuple

from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BUCKET_COUNT

_ENTRY = struct.Struct("<32sQQI")  # A Location.


class Location(NamedTuple):
    digest: bytes
    size: int
    offset: int
    segment_number: int

    @property
    def ref(self) -> BlobRef:
        return BlobRef(self.digest.hex(), self.size)


class BucketSummary(NamedTuple):
    checksum: int = 0  # The sum of the digests, which replicas compare.
    blob_count: int = 0
    stored_bytes: int = 0


class BlobIndex:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._buckets = [defaultdict[int, bytearray](bytearray) for _ in range(BUCKET_COUNT)]
        self._summaries = [BucketSummary()] * BUCKET_COUNT

    def find_location(self, digest: bytes) -> Location | None:
        with self._lock:
            entries, position = self._find_entry(digest)
            return Location._make(_ENTRY.unpack_from(entries, position)) if position >= 0 else None

    def set_location(self, location: Location) -> Location | None:
        """Return the location that ``location`` replaces."""
        with self._lock:
            previous = self._pop_location(location.digest)
            self._buckets[location.digest[0]][location.digest[1]] += _ENTRY.pack(*location)
            self._update_summary(location, 1)
            return previous

    def remove_location(self, digest: bytes) -> Location | None:
        with self._lock:
            return self._pop_location(digest)

    def list_bucket(self, bucket: int) -> list[BlobRef]:
        with self._lock:
            entries = b"".join(self._buckets[bucket].values())
        return [BlobRef(digest.hex(), size) for digest, size, _, _ in _ENTRY.iter_unpack(entries)]

    def get_summaries(self) -> list[BucketSummary]:
        with self._lock:
            return list(self._summaries)

    def _find_entry(self, digest: bytes) -> tuple[bytearray, int]:
        entries = self._buckets[digest[0]].get(digest[1], bytearray())
        position = entries.find(digest)
        while position > 0 and position % _ENTRY.size:
            position = entries.find(digest, position + 1)
        return entries, position

    def _pop_location(self, digest: bytes) -> Location | None:
        entries, position = self._find_entry(digest)
        if position < 0:
            return None
        location = Location._make(_ENTRY.unpack_from(entries, position))
        del entries[position : position + _ENTRY.size]
        self._update_summary(location, -1)
        return location

    def _update_summary(self, location: Location, sign: int) -> None:
        checksum, blob_count, stored_bytes = self._summaries[location.digest[0]]
        self._summaries[location.digest[0]] = BucketSummary(
            (checksum + sign * int.from_bytes(location.digest)) % (1 << 63),
            blob_count + sign,
            stored_bytes + sign * location.size,
        )
