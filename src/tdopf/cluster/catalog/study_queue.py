"""The studies and replays that are queued or solving. See journal/decisions/concurrent-studies.md.

A study has a queue entry exactly while its status is not final. Each change is a compare-and-swap on the study's own
record, so it reaches one final status, and never conflicts with a forecast's publication.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys, transitions
from tdopf.cluster.catalog.checked_reads import read_checked_key, read_checked_keys
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.deadlines import PUBLICATION_RETRY_SECONDS, is_late_in_peer_time
from tdopf.cluster.catalog.errors import (
    CaseEndedError,
    ClaimLostError,
    ConflictError,
    GridDeletedError,
    QueueFullError,
)
from tdopf.cluster.catalog.grid_store import GridStore, decode_grid
from tdopf.cluster.catalog.records import BatchRecord, CaseRecord, GridId, StudyLabel
from tdopf.cluster.catalog.study_claims import Claim
from tdopf.cluster.catalog.study_keys import StudyName, format_batch_key, format_queue_prefix, format_status_prefix
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Delete, Get, Operation, Put
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.case_status import CaseStatus

# For each grid.
MAX_PENDING_STUDIES = 32
MAX_PENDING_BATCH_STUDIES = 1000


@dataclass(frozen=True, slots=True)
class _StudyState:
    case: CaseRecord | None  # None if etcd has no such record.
    is_queued: bool  # False also for a study that is still in GridRecord.pending.
    batch: BatchRecord | None
    conditions: list[Compare]  # That the grid exists, and that none of the above has changed.


def is_overdue(case: CaseRecord) -> bool:
    """Return whether ``case`` is pending although its deadline has certainly passed."""
    return not case.status.is_final and CLUSTER_CLOCK.get_min_age(case.received_at) >= case.deadline_seconds


def check_repetition(existing: CaseRecord, forecast: BlobRef, replay_of: str | None) -> None:
    """Raise ``ConflictError`` unless a request for the table ``forecast`` repeats the one that created ``existing``."""
    if (existing.forecast, existing.replay_of) != (forecast, replay_of):
        content = f"a replay of {existing.replay_of}" if existing.replay_of else "a different forecast"
        raise ConflictError(f"grid {existing.grid!r} already has {content} for {existing.case_id}")


class StudyQueue:
    def __init__(self, etcd: EtcdClient, store: GridStore) -> None:
        self._etcd = etcd
        self._store = store
        self._admission_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # They only avoid conflicts.

    async def count_studies(self, grids: Sequence[str]) -> dict[str, int]:
        counts = await self._etcd.count_keys([f"{keys.STUDY_ENTRIES}{grid}/" for grid in grids])
        return dict(zip(grids, counts, strict=True))

    async def accept_study(self, grid: GridId, case: CaseRecord) -> CaseRecord:
        """Queue ``case``, or return the record that an equal request has created."""
        # Concurrent uploads of a batch may together exceed its bound, by less than their own count.
        if StudyName(case.grid, case.case_id).batch_id:
            return await self._admit_study(grid, case, is_batch=True)
        async with self._admission_locks[grid.name]:
            return await self._admit_study(grid, case, is_batch=False)

    async def check_capacity(self, grid: str, *, is_batch: bool) -> None:
        (count,) = await self._etcd.count_keys([format_queue_prefix(grid, is_batch=is_batch)])
        limit, kind = (MAX_PENDING_BATCH_STUDIES, "batch studies") if is_batch else (MAX_PENDING_STUDIES, "study cases")
        if count >= limit:
            raise QueueFullError(f"grid {grid!r} already has the maximum of {limit} pending {kind}")

    async def start_study(self, grid: GridId, claim: Claim, initial_state: BlobRef | None) -> CaseRecord:
        """Mark the study as solving. The first ``initial_state`` of a batch replaces that of its other studies."""
        while True:
            case, state = await self._read_pending(grid, claim.study.case_id)
            batch, writes = state.batch, list[Operation]()
            if batch and not batch.is_started:
                batch = replace(batch, is_started=True, initial_state=initial_state)
                writes.append(create_record_put(format_batch_key(grid.name, batch.batch_id), batch))
            started = transitions.mark_solving(case, batch.initial_state if batch else initial_state)
            if await self._commit(state.conditions, [*writes, *_list_writes(case, started)], claim):
                return started

    async def end_study(
        self, grid: GridId, case_id: str, end_case: Callable[[CaseRecord], CaseRecord], claim: Claim | None = None
    ) -> CaseRecord:
        """Give the study the final record that ``end_case`` returns, or raise ``CaseEndedError`` if it has one."""
        while True:
            case, state = await self._read_pending(grid, case_id)
            await CLUSTER_CLOCK.refresh_time()
            is_late = is_overdue(case) or (state.batch is not None and state.batch.is_expired)
            ended = transitions.mark_missed(case, CLUSTER_CLOCK.get_time()) if is_late else end_case(case)
            if is_late_in_peer_time(ended):
                await asyncio.sleep(PUBLICATION_RETRY_SECONDS)
                continue
            conditions = state.conditions + await self._store.retain_case_blobs(ended)
            ended = replace(ended, finished_before=CLUSTER_CLOCK.get_bounds().latest)
            if await self._commit(conditions, _list_writes(case, ended), claim):
                return ended
            await self._store.refresh_collection_revision()

    async def withdraw_study(self, grid: GridId, case_id: str) -> None:
        """End the study if it is queued or solving: as withdrawn, or as late if it is overdue."""
        with suppress(CaseEndedError):
            await self.end_study(grid, case_id, lambda case: transitions.mark_withdrawn(case, CLUSTER_CLOCK.get_time()))

    async def expire_study(self, grid: GridId, case_id: str) -> None:
        with suppress(CaseEndedError):
            await self.end_study(grid, case_id, lambda case: transitions.mark_missed(case, CLUSTER_CLOCK.get_time()))

    async def adopt_pending_studies(self, grid: GridId) -> None:
        """Queue the studies that directory versions 1 and 2 kept in the grid's record."""
        while True:
            current = await self._store.read_grid(grid)
            studies = transitions.list_pending_studies(current.record)
            record = replace(current.record, pending=tuple(c for c in current.record.pending if c not in studies))
            writes = [Put(StudyName(grid.name, case.case_id).entry_key, b"") for case in studies]
            writes.append(create_record_put(keys.GRIDS + grid.name, record))
            if not studies or await self._commit(
                [Compare.mod_revision(keys.GRIDS + grid.name, current.revision)], writes
            ):
                return

    async def delete_orphaned_entry(self, study: StudyName) -> None:
        """Delete the entry if no pending record matches it, as after the previous release has deleted its grid.

        That includes one whose grid an interrupted restoration has not created.
        """
        absent_keys = (keys.GRIDS + study.grid, keys.RESTORATION)
        if await self._commit([Compare.create_revision(key, 0) for key in absent_keys], [Delete(study.entry_key)]):
            return
        key = keys.format_case_key(*study)
        item = await read_checked_key(self._etcd, key)
        if item is None or json.decode(item.value, type=CaseRecord).status.is_final:
            await self._commit([Compare.mod_revision(key, item.mod_revision if item else 0)], [Delete(study.entry_key)])

    async def _admit_study(self, grid: GridId, case: CaseRecord, *, is_batch: bool) -> CaseRecord:
        admission_key, archive_key = f"{keys.STUDY_ADMISSIONS}{grid.name}/single", keys.ARCHIVES + grid.name
        while True:
            # In this order, a study that is admitted after the count makes the commit fail.
            admission, archive, state = await asyncio.gather(
                self._etcd.get(admission_key), self._etcd.get(archive_key), self._read_state(grid, case.case_id)
            )
            case_key = keys.format_case_key(grid.name, case.case_id)
            if existing := state.case or await self._store.archive.read_case(grid.name, case_key):
                check_repetition(existing, case.forecast, case.replay_of)
                return existing
            # A batch's studies count as received at its creation, which tells it from a successor with the same ID.
            if is_batch and (not state.batch or state.batch.is_closed or state.batch.created_at != case.received_at):
                reason = "past its deadline" if state.batch and state.batch.is_expired else "cancelled"
                raise ConflictError(f"the batch of {case.case_id} of grid {case.grid!r} is {reason}")
            await self.check_capacity(grid.name, is_batch=is_batch)
            conditions, writes = state.conditions + await self._store.retain_case_blobs(case), _list_writes(None, case)
            # Archiving deletes the case key, after which a delayed copy of this transaction would find it absent again.
            conditions.append(Compare.mod_revision(archive_key, archive.mod_revision if archive else 0))
            if not is_batch:
                conditions.append(Compare.mod_revision(admission_key, admission.mod_revision if admission else 0))
                writes.append(Put(admission_key, b""))
            if await self._commit(conditions, writes):
                return case
            await self._store.refresh_collection_revision()

    async def _read_pending(self, grid: GridId, case_id: str) -> tuple[CaseRecord, _StudyState]:
        state = await self._read_state(grid, case_id)
        if state.case is None or not state.is_queued:
            raise CaseEndedError(f"case {case_id} of grid {grid.name!r} is not pending")
        return state.case, state

    async def _read_state(self, grid: GridId, case_id: str) -> _StudyState:
        study = StudyName(grid.name, case_id)
        own_keys = [keys.format_case_key(*study), format_batch_key(grid.name, study.batch_id or "")]
        grid_item, *items = await read_checked_keys(self._etcd, [keys.GRIDS + grid.name, *own_keys])
        await CLUSTER_CLOCK.confirm_time_after_jump()
        if grid_item is None or (record := decode_grid(grid_item)).id != grid:
            raise GridDeletedError(f"grid {grid.name!r} was deleted during this operation")
        conditions = [Compare.create_revision(grid_item.key, grid_item.create_revision)]
        for key, item in zip(own_keys, items, strict=True):
            conditions.append(Compare.mod_revision(key, item.mod_revision if item else 0))
        case = json.decode(items[0].value, type=CaseRecord) if items[0] else None
        batch = json.decode(items[1].value, type=BatchRecord) if items[1] else None
        is_queued = case is not None and not case.status.is_final and case not in record.pending
        return _StudyState(case, is_queued, batch, conditions)

    async def _commit(
        self, conditions: Sequence[Compare], writes: Sequence[Operation], claim: Claim | None = None
    ) -> bool:
        """False means that the caller must read again. A retransmission of these very ``writes`` may be the cause."""
        if claim is None:
            return (await self._etcd.transact(conditions, writes)).succeeded
        result = await self._etcd.transact([*conditions, claim.fence], writes, [Get(claim.study.claim_key)])
        if not result.succeeded and [item.create_revision for item in result.reads[0]] != [claim.epoch]:
            raise ClaimLostError(f"claim {claim.epoch} of {claim.study.case_id} of grid {claim.study.grid!r} has ended")
        return result.succeeded


def _list_writes(previous: CaseRecord | None, case: CaseRecord) -> list[Operation]:
    study = StudyName(case.grid, case.case_id)
    writes: list[Operation] = [
        create_record_put(key, case) for key in (keys.format_case_key(*study), keys.format_list_key(case))
    ]
    if previous is None:
        writes.append(Put(study.entry_key, b""))
    elif case.status.is_final:
        writes.append(Delete(study.entry_key))
    if study.batch_id and (previous is None or previous.status is not case.status):
        status_key = format_status_prefix(case.grid, study.batch_id, case.status) + case.case_id
        writes.append(create_record_put(status_key, StudyLabel(case.label or "")))
        # A study whose archived record was lost still has the key of its final status.
        outdated = [previous.status] if previous else [status for status in CaseStatus if status is not case.status]
        writes += [Delete(format_status_prefix(case.grid, study.batch_id, each) + case.case_id) for each in outdated]
    return writes
