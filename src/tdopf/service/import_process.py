"""The child process that imports a grid bundle and stores its blobs. It prints one JSON event per line.

Usage: python -m tdopf.service.import_process CLUSTER_DIRECTORY GRID BUNDLE
"""

import asyncio
import gc
import hashlib
import os
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec

from tdopf.api.types import ErrorReply, ImportProgress
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_key
from tdopf.cluster.catalog.errors import MetadataBehindError, NotFoundError
from tdopf.cluster.catalog.grid_store import decode_grid
from tdopf.cluster.catalog.manifest_reader import ManifestReader
from tdopf.cluster.catalog.manifests import FeederEntry, ModelManifest
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.cluster.transport.versions import BUILD_ID
from tdopf.cpu import GC_ALLOCATION_THRESHOLD
from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.grid.bundle import unpack_grid_bundle
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import FeederBlob, stream_feeder_blobs
from tdopf.formats.grid.model_blobs import MODEL_FORMAT_VERSION, compute_model_digest, decode_feeder, encode_header
from tdopf.memory_limit import limit_memory_growth
from tdopf.model.element_index import FeederIndex, build_feeder_index
from tdopf.model.errors import InputError
from tdopf.service.errors import describe_error

_CONCURRENT_WRITES = 32
_BUNDLE_PART_BYTES, _CONCURRENT_BUNDLE_WRITES = 4 << 20, 4
_MAX_WARNING_COUNT = 100
_DEFINITION_MEMORY_BYTES = 8 << 30
# An import uses every core of the gateway's machine, and must not delay a solve that runs there.
_NICENESS = 19  # A lower priority than the workers', so that an import does not delay a solve.

StoredFeeder = tuple[FeederEntry, FeederIndex]


class StoredModel(msgspec.Struct, frozen=True, tag="model"):
    """A model whose blobs are all on a majority of the storage nodes, but which is not registered yet."""

    manifest: ModelManifest
    imported_feeder_count: int
    warnings: tuple[str, ...]


Event = ImportProgress | StoredModel | ErrorReply


async def store_model(context: ClusterContext, grid: str, bundle_path: Path) -> StoredModel:
    root = bundle_path.with_name("files")
    grid_directory = unpack_grid_bundle(bundle_path, root)
    is_own_limit = False
    try:
        with limit_memory_growth(_DEFINITION_MEMORY_BYTES) as is_own_limit:
            definition = read_grid_definition(grid_directory, root=root)
    except MemoryError as error:
        if not is_own_limit:
            raise
        raise InputError(
            f"the grid's tables need more than the limit of {_DEFINITION_MEMORY_BYTES >> 20} MiB"
        ) from error
    header = definition.header
    if header.name != grid:
        raise InputError(f"grid.toml: name is {header.name!r}, but the bundle was uploaded as grid {grid!r}")

    feeders = await _read_reusable_feeders(context, grid)
    source_digests = {name: entry.source_digest for name, (entry, _) in feeders.items()}
    feeder_blobs = stream_feeder_blobs(definition, known_source_digests=source_digests)
    imported = await _store_changed_feeders(context.blobs, feeder_blobs, len(header.feeder_names))
    feeders |= {entry.name: (entry, index) for entry, index in imported}

    entries = tuple(feeders[name][0] for name in header.feeder_names)
    header_blob = encode_header(header)
    index_blob = encode_value([feeders[name][1] for name in header.feeder_names])
    header_ref, index_ref = await context.blobs.put_many([header_blob, index_blob])
    bundle_refs = await _store_bundle(context.blobs, bundle_path)
    await context.blobs.wait_for_mirrors()
    model_digest = compute_model_digest(hashlib.sha256(header_blob).hexdigest(), (entry.digest for entry in entries))
    bus_count = len(header.transmission.buses.number)
    manifest = ModelManifest(
        grid, model_digest, header_ref, index_ref, bus_count, entries, MODEL_FORMAT_VERSION, bundle_refs, BUILD_ID
    )
    warnings = [f"feeder {entry.name}: {warning}" for entry in entries for warning in entry.warnings]
    if len(warnings) > _MAX_WARNING_COUNT:
        warnings[_MAX_WARNING_COUNT:] = [f"and {len(warnings) - _MAX_WARNING_COUNT} more"]
    return StoredModel(manifest, len(imported), (*definition.warnings, *warnings))


async def _store_bundle(blobs: BlobClient, bundle_path: Path) -> tuple[BlobRef, ...]:
    with bundle_path.open("rb") as file:
        parts = iter(partial(file.read, _BUNDLE_PART_BYTES), b"")
        return tuple(await map_concurrently(blobs.put, parts, _CONCURRENT_BUNDLE_WRITES))


async def _read_reusable_feeders(context: ClusterContext, grid: str) -> dict[str, StoredFeeder]:
    """Return the feeders of the grid's current model whose blobs are still on a majority."""
    try:
        # Not ``Catalog.get_grid``, which commits missed deadlines: this process has no cluster time.
        if (item := await read_checked_key(context.etcd, keys.GRIDS + grid)) is None:
            return {}
        manifest = await ManifestReader(context.blobs).read_model_manifest(decode_grid(item).model)
        if manifest.blob_format_version != MODEL_FORMAT_VERSION:
            return {}
        indexes = decode_value(await context.blobs.get(manifest.index), tuple[FeederIndex, ...])
    except (NotFoundError, MetadataBehindError, StorageError):
        return {}
    missing = set(await context.blobs.retain(entry.blob for entry in manifest.feeders))
    feeders = zip(manifest.feeders, indexes, strict=True)
    return {entry.name: (entry, index) for entry, index in feeders if entry.blob not in missing}


async def _store_changed_feeders(
    blobs: BlobClient, feeder_blobs: Iterator[FeederBlob], feeder_count: int
) -> list[StoredFeeder]:
    """Store each feeder while later ones are still being imported."""
    writes: list[asyncio.Task[StoredFeeder]] = []
    while blob := await asyncio.to_thread(next, feeder_blobs, None):
        if blob.data is not None:
            writes.append(asyncio.create_task(_store_feeder(blobs, blob, blob.data)))
        if len(writes) >= _CONCURRENT_WRITES:
            await writes[-_CONCURRENT_WRITES]
        _print_event(ImportProgress(blob.index + 1, feeder_count))
    return await asyncio.gather(*writes)


async def _store_feeder(blobs: BlobClient, blob: FeederBlob, data: bytes) -> StoredFeeder:
    ref = await blobs.put(data)
    entry = FeederEntry(
        blob.name, ref, blob.digest, blob.circuit_digest, blob.source_digest, blob.node_count, blob.warnings
    )
    return entry, build_feeder_index(decode_feeder(data))


def _print_event(event: Event) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(event) + b"\n")
    sys.stdout.buffer.flush()


async def _run_import(cluster_directory: str, grid: str, bundle_path: str) -> None:
    async with ClusterContext(ClusterDirectory(Path(cluster_directory))) as context:
        try:
            async with context.blobs.hold_blobs():
                model = await store_model(context, grid, Path(bundle_path))
            _print_event(model)
        except Exception as error:
            _print_event(describe_error(error))


if __name__ == "__main__":
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    os.nice(_NICENESS)
    asyncio.run(_run_import(*sys.argv[1:]))
