"""The rows of a forecast that change the limits of a feeder's buses and branches, or switch a line or capacitor.

A full-scale grid has five million of those, so ``GridIndex`` does not list them. Their rows are set apart and
checked against the circuits of only the feeders that they name.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import lru_cache

import numpy as np
import pyarrow as pa
from msgspec import msgpack

from tdopf.formats.forecast.names import ResolvedRows, describe_row
from tdopf.formats.forecast.rules import VALUE_COLUMNS, check_limit_cell
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import WHOLE_CLASS, ElementClass, GridIndex
from tdopf.model.feeder_limits import LimitRow, find_row_problems
from tdopf.model.forecast import FeederOverrides, Forecast, OverrideTable, apply_overrides
from tdopf.model.grid import Feeder, GridSettings
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.switching import build_whole_feeder, find_switching_problems

_COLUMN_NAMES = LimitRow._fields[2:]
_DEVICE_CLASSES = (ElementClass.TRANSFORMER, ElementClass.CAPACITOR)
_CLASS_NAMES = {name for column in _COLUMN_NAMES for name in VALUE_COLUMNS[column].feeder_classes}
_BAND_COLUMNS = ("voltage_min_pu", "voltage_max_pu", "voltage_margin_pu")
CHECK_KEY_BYTES = 16

# The distinct checks of one feeder's rows in all intervals, by a digest of all that each depends on besides the feeder.
LimitChecks = dict[bytes, FeederOverrides]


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
    values = np.column_stack(
        [
            cells[candidates, names.index(name)] if name in names else np.full(len(candidates), np.nan)
            for name in (*_COLUMN_NAMES, "setting")
        ]
    )
    texts = rows.names["element"].take(candidates).cast(pa.string()).to_pylist()
    encoded = values.view(f"V{values.itemsize * values.shape[1]}").ravel().tolist()
    for row, owner, text, data in zip(
        candidates.tolist(), rows.owner[candidates].tolist(), texts, encoded, strict=True
    ):
        if (parsed := _parse_row(text, data, owner > feeder_count)) is None:
            continue
        (fields, reasons), own_rows = parsed, by_owner[owner]
        limit_row = LimitRow._make((rows.get_source_row(row), *fields))
        if own_rows.setdefault(limit_row.element, limit_row) is not limit_row and not rows.is_duplicate(row):
            reasons += (f"duplicate of data row {own_rows[limit_row.element].row_index + 1}",)
        if reasons:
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


@lru_cache(maxsize=1 << 16)  # Each advisory interval repeats the rows that it inherits.
def _parse_row(text: str | None, data: bytes, is_wildcard: bool) -> tuple[tuple[object, ...], tuple[str, ...]] | None:
    """Return a ``LimitRow`` without its index, and its problems. ``data`` has its values and then the ``setting``."""
    element, (*values, setting) = (text or "").strip().lower(), np.frombuffer(data).tolist()
    if element.partition(".")[0] not in _CLASS_NAMES:
        return None
    row = LimitRow(0, element, *values)
    reasons = tuple(_check_row(row, is_wildcard=is_wildcard))
    if (row.in_service == 0 and setting > 0) or (row.in_service == 1 and setting == 0):
        reasons += (f"in_service contradicts the setting {setting:g}",)
    return row[1:], reasons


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


def list_limit_checks(forecast: Forecast) -> dict[int, LimitChecks]:
    """Return what ``check_limit_rows`` must see, by feeder index. Intervals that inherit their rows add nothing."""
    checks: dict[int, LimitChecks] = defaultdict(dict)
    seen = set[tuple[int, bytes, bytes]]()
    for table in (each.feeders for each in (forecast, *forecast.advisory) if each.feeders.limit_rows):
        for index, rows in table.limit_rows.items():
            if (identity := (index, msgpack.encode(rows), _encode_feeder_limits(table, index))) not in seen:
                seen.add(identity)
                for dependencies, overrides in _split_checks(table, index):
                    key = hashlib.blake2b(msgpack.encode(dependencies), digest_size=CHECK_KEY_BYTES).digest()
                    checks[index].setdefault(key, overrides)
    return dict(sorted(checks.items()))


def _encode_feeder_limits(table: OverrideTable, index: int) -> bytes:
    columns = (table.columns.get(name) for name in (*_BAND_COLUMNS, "ampacity_scale"))
    return b",".join(
        each.words[each.offsets[index] : each.offsets[index + 1]].tobytes() if each else b"" for each in columns
    )


def _split_checks(table: OverrideTable, index: int) -> Iterator[tuple[object, FeederOverrides]]:
    """Yield the checks of the switch states, the ratings and the bus voltages, each after what it depends on."""

    def get_limit(name: str) -> float:
        return float(next(iter(table.columns[name].unpack_array(index)), np.nan)) if name in table.columns else np.nan

    rows = [row for row in table.limit_rows[index] if not row.is_class]
    if switches := tuple(
        LimitRow(row.row_index, row.element, np.nan, np.nan, np.nan, row.in_service)
        for row in rows
        if not np.isnan(row.in_service)
    ):
        yield ("switches", sorted((row.element, row.in_service) for row in switches)), FeederOverrides({}, switches)
    limits = [row._replace(in_service=np.nan) for row in rows if row.has_limit]
    if ratings := tuple(row for row in limits if not np.isnan(row.rating_scale)):
        scale = get_limit("ampacity_scale")
        overrides = FeederOverrides({"ampacity_scale": np.array([scale])}, ratings)
        yield ("ratings", sorted(row.element for row in ratings), scale == 0 or scale == np.inf), overrides
    if buses := tuple(row for row in limits if np.isnan(row.rating_scale)):
        band = {name: get_limit(name) for name in _BAND_COLUMNS}
        overrides = FeederOverrides({name: np.array([value]) for name, value in band.items()}, buses)
        yield ("buses", sorted(repr(row[1:]) for row in buses), repr(band)), overrides


def check_limit_rows(feeder: Feeder, checks: Iterable[FeederOverrides], settings: GridSettings) -> list[str]:
    """Return the problems that only the feeder's circuit shows."""
    found: list[tuple[LimitRow, str]] = []
    for overrides in checks:
        found += find_switching_problems(feeder, rows := overrides.limit_rows)
        if any(row.has_limit for row in rows):
            whole = build_whole_feeder(feeder)
            found += find_row_problems(whole.circuit, apply_overrides(whole, overrides, settings), rows)
    messages = (f"{describe_row(row.row_index, feeder.name, row.element)}: {reason}" for row, reason in found)
    return list(dict.fromkeys(messages))


def raise_row_problems(source: str, messages: list[str]) -> None:
    problems = ProblemList(source)
    problems.add_where(np.ones(len(messages), bool), messages.__getitem__)
    problems.raise_if_any()
