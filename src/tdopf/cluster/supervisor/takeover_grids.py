"""What a lone host has of each grid, and the change that keeps it from serving an older result as fresh."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import json

from tdopf.cluster.catalog.changes import read_changes
from tdopf.cluster.catalog.errors import MetadataBehindError
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.catalog.manifests import ModelManifest
from tdopf.cluster.catalog.records import GridId, GridRecord
from tdopf.cluster.catalog.transitions import Change, mark_publications_lost, mark_restored
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError


class GridInspection(NamedTuple):
    losses: list[str]
    lost_result: BlobRef | None  # Of ``latest``, if this host lacks it or its tables.


async def inspect_grid(context: ClusterContext, store: GridStore, grid: GridRecord) -> GridInspection:
    losses = []
    try:
        await store.read_grid(grid.id)
    except MetadataBehindError as error:
        losses.append(str(error))
    try:
        manifest = json.decode(await context.blobs.get(grid.model.manifest), type=ModelManifest)
        await context.blobs.require_stored(manifest.list_blobs())
    except BlobNotFoundError:
        losses.append(f"this host lacks the model of grid {grid.name}: run `tdopf grid add` again")
    case = grid.latest.case if grid.latest else None
    if case and await context.blobs.retain(filter(None, (case.result, case.tables))):
        return GridInspection(
            [*losses, f"this host lacks the result for {case.case_id} of grid {grid.name}"], case.result
        )
    return GridInspection(losses, None)


async def mark_taken_over(store: GridStore, grid: GridId, lost_result: BlobRef | None) -> GridRecord:
    """Make ``latest`` stale, or give it up if it is ``lost_result``.

    This applies to a grid that is behind its marks too, whose ``latest`` returns once that loss is acknowledged.
    """
    while True:
        current = await store.read_grid(grid, check_mark=False)
        record = mark_restored(current.record, grid.incarnation)
        if lost_result and record.latest and record.latest.case.result == lost_result:
            record = mark_publications_lost(record, record.latest.case.sequence_time)
        if record == current.record or await store.commit_change(current.revision, Change(record)):
            return record


async def find_last_write_time(etcd: EtcdClient, grids: Sequence[GridRecord], end_time: float) -> float | None:
    """Return the newest time before ``end_time`` in the records. A file's time would be that of its last copy."""
    times: list[float | None] = [change.made_at for change in await read_changes(etcd, None, 1)]
    for grid in grids:
        cases = filter(None, [*grid.pending, grid.last_failure, grid.latest.case if grid.latest else None])
        times += [time for case in cases for time in (case.accepted_at, case.finished_at)]
        times += [grid.created_at, grid.model.created_at]
    return max((time for time in times if time and 0 < time < end_time), default=None)
