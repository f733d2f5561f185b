"""Fetches, decodes and caches a grid's model versions and forecasts."""

import asyncio
from dataclasses import dataclass

from async_lru import alru_cache

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import ModelVersion
from tdopf.cluster.inputs.parser_pool import ParseJob, ParserPool
from tdopf.cluster.protocol.replication import format_feeder_key
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.codec import decode_value
from tdopf.formats.forecast.reader import compute_forecast_digest
from tdopf.formats.grid.model_blobs import decode_header
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridHeader


@dataclass(frozen=True, slots=True)
class LoadedModel:
    version: ModelVersion
    header: GridHeader
    index: GridIndex
    # By feeder key, in feeder order.
    blobs: dict[str, BlobRef]
    node_counts: dict[str, int]


@dataclass(frozen=True, slots=True)
class LoadedForecast:
    forecast: Forecast
    digest: str  # The SHA-256 of the submitted bytes.


class InputLoader:
    """The inputs of one grid. Concurrent loads of the same value share one fetch."""

    def __init__(self, catalog: Catalog, blobs: BlobClient, parsers: ParserPool) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._parsers = parsers
        self.load_model = alru_cache(maxsize=2)(self._read_model)
        self.load_forecast = alru_cache(maxsize=2)(self._read_forecast)

    async def validate_table(self, version: ModelVersion, table: bytes, source: str, *, is_priority: bool) -> None:
        """Raise ``InputError`` unless ``table`` is a valid forecast for ``version``."""
        index = (await self.load_model(version)).index
        job = ParseJob(table, source, index, version.manifest.digest, is_priority, returns_forecast=False)
        await self._parsers.parse_table(job)

    def _has_priority(self, grid_name: str) -> bool:
        """Return whether the grid's stored forecasts are parsed ahead of other tables."""
        return False

    async def _read_model(self, version: ModelVersion) -> LoadedModel:
        manifest = await self._catalog.read_model_manifest(version)
        header_data, index_data = await self._blobs.get_many([manifest.header, manifest.index])
        header = decode_header(header_data)
        index = await asyncio.to_thread(build_grid_index, header, decode_value(index_data, tuple[FeederIndex, ...]))
        return LoadedModel(
            version,
            header,
            index,
            {format_feeder_key(feeder): feeder.blob for feeder in manifest.feeders},
            {format_feeder_key(feeder): feeder.node_count for feeder in manifest.feeders},
        )

    async def _read_forecast(self, version: ModelVersion, ref: BlobRef) -> LoadedForecast:
        model, table = await asyncio.gather(self.load_model(version), self._blobs.get(ref))
        is_priority = self._has_priority(model.header.name)
        job = ParseJob(table, "forecast", model.index, version.manifest.digest, is_priority, returns_forecast=True)
        forecast, digest = await asyncio.gather(
            self._parsers.parse_table(job), asyncio.to_thread(compute_forecast_digest, table)
        )
        assert forecast is not None
        return LoadedForecast(forecast, digest)
