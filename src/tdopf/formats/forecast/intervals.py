"""Splits a forecast table by ``offset_minutes`` into one table per interval, each with the rows that it inherits."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tdopf.formats.forecast.names import SOURCE_ROW_COLUMN, ResolvedRows, describe_row, resolve_rows
from tdopf.formats.forecast.rules import VALUE_COLUMNS
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, IntegerArray
from tdopf.model.element_index import WHOLE_CLASS, ElementClass, GridIndex
from tdopf.model.identifiers import normalize_name
from tdopf.model.name_hashing import NOT_FOUND

OFFSET_COLUMN = "offset_minutes"
MAX_OFFSET_MINUTES = 240
MAX_ADVISORY_INTERVAL_COUNT = 96

_BINDING_COLUMNS = ("measured_p_mw", "measured_voltage_pu", "stored_kwh")
_SOURCES = (ElementClass.PVSYSTEM, ElementClass.GENERATOR, ElementClass.STORAGE, ElementClass.GEN)
# A value replaces all inherited ones of its column group, except that each of these keeps the other.
_INDEPENDENT_COLUMNS = {"p_mw", "q_mvar"}


def read_offsets(table: pa.Table, source: str) -> FloatArray | None:
    """Return each row's offset, or None if all rows are of the binding interval. Raise ``InputError`` by row."""
    if OFFSET_COLUMN not in table.column_names or table[OFFSET_COLUMN].null_count == len(table):
        return None
    offsets, problems = table[OFFSET_COLUMN].fill_null(0.0).to_numpy(), ProblemList(source)

    def describe_offset(row: int) -> str:
        names = ((table[name][row].as_py() or "").strip() for name in ("feeder", "element"))
        return f"{describe_row(row, *names)}: {OFFSET_COLUMN} is {offsets[row]:g}; expected 0 to {MAX_OFFSET_MINUTES}"

    problems.add_where(~((offsets >= 0) & (offsets <= MAX_OFFSET_MINUTES)), describe_offset)
    problems.raise_if_any()
    if (count := len(list_advisory_offsets(offsets))) > MAX_ADVISORY_INTERVAL_COUNT:
        problems.add(f"{OFFSET_COLUMN} has {count} values above 0; expected at most {MAX_ADVISORY_INTERVAL_COUNT}")
    problems.raise_if_any()
    return offsets if count else None


def list_advisory_offsets(offsets: FloatArray) -> list[float]:
    return sorted(offset for offset in pc.unique(pa.array(offsets)).to_pylist() if offset > 0)


def select_binding_rows(table: pa.Table, offsets: FloatArray) -> pa.Table:
    rows = np.flatnonzero(offsets == 0)
    return table.filter(offsets == 0).append_column(SOURCE_ROW_COLUMN, pa.array(rows))


def describe_ignored_values(table: pa.Table, offsets: FloatArray, source: str) -> list[str]:
    """Return a warning for each column that only the binding interval takes, if an advisory row has it."""
    return [
        f"{source}: {name} applies only to the binding interval, and is ignored in {len(rows)} rows with an "
        f"{OFFSET_COLUMN}, the first being data row {rows[0] + 1}"
        for name in _list_used_columns(table)
        if name in _BINDING_COLUMNS and len(rows := np.flatnonzero(table[name].is_valid().to_numpy() & (offsets > 0)))
    ]


def iterate_advisory_tables(table: pa.Table, offsets: FloatArray, index: GridIndex) -> Iterator[tuple[float, pa.Table]]:
    """Yield each advisory interval's offset and table, in order.

    A row replaces, cell by cell, the inherited one that has the same names. Its ``SOURCE_ROW_COLUMN`` is that of the
    last row that contributed to it.
    """
    rows = resolve_rows(table, index)
    keys = assign_keys(rows, index)
    positions = np.full(keys.max() + 1, NOT_FOUND, np.int64)  # By key: the index into source_rows and cells.
    source_rows, names = np.empty(0, np.int64), rows.names.combine_chunks()
    values_table = table.select(_list_used_columns(table))
    cells = {name: np.empty(0) for name in values_table.column_names if name not in _BINDING_COLUMNS}
    for offset in [0.0, *list_advisory_offsets(offsets)]:
        own_rows = np.flatnonzero(is_own := offsets == offset)
        own_table = values_table.filter(is_own)
        columns = {name: own_table[name].cast(pa.float64()).to_numpy() for name in own_table.column_names}
        is_kept = _remove_binding_values(columns, len(own_rows))
        clear_source_fillers(columns, rows.target[own_rows], index)
        own_rows = own_rows[is_kept]
        own_positions, row_count = _assign_positions(positions, keys[own_rows], len(source_rows))
        source_rows = np.pad(source_rows, (0, row_count - len(source_rows)))
        source_rows[own_positions] = own_rows
        own_cells = {name: values[is_kept] for name, values in columns.items()}
        cells = merge_cells(cells, own_cells, own_positions, row_count)
        if offset:
            merged = names.take(source_rows).append_column(SOURCE_ROW_COLUMN, pa.array(source_rows))
            for name, values in cells.items():
                merged = merged.append_column(name, pa.array(values, from_pandas=True))
            yield offset, merged


