"""The digests that garbage collection has deleted from one replica, so that repair does not copy them back.

A tombstone never deletes or hides a blob. A lost one costs only disk space, until the next collection.
"""

import logging
import threading
import time
from collections.abc import Iterable, Set
from pathlib import Path

import msgspec

from tdopf.filesystem.durability import create_directory, write_durably

logger = logging.getLogger(__name__)

# Covers a replica that returns after this long, or with a disk this old.
_LIFETIME_SECONDS = 30 * 86_400


class TombstoneStore:
    """Each bucket has one MessagePack file: the Unix time of each digest's deletion."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock = threading.Lock()

    def list_digests(self, bucket: int) -> Set[str]:
        return self.read_deletion_times(bucket).keys()

    def read_deletion_times(self, bucket: int) -> dict[str, float]:
        with self._lock:
            return self._read_times(bucket)

    def record_sweep(self, bucket: int, live_digests: Set[str], deletions: Iterable[str]) -> list[str]:
        """Consume ``deletions`` and return its digests. No reader sees a deletion before its tombstone."""
        with self._lock:
            deleted, stored, now = list(deletions), self._read_times(bucket), time.time()
            times = {
                digest: deletion_time
                for digest, deletion_time in (stored | dict.fromkeys(deleted, now)).items()
                if digest not in live_digests and abs(now - deletion_time) < _LIFETIME_SECONDS
            }
            try:
                if times != stored:
                    create_directory(self._directory)
                    write_durably(self._get_path(bucket), msgspec.msgpack.encode(times))
            except OSError as error:  # A sweep must go on freeing a full disk.
                logger.warning("cannot store tombstones", extra={"error": str(error)})
            return deleted

    def _read_times(self, bucket: int) -> dict[str, float]:
        try:
            return msgspec.msgpack.decode(self._get_path(bucket).read_bytes(), type=dict[str, float])
        except (OSError, UnicodeDecodeError, msgspec.DecodeError):
            return {}

    def _get_path(self, bucket: int) -> Path:
        return self._directory / f"{bucket:02x}"
