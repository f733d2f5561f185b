"""One pass over a grid's finished cases: commits their expiry, and moves the old records from etcd to the archive."""

import uuid
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import contextmanager
from math import ceil

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import (
    ArchiveIndex,
    ArchiveRoot,
    Page,
    PageEntry,
    Records,
    decode_root,
    encode_blob,
    read_root,
)
from tdopf.cluster.catalog.checked_reads import read_checked_key, read_checked_range
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.catalog.grid_store import GridStore, VersionedGrid
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.transitions import apply_retention, get_retention_start
from tdopf.cluster.etcd.messages import Compare, Delete, Get, Operation, batch_puts, get_prefix_end
from tdopf.cluster.runtime.clock import TimeRange
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageUnavailableError
from tdopf.model.case_status import CaseKind, CaseStatus

# The count of a grid's newest forecasts, and of its newest studies, that stay in etcd.
RECENT_CASE_COUNT = 300
_MAX_PREDECESSOR_COUNT = 32  # Eight days of collections at the default interval.
_BATCH_SIZE = 1000
_MAX_PAGE_RECORDS = 1000
_COMMIT_TIMEOUT_SECONDS = 30.0
_READ_TIMEOUT_SECONDS = 60.0  # A case record of directory version 5 can have hundreds of kilobytes.


def expire_case(
    grid: GridRecord,
    case: CaseRecord,
    now: TimeRange,
    clock_gaps: Sequence[TimeRange] = (),
    *,
    has_single_clock: bool = False,
) -> CaseRecord:
    """Return ``case``, which was read before ``now.latest``, with the expiry that a majority of clocks supports.

    The wall time in ``clock_gaps`` does not count towards its age. With ``has_single_clock``, ``now`` may be behind,
    so it does not move the start of the retention period before ``case.finished_at``.
    """
    if not case.status.is_final:
        return case
    # A case that ended while the clocks disagreed has a bound in the future, and gets a closer one.
    start = get_retention_start(case)
    latest_start = max(now.latest, case.finished_at or start) if has_single_clock else now.latest
    bounded = replace(case, finished_before=min(start, latest_start))
    expired = apply_retention(grid, bounded, now.earliest, clock_gaps)
    return case if expired == bounded and start <= latest_start else expired


