"""Linearizable reads and compare-and-swap updates of grid records, guarded by the storage high-water marks."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import CaseArchive
from tdopf.cluster.catalog.deadlines import DeadlineTracker
from tdopf.cluster.catalog.errors import LeadershipLostError, MetadataBehindError, NotFoundError
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.transitions import Change, miss_deadlines, record_finish_bound
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Get, KeyValue, Put, get_prefix_end
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import merge_marks
from tdopf.model.forecast_time import format_time

# A high-water mark is a forecast time in microseconds since this instant, so that every mark is positive.
_MARK_ORIGIN = datetime.min.replace(tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)


@dataclass(frozen=True, slots=True)
class Leadership:
    """One coordinator's term as the leader of ``grid``."""

    grid: str
    epoch: int  # The revision that created the leader key.
    lease: int

    @property
    def fence(self) -> Compare:
        """The condition, for a transaction, that the term has not ended."""
        return Compare.create_revision(keys.LEADERS + self.grid, self.epoch)


async def acquire_leadership(etcd: EtcdClient, grid: str, node_name: str, lease: int) -> Leadership | None:
    """Create the leader key of ``grid`` under ``lease``; return None if another lease holds it."""
    key = keys.LEADERS + grid
    result = await etcd.transact(
        [Compare.create_revision(key, 0)], [Put(key, node_name.encode(), lease), Get(key)], [Get(key)]
    )
    holder = result.reads[0][0]
    return Leadership(grid, holder.create_revision, lease) if holder.lease == lease else None


@dataclass(frozen=True, slots=True)
class VersionedGrid:
    record: GridRecord
    revision: int


