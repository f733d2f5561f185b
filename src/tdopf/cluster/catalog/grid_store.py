"""Linearizable reads and compare-and-swap updates of grid records, guarded by the storage high-water marks."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import CaseArchive
from tdopf.cluster.catalog.deadlines import DeadlineTracker
from tdopf.cluster.catalog.errors import LeadershipLostError, MetadataBehindError, NotFoundError
from tdopf.cluster.catalog.marks import Mark, compute_mark, merge_stored_marks
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.transitions import Change, miss_deadlines, record_finish_bound
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Delete, Get, KeyValue, Operation, Put, get_prefix_end
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.client import BlobClient
from tdopf.model.forecast_time import format_time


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
        self._marks: dict[str, Mark] | None = None
        self._deadlines: dict[str, DeadlineTracker] = defaultdict(DeadlineTracker)

    async def read_grid(self, name: str, *, check_mark: bool = True) -> VersionedGrid:
        """Return the grid's record with no overdue case in it: a missed deadline is committed before it is reported."""
        while True:
            # A mark is raised after its commit, so a mark known before the read never exceeds an intact etcd.
            mark = await self._get_mark(name)
            read_started = time.monotonic()
            item = await self._etcd.get(keys.GRIDS + name)
            grid = self._observe_grid(item, read_started) if item else None
            position = compute_mark(grid) if grid else Mark(await self.read_next_incarnation(name))
            if check_mark and position < mark:
                raise MetadataBehindError(
                    f"the storage nodes record a result of grid {name!r} for {format_time(mark.sequence_time)} that "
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

    async def delete_grid(self, name: str) -> None:
        """Delete every key of the grid in one transaction, which also ends its leader's term."""
        while item := await self._etcd.get(keys.GRIDS + name):
            incarnations = [
                json.decode(item.value, type=GridRecord).incarnation,
                (await self._get_mark(name)).incarnation,
            ]
            tombstone = max(max(incarnations) + 1, await self.read_next_incarnation(name))
            prefixes = (keys.GRIDS, keys.LEADERS, keys.HEALTH, keys.PROGRESS, keys.ANNOUNCEMENTS)
            deletions = [Delete(prefix + name) for prefix in prefixes]
            deletions += [Delete(start, end) for start, end in keys.list_grid_ranges(name)]
            writes: list[Operation] = [*deletions, Put(keys.TOMBSTONES + name, json.encode(tombstone))]
            if (await self._etcd.transact([Compare.mod_revision(item.key, item.mod_revision)], writes)).succeeded:
                return
        if not await self.read_next_incarnation(name):
            raise NotFoundError(f"no grid is named {name!r}")

    async def read_next_incarnation(self, name: str) -> int:
        item = await self._etcd.get(keys.TOMBSTONES + name)
        return json.decode(item.value, type=int) if item else 0

    async def get_marks(self) -> dict[str, Mark]:
        return self._marks if self._marks is not None else await self.refresh_marks()

    async def refresh_marks(self) -> dict[str, Mark]:
        stored = await self._blobs.read_marks()
        self._marks = merge_stored_marks(self._marks or {}, stored)
        return self._marks

    async def record_metadata_loss(self, grid: GridRecord) -> GridRecord:
        """Return ``grid`` brought up to its high-water mark, without the ``latest`` that clients have seen replaced."""
        mark = (await self.refresh_marks()).get(grid.name, Mark())
        if compute_mark(grid) >= mark:
            return grid
        lost_until = mark.sequence_time
        newest_time = max(grid.newest_accepted_time or lost_until, lost_until)
        return replace(
            grid, latest=None, lost_until=lost_until, newest_accepted_time=newest_time, incarnation=mark.incarnation
        )

    async def advance_marks(self, grids: list[GridRecord]) -> None:
        """Raise each stored mark that is behind its grid's newest publication."""
        stored, marks = await self.get_marks(), {grid.name: compute_mark(grid) for grid in grids}
        await asyncio.gather(
            *(
                self._blobs.advance_mark(mark.format_stored_name(name), mark.microseconds)
                for name, mark in marks.items()
                if mark.microseconds and mark > stored.get(name, Mark())
            )
        )

    async def _get_mark(self, name: str) -> Mark:
        return (await self.get_marks()).get(name, Mark())

    def _observe_grid(self, item: KeyValue, read_started: float) -> GridRecord:
        grid = json.decode(item.value, type=GridRecord)
        tracker = self._deadlines[grid.name]
        earliest_time = CLUSTER_CLOCK.get_bounds().earliest
        tracker.observe_grid(grid, read_started=read_started, now=time.monotonic(), earliest_time=earliest_time)
        return grid
