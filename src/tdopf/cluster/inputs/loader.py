"""Fetches, decodes and caches a grid's model versions and forecasts."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

from async_lru import alru_cache

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import CaseRecord, ModelVersion
from tdopf.cluster.inputs.limit_checker import LimitChecker
from tdopf.cluster.inputs.parser_pool import ParseJob, ParserPool
from tdopf.cluster.protocol.replication import format_feeder_key
from tdopf.cluster.protocol.validation import ContributedChecks
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef, compute_blob_ref
from tdopf.formats.codec import decode_value
from tdopf.formats.forecast.limit_rows import LimitChecks, list_limit_checks
from tdopf.formats.forecast.reader import compute_forecast_digest
from tdopf.formats.forecast.versions import TABLE_VERSION
from tdopf.formats.grid.misread_models import describe_misreading, list_offset_tap_feeders, moves_tap_between_positions
from tdopf.formats.grid.model_blobs import decode_feeder, decode_header
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast
from tdopf.model.grid import Feeder, GridHeader
from tdopf.results.case_forecast import resolve_result_forecast

_FEEDERS_PER_FETCH = 32
_STORED_SOURCE = "forecast"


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
    source: str  # What the forecast's warnings call the table.


class InputLoader:
    """The inputs of one grid. Concurrent loads of the same value share one fetch."""

    def __init__(self, catalog: Catalog, blobs: BlobClient, parsers: ParserPool) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._parsers = parsers
        self.load_model = alru_cache(maxsize=2)(self._read_model)
        self.load_forecast = alru_cache(maxsize=2)(self._read_forecast)
        self.find_misreading = alru_cache(maxsize=2)(self._find_misreading)
        self._submissions: dict[tuple[ModelVersion, BlobRef, int], asyncio.Future[LoadedForecast]] = {}
        self._limit_checker = LimitChecker(blobs)

    async def validate_table(
        self, version: ModelVersion, table: bytes, source: str, contributed: ContributedChecks | None = None
    ) -> tuple[str, ...]:
        """Return the warnings about ``table``, or raise ``InputError`` if it is no valid forecast for ``version``."""
        model = await self.load_model(version)
        job = ParseJob(
            table,
            source,
            model.index,
            version.manifest.digest,
            returns_forecast=False,
            stored_version=self._catalog.get_table_version(),
        )
        reply = await self._parsers.parse_table(job)
        await self.check_limit_rows(model, reply.limit_checks, source, contributed)
        return reply.warnings

    async def validate_submission(
        self, version: ModelVersion, table: bytes, source: str, contributed: ContributedChecks | None = None
    ) -> tuple[str, ...]:
        """Like ``validate_table``, and keep the newest forecast, so that ``load_forecast`` does not parse it again."""
        model, ref = await asyncio.gather(self.load_model(version), asyncio.to_thread(compute_blob_ref, table))
        parsing = asyncio.ensure_future(self._parse_forecast(model, table, source, TABLE_VERSION))
        self._submissions = {(version, ref, TABLE_VERSION): parsing}
        forecast = (await asyncio.shield(parsing)).forecast
        await self.check_limit_rows(model, await asyncio.to_thread(list_limit_checks, forecast), source, contributed)
        return forecast.warnings

    async def load_result_forecast(self, case: CaseRecord) -> Forecast:
        """Return the conditions under which the result of ``case`` applies."""
        index = (await self.load_model(case.model)).index
        forecast = (await self.load_forecast(case.model, case.forecast, case.table_version)).forecast
        initial_state = await self._blobs.get(case.initial_state) if case.initial_state else None
        return await asyncio.to_thread(resolve_result_forecast, index, forecast, initial_state)

    async def validate_stored_table(self, version: ModelVersion, ref: BlobRef, table_version: int) -> None:
        """Like ``validate_table``, with the parse that ``load_forecast`` makes."""
        forecast = (await self.load_forecast(version, ref, table_version)).forecast
        checks = await asyncio.to_thread(list_limit_checks, forecast)
        await self.check_limit_rows(await self.load_model(version), checks, _STORED_SOURCE)

    async def check_limit_rows(
        self,
        model: LoadedModel,
        checks: dict[int, LimitChecks],
        source: str,
        contributed: ContributedChecks | None = None,
    ) -> None:
        await self._limit_checker.run_checks(model.header, list(model.blobs.values()), checks, source, contributed)

    async def _iterate_feeders(self, refs: Sequence[BlobRef]) -> AsyncIterator[Feeder]:
        for start in range(0, len(refs), _FEEDERS_PER_FETCH):
            for data in await self._blobs.get_many(list(refs[start : start + _FEEDERS_PER_FETCH])):
                yield await asyncio.to_thread(decode_feeder, data)

    async def _find_misreading(self, version: ModelVersion) -> str | None:
        model = await self.load_model(version)
        refs, indices = list(model.blobs.values()), list_offset_tap_feeders(version.blob_format_version, model.index)
        async for feeder in self._iterate_feeders([refs[index] for index in indices]):
            if moves_tap_between_positions(feeder):
                return describe_misreading(version.blob_format_version, model.index, has_misread_tap=True)
        return describe_misreading(version.blob_format_version, model.index)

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
        if parsing := self._submissions.pop((version, ref, table_version), None):
            with suppress(InputError):  # A gateway has accepted the table, so the fault was that of the parser process.
                return _remove_source(await parsing)
        model, table = await asyncio.gather(self.load_model(version), self._blobs.get(ref))
        return await self._parse_forecast(model, table, _STORED_SOURCE, table_version)

    async def _parse_forecast(self, model: LoadedModel, table: bytes, source: str, version: int) -> LoadedForecast:
        key = model.version.manifest.digest
        job = ParseJob(table, source, model.index, key, returns_forecast=True, table_version=version)
        reply, digest = await asyncio.gather(
            self._parsers.parse_table(job), asyncio.to_thread(compute_forecast_digest, table)
        )
        assert reply.forecast is not None
        return LoadedForecast(reply.forecast, digest, source)


def _remove_source(loaded: LoadedForecast) -> LoadedForecast:
    """Return the forecast as a stored table gives it, whose warnings do not have the submitted file's name."""
    prefix = f"{loaded.source}: "
    warnings = tuple(
        f"{_STORED_SOURCE}: {text.removeprefix(prefix)}" if text.startswith(prefix) else text
        for text in loaded.forecast.warnings
    )
    return LoadedForecast(replace(loaded.forecast, warnings=warnings), loaded.digest, _STORED_SOURCE)
