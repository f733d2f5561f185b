"""What a supervisor remembers of the clocks across its restarts."""

import logging
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tdopf.cluster.runtime.clock import CLOCK_TOLERANCE_SECONDS, TimeRange
from tdopf.filesystem.durability import write_durably

logger = logging.getLogger(__name__)

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MAX_GAP_COUNT = 1000


class ClockHistory(msgspec.Struct, frozen=True):
    wall_time: float  # The newest reading of this host's wall clock.
    # In order: the ranges of wall time that no monotonic clock measured, because of a jump or a stopped supervisor.
    gaps: tuple[TimeRange, ...] = ()
    confirmed_offset: float | None = None  # Of cluster time from the monotonic clock of the boot ``boot_id``.
    boot_id: str = ""

    def add_reading(self, wall_time: float, elapsed_seconds: float) -> "ClockHistory":
        """Return the history after a reading that followed the last one by ``elapsed_seconds`` of monotonic time."""
        expected_time = self.wall_time + elapsed_seconds
        gaps = [TimeRange(start, min(end, wall_time)) for start, end in self.gaps if start < wall_time]
        if wall_time > expected_time + CLOCK_TOLERANCE_SECONDS:
            gaps.append(TimeRange(expected_time, wall_time))
        if len(gaps) > _MAX_GAP_COUNT:
            gaps[:2] = [TimeRange(gaps[0].earliest, gaps[1].latest)]
        return replace(self, wall_time=wall_time, gaps=tuple(gaps))


def count_gap_seconds(gaps: Iterable[TimeRange], start_time: float, end_time: float) -> float:
    """Return how much of the wall time from ``start_time`` to ``end_time`` lies in ``gaps``."""
    return sum(max(0.0, min(gap.latest, end_time) - max(gap.earliest, start_time)) for gap in gaps)


def merge_gaps(gaps: Sequence[TimeRange]) -> TimeRange | None:
    """Return one gap with the total length and the end of ``gaps``. It includes at least as much after any time."""
    if not gaps:
        return None
    end_time = max(gap.latest for gap in gaps)
    return TimeRange(end_time - sum(gap.latest - gap.earliest for gap in gaps), end_time)


def read_clock_history(path: Path, wall_time: float) -> ClockHistory:
    """Return the stored history continued to ``wall_time``, or a new one if the file is missing or damaged."""
    boot_id = read_boot_id()
    try:
        history = msgspec.json.decode(path.read_bytes(), type=ClockHistory).add_reading(wall_time, 0.0)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        history = ClockHistory(wall_time)
    return history if history.boot_id == boot_id else replace(history, confirmed_offset=None, boot_id=boot_id)


def write_clock_history(path: Path, history: ClockHistory) -> None:
    """A failure is only logged: an outdated file lengthens the next gap."""
    try:
        write_durably(path, msgspec.json.encode(history))
    except OSError as error:
        logger.warning("cannot store the clock history", extra={"error": str(error)})


def read_boot_id() -> str:
    return _BOOT_ID_PATH.read_text().strip()
