"""Validates operators' rows, and merges them into a forecast. See journal/decisions/contributions.md."""

import asyncio
import re
from collections.abc import Collection, Iterable
from contextlib import suppress
from itertools import accumulate

from async_lru import alru_cache
from msgspec.structs import replace

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.contributions import MergeRecord
from tdopf.cluster.catalog.records import Contribution, ModelVersion
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.inputs.parser_pool import ParseJob, ParserPool
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.storage.replica_group import CONCURRENT_TRANSFERS
from tdopf.cluster.transport.tasks import map_concurrently
from tdopf.formats.codec import decode_value
from tdopf.formats.forecast.contributions import MAX_LIMIT_ROW_COUNT, FeederRows, build_contributor_index
from tdopf.model.element_index import FeederIndex, GridIndex

_FEEDER_MENTION = re.compile(r"\bfeeder ")
_NAME_END = re.compile(r"[\s:,;)]|\Z")
_MAX_NAME_LENGTH = 300
_READ_TIMEOUT_SECONDS = 5.0
_MAX_PREFETCHED_BYTES = 256 << 20
_UNREADABLE_REASON = "the storage nodes did not return these rows in time"
_OVERSIZED_REASON = (
    f"the contributed rows for buses and branches exceed {MAX_LIMIT_ROW_COUNT} over all intervals, and this feeder has "
    "among the most"
)
_IGNORED_REASON = "the forecast has no offset_minutes of these rows"


def find_named_feeders(texts: Iterable[str], feeder_names: Collection[str]) -> set[str]:
    """Return those of all ``feeder_names`` that the problems of a table mention, with or without quotes."""
    names, found = {spelling: name for name in feeder_names for spelling in (name, repr(name))}, set()
    for text in map(str.lower, texts):
        for mention in _FEEDER_MENTION.finditer(text):
            rest = text[mention.end() : mention.end() + _MAX_NAME_LENGTH]
            matches = [names[rest[: end.start()]] for end in _NAME_END.finditer(rest) if rest[: end.start()] in names]
            found.update(matches[-1:])
    return found


class ContributionTables:
    """The contributions to one grid."""

    def __init__(self, loader: InputLoader, catalog: Catalog, blobs: BlobClient, parsers: ParserPool) -> None:
        self._loader = loader
        self._catalog = catalog
        self._blobs = blobs
        self._parsers = parsers
        self._load_feeder_indexes = alru_cache(maxsize=1)(self._read_feeder_indexes)
        self._prefetched_rows: dict[BlobRef, bytes] = {}
        self._load_index = alru_cache(maxsize=8)(self._build_index)

    async def validate_table(
        self, version: ModelVersion, feeders: frozenset[str], table: bytes, source: str
    ) -> tuple[list[FeederRows], tuple[str, ...]]:
        """Return each feeder's rows and the warnings. ``table`` may name ``feeders``; if that is empty, any feeder."""
        model, (index, positions) = await self._loader.load_model(version), await self._load_index(version, feeders)
        key = "\n".join([version.manifest.digest, *sorted(feeders)])
        reply = await self._parsers.parse_table(
            ParseJob(table, source, index, key, returns_forecast=False, is_contribution=True)
        )
        checks = {positions[own_index]: each for own_index, each in reply.limit_checks.items()}
        await self._loader.check_limit_rows(model, checks, source)
        return reply.feeder_rows, reply.warnings

    async def merge_table(
        self, version: ModelVersion, table: bytes, source: str, record: MergeRecord
    ) -> tuple[bytes, dict[str, frozenset[bytes]], MergeRecord]:
        """Return ``table`` with the rows of ``record.merged``, ``ContributedChecks.passed_keys``, and its record."""
        model, rows = await asyncio.gather(self._loader.load_model(version), self._read_rows(record.merged))
        record = record.exclude_feeders(
            {each.feeder: _UNREADABLE_REASON for each in record.merged if each.feeder not in rows}
        )
        if not record.merged:
            return table, {}, record
        contributions = [rows[each.feeder] for each in record.merged]
        job = ParseJob(table, source, model.index, version.manifest.digest, False, contributions=contributions)
        merged = (await self._parsers.parse_table(job)).merged
        assert merged
        counts = merged.ignored_row_counts
        record = replace(record, ignored_row_counts=counts, device_feeders=merged.device_feeders).exclude_feeders(
            {each.feeder: _IGNORED_REASON for each in record.merged if counts.get(each.feeder) == each.row_count}
        )
        record = record.exclude_feeders(dict.fromkeys(merged.oversized_feeders, _OVERSIZED_REASON))
        passed_keys = {
            each.feeder: merged.check_keys[each.feeder] if each.model_number == version.number else frozenset()
            for each in record.merged
        }
        return merged.table, passed_keys, record

    async def prefetch_rows(self, contributions: Collection[Contribution]) -> None:
        """Keep the rows of ``contributions`` in memory, the newest first, in place of all others."""
        refs = [each.rows for each in sorted(contributions, key=lambda each: -each.received_at)]
        sizes = accumulate(ref.size for ref in refs)
        kept = {ref for ref, size in zip(refs, sizes, strict=True) if size <= _MAX_PREFETCHED_BYTES}
        self._prefetched_rows = await self._read_blobs(kept)

    async def _read_rows(self, contributions: Collection[Contribution]) -> dict[str, FeederRows]:
        """Return those that can be read, by feeder."""
        refs = {each.rows for each in contributions}
        if missing := refs - (blobs := await self._read_blobs(refs)).keys():
            await self._blobs.check_writable()  # A node that is cut off leaves the forecast to another.
            blobs |= await self._read_blobs(missing)
        readable = (each for each in contributions if each.rows in blobs)
        return {each.feeder: FeederRows(each.feeder, each.row_count, blobs[each.rows]) for each in readable}

    async def _read_blobs(self, refs: set[BlobRef]) -> dict[BlobRef, bytes]:
        blobs = {ref: self._prefetched_rows[ref] for ref in refs if ref in self._prefetched_rows}

        async def read_blob(ref: BlobRef) -> None:
            with suppress(StorageError):
                blobs[ref] = await self._blobs.get(ref)

        with suppress(TimeoutError):
            async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                await map_concurrently(read_blob, refs - blobs.keys(), CONCURRENT_TRANSFERS)
        return blobs

    async def _read_feeder_indexes(self, version: ModelVersion) -> dict[str, tuple[int, FeederIndex]]:
        manifest = await self._catalog.read_model_manifest(version)
        indexes = await asyncio.to_thread(decode_value, await self._blobs.get(manifest.index), tuple[FeederIndex, ...])
        return {entry.name: pair for entry, pair in zip(manifest.feeders, enumerate(indexes), strict=True)}

    async def _build_index(self, version: ModelVersion, feeders: frozenset[str]) -> tuple[GridIndex, list[int]]:
        """Return the index of ``feeders``, and the position of each of its feeders in the grid."""
        header, indexes = (await self._loader.load_model(version)).header, await self._load_feeder_indexes(version)
        names = sorted(feeders & indexes.keys() if feeders else indexes)
        index = await asyncio.to_thread(build_contributor_index, header, {name: indexes[name][1] for name in names})
        return index, [indexes[name][0] for name in names]
