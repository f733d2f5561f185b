"""Access to the files and views of one published result."""

import io
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from itertools import cycle
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from tdopf.api.contingencies import Contingencies, ContingencyTableName
from tdopf.api.errors import InvalidRequestError
from tdopf.api.explanation import BranchFlows, BusPrices, Comparison
from tdopf.api.freshness import Freshness, add_freshness, format_stale_comment, get_freshness, mark_stale_files
from tdopf.api.gateways import GatewayPool, format_path, quote_segment
from tdopf.api.tables import TableRows
from tdopf.api.types import EXPECTED_CASE_HEADER, BindingLimits, FeederInfo, FeederSetpoints, ResultInfo, VoltageProfile
from tdopf.filesystem.export_directory import write_export
from tdopf.model.result_tables import NODES, Origin, list_tables

if TYPE_CHECKING:
    import pandas

T = TypeVar("T")

_CONCURRENT_DOWNLOADS = 4
_CONCURRENT_EXPORTS_PER_GATEWAY = 4
_MAX_CONCURRENT_EXPORTS = 32


def write_marked_export(
    output_directory: Path, kind: str, digest: str, freshness: Freshness | None, files: Mapping[str, bytes]
) -> list[Path]:
    with mark_stale_files(output_directory / f"stale-{kind}.json", freshness):
        return write_export(output_directory, kind, digest, {name: [data] for name, data in files.items()})


