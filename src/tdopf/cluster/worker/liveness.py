"""Distinguishes a worker that computes from one that hangs. No clocks or I/O. See journal/decisions/liveness.md."""

from typing import NamedTuple

MAX_BLOCKED_SECONDS = 3.0
# Only a limit reveals an endless loop. This one exceeds the default deadline of a whole case.
MAX_ITEM_CPU_SECONDS = 120.0


class RunningItem(NamedTuple):
    number: int
    cpu_seconds: float  # Used by this item so far.


class HangDetector:
    def __init__(self) -> None:
        self._item: RunningItem | None = None
        self._progressed_at = 0.0

    def find_hang(self, item: RunningItem | None, now: float) -> str | None:
        """Return why the computation counts as hung, if it does. ``item`` is None while the worker is idle."""
        if item is None or item != self._item:
            self._item, self._progressed_at = item, now
        if now - self._progressed_at > MAX_BLOCKED_SECONDS:
            return f"a computation has used no CPU time for {now - self._progressed_at:.1f} s"
        if item and item.cpu_seconds > MAX_ITEM_CPU_SECONDS:
            return f"one computation has used {item.cpu_seconds:.0f} s of CPU time"
        return None
