"""High-water marks: how far each grid has published, as the storage nodes record it apart from etcd."""

from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from tdopf.cluster.catalog.errors import MetadataBehindError
from tdopf.cluster.catalog.records import GridId, GridRecord
from tdopf.model.forecast_time import format_time

_ORIGIN = datetime.min.replace(tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)


class Mark(NamedTuple):
    """A stored value never decreases, so each incarnation of a grid's name has its own.

    A deletion stores 0 for the next incarnation, which is above every mark of the deleted grid.
    """

    incarnation: int = 0
    microseconds: int = 0  # The sequence time since ``_ORIGIN``; 0 before the first publication.

    @property
    def sequence_time(self) -> datetime:
        return _ORIGIN + self.microseconds * _MICROSECOND

    def format_stored_name(self, grid: str) -> str:
        return f"{grid}/{self.incarnation}" if self.incarnation else grid


def compute_mark(grid: GridRecord) -> Mark:
    published_until = grid.latest.case.sequence_time if grid.latest else grid.lost_until
    return Mark(grid.incarnation, (published_until - _ORIGIN) // _MICROSECOND if published_until else 0)


def format_retention_counter(grid: GridId) -> str:
    """Return the name of the counter that holds the ``retention_version`` of ``grid``."""
    return f"#retention:{grid.name}:{grid.incarnation}"


def format_restoration_counter(grid: GridId) -> str:
    """Return the name of a counter that exists if ``grid`` was restored in place of a grid that etcd had lost."""
    return f"#restoration:{grid.name}:{grid.incarnation}"


def format_correction_counter(grid: GridId) -> str:
    """Return the name of the counter that holds the ``Mark.microseconds`` of the newest published correction."""
    return f"#correction:{grid.name}:{grid.incarnation}"


def parse_grid_name(mark_name: str) -> str | None:
    """Return the name of the grid that a mark or counter describes; None for any other counter."""
    if mark_name.startswith(("#retention:", "#restoration:", "#correction:")):
        return mark_name.split(":")[1]
    return None if mark_name.startswith("#") else mark_name


def get_correction_time(marks: Mapping[str, Mark], grid: GridId) -> datetime:
    """Return the sequence time of the newest published correction of ``grid``; without one, the minimum time."""
    return Mark(microseconds=marks.get(format_correction_counter(grid), Mark()).incarnation).sequence_time


def get_retention_version(marks: Mapping[str, Mark], grid: GridId) -> int:
    return marks.get(format_retention_counter(grid), Mark()).incarnation


def has_later_deletion(marks: Mapping[str, Mark], grid: GridId) -> bool:
    """Return whether ``marks`` record the deletion of ``grid`` or of a later grid of its name."""
    successors = range(grid.incarnation + 1, marks.get(grid.name, Mark()).incarnation + 1)
    return any(format_restoration_counter(GridId(grid.name, each)) not in marks for each in successors)


def check_against_mark(name: str, grid: GridRecord | None, tombstone: int, marks: Mapping[str, Mark]) -> None:
    """Raise ``MetadataBehindError`` if etcd's ``grid`` or, without one, its ``tombstone`` is behind ``marks``.

    A mark is raised after its commit, so one that was known before etcd was read never exceeds an intact etcd.
    """
    mark = marks.get(name, Mark())
    if grid and grid.incarnation < mark.incarnation:
        event = f"a {'deletion' if has_later_deletion(marks, grid.id) else 'restoration'} of grid {name!r}"
    elif mark.microseconds and (compute_mark(grid) if grid else Mark(tombstone)) < mark:
        event = f"a result of grid {name!r} for {format_time(mark.sequence_time)}"
    elif grid and grid.retention_version < get_retention_version(marks, grid.id):
        event = f"a change of a retention period of grid {name!r}"
    else:
        return
    raise MetadataBehindError(
        f"the storage nodes record {event} that etcd does not have: etcd has lost data; see docs/guarantees.md"
    )


def merge_stored_marks(marks: Mapping[str, Mark], stored: Mapping[str, int]) -> dict[str, Mark]:
    """Return, by grid, the highest of ``marks`` and of the storage nodes' values."""
    merged = dict(marks)
    for stored_name, microseconds in stored.items():
        grid, _, incarnation = stored_name.partition("/")
        merged[grid] = max(merged.get(grid, Mark()), Mark(int(incarnation or 0), microseconds))
    return merged
