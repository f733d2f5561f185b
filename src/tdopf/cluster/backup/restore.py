"""Restoring grids of a snapshot into a running cluster, each as a new incarnation of a name that is free there.

The blobs are written first and the grids' records last, in one transaction. An interrupted restoration therefore shows
nothing, and can be repeated.
"""

import asyncio
import itertools
import time
import uuid
from collections.abc import Collection, Sequence
from contextlib import suppress

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.report import BackupReport, ReportProgress, create_report
from tdopf.cluster.backup.snapshot import Snapshot, list_blobs
from tdopf.cluster.backup.tokens import read_saved_tokens, restore_named_tokens
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import ArchiveRoot, omit_lost_blobs
from tdopf.cluster.catalog.changes import create_change_put
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.catalog.evidence import advance_counter
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.grid_store import GridStore, UnusedGridId, list_range_deletions
from tdopf.cluster.catalog.marks import format_restoration_counter
from tdopf.cluster.catalog.tokens import apply_revocations
from tdopf.cluster.catalog.transitions import mark_publications_lost, mark_restored, record_clock_gaps
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, EtcdError, Get, Operation, Put, batch_puts
from tdopf.cluster.runtime.clock import TimeRange
from tdopf.cluster.runtime.clock_exchange import measure_time_bounds, measure_timestamp
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.token_replacement import is_etcd_awaiting_token_replacement
from tdopf.cluster.runtime.upgrade import announce_upgrade
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageUnavailableError
from tdopf.cluster.transport.tasks import cancel_tasks, map_concurrently
from tdopf.model.errors import InputError

_LEASE_SECONDS = 15
_CONCURRENT_COPIES = 8
_MAX_FINAL_KEYS = 4000  # etcd accepts 4,096 operations in a transaction.
_MAX_FINAL_BYTES = 6 << 20  # Of the grids' records. etcd accepts 8 MiB, and the other keys take under 1 MiB.
_COMMIT_TIMEOUT_SECONDS = 30.0


class _Restoration:
    """Holds ``keys.RESTORATION``, which stops garbage collection from deleting blobs that no record names yet.

    Each transaction advances the key's value, so a retransmitted one is recognised and never applied out of order.
    """

    def __init__(self, etcd: EtcdClient, lease: int, grids: Sequence[UnusedGridId]) -> None:
        self._etcd, self._lease = etcd, lease
        self._grid_keys = [keys.GRIDS + grid.id.name for grid in grids]
        self._conditions = [condition for grid in grids for condition in grid.conditions]
        self._fence = Compare.create_revision(keys.RESTORATION, 0)

    async def commit_step(self, operations: Sequence[Operation]) -> None:
        value = uuid.uuid4().bytes
        result = await self._etcd.transact(
            [self._fence, *self._conditions],
            [*operations, Put(keys.RESTORATION, value, self._lease)],
            [Get(keys.RESTORATION), *map(Get, self._grid_keys)],
            timeout=_COMMIT_TIMEOUT_SECONDS,
        )
        if not result.succeeded and [item.value for item in result.reads[0]] != [value]:
            if existing := [item.key.removeprefix(keys.GRIDS) for items in result.reads[1:] for item in items]:
                raise ConflictError(
                    f"nothing was restored, because the cluster already has these grids: {', '.join(existing)}; "
                    "delete them first, or select the others with --grid"
                )
            raise ConflictError(
                "nothing was restored, because another restoration is running, a grid of the same name was deleted "
                f"meanwhile, or this one lost contact with etcd; try again in {_LEASE_SECONDS} s"
            )
        self._fence = Compare.value(keys.RESTORATION, value)


