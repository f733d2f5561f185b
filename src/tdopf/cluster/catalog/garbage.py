"""Makes expiry permanent, archives old case records, and deletes the blobs that no catalog record needs."""

import logging
import time
from collections.abc import AsyncIterator, Callable

from msgspec import json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.case_sweep import CaseSweep
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.errors import ConflictError, NotFoundError
from tdopf.cluster.catalog.references import iterate_case_blobs, iterate_model_blobs
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, TimeRange
from tdopf.cluster.runtime.clock_exchange import measure_time_bounds
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.digest import BlobRef

logger = logging.getLogger(__name__)


async def collect_garbage_if_due(
    context: ClusterContext, catalog: Catalog, interval_seconds: float, grace_seconds: float
) -> None:
    """Collect unless a collection has finished within ``interval_seconds``. etcd keeps that time across restarts."""
    last = await context.etcd.get(keys.LAST_COLLECTION)
    if last and abs(CLUSTER_CLOCK.get_time() - json.decode(last.value)) < interval_seconds:
        return
    # A storage node deletes nothing during the first grace period after its start.
    if await context.blobs.measure_uptime() < grace_seconds:
        return
    blob_count = await collect_garbage(context, catalog, grace_seconds)
    await context.etcd.put(keys.LAST_COLLECTION, json.encode(CLUSTER_CLOCK.get_time()))
    logger.info("garbage collected", extra={"blob_count": blob_count})


async def collect_garbage(context: ClusterContext, catalog: Catalog, grace_seconds: float) -> int:
    """Return the count of deleted blobs. Any error, an etcd that has lost data included, deletes nothing."""
    start_time = time.monotonic()
    measured = await measure_time_bounds(context)

    def get_bounds() -> TimeRange:
        return TimeRange(measured.earliest, measured.latest + time.monotonic() - start_time)

    async def list_live_digests() -> set[str]:
        if await context.etcd.get(keys.RESTORATION):
            raise ConflictError("a backup is being restored, and no record names its blobs yet")
        marks = await catalog.store.refresh_marks()
        names = marks.keys() | {grid.name for grid in await catalog.store.read_all_grids()}
        return {
            ref.digest for name in names async for ref in _list_live_blobs(context, catalog, name, get_bounds) if ref
        }

    return await context.blobs.collect_garbage(list_live_digests, grace_seconds=grace_seconds)


async def _list_live_blobs(
    context: ClusterContext, catalog: Catalog, grid_name: str, get_bounds: Callable[[], TimeRange]
) -> AsyncIterator[BlobRef | None]:
    try:
        current = await catalog.store.read_grid(grid_name)
    except NotFoundError:  # It was deleted. A grid that etcd has lost raises MetadataBehindError instead.
        return
    grid, sweep = current.record, CaseSweep(context, catalog.store, current, get_bounds)
    models = {grid.model, *await catalog.list_model_versions(grid_name)}
    yield grid.latest.warm_state if grid.latest else None
    async for case in sweep.iterate_cases():
        models.add(case.model)
        async for ref in iterate_case_blobs(case, context.blobs.get):
            yield ref
    yield sweep.root.index
    for page in sweep.index.pages:
        yield page.blob
    for model in models | sweep.index.models:
        async for ref in iterate_model_blobs(model, context.blobs.get):
            yield ref
