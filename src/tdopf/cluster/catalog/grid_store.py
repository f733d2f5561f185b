"""Linearizable reads and compare-and-swap updates of grid records, guarded by the storage high-water marks."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import CaseArchive
from tdopf.cluster.catalog.checked_reads import read_checked_key, read_checked_prefix, read_checked_range
from tdopf.cluster.catalog.checksums import create_record_put, is_damaged
from tdopf.cluster.catalog.deadlines import PUBLICATION_RETRY_SECONDS, DeadlineTracker, is_late_in_peer_time
from tdopf.cluster.catalog.errors import (
    DamagedRecordError,
    GridDeletedError,
    LeadershipLostError,
    MetadataBehindError,
    NotFoundError,
)
from tdopf.cluster.catalog.history_id import establish_history_id, read_history_id
from tdopf.cluster.catalog.lost_marks import MarkConfirmation, select_applicable_marks
from tdopf.cluster.catalog.manifests import ModelManifest, ResultManifest
from tdopf.cluster.catalog.marks import (
    Mark,
    check_against_mark,
    compute_mark,
    format_correction_counter,
    format_restoration_counter,
    format_retention_counter,
    get_correction_time,
    get_retention_version,
    has_later_deletion,
    merge_stored_marks,
)
from tdopf.cluster.catalog.priority import classify_etcd_writes
from tdopf.cluster.catalog.records import CaseRecord, GridId, GridPolicy, GridRecord, ModelVersion
from tdopf.cluster.catalog.transitions import (
    Change,
    mark_publications_lost,
    mark_restored,
    miss_deadlines,
    record_finish_bound,
    remove_retention,
)
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import (
    Compare,
    Delete,
    EtcdOverloadedError,
    EtcdUnavailableError,
    Get,
    KeyValue,
    Operation,
    Put,
    get_prefix_end,
)
from tdopf.cluster.etcd.read_batcher import ReadBatcher
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageUnavailableError
from tdopf.formats.result.files import NODES_FILE
from tdopf.model.case_status import CaseStatus

# Above the longest interval of a catalog's periodic reads, so that only a paused process exceeds it.
_MARK_LIFETIME_SECONDS = 40.0
_EVERY_GROUP_TIMEOUT_SECONDS = 1.0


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
    """Create the leader key of ``grid`` under ``lease``; return None if it is deleted or has another leader."""
    key = keys.LEADERS + grid
    conditions = [Compare.create_revision(key, 0), Compare.create_revision(keys.GRIDS + grid, 0, "GREATER")]
    result = await etcd.transact(conditions, [Put(key, node_name.encode(), lease), Get(key)], [Get(key)])
    holder = next(iter(result.reads[0]), None)
    return Leadership(grid, holder.create_revision, lease) if holder and holder.lease == lease else None


@dataclass(frozen=True, slots=True)
class VersionedGrid:
    record: GridRecord
    revision: int


@dataclass(frozen=True, slots=True)
class UnusedGridId:
    """The ID for the next grid of a name. The transaction that creates that grid must have ``conditions``."""

    id: GridId
    conditions: tuple[Compare, ...]
    skips_lost_grid: bool  # The previous incarnation was not deleted.


def decode_grid(item: KeyValue) -> GridRecord:
    try:
        if is_damaged(item):
            raise DecodeError("its checksum is wrong")
        return json.decode(item.value, type=GridRecord)
    except (DecodeError, UnicodeDecodeError) as error:
        name = item.key.removeprefix(keys.GRIDS)
        raise DamagedRecordError(f"the record of grid {name!r} in etcd is damaged: {error}") from error


class GridStore:
    """Keys hold only a grid's name. Every write is therefore conditional on the revision of the grid's record, and
    every read of another key is followed by ``check_exists``.
    """

    def __init__(self, etcd: EtcdClient, blobs: BlobClient) -> None:
        self._etcd = etcd
        self._blobs = blobs
        self.archive = CaseArchive(etcd, blobs)
        self.cached_marks: dict[str, Mark] | None = None
        self._acknowledged_marks: dict[str, Mark] = {}  # By a majority. A mark that was read may be on one node.
        self._mark_writes = ReadBatcher(self._write_marks)  # Every reader of a new correction needs its mark.
        self._marks_expiry_time = 0.0  # In cluster time, because the monotonic clock stops in a suspended host.
        self._history_id: bytes | None = None  # As last read from etcd.
        self._mark_confirmation = MarkConfirmation()
        self._checked_connection_count = 0  # The marks were read after this many connections to etcd were opened.
        self._mark_refreshes = ReadBatcher(self._refresh_after_reconnection)
        self._collection_revision = 0  # Of ``keys.COLLECTION_START``, when it was last read.
        self._collection_read_time = -math.inf  # When that revision was first read.
        self._deadlines: dict[GridId, DeadlineTracker] = defaultdict(DeadlineTracker)

    async def read_grid(
        self, grid: GridId | str, *, check_mark: bool = True, refresh_time: bool = False
    ) -> VersionedGrid:
        """Return the grid's record with no overdue case in it: a missed deadline is committed before it is reported.

        A name stands for the grid that has it now. An operation resolves it once, and continues with the record's ID.
        """
        name = grid if isinstance(grid, str) else grid.name
        while True:
            marks = await self.get_marks()
            read_started = time.monotonic()
            read = self._read_name(name)
            # A request needs the time of its arrival. A leader's commit must see a suspension during the read too.
            is_request = refresh_time and isinstance(grid, str)
            item, tombstone = await (CLUSTER_CLOCK.refresh_time_during(read) if is_request else read)
            if refresh_time and not is_request:
                await CLUSTER_CLOCK.refresh_time()
            await CLUSTER_CLOCK.confirm_time_after_jump()
            record = self._observe_grid(item, read_started) if item else None
            if check_mark:
                check_against_mark(name, record, decode_tombstone(tombstone), marks)
                if self._checked_connection_count < self._etcd.endpoints.opened_connection_count:
                    await self._mark_refreshes.read(None)
                try:
                    check_against_mark(name, record, decode_tombstone(tombstone), self.cached_marks or marks)
                except MetadataBehindError:  # Only marks that precede the read tell a loss from a concurrent write.
                    continue
            if isinstance(grid, GridId):
                _check_identity(grid, record)
            if item is None or record is None:
                raise NotFoundError(f"no grid is named {name!r}")
            overdue = self._deadlines[record.id].find_overdue_cases(record, time.monotonic())
            if not overdue:
                return VersionedGrid(record, item.mod_revision)
            await self.commit_change(item.mod_revision, miss_deadlines(record, overdue, CLUSTER_CLOCK.get_time()))

    async def check_exists(self, grid: GridId) -> None:
        """Raise ``GridDeletedError``, or confirm that every key that was read since ``grid`` was known is its own."""
        item = await self._etcd.get(keys.GRIDS + grid.name)
        _check_identity(grid, decode_grid(item) if item else None)

    async def read_all_grids(self) -> list[GridRecord]:
        """Return the records that can be decoded, without checking them against the marks."""
        return list(filter(None, (await self.read_grids_by_name()).values()))

    async def read_grids_by_name(self) -> dict[str, GridRecord | None]:
        """Like ``read_all_grids``, with None for each damaged record."""
        read_started, grids = time.monotonic(), dict[str, GridRecord | None]()
        renewed_expiry_time = CLUSTER_CLOCK.get_time() + _MARK_LIFETIME_SECONDS
        request = Get(keys.GRIDS, get_prefix_end(keys.GRIDS))
        try:
            result = await self._etcd.get_range(request)
        except EtcdUnavailableError as error:
            if not isinstance(error, EtcdOverloadedError):
                self._marks_expiry_time = 0.0
            raise
        if CLUSTER_CLOCK.get_time() < self._marks_expiry_time:
            self._marks_expiry_time = renewed_expiry_time
        for item in result.items:
            grids[name := item.key.removeprefix(keys.GRIDS)] = None
            with suppress(DamagedRecordError):
                grids[name] = self._observe_grid(item, read_started)
        return grids

    async def read_models(self, grid: GridId) -> list[ModelVersion]:
        items = await read_checked_prefix(self._etcd, keys.format_model_prefix(grid.name))
        await self.check_exists(grid)
        return [json.decode(item.value, type=ModelVersion) for item in items]

    async def read_case(self, grid: GridId, case_id: str) -> CaseRecord | None:
        key = keys.format_case_key(grid.name, case_id)
        item = await read_checked_key(self._etcd, key)
        case = json.decode(item.value, type=CaseRecord) if item else await self.archive.read_case(grid.name, key)
        await self.check_exists(grid)
        return case

    async def read_cases(
        self, grid: GridId, *, studies: bool, before: CaseRecord | None, limit: int
    ) -> list[CaseRecord]:
        prefix = keys.format_list_prefix(grid.name, studies=studies)
        start = max(prefix, keys.format_list_key(before) + "\0") if before else prefix
        return await self._read_case_range(grid, start, get_prefix_end(prefix), limit)

    async def read_forecasts(self, grid: GridId, first: datetime, last: datetime, limit: int) -> list[CaseRecord]:
        """Return up to ``limit`` forecasts whose sequence times are from ``first`` to ``last``, newest first."""
        start, end = (keys.format_forecast_key(grid.name, time) for time in (last, first))
        return await self._read_case_range(grid, start, end + "\0", limit)

    async def _read_case_range(self, grid: GridId, start: str, end: str, limit: int) -> list[CaseRecord]:
        items = await read_checked_range(self._etcd, Get(start, end, limit))
        end = items[-1].key if items and len(items) == limit else end
        cases = await self.archive.read_cases(grid.name, start, end, limit)
        await self.check_exists(grid)
        cases = {item.key: json.decode(item.value, type=CaseRecord) for item in items} | cases
        return [cases[key] for key in sorted(cases)[:limit]]

    async def commit_change(
        self, revision: int, change: Change, leadership: Leadership | None = None, conditions: Iterable[Compare] = ()
    ) -> bool:
        """Write ``change`` if the grid record is still at ``revision`` (0: absent), and ``conditions`` hold.

        False means that the caller must read again. A retransmission of this very change may be the cause.
        """
        if any(map(is_late_in_peer_time, change.cases)):
            await asyncio.sleep(PUBLICATION_RETRY_SECONDS)
            return False
        latest, blob_conditions = change.grid.latest, list[Compare]()
        for case in change.cases:
            warm_state = latest.warm_state if latest and latest.case == case else None
            blob_conditions += await self.retain_case_blobs(case, warm_state)
        if change.has_new_model:
            blob_conditions += await self._retain_model_blobs(change.grid.model)
        change = record_finish_bound(change, CLUSTER_CLOCK.get_bounds().latest)
        grid = change.grid
        values: dict[str, Struct] = {keys.GRIDS + grid.name: grid}
        if change.has_new_model:
            values[keys.format_model_key(grid.name, grid.model.number)] = grid.model
        for case in change.cases:
            values[keys.format_case_key(grid.name, case.case_id)] = values[keys.format_list_key(case)] = case
        writes: list[Operation] = [create_record_put(key, value) for key, value in values.items()]
        if not revision:  # An unfinished restoration may have left keys under this name.
            writes += list_range_deletions(grid.name, keys.format_model_key(grid.name, grid.model.number))
        fences = [leadership.fence] if leadership else []
        result = await self._etcd.transact(
            [Compare.mod_revision(keys.GRIDS + grid.name, revision), *fences, *conditions, *blob_conditions],
            writes,
            traffic_class=classify_etcd_writes(grid),
        )
        if leadership and not result.succeeded and not (await self._etcd.transact(fences, [])).succeeded:
            raise LeadershipLostError(f"epoch {leadership.epoch} of grid {grid.name!r} has ended")
        if blob_conditions and not result.succeeded:
            await self.refresh_collection_revision()
        return result.succeeded

    async def refresh_collection_revision(self) -> None:
        """Call this after the failure of a transaction with the conditions of ``retain_case_blobs``."""
        item = await self._etcd.get(keys.COLLECTION_START)
        if (revision := item.mod_revision if item else 0) != self._collection_revision:
            self._collection_revision, self._collection_read_time = revision, CLUSTER_CLOCK.get_time()

    async def retain_case_blobs(self, case: CaseRecord, warm_state: BlobRef | None = None) -> list[Compare]:
        """Call this before committing the acceptance, end or screening of ``case``, with the returned conditions.

        Its new blobs were written after ``received_at``, and only the grace period protects them until the commit. Once
        half of that has passed, this restarts it. A blob that is already deleted raises ``StorageUnavailableError``, so
        that the upload or the solve is repeated. The conditions fail if a collection starts after this check.
        """
        is_queued = case.status is CaseStatus.QUEUED
        is_ending = case.finished_before is None
        report = case.violations if is_ending else case.contingencies
        if not (is_queued or report or (case.result and is_ending)):
            return []
        conditions = [Compare.mod_revision(keys.COLLECTION_START, self._collection_revision)]
        is_recent = abs(CLUSTER_CLOCK.get_time() - case.received_at) < self._blobs.get_grace_seconds() / 2
        # The clock omits a suspension of this host for some seconds. Only a publication has a lease that reveals it.
        if is_recent and not (is_queued and case.received_at <= self._collection_read_time):
            return conditions
        with _report_collected_blob(f"case {case.case_id}"):
            if is_queued:
                tables = case.forecast, case.submitted_forecast, case.contributions
                await self._blobs.require_stored([*filter(None, tables), case.model.manifest])
            elif report:
                await self._blobs.require_stored([report])
            elif case.result:
                files = json.decode(await self._blobs.get(case.result), type=ResultManifest).files
                refs = {
                    ref for name in files if name != NODES_FILE or not case.nodes_expired for ref in files[name].blobs
                }
                others = case.result, case.initial_state, case.contingencies, warm_state
                await self._blobs.require_stored(filter(None, {*refs, *others}))
        return conditions

    async def create_grid(self, name: str, model: ModelVersion) -> None:
        """Create an empty grid, unless another one takes ``name`` first."""
        while not await self._etcd.get(keys.GRIDS + name):
            unused = await self.find_unused_id(name, continues_lost_grid=True)
            record = await self.record_metadata_loss(
                GridRecord(name, model, GridPolicy(), incarnation=unused.id.incarnation, created_at=model.created_at)
            )
            if await self.commit_change(0, Change(record, has_new_model=True), conditions=unused.conditions):
                return

    async def update_grid(
        self, grid: GridId, transition: Callable[[GridRecord], Change], leadership: Leadership | None = None
    ) -> Change:
        """Apply ``transition`` to the grid's current record, again after each conflict."""
        while True:
            current = await self.read_grid(grid, refresh_time=leadership is not None)
            change = transition(current.record)
            if change.has_new_model:  # A submission that is in flight names the manifest that this may replace.
                await self._blobs.retain([current.record.model.manifest])
            if change.grid == current.record or await self.commit_change(current.revision, change, leadership):
                return change

    async def delete_grid(self, name: str) -> None:
        """Delete the grid that has ``name`` now, even if etcd has lost or damaged its record.

        Returns once a majority of the storage nodes records the deletion too, for the reads without an etcd quorum.
        """
        marks = await self.refresh_marks()
        mark = marks.get(name, Mark())
        item, tombstone = await self._read_name(name)
        incarnation = max(decode_tombstone(tombstone), mark.incarnation)
        if item:
            with suppress(DamagedRecordError):
                incarnation = max(incarnation, decode_grid(item).incarnation)
        if item or Mark(incarnation) < mark:
            incarnation += 1
            while format_restoration_counter(GridId(name, incarnation)) in marks:  # An interrupted restoration's.
                incarnation += 1
            await self._delete_keys(name, item, tombstone, incarnation)
        elif not incarnation:
            raise NotFoundError(f"no grid is named {name!r}")
        await self.advance_deletion_marks(name)

    async def repeat_lost_deletion(self, name: str) -> None:
        """Delete the grid of ``name`` if it exists only because etcd has lost its deletion."""
        marks = await self.refresh_marks()
        item, tombstone = await self._read_name(name)
        if item and has_later_deletion(marks, decode_grid(item).id):
            await self._delete_keys(name, item, tombstone, marks[name].incarnation)

    async def find_unused_id(self, name: str, *, continues_lost_grid: bool) -> UnusedGridId:
        """If etcd has lost a grid of ``name``, ``continues_lost_grid`` selects its ID, and so its forecast order."""
        await self.refresh_history_id()
        marks = await self.refresh_marks()
        mark = marks.get(name, Mark())
        _, tombstone = await self._read_name(name)
        grid = GridId(name, max(decode_tombstone(tombstone), mark.incarnation))
        is_lost = Mark(grid.incarnation) < mark or get_retention_version(marks, grid) > 0
        skips_lost_grid = is_lost and not continues_lost_grid
        conditions = _require_unchanged_name(name, None, tombstone)
        return UnusedGridId(GridId(name, grid.incarnation + skips_lost_grid), conditions, skips_lost_grid)

    async def get_marks(self) -> dict[str, Mark]:
        """The cache holds while ``read_grids_by_name`` keeps succeeding: etcd loses data only during an outage."""
        if self.cached_marks is not None and CLUSTER_CLOCK.get_time() < self._marks_expiry_time:
            return self.cached_marks
        return await self.refresh_marks()

    async def refresh_history_id(self) -> None:
        self._history_id = await establish_history_id(self._etcd)

    async def refresh_marks(self) -> dict[str, Mark]:
        start_time, earlier = CLUSTER_CLOCK.get_time(), self.cached_marks or {}
        history_id, confirmation = self._history_id, self._mark_confirmation
        stored = await self._blobs.read_marks()
        self._marks_expiry_time = start_time + _MARK_LIFETIME_SECONDS
        self.cached_marks = merge_stored_marks(self.cached_marks or {}, stored)
        if merge_stored_marks(earlier, stored) != merge_stored_marks({}, stored):
            await self._resolve_lost_marks(earlier, confirmation)
        else:
            self._mark_confirmation = MarkConfirmation(start_time, history_id)
        return self.cached_marks

    async def record_metadata_loss(self, grid: GridRecord) -> GridRecord:
        """Return ``grid`` brought up to its high-water mark, without the ``latest`` that clients have seen replaced.

        It takes the ID of a restoration that etcd has lost. After a lost change of retention, no result expires.
        """
        marks = await self.refresh_marks()
        mark = marks.get(grid.name, Mark())
        ids = [GridId(grid.name, each) for each in range(grid.incarnation, mark.incarnation + 1)]
        if grid.incarnation < mark.incarnation and not has_later_deletion(marks, grid.id):
            # The versions of two incarnations are not comparable, so any change in a later one counts as lost.
            is_changed = any(
                get_retention_version(marks, each) > (grid.retention_version if each == grid.id else 0) for each in ids
            )
            grid = mark_restored(remove_retention(grid) if is_changed else grid, mark.incarnation)
        if grid.retention_version < (version := get_retention_version(marks, grid.id)):
            grid = replace(remove_retention(grid), retention_version=version)
        if compute_mark(grid) >= mark or grid.incarnation != mark.incarnation:
            return grid
        return mark_publications_lost(grid, mark.sequence_time, max(get_correction_time(marks, each) for each in ids))

    async def advance_marks(self, grids: list[GridRecord]) -> None:
        """Raise each stored mark that is behind its grid's incarnation, publications or retention periods."""
        counters = {format_retention_counter(grid.id): Mark(grid.retention_version) for grid in grids}
        for grid in grids:
            if grid.latest and grid.latest.case.revision:
                counters[format_correction_counter(grid.id)] = Mark(compute_mark(grid).microseconds)
        await self._store_marks({grid.name: compute_mark(grid) for grid in grids} | counters)

    async def advance_deletion_marks(self, deleted_name: str | None = None) -> None:
        """Raise each stored mark that is behind its name's tombstone, but never above an existing grid of that name.

        A mark never decreases, so the list of tombstones only selects the names to read with their grids.
        """
        stored, marks = await self.get_marks(), {}
        for item in (await self._etcd.get_prefix(keys.TOMBSTONES)).items:
            name = item.key.removeprefix(keys.TOMBSTONES)
            if name == deleted_name or item.value != json.encode(stored.get(name, Mark()).incarnation):
                grid, tombstone = await self._read_name(name)
                with suppress(DamagedRecordError):
                    marks[name] = Mark(decode_grid(grid).incarnation if grid else decode_tombstone(tombstone))
        await self._store_marks(marks)

    async def _retain_model_blobs(self, model: ModelVersion) -> list[Compare]:
        """Like ``retain_case_blobs``. Another process has written the blobs, so their age is unknown."""
        conditions = [Compare.mod_revision(keys.COLLECTION_START, self._collection_revision)]
        with _report_collected_blob("the model"):
            manifest = json.decode(await self._blobs.get(model.manifest), type=ModelManifest)
            await self._blobs.require_stored({model.manifest, *manifest.list_blobs()})
        return conditions

    async def _refresh_after_reconnection(self, _: list[None]) -> list[None]:
        """etcd loses data only in a restart, which no clock shows to a process that was suspended meanwhile."""
        connection_count = self._etcd.endpoints.opened_connection_count
        try:
            await self.refresh_marks()
        except StorageUnavailableError:  # The cache applies until it expires.
            await CLUSTER_CLOCK.confirm_time()
            await self.get_marks()
        self._checked_connection_count = max(self._checked_connection_count, connection_count)
        return [None]

    async def _resolve_lost_marks(self, earlier: dict[str, Mark], confirmation: MarkConfirmation) -> None:
        """Remove each of ``earlier`` from the cache unless a majority of some group still has it.

        A mark is missing only if a majority's disks were lost. One that still applies is stored again.
        """
        with suppress(StorageUnavailableError, EtcdUnavailableError, TimeoutError):
            async with asyncio.timeout(_EVERY_GROUP_TIMEOUT_SECONDS):
                stored = await self._blobs.read_marks_of_every_group()
            remaining = merge_stored_marks({}, stored)
            lost = {name: mark for name, mark in earlier.items() if mark > remaining.get(name, Mark())}
            history_id, grids = (await read_history_id(self._etcd), await self.read_all_grids()) if lost else (None, [])
            for name in select_applicable_marks(lost, confirmation, history_id, grids):
                stored_name, value = lost[name].format_stored_name(name), lost[name].microseconds
                await self._blobs.advance_mark(stored_name, value)
                stored[stored_name] = value
            self.cached_marks = merge_stored_marks(dict((self.cached_marks or {}).items() - earlier.items()), stored)

    async def _store_marks(self, marks: dict[str, Mark]) -> None:
        stored = await self.get_marks()
        missing = {
            name: mark
            for name, mark in marks.items()
            if mark > min(stored.get(name, Mark()), self._acknowledged_marks.get(name, Mark()))
        }
        if missing:
            await self._mark_writes.read(frozenset(missing.items()))
        self._acknowledged_marks |= missing

    async def _write_marks(self, requests: list[frozenset[tuple[str, Mark]]]) -> list[None]:
        marks = {entry for request in requests for entry in request}
        await asyncio.gather(
            *(self._blobs.advance_mark(mark.format_stored_name(name), mark.microseconds) for name, mark in marks)
        )
        return [None] * len(requests)

    async def _read_name(self, name: str) -> list[KeyValue | None]:
        """Return the grid record and the tombstone of ``name``, at one revision."""
        return await self._etcd.get_keys(keys.GRIDS + name, keys.TOMBSTONES + name)

    async def _delete_keys(
        self, name: str, grid: KeyValue | None, tombstone: KeyValue | None, next_incarnation: int
    ) -> None:
        """Delete every key of ``grid`` in one transaction, which also ends its leader's term.

        It fails only if ``grid`` is already deleted, so neither a retransmission nor a race deletes a successor.
        """
        prefixes = (keys.GRIDS, keys.LEADERS, keys.HEALTH, keys.PROGRESS, keys.ANNOUNCEMENTS, keys.REIMPORT_REFUSALS)
        writes: list[Operation] = [Delete(prefix + name) for prefix in prefixes]
        for prefix in (keys.STUDY_CLAIMS, keys.STUDY_ADMISSIONS, keys.STUDY_PROGRESS, keys.CASE_WRITES):
            writes.append(Delete(f"{prefix}{name}/", get_prefix_end(f"{prefix}{name}/")))
        writes += [*list_range_deletions(name), Put(keys.TOMBSTONES + name, json.encode(next_incarnation))]
        await self._etcd.transact(_require_unchanged_name(name, grid, tombstone), writes)

    def _observe_grid(self, item: KeyValue, read_started: float) -> GridRecord:
        grid = decode_grid(item)
        tracker = self._deadlines[grid.id]
        earliest_time = CLUSTER_CLOCK.get_bounds().earliest
        tracker.observe_grid(grid, read_started=read_started, now=time.monotonic(), earliest_time=earliest_time)
        return grid