class Result:
    """One immutable result. Everything read through it belongs to the same case, or raises ``NotFoundError``.

    If it was requested as ``latest``, it and its views state the staleness at the time of that request.
    """

    def __init__(self, gateways: GatewayPool, info: ResultInfo) -> None:
        self._gateways = gateways.add_headers({EXPECTED_CASE_HEADER: info.case.format_identity()})
        self._format_path = partial(format_path, "grids", info.case.grid, "results", info.case.result_id)
        self.info = info
        self.case = add_freshness(info.case, get_freshness(info))
        self.summary = info.summary
        self.forecast_time = info.case.forecast_time
        self.freshness = get_freshness(info)
        self.stale = self.freshness.stale if self.freshness else None
        self.stale_reason = self.freshness.stale_reason if self.freshness else None

    def read_file(self, file_name: str) -> bytes:
        return self._gateways.get_bytes(self._format_path(file_name))

    def read_table(self, name: str) -> "pandas.DataFrame":
        """Return a whole table, such as "buses". ``info.tables`` lists those of this result."""
        import pandas

        return pandas.read_parquet(io.BytesIO(self.read_file(f"{name}.parquet")))

    def list_rows(self, name: str, *, feeder: str | None = None, limit: int | None = None) -> TableRows:
        """Return the first ``limit`` rows of a table, or of one ``feeder`` in it, with its columns' units."""
        return self._get_view(self._format_path("tables", name), TableRows, query={"feeder": feeder, "limit": limit})

    def download_files(
        self, output_directory: str | PathLike[str], *, report_progress: Callable[[int, int], None] | None = None
    ) -> None:
        """Write every unexpired file, replacing an earlier result in ``output_directory`` once all have arrived."""
        names = [name for name in self.info.file_sizes if name == quote_segment(name)]
        files = {}
        with ThreadPoolExecutor(_CONCURRENT_DOWNLOADS) as executor:
            downloads = executor.map(self.read_file, names)
            from tdopf.formats.result.files import write_result_directory  # PyArrow loads during the downloads.

            for name, data in zip(names, downloads, strict=True):
                files[name] = data
                if report_progress:
                    report_progress(len(files), len(names))
        with mark_stale_files(Path(output_directory, "stale.json"), self.freshness):
            write_result_directory(Path(output_directory), files)

    def list_feeders(self) -> list[FeederInfo]:
        """Return the feeders of the model version that this result was solved on."""
        path = format_path("grids", self.case.grid, "feeders")
        feeders = self._gateways.request_json("GET", path, list[FeederInfo], query={"model": self.case.model_number})
        self._check_exists()
        return feeders

    def get_feeder_setpoints(self, feeder: str) -> FeederSetpoints:
        return self._get_view(self._format_path("feeders", feeder), FeederSetpoints)

    def get_voltage_profile(self, feeder: str) -> VoltageProfile:
        return self._get_view(self._format_path("feeders", feeder, "voltages"), VoltageProfile)

    def list_binding_limits(self, *, feeder: str | None = None, limit: int | None = None) -> BindingLimits:
        """Return the first ``limit`` binding limits: of all, of one ``feeder``, or of transmission if it is ""."""
        query = {"feeder": feeder, "limit": limit}
        return self._get_view(self._format_path("binding-limits"), BindingLimits, query=query)

    def list_branch_flows(self, *, limit: int | None = None) -> BranchFlows:
        """Return the ``limit`` most loaded branches. ``read_table("branches")`` has all of them."""
        return self._get_view(self._format_path("branches"), BranchFlows, query={"limit": limit})

    def list_bus_prices(self, *, limit: int | None = None) -> BusPrices:
        """Return the price components of the ``limit`` most congested buses. ``read_table("prices")`` has all."""
        return self._get_view(self._format_path("prices"), BusPrices, query={"limit": limit})

    def compare_with(self, base: "Result | str | datetime", *, limit: int | None = None) -> Comparison:
        """Return what changed from ``base``, a result of the same grid or its time or study ID, to this result."""
        if isinstance(base, Result):
            if base.case.grid != self.case.grid:
                raise InvalidRequestError(f"base is a result of grid {base.case.grid!r}; expected {self.case.grid!r}")
            comparison = self.compare_with(base.case.result_id, limit=limit)
            base._check_exists()
            return add_freshness(comparison, self.freshness or base.freshness)
        path = self._format_path("comparison", base.isoformat() if isinstance(base, datetime) else base)
        return self._get_view(path, Comparison, query={"limit": limit})

    def export_csv(self, output_directory: str | PathLike[str], tables: Sequence[str] = ()) -> list[Path]:
        """Write NAME.csv for each of ``tables``, by default all but "nodes", replacing another result's tables."""
        stored = [name.removesuffix(".parquet") for name in self.info.file_sizes if name.endswith(".parquet")]
        derived = [table.name for table in list_tables(Origin.DERIVED)]
        tables = tables or [name for name in (*stored, *derived) if name != NODES.name]
        names = [f"{quote_segment(name)}.csv" for name in tables]
        with ThreadPoolExecutor(_CONCURRENT_DOWNLOADS) as executor:
            files = dict(zip(names, executor.map(self.read_file, names), strict=True))
        return self.write_export(output_directory, "csv", files)

    def write_export(self, output_directory: str | PathLike[str], kind: str, files: Mapping[str, bytes]) -> list[Path]:
        """Write ``files`` in place of another result's files of ``kind``; if stale, also ``stale-KIND.json``."""
        return write_marked_export(Path(output_directory), kind, self.summary.digest, self.freshness, files)

    def get_contingencies(self, *, limit: int | None = None, wait: float = 0.0) -> Contingencies:
        """Return the N-1 screening, after waiting up to ``wait`` seconds for a pending one."""
        path, query = self._format_path("contingencies"), {"limit": limit}
        return self._get_view(path, Contingencies, query=query, wait_seconds=wait)

    def read_contingency_file(self, name: ContingencyTableName) -> bytes:
        return self._gateways.get_bytes(self._format_path("contingencies", f"{name}.parquet"))

    def read_contingency_table(self, name: ContingencyTableName) -> "pandas.DataFrame":
        import pandas

        return pandas.read_parquet(io.BytesIO(self.read_contingency_file(name)))

    def export_matpower(self) -> str:
        """Return the solved transmission case, with the feeders' draws added to the bus loads."""
        return self._decode_script("%", self._gateways.get_bytes(self._format_path("matpower")))

    def export_opendss(self, feeder: str) -> str:
        """Return a script that reproduces the result when OpenDSS runs it after the feeder's own model.

        Write it with ``errors="surrogateescape"``, so that the names of a Windows-1252 model keep their bytes.
        """
        return self._decode_script("!", self._gateways.get_bytes(self._format_path("feeders", feeder, "opendss")))

    def export_opendss_scripts(self, feeders: Sequence[str]) -> Iterator[str]:
        """Yield ``export_opendss`` of each feeder, in order. All gateways share the work."""
        pools = self._gateways.split_by_gateway()
        paths = [self._format_path("feeders", feeder, "opendss") for feeder in feeders]
        executor = ThreadPoolExecutor(min(_CONCURRENT_EXPORTS_PER_GATEWAY * len(pools), _MAX_CONCURRENT_EXPORTS))
        try:
            for data in executor.map(GatewayPool.get_bytes, cycle(pools), paths):
                yield self._decode_script("!", data)
        finally:
            executor.shutdown(cancel_futures=True)

    def _get_view(self, path: str, view_type: type[T], **options: Any) -> T:
        return add_freshness(self._gateways.request_json("GET", path, view_type, **options), self.freshness)

    def _decode_script(self, comment_prefix: str, data: bytes) -> str:
        return format_stale_comment(comment_prefix, self.freshness) + data.decode(errors="surrogateescape")

    def _check_exists(self) -> None:
        """Raise ``NotFoundError``, or confirm that what was read under the grid's name so far was this grid's."""
        self._gateways.get_bytes(format_path("grids", self.case.grid, "forecasts", self.case.case_id))
