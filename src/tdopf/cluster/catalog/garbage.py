"""Makes expiry permanent, and deletes the blobs that no catalog record needs."""

import time
from collections.abc import AsyncIterator

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.catalog.transitions import Change, apply_retention
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.result.files import NODES_FILE

_PAGE_SIZE = 500


async def collect_garbage(catalog: Catalog, blobs: BlobClient, grace_seconds: float) -> int:
    """Return the count of deleted blobs. Any error, an etcd that has lost data included, deletes nothing."""

    async def list_live_digests() -> set[str]:
        marks = await catalog.store.refresh_marks()
        names = marks.keys() | {grid.name for grid in await catalog.store.read_all_grids()}
        return {ref.digest for name in names async for ref in _list_live_blobs(catalog, name) if ref}

    return await blobs.collect_garbage(list_live_digests, grace_seconds=grace_seconds)


async def _list_live_blobs(catalog: Catalog, grid_name: str) -> AsyncIterator[BlobRef | None]:
    grid = await catalog.get_grid(grid_name)
    models = {grid.model, *await catalog.list_model_versions(grid_name)}
    yield grid.latest.warm_state if grid.latest else None
    async for case in _expire_cases(catalog, grid):
        models.add(case.model)
        if not case.result_expired:
            for ref in (case.forecast, case.initial_state, case.result, case.tables):
                yield ref
        if case.result and not case.nodes_expired:
            for ref in (await catalog.read_result_manifest(case)).files[NODES_FILE].blobs:
                yield ref
    for model in models:
        manifest = await catalog.read_model_manifest(model)
        for ref in (model.manifest, manifest.header, manifest.index, *(feeder.blob for feeder in manifest.feeders)):
            yield ref


async def _expire_cases(catalog: Catalog, grid: GridRecord) -> AsyncIterator[CaseRecord]:
    """Yield every case of ``grid``, after committing the expiry flags that its policy implies."""
    for studies in (False, True):
        page = await catalog.store.read_cases(grid.name, studies=studies, before=None, limit=_PAGE_SIZE)
        while page:
            for case in await _commit_expiry(catalog, grid.name, page):
                yield case
            page = await catalog.store.read_cases(grid.name, studies=studies, before=page[-1], limit=_PAGE_SIZE)


async def _commit_expiry(catalog: Catalog, grid_name: str, cases: list[CaseRecord]) -> list[CaseRecord]:
    while True:
        current = await catalog.store.read_grid(grid_name)
        # Ages are measured to the newest publication, so that this machine's clock alone cannot delete a result.
        latest = current.record.latest
        now = min(time.time(), (latest and latest.case.finished_at) or time.time())
        updated = [apply_retention(current.record, case, now) for case in cases]
        changed = tuple(new for old, new in zip(cases, updated, strict=True) if new != old)
        if not changed or await catalog.store.commit_change(current.revision, Change(current.record, changed)):
            return updated
