"""The audit log: the tags of the replies that each round used, as JSON lines. docs/guarantees.md has the format."""

import mmap
import os
from collections import Counter
from dataclasses import dataclass, field
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Any

from msgspec import json
from msgspec.structs import asdict

from tdopf.cluster.protocol.tags import RoundTag

AUDIT_FILE = "audit.jsonl"
_MAX_FILE_BYTES = 64 << 20
_ROTATED_FILE_COUNT = 4


@dataclass(slots=True)
class RoundAudit:
    tag: RoundTag
    operation: str
    feeder_count: int  # Requested.
    used_counts: Counter[RoundTag] = field(default_factory=Counter)  # Feeders, by the tag of the reply used for them.
    # Feeders, by the barrier at which the gradient and curvature in that reply were computed.
    linearized_counts: Counter[float] = field(default_factory=Counter)
    hedged_request_count: int = 0
    discarded_counts: Counter[str] = field(default_factory=Counter)  # Replies, by reason.
    seconds: float | None = None  # None if the round was abandoned, so that nothing of it reached the master.


class AuditLogError(Exception):
    """The rounds were not logged, so this coordinator must not publish their case."""


class AuditLog:
    def __init__(self, directory: Path) -> None:
        self._path = directory / AUDIT_FILE
        self._path.touch()
        self._remove_torn_line()
        # It only rotates the files, because its writes swallow errors.
        self._rotator = RotatingFileHandler(self._path, backupCount=_ROTATED_FILE_COUNT, delay=True)

    def append_rounds(self, rounds: list[RoundAudit]) -> None:
        lines = [
            {
                "tag": _format_tag(audit.tag),
                "operation": audit.operation,
                "feeder_count": audit.feeder_count,
                "used": [{"tag": _format_tag(tag), "feeder_count": count} for tag, count in audit.used_counts.items()],
                "linearized": [
                    {"barrier": barrier, "feeder_count": count} for barrier, count in audit.linearized_counts.items()
                ],
                "hedged_request_count": audit.hedged_request_count,
                "discarded": audit.discarded_counts,
                "seconds": audit.seconds,
            }
            for audit in rounds
        ]
        if lines:
            try:
                self._append_lines(b"".join(json.encode(line) + b"\n" for line in lines))
            except OSError as error:
                raise AuditLogError(f"cannot append to the audit log {self._path}: {error}") from error

    def _remove_torn_line(self) -> None:
        """A power loss can leave part of a line, or NUL bytes, to which the next record would be joined."""
        if size := self._path.stat().st_size:
            with self._path.open("rb") as file, mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ) as contents:
                intact_size = contents.rfind(b"\n") + 1
            os.truncate(self._path, intact_size)

    def _append_lines(self, data: bytes) -> None:
        """Append all of ``data``, or nothing."""
        self._path.touch()
        if (size := self._path.stat().st_size) + len(data) > _MAX_FILE_BYTES:
            self._rotator.doRollover()
            size = 0
        try:
            with self._path.open("ab") as file:
                file.write(data)
        except OSError:
            os.truncate(self._path, size)
            raise


def _format_tag(tag: RoundTag) -> dict[str, Any]:
    fields = asdict(tag)
    return asdict(fields.pop("case")) | fields
