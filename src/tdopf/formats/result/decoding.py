"""Decoding of result files into arrays."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from tdopf.formats.result.files import FORMAT_VERSION, SUMMARY_FILE, decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.formats.tables.resource_errors import raise_if_resource_error
from tdopf.model.errors import InputError
from tdopf.model.grid import Feeder, GridHeader
from tdopf.model.result import (
    Columns,
    Tables,
    build_feeder_solution,
    build_transmission_solution,
    create_empty_columns,
    get_shed_fractions,
    list_feeder_keys,
    list_transmission_keys,
    select_rows,
)
from tdopf.model.result_tables import FEEDER_TABLES, SETPOINT_TABLES, SHEDDING, SOLUTION_TABLES, ResultTable, Schema
from tdopf.model.solution import FeederSolution, TransmissionSolution

_FIGURES = ("objective", "kkt_residual")
_OTHER_FIGURES = (
    "secondary_cost",
    "max_kkt_residual",
    "max_boundary_mismatch_pu",
    "max_limit_violation_pu",
    "max_voltage_error_pu",
)
_LATER_FIGURES = ("unserved_mw", "penalty_cost", "reserve_shortfall_mw")


@contextmanager
def _open_file(files: Mapping[str, bytes], file_name: str) -> Iterator[bytes]:
    """Yield the file's bytes, and report a failure to decode them as bad input."""
    if file_name not in files:
        raise InputError(f"{file_name}: the file is missing from the result")
    try:
        yield files[file_name]
    except (pa.ArrowException, OSError, KeyError, ValueError) as error:
        raise_if_resource_error(error)
        raise InputError(f"{file_name}: not a valid result file: {error}") from error


def convert_columns(table: pa.Table, schema: Schema) -> Columns:
    return {name: convert_to_numpy(table[name], column_type) for name, column_type in schema.items()}


def decode_named_table(files: Mapping[str, bytes], file_name: str, required_columns: Sequence[str]) -> pa.Table:
    with _open_file(files, file_name) as data:
        table = decode_table(data)
        if missing := [name for name in required_columns if name not in table.column_names]:
            raise ValueError(f"it has no column {missing[0]}")
        return table


def decode_summary(files: Mapping[str, bytes]) -> dict[str, Any]:
    with _open_file(files, SUMMARY_FILE) as data:
        summary = msgspec.json.decode(data, type=dict[str, Any])
        if summary.get("format_version") != FORMAT_VERSION:
            raise ValueError(f"format_version is {summary.get('format_version')!r}; expected {FORMAT_VERSION}")
        # Only a result that predates initial_state_digest may lack one of these.
        others = [name for name in _OTHER_FIGURES if name in summary or "initial_state_digest" in summary]
        others += [name for name in _LATER_FIGURES if name in summary]
        for name in (*_FIGURES, *others):
            if type(value := summary.get(name)) not in (int, float) or not abs(summary[name]) <= sys.float_info.max:
                raise ValueError(f"{name} is {value!r:.40}; expected a finite number")
        return summary


def decode_optional_columns(files: Mapping[str, bytes], file_name: str, schema: Schema) -> Columns:
    """Return those columns of ``schema`` that the file has; earlier results lack some."""
    with _open_file(files, file_name) as data:
        table = decode_table(data)
        return convert_columns(table, {name: kind for name, kind in schema.items() if name in table.column_names})


def decode_transmission_tables(files: Mapping[str, bytes]) -> Tables:
    """Return the required columns of ``SOLUTION_TABLES``. Only a table with a condition may be missing."""
    present = [table for table in SOLUTION_TABLES if not table.condition or table.file_name in files]
    return {table.name: _decode_columns(files, table) for table in present}


def _decode_columns(files: Mapping[str, bytes], table: ResultTable, feeder: str | None = None) -> Columns:
    with _open_file(files, table.file_name) as data:
        return convert_columns(decode_table(data, feeder), table.required_schema)


def decode_feeder_tables(files: Mapping[str, bytes], feeder_names: tuple[str, ...]) -> dict[str, Tables]:
    """Return the tables of each of ``feeder_names``, and of any other feeder that has rows."""
    empty_tables = {table.name: create_empty_columns(table.required_schema) for table in FEEDER_TABLES}
    tables_by_feeder = {feeder: dict(empty_tables) for feeder in feeder_names}
    for table in FEEDER_TABLES:
        for feeder, columns in decode_rows_by_feeder(files, table).items():
            tables_by_feeder.setdefault(feeder, dict(empty_tables))[table.name] = columns
    return tables_by_feeder


def decode_rows_by_feeder(files: Mapping[str, bytes], declaration: ResultTable) -> dict[str, Columns]:
    """Return the columns of each feeder that has any rows, with the optional numbers other than prices that it has.

    A null feeder has the empty name.
    """
    with _open_file(files, declaration.file_name) as data:
        table = decode_table(data)
        owners = table["feeder"].cast(pa.string()).fill_null("").combine_chunks().dictionary_encode()
        optional = [column for column in declaration.own_columns if column.type is float and not column.is_price]
        schema = {column.name: float for column in optional if column.name in table.column_names}
        columns = convert_columns(table, declaration.required_schema | schema)
    owner_index = owners.indices.to_numpy()
    row_groups = np.split(np.argsort(owner_index, kind="stable"), np.cumsum(np.bincount(owner_index)))[:-1]
    return {
        feeder: select_rows(columns, rows)
        for feeder, rows in zip(owners.dictionary.to_pylist(), row_groups, strict=True)
    }


def decode_transmission_solution(header: GridHeader, files: Mapping[str, bytes]) -> TransmissionSolution:
    """``files`` needs those of ``list_solution_files``."""
    tables = decode_transmission_tables(files)
    for table in SETPOINT_TABLES:
        if table.is_in_grid(header) != (table.name in tables):
            raise InputError(f"{table.file_name}: a result has this file exactly if this holds: {table.condition}")
    _check_row_keys(tables, list_transmission_keys(header))
    return build_transmission_solution(tables)


def decode_feeder_solution(feeder: Feeder, files: Mapping[str, bytes]) -> FeederSolution:
    """Decode one feeder's solution. Its own node part can replace nodes.parquet in ``files``."""
    tables = {table.name: _decode_columns(files, table, feeder.name) for table in FEEDER_TABLES}
    _check_row_keys(tables, list_feeder_keys(feeder.circuit))
    shedding = _decode_columns(files, SHEDDING) if SHEDDING.file_name in files else None
    return build_feeder_solution(tables, get_shed_fractions(shedding).get(feeder.name, 0.0))


def _check_row_keys(tables: Tables, expected_keys: Mapping[ResultTable, np.ndarray]) -> None:
    for table, expected in expected_keys.items():
        if not np.array_equal(next(iter(tables[table.name].values())), expected):
            raise InputError(
                f"{table.file_name}: the rows do not match the grid; the result is of another model version"
            )