async def restore_backup(
    context: ClusterContext,
    directory: BackupDirectory,
    number: int | None,
    report_progress: ReportProgress,
    grid_names: Collection[str] = (),
    keeps_tokens: bool = False,
) -> BackupReport:
    """Restore ``grid_names``, by default all grids, of the snapshot ``number``, by default the newest.

    Every blob is verified against its digest. One without an intact file is omitted, and named in the report.
    The named tokens return only with ``keeps_tokens``, because a backup cannot know of a later revocation.
    """
    is_default, (number, snapshot) = number is None, directory.read_snapshot(number)
    if is_default and not snapshot.grids:
        _refuse_empty_snapshot(directory, number)
    snapshot, damaged = _select_grids(snapshot, number, grid_names), set[BlobRef]()

    async def read_blob(ref: BlobRef) -> bytes:
        if (data := await asyncio.to_thread(directory.read_blob, ref)) is None:
            damaged.add(ref)
            raise BlobNotFoundError(f"the backup has no intact copy of blob {ref.digest}")
        return data

    async def write_blob(ref: BlobRef) -> None:
        with suppress(BlobNotFoundError):
            data = await read_blob(ref)
            try:
                await (context.blobs.put(data) if ref in mirrored_refs else context.blobs.put_stripe(data, ref.digest))
            except StorageUnavailableError:  # A full disk refuses even a blob that it holds.
                if await context.blobs.retain([ref]):
                    raise
        report_progress(next(counter), len(refs))

    store = GridStore(context.etcd, context.blobs)
    unused_ids = [await store.find_unused_id(grid.record.name, continues_lost_grid=False) for grid in snapshot.grids]
    if not await announce_upgrade(context, max(snapshot.directory_format_version, 5)):
        raise ConflictError(
            "nothing was restored, because some host is unreachable or runs an earlier tdopf release: "
            "start, upgrade or remove it, or restore with that release"
        )
    # A surviving gateway recognizes an empty etcd by its missing token records, which ``apply_revocations`` writes.
    if await is_etcd_awaiting_token_replacement(context):
        raise ConflictError("nothing was restored, because `tdopf cluster resume` was interrupted: repeat it first")
    etcd, counter = context.etcd, itertools.count(1)
    lease = await etcd.grant_lease(_LEASE_SECONDS)
    renewal = asyncio.create_task(etcd.hold_lease(lease, _LEASE_SECONDS))
    try:
        restoration = _Restoration(etcd, lease, unused_ids)
        await restoration.commit_step([])
        for unused in unused_ids:
            if unused.skips_lost_grid:
                await advance_counter(context.blobs, format_restoration_counter(unused.id), 1)
        revocations, named_tokens = read_saved_tokens(directory, number, snapshot)
        revoked_scopes = await apply_revocations(context, revocations)
        omitted_count = await restore_named_tokens(context, snapshot, named_tokens, keeps_tokens=keeps_tokens)
        refs = await list_blobs(snapshot.grids, read_blob)
        mirrored_refs = await list_blobs(snapshot.grids, read_blob, lists_node_voltages=False)
        await map_concurrently(write_blob, refs, _CONCURRENT_COPIES)
        (now, _), created_at = await asyncio.gather(measure_time_bounds(context), measure_timestamp(context))
        # A single clock may still have been behind at the backup, so the time since then is a gap too.
        history = snapshot.clock_history
        clock_gaps = history.add_reading(now.clamp_time(time.time()), 0.0).gaps if history else ()
        grids = tuple(
            _adapt_grid(grid, unused, damaged, created_at, clock_gaps)
            for grid, unused in zip(snapshot.grids, unused_ids, strict=True)
        )
        grids = tuple([await _drop_lost_archive_blobs(context.blobs, grid, damaged) for grid in grids])
        await context.blobs.wait_for_mirrors()
        for puts in batch_puts([create_change_put(change)] for change in snapshot.changes):
            await restoration.commit_step(puts)
        await _write_grids(restoration, grids)
    finally:
        await cancel_tasks([renewal])
        with suppress(EtcdError):  # The lease expires by itself.
            await etcd.revoke_lease(lease)
    restored = replace(snapshot, grids=grids, lost_blobs=snapshot.lost_blobs & damaged)
    report = create_report(number, restored, refs - restored.lost_blobs, sum(ref.size for ref in refs - damaged))
    damaged_files = sorted(str(directory.get_blob_paths(ref)[0]) for ref in damaged - restored.lost_blobs)
    return replace(
        report,
        damaged_files=tuple(damaged_files),
        revoked_token_scopes=revoked_scopes,
        omitted_token_count=omitted_count,
    )


def _refuse_empty_snapshot(directory: BackupDirectory, number: int) -> None:
    """A scheduled backup may have run on the new cluster before its restoration."""
    for earlier_number in reversed(directory.list_snapshot_numbers()[:-1]):
        if directory.read_snapshot(earlier_number)[1].grids:
            raise InputError(
                f"the newest, snapshot {number}, has no grid; --snapshot {earlier_number} selects the last one with any"
            )


def _select_grids(snapshot: Snapshot, number: int, names: Collection[str]) -> Snapshot:
    if not names:
        return snapshot
    grids = {grid.record.name: grid for grid in snapshot.grids}
    if unknown := sorted(set(names) - grids.keys()):
        raise InputError(f"snapshot {number} has no grid {unknown[0]!r}; its grids are: {', '.join(grids) or 'none'}")
    return replace(snapshot, grids=tuple(grid for name, grid in grids.items() if name in names), omitted_grids={})


async def _write_grids(restoration: _Restoration, grids: Sequence[GridSnapshot]) -> None:
    """Replace whatever an interrupted restoration has left of ``grids``.

    Study coordinators act on a queue entry at once, so the last transaction has as many of them as fit.
    """
    records = [create_record_put(keys.GRIDS + grid.record.name, grid.record) for grid in grids]
    if sum(len(put.value) for put in records) > _MAX_FINAL_BYTES:
        raise InputError(f"the records of {len(records)} grids exceed one transaction: select fewer with --grid")
    for grid in grids:
        await restoration.commit_step(list_range_deletions(grid.record.name))
    puts = [Put(key, value.encode()) for grid in grids for key, value in grid.values.items()]
    entries = [put for put in puts if put.key.startswith(keys.STUDY_ENTRIES)]
    final_count = max(_MAX_FINAL_KEYS - len(grids), 0)
    puts = [put for put in puts if not put.key.startswith(keys.STUDY_ENTRIES)] + entries[final_count:]
    for batch in batch_puts([put] for put in puts):
        await restoration.commit_step(batch)
    await restoration.commit_step([*entries[:final_count], *records])


def _adapt_grid(
    grid: GridSnapshot, unused: UnusedGridId, lost_blobs: set[BlobRef], now: float, clock_gaps: Sequence[TimeRange]
) -> GridSnapshot:
    """Return ``grid`` under its new ID, without the references to ``lost_blobs`` that would fail every new forecast."""
    record = replace(mark_restored(record_clock_gaps(grid.record, clock_gaps), unused.id.incarnation), created_at=now)
    if record.latest and lost_blobs & {record.latest.case.result, record.latest.case.tables}:
        record = mark_publications_lost(record, record.latest.case.sequence_time)
    return replace(grid, record=record)


async def _drop_lost_archive_blobs(blobs: BlobClient, grid: GridSnapshot, lost_blobs: set[BlobRef]) -> GridSnapshot:
    root_key = keys.ARCHIVES + grid.record.name
    root = json.decode(grid.values.get(root_key, "{}"), type=ArchiveRoot)
    if (updated := await omit_lost_blobs(blobs, root, lost_blobs)) == root:
        return grid
    return replace(grid, values=grid.values | {root_key: create_record_put(root_key, updated).value.decode()})
