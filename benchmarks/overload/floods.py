"""Clients that exceed one limit of every gateway tenfold."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.overload.clients import HttpClient, RepeatingClient, RepeatingReader
from tdopf.formats.grid.bundle import pack_grid_bundle
from tdopf.service.limits import GatewaySettings
from testbed.service import encode_forecast

OVERLOAD_FACTOR = 10

_CONNECTION_COUNT = 200  # For each gateway, where the limit is a rate.
_RETRY_SECONDS = 1.0  # Where the limit is a count: the value of Retry-After.
_LARGE_TABLE_BYTES = 256 << 20
_EXPANDING_TABLE_COUNT = 4


@dataclass(frozen=True)
class Floods:
    """Each public method returns the clients of one gateway, and the kind of token that they use."""

    gateway_url: str
    settings: GatewaySettings
    priority_grid: str
    small_grids: list[Path]  # Directories, named after their grids.
    work_directory: Path

    def create_readers(self) -> tuple[Sequence[HttpClient], str]:
        interval_seconds = _CONNECTION_COUNT / (OVERLOAD_FACTOR * self.settings.reads_per_second)
        client = RepeatingReader(self._format_url(self.priority_grid, "/latest"), interval_seconds)
        return [client] * _CONNECTION_COUNT, "read"

    def create_writers(self) -> tuple[Sequence[HttpClient], str]:
        interval_seconds = _CONNECTION_COUNT / (OVERLOAD_FACTOR * self.settings.writes_per_second)
        table_path = self.work_directory / "small.csv"
        table_path.write_bytes(encode_forecast(0.9))
        urls = [self._format_url(grid.name, "/forecasts/{now}") for grid in self._repeat_grids(_CONNECTION_COUNT)]
        return [RepeatingClient("PUT", [url], interval_seconds, [table_path]) for url in urls], "submit"

    def create_long_polls(self) -> tuple[Sequence[HttpClient], str]:
        url = self._format_url(self.priority_grid, "/latest?wait=90")
        client = RepeatingReader(url, _RETRY_SECONDS, "If-None-Match: *\r\n")
        return [client] * (OVERLOAD_FACTOR * self.settings.max_long_polls), "read"

    def create_imports(self) -> tuple[Sequence[HttpClient], str]:
        grids = self._repeat_grids(OVERLOAD_FACTOR * self.settings.max_concurrent_imports)
        clients = [
            RepeatingClient("PUT", [self._format_url(grid.name)], _RETRY_SECONDS, _pack_two_bundles(grid))
            for grid in grids
        ]
        return clients, "admin"

    def create_large_tables(self) -> tuple[Sequence[HttpClient], str]:
        table_path = self.work_directory / "large.csv"
        table_path.write_bytes(b"1,2,3,4\n" * (_LARGE_TABLE_BYTES // 8))
        return self._create_studies(
            table_path, OVERLOAD_FACTOR * self.settings.max_buffered_bytes // _LARGE_TABLE_BYTES
        )

    def create_expanding_tables(self) -> tuple[Sequence[HttpClient], str]:
        table_path = self.work_directory / "expanding.parquet"
        table = pa.table({"element": pa.repeat("bus.1", 1_000_000), "scale": pa.repeat(1.0, 1_000_000)})
        pq.write_table(pa.concat_tables([table] * 49), table_path)
        return self._create_studies(table_path, OVERLOAD_FACTOR * _EXPANDING_TABLE_COUNT)

    def _create_studies(self, table_path: Path, client_count: int) -> tuple[Sequence[HttpClient], str]:
        url = self._format_url(self.small_grids[0].name, "/studies")
        return [RepeatingClient("POST", [url], _RETRY_SECONDS, [table_path])] * client_count, "submit"

    def _repeat_grids(self, count: int) -> list[Path]:
        return list(itertools.islice(itertools.cycle(self.small_grids), count))

    def _format_url(self, grid: str, path: str = "") -> str:
        return f"{self.gateway_url}/v1/grids/{grid}{path}"


FLOODS = {
    "reads_per_second": Floods.create_readers,
    "writes_per_second": Floods.create_writers,
    "max_long_polls": Floods.create_long_polls,
    "max_concurrent_imports": Floods.create_imports,
    "max_buffered_bytes": Floods.create_large_tables,
    "expanding_tables": Floods.create_expanding_tables,
}


def _pack_two_bundles(grid_directory: Path) -> list[Path]:
    """Return bundles that differ in a comment, since a gateway does not import the same bundle twice in a row."""
    paths = [grid_directory.with_suffix(f".{index}.tar.zst") for index in range(2)]
    for path in paths:
        with (grid_directory / "grid.toml").open("a") as file:
            file.write("#\n")
        pack_grid_bundle(grid_directory, path)
    return paths
