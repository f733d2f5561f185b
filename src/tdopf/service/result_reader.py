"""Reads result files for many clients at once, in bounded memory."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Hashable
from contextlib import ExitStack, asynccontextmanager
from functools import partial

import pyarrow as pa
from async_lru import alru_cache

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.contributions import read_merge_record
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.formats.codec import decode_value
from tdopf.formats.result.contingencies import SECURITY_FILES, ContingencyReport, convert_security_report
from tdopf.formats.result.files import split_table_by_feeder
from tdopf.model.result_tables import BOUNDARIES, DERS, DEVICES, SHEDDING
from tdopf.service.limits import Quota

_SETPOINT_TABLES = (BOUNDARIES, DERS, DEVICES, SHEDDING)


class ResultReader:
    def __init__(self, catalog: Catalog, blobs: BlobClient, download_bytes: Quota) -> None:
        self._catalog = catalog
        self._download_bytes = download_bytes
        self._open_files: dict[Hashable, tuple[asyncio.Task[bytes], ExitStack]] = {}
        self._reference_counts: Counter[Hashable] = Counter()
        self.read_small_file = alru_cache(maxsize=12)(catalog.read_result_file)  # Of a few megabytes.
        # For the tables from which every feeder's controller selects its own rows.
        self.read_feeder_tables = alru_cache(maxsize=8)(self._split_feeder_tables)
        self.read_merge_record = alru_cache(maxsize=8)(partial(read_merge_record, blobs))
        self.read_contribution_statuses = alru_cache(maxsize=8)(self._index_contributions)
        self.read_contingencies = alru_cache(maxsize=4)(self._decode_contingencies)

    async def _index_contributions(self, ref: BlobRef) -> dict[str, str]:
        record = await self.read_merge_record(ref)
        statuses = {each.feeder: "merged" for each in record.merged}
        return statuses | {each.contribution.feeder: "excluded" for each in record.excluded}

    async def _decode_contingencies(self, case: CaseRecord) -> ContingencyReport:
        if case.security:
            names = SECURITY_FILES.values()
            files = await asyncio.gather(*(self._catalog.read_result_file(case, name) for name in names))
            summary = (await self._catalog.read_result_manifest(case)).summary
            return convert_security_report(summary, dict(zip(names, files, strict=True)))
        return decode_value(await self._catalog.read_contingency_report(case), ContingencyReport)

    async def _split_feeder_tables(self, case: CaseRecord) -> dict[str, dict[str, pa.Table]]:
        """Return the rows by table name and by feeder."""
        stored = (await self._catalog.read_result_manifest(case)).files
        names = {table.name: table.file_name for table in _SETPOINT_TABLES if table.file_name in stored}
        files = await asyncio.gather(*(self._catalog.read_result_file(case, name) for name in names.values()))
        return await asyncio.to_thread(dict, zip(names, map(split_table_by_feeder, files), strict=True))

    @asynccontextmanager
    async def open_file(self, case: CaseRecord, file_name: str) -> AsyncIterator[bytes]:
        """``case`` includes the expiry flags, so an expired file shares no download."""
        stored = (await self._catalog.read_result_manifest(case)).files.get(file_name)
        read_file = partial(self._catalog.read_result_file, case, file_name)
        async with self.share_download((case, file_name), stored.size if stored else 0, read_file) as data:
            yield data

    @asynccontextmanager
    async def share_download(
        self, key: Hashable, size: int, read_bytes: Callable[[], Coroutine[None, None, bytes]]
    ) -> AsyncIterator[bytes]:
        """Yield a file's bytes. Concurrent downloads of one ``key`` share one read, one copy and one reservation."""
        if key not in self._open_files:
            reservation = ExitStack()
            reservation.enter_context(self._download_bytes.reserve(size))
            self._open_files[key] = (asyncio.create_task(read_bytes()), reservation)
        read, reservation = self._open_files[key]
        self._reference_counts[key] += 1
        try:
            yield await asyncio.shield(read)
        finally:
            self._reference_counts[key] -= 1
            if not self._reference_counts[key]:
                del self._reference_counts[key], self._open_files[key]
                read.cancel()
                reservation.close()