class CaseSweep:
    """Raises ``ConflictError`` if the grid's policy changes, or if another sweep writes, while it runs.

    Raises ``GridDeletedError`` if the grid is deleted, and then writes nothing to a successor of the same name.
    An archive blob that cannot be read or written does not keep the other cases from expiring.
    """

    def __init__(
        self,
        context: ClusterContext,
        store: GridStore,
        grid: VersionedGrid,
        get_bounds: Callable[[], TimeRange],
        clock_gaps: Sequence[TimeRange] = (),
    ) -> None:
        self._etcd, self._blobs = context.etcd, context.blobs
        self._store = store
        self._grid, self._grid_revision = grid.record, grid.revision
        self._get_bounds, self._clock_gaps = get_bounds, clock_gaps
        self._has_single_clock = len(context.config.hosts) == 1
        self._has_index = False
        self.storage_error: StorageUnavailableError | None = None  # Why a part of the archive was not updated.
        self._root_key = keys.ARCHIVES + grid.record.name
        self._root_revision = 0
        self.root = ArchiveRoot()
        self.index = ArchiveIndex()
        self._predecessors: tuple[BlobRef, ...] = ()

    async def iterate_cases(self) -> AsyncIterator[CaseRecord]:
        """Yield at least every unexpired case whose record can be read, unless the iteration ends with an error."""
        item = await read_checked_key(self._etcd, self._root_key)
        self.root, self._root_revision = decode_root(item), item.mod_revision if item else 0
        with self._tolerate_storage_error():
            self.index = await self._store.archive.fetch_index(self.root.index)
            self._has_index = True
        if self.root.index:
            self._predecessors = (self.root.index, *self.index.predecessors)[:_MAX_PREDECESSOR_COUNT]
        async for case in self._sweep_archive():
            yield case
        for studies in (False, True):
            async for case in self._sweep_etcd(keys.format_list_prefix(self._grid.name, studies=studies)):
                yield case
        await self._store.check_exists(self._grid.id)
        # Another sweep may have archived records before this one reached them.
        if await read_root(self._etcd, self._grid.name) != self.root:
            raise self._create_conflict_error()

    async def _sweep_archive(self) -> AsyncIterator[CaseRecord]:
        for page_index, page in enumerate(self.index.pages):
            records: Records = {}
            with self._tolerate_storage_error():
                records = await self._store.archive.fetch_page(page.blob) if page.has_unexpired_cases else {}
            cases = {key: case for key, case in records.items() if isinstance(case, CaseRecord)}
            updated = dict(zip(cases, self._expire_cases(list(cases.values())), strict=True))
            if updated != cases:
                with self._tolerate_storage_error():
                    pages = list(self.index.pages)
                    (pages[page_index],) = await self._write_pages(records | updated)
                    await self._commit(replace(self.index, pages=tuple(pages)), [])
                    cases = updated
            for case in cases.values():
                yield case

    async def _sweep_etcd(self, prefix: str) -> AsyncIterator[CaseRecord]:
        start, limit, is_recent = prefix, RECENT_CASE_COUNT, True
        while items := await read_checked_range(
            self._etcd, Get(start, get_prefix_end(prefix), limit), timeout=_READ_TIMEOUT_SECONDS
        ):
            cases = [json.decode(item.value, type=CaseRecord) for item in items]
            updated = self._expire_cases(cases)
            changed = [new for old, new in zip(cases, updated, strict=True) if new != old and self._is_settled(new)]
            if self._has_index and not is_recent:
                with self._tolerate_storage_error():
                    await self._archive_cases(list(filter(self._is_settled, updated)))
                    changed = []
            await self._rewrite_cases(changed)
            for case in updated:
                yield case
            start, limit, is_recent = items[-1].key + "\0", _BATCH_SIZE, False

    def _is_settled(self, case: CaseRecord) -> bool:
        """Return whether only a sweep can still write ``case``. A screening rewrites it while it is the latest."""
        if case.kind is CaseKind.FORECAST and case.status is CaseStatus.PUBLISHED:
            latest, lost_until = self._grid.latest, self._grid.lost_until
            if latest:
                return case.sequence_time < latest.case.sequence_time
            return lost_until is not None and case.sequence_time <= lost_until
        return case.status.is_final

    def _expire_cases(self, cases: list[CaseRecord]) -> list[CaseRecord]:
        now = self._get_bounds()
        return [
            expire_case(self._grid, case, now, self._clock_gaps, has_single_clock=self._has_single_clock)
            for case in cases
        ]

    @contextmanager
    def _tolerate_storage_error(self) -> Iterator[None]:
        try:
            yield
        except StorageUnavailableError as error:
            self.storage_error = error
        except BlobNotFoundError:  # The collection reports the loss.
            pass

    async def _rewrite_cases(self, cases: list[CaseRecord]) -> None:
        for puts in batch_puts([create_record_put(key, case) for key in _build_records(case)] for case in cases):
            await self._commit(self.index, puts)

    async def _archive_cases(self, cases: list[CaseRecord]) -> None:
        if not cases:
            return
        records = {key: record for case in cases for key, record in _build_records(case).items()}
        pages = list(self.index.pages)
        additions: dict[int, Records] = defaultdict(dict)
        for key, record in records.items():
            additions[max(0, min(self.index.find_page_index(key), len(pages) - 1))][key] = record
        for page_index in sorted(additions, reverse=True):
            existing = await self._store.archive.fetch_page(pages[page_index].blob) if pages else {}
            pages[page_index : page_index + 1] = await self._write_pages(existing | additions[page_index])
        index = ArchiveIndex(tuple(pages), self.index.models | {case.model for case in cases})
        await self._commit(index, [Delete(key) for key in records])

    async def _write_pages(self, records: Records) -> list[PageEntry]:
        items = sorted(records.items())
        size = ceil(len(items) / ceil(len(items) / _MAX_PAGE_RECORDS))
        entries = []
        for part in (items[offset : offset + size] for offset in range(0, len(items), size)):
            blob = await self._blobs.put_using_reserve(encode_blob(Page(dict(part))))
            has_unexpired_cases = any(isinstance(case, CaseRecord) and not case.result_expired for _, case in part)
            entries.append(PageEntry(part[0][0], part[-1][0], blob, has_unexpired_cases))
        return entries

    async def _commit(self, index: ArchiveIndex, operations: Sequence[Operation]) -> None:
        index_blob = self.root.index
        if index is not self.index:
            index = replace(index, predecessors=self._predecessors)
            index_blob = await self._blobs.put_using_reserve(encode_blob(index))
        root = ArchiveRoot(index_blob, uuid.uuid4().hex)
        while True:
            comparisons = [
                Compare.mod_revision(self._root_key, self._root_revision),
                Compare.mod_revision(keys.GRIDS + self._grid.name, self._grid_revision),
            ]
            writes = [*operations, create_record_put(self._root_key, root)]
            await self._etcd.transact(comparisons, writes, timeout=_COMMIT_TIMEOUT_SECONDS)
            # This also recognises a transaction that failed because an earlier attempt of it had succeeded.
            item = await read_checked_key(self._etcd, self._root_key)
            if item and decode_root(item) == root:
                self.root, self._root_revision, self.index = root, item.mod_revision, index
                return
            current = await self._store.read_grid(self._grid.id)
            if decode_root(item) != self.root or current.record.policy != self._grid.policy:
                raise self._create_conflict_error()
            self._grid_revision = current.revision

    def _create_conflict_error(self) -> ConflictError:
        return ConflictError(f"the policy or the archive of grid {self._grid.name!r} changed during a collection")


def _build_records(case: CaseRecord) -> Records:
    list_key = keys.format_list_key(case)
    return {keys.format_case_key(case.grid, case.case_id): list_key} | {list_key: case}
