"""Batches: studies that share a model version, an initial state and a deadline."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_key, read_checked_prefix
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.errors import ConflictError, NotFoundError, QueueFullError
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.catalog.records import BatchRecord, CaseRecord, GridId, StudyLabel
from tdopf.cluster.catalog.study_keys import (
    StudyName,
    format_batch_key,
    format_batch_study_id,
    format_batch_study_prefix,
    format_queue_prefix,
    format_status_prefix,
)
from tdopf.cluster.catalog.study_queue import StudyQueue
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Delete, Operation, Put, get_prefix_end
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.model.case_status import CaseKind, CaseStatus

# For each grid. A further batch replaces the oldest one that has ended, whose studies remain.
MAX_BATCHES = 100
_CONCURRENT_OPERATIONS = 4  # Half of what the etcd client sends at once.


def is_past_deadline(batch: BatchRecord) -> bool:
    return CLUSTER_CLOCK.get_min_age(batch.created_at) >= batch.deadline_seconds


def count_final_statuses(counts: Counter[CaseStatus]) -> int:
    return sum(count for status, count in counts.items() if status.is_final)


class BatchStore:
    def __init__(
        self, etcd: EtcdClient, store: GridStore, queue: StudyQueue, get_table_version: Callable[[], int]
    ) -> None:
        self._get_table_version = get_table_version
        self._etcd, self._store, self._queue = etcd, store, queue

    async def create_batch(self, grid: GridId, batch: BatchRecord) -> None:
        """Store ``batch``, unless an equal request has done so."""
        key, admission_key = format_batch_key(grid.name, batch.batch_id), f"{keys.STUDY_ADMISSIONS}{grid.name}/batch"
        while True:
            # In this order, a batch that is created or evicted after the first read makes the commit fail.
            admission = await self._etcd.get(admission_key)
            current, batches = await self._store.read_grid(grid), await self.list_batches(grid)
            if existing := next((other for other in batches if other.batch_id == batch.batch_id), None):
                _check_repetition(grid, existing, batch)
                return
            if await self._has_studies(grid, batch.batch_id) and not await self._etcd.get(key):
                raise ConflictError(
                    f"grid {grid.name!r} still has the studies of an earlier batch {batch.batch_id}; choose another ID"
                )
            writes = [
                *await self._list_evictions(grid, batches),
                create_record_put(key, batch),
                Put(admission_key, b""),
            ]
            conditions = [
                Compare.mod_revision(keys.GRIDS + grid.name, current.revision),
                Compare.mod_revision(admission_key, admission.mod_revision if admission else 0),
                Compare.mod_revision(key, 0),
            ]
            if (await self._etcd.transact(conditions, writes)).succeeded:
                return

    async def get_batch(self, grid: GridId, batch_id: str) -> BatchRecord:
        return (await self._read_batch(grid, batch_id))[0]

    async def list_batches(self, grid: GridId) -> list[BatchRecord]:
        """Return the grid's batches, newest first."""
        items = await read_checked_prefix(self._etcd, format_batch_key(grid.name, ""))
        await self._store.check_exists(grid)
        batches = [json.decode(item.value, type=BatchRecord) for item in items]
        return sorted(batches, key=lambda batch: batch.created_at, reverse=True)

    async def accept_study(
        self,
        grid: GridId,
        batch: BatchRecord,
        index: int,
        label: str,
        forecast: BlobRef,
        submitted_by: str | None = None,
    ) -> CaseRecord:
        identity = (grid.name, format_batch_study_id(batch.batch_id, index), CaseKind.STUDY)
        content = (datetime.fromtimestamp(int(batch.created_at), UTC), forecast, batch.model)
        timing = (batch.created_at, CLUSTER_CLOCK.get_time(), batch.deadline_seconds)
        case = CaseRecord(
            *identity, *content, *timing, CaseStatus.QUEUED, table_version=self._get_table_version(), label=label
        )
        return await self._queue.accept_study(
            grid, replace(case, nodes_expired=not batch.stores_nodes, submitted_by=submitted_by)
        )

    async def count_statuses(self, grid: GridId, batch: BatchRecord) -> Counter[CaseStatus]:
        """Count the submitted studies, after ending those of a ``batch`` that is cancelled or past its deadline."""
        if batch.is_closed or is_past_deadline(batch):
            prefix = format_queue_prefix(grid.name, is_batch=True) + format_batch_study_prefix(batch.batch_id)
            case_ids = [StudyName.from_key(item.key).case_id for item in (await self._etcd.get_prefix(prefix)).items]
            end_study = self._queue.withdraw_study if batch.is_cancelled else self._queue.expire_study
            await map_concurrently(partial(end_study, grid), case_ids, _CONCURRENT_OPERATIONS)
        counts = await self._etcd.count_keys([format_status_prefix(grid.name, batch.batch_id, s) for s in CaseStatus])
        return Counter(dict(zip(CaseStatus, counts, strict=True)))

    async def read_progress(self, grid: GridId, batch: BatchRecord) -> tuple[BatchRecord, Counter[CaseStatus]]:
        """Return ``batch``, expired if it is incomplete at its deadline, and the counts of its studies' statuses."""
        counts = await self.count_statuses(grid, batch)
        if count_final_statuses(counts) < batch.study_count and batch != (
            batch := await self.apply_deadline(grid, batch)
        ):
            counts = await self.count_statuses(grid, batch)
        return batch, counts

    async def apply_deadline(self, grid: GridId, batch: BatchRecord) -> BatchRecord:
        """Commit that ``batch`` is past its deadline, so that no host with other clock bounds accepts a study."""
        if batch.is_closed or not is_past_deadline(batch):
            return batch
        return await self._close_batch(grid, batch.batch_id, is_expired=True)

    async def cancel_batch(self, grid: GridId, batch_id: str) -> BatchRecord:
        """Refuse further studies, unless all have ended. Whoever counts or claims a pending one next withdraws it."""
        return await self._close_batch(grid, batch_id, is_expired=False)

    async def list_studies(self, grid: GridId, batch: BatchRecord) -> list[CaseRecord]:
        """Return the submitted studies, in the order of their indices."""
        await self.count_statuses(grid, batch)
        statuses = {
            keys.format_case_key(grid.name, item.key.rpartition("/")[2]): item
            for item in await read_checked_prefix(self._etcd, format_status_prefix(grid.name, batch.batch_id))
        }
        prefix = keys.format_case_key(grid.name, format_batch_study_prefix(batch.batch_id))
        cases = {
            item.key: json.decode(item.value, type=CaseRecord) for item in await read_checked_prefix(self._etcd, prefix)
        }
        case_keys = sorted(statuses)
        if statuses.keys() - cases.keys():  # A batch's studies share their time, so their list keys are adjacent.
            start = keys.format_study_list_key(grid.name, batch.created_at, format_batch_study_prefix(batch.batch_id))
            archived = await self._store.archive.read_cases(grid.name, start, get_prefix_end(start), batch.study_count)
            cases = {keys.format_case_key(grid.name, case.case_id): case for case in archived.values()} | cases
        await self._store.check_exists(grid)
        return [_restore_label(cases[key], statuses[key].value) for key in case_keys if key in cases]

    async def _close_batch(self, grid: GridId, batch_id: str, *, is_expired: bool) -> BatchRecord:
        key = format_batch_key(grid.name, batch_id)
        while True:
            batch, revision = await self._read_batch(grid, batch_id)
            if batch.is_closed:
                return batch
            conditions = [] if is_expired else await self._require_unfinished_study(grid, batch)
            if conditions is None:
                return await self.get_batch(grid, batch_id)
            put = create_record_put(key, replace(batch, is_cancelled=not is_expired, is_expired=is_expired))
            await self._etcd.transact([Compare.mod_revision(key, revision), *conditions], [put])

    async def _require_unfinished_study(self, grid: GridId, batch: BatchRecord) -> list[Compare] | None:
        """Return the conditions that the last study without a final status still has none; None if each has one."""
        format_prefix = partial(format_status_prefix, grid.name, batch.batch_id)
        stored_keys = {item.key for item in await read_checked_prefix(self._etcd, format_prefix())}
        final_prefixes = [format_prefix(status) for status in CaseStatus if status.is_final]
        for index in reversed(range(batch.study_count)):
            final_keys = [prefix + format_batch_study_id(batch.batch_id, index) for prefix in final_prefixes]
            if stored_keys.isdisjoint(final_keys):
                return [Compare.create_revision(key, 0) for key in final_keys]
        return None

    async def _has_studies(self, grid: GridId, batch_id: str) -> bool:
        prefix = keys.format_case_key(grid.name, format_batch_study_prefix(batch_id))
        return any(await self._etcd.count_keys([prefix])) or await self._store.archive.has_key_prefix(grid.name, prefix)

    async def _read_batch(self, grid: GridId, batch_id: str) -> tuple[BatchRecord, int]:
        item = await read_checked_key(self._etcd, format_batch_key(grid.name, batch_id))
        await self._store.check_exists(grid)
        if item is None:
            raise NotFoundError(f"grid {grid.name!r} has no batch {batch_id}")
        return json.decode(item.value, type=BatchRecord), item.mod_revision

    async def _list_evictions(self, grid: GridId, batches: list[BatchRecord]) -> list[Operation]:
        """Return the deletions after which one more batch can be added to ``batches``."""
        excess, candidates, deletions = len(batches) + 1 - MAX_BATCHES, list(batches), list[Operation]()
        while excess > 0:
            if not candidates:
                raise QueueFullError(f"grid {grid.name!r} already has the maximum of {MAX_BATCHES} running batches")
            with suppress(NotFoundError):  # A concurrent request has evicted it, which makes the commit fail.
                batch, counts = await self.read_progress(grid, candidates.pop())
                if not batch.is_closed and count_final_statuses(counts) < batch.study_count:
                    continue
                key, statuses = (
                    format_batch_key(grid.name, batch.batch_id),
                    format_status_prefix(grid.name, batch.batch_id),
                )
                deletions += [Delete(key), Delete(statuses, get_prefix_end(statuses))]
            excess -= 1
        return deletions


def _restore_label(case: CaseRecord, status_value: bytes) -> CaseRecord:
    """Directory version 3 writes an empty ``status_value``."""
    if case.label is not None or not status_value:
        return case
    return replace(case, label=json.decode(status_value, type=StudyLabel).label)


def _check_repetition(grid: GridId, existing: BatchRecord, batch: BatchRecord) -> None:
    for name in ("study_count", "stores_nodes", "deadline_seconds"):
        if (value := getattr(existing, name)) != getattr(batch, name):
            raise ConflictError(
                f"grid {grid.name!r} already has a different batch {batch.batch_id}, with {name} = {value}"
            )
