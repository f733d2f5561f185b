"""The rows of a forecast that change the limits of a feeder's buses and branches, or switch a line or capacitor.

A full-scale grid has five million of those, so ``GridIndex`` does not list them. Their rows are set apart and
checked against the circuits of only the feeders that they name.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from tdopf.formats.forecast.names import ResolvedRows, describe_row
from tdopf.formats.forecast.rules import VALUE_COLUMNS, check_limit_cell
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import WHOLE_CLASS, ElementClass, GridIndex
from tdopf.model.feeder_limits import LimitRow, find_row_problems
from tdopf.model.forecast import FeederOverrides, Forecast, apply_overrides, join_advisory_overrides
from tdopf.model.grid import Feeder, GridSettings
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.switching import SwitchStates, build_whole_feeder, find_switching_problems

_COLUMN_NAMES = LimitRow._fields[2:]
_DEVICE_CLASSES = (ElementClass.TRANSFORMER, ElementClass.CAPACITOR)
_CLASS_NAMES = {name for column in _COLUMN_NAMES for name in VALUE_COLUMNS[column].feeder_classes}


def extract_limit_rows(
    names: list[str], cells: FloatArray, rows: ResolvedRows, index: GridIndex, problems: ProblemList
) -> tuple[ResolvedRows, dict[int, tuple[LimitRow, ...]]]:
    """Move their values out of ``cells``. Return the remaining rows, and the limit rows by feeder index.

    Each feeder's rows are in ascending order of precedence.
    """
    columns = {name: names.index(name) for name in _COLUMN_NAMES if name in names}
    if not columns:
        return rows, {}
    feeder_count = len(index.header.feeder_names)
    candidates = np.flatnonzero(~np.isnan(cells[:, list(columns.values())]).all(axis=1))
    target, owner = rows.target[candidates], rows.owner[candidates]
    is_indexed = (target != NOT_FOUND) & ~np.isin(index.target_kind[target] % WHOLE_CLASS, _DEVICE_CLASSES)
    candidates = candidates[~is_indexed & (owner != NOT_FOUND) & (owner != feeder_count)]
    by_owner: dict[int, dict[str, LimitRow]] = defaultdict(dict)
    messages, extracted = [], []
    for row, text in zip(candidates.tolist(), rows.names["element"].take(candidates).to_pylist(), strict=True):
        element = (text or "").strip().lower()
        if element.partition(".")[0] not in _CLASS_NAMES:
            continue
        values = {name: float(cells[row, columns[name]]) if name in columns else np.nan for name in _COLUMN_NAMES}
        limit_row, own_rows = LimitRow(rows.get_source_row(row), element, **values), by_owner[int(rows.owner[row])]
        reasons = list(_check_row(limit_row, is_wildcard=rows.owner[row] > feeder_count))
        setting = cells[row, names.index("setting")] if "setting" in names else np.nan
        if (limit_row.in_service == 0 and setting > 0) or (limit_row.in_service == 1 and setting == 0):
            reasons.append(f"in_service contradicts the setting {setting:g}")
        if own_rows.setdefault(element, limit_row) is not limit_row and not rows.is_duplicate(row):
            reasons.append(f"duplicate of data row {own_rows[element].row_index + 1}")
        messages += [f"{rows.describe_row(row)}: {reason}" for reason in reasons]
        extracted.append(row)
    problems.add_where(np.ones(len(messages), bool), messages.__getitem__)

    cells[np.ix_(extracted, list(columns.values()))] = np.nan
    empty_rows = np.array(extracted, np.int64)[np.isnan(cells[extracted]).all(axis=1)]
    rows.target[empty_rows] = NOT_FOUND
    shared = tuple(by_owner.pop(feeder_count + 1, {}).values())
    limit_rows = {
        feeder: (*shared, *sorted(by_owner[feeder].values(), key=lambda row: not row.is_class))
        for feeder in (range(feeder_count) if shared else list(by_owner))
    }
    return replace(rows, extracted_rows=empty_rows), limit_rows


def _check_row(row: LimitRow, *, is_wildcard: bool) -> Iterator[str]:
    class_name = row.element.partition(".")[0]
    if is_wildcard and not row.is_class:
        yield "a named bus or branch needs its feeder's name, not *"
    if class_name == "bus" and row.is_class:
        yield "use the element limits for all the buses of a feeder"
    if row.is_class and not np.isnan(row.in_service):
        yield "in_service needs a named line or capacitor"
    for name, value in zip(_COLUMN_NAMES, row[2:], strict=True):
        if not np.isnan(value):
            yield from check_limit_cell(name, value, class_name)


def has_named_rows(limit_rows: tuple[LimitRow, ...]) -> bool:
    return not all(row.is_class for row in limit_rows)


def list_unchecked_overrides(forecast: Forecast) -> dict[int, FeederOverrides]:
    """Return the overrides that ``check_limit_rows`` must see, by feeder index."""
    feeders = join_advisory_overrides(forecast)
    indices = {
        index
        for table in (feeders, *feeders.advisory)
        for index, rows in table.limit_rows.items()
        if has_named_rows(rows)
    }
    return {index: feeders[index] for index in sorted(indices)}


def compute_switching_key(overrides: FeederOverrides) -> frozenset[SwitchStates] | None:
    """Return all that ``check_limit_rows`` depends on besides the feeder, or None if a named row has a limit."""
    intervals = [interval.limit_rows for interval in (overrides, *overrides.advisory)]
    if any(row.has_limit and not row.is_class for rows in intervals for row in rows):
        return None
    return frozenset(
        tuple((row.element, row.in_service == 1) for row in rows if not row.is_class) for rows in intervals
    )


def check_limit_rows(feeder: Feeder, overrides: FeederOverrides, settings: GridSettings) -> list[str]:
    """Return the problems that only the feeder's circuit shows."""
    rows = overrides.limit_rows
    found = list(find_switching_problems(feeder, rows))
    if any(row.has_limit for row in rows):
        whole = build_whole_feeder(feeder)
        found += find_row_problems(whole.circuit, apply_overrides(whole, overrides, settings), rows)
    messages = [f"{describe_row(row.row_index, feeder.name, row.element)}: {reason}" for row, reason in found]
    messages += [text for advisory in overrides.advisory for text in check_limit_rows(feeder, advisory, settings)]
    return list(dict.fromkeys(messages))


def raise_row_problems(source: str, messages: list[str]) -> None:
    problems = ProblemList(source)
    problems.add_where(np.ones(len(messages), bool), messages.__getitem__)
    problems.raise_if_any()
