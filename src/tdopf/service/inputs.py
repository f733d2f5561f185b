"""The decoded inputs of cases, cached. Decoding runs in threads, so that it never delays a reader of ``latest``."""

from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import cache

from async_lru import alru_cache

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, ModelVersion
from tdopf.cluster.inputs.contributions import ContributionTables
from tdopf.cluster.inputs.loader import InputLoader, LoadedModel
from tdopf.cluster.inputs.parser_pool import ParserPool
from tdopf.cluster.protocol.validation import ContributedChecks
from tdopf.cluster.storage.client import BlobClient
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.model.forecast import Forecast
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.results.feeder_case import FeederCase, prepare_feeder
from tdopf.results.head_measurement import scale_consuming_loads


class InputCache:
    def __init__(self, catalog: Catalog, blobs: BlobClient, parsers: ParserPool) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._inputs_by_grid: dict[str, InputLoader] = defaultdict(lambda: InputLoader(catalog, blobs, parsers))
        self.get_contribution_tables = cache(
            lambda grid: ContributionTables(self._inputs_by_grid[grid], catalog, blobs, parsers)
        )
        self._load_feeder_indices = alru_cache(maxsize=256)(self._read_feeder_indices)
        self.load_forecast = alru_cache(maxsize=2)(self._read_forecast)

    async def load_model(self, grid: str, model: ModelVersion) -> LoadedModel:
        return await self._inputs_by_grid[grid].load_model(model)

    async def find_misreading(self, grid: GridRecord) -> str | None:
        return await self._inputs_by_grid[grid.name].find_misreading(grid.model)

    async def validate_table(
        self, grid: GridRecord, table: bytes, source: str, contributed: ContributedChecks | None = None
    ) -> tuple[str, ...]:
        return await self._inputs_by_grid[grid.name].validate_table(grid.model, table, source, contributed)

    async def _read_forecast(self, case: CaseRecord) -> Forecast:
        return await self._inputs_by_grid[case.grid].load_result_forecast(case)

    async def find_feeder_index(self, case: CaseRecord, feeder_name: str) -> int:
        return await self.find_model_feeder(case.grid, case.model, feeder_name)

    async def find_model_feeder(self, grid: str, model: ModelVersion, feeder_name: str) -> int:
        if (index := (await self._load_feeder_indices(model)).get(feeder_name.lower())) is not None:
            return index
        raise NotFoundError(f"model version {model.number} of grid {grid!r} has no feeder {feeder_name!r}")

    async def has_feeder(self, model: ModelVersion, feeder_name: str) -> bool:
        return feeder_name.lower() in await self._load_feeder_indices(model)

    async def load_feeder(
        self,
        case: CaseRecord,
        feeder_index: int,
        compute_view: Callable[..., Awaitable[FeederCase]],
        load_scale: float | None = None,
    ) -> tuple[Feeder, FeederConditions]:
        """Return a feeder with the conditions that the forecast of ``case`` gave it.

        ``load_scale`` is the result's own: a new estimate could differ from that of the release that solved it.
        """
        manifest = await self._catalog.read_model_manifest(case.model)
        data = await self._blobs.get(manifest.feeders[feeder_index].blob)
        settings = (await self.load_model(case.grid, case.model)).header.settings
        overrides = (await self.load_forecast(case)).feeders[feeder_index]
        columns = {name: values for name, values in overrides.columns.items() if name != "measured_p_mw"}
        unmeasured = replace(overrides, columns=columns)
        prepared = await compute_view(lambda: prepare_feeder(decode_feeder(data), unmeasured, settings))
        return prepared.feeder, scale_consuming_loads(prepared.conditions, load_scale or 1.0)

    async def _read_feeder_indices(self, model: ModelVersion) -> dict[str, int]:
        manifest = await self._catalog.read_model_manifest(model)
        return {entry.name: index for index, entry in enumerate(manifest.feeders)}