class GridStore:
    def __init__(self, etcd: EtcdClient, blobs: BlobClient) -> None:
        self._etcd = etcd
        self._blobs = blobs
        self.archive = CaseArchive(etcd, blobs)
        self._marks: dict[str, int] | None = None
        self._deadlines: dict[str, DeadlineTracker] = defaultdict(DeadlineTracker)

    async def read_grid(self, name: str, *, check_mark: bool = True) -> VersionedGrid:
        """Return the grid's record with no overdue case in it: a missed deadline is committed before it is reported."""
        while True:
            # A mark is raised after its commit, so a mark known before the read never exceeds an intact etcd.
            mark = (await self.get_marks()).get(name, 0)
            read_started = time.monotonic()
            item = await self._etcd.get(keys.GRIDS + name)
            grid = self._observe_grid(item, read_started) if item else None
            if check_mark and compute_mark(grid) < mark:
                raise MetadataBehindError(
                    f"the storage nodes record a result of grid {name!r} for {format_time(_decode_mark(mark))} that "
                    "etcd does not have: etcd has lost data; see docs/guarantees.md"
                )
            if item is None or grid is None:
                raise NotFoundError(f"no grid is named {name!r}")
            overdue = self._deadlines[name].find_overdue_cases(grid, time.monotonic())
            if not overdue:
                return VersionedGrid(grid, item.mod_revision)
            await self.commit_change(item.mod_revision, miss_deadlines(grid, overdue, CLUSTER_CLOCK.get_time()))

    async def read_all_grids(self) -> list[GridRecord]:
        read_started = time.monotonic()
        return [self._observe_grid(item, read_started) for item in (await self._etcd.get_prefix(keys.GRIDS)).items]

    async def read_case(self, grid: str, case_id: str) -> CaseRecord | None:
        key = keys.format_case_key(grid, case_id)
        item = await self._etcd.get(key)
        return json.decode(item.value, type=CaseRecord) if item else await self.archive.read_case(grid, key)

    async def read_cases(self, grid: str, *, studies: bool, before: CaseRecord | None, limit: int) -> list[CaseRecord]:
        prefix = keys.format_list_prefix(grid, studies=studies)
        start = max(prefix, keys.format_list_key(before) + "\0") if before else prefix
        items = (await self._etcd.get_range(Get(start, get_prefix_end(prefix), limit))).items
        end = items[-1].key if items and len(items) == limit else get_prefix_end(prefix)
        cases = await self.archive.read_cases(grid, start, end, limit)
        cases = {item.key: json.decode(item.value, type=CaseRecord) for item in items} | cases
        return [cases[key] for key in sorted(cases)[:limit]]

    async def commit_change(self, revision: int, change: Change, leadership: Leadership | None = None) -> bool:
        """Write ``change`` if the grid record is still at ``revision`` (0: absent).

        False means that the caller must read again. A retransmission of this very change may be the cause.
        """
        change = record_finish_bound(change, CLUSTER_CLOCK.get_bounds().latest)
        grid = change.grid
        values: dict[str, object] = {keys.GRIDS + grid.name: grid}
        if change.has_new_model:
            values[keys.format_model_key(grid.name, grid.model.number)] = grid.model
        for case in change.cases:
            values[keys.format_case_key(grid.name, case.case_id)] = values[keys.format_list_key(case)] = case
        fences = [leadership.fence] if leadership else []
        result = await self._etcd.transact(
            [Compare.mod_revision(keys.GRIDS + grid.name, revision), *fences],
            [Put(key, json.encode(value)) for key, value in values.items()],
            traffic_class=TrafficClass.PRIORITY if grid.policy.is_priority else TrafficClass.ORDINARY,
        )
        if leadership and not result.succeeded and not (await self._etcd.transact(fences, [])).succeeded:
            raise LeadershipLostError(f"epoch {leadership.epoch} of grid {grid.name!r} has ended")
        return result.succeeded

    async def update_grid(
        self, name: str, transition: Callable[[GridRecord], Change], leadership: Leadership | None = None
    ) -> Change:
        """Apply ``transition`` to the grid's current record, again after each conflict."""
        while True:
            current = await self.read_grid(name)
            change = transition(current.record)
            if change.grid == current.record or await self.commit_change(current.revision, change, leadership):
                return change

    async def get_marks(self) -> dict[str, int]:
        return self._marks if self._marks is not None else await self.refresh_marks()

    async def refresh_marks(self) -> dict[str, int]:
        marks = await self._blobs.read_marks()
        self._marks = merge_marks(self._marks or {}, marks)
        return self._marks

    async def record_metadata_loss(self, grid: GridRecord) -> GridRecord:
        """Return ``grid`` brought up to its high-water mark, without the ``latest`` that clients have seen replaced."""
        mark = (await self.refresh_marks()).get(grid.name, 0)
        if compute_mark(grid) >= mark:
            return grid
        lost_until = _decode_mark(mark)
        newest_time = max(grid.newest_accepted_time or lost_until, lost_until)
        return replace(grid, latest=None, lost_until=lost_until, newest_accepted_time=newest_time)

    async def advance_marks(self, grids: list[GridRecord]) -> None:
        """Raise each stored mark that is behind its grid's newest publication."""
        marks = await self.get_marks()
        behind = [grid for grid in grids if compute_mark(grid) > marks.get(grid.name, 0)]
        await asyncio.gather(*(self._blobs.advance_mark(grid.name, compute_mark(grid)) for grid in behind))

    def _observe_grid(self, item: KeyValue, read_started: float) -> GridRecord:
        grid = json.decode(item.value, type=GridRecord)
        tracker = self._deadlines[grid.name]
        earliest_time = CLUSTER_CLOCK.get_bounds().earliest
        tracker.observe_grid(grid, read_started=read_started, now=time.monotonic(), earliest_time=earliest_time)
        return grid


def compute_mark(grid: GridRecord | None) -> int:
    published_until = grid and (grid.latest.case.forecast_time if grid.latest else grid.lost_until)
    return (published_until - _MARK_ORIGIN) // _MICROSECOND if published_until else 0


def _decode_mark(mark: int) -> datetime:
    return _MARK_ORIGIN + mark * _MICROSECOND
