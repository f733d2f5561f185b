"""Reader of forecast tables: from CSV or Parquet bytes to validated overrides per feeder."""

from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa

from tdopf.formats.forecast_names import (
    ResolvedRows,
    check_names,
    load_resolution_kernels,
    resolve_rows,
    split_into_batches,
)
from tdopf.formats.forecast_rules import VALUE_COLUMNS, check_cells, check_element_values, check_restored_elements
from tdopf.formats.problems import ProblemList
from tdopf.formats.table import Column, parse_table, read_file
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.model.element_index import DER_SECTION, DEVICE_SECTION, LIMITS_SECTION, LOAD_SECTION, GridIndex, index_grid
from tdopf.model.forecast import FeederOverrides, Forecast, apply_transmission_overrides, override_values
from tdopf.model.grid import Grid
from tdopf.model.islands import resolve_islands
from tdopf.model.name_hashing import build_name_table, hash_names

_THREAD_COUNT = 8
_COLUMNS = (
    Column("feeder"),
    Column("element", required=True),
    *(Column(name, column.kind) for name, column in VALUE_COLUMNS.items()),
)
# The first and last section of a feeder's targets that each column of FeederOverrides lists.
_FEEDER_SECTIONS = {
    **dict.fromkeys(("scale", "p_mw"), (LOAD_SECTION, DER_SECTION)),
    "q_mvar": (LOAD_SECTION, LOAD_SECTION),
    **dict.fromkeys(("cost_per_mwh", "cost_per_mw2h", "stored_kwh"), (DER_SECTION, DER_SECTION)),
    **dict.fromkeys(("setting", "hold"), (DEVICE_SECTION, DEVICE_SECTION)),
    **dict.fromkeys(("voltage_min_pu", "voltage_max_pu", "ampacity_scale"), (LIMITS_SECTION, LIMITS_SECTION)),
}


def read_forecast(path: Path, grid: Grid) -> Forecast:
    """Read the forecast at ``path`` for a grid that is in memory."""
    return parse_forecast(read_file(path), index_grid(grid), str(path))


def parse_forecast(data: bytes, index: GridIndex, source: str = "forecast") -> Forecast:
    """Validate and resolve CSV or Parquet ``data``; raise ``InputError`` with every problem."""
    header, problems = index.header, ProblemList(source)
    pa.set_cpu_count(_THREAD_COUNT)  # Arrow's default follows OMP_NUM_THREADS, which is 1 in a solver process.
    table = parse_table(data, source, _COLUMNS).data
    used = [name for name in VALUE_COLUMNS if table[name].null_count < len(table)]
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        converted = executor.map(_convert_cells, [table[name] for name in used])
        rows = resolve_rows(table, index, executor)
        cells = dict(zip(used, converted, strict=True))
        check_names(rows, index, problems)
        check_cells({name: column[:-1] for name, column in cells.items()}, rows, index, problems, executor)
        problems.raise_if_any()
        values, selected_rows = _gather_values(cells, rows, index, executor)

    check_element_values(values, selected_rows, rows, index, problems)
    transmission_values = {name: column[index.transmission_start :] for name, column in values.items()}
    network = apply_transmission_overrides(header.transmission, transmission_values)
    if "in_service" in values:
        check_restored_elements(header.transmission, network, problems)
    problems.raise_if_any()
    if "in_service" in values:
        network = resolve_islands(network, source, header.feeder_bus_numbers)
    return Forecast(network, _split_by_feeder(values, index))


def _convert_cells(column: pa.ChunkedArray) -> FloatArray:
    """Return the cells with NaN for null, and one more NaN that the row index ``NOT_FOUND`` selects."""
    cells = np.empty(len(column) + 1)
    cells[-1] = np.nan
    for batch in split_into_batches(len(column)):
        cells[batch] = column[batch].cast(pa.float64()).to_numpy()
    return cells


def _gather_values(
    cells: dict[str, FloatArray], rows: ResolvedRows, index: GridIndex, executor: Executor
) -> tuple[dict[str, FloatArray], dict[str, IndexArray]]:
    """Return each column's value per target, and each column group's row per target."""
    if "cost_per_mwh" in cells:
        zeros = np.where(np.isnan(cells["cost_per_mwh"]), np.nan, 0.0)
        cells = cells | {"cost_per_mw2h": override_values(zeros, cells.get("cost_per_mw2h"))}
    target_count = len(index.element_class)
    has_value: dict[str, BoolArray] = {}
    for name, column in cells.items():
        group = VALUE_COLUMNS[name].group
        has_value[group] = ~np.isnan(column) | has_value.get(group, False)
    values = {name: np.empty(target_count) for name in cells}
    selected_rows = {group: np.empty(target_count, np.int32) for group in has_value}

    def gather_batch(targets: slice) -> None:
        for group, selected in selected_rows.items():
            selected[targets] = rows.select_rows(index, has_value[group], targets)
        for name, column in cells.items():
            column.take(selected_rows[VALUE_COLUMNS[name].group][targets], out=values[name][targets], mode="wrap")

    list(executor.map(gather_batch, split_into_batches(target_count)))
    return values, selected_rows


def _split_by_feeder(values: dict[str, FloatArray], index: GridIndex) -> tuple[FeederOverrides, ...]:
    used = [
        (name, *sections)
        for name, sections in _FEEDER_SECTIONS.items()
        if name in values and not np.isnan(values[name][: index.transmission_start]).all()
    ]
    return tuple(
        FeederOverrides({name: values[name][starts[first] : starts[last + 1]] for name, first, last in used})
        for starts in index.sections.tolist()
    )


def load_forecast_kernels() -> None:
    """Compile every kernel of the forecast reader, or load it from the cache. Starts no threads."""
    hashes = hash_names(np.empty(0, "S1"))
    build_name_table(hashes).find_entries(hashes)
    load_resolution_kernels()
    pa.array([0.0]).to_numpy()  # PyArrow's first conversion imports pandas.
