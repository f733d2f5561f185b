"""The table ``batteries``, which gives transmission generators stored energy."""

import math

import numpy as np

from tdopf.formats.grid.group_tables import RowFinder, report_row
from tdopf.formats.grid.tables import Record
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.model.errors import InputError
from tdopf.model.identifiers import normalize_name
from tdopf.model.transmission import GeneratorBatteries, Generators

BATTERY_COLUMNS = (
    Column("element", required=True),
    Column("capacity_kwh", ColumnKind.NUMBER, required=True),
    Column("stored_kwh", ColumnKind.NUMBER, required=True),
    Column("min_stored_kwh", ColumnKind.NUMBER),
    Column("charge_efficiency", ColumnKind.RATIO),
    Column("discharge_efficiency", ColumnKind.RATIO),
    Column("reserve_minutes", ColumnKind.NUMBER, unit_seconds=60),
)
_DEFAULTS = {"min_stored_kwh": 0.0, "charge_efficiency": 1.0, "discharge_efficiency": 1.0, "reserve_minutes": 60.0}


def read_batteries(
    table: Table, generators: Generators, find_generator: RowFinder, problems: list[str]
) -> GeneratorBatteries | None:
    """Return None for a table without rows."""
    records: dict[int, Record] = {}
    for row_index, record in enumerate(table.to_records()):
        with report_row(table, row_index, record, "", problems):
            if (row := find_generator(normalize_name(record["element"] or "")).row) in records:
                raise InputError("duplicate row")
            _check_generator(generators, row)
            records[row] = _check_values(record | {k: v for k, v in _DEFAULTS.items() if record[k] is None})
    if not (rows := sorted(records)):
        return None
    columns = {each.name: np.array([records[row][each.name] for row in rows], float) for each in BATTERY_COLUMNS[1:]}
    reserve_hours, unstated = columns.pop("reserve_minutes") / 60, np.full(len(rows), np.nan)
    return GeneratorBatteries(
        generator_index=np.array(rows, np.int32),
        **columns,
        reserve_hours=reserve_hours,
        stated_kwh=unstated,
        charge_cost_per_mwh=unstated,
        discharge_cost_per_mwh=unstated,
        cost_per_mwh=unstated,
        interval_hours=0.0,
    )


def _check_generator(generators: Generators, row: int) -> None:
    if generators.is_scheduled is not None and generators.is_scheduled[row]:
        raise InputError("the generator has a fixed schedule, so it cannot be a battery")
    if any(row in unit.generator_index for unit in generators.units or ()):
        raise InputError("the generator shares a generating unit with other machines, so it cannot be a battery")


def _check_values(record: Record) -> Record:
    for name in ("capacity_kwh", "stored_kwh"):
        if record[name] is None:
            raise InputError(f"{name} is empty")
    for name in ("capacity_kwh", "reserve_minutes"):
        if not 0 < record[name] < math.inf:
            raise InputError(f"{name} {record[name]:g} must be above 0 and finite")
    for name in ("stored_kwh", "min_stored_kwh"):
        if not 0 <= record[name] <= record["capacity_kwh"]:
            raise InputError(f"{name} {record[name]:g} must be from 0 to capacity_kwh {record['capacity_kwh']:g}")
    for name in ("charge_efficiency", "discharge_efficiency"):
        if not 0 < record[name] <= 1:
            raise InputError(f"{name} {record[name]:g} must be a fraction above 0 and at most 1")
    return record
