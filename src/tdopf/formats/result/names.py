"""The columns that give a result's transmission elements the names that their model has for them."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.model.grid import GridHeader, ModelNames
from tdopf.model.result_tables import FEEDER_TABLES, INITIAL_STATE, RESULT_TABLES
from tdopf.model.transmission import find_bus_indices

_ROW_CLASSES = ("gen", "branch", "dcline")
_BUS_COLUMNS = ("bus", "from_bus", "to_bus")
_NAMED_FILES = {table.file_name for table in RESULT_TABLES if table not in (*FEEDER_TABLES, INITIAL_STATE)}


def get_model_names(header: GridHeader) -> dict[str, ModelNames]:
    """A model before version 5 has only those of its generators and branches, in lower case."""
    if header.model_names is not None:
        return header.model_names
    pairs = {
        "gen": (header.generator_names, header.generator_labels),
        "branch": (header.branch_names, header.branch_labels),
    }
    return {
        kind: ModelNames(tuple(label or key for key, label in zip(keys, labels, strict=True)), keys)
        if labels
        else ModelNames(keys)
        for kind, (keys, labels) in pairs.items()
        if any(keys)
    }


def add_result_names(header: GridHeader, files: Mapping[str, bytes]) -> dict[str, bytes]:
    return {name: add_names(header, data) if name in _NAMED_FILES else data for name, data in files.items()}


def add_names(header: GridHeader, data: bytes) -> bytes:
    """Return the Parquet table ``data`` with those of ``NAME_COLUMNS`` that apply to it and that the model can fill."""
    if not (names := get_model_names(header)):
        return data
    table = decode_table(data)
    own_column = next((name for name in (*_ROW_CLASSES, "element") if name in table.column_names), "")
    own_column = own_column or ("bus" if "feeder" not in table.column_names else "")
    for column in (own_column, *(name for name in (*_BUS_COLUMNS, "outage") if name != own_column)):
        if column not in table.column_names:
            continue
        is_text = column in ("element", "outage")
        kinds = list(names) if is_text else [kind for kind in names if kind == column.rpartition("_")[2]]
        if column == "outage":
            kinds = [kind for kind in kinds if kind != "bus"]
        if not kinds:
            continue
        elements = pc.dictionary_encode(_select_transmission_cells(table, column) if is_text else table[column])
        elements = elements.combine_chunks()
        keys = [str(each) if is_text else f"{kinds[0]}.{each}" for each in elements.dictionary.to_pylist()]
        found = _find_names(header, names, keys)
        prefix = "" if column == own_column else f"{column}_"
        table = table.append_column(f"{prefix}name", pa.array(found[0], pa.string()).take(elements.indices))
        if not prefix and any(names[kind].identifiers for kind in kinds):
            table = table.append_column("id", pa.array(found[1], pa.string()).take(elements.indices))
    return encode_table(table)


def _select_transmission_cells(table: pa.Table, column: str) -> pa.ChunkedArray:
    return (
        pc.if_else(table["feeder"].is_null(), table[column], None) if "feeder" in table.column_names else table[column]
    )


def _find_names(header: GridHeader, names: dict[str, ModelNames], elements: Sequence[str]) -> list[list[str | None]]:
    """Return the name, and then the identifier, of each element such as ``gen.7``; None where it has none."""
    found: list[list[str | None]] = [[None] * len(elements), [None] * len(elements)]
    parts = [element.partition(".") for element in elements]
    for kind, own in names.items():
        rows = [row for row, (prefix, _, key) in enumerate(parts) if prefix == kind and key.isdigit()]
        numbers = [int(parts[row][2]) for row in rows]
        indices = find_bus_indices(header.transmission.buses, numbers) if kind == "bus" else np.array(numbers, int) - 1
        for cells, texts in zip(found, (own.names, own.identifiers), strict=True):
            for row, index in zip(rows, indices.tolist(), strict=True) if texts else ():
                cells[row] = texts[index] or None
    return found
