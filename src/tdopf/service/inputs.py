"""The decoded inputs of cases, cached. Decoding runs in threads, so that it never delays a reader of ``latest``."""

import asyncio
from collections import defaultdict
from dataclasses import replace
from functools import cache

from async_lru import alru_cache

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, ModelVersion
from tdopf.cluster.inputs.contributions import ContributionTables
from tdopf.cluster.inputs.loader import InputLoader, LoadedModel
from tdopf.cluster.inputs.parser_pool import ParserPool
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.forecast.initial_state import apply_initial_state, read_interval_seconds
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.model.forecast import Forecast, OverrideTable
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.results.feeder_case import prepare_feeder


class InputCache:
    def __init__(self, catalog: Catalog, blobs: BlobClient, parsers: ParserPool) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._inputs_by_grid: dict[str, InputLoader] = defaultdict(lambda: InputLoader(catalog, blobs, parsers))
        self.get_contribution_tables = cache(
            lambda grid: ContributionTables(self._inputs_by_grid[grid], catalog, blobs, parsers)
        )
        self._load_feeder_indices = alru_cache(maxsize=256)(self._read_feeder_indices)
        self._load_interval_hours = alru_cache(maxsize=256)(self._read_interval_hours)
        self._load_started_feeders = alru_cache(maxsize=2)(self._apply_initial_state)

    async def load_model(self, grid: str, model: ModelVersion) -> LoadedModel:
        return await self._inputs_by_grid[grid].load_model(model)

    async def find_misreading(self, grid: GridRecord) -> str | None:
        return await self._inputs_by_grid[grid.name].find_misreading(grid.model)

    async def validate_table(self, grid: GridRecord, table: bytes, source: str) -> tuple[str, ...]:
        return await self._inputs_by_grid[grid.name].validate_table(grid.model, table, source)

    async def load_forecast(self, case: CaseRecord) -> Forecast:
        return (
            await self._inputs_by_grid[case.grid].load_forecast(case.model, case.forecast, case.table_version)
        ).forecast

    async def find_feeder_index(self, case: CaseRecord, feeder_name: str) -> int:
        return await self.find_model_feeder(case.grid, case.model, feeder_name)

    async def find_model_feeder(self, grid: str, model: ModelVersion, feeder_name: str) -> int:
        if (index := (await self._load_feeder_indices(model)).get(feeder_name.lower())) is not None:
            return index
        raise NotFoundError(f"model version {model.number} of grid {grid!r} has no feeder {feeder_name!r}")

    async def has_feeder(self, model: ModelVersion, feeder_name: str) -> bool:
        return feeder_name.lower() in await self._load_feeder_indices(model)

    async def load_feeder(self, case: CaseRecord, feeder_index: int) -> tuple[Feeder, FeederConditions]:
        """Return a feeder with the conditions that the forecast of ``case`` gave it."""
        manifest = await self._catalog.read_model_manifest(case.model)
        feeder = decode_feeder(await self._blobs.get(manifest.feeders[feeder_index].blob))
        settings = (await self.load_model(case.grid, case.model)).header.settings
        feeders = (await self.load_forecast(case)).feeders
        if "measured_p_mw" in feeders.columns and case.initial_state:  # The loads then depend on the last setpoints.
            feeders = await self._load_started_feeders(case)
        overrides = replace(feeders[feeder_index], interval_hours=await self._load_interval_hours(case.initial_state))
        prepared = await asyncio.to_thread(prepare_feeder, feeder, overrides, settings)
        return prepared.feeder, prepared.conditions

    async def _apply_initial_state(self, case: CaseRecord) -> OverrideTable:
        assert case.initial_state is not None
        index, state = (await self.load_model(case.grid, case.model)).index, await self._blobs.get(case.initial_state)
        return (await asyncio.to_thread(apply_initial_state, await self.load_forecast(case), index, state)).feeders

    async def _read_interval_hours(self, initial_state: BlobRef | None) -> float:
        return read_interval_seconds(await self._blobs.get(initial_state) if initial_state else None) / 3600

    async def _read_feeder_indices(self, model: ModelVersion) -> dict[str, int]:
        manifest = await self._catalog.read_model_manifest(model)
        return {entry.name: index for index, entry in enumerate(manifest.feeders)}
