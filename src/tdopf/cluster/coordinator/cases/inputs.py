"""Loads and caches what a case is solved from: the model's header, the forecast and the master's warm start."""

import asyncio
import logging
from dataclasses import dataclass

from async_lru import alru_cache
from msgspec import Struct

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import CaseKind, CaseRecord, GridRecord, ModelVersion, Publication
from tdopf.cluster.protocol.replication import format_feeder_key
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.formats.codec import decode_value
from tdopf.formats.forecast.initial_state import needs_initial_state
from tdopf.formats.forecast.reader import compute_forecast_digest, parse_forecast
from tdopf.formats.grid.model_blobs import decode_header
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridHeader
from tdopf.results.lifecycle import INITIAL_STATE_SOURCES, derive_initial_state

logger = logging.getLogger(__name__)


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


class WarmState(Struct, frozen=True, tag_field="format", tag="warm-state/1"):
    """What the leader carries from one published forecast to the next case, stored so that its successor can too."""

    master: bytes | None = None
    feeder_costs: dict[str, float] = {}  # By feeder key: CPU time, scaled to be comparable with node counts.


class CaseInputs:
    """The inputs of one grid. Concurrent loads of the same value share one fetch."""

    def __init__(self, catalog: Catalog, blobs: BlobClient) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self.load_model = alru_cache(maxsize=2)(self._read_model)
        self.load_forecast = alru_cache(maxsize=2)(self._read_forecast)
        self.load_warm_state = alru_cache(maxsize=1)(self._read_warm_state)

    async def store_initial_state(self, grid: GridRecord, case: CaseRecord) -> BlobRef | None:
        """Return the generator outputs and device settings that ``case`` moves from, or None if it is free of them."""
        if case.kind is CaseKind.REPLAY:
            return case.initial_state
        settings = (await self.load_model(case.model)).header.settings
        if grid.latest is None or not needs_initial_state(settings):
            return None
        files = {name: await self._catalog.read_result_file(grid.latest.case, name) for name in INITIAL_STATE_SOURCES}
        initial_state = await asyncio.to_thread(derive_initial_state, settings, files)
        return await self._blobs.put(initial_state) if initial_state else None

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
        model, data = await asyncio.gather(self.load_model(version), self._blobs.get(ref))
        forecast, digest = await asyncio.gather(
            asyncio.to_thread(parse_forecast, data, model.index), asyncio.to_thread(compute_forecast_digest, data)
        )
        return LoadedForecast(forecast, digest)

    async def _read_warm_state(self, latest: Publication | None) -> WarmState:
        try:
            return decode_value(await self._blobs.get(latest.warm_state), WarmState) if latest else WarmState()
        except BlobNotFoundError as error:
            logger.warning("the master's warm start is lost", extra={"error": str(error)})
            return WarmState()
