"""A supervisor's evidence that a member's directory holds everything that the member has acknowledged.

It is kept in memory only: an old copy of a directory would bring back any record that was stored with it.
"""

import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from tdopf.cluster.etcd.wal import list_segments, read_log_state

LogFingerprint = list[tuple[int, int, int]]


def read_log_fingerprint(data_directory: Path) -> LogFingerprint:
    """Return a value that changes when a log file is written or replaced. No copy can preserve ``st_ctime_ns``."""
    statuses = []
    for path in list_segments(data_directory):
        with suppress(OSError):  # etcd has just deleted the file, or reading it will report the error.
            statuses.append(path.stat())
    return [(status.st_ino, status.st_size, status.st_ctime_ns) for status in statuses]


@dataclass
class HeldToken:
    """A restart token of another member."""

    value: str
    expiry_time: float  # Seconds since this host's boot.
    redeemer_id: str | None = None


class DiskEvidence:
    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        # The open file keeps its inode number from being reused by a replacement.
        self._segment: BinaryIO | None = None
        self._applied_index = 0
        self._exit_fingerprint: LogFingerprint | None = None
        self.held_tokens: dict[str, HeldToken] = {}  # By the owner's name.

    @property
    def exists(self) -> bool:
        return self._segment is not None

    @property
    def applied_index(self) -> int:
        return self._applied_index

    def establish(self) -> None:
        """Record that the running member has answered a linearizable read, and so has caught up."""
        if not self.exists:
            self._open_newest_segment()

    def restore(self, applied_index: int) -> None:
        """Record that the stopped member has redeemed its restart tokens."""
        self.establish()
        self.record_progress(applied_index)
        self.record_exit()

    def record_progress(self, applied_index: int) -> None:
        """Follow the running member, so that a replacement of its files is noticed after its exit."""
        if self.is_segment_in_place():
            self._applied_index = max(self._applied_index, applied_index)
            self._open_newest_segment()

    def record_exit(self) -> None:
        self._exit_fingerprint = read_log_fingerprint(self._data_directory) if self.exists else None

    def is_disk_current(self) -> bool:
        """Return whether the log is the one that the exited process wrote. This blocks while it reads the log."""
        applied_index = self._applied_index
        if not self.is_segment_in_place():
            return False
        position = read_log_state(self._data_directory).position
        is_unchanged = read_log_fingerprint(self._data_directory) == self._exit_fingerprint
        return is_unchanged and position is not None and position.log_index >= applied_index

    def clear(self) -> None:
        if self._segment:
            self._segment.close()
        self._segment, self._applied_index, self._exit_fingerprint = None, 0, None
        self.held_tokens.clear()

    def is_segment_in_place(self) -> bool:
        segment = self._segment
        try:
            return segment is not None and os.path.samestat(os.fstat(segment.fileno()), Path(segment.name).stat())
        except (OSError, ValueError):  # The file is gone, or another thread has cleared the evidence.
            return False

    def _open_newest_segment(self) -> None:
        for path in list_segments(self._data_directory)[-1:]:
            previous, self._segment = self._segment, path.open("rb", buffering=0)
            if previous:
                previous.close()
