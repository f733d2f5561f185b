"""Computes a result's derived files on first request, and caches them."""

import asyncio
from concurrent.futures import Executor

from async_lru import alru_cache

from tdopf.cluster.catalog.records import CaseRecord
from tdopf.formats.result.files import LIMITS_FILE
from tdopf.model.grid import GridHeader
from tdopf.model.result_tables import list_solution_files
from tdopf.model.transmission import TransmissionNetwork
from tdopf.results.derived_files import derive_file
from tdopf.service.inputs import InputCache
from tdopf.service.limits import TokenQueues
from tdopf.service.result_reader import ResultReader


class DerivedFileCache:
    def __init__(
        self, inputs: InputCache, results: ResultReader, view_queues: TokenQueues, view_executor: Executor
    ) -> None:
        self._inputs = inputs
        self._results = results
        self._view_queues = view_queues
        self._view_executor = view_executor
        self._read_cached_file = alru_cache(maxsize=8)(self._derive_file)  # Of a few megabytes.

    async def read_file(self, case: CaseRecord, file_name: str) -> bytes:
        """Only a request that starts a computation takes a turn of its token. Others share that computation."""
        if self._read_cached_file.cache_contains(case, file_name):
            return await self._read_cached_file(case, file_name)
        async with self._view_queues.take_turn():
            return await self._read_cached_file(case, file_name)

    async def load_sources(self, case: CaseRecord) -> tuple[GridHeader, TransmissionNetwork, dict[str, bytes]]:
        """Return the header, the network with the forecast applied, and the result's transmission tables."""
        header = (await self._inputs.load_model(case.grid, case.model)).header
        files = {name: await self._results.read_small_file(case, name) for name in list_solution_files(header)}
        return header, (await self._inputs.load_forecast(case)).transmission, files

    async def _derive_file(self, case: CaseRecord, file_name: str) -> bytes:
        header, network, files = await self.load_sources(case)
        files[LIMITS_FILE] = await self._results.read_small_file(case, LIMITS_FILE)
        return await asyncio.get_running_loop().run_in_executor(
            self._view_executor, derive_file, file_name, header, network, files
        )
