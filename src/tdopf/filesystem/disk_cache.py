"""A size-limited directory of values that can be recomputed. A damaged entry or a failed operation is a cache miss."""

import logging
import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3

from tdopf.filesystem.cache_directory import get_user_cache_directory

MAX_CACHE_BYTES = 2 << 30

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class DiskCache:
    """One file per key: a checksum, then the value. The checksum also detects a concurrent or interrupted write."""

    directory: str  # Absolute.

    def read_entry(self, key: str) -> bytes | None:
        path = Path(self.directory, key)
        with suppress(OSError), path.open("rb") as file:
            checksum, value = file.read(blake3.digest_size), file.read()
            if checksum == _compute_checksum(key, value):
                os.utime(path)
                return value
        return None

    def write_entry(self, key: str, value: bytes) -> None:
        with suppress(OSError):
            Path(self.directory, key).write_bytes(_compute_checksum(key, value) + value)

    def evict_entries(self, max_bytes: int = MAX_CACHE_BYTES) -> None:
        """Delete the least recently used entries until the others have at most ``max_bytes``."""
        statuses = {}
        with suppress(OSError):
            for path in Path(self.directory).iterdir():
                with suppress(FileNotFoundError):  # Another process has evicted it.
                    statuses[path] = path.stat()
            byte_count = 0
            for path in sorted(statuses, key=lambda path: -statuses[path].st_mtime_ns):
                byte_count += statuses[path].st_size
                if byte_count > max_bytes:
                    path.unlink(missing_ok=True)


def _compute_checksum(key: str, value: bytes) -> bytes:
    return blake3(key.encode()).update(value).digest()


def open_user_cache(name: str) -> DiskCache | None:
    """Return the cache ``name`` of this user, or None with a warning if it has no directory that is private."""
    try:
        directory = get_user_cache_directory().absolute() / name
        directory.mkdir(0o700, parents=True, exist_ok=True)
        status = directory.stat()
        if status.st_uid != os.geteuid() or status.st_mode & 0o077:
            raise PermissionError(f"{directory} must belong to this user and have mode 700")
    except OSError as error:
        _logger.warning("the cache is not used: %s", error)
        return None
    return DiskCache(str(directory))
