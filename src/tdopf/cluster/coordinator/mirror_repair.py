"""Keeps the blobs that a grid's next case needs in two storage groups, so that it survives the loss of either.

A write mirrors its blob itself. This covers those written before a group was added, or while one was unavailable.
"""

import asyncio
import logging
import time
from collections.abc import Hashable
from contextlib import suppress

from tdopf.cluster.catalog.archive import read_root
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.catalog.records import GridId, GridRecord
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.formats.result.files import NODES_FILE

logger = logging.getLogger(__name__)

_POLL_SECONDS = 1.0
_RETRY_SECONDS = 5.0
_INTERVAL_SECONDS = 30.0
_BLOBS_PER_BATCH = 1000  # Bounds the time for which one lookup occupies the event loops.


async def repair_mirrors_forever(services: Services, grid: GridId) -> None:
    """Check each new model and result at once, and every needed blob periodically."""
    mirrored: set[BlobRef] = set()
    checked_inputs: Hashable = None
    group_count, due_time = 1, 0.0
    try:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            previous_count, group_count = group_count, len(services.membership.config.storage_groups)
            if group_count > previous_count or time.monotonic() >= due_time:
                mirrored, checked_inputs, due_time = set(), None, time.monotonic() + _INTERVAL_SECONDS
            record = services.catalog.watched_grids.get(grid.name)
            inputs = (record.model, record.latest and record.latest.case.result) if record else ()
            if group_count > 1 and inputs != checked_inputs:
                try:
                    if await _repair_mirrors(services, grid, mirrored):
                        checked_inputs = inputs
                        services.unmirrored_grids.discard(grid.name)
                    else:
                        services.unmirrored_grids.add(grid.name)
                except (CatalogError, EtcdError, StorageError) as error:
                    logger.warning("cannot repair the mirrors", extra={"grid": grid.name, "error": str(error)})
                    services.unmirrored_grids.add(grid.name)
                    await asyncio.sleep(_RETRY_SECONDS)
    finally:
        services.unmirrored_grids.discard(grid.name)


async def _repair_mirrors(services: Services, grid: GridId, mirrored: set[BlobRef]) -> bool:
    """Return whether every blob already had its mirror. Skip those in ``mirrored``, and add the confirmed ones."""

    async def begin_copy() -> None:
        services.unmirrored_grids.add(grid.name)
        await services.priority.wait_for_forecasts()

    needed = await list_needed_blobs(services.catalog, services.etcd, await services.catalog.get_grid(grid))
    refs, is_complete = [ref for ref in needed if ref not in mirrored], True
    await services.blobs.wait_for_mirrors()
    for offset in range(0, len(refs), _BLOBS_PER_BATCH):
        await services.priority.wait_for_forecasts()
        batch = refs[offset : offset + _BLOBS_PER_BATCH]
        if await services.blobs.repair_mirrors(batch, begin_copy):
            mirrored.update(batch)
        else:
            is_complete = False
    return is_complete


async def list_needed_blobs(catalog: Catalog, etcd: EtcdClient, grid: GridRecord) -> list[BlobRef]:
    """The archive is among them, because a submission looks in it for a case of the same ID."""
    refs: list[BlobRef | None] = []
    if latest := grid.latest:
        refs += (latest.case.result, latest.case.forecast, latest.warm_state)
        with suppress(BlobNotFoundError):  # The model needs its mirrors even if the latest result is lost.
            files = (await catalog.read_result_manifest(latest.case)).files
            refs += (ref for name, file in files.items() if name != NODES_FILE for ref in file.blobs)
    model = await catalog.read_model_manifest(grid.model)
    refs += (grid.model.manifest, *model.list_blobs())
    index = (await read_root(etcd, grid.name)).index
    refs += (index, *(page.blob for page in (await catalog.store.archive.read_index(index)).pages))
    return list(filter(None, dict.fromkeys(refs)))