def clear_source_fillers(columns: dict[str, FloatArray], targets: IndexArray, index: GridIndex) -> None:
    """Empty each source's ``q_mvar`` of 0, which only fills its cell."""
    if "q_mvar" in columns and (columns["q_mvar"] == 0).any():
        is_source = np.isin(index.target_kind[targets] % WHOLE_CLASS, _SOURCES) & (targets != NOT_FOUND)
        columns["q_mvar"] = np.where(is_source & (columns["q_mvar"] == 0), np.nan, columns["q_mvar"])


def _list_used_columns(table: pa.Table) -> list[str]:
    return [name for name in VALUE_COLUMNS if name in table.column_names and table[name].null_count < len(table)]


def _remove_binding_values(columns: dict[str, FloatArray], row_count: int) -> BoolArray:
    """Remove ``_BINDING_COLUMNS``. Return which rows remain: all but those that had values only in them."""
    is_kept = np.ones(row_count, np.bool_)
    for name in columns.keys() & _BINDING_COLUMNS:
        is_kept &= np.isnan(columns.pop(name))
    for values in () if is_kept.all() else columns.values():
        is_kept |= ~np.isnan(values)
    return is_kept


def assign_keys(rows: ResolvedRows, index: GridIndex) -> IntegerArray:
    """Return one number per row, which is equal for the rows that name the same element under the same feeder."""
    target_count = len(index.target_kind)
    keys = rows.target + target_count * (rows.owner == len(index.header.feeder_names) + 1)
    unindexed = np.flatnonzero(rows.target == NOT_FOUND)
    elements = rows.names["element"].take(unindexed).cast(pa.string()).fill_null("").combine_chunks()
    encoded = elements.dictionary_encode()
    spellings = [normalize_name(name) for name in encoded.dictionary.to_pylist()]
    codes = np.unique(np.array(spellings, object), return_inverse=True)[1][encoded.indices.to_numpy()]
    pairs = rows.owner[unindexed].astype(np.int64) * len(spellings) + codes
    keys[unindexed] = 2 * target_count + np.unique(pairs, return_inverse=True)[1]
    return keys


def _assign_positions(positions: IntegerArray, keys: IntegerArray, row_count: int) -> tuple[IntegerArray, int]:
    """Return the index of each of one interval's rows in the merged table, and that table's new ``row_count``.

    A row that repeats a key of its own interval is appended, so that the reader reports the duplicate.
    """
    own_positions, indices = positions[keys], np.arange(len(keys))
    positions[keys[::-1]] = indices[::-1]
    is_first = positions[keys] == indices
    is_appended = (own_positions == NOT_FOUND) | ~is_first
    appended_count = np.count_nonzero(is_appended)
    own_positions[is_appended] = row_count + np.arange(appended_count)
    positions[keys[is_first]] = own_positions[is_first]
    return own_positions, row_count + int(appended_count)


def merge_cells(
    inherited: dict[str, FloatArray], own: dict[str, FloatArray], positions: IntegerArray, row_count: int
) -> dict[str, FloatArray]:
    is_given = {name: ~np.isnan(values) for name, values in own.items()}
    is_empty = ~np.logical_or.reduce(list(is_given.values()), initial=False)  # The reader must still refuse it.
    merged = {}
    for name, values in inherited.items():
        is_replaced = is_empty | is_given[name]
        for other, flags in is_given.items():
            if VALUE_COLUMNS[other].group == VALUE_COLUMNS[name].group and {name, other} != _INDEPENDENT_COLUMNS:
                is_replaced |= flags
        merged[name] = np.pad(values, (0, row_count - len(values)), constant_values=np.nan)
        merged[name][positions[is_replaced]] = own[name][is_replaced]
    return merged
