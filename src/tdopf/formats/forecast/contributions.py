"""Contributions: the forecast rows that an operator sends for its feeders, and their merge into the region's table."""

from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec import Struct, structs

from tdopf.formats.forecast.intervals import (
    OFFSET_COLUMN,
    assign_keys,
    clear_source_fillers,
    list_advisory_offsets,
    merge_cells,
)
from tdopf.formats.forecast.limit_rows import CHECK_KEY_BYTES
from tdopf.formats.forecast.names import describe_row, resolve_rows
from tdopf.formats.forecast.reader import parse_forecast_table
from tdopf.formats.forecast.rules import VALUE_COLUMNS
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.reader import WARNINGS_KEY, ColumnKind
from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.element_index import FeederIndex, GridIndex, build_grid_index
from tdopf.model.grid import GridHeader
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.transmission import TransmissionNetwork

# Of contributed rows for buses and branches, each counted in every interval that it applies to. They take seconds.
MAX_LIMIT_ROW_COUNT = 500_000

_THREAD_COUNT = 4
_ROW_GROUP_ROW_COUNT = 1 << 17  # The reader decodes row groups in parallel.
_CHUNK_ROW_COUNT = 1 << 14
# These can leave a device at a position that the region's own limits do not permit.
_DEVICE_COLUMNS = ("voltage_max_pu", "voltage_min_pu", "voltage_margin_pu", "setting", "ampacity_scale", "rating_scale")
_CHECK_KEYS = b"check_keys"  # In the metadata of ``FeederRows.data``.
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


class MergedRows(Struct, frozen=True):
    table: bytes
    ignored_row_counts: dict[str, int]  # By feeder: its rows with an offset that the region's table lacks, if any.
    oversized_feeders: tuple[str, ...]  # The table lacks their rows, to stay within ``MAX_LIMIT_ROW_COUNT``.
    check_keys: dict[str, frozenset[bytes]]  # By feeder: the ``LimitChecks`` that its rows have passed by themselves.
    device_feeders: tuple[str, ...]  # Those whose rows have one of ``_DEVICE_COLUMNS``, in that order.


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


def add_check_keys(rows: FeederRows, keys: Iterable[bytes]) -> FeederRows:
    table = _open_rows(rows).read_all().replace_schema_metadata({_CHECK_KEYS: b"".join(keys)})
    return structs.replace(rows, data=_encode_rows(table))


def _read_check_keys(table: pa.Table) -> frozenset[bytes]:
    joined = (table.schema.metadata or {}).get(_CHECK_KEYS, b"")
    return frozenset(joined[start : start + CHECK_KEY_BYTES] for start in range(0, len(joined), CHECK_KEY_BYTES))


def _has_values(table: pa.Table, name: str) -> bool:
    return name in table.column_names and table[name].null_count < len(table)


def _encode_rows(table: pa.Table) -> bytes:
    table = table.select([name for name in table.column_names if name == "element" or _has_values(table, name)])
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        writer.write_table(table.combine_chunks())
    return sink.getvalue().to_pybytes()


def _open_rows(rows: FeederRows) -> pa.RecordBatchStreamReader:
    return pa.ipc.open_stream(rows.data, options=pa.ipc.IpcReadOptions(use_threads=False))


def _decode_rows(contributions: Sequence[FeederRows]) -> tuple[pa.Table, dict[str, frozenset[bytes]]]:
    """Return the rows of all ``contributions``, and ``MergedRows.check_keys``."""
    parts, feeders = [_open_rows(each).read_all() for each in contributions], [each.feeder for each in contributions]
    table = pa.concat_tables(parts, promote_options="default").combine_chunks()
    owners = np.repeat(np.arange(len(parts), dtype=np.int32), list(map(len, parts)))
    table = table.append_column("feeder", pa.DictionaryArray.from_arrays(owners, feeders))
    return table, dict(zip(feeders, map(_read_check_keys, parts), strict=True))


def merge_contributions(data: bytes, contributions: Sequence[FeederRows], index: GridIndex, source: str) -> MergedRows:
    """Return the forecast ``data`` with ``contributions`` as Parquet, which keeps the warnings about the file ``data``.

    A contributed row replaces, cell by cell, the row that has the same names and offset, as a later interval's row
    does. Any other is appended, unless ``data`` lacks its offset. Every row of ``data`` keeps its number.
    """
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        decoding = executor.submit(_decode_rows, contributions)
        parsed, (own, check_keys) = parse_forecast_table(data, source), decoding.result()
        region, count = parsed.data, len(parsed.data)
        used_names = [name for name in VALUE_COLUMNS if _has_values(region, name) or _has_values(own, name)]
        joins = {name: executor.submit(_join_names, region[name], own[name]) for name in ("feeder", "element")}
        conversions = executor.map(_convert_values, (region, own), (used_names, used_names))
        names = pa.table({name: join.result() for name, join in joins.items()})
        rows = resolve_rows(names, index)
        (region_offsets, region_cells), (own_offsets, own_cells) = conversions
    offsets = [0.0, *list_advisory_offsets(region_offsets[region_offsets > 0])]
    keys, has_offset = assign_keys(rows, index), np.isin(own_offsets, offsets)
    positions = _find_positions(keys, offsets, region_offsets, own_offsets)
    owners = own["feeder"].combine_chunks().indices.to_numpy()
    interval_counts = (len(offsets) - np.searchsorted(offsets, own_offsets)) * has_offset
    is_limit_row = rows.target[count:] == NOT_FOUND
    oversized = _select_oversized(owners[is_limit_row], keys[count:][is_limit_row], interval_counts[is_limit_row])
    is_kept = has_offset & ~np.isin(owners, oversized)
    appended = np.flatnonzero(is_kept & (positions == NOT_FOUND))
    positions[appended] = count + np.arange(len(appended))

    clear_source_fillers(own_cells, rows.target[count:], index)
    order = np.flatnonzero(is_kept)[np.argsort(positions[is_kept], kind="stable")]
    positions = positions[order]
    changed_cells = merge_cells(
        {name: values[positions[positions < count]] for name, values in region_cells.items()},
        {name: values[order] for name, values in own_cells.items()},
        np.arange(len(order)),
        len(order),
    )

    merged = pa.concat_tables([names.slice(0, count), names.take(count + appended)])
    if region_offsets.any():
        merged = merged.append_column(OFFSET_COLUMN, pa.array(np.append(region_offsets, own_offsets[appended])))
    for name, values in region_cells.items():
        merged = merged.append_column(name, _build_column(name, values, positions, changed_cells[name], len(merged)))
    ignored = pc.value_counts(own["feeder"].filter(~has_offset).cast(pa.string())).to_pylist()
    table = _encode_table(merged, [text.removeprefix(f"{source}: ") for text in parsed.warnings])
    device_feeders = dict.fromkeys(
        feeder
        for name in _DEVICE_COLUMNS
        if _has_values(own, name)
        for feeder in own["feeder"].filter(own[name].is_valid().to_numpy() & (own_offsets == 0)).unique().to_pylist()
    )
    ignored_counts = {each["values"]: each["counts"] for each in ignored}
    oversized_feeders = tuple(contributions[owner].feeder for owner in oversized)
    return MergedRows(table, ignored_counts, oversized_feeders, check_keys, tuple(device_feeders))