def list_range_deletions(name: str, kept_key: str = "") -> list[Delete]:
    """Return deletions of ``keys.list_grid_ranges``, around ``kept_key``: etcd refuses to delete and put one key."""
    deletions = []
    for start, end in keys.list_grid_ranges(name):
        is_split = start <= kept_key < end
        deletions += [Delete(start, kept_key), Delete(kept_key + "\0", end)] if is_split else [Delete(start, end)]
    return deletions


@contextmanager
def _report_collected_blob(owner: str) -> Iterator[None]:
    try:
        yield
    except BlobNotFoundError as error:
        raise StorageUnavailableError(f"a blob of {owner} outlived its grace period: {error}") from error


def _require_unchanged_name(name: str, grid: KeyValue | None, tombstone: KeyValue | None) -> tuple[Compare, ...]:
    """Return the conditions that no grid of ``name`` was created or deleted since these two items were read."""
    return (
        Compare.create_revision(keys.GRIDS + name, grid.create_revision if grid else 0),
        Compare.mod_revision(keys.TOMBSTONES + name, tombstone.mod_revision if tombstone else 0),
    )


def decode_tombstone(item: KeyValue | None) -> int:
    try:
        return json.decode(item.value, type=int) if item else 0
    except DecodeError:  # The storage nodes' mark holds the incarnation too.
        return 0


def _check_identity(expected: GridId, record: GridRecord | None) -> None:
    if record is None or record.id != expected:
        successor = "; another grid now has its name" if record else ""
        raise GridDeletedError(f"grid {expected.name!r} was deleted during this operation{successor}")
