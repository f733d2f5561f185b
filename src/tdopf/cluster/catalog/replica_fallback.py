"""Finds finished cases while there is no quorum.

A final status never changes, but a replica may have missed its grid's deletion, a correction or a change of a retention
period. The storage nodes record all three, so a record is used only if a majority of them knows nothing newer.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from functools import partial

from async_lru import alru_cache
from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import decode_root
from tdopf.cluster.catalog.catalog import Catalog, select_current_revision
from tdopf.cluster.catalog.checked_reads import read_checked_key, require_intact
from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.catalog.evidence import read_current_marks
from tdopf.cluster.catalog.grid_store import decode_grid
from tdopf.cluster.catalog.marks import Mark, compute_mark, get_retention_version
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.transitions import apply_retention, check_correction_not_lost
from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd.messages import EtcdError, EtcdOverloadedError, EtcdUnavailableError, Get
from tdopf.cluster.etcd.read_batcher import ReadBatcher
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import StorageError, StorageUnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.model.forecast_time import format_case_id

_READ_TIMEOUT_SECONDS = 4.0
_OTHER_REPLICAS_TIMEOUT_SECONDS = 1.0
_PROBE_INTERVAL_SECONDS = 0.25
_CACHE_SECONDS = 10.0

_ReadCase = Callable[[], Awaitable[CaseRecord]]


class _NoFinalRecordError(Exception):
    """Each replica is unreachable or behind, or the case has not finished."""


@dataclass(frozen=True, slots=True)
class _ReplicaRecord:
    grid: GridRecord
    grid_revision: int  # The etcd revision of ``grid``.
    case: CaseRecord | None
    follows_corrections: bool = False


class CaseFinder:
    def __init__(self, context: ClusterContext, catalog: Catalog) -> None:
        self._context = context
        self._catalog = catalog
        self._background = BackgroundTasks()
        self._outage: asyncio.Future[None] | None = None  # Done once both quorums are back.
        self._mark_reads: ReadBatcher[None, dict[str, Mark]] = ReadBatcher(self._read_marks)
        self._read_newest_replica = alru_cache(maxsize=2048, ttl=_CACHE_SECONDS)(self._read_replicas)

    async def find_case(self, grid: str, case_id: str) -> CaseRecord:
        """Return what ``Catalog.get_case`` does or, if that is unavailable, the case's final record from a replica."""
        read_catalog = partial(self._catalog.get_case, grid, case_id)
        return await self._read_with_fallback(read_catalog, partial(self._read_newest_replica, grid, case_id))

    async def find_current_revision(self, grid: str, forecast_time: datetime) -> CaseRecord:
        """The same for ``Catalog.get_current_revision``."""
        read_catalog = partial(self._catalog.get_current_revision, grid, forecast_time)
        return await self._read_with_fallback(read_catalog, partial(self._read_newest_replica, grid, forecast_time))

    async def _read_with_fallback(
        self, read_catalog: _ReadCase, read_replicas: Callable[[], Awaitable[_ReplicaRecord]]
    ) -> CaseRecord:
        if self._outage and not self._outage.done():
            with suppress(_NoFinalRecordError):
                return await self._confirm_record(await read_replicas())
            return await read_catalog()
        try:
            return await read_catalog()
        except EtcdOverloadedError:
            raise
        except (EtcdUnavailableError, StorageUnavailableError):
            if self._outage is None or self._outage.done():
                self._outage = self._background.start(self._wait_for_quorums())
            with suppress(_NoFinalRecordError):
                return await self._confirm_record(await read_replicas())
            raise

    async def _confirm_record(self, record: _ReplicaRecord) -> CaseRecord:
        """Return the case if no later change can affect it. ``record`` may come from a cache."""
        grid, case = record.grid, record.case
        assert case is not None
        try:
            await CLUSTER_CLOCK.refresh_time()
            await CLUSTER_CLOCK.confirm_time_after_jump()
            mark, has_current_policy = await self._read_evidence(record)
        except (EtcdError, CatalogError) as error:
            raise _NoFinalRecordError from error
        mark = max(mark, (self._catalog.store.cached_marks or {}).get(grid.name, Mark()))
        if grid.incarnation < mark.incarnation or not has_current_policy:
            raise _NoFinalRecordError
        if compute_mark(grid) < mark:
            # Only the newest accepted forecast can be corrected, so a later publication ends a time's corrections.
            if record.follows_corrections and not (grid.latest and case.forecast_time < grid.latest.case.forecast_time):
                raise _NoFinalRecordError
            grid = replace(grid, latest=None)
        if record.follows_corrections:
            check_correction_not_lost(grid, case)
        bounds, state = CLUSTER_CLOCK.get_bounds(), CLUSTER_CLOCK.state
        now = CLUSTER_CLOCK.get_time() if state and state.is_confirmed else bounds.latest
        corrections = CLUSTER_CLOCK.get_gaps()
        # The known lower bound of an unconfirmed state may come from a minority of clocks.
        earliest = time.monotonic() + state.bounds.earliest if state and not state.is_confirmed else bounds.earliest
        current = apply_retention(grid, case, earliest, corrections)
        if current != apply_retention(grid, case, now, corrections):
            raise _NoFinalRecordError  # No majority of clocks shows whether the period has ended.
        return current

    async def _read_evidence(self, record: _ReplicaRecord) -> tuple[Mark, bool]:
        """Return the current mark of the grid's name, and whether ``record`` has the current retention periods."""
        grid = record.grid
        try:
            marks = await self._mark_reads.read(None)
        except StorageUnavailableError:  # etcd may have a quorum.
            if (item := await read_checked_key(self._context.etcd, keys.GRIDS + grid.name)) is None:
                raise _NoFinalRecordError from None
            current = decode_grid(item)
            return compute_mark(current), current.policy == grid.policy
        return marks.get(grid.name, Mark()), grid.retention_version >= get_retention_version(marks, grid.id)

    async def _read_marks(self, _: list[None]) -> list[dict[str, Mark]]:
        return [await read_current_marks(self._context)]

    async def _wait_for_quorums(self) -> None:
        while True:
            with suppress(EtcdError, StorageError):
                await self._context.etcd.get(keys.LAST_COLLECTION)
                await self._catalog.store.get_marks()
                return
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    async def _read_replicas(self, grid: str, case: str | datetime) -> _ReplicaRecord:
        """Return the final record of a case ID, or of a forecast time's current revision, from the newest replica."""
        reads = [
            self._read_replica(node, grid, case) if isinstance(case, str) else self._read_revisions(node, grid, case)
            for node in self._context.config.get_nodes(Role.ETCD)
        ]
        tasks = [self._background.start(read, log_failure=False) for read in reads]
        pending, records = set(tasks), list[_ReplicaRecord]()
        while pending and not any(record.case for record in records):
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            records += [task.result() for task in finished if not task.exception()]
        finished, _ = await asyncio.wait(tasks, timeout=_OTHER_REPLICAS_TIMEOUT_SECONDS)
        records = [task.result() for task in finished if not task.exception()]
        newest = max(
            records, key=lambda each: (each.grid.incarnation, each.grid_revision, bool(each.case)), default=None
        )
        if newest is None or newest.case is None:
            raise _NoFinalRecordError
        return newest

    async def _read_revisions(self, member: NodeConfig, name: str, forecast_time: datetime) -> _ReplicaRecord:
        """The grid's record is the one that was read together with the absence of a further final revision."""
        cases: list[CaseRecord] = []
        first = record = await self._read_replica(member, name, format_case_id(forecast_time, 0))
        while record.case:
            cases.append(record.case)
            record = await self._read_replica(member, name, format_case_id(forecast_time, len(cases)))
        if record.grid.id != first.grid.id:
            raise _NoFinalRecordError(member.name)
        is_pending = any(case.forecast_time == forecast_time for case in record.grid.pending)
        case = select_current_revision(cases) if cases and not is_pending else None
        return _ReplicaRecord(record.grid, record.grid_revision, case, follows_corrections=True)

    async def _read_replica(self, member: NodeConfig, name: str, case_id: str) -> _ReplicaRecord:
        """The record has no case unless that is final."""
        key, archive = keys.format_case_key(name, case_id), self._catalog.store.archive
        gets = [Get(key), Get(keys.ARCHIVES + name), Get(keys.GRIDS + name)]
        supervisor = self._context.config.get_host(member.host).address
        reads = await self._context.rpc.call(
            supervisor, READ_REPLICA, ReplicaRequest(member.name, gets), timeout=_READ_TIMEOUT_SECONDS
        )
        case_item, root, grid_item = (next(iter(require_intact(items)), None) for items in reads)
        if grid_item is None:
            raise _NoFinalRecordError(member.name)
        case: CaseRecord | None
        if case_item:
            case = json.decode(case_item.value, type=CaseRecord)
        else:
            case = await archive.find_case(await archive.read_index(decode_root(root).index), key)
        is_final = case and case.case_id == case_id and case.status.is_final
        return _ReplicaRecord(decode_grid(grid_item), grid_item.mod_revision, case if is_final else None)
