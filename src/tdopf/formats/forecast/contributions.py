"""Contributions: the forecast rows that an operator sends for its feeders, and their merge into the region's table."""

from collections.abc import Sequence
from dataclasses import replace
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec import Struct

from tdopf.formats.forecast.intervals import OFFSET_COLUMN, assign_keys, clear_source_fillers, merge_cells
from tdopf.formats.forecast.names import describe_row, resolve_rows
from tdopf.formats.forecast.reader import parse_forecast_table
from tdopf.formats.forecast.rules import VALUE_COLUMNS
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.reader import ColumnKind
from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.grid import GridHeader
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.transmission import TransmissionNetwork

_ROW_GROUP_ROW_COUNT = 1 << 17  # The reader decodes row groups in parallel.
_STAND_IN_CASE = """
function mpc = stand_in
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 1 0 0 0 1 1 0 138 1 1.1 0.9];
mpc.gen = [1 0 0 100 -100 1 100 1 100 0];
mpc.branch = [];
mpc.gencost = [2 0 0 2 1 0];
"""


class FeederRows(Struct, frozen=True):
    feeder: str
    row_count: int
    data: bytes  # An Arrow stream with ``element``, and those columns of a forecast that have values, as floats.


def build_contributor_index(header: GridHeader, feeders: dict[str, FeederIndex]) -> GridIndex:
    """Return the index of a grid that has only ``feeders``, on a stand-in for the transmission network.

    Validating rows against it takes time in proportion to those feeders, and no message can name anything else.
    """
    settings = replace(header.settings, generator_ramp_mw=None, security=None)
    own_header = GridHeader(header.name, settings, _build_stand_in_network(), tuple(feeders), (1,) * len(feeders))
    return build_grid_index(own_header, list(feeders.values()))


@cache
def _build_stand_in_network() -> TransmissionNetwork:
    return parse_matpower(_STAND_IN_CASE, "stand-in")


def split_contribution(data: bytes, index: GridIndex, source: str) -> list[FeederRows]:
    """Return the rows of each feeder, or raise ``InputError`` for those that name no feeder of ``index``."""
    table, problems = parse_forecast_table(data, source).data, ProblemList(source)
    rows, feeder_names = resolve_rows(table, index), index.header.feeder_names

    def describe_owner(row: int) -> str:
        names = ((column[row].as_py() or "").strip() for column in rows.names.columns)
        is_unknown = rows.owner[row] == NOT_FOUND
        reason = "the token permits no such feeder of this grid" if is_unknown else "feeder must be a feeder's name"
        return f"{describe_row(row, *names)}: {reason}"

    problems.add_where((rows.owner == NOT_FOUND) | (rows.owner >= len(feeder_names)), describe_owner)
    if not len(table):
        problems.add("the table has no rows")
    problems.raise_if_any()
    columns = {
        name: table[name].cast(pa.float64()) for name in (OFFSET_COLUMN, *VALUE_COLUMNS) if _has_values(table, name)
    }
    ordered = pa.table({"element": pc.utf8_trim_whitespace(table["element"].cast(pa.string())), **columns})
    ordered = ordered.take(np.argsort(rows.owner, kind="stable"))
    owners, counts = np.unique(rows.owner, return_counts=True)
    return [
        FeederRows(feeder_names[owner], int(count), _encode_rows(ordered.slice(end - count, count)))
        for owner, count, end in zip(owners, counts, counts.cumsum(), strict=True)
    ]


def _has_values(table: pa.Table, name: str) -> bool:
    return name in table.column_names and table[name].null_count < len(table)


def _encode_rows(table: pa.Table) -> bytes:
    table = table.select([name for name in table.column_names if name == "element" or _has_values(table, name)])
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        writer.write_table(table.combine_chunks())
    return sink.getvalue().to_pybytes()


def _decode_rows(contributions: Sequence[FeederRows]) -> pa.Table:
    options = pa.ipc.IpcReadOptions(use_threads=False)
    parts = [pa.ipc.open_stream(each.data, options=options).read_all() for each in contributions]
    table = pa.concat_tables(parts, promote_options="default").combine_chunks()
    owners = np.repeat(np.arange(len(parts), dtype=np.int32), list(map(len, parts)))
    return table.append_column(
        "feeder", pa.DictionaryArray.from_arrays(owners, [each.feeder for each in contributions])
    )


