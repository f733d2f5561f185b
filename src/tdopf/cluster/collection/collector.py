"""One collection: makes expiry permanent, archives old case records, and deletes the blobs that no record needs.

Every decision rests on values that a majority of the etcd members agree on. Concurrent collections are safe.
"""

import asyncio
import math
import time
from collections import Counter
from contextlib import suppress
from functools import partial

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import ArchiveRoot
from tdopf.cluster.catalog.case_sweep import CaseSweep
from tdopf.cluster.catalog.errors import ConflictError, NotFoundError
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot, read_grid_snapshots
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.catalog.marks import format_restoration_counter
from tdopf.cluster.catalog.references import ReferenceWalker
from tdopf.cluster.collection.quarantine import Losses, read_quarantined_digests
from tdopf.cluster.collection.report import CollectionReport, read_collection_status
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, TimeRange
from tdopf.cluster.runtime.clock_exchange import measure_time_bounds
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.majority_context import MajorityContext
from tdopf.cluster.storage.digest import BlobRef, compute_blob_ref
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.storage.sweep import DigestSet

_MANIFESTS_PER_LOOKUP = 1000
# Each pass verifies the previous one. A group that has failed a write is probed within 5 s.
_MIRROR_PASS_DELAYS_SECONDS = (0.0, 0.0, 5.0, 5.0, 5.0)


async def collect_garbage(context: ClusterContext, grace_seconds: float) -> CollectionReport:
    """Collect once. A call that cannot list every reference, as when etcd has lost data, raises and deletes nothing."""
    async with MajorityContext(context.directory) as majority_context:
        return await _Collector(majority_context).collect_garbage(grace_seconds)


async def mirror_manifests(context: ClusterContext) -> None:
    """Do what a collection does for the next one: copy each manifest and archive blob to a second storage group."""
    async with MajorityContext(context.directory) as majority_context:
        await _Collector(majority_context).mirror_all_manifests()


