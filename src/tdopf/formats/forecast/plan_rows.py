"""The rows of an initial state that hold a plan's terms, so that verification and replays need no plan."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tdopf.formats.forecast.names import resolve_rows
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.formats.tables.reader import Column, ColumnKind
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import DER_SECTION, GridIndex
from tdopf.model.errors import InputError
from tdopf.model.packed_arrays import pack_slices
from tdopf.model.plan_terms import BATTERY_COLUMNS, DER_COLUMNS, TERM_COLUMNS, PlanTerms

_PLAN_ELEMENT = "plan"
PLAN_COLUMNS = (
    Column("look_ahead_minutes", ColumnKind.NUMBER),  # This and the next four are in the row of _PLAN_ELEMENT.
    Column("plan_inputs_digest"),
    Column("stop_solution_number", ColumnKind.NUMBER),
    Column("defers_screening", ColumnKind.BOOLEAN),
    Column("has_plain_start", ColumnKind.BOOLEAN),
    *(Column(name, ColumnKind.NUMBER) for name in TERM_COLUMNS),
)


class StopPoint(NamedTuple):
    """Where a solve that was cut short has ended. It applies to the inputs of the plan's ``inputs_digest``."""

    solution_number: int | None = None  # See ``IntermediateSolution``. None is the end of the solve.
    defers_screening: bool = False  # See ``SolveControl``.
    has_plain_start: bool = False  # See ``MasterResult``.


def add_stop_point(table: pa.Table, stop: StopPoint) -> pa.Table:
    """Return an initial state's ``table``, which has a plan's rows, with ``stop`` in place of its own."""
    is_other_row = table["look_ahead_minutes"].is_null().to_numpy()
    numbers = np.full(len(table), stop.solution_number or np.nan)
    columns = {
        "stop_solution_number": pa.array(numbers, pa.float64(), mask=is_other_row | np.isnan(numbers)),
        "defers_screening": pa.array(np.full(len(table), stop.defers_screening), mask=is_other_row),
        "has_plain_start": pa.array(np.full(len(table), stop.has_plain_start), mask=is_other_row),
    }
    table = table.drop_columns([name for name in columns if name in table.column_names])
    for name, values in columns.items():
        table = table.append_column(name, values)
    return table


def read_stop_point(table: pa.Table) -> StopPoint | None:
    """Return what ``add_stop_point`` has added to ``table``, if anything."""
    (row,) = table.filter(table["look_ahead_minutes"].is_valid()).to_pylist()
    number, defers_screening = row.get("stop_solution_number"), row.get("defers_screening")
    if number is not None and not (number >= 1 and float(number).is_integer()):
        raise InputError(f"initial state: stop_solution_number is {number:g}; expected a whole number from 1")
    stop = StopPoint(number and int(number), bool(defers_screening), bool(row.get("has_plain_start")))
    return stop if any(stop) else None


def build_plan_rows(
    look_ahead_minutes: float,
    inputs_digest: str,
    names: Sequence[tuple[str | None, str]] = (),
    columns: Mapping[str, FloatArray] | None = None,
) -> pa.Table:
    """``names`` has the feeder and the element of each value in ``columns``. A row with only NaN is omitted."""
    header = pa.table(
        {
            "feeder": pa.nulls(1, pa.string()),
            "element": [_PLAN_ELEMENT],
            "look_ahead_minutes": [float(look_ahead_minutes)],
            "plan_inputs_digest": [inputs_digest],
        }
    )
    if not columns:
        return header
    rows = pa.table(
        {
            "feeder": pa.array([feeder for feeder, _ in names], pa.string()),
            "element": pa.array([element for _, element in names], pa.string()),
            **{name: pa.array(values, from_pandas=True) for name, values in columns.items()},
        }
    )
    return pa.concat_tables([header, split_plan_rows(rows)[1]], promote_options="default")


def split_plan_rows(table: pa.Table) -> tuple[pa.Table, pa.Table]:
    """Return the other rows of ``table``, and those of a plan."""
    names = [column.name for column in PLAN_COLUMNS if column.name in table.column_names]
    is_plan_row = np.zeros(len(table), np.bool_)
    for values in (table[name] for name in names if table[name].null_count < len(table)):
        cells = values if pa.types.is_floating(values.type) else pc.utf8_length(values.cast(pa.string()))
        is_plan_row |= pc.not_equal(cells, np.nan if cells is values else 0).fill_null(False).to_numpy()
    if not is_plan_row.any():
        return table, table.slice(0, 0)
    return table.filter(~is_plan_row), table.filter(is_plan_row)


def resolve_plan_rows(rows: pa.Table, index: GridIndex, source: str) -> PlanTerms | None:
    if not len(rows):
        return None
    header = rows.filter(rows["look_ahead_minutes"].is_valid()).to_pylist()
    if len(header) != 1 or not header[0]["look_ahead_minutes"] >= 0:
        raise InputError(f"{source}: a plan's rows need exactly one {_PLAN_ELEMENT!r} with its look_ahead_minutes")
    own_row = resolve_rows(rows, index).own_row

    def gather_cells(name: str, targets: np.ndarray) -> FloatArray:
        values = convert_to_numpy(rows[name], float) if name in rows.column_names else np.full(len(rows), np.nan)
        return np.append(values, np.nan)[own_row[targets]]

    generators, ders = index.list_generator_targets(), index.list_targets(DER_SECTION)
    der_columns = {name: gather_cells(name, ders) for name in DER_COLUMNS}
    offsets = np.cumulative_sum(np.diff(index.sections)[:, DER_SECTION], include_initial=True)
    has_batteries = not np.isnan(der_columns[BATTERY_COLUMNS[0]]).all()
    return PlanTerms(
        header[0]["look_ahead_minutes"],
        header[0]["plan_inputs_digest"] or "",
        {name: gather_cells(name, generators) for name in TERM_COLUMNS},
        {name: pack_slices(values, offsets[:-1], offsets[1:]) for name, values in der_columns.items() if has_batteries},
    )
