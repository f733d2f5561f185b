"""The catalog at one etcd revision, and the blobs that it needs."""

from collections.abc import AsyncIterator
from contextlib import suppress

from msgspec import Struct, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import ArchiveRoot, decode_index, decode_page
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, ModelVersion
from tdopf.cluster.catalog.references import ReadBlob, iterate_case_blobs, iterate_model_blobs
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Get
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError

_PAGE_SIZE = 1000


class GridSnapshot(Struct, frozen=True):
    record: GridRecord
    values: dict[str, str]  # By key: the JSON in each of ``keys.list_grid_ranges``, as stored.


class Snapshot(Struct, frozen=True, tag_field="format", tag="backup/1"):
    directory_format_version: int  # Of the cluster, which determines the formats of the records and blobs.
    created_at: str
    grids: tuple[GridSnapshot, ...]
    lost_blobs: frozenset[BlobRef] = frozenset()  # The cluster itself had no intact copy of these.


async def read_grid_snapshots(etcd: EtcdClient) -> tuple[GridSnapshot, ...]:
    """Return every grid as of the revision of the first read, whatever is written meanwhile."""
    first, grids = await etcd.get_prefix(keys.GRIDS), []
    for item in first.items:
        record, values = json.decode(item.value, type=GridRecord), dict[str, str]()
        for start, end in keys.list_grid_ranges(record.name):
            while items := (await etcd.get_range(Get(start, end, _PAGE_SIZE, first.revision))).items:
                values |= {item.key: item.value.decode() for item in items}
                start = items[-1].key + "\0"
        grids.append(GridSnapshot(record, values))
    return tuple(grids)


async def list_blobs(grids: tuple[GridSnapshot, ...], read_blob: ReadBlob) -> set[BlobRef]:
    """Return the blobs that ``grids`` need. A manifest that cannot be found is listed without its contents."""
    refs: set[BlobRef] = set()

    async def add_blobs(iterator: AsyncIterator[BlobRef]) -> None:
        with suppress(BlobNotFoundError):
            async for ref in iterator:
                refs.add(ref)

    for grid in grids:
        name, latest = grid.record.name, grid.record.latest
        refs.update([latest.warm_state] if latest else [])
        models = {grid.record.model}
        models.update(
            json.decode(value, type=ModelVersion) for value in _select_values(grid, keys.format_model_prefix(name))
        )
        list_prefixes = (keys.format_list_prefix(name, studies=studies) for studies in (False, True))
        cases = [json.decode(value, type=CaseRecord) for value in _select_values(grid, *list_prefixes)]
        for value in _select_values(grid, keys.ARCHIVES):
            await add_blobs(_iterate_archive(json.decode(value, type=ArchiveRoot), read_blob, cases, models))
        for case in cases:
            await add_blobs(iterate_case_blobs(case, read_blob))
        for model in models | {case.model for case in cases}:
            await add_blobs(iterate_model_blobs(model, read_blob))
    return refs


def _select_values(grid: GridSnapshot, *prefixes: str) -> list[str]:
    return [value for key, value in grid.values.items() if key.startswith(prefixes)]


async def _iterate_archive(
    root: ArchiveRoot, read_blob: ReadBlob, cases: list[CaseRecord], models: set[ModelVersion]
) -> AsyncIterator[BlobRef]:
    """Yield the archive's own blobs, and add what it holds to ``cases`` and ``models``."""
    if root.index is None:
        return
    yield root.index
    index = decode_index(await read_blob(root.index))
    models.update(index.models)
    for page in index.pages:
        yield page.blob
        if page.has_unexpired_cases:
            with suppress(BlobNotFoundError):
                records = decode_page(await read_blob(page.blob)).values()
                cases.extend(case for case in records if isinstance(case, CaseRecord))