def _select_oversized(owners: IntegerArray, keys: IntegerArray, interval_counts: IntegerArray) -> IntegerArray:
    """Return the owners with the most limit rows, as far as they exceed ``MAX_LIMIT_ROW_COUNT`` together."""
    order = np.argsort(-interval_counts, kind="stable")
    first_rows = order[np.unique(keys[order], return_index=True)[1]]  # A later row only replaces the first of its key.
    totals = np.bincount(owners[first_rows], interval_counts[first_rows])
    ascending = np.argsort(totals, kind="stable")
    return ascending[totals[ascending].cumsum() > MAX_LIMIT_ROW_COUNT]


def _build_column(
    name: str, region_values: FloatArray, positions: IntegerArray, changed_values: FloatArray, row_count: int
) -> pa.ChunkedArray:
    """Return ``region_values`` with ``changed_values`` at the sorted ``positions``. Empty chunks share their memory."""
    arrow_type = pa.bool_() if VALUE_COLUMNS[name].kind is ColumnKind.BOOLEAN else pa.float64()
    chunks, nulls = [], pa.nulls(_CHUNK_ROW_COUNT, arrow_type)
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        values = np.full(min(_CHUNK_ROW_COUNT, row_count - start), np.nan)
        own_values = region_values[start : start + _CHUNK_ROW_COUNT]
        values[: len(own_values)] = own_values
        changed = slice(*np.searchsorted(positions, (start, start + _CHUNK_ROW_COUNT)))
        values[positions[changed] - start] = changed_values[changed]
        is_empty = np.isnan(values).all()
        chunks.append(nulls[: len(values)] if is_empty else pa.array(values, from_pandas=True).cast(arrow_type))
    return pa.chunked_array(chunks, arrow_type)


def _encode_table(table: pa.Table, warnings: list[str]) -> bytes:
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink, table.schema, use_dictionary=["feeder", "element"], write_statistics=False, store_schema=False
    ) as writer:
        writer.write_table(table, _ROW_GROUP_ROW_COUNT)
        if warnings:
            writer.add_key_value_metadata({WARNINGS_KEY: "\n".join(warnings).encode(errors="replace")})
    return sink.getvalue().to_pybytes()


def _convert_values(table: pa.Table, names: list[str]) -> tuple[FloatArray, dict[str, FloatArray]]:
    """Return each row's offset, and the columns ``names``. One without values takes no memory."""

    def convert_column(name: str, empty_value: float) -> FloatArray:
        if not _has_values(table, name):
            return np.broadcast_to(empty_value, len(table))
        return table[name].cast(pa.float64()).fill_null(empty_value).to_numpy()

    return convert_column(OFFSET_COLUMN, 0.0), {name: convert_column(name, np.nan) for name in names}


def _join_names(first: pa.ChunkedArray, second: pa.ChunkedArray) -> pa.Array:
    """Return one dictionary array, whose entries the resolution and the Parquet writer each process only once."""
    parts = [
        each if pa.types.is_dictionary(each.type) else each.cast(pa.string()).dictionary_encode()
        for each in (first, second)
    ]
    names_type = pa.dictionary(pa.int32(), pa.string())
    chunks = [chunk.cast(names_type) for part in parts for chunk in part.chunks]
    return pa.chunked_array(chunks, names_type).unify_dictionaries().combine_chunks()


def _find_positions(
    keys: IntegerArray, offsets: list[float], region_offsets: FloatArray, own_offsets: FloatArray
) -> IntegerArray:
    """Return the region's row with the key and offset of each contributed row. ``keys`` has the region's first."""
    region_keys, own_keys = np.split(keys, [len(region_offsets)])
    positions = np.full(len(own_keys), NOT_FOUND, np.int64)
    for offset in offsets:
        region_rows, own_rows = np.flatnonzero(region_offsets == offset), np.flatnonzero(own_offsets == offset)
        row_by_key = np.full(keys.max() + 1, NOT_FOUND, np.int32)
        row_by_key[region_keys[region_rows]] = region_rows
        positions[own_rows] = row_by_key[own_keys[own_rows]]
    return positions
