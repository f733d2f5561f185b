"""High-water marks: how far each grid has published, as the storage nodes record it apart from etcd."""

from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from tdopf.cluster.catalog.records import GridRecord

_ORIGIN = datetime.min.replace(tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)


class Mark(NamedTuple):
    """A stored value never decreases, so each incarnation of a grid's name has its own."""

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


def merge_stored_marks(marks: Mapping[str, Mark], stored: Mapping[str, int]) -> dict[str, Mark]:
    """Return, by grid, the highest of ``marks`` and of the storage nodes' values."""
    merged = dict(marks)
    for stored_name, microseconds in stored.items():
        grid, _, incarnation = stored_name.partition("/")
        merged[grid] = max(merged.get(grid, Mark()), Mark(int(incarnation or 0), microseconds))
    return merged
