"""The blobs that a catalog record needs. Garbage collection keeps exactly these, and a backup copies them.

A manifest is yielded before it is read, so a caller learns of it even if it is lost.
"""

from collections.abc import AsyncIterator, Awaitable, Callable

from msgspec import json

from tdopf.cluster.catalog.manifests import ModelManifest, ResultManifest
from tdopf.cluster.catalog.records import CaseRecord, ModelVersion
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.result.files import NODES_FILE

ReadBlob = Callable[[BlobRef], Awaitable[bytes]]


async def iterate_case_blobs(case: CaseRecord, read_blob: ReadBlob) -> AsyncIterator[BlobRef]:
    """Yield the unexpired blobs of ``case``, without those of its model."""
    if not case.result_expired:
        refs = (case.forecast, case.initial_state, case.result, case.tables, case.violations, case.contingencies)
        for ref in filter(None, refs):
            yield ref
    if case.result and not case.nodes_expired:
        for ref in json.decode(await read_blob(case.result), type=ResultManifest).files[NODES_FILE].blobs:
            yield ref


async def iterate_model_blobs(model: ModelVersion, read_blob: ReadBlob) -> AsyncIterator[BlobRef]:
    yield model.manifest
    manifest = json.decode(await read_blob(model.manifest), type=ModelManifest)
    for ref in (manifest.header, manifest.index, *(feeder.blob for feeder in manifest.feeders)):
        yield ref
