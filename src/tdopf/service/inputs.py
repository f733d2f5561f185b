"""The decoded inputs of cases, cached. Decoding runs in threads, so that it never delays a reader of ``latest``."""

import asyncio
from dataclasses import dataclass

from async_lru import alru_cache

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.records import CaseRecord, ModelVersion
from tdopf.cluster.storage.client import BlobClient
from tdopf.formats.codec import decode_value
from tdopf.formats.forecast import parse_forecast
from tdopf.formats.model_blobs import decode_feeder, decode_header
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.forecast import Forecast, apply_overrides
from tdopf.model.grid import Feeder, FeederConditions, GridHeader


@dataclass(frozen=True, slots=True)
class LoadedModel:
    header: GridHeader
    index: GridIndex


class InputCache:
    def __init__(self, catalog: Catalog, blobs: BlobClient) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self.load_model = alru_cache(maxsize=8)(self._load_model)
        self.load_forecast = alru_cache(maxsize=2)(self._load_forecast)

    async def find_feeder_index(self, case: CaseRecord, feeder_name: str) -> int:
        manifest = await self._catalog.read_model_manifest(case.model)
        for index, entry in enumerate(manifest.feeders):
            if entry.name == feeder_name.lower():
                return index
        raise NotFoundError(f"model version {case.model.number} of grid {case.grid!r} has no feeder {feeder_name!r}")

    async def load_feeder(self, case: CaseRecord, feeder_index: int) -> tuple[Feeder, FeederConditions]:
        """Return a feeder with the conditions that the forecast of ``case`` gave it."""
        manifest = await self._catalog.read_model_manifest(case.model)
        feeder = decode_feeder(await self._blobs.get(manifest.feeders[feeder_index].blob))
        settings = (await self.load_model(case.model)).header.settings
        return feeder, apply_overrides(feeder, (await self.load_forecast(case)).feeders[feeder_index], settings)

    async def _load_model(self, model: ModelVersion) -> LoadedModel:
        manifest = await self._catalog.read_model_manifest(model)
        return await asyncio.to_thread(_decode_model, *await self._blobs.get_many([manifest.header, manifest.index]))

    async def _load_forecast(self, case: CaseRecord) -> Forecast:
        model, table = await asyncio.gather(self.load_model(case.model), self._blobs.get(case.forecast))
        return await asyncio.to_thread(parse_forecast, table, model.index)


def _decode_model(header_blob: bytes, index_blob: bytes) -> LoadedModel:
    header = decode_header(header_blob)
    return LoadedModel(header, build_grid_index(header, decode_value(index_blob, tuple[FeederIndex, ...])))
