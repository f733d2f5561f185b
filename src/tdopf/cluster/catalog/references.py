"""The blobs that a grid needs. Garbage collection keeps exactly these, and a backup copies them."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress

from msgspec import Struct, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import ArchiveIndex, ArchiveRoot, decode_index, decode_page
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.manifests import ModelManifest
from tdopf.cluster.catalog.records import BatchRecord, CaseRecord, Contribution, FeederContributions, ModelVersion
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.formats.result.files import NODES_FILE

ReadBlob = Callable[[BlobRef], Awaitable[bytes]]

_CONCURRENT_READS = 4
_CASES_PER_BATCH = 1000


class _FileBlobs(Struct):
    blobs: tuple[BlobRef, ...]


class _ResultBlobs(Struct):
    """A ``ResultManifest`` without the extents, which take most of the time to decode."""

    files: dict[str, _FileBlobs]


class ReferenceWalker:
    """Lists a lost manifest or archive blob without the blobs that it names. Any other read error is raised."""

    def __init__(self, read_blob: ReadBlob, *, lists_node_voltages: bool = True, lists_expired: bool = False) -> None:
        self._lists_expired = lists_expired
        self._lists_node_voltages = lists_node_voltages
        self._read_blob = read_blob
        self.lost_manifests: set[BlobRef] = set()
        self.lost_archive_blobs: set[BlobRef] = set()

    async def iterate_batches(self, grid: GridSnapshot) -> AsyncIterator[list[BlobRef]]:
        """Yield every blob that ``grid`` needs at least once, in batches whose size does not grow with its history."""
        record = grid.record
        model_values = grid.select_values(keys.format_model_prefix(record.name))
        models = {record.model, *(json.decode(value, type=ModelVersion) for value in model_values)}
        index = ArchiveIndex()
        for value in grid.select_values(keys.ARCHIVES):
            if index_blob := json.decode(value, type=ArchiveRoot).index:
                if data := await self._read_unless_lost(index_blob, self.lost_archive_blobs):
                    index = decode_index(data)
                yield [index_blob, *(page.blob for page in index.pages)]
        if record.latest:
            yield [record.latest.warm_state]
        if record.incumbent:
            yield [record.incumbent]
        batches = [json.decode(value, type=BatchRecord) for value in grid.select_values(keys.BATCHES)]
        models.update(batch.model for batch in batches)
        yield [batch.initial_state for batch in batches if batch.initial_state]
        contributions: list[Contribution] = []
        for value in grid.select_values(keys.format_contribution_prefix(record.name)):
            contributions += json.decode(value, type=FeederContributions).contributions
        yield [each.rows for each in contributions]
        async for cases in self._iterate_cases(grid, index):
            models.update(case.model for case in cases)
            blob_lists = await map_concurrently(self.list_case_blobs, cases, _CONCURRENT_READS)
            yield [ref for refs in blob_lists for ref in refs]
        for manifest in {model.manifest for model in models | index.models}:
            yield await self.list_model_blobs(manifest)

    async def list_case_blobs(self, case: CaseRecord) -> list[BlobRef]:
        """Return the unexpired blobs of ``case``, without those of its model."""
        refs: list[BlobRef | None] = []
        if self._lists_expired or not case.result_expired:
            refs += (case.forecast, case.initial_state, case.result, case.tables, case.violations, case.contingencies)
            refs += (case.submitted_forecast, case.contributions)
        has_nodes = self._lists_node_voltages and (self._lists_expired or not case.nodes_expired)
        if case.result and has_nodes and (data := await self._read_unless_lost(case.result, self.lost_manifests)):
            refs += self.list_node_blobs(data)
        return list(filter(None, refs))

    def list_node_blobs(self, manifest: bytes) -> tuple[BlobRef, ...]:
        """Return the stripes of a result's node voltages, and then their footer."""
        return json.decode(manifest, type=_ResultBlobs).files[NODES_FILE].blobs

    async def _iterate_cases(self, grid: GridSnapshot, index: ArchiveIndex) -> AsyncIterator[Sequence[CaseRecord]]:
        prefixes = (keys.format_list_prefix(grid.record.name, studies=studies) for studies in (False, True))
        values = grid.select_values(*prefixes)
        for offset in range(0, len(values), _CASES_PER_BATCH):
            yield [json.decode(value, type=CaseRecord) for value in values[offset : offset + _CASES_PER_BATCH]]
        for page in index.pages:
            is_listed = self._lists_expired or page.has_unexpired_cases
            if is_listed and (data := await self._read_unless_lost(page.blob, self.lost_archive_blobs)):
                yield [case for case in decode_page(data).values() if isinstance(case, CaseRecord)]

    async def list_model_blobs(self, ref: BlobRef) -> list[BlobRef]:
        if not (data := await self._read_unless_lost(ref, self.lost_manifests)):
            return [ref]
        return [ref, *json.decode(data, type=ModelManifest).list_blobs()]

    async def _read_unless_lost(self, ref: BlobRef, lost_blobs: set[BlobRef]) -> bytes | None:
        with suppress(BlobNotFoundError):
            return await self._read_blob(ref)
        lost_blobs.add(ref)
        return None
