"""Finds finished cases while there is no quorum.

A final status never changes, so any one replica's record is right unless its grid has been deleted. A deletion is
recorded on a majority of the etcd members and of the storage nodes, and any one of them that is reachable reveals it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from functools import partial

from async_lru import alru_cache
from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import decode_root
from tdopf.cluster.catalog.catalog import Catalog, select_current_revision
from tdopf.cluster.catalog.checksums import has_wrong_checksum
from tdopf.cluster.catalog.grid_store import decode_grid, decode_tombstone
from tdopf.cluster.catalog.marks import Mark, merge_stored_marks
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.transitions import apply_retention
from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd.messages import EtcdError, EtcdOverloadedError, EtcdUnavailableError, Get
from tdopf.cluster.etcd.read_batcher import ReadBatcher
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import GET_LOCAL_MARKS, StorageError, StorageUnavailableError
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import AttemptsFailedError, BackgroundTasks, gather_quorum
from tdopf.model.forecast_time import format_case_id

_READ_TIMEOUT_SECONDS = 4.0
_EVIDENCE_TIMEOUT_SECONDS = 1.0  # For the nodes that might know of a deletion.
_PROBE_INTERVAL_SECONDS = 0.25
_CACHE_SECONDS = 10.0

_ReadCase = Callable[[], Awaitable[CaseRecord]]


class _NoFinalRecordError(Exception):
    """Each replica is unreachable or behind, or the case has not finished."""


@dataclass(frozen=True, slots=True)
class _FinalRecord:
    grid: GridRecord
    case: CaseRecord


class CaseFinder:
    def __init__(self, context: ClusterContext, catalog: Catalog) -> None:
        self._context = context
        self._catalog = catalog
        self._background = BackgroundTasks()
        self._outage: asyncio.Future[None] | None = None  # Done once both quorums are back.
        self._marks: dict[str, Mark] = {}  # Raised by every reply that names a later incarnation.
        self._mark_reads: ReadBatcher[None, None] = ReadBatcher(self._read_marks)
        self._read_any_replica = alru_cache(maxsize=1024, ttl=_CACHE_SECONDS)(self._read_replicas)
        self._read_any_revision = alru_cache(maxsize=1024, ttl=_CACHE_SECONDS)(self._read_revisions)

    async def find_case(self, grid: str, case_id: str) -> CaseRecord:
        """Return what ``Catalog.get_case`` does or, if that is unavailable, the case's final record from a replica."""
        read_catalog = partial(self._catalog.get_case, grid, case_id)
        return await self._read_with_fallback(read_catalog, partial(self._read_any_replica, grid, case_id))

    async def find_current_revision(self, grid: str, forecast_time: datetime) -> CaseRecord:
        """The same for ``Catalog.get_current_revision``, among the revisions that any reachable replica holds."""
        read_catalog = partial(self._catalog.get_current_revision, grid, forecast_time)
        return await self._read_with_fallback(read_catalog, partial(self._read_any_revision, grid, forecast_time))

    async def _read_with_fallback(
        self, read_catalog: _ReadCase, read_replicas: Callable[[], Awaitable[_FinalRecord]]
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

    async def _confirm_record(self, record: _FinalRecord) -> CaseRecord:
        """Return the case unless a reachable node knows that its grid is deleted. ``record`` may come from a cache."""
        await self._mark_reads.read(None)
        if self._is_deleted(record.grid):
            raise _NoFinalRecordError
        return apply_retention(record.grid, record.case, CLUSTER_CLOCK.get_bounds().earliest)

    def _is_deleted(self, grid: GridRecord) -> bool:
        known_marks = (self._marks, self._catalog.store.cached_marks or {})
        return any(grid.incarnation < marks.get(grid.name, Mark()).incarnation for marks in known_marks)

    async def _read_marks(self, _: list[None]) -> list[None]:
        """Learn the marks of a majority of the storage nodes or, without one, of every reachable node."""

        async def read_local_marks(node: NodeConfig) -> None:
            with suppress(RpcError):
                stored = await self._context.rpc.call(
                    node.address, GET_LOCAL_MARKS, None, timeout=_EVIDENCE_TIMEOUT_SECONDS
                )
                self._marks = merge_stored_marks(self._marks, stored)

        async def read_each_node() -> dict[str, Mark]:
            await asyncio.gather(*map(read_local_marks, self._context.config.get_nodes(Role.STORAGE)))
            return self._marks

        reads = (self._catalog.store.refresh_marks(), read_each_node())
        await gather_quorum([self._background.start(read, log_failure=False) for read in reads], 1)
        return [None]

    async def _read_revisions(self, grid: str, forecast_time: datetime) -> _FinalRecord:
        """A later revision from a successor raises ``_marks``, so ``_confirm_record`` refuses a mix of two grids."""
        first = await self._read_any_replica(grid, format_case_id(forecast_time, 0))
        records = {first.case: first}
        with suppress(_NoFinalRecordError):
            while True:
                record = await self._read_any_replica(grid, format_case_id(forecast_time, len(records)))
                if record.grid.id != first.grid.id:
                    break
                records[record.case] = record
        return records[select_current_revision(list(records))]

    async def _wait_for_quorums(self) -> None:
        while True:
            with suppress(EtcdError, StorageError):
                await self._context.etcd.get(keys.LAST_COLLECTION)
                await self._catalog.store.get_marks()
                return
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    async def _read_replicas(self, grid: str, case_id: str) -> _FinalRecord:
        members = self._context.config.get_nodes(Role.ETCD)
        reads = [self._background.start(self._read_replica(node, grid, case_id), log_failure=False) for node in members]
        try:
            await gather_quorum(reads, 1)
        except AttemptsFailedError as error:
            raise _NoFinalRecordError from error
        finished, _ = await asyncio.wait(reads, timeout=_EVIDENCE_TIMEOUT_SECONDS)
        return max(
            (read.result() for read in finished if not read.exception()), key=lambda record: record.grid.incarnation
        )

    async def _read_replica(self, member: NodeConfig, name: str, case_id: str) -> _FinalRecord:
        key, archive = keys.format_case_key(name, case_id), self._catalog.store.archive
        gets = [Get(key), *(Get(prefix + name) for prefix in (keys.ARCHIVES, keys.GRIDS, keys.TOMBSTONES))]
        supervisor = self._context.config.get_host(member.host).address
        reads = await self._context.rpc.call(
            supervisor, READ_REPLICA, ReplicaRequest(member.name, gets), timeout=_READ_TIMEOUT_SECONDS
        )
        if any(has_wrong_checksum(item.value) for items in reads for item in items):
            raise _NoFinalRecordError(member.name)
        case_item, root, grid_item, tombstone = (next(iter(items), None) for items in reads)
        grid = decode_grid(grid_item) if grid_item else None
        incarnation = grid.incarnation if grid else decode_tombstone(tombstone)
        if incarnation > self._marks.get(name, Mark()).incarnation:
            self._marks[name] = Mark(incarnation)
        if grid is None or self._is_deleted(grid):
            raise _NoFinalRecordError(member.name)
        case: CaseRecord | None
        if case_item:
            case = json.decode(case_item.value, type=CaseRecord)
        else:
            case = await archive.find_case(await archive.read_index(decode_root(root).index), key)
        if case and case.case_id == case_id and case.status.is_final:
            return _FinalRecord(grid, case)
        raise _NoFinalRecordError(member.name)
