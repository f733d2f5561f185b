"""Restoring a snapshot into a running cluster that has none of its grids.

The blobs are written first and the grids' records last, in one transaction. An interrupted restoration therefore shows
nothing, and can be repeated.
"""

import asyncio
import itertools
import uuid
from collections.abc import Sequence
from contextlib import suppress

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.report import BackupReport, ReportProgress, create_report
from tdopf.cluster.backup.snapshot import list_blobs
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Delete, EtcdError, Get, Operation, Put
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.cluster.transport.tasks import cancel_tasks, map_concurrently
from tdopf.results.warm_starts import COLD_START

_LEASE_SECONDS = 15
_CONCURRENT_COPIES = 8
_KEYS_PER_TRANSACTION = 500
_COMMIT_TIMEOUT_SECONDS = 30.0


class _Restoration:
    """Holds ``keys.RESTORATION``, which stops garbage collection from deleting blobs that no record names yet.

    Each transaction advances the key's value, so a retransmitted one is recognised and never applied out of order.
    """

    def __init__(self, etcd: EtcdClient, lease: int, grid_names: Sequence[str]) -> None:
        self._etcd, self._lease = etcd, lease
        self._grid_keys = [keys.GRIDS + name for name in grid_names]
        self._fence = Compare.create_revision(keys.RESTORATION, 0)

    async def commit_step(self, operations: Sequence[Operation]) -> None:
        value = uuid.uuid4().bytes
        result = await self._etcd.transact(
            [self._fence, *(Compare.create_revision(key, 0) for key in self._grid_keys)],
            [*operations, Put(keys.RESTORATION, value, self._lease)],
            [Get(keys.RESTORATION), *map(Get, self._grid_keys)],
            timeout=_COMMIT_TIMEOUT_SECONDS,
        )
        if not result.succeeded and [item.value for item in result.reads[0]] != [value]:
            if existing := [item.key.removeprefix(keys.GRIDS) for items in result.reads[1:] for item in items]:
                raise ConflictError(
                    f"nothing was restored, because the cluster already has these grids: {', '.join(existing)}"
                )
            raise ConflictError(
                "nothing was restored, because another restoration is running or this one lost contact with etcd; "
                f"try again in {_LEASE_SECONDS} s"
            )
        self._fence = Compare.value(keys.RESTORATION, value)


async def restore_backup(
    context: ClusterContext, directory: BackupDirectory, number: int | None, report_progress: ReportProgress
) -> BackupReport:
    """Restore the snapshot ``number``, by default the newest. Every blob is verified against its digest."""
    number, snapshot = directory.read_snapshot(number)

    async def read_blob(ref: BlobRef) -> bytes:
        if ref in snapshot.lost_blobs:
            raise BlobNotFoundError(f"blob {ref.digest} was lost before the backup")
        return await asyncio.to_thread(directory.read_blob, ref)

    async def write_blob(ref: BlobRef) -> None:
        await context.blobs.put(await read_blob(ref))
        report_progress(next(counter), len(refs))

    etcd, counter = context.etcd, itertools.count(1)
    lease = await etcd.grant_lease(_LEASE_SECONDS)
    renewal = asyncio.create_task(etcd.hold_lease(lease, _LEASE_SECONDS))
    try:
        restoration = _Restoration(etcd, lease, [grid.record.name for grid in snapshot.grids])
        await restoration.commit_step([])
        refs = await list_blobs(snapshot.grids, read_blob) - snapshot.lost_blobs
        await map_concurrently(write_blob, refs, _CONCURRENT_COPIES)
        for grid in snapshot.grids:
            await _write_values(restoration, grid)
        records = [_forget_warm_starts(grid.record) for grid in snapshot.grids]
        await restoration.commit_step([Put(keys.GRIDS + record.name, json.encode(record)) for record in records])
    finally:
        await cancel_tasks([renewal])
        with suppress(EtcdError):  # The lease expires by itself.
            await etcd.revoke_lease(lease)
    return create_report(number, snapshot, refs, sum(ref.size for ref in refs))


async def _write_values(restoration: _Restoration, grid: GridSnapshot) -> None:
    """Replace whatever an interrupted restoration has left of ``grid``."""
    await restoration.commit_step([Delete(start, end) for start, end in keys.list_grid_ranges(grid.record.name)])
    puts = [Put(key, value.encode()) for key, value in grid.values.items()]
    for offset in range(0, len(puts), _KEYS_PER_TRANSACTION):
        await restoration.commit_step(puts[offset : offset + _KEYS_PER_TRANSACTION])


def _forget_warm_starts(record: GridRecord) -> GridRecord:
    """A solve ID derives from the revisions of the cluster that was backed up, so it means nothing in this one."""
    return replace(record, latest=replace(record.latest, solve_id=COLD_START)) if record.latest else record