class _Collector:
    def __init__(self, context: MajorityContext) -> None:
        self._context = context
        self._store = GridStore(context.etcd, context.blobs)
        self._manifests: set[BlobRef] = set()  # With the archive blobs: all that a collection must read.
        self._placeholders: set[BlobRef] = set()  # Each stands in ``Losses`` for the records that etcd lost of a grid.

    async def collect_garbage(self, grace_seconds: float) -> CollectionReport:
        context = self._context
        sweep = await context.blobs.begin_sweep(grace_seconds)
        # A writer that has checked its blobs but not committed their record now has to check them again.
        await context.etcd.put(keys.COLLECTION_START, b"")
        error = await self._sweep_cases()
        await context.blobs.wait_for_mirrors()
        grids, losses, live_digests = await self._find_live_blobs()
        missing_digests = await sweep.find_missing_digests(live_digests)
        if missing_digests:  # A lookup fails if this configuration lacks a group, which may hold them.
            lookup = BlobLookup.query_nodes(context.config, context.rpc, [])
            await lookup.wait_until_complete()
            missing_digests = None if lookup.errors else missing_digests
        live_digests.add_encoded_digests(await read_quarantined_digests(context, sweep, grids, losses))
        for grid in grids:
            for value in grid.select_values(keys.ARCHIVES):
                root = json.decode(value, type=ArchiveRoot)
                live_digests.add_blobs(await self._store.archive.list_replaced_blobs(root.index))
        deleted_count = await sweep.delete_unreferenced(live_digests)
        await self._mirror_manifests()
        lost_digests = {ref.digest for ref in losses.keys() - self._placeholders} | (missing_digests or set())
        lost_counts = await self._count_by_grid(grids, lost_digests) if lost_digests else {}
        if missing_digests is None:  # What the last complete search found still holds.
            previous = (await read_collection_status(context.etcd)).report.lost_blob_counts
            names = {grid.record.name for grid in grids}
            lost_counts = {
                name: count for name, count in (Counter(lost_counts) | Counter(previous)).items() if name in names
            }
        members = context.config.get_nodes(Role.ETCD)
        divergent = tuple(member.name for member in members if member.address in context.etcd.divergent_members)
        return CollectionReport(CLUSTER_CLOCK.get_time(), error, deleted_count, lost_counts, divergent)

    async def mirror_all_manifests(self) -> None:
        for grid in await read_grid_snapshots(self._context.etcd):
            async for _ in ReferenceWalker(self._read_manifest).iterate_batches(grid):
                pass
        for delay_seconds in _MIRROR_PASS_DELAYS_SECONDS:
            await asyncio.sleep(delay_seconds)
            if await self._mirror_manifests():
                return
        raise StorageUnavailableError("some manifests have no copy in a second storage group")

    async def _sweep_cases(self) -> str | None:
        """Return why an archive could not be updated, if so."""
        start_time, error = time.monotonic(), None
        measured, clock_gaps = await measure_time_bounds(self._context)

        def get_bounds() -> TimeRange:
            return TimeRange(measured.earliest, measured.latest + time.monotonic() - start_time)

        for grid in await self._store.read_all_grids():
            with suppress(ConflictError, NotFoundError):  # The grid or its policy changed. Its cases stay unexpired.
                current = await self._store.read_grid(grid.name)
                sweep = CaseSweep(self._context, self._store, current, get_bounds, clock_gaps)
                async for _ in sweep.iterate_cases():
                    pass
                if sweep.storage_error:
                    error = f"the case archive of grid {grid.name!r} could not be updated: {sweep.storage_error}"
        return error

    async def _find_live_blobs(self) -> tuple[tuple[GridSnapshot, ...], Losses, DigestSet]:
        """A blob is lost only if two snapshots need it: another collection may have replaced it since the first."""
        previous_losses: Losses = {}
        while True:
            grids, losses, digests = await self._read_grids(), Losses(), DigestSet()
            marks = await self._store.refresh_marks()
            for grid in grids:
                walker = ReferenceWalker(self._read_manifest)
                async for batch in walker.iterate_batches(grid):
                    digests.add_blobs(batch)
                losses |= dict.fromkeys(walker.lost_manifests)
                period = grid.record.policy.result_retention_seconds
                lost_records = walker.lost_archive_blobs
                if (counter := format_restoration_counter(grid.record.id)) in marks:
                    lost_records.add(placeholder := compute_blob_ref(counter.encode()))
                    self._placeholders.add(placeholder)
                losses |= dict.fromkeys(lost_records, math.inf if period is None else period)
            if losses.keys() <= previous_losses.keys():
                return grids, losses, digests
            previous_losses = losses

    async def _read_manifest(self, ref: BlobRef) -> bytes:
        data = await self._context.blobs.get(ref)
        self._manifests.add(ref)
        return data

    async def _mirror_manifests(self) -> bool:
        """Copy each to a second group, so that no unreachable group stops a collection; return whether all had one."""
        refs, is_complete = list(self._manifests) if len(self._context.config.storage_groups) > 1 else [], True
        for offset in range(0, len(refs), _MANIFESTS_PER_LOOKUP):
            part = refs[offset : offset + _MANIFESTS_PER_LOOKUP]
            is_complete &= await self._context.blobs.repair_mirrors(part, partial(asyncio.sleep, 0))
        return is_complete

    async def _read_grids(self) -> tuple[GridSnapshot, ...]:
        if await self._context.etcd.get(keys.RESTORATION):
            raise ConflictError("a backup is being restored, and no record names its blobs yet")
        for name in await self._store.refresh_marks():
            with suppress(NotFoundError):  # It was deleted. A grid that etcd has lost raises MetadataBehindError.
                await self._store.read_grid(name)
        return await read_grid_snapshots(self._context.etcd)

    async def _count_by_grid(self, grids: tuple[GridSnapshot, ...], digests: set[str]) -> dict[str, int]:
        walker = ReferenceWalker(self._context.blobs.get)
        references = {
            (grid.record.name, ref)
            for grid in grids
            async for batch in walker.iterate_batches(grid)
            for ref in batch
            if ref.digest in digests
        }
        return dict(Counter(name for name, _ in references))
