"""The differences between two results, as the fields of ``api.explanation.Comparison``."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from tdopf.formats.result.decoding import decode_named_table, decode_summary
from tdopf.formats.result.files import LIMITS_FILE, SUMMARY_FILE
from tdopf.formats.tables.arrow_arrays import convert_to_arrow, convert_to_numpy
from tdopf.results.renumbering import match_row_numbers, renumber_rows

# By table: its key columns, and the smallest change of each compared column that counts. Smaller ones are within the
# solver's tolerances.
_TABLES: dict[str, tuple[list[str], dict[str, float]]] = {
    "generators": (["gen"], {"p_mw": 0.01, "q_mvar": 0.01}),
    "dc_lines": (["dcline"], {"p_from_mw": 0.01}),
    "buses": (["bus"], {"vm_pu": 1e-5, "price_per_mwh": 0.01, "price_per_mvarh": 0.01}),
    "branches": (["branch"], {"p_from_mw": 0.01, "loading": 1e-4, "loss_mw": 1e-3}),
    "boundaries": (["feeder"], {"p_mw": 1e-3, "q_mvar": 1e-3}),
    "ders": (["feeder", "element"], {"p_kw": 0.1, "q_kvar": 0.1, "price_per_mwh": 0.01}),
    "devices": (["feeder", "element"], {"setting": 1e-6}),
}
_LIMIT_KEYS = ["feeder", "element", "limit"]
COMPARED_FILES = (SUMMARY_FILE, LIMITS_FILE, *(f"{name}.parquet" for name in _TABLES))


def compare_results(base: Mapping[str, bytes], other: Mapping[str, bytes], row_limit: int) -> dict[str, Any]:
    """Compare the tables and columns that both results have; list at most ``row_limit`` rows of each."""
    summaries = decode_summary(base), decode_summary(other)
    is_same_model = summaries[0].get("model_digest") == summaries[1].get("model_digest")
    row_numbers = {} if is_same_model and summaries[0].get("model_digest") else match_row_numbers(base, other)
    columns, unmatched_counts = [], {}
    for name, (keys, thresholds) in _TABLES.items():
        if (file_name := f"{name}.parquet") in base and file_name in other:
            before, after = (decode_named_table(files, file_name, keys) for files in (base, other))
            before, row_count = renumber_rows(before, row_numbers), len(before) + len(after)
            if not before.select(keys).equals(after.select(keys)):
                before_rows, after_rows = _match_rows(before, after, keys)
                before, after = _take_rows(before, before_rows), _take_rows(after, after_rows)
            if unmatched_count := row_count - 2 * len(after):
                unmatched_counts[name] = unmatched_count
            columns += [
                {"table": name, **_compare_column(before, after, keys, column, threshold, row_limit)}
                for column, threshold in thresholds.items()
                if column in before.column_names and column in after.column_names
            ]
        elif name == "dc_lines" and (file_name in base or file_name in other):  # Only a model with a DC line has it.
            unmatched_counts[name] = len(decode_named_table(base if file_name in base else other, file_name, keys))
    before, after = (decode_named_table(files, LIMITS_FILE, _LIMIT_KEYS) for files in (base, other))
    before_rows, after_rows = _match_rows(renumber_rows(before, row_numbers), after, _LIMIT_KEYS)
    return {
        "base_objective": summaries[0]["objective"],
        "objective": summaries[1]["objective"],
        "objective_change": summaries[1]["objective"] - summaries[0]["objective"],
        "secondary_cost_change": summaries[1].get("secondary_cost", 0.0) - summaries[0].get("secondary_cost", 0.0),
        "is_same_model": is_same_model,
        "columns": columns,
        "unmatched_row_counts": unmatched_counts,
        "added_limits": _list_unmatched_limits(after, after_rows, row_limit),
        "removed_limits": _list_unmatched_limits(before, before_rows, row_limit),
    }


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
    before: pa.Table, after: pa.Table, keys: list[str], column: str, threshold: float, row_limit: int
) -> dict[str, Any]:
    old, new = (convert_to_numpy(table[column], float) for table in (before, after))
    change = new - old
    changed = np.flatnonzero(abs(change) >= threshold)
    rows = changed[np.argsort(-abs(change[changed]), kind="stable")[:row_limit]]
    values = zip(old[rows].tolist(), new[rows].tolist(), strict=True)
    return {
        "column": column,
        "row_count": len(change),
        "changed_count": len(changed),
        "total_change": float(np.nansum(change)),
        "largest": [
            {**_name_row(key), "base_value": base_value, "value": value, "change": value - base_value}
            for key, (base_value, value) in zip(_take_rows(after.select(keys), rows).to_pylist(), values, strict=True)
        ],
    }


def _name_row(key: dict[str, Any]) -> dict[str, Any]:
    if "feeder" in key:
        return {"element": "boundary"} | key
    ((kind, number),) = key.items()
    return {"feeder": None, "element": f"{kind}.{number}"}


def _list_unmatched_limits(limits: pa.Table, matched_rows: np.ndarray, row_limit: int) -> dict[str, Any]:
    rows = np.delete(np.arange(len(limits)), matched_rows)
    return {"total_count": len(rows), "limits": _take_rows(limits, rows[:row_limit]).to_pylist()}
