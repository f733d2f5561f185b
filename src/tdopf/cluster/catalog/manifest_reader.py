"""Reads of the immutable content that catalog records point to: manifests and result files."""

import asyncio

from async_lru import alru_cache
from msgspec import json

from tdopf.cluster.catalog.errors import ExpiredError, NoResultError, NotFoundError
from tdopf.cluster.catalog.manifests import ModelManifest, ResultManifest, StoredFile
from tdopf.cluster.catalog.records import CaseRecord, ModelVersion
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.result.files import NODES_FILE


class ManifestReader:
    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs

        @alru_cache(maxsize=256)
        async def fetch_model_manifest(ref: BlobRef) -> ModelManifest:
            return json.decode(await blobs.get(ref), type=ModelManifest)

        @alru_cache(maxsize=256)
        async def fetch_result_manifest(ref: BlobRef) -> ResultManifest:
            return json.decode(await blobs.get(ref), type=ResultManifest)

        self._fetch_model_manifest = fetch_model_manifest
        self._fetch_result_manifest = fetch_result_manifest

    async def read_model_manifest(self, model: ModelVersion) -> ModelManifest:
        return await self._fetch_model_manifest(model.manifest)

    async def read_result_manifest(self, case: CaseRecord) -> ResultManifest:
        if case.result is None:
            raise NoResultError(f"case {case.case_id} of grid {case.grid!r} has no result: its status is {case.status}")
        if case.result_expired:
            raise ExpiredError(f"the result of case {case.case_id} of grid {case.grid!r} is past its retention period")
        return await self._fetch_result_manifest(case.result)

    async def read_result_file(self, case: CaseRecord, file_name: str) -> bytes:
        stored = await self._find_file(case, file_name)
        if len(stored.extents) == 1:
            return await _read_extent(self._blobs, stored, 0)
        views = [memoryview(data) for data in await self._blobs.get_many(stored.blobs)]
        parts = [views[blob_index][offset : offset + length] for blob_index, offset, length in stored.extents]
        return await asyncio.to_thread(b"".join, parts)

    async def read_contingency_report(self, case: CaseRecord) -> bytes:
        assert case.contingencies is not None
        return await self._blobs.get(case.contingencies)

    async def read_node_part(self, case: CaseRecord, feeder_index: int) -> bytes:
        """Return the Parquet file of one feeder's node voltages."""
        return await _read_extent(self._blobs, await self._find_file(case, NODES_FILE), feeder_index)

    async def _find_file(self, case: CaseRecord, file_name: str) -> StoredFile:
        files = (await self.read_result_manifest(case)).files
        if file_name not in files:
            raise NotFoundError(f"a result has no file {file_name!r}; its files are {', '.join(sorted(files))}")
        if file_name == NODES_FILE and case.nodes_expired:
            cause = (
                "is past its retention period" if case.label is None else "was not stored by its batch, or has expired"
            )
            raise ExpiredError(f"{file_name} of case {case.case_id} of grid {case.grid!r} {cause}")
        return files[file_name]


async def _read_extent(blobs: BlobClient, stored: StoredFile, extent_index: int) -> bytes:
    blob_index, offset, length = stored.extents[extent_index]
    return await blobs.get_range(stored.blobs[blob_index], offset, length)
