"""Computes a result's derived files on first request, and caches them."""

from collections.abc import Awaitable, Callable

from async_lru import alru_cache

from tdopf.cluster.catalog.records import CaseRecord
from tdopf.formats.result.files import LIMITS_FILE
from tdopf.model.grid import GridHeader
from tdopf.model.result_tables import list_solution_files
from tdopf.model.transmission import TransmissionNetwork
from tdopf.results.derived_files import derive_file
from tdopf.service.inputs import InputCache
from tdopf.service.result_reader import ResultReader


class DerivedFileCache:
    def __init__(
        self, inputs: InputCache, results: ResultReader, compute_view: Callable[..., Awaitable[bytes]]
    ) -> None:
        self._inputs = inputs
        self._results = results
        self._compute_view = compute_view
        self.read_file = alru_cache(maxsize=8)(self._derive_file)  # Of a few megabytes.

    async def load_sources(self, case: CaseRecord) -> tuple[GridHeader, TransmissionNetwork, dict[str, bytes]]:
        """Return the header, the network with the forecast applied, and the result's transmission tables."""
        header = (await self._inputs.load_model(case.grid, case.model)).header
        files = {name: await self._results.read_small_file(case, name) for name in list_solution_files(header)}
        return header, (await self._inputs.load_forecast(case)).transmission, files

    async def _derive_file(self, case: CaseRecord, file_name: str) -> bytes:
        header, network, files = await self.load_sources(case)
        files[LIMITS_FILE] = await self._results.read_small_file(case, LIMITS_FILE)
        return await self._compute_view(derive_file, file_name, header, network, files)
