"""The differences between two results, as the fields of ``api.explanation.Comparison``."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from tdopf.formats.result.decoding import decode_named_table, decode_summary
from tdopf.formats.result.files import LIMITS_FILE, SUMMARY_FILE
from tdopf.formats.tables.arrow_arrays import ARROW_TYPES, convert_to_arrow, convert_to_numpy
from tdopf.model.result_tables import LIMITS, RESULT_TABLES, ResultColumn, ResultTable
from tdopf.results.renumbering import match_row_numbers, renumber_rows

_COMPARED_TABLES = sorted(
    (table for table in RESULT_TABLES if any(column.min_change for column in table.columns)),
    key=lambda table: table.comparison_rank,
)
_LIMIT_KEYS = list(LIMITS.key)
COMPARED_FILES = (SUMMARY_FILE, LIMITS_FILE, *(table.file_name for table in _COMPARED_TABLES))


def compare_results(base: Mapping[str, bytes], other: Mapping[str, bytes], row_limit: int) -> dict[str, Any]:
    """Compare the tables and columns that both results have; list at most ``row_limit`` rows of each."""
    summaries = decode_summary(base), decode_summary(other)
    is_same_model = summaries[0].get("model_digest") == summaries[1].get("model_digest")
    row_numbers = {} if is_same_model and summaries[0].get("model_digest") else match_row_numbers(base, other)
    columns, unmatched_counts = [], {}
    for table in _COMPARED_TABLES:
        keys = list(table.key)
        before, after = (
            decode_named_table(files, table.file_name, keys) if table.file_name in files else None
            for files in (base, other)
        )
        before = None if before is None else renumber_rows(before, table.key, row_numbers)
        if table.is_sparse and (present := [each for each in (before, after) if each is not None]):
            before, after = (_add_missing_rows(table, each, present) for each in (before, after))
        unmatched_count = sum(len(each) for each in (before, after) if each is not None)
        if before is not None and after is not None:
            if not before.select(keys).equals(after.select(keys)):
                before_rows, after_rows = _match_rows(before, after, keys)
                before, after = _take_rows(before, before_rows), _take_rows(after, after_rows)
            unmatched_count -= 2 * len(after)
            columns += [
                {"table": table.name, **_compare_column(table, column, before, after, row_limit)}
                for column in table.columns
                if column.min_change and column.name in before.column_names and column.name in after.column_names
            ]
        elif not table.condition:  # The caller left it out, and not the model.
            continue
        if unmatched_count:
            unmatched_counts[table.name] = unmatched_count
    before, after = (decode_named_table(files, LIMITS_FILE, _LIMIT_KEYS) for files in (base, other))
    before_rows, after_rows = _match_rows(renumber_rows(before, LIMITS.key, row_numbers), after, _LIMIT_KEYS)
    return {
        "base_objective": summaries[0]["objective"],
        "objective": summaries[1]["objective"],
        "objective_change": summaries[1]["objective"] - summaries[0]["objective"],
        **{
            f"{name}_change": summaries[1].get(name, 0.0) - summaries[0].get(name, 0.0)
            for name in ("secondary_cost", "penalty_cost", "unserved_mw")
        },
        "is_same_model": is_same_model,
        "columns": columns,
        "unmatched_row_counts": unmatched_counts,
        "added_limits": _list_unmatched_limits(after, after_rows, row_limit),
        "removed_limits": _list_unmatched_limits(before, before_rows, row_limit),
    }


def _add_missing_rows(table: ResultTable, own: pa.Table | None, present: list[pa.Table]) -> pa.Table:
    """Return the keys and compared columns of ``own``, with a row of zeros for each other key in ``present``."""
    columns = [column for column in table.columns if column.name in table.key or column.min_change]
    zeros = {column.name: 0.0 for column in columns}
    keys = [row for each in present for row in each.select(table.key).to_pylist()]
    rows = {tuple(key.values()): zeros | key for key in keys}
    rows |= {tuple(row[name] for name in table.key): row for row in ([] if own is None else own.to_pylist())}
    return pa.Table.from_pylist([*rows.values()], pa.schema({each.name: ARROW_TYPES[each.type] for each in columns}))


def _take_rows(table: pa.Table, rows: np.ndarray) -> pa.Table:
    return table.take(convert_to_arrow(rows, int))


def _match_rows(before: pa.Table, after: pa.Table, keys: list[str]) -> tuple[np.ndarray, np.ndarray]:
    """Return the indices in each table of the rows that have the same ``keys`` in both, in the order of ``after``."""
    code = np.zeros(len(before) + len(after), np.int64)
    for key in keys:
        values = pa.chunked_array([*before[key].chunks, *after[key].chunks], after[key].type).combine_chunks()
        encoded = values.dictionary_encode("encode")
        code = code * len(encoded.dictionary) + encoded.indices.to_numpy()
    _, before_rows, after_rows = np.intersect1d(code[: len(before)], code[len(before) :], return_indices=True)
    order = np.argsort(after_rows)
    return before_rows[order], after_rows[order]


def _compare_column(
    table: ResultTable, column: ResultColumn, before: pa.Table, after: pa.Table, row_limit: int
) -> dict[str, Any]:
    old, new = (convert_to_numpy(each[column.name], float) for each in (before, after))
    change = new - old
    changed = np.flatnonzero(abs(change) >= (column.min_change or 0.0))
    rows = changed[np.argsort(-abs(change[changed]), kind="stable")[:row_limit]]
    keys = _take_rows(after.select(table.key), rows).to_pylist()
    return {
        "column": column.name,
        "row_count": len(change),
        "changed_count": len(changed),
        "total_change": float(np.nansum(change)),
        "largest": [
            {**_name_row(table, key), "base_value": base_value, "value": value, "change": value - base_value}
            for key, base_value, value in zip(keys, old[rows].tolist(), new[rows].tolist(), strict=True)
        ],
    }


def _name_row(table: ResultTable, key: dict[str, Any]) -> dict[str, Any]:
    numbers = [str(value) for name, value in key.items() if name != "feeder"]
    element = key.get("element", ".".join([table.element_kind, *numbers]))
    return {"feeder": key.get("feeder"), "element": f"{element} after {key['outage']}" if "outage" in key else element}


def _list_unmatched_limits(limits: pa.Table, matched_rows: np.ndarray, row_limit: int) -> dict[str, Any]:
    rows = np.delete(np.arange(len(limits)), matched_rows)
    return {"total_count": len(rows), "limits": _take_rows(limits, rows[:row_limit]).to_pylist()}
