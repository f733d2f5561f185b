"""Decoding of result files into arrays."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from tdopf.formats.result.files import DC_LINES_FILE, FORMAT_VERSION, SUMMARY_FILE, decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.formats.tables.resource_errors import raise_if_resource_error
from tdopf.model.arrays import encode_names
from tdopf.model.conditions import get_device_names
from tdopf.model.errors import InputError
from tdopf.model.grid import Feeder, GridHeader
from tdopf.model.result import (
    FEEDER_SCHEMAS,
    Columns,
    Schema,
    Tables,
    build_feeder_solution,
    build_transmission_solution,
    get_transmission_schemas,
)
from tdopf.model.solution import FeederSolution, TransmissionSolution

_FIGURES = ("objective", "kkt_residual")
_OTHER_FIGURES = (
    "secondary_cost",
    "max_kkt_residual",
    "max_boundary_mismatch_pu",
    "max_limit_violation_pu",
    "max_voltage_error_pu",
)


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
    tables = {}
    for name, schema in get_transmission_schemas(DC_LINES_FILE in files).items():
        with _open_file(files, f"{name}.parquet") as data:
            tables[name] = convert_columns(decode_table(data), schema)
    return tables


def decode_feeder_tables(files: Mapping[str, bytes], feeder_names: tuple[str, ...]) -> dict[str, Tables]:
    """Return the tables of each of ``feeder_names``, and of any other feeder that has rows."""
    empty_tables: Tables = {
        name: {column: np.empty(0, column_type) for column, column_type in schema.items()}
        for name, schema in FEEDER_SCHEMAS.items()
    }
    tables_by_feeder = {feeder: dict(empty_tables) for feeder in feeder_names}
    for name, schema in FEEDER_SCHEMAS.items():
        for feeder, columns in decode_rows_by_feeder(files, f"{name}.parquet", schema).items():
            tables_by_feeder.setdefault(feeder, dict(empty_tables))[name] = columns
    return tables_by_feeder


def decode_rows_by_feeder(files: Mapping[str, bytes], file_name: str, schema: Schema) -> dict[str, Columns]:
    """Return the rows of each feeder that has any. A null feeder has the empty name."""
    with _open_file(files, file_name) as data:
        table = decode_table(data)
        owners = table["feeder"].cast(pa.string()).fill_null("").combine_chunks().dictionary_encode()
        columns = convert_columns(table, schema)
    owner_index = owners.indices.to_numpy()
    row_groups = np.split(np.argsort(owner_index, kind="stable"), np.cumsum(np.bincount(owner_index)))[:-1]
    return {
        feeder: {column: values[rows] for column, values in columns.items()}
        for feeder, rows in zip(owners.dictionary.to_pylist(), row_groups, strict=True)
    }


def decode_transmission_solution(header: GridHeader, files: Mapping[str, bytes]) -> TransmissionSolution:
    tables = decode_transmission_tables(files)
    network = header.transmission
    generator_numbers = np.arange(1, len(network.generators.bus_index) + 1)
    keys = [network.buses.number, generator_numbers, encode_names(header.feeder_names)]
    if network.dc_lines is not None:
        keys.append(np.arange(1, len(network.dc_lines.from_index) + 1))
    if len(keys) != len(tables):
        raise InputError(f"{DC_LINES_FILE}: a result has this file exactly if its grid has DC lines")
    _check_row_keys(tables, *keys)
    return build_transmission_solution(tables)


def decode_feeder_solution(feeder: Feeder, files: Mapping[str, bytes]) -> FeederSolution:
    """Decode one feeder's solution. Its own node part can replace nodes.parquet in ``files``."""
    tables = {}
    for name, schema in FEEDER_SCHEMAS.items():
        with _open_file(files, f"{name}.parquet") as data:
            tables[name] = convert_columns(decode_table(data, feeder.name), schema)
    circuit = feeder.circuit
    _check_row_keys(tables, circuit.ders.name, get_device_names(circuit), circuit.nodes.name)
    return build_feeder_solution(tables)


def _check_row_keys(tables: Tables, *expected_keys: np.ndarray) -> None:
    for (name, columns), expected in zip(tables.items(), expected_keys, strict=True):
        if not np.array_equal(next(iter(columns.values())), expected):
            raise InputError(f"{name}.parquet: the rows do not match the grid; the result is of another model version")
