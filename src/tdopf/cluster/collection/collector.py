"""One collection: makes expiry permanent, archives old case records, and deletes the blobs that no record needs.

Every decision rests on values that a majority of the etcd members agree on. Concurrent collections are safe.
"""

import math
import time
from collections import Counter
from contextlib import suppress

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.case_sweep import CaseSweep
from tdopf.cluster.catalog.errors import ConflictError, NotFoundError
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot, read_grid_snapshots
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.catalog.references import ReferenceWalker
from tdopf.cluster.collection.report import CollectionReport, read_collection_status
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, TimeRange
from tdopf.cluster.runtime.clock_exchange import measure_time_bounds
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.majority_context import MajorityContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.cluster.storage.sweep import DigestSet

# The results under a lost archive blob are intact but unreferenced. An operator has this long to salvage them.
_SALVAGE_DAYS = 7


async def collect_garbage(context: ClusterContext, grace_seconds: float) -> CollectionReport:
    """Collect once. A call that cannot list every reference, as when etcd has lost data, raises and deletes nothing."""
    async with MajorityContext(context.directory) as majority_context:
        return await _Collector(majority_context).collect_garbage(grace_seconds)


class _Collector:
    def __init__(self, context: MajorityContext) -> None:
        self._context = context
        self._store = GridStore(context.etcd, context.blobs)

    async def collect_garbage(self, grace_seconds: float) -> CollectionReport:
        context = self._context
        sweep = await context.blobs.begin_sweep(grace_seconds)
        await self._sweep_cases()
        await context.blobs.wait_for_mirrors()
        grids, walker, live_digests = await self._find_live_blobs()
        resume_time, error = None, None
        if walker.lost_archive_blobs:
            resume_time, error = await self._postpone_deletion()
        deleted_count = 0 if error else await sweep.delete_unreferenced(live_digests)
        lost_digests = {ref.digest for ref in walker.lost_manifests | walker.lost_archive_blobs}
        lost_digests |= await sweep.find_missing_digests(live_digests)
        lost_counts = await self._count_by_grid(grids, lost_digests) if lost_digests else {}
        members = context.config.get_nodes(Role.ETCD)
        divergent = tuple(member.name for member in members if member.address in context.etcd.divergent_members)
        return CollectionReport(CLUSTER_CLOCK.get_time(), error, deleted_count, lost_counts, divergent, resume_time)

    async def _sweep_cases(self) -> None:
        start_time = time.monotonic()
        measured = await measure_time_bounds(self._context)

        def get_bounds() -> TimeRange:
            return TimeRange(measured.earliest, measured.latest + time.monotonic() - start_time)

        for grid in await self._store.read_all_grids():
            # The grid or its policy changed, or its archive is lost. Its cases then stay unexpired.
            with suppress(BlobNotFoundError, ConflictError, NotFoundError):
                sweep = CaseSweep(self._context, self._store, await self._store.read_grid(grid.name), get_bounds)
                async for _ in sweep.iterate_cases():
                    pass

    async def _find_live_blobs(self) -> tuple[tuple[GridSnapshot, ...], ReferenceWalker, DigestSet]:
        """A blob is lost only if two snapshots need it: another collection may have replaced it since the first."""
        lost_blobs: set[BlobRef] = set()
        while True:
            grids, walker, digests = await self._read_grids(), ReferenceWalker(self._context.blobs.get), DigestSet()
            for grid in grids:
                async for batch in walker.iterate_batches(grid):
                    digests.add_blobs(batch)
            previously_lost, lost_blobs = lost_blobs, walker.lost_manifests | walker.lost_archive_blobs
            if lost_blobs <= previously_lost:
                return grids, walker, digests

    async def _read_grids(self) -> tuple[GridSnapshot, ...]:
        if await self._context.etcd.get(keys.RESTORATION):
            raise ConflictError("a backup is being restored, and no record names its blobs yet")
        for name in await self._store.refresh_marks():
            with suppress(NotFoundError):  # It was deleted. A grid that etcd has lost raises MetadataBehindError.
                await self._store.read_grid(name)
        return await read_grid_snapshots(self._context.etcd)

    async def _postpone_deletion(self) -> tuple[float, str | None]:
        """Return when deletion resumes after the loss of an archive blob and, until then, the error to report."""
        previous = (await read_collection_status(self._context.etcd)).report.deletion_resumes_at
        now = await measure_time_bounds(self._context)
        resume_time = min(previous or math.inf, now.latest + _SALVAGE_DAYS * 86_400)
        error = f"a blob of a case archive is lost, so nothing is deleted for {_SALVAGE_DAYS} days"
        return resume_time, error if now.earliest < resume_time else None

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
