"""Finds finished cases while there is no quorum. A final status never changes, so any one replica's record is right."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from functools import partial

from async_lru import alru_cache
from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import decode_root
from tdopf.cluster.catalog.catalog import Catalog, select_current_revision
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd.messages import EtcdError, EtcdOverloadedError, EtcdUnavailableError, Get
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import StorageError, StorageUnavailableError
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import AttemptsFailedError, BackgroundTasks, gather_quorum
from tdopf.model.forecast_time import format_case_id

_READ_TIMEOUT_SECONDS = 4.0
_PROBE_INTERVAL_SECONDS = 0.25
_CACHE_SECONDS = 10.0

_ReadCase = Callable[[], Awaitable[CaseRecord]]


class _NoFinalRecordError(Exception):
    """The replica is unreachable or behind, or the case has not finished."""


class CaseFinder:
    def __init__(self, context: ClusterContext, catalog: Catalog) -> None:
        self._context = context
        self._catalog = catalog
        self._background = BackgroundTasks()
        self._outage: asyncio.Future[None] | None = None  # Done once both quorums are back.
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

    async def _read_with_fallback(self, read_catalog: _ReadCase, read_replicas: _ReadCase) -> CaseRecord:
        if self._outage and not self._outage.done():
            with suppress(AttemptsFailedError):
                return await read_replicas()
            return await read_catalog()
        try:
            return await read_catalog()
        except EtcdOverloadedError:
            raise
        except (EtcdUnavailableError, StorageUnavailableError):
            if self._outage is None or self._outage.done():
                self._outage = self._background.start(self._wait_for_quorums())
            with suppress(AttemptsFailedError):
                return await read_replicas()
            raise

    async def _read_revisions(self, grid: str, forecast_time: datetime) -> CaseRecord:
        cases = [await self._read_any_replica(grid, format_case_id(forecast_time, 0))]
        with suppress(AttemptsFailedError):
            while True:
                cases.append(await self._read_any_replica(grid, format_case_id(forecast_time, len(cases))))
        return select_current_revision(cases)

    async def _wait_for_quorums(self) -> None:
        while True:
            with suppress(EtcdError, StorageError):
                await self._context.etcd.get(keys.LAST_COLLECTION)
                await self._catalog.store.get_marks()
                return
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    async def _read_replicas(self, grid: str, case_id: str) -> CaseRecord:
        members = self._context.config.get_nodes(Role.ETCD)
        reads = [self._background.start(self._read_replica(node, grid, case_id), log_failure=False) for node in members]
        return (await gather_quorum(reads, 1))[0]

    async def _read_replica(self, member: NodeConfig, grid: str, case_id: str) -> CaseRecord:
        key, archive = keys.format_case_key(grid, case_id), self._catalog.store.archive
        request = ReplicaRequest(member.name, [Get(key), Get(keys.ARCHIVES + grid)])
        supervisor = self._context.config.get_host(member.host).address
        with suppress(RpcError, StorageError):
            items, roots = await self._context.rpc.call(
                supervisor, READ_REPLICA, request, timeout=_READ_TIMEOUT_SECONDS
            )
            case: CaseRecord | None
            if items:
                case = json.decode(items[0].value, type=CaseRecord)
            else:
                case = await archive.find_case(
                    await archive.read_index(decode_root(next(iter(roots), None)).index), key
                )
            if case and case.case_id == case_id and case.status.is_final:
                return case
        raise _NoFinalRecordError(member.name)