def merge_contributions(
    data: bytes, contributions: Sequence[FeederRows], index: GridIndex, source: str
) -> tuple[bytes, tuple[str, ...]]:
    """Return the forecast ``data`` with ``contributions`` as Parquet, and the warnings about the file ``data``.

    A contributed row replaces, cell by cell, the row that has the same names and offset, as a later interval's row
    does. Any other is appended, unless ``data`` lacks its offset. Every row of ``data`` keeps its number.
    """
    parsed, own = parse_forecast_table(data, source), _decode_rows(contributions)
    region, count = parsed.data, len(parsed.data)
    names = pa.table({name: _join_names(region[name], own[name]) for name in ("feeder", "element")})
    rows = resolve_rows(names, index)
    region_offsets, own_offsets = (np.nan_to_num(_get_values(each, OFFSET_COLUMN)) for each in (region, own))
    positions = _find_positions(assign_keys(rows, index), region_offsets, own_offsets)
    is_kept = np.isin(own_offsets, [0.0, *pc.unique(pa.array(region_offsets)).to_pylist()])
    appended = np.flatnonzero(is_kept & (positions == NOT_FOUND))
    positions[appended] = count + np.arange(len(appended))

    used_names = [name for name in VALUE_COLUMNS if _has_values(region, name) or _has_values(own, name)]
    own_cells = {name: _get_values(own, name) for name in used_names}
    clear_source_fillers(own_cells, rows.target[count:], index)
    if not is_kept.all():
        own_cells, positions = {name: values[is_kept] for name, values in own_cells.items()}, positions[is_kept]
    region_cells = {name: _get_values(region, name) for name in used_names}
    cells = merge_cells(region_cells, own_cells, positions, count + len(appended))

    merged = pa.concat_tables([names.slice(0, count), names.take(count + appended)])
    if region_offsets.any():
        merged = merged.append_column(OFFSET_COLUMN, pa.array(np.append(region_offsets, own_offsets[appended])))
    for name, values in cells.items():
        column = pa.array(values, from_pandas=True)
        is_boolean = VALUE_COLUMNS[name].kind is ColumnKind.BOOLEAN
        merged = merged.append_column(name, column.cast(pa.bool_()) if is_boolean else column)
    sink = pa.BufferOutputStream()
    pq.write_table(
        merged,
        sink,
        _ROW_GROUP_ROW_COUNT,
        use_dictionary=names.column_names,
        write_statistics=False,
        store_schema=False,
    )
    return sink.getvalue().to_pybytes(), parsed.warnings


def _get_values(table: pa.Table, name: str) -> FloatArray:
    return table[name].cast(pa.float64()).to_numpy() if _has_values(table, name) else np.full(len(table), np.nan)


def _join_names(first: pa.ChunkedArray, second: pa.ChunkedArray) -> pa.Array:
    """Return one dictionary array, whose entries the resolution and the Parquet writer each process only once."""
    parts = [
        each if pa.types.is_dictionary(each.type) else each.cast(pa.string()).dictionary_encode()
        for each in (first, second)
    ]
    names_type = pa.dictionary(pa.int32(), pa.string())
    chunks = [chunk.cast(names_type) for part in parts for chunk in part.chunks]
    return pa.chunked_array(chunks, names_type).unify_dictionaries().combine_chunks()


def _find_positions(keys: IntegerArray, region_offsets: FloatArray, own_offsets: FloatArray) -> IntegerArray:
    """Return the region's row with the key and offset of each contributed row. ``keys`` has the region's first."""
    region_keys, own_keys = np.split(keys, [len(region_offsets)])
    positions = np.full(len(own_keys), NOT_FOUND, np.int64)
    for offset in set(pc.unique(pa.array(own_offsets)).to_pylist()) & set(
        pc.unique(pa.array(region_offsets)).to_pylist()
    ):
        region_rows, own_rows = np.flatnonzero(region_offsets == offset), np.flatnonzero(own_offsets == offset)
        row_by_key = np.full(keys.max() + 1, NOT_FOUND, np.int32)
        row_by_key[region_keys[region_rows]] = region_rows
        positions[own_rows] = row_by_key[own_keys[own_rows]]
    return positions
