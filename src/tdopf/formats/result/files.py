"""The files of a result: their names, and access to them without the grid."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from tdopf.filesystem.durability import sync_path
from tdopf.formats.tables.parquet_input import copy_to_arrow
from tdopf.model.errors import InputError
from tdopf.model.result_tables import (
    BRANCHES,
    INITIAL_STATE,
    LIMITS,
    NODES,
    PRICES,
    RESULT_TABLES,
    VIOLATIONS,
    Origin,
    list_tables,
)

FORMAT_VERSION = 1

SUMMARY_FILE = "summary.json"
NODES_FILE, LIMITS_FILE, VIOLATIONS_FILE = NODES.file_name, LIMITS.file_name, VIOLATIONS.file_name
INITIAL_STATE_FILE, BRANCHES_FILE, PRICES_FILE = INITIAL_STATE.file_name, BRANCHES.file_name, PRICES.file_name
_STORED_TABLES = [table for table in RESULT_TABLES if table.origin is not Origin.DERIVED]
RESULT_FILES = (SUMMARY_FILE, *(table.file_name for table in _STORED_TABLES if not table.condition))
_OPTIONAL_FILES = tuple(table.file_name for table in _STORED_TABLES if table.condition)
DERIVED_FILES = tuple(table.file_name for table in list_tables(Origin.DERIVED))
_PENDING_SUMMARY_FILE = f"{SUMMARY_FILE}.tmp"


def decode_table(data: bytes, feeder: str | None = None) -> pa.Table:
    """Decode a result table or a node part; with ``feeder``, only the row groups and rows of that feeder."""
    if feeder is None:
        return pq.ParquetFile(pa.BufferReader(data), pre_buffer=False).read(use_threads=False)  # Starts no threads.
    reader = pa.BufferReader(copy_to_arrow(data))
    return pq.read_table(reader, filters=[("feeder", "=", feeder.lower())], use_threads=False)


def split_table_by_feeder(data: bytes) -> dict[str, pa.Table]:
    """Decode a published table, in which the rows of a feeder are consecutive. A feeder without rows has no key."""
    from pyarrow import compute

    table = decode_table(data)
    runs = compute.run_end_encode(table["feeder"].combine_chunks())
    bounds = pairwise([0, *runs.run_ends.to_pylist()])
    return {name: table[start:end] for name, (start, end) in zip(runs.values.to_pylist(), bounds, strict=True)}


def write_result_directory(directory: Path, files: Mapping[str, bytes]) -> None:
    """Write ``files``, replacing an earlier result. A summary marks a complete result, even after a power loss."""
    if (directory / "outages.parquet").exists() and not (directory / SUMMARY_FILE).exists():
        raise InputError(f"{directory}: it holds an N-1 screening, whose {VIOLATIONS_FILE} a result would replace")
    directory.mkdir(parents=True, exist_ok=True)
    (directory / SUMMARY_FILE).unlink(missing_ok=True)
    sync_path(directory)
    for name in RESULT_FILES + _OPTIONAL_FILES + DERIVED_FILES:
        (directory / name).unlink(missing_ok=True)
    for name, data in files.items():
        path = directory / (_PENDING_SUMMARY_FILE if name == SUMMARY_FILE else name)
        path.write_bytes(data)
        sync_path(path)
    sync_path(directory)
    (directory / _PENDING_SUMMARY_FILE).replace(directory / SUMMARY_FILE)
    sync_path(directory)


def read_result_directory(directory: Path, names: Sequence[str] = RESULT_FILES + _OPTIONAL_FILES) -> dict[str, bytes]:
    """Return the files of ``names`` that ``directory`` holds."""
    if not (directory / SUMMARY_FILE).is_file():
        raise InputError(f"{directory}: not a result directory; it has no {SUMMARY_FILE}")
    paths = [directory / name for name in names]
    return {path.name: path.read_bytes() for path in paths if path.is_file()}
