"""The table of voltage limits by voltage level."""

import math
from collections import defaultdict
from collections.abc import Collection

from tdopf.formats.grid.tables import ALL_FEEDERS, Record
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.model.errors import InputError
from tdopf.model.feeder_limits import VoltageLevel, describe_empty_band
from tdopf.model.identifiers import normalize_name


def _is_voltage_limit(cell: str) -> bool:
    """An integer above 2 is a title's year or version."""
    return not cell.isdecimal() or float(cell) <= 2


def list_voltage_level_columns(feeder_names: Collection[str]) -> list[Column]:
    return [
        Column("feeder", known_names=frozenset(map(normalize_name, (ALL_FEEDERS, *feeder_names)))),
        Column("min_kv", ColumnKind.NUMBER),
        Column("max_kv", ColumnKind.NUMBER),
        Column("voltage_min_pu", ColumnKind.RATIO, is_data_cell=_is_voltage_limit),
        Column("voltage_max_pu", ColumnKind.RATIO, is_data_cell=_is_voltage_limit),
    ]


def read_voltage_levels(
    table: Table, feeder_names: Collection[str], problems: list[str]
) -> dict[str, tuple[VoltageLevel, ...]]:
    """Return the rows by feeder name or ``ALL_FEEDERS``, the widest range first."""
    levels: dict[str, list[VoltageLevel]] = defaultdict(list)
    for row_index, record in enumerate(table.to_records()):
        feeder = (record["feeder"] or ALL_FEEDERS).lower()
        try:
            if feeder != ALL_FEEDERS and feeder not in feeder_names:
                raise InputError("unknown feeder")
            level = _convert_level(record)
            for other in levels[feeder]:
                _check_overlap(level, other)
            levels[feeder].append(level)
        except InputError as error:
            problems.append(f"{table.describe_row(row_index)}: feeder {feeder!r}: {error}")
    return {name: tuple(sorted(rows, key=lambda row: (row.min_kv, -row.max_kv))) for name, rows in levels.items()}


def _convert_level(record: Record) -> VoltageLevel:
    values = {name: record[name] for name in VoltageLevel._fields if record[name] is not None}
    for name, value in values.items():
        if not 0 <= value < math.inf:
            raise InputError(f"{name} {value:g} must be at least 0 and finite")
    level = VoltageLevel(0.0, math.inf, math.nan, math.nan)._replace(**values)
    if level.min_kv > level.max_kv:
        raise InputError(f"min_kv {level.min_kv:g} is above max_kv {level.max_kv:g}")
    if math.isnan(level.voltage_min_pu) and math.isnan(level.voltage_max_pu):
        raise InputError("voltage_min_pu and voltage_max_pu are both empty")
    if level.voltage_min_pu >= level.voltage_max_pu:
        raise InputError(describe_empty_band(level.voltage_min_pu, level.voltage_max_pu, 0.0))
    return level


def _check_overlap(level: VoltageLevel, other: VoltageLevel) -> None:
    """One range may contain another or touch it. Otherwise neither would be the more specific."""
    first, second = sorted((level[:2], other[:2]))
    if first == second or first[0] < second[0] < first[1] < second[1]:
        raise InputError(f"{level.min_kv:g} to {level.max_kv:g} kV overlaps {other.min_kv:g} to {other.max_kv:g} kV")
