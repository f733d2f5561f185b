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
from tdopf.formats.forecast.limit_rows import check_limit_rows, raise_row_problems
from tdopf.formats.forecast.reader import compute_forecast_digest
from tdopf.formats.grid.model_blobs import decode_feeder, decode_header
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.forecast import FeederOverrides, Forecast
from tdopf.model.grid import GridHeader

_FEEDERS_PER_FETCH = 32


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

    async def validate_table(
        self, version: ModelVersion, table: bytes, source: str, *, is_priority: bool
    ) -> tuple[str, ...]:
        """Return the warnings about ``table``, or raise ``InputError`` if it is no valid forecast for ``version``."""
        model = await self.load_model(version)
        job = ParseJob(table, source, model.index, version.manifest.digest, is_priority, returns_forecast=False)
        reply, problems = await self._parsers.parse_table(job), []
        refs, unchecked = list(model.blobs.values()), list(reply.unchecked_overrides.items())

        def check_feeder(data: bytes, overrides: FeederOverrides) -> list[str]:
            return check_limit_rows(decode_feeder(data), overrides, model.header.settings)

        for start in range(0, len(unchecked), _FEEDERS_PER_FETCH):
            batch = unchecked[start : start + _FEEDERS_PER_FETCH]
            blobs = await self._blobs.get_many([refs[feeder] for feeder, _ in batch])
            for data, (_, overrides) in zip(blobs, batch, strict=True):
                problems += await asyncio.to_thread(check_feeder, data, overrides)
        raise_row_problems(source, problems)
        return reply.warnings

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

    async def _read_forecast(self, version: ModelVersion, ref: BlobRef, table_version: int) -> LoadedForecast:
        model, table = await asyncio.gather(self.load_model(version), self._blobs.get(ref))
        is_priority = self._has_priority(model.header.name)
        job = ParseJob(
            table,
            "forecast",
            model.index,
            version.manifest.digest,
            is_priority,
            returns_forecast=True,
            table_version=table_version,
        )
        reply, digest = await asyncio.gather(
            self._parsers.parse_table(job), asyncio.to_thread(compute_forecast_digest, table)
        )
        assert reply.forecast is not None
        return LoadedForecast(reply.forecast, digest)
