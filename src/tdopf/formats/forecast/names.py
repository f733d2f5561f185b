"""Resolution of a table's ``feeder`` and ``element`` columns to the targets of a ``GridIndex``."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cache
from itertools import accumulate

import numpy as np
import pyarrow as pa

from tdopf.formats.tables.arrow_arrays import get_string_buffers
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.threads import map_slices
from tdopf.formats.text import fold_engine_case
from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import IndexArray, IntegerArray, encode_names
from tdopf.model.element_index import GridIndex
from tdopf.model.identifiers import IDENTIFIER_FORMS, create_alias_resolver, describe_ambiguous_name, normalize_name
from tdopf.model.name_hashing import NOT_FOUND, HashArray, build_name_table, hash_names, hash_strings

SOURCE_ROW_COLUMN = "source_row"  # In a table that has only some rows of its file: their indices in that file.

_BATCH_ROW_COUNT = 1 << 18
_QUOTED_LENGTH = 100


def describe_row(row: int, feeder: str, element: str) -> str:
    feeder, element = feeder[:_QUOTED_LENGTH], element[:_QUOTED_LENGTH]
    return f"data row {row + 1} ({f'feeder {feeder!r}, ' if feeder else ''}element {element!r})"


@dataclass(frozen=True, slots=True)
class ResolvedRows:
    names: pa.Table
    owner: IndexArray  # Per row; NOT_FOUND for an unknown feeder.
    target: IndexArray  # Per row; NOT_FOUND for an unknown element. For feeder "*", one of the matching targets.
    own_row: IndexArray  # Per target: the row that names it under its own feeder, or NOT_FOUND.
    wildcard_row: IndexArray  # Per target: the row that names it under feeder "*". Empty without such rows.
    first_row: IndexArray  # Per row: the first row with the same names. Empty if no two rows can have the same.
    extracted_rows: IntegerArray = field(default_factory=lambda: np.empty(0, np.int64))  # See limit_rows.
    source_rows: pa.ChunkedArray | None = None

    def get_source_row(self, row: int) -> int:
        return row if self.source_rows is None else int(self.source_rows[row].as_py())

    def is_duplicate(self, row: int) -> bool:
        return bool(len(self.first_row) and self.first_row[row] != row)

    def describe_row(self, row: int) -> str:
        names = ((column[row].as_py() or "").strip() for column in self.names.columns)
        return describe_row(self.get_source_row(row), *names)

    def describe_duplicate(self, row: int, first_row: int) -> str:
        return f"{self.describe_row(row)}: duplicate of data row {self.get_source_row(first_row) + 1}"


@compile_cached(nogil=True)
def _invert_targets(target: IndexArray, target_count: int) -> tuple[IndexArray, bool]:
    """Return the first row of each target, and whether any target has a second one."""
    own_row, has_duplicates = np.full(target_count, NOT_FOUND, np.int32), False
    for row in range(len(target) - 1, -1, -1):
        if target[row] != NOT_FOUND:
            has_duplicates |= own_row[target[row]] != NOT_FOUND
            own_row[target[row]] = row
    return own_row, has_duplicates


def load_resolution_kernels() -> None:
    _invert_targets(np.empty(0, np.int32), 0)


def _hash_cells(cells: pa.Array, convert_hashes: Callable[[HashArray], np.ndarray] = np.asarray) -> np.ndarray:
    """Hash text cells, a null as an empty string. A dictionary's entries are hashed and converted once."""
    if not pa.types.is_dictionary(cells.type) or len(cells.dictionary) > len(cells):
        cells = cells.cast(pa.string())
        return convert_hashes(hash_strings(*get_string_buffers(cells.fill_null("") if cells.null_count else cells)))
    entries = _hash_cells(pa.concat_arrays([cells.dictionary, pa.array([""])]), convert_hashes)
    indices = cells.indices.cast(pa.int32())
    return entries.take((indices.fill_null(len(cells.dictionary)) if indices.null_count else indices).to_numpy())


def _normalize_names(cells: pa.Array, fold_name: Callable[[str], str] = normalize_name) -> pa.Array:
    encoded = cells.cast(pa.string()).dictionary_encode()
    folded = pa.array([fold_name(name) for name in encoded.dictionary.to_pylist()], pa.string())
    return folded.take(encoded.indices)


def _find_targets(index: GridIndex, feeders: pa.Array, elements: pa.Array) -> tuple[np.ndarray, ...]:
    owner, element_hashes = _hash_cells(feeders, index.owners.find_entries), _hash_cells(elements)
    return owner, index.targets.find_entries(element_hashes, owner), element_hashes


def resolve_rows(table: pa.Table, index: GridIndex) -> ResolvedRows:
    """Look up every row of ``table``, in parallel batches."""
    names = table.select(["feeder", "element"])
    wildcard_owner = len(index.header.feeder_names) + 1
    resolve_alias = create_alias_resolver(index.header)
    feeder_hashes = index.targets.hashes[: index.transmission_start]

    @cache
    def fold_element_name(name: str) -> str:
        """Prefer the engine's lower case where it differs and names an element."""
        normal_name, engine_name = normalize_name(name), normalize_name(fold_engine_case(name))
        is_engine_name = engine_name != normal_name and hash_names(encode_names([engine_name]))[0] in feeder_hashes
        return engine_name if is_engine_name else resolve_alias(normal_name)

    owner, target = np.empty((2, len(table)), np.int32)

    def resolve_batch(batch: pa.RecordBatch, start: int) -> HashArray:
        owners, targets, hashes = _find_targets(index, *batch.columns)
        if len(missed := np.flatnonzero(targets == NOT_FOUND)):  # The kernel folds only ASCII case and spaces.
            feeders, elements = batch.take(missed).columns
            folded = _normalize_names(feeders), _normalize_names(elements, fold_element_name)
            owners[missed], targets[missed], hashes[missed] = _find_targets(index, *folded)
        owner[start : start + len(batch)], target[start : start + len(batch)] = owners, targets
        return hashes[owners == wildcard_owner]

    def resolve_slice(rows: slice) -> HashArray:
        batches = names[rows].to_batches(_BATCH_ROW_COUNT)
        starts = accumulate(map(len, batches), initial=rows.start)
        return np.concatenate([np.empty(0, np.uint64), *map(resolve_batch, batches, starts)])

    wildcard_hashes = np.concatenate(map_slices(resolve_slice, len(table)))
    own_row, has_duplicates = _invert_targets(target, len(index.target_kind))
    first_row = np.empty(0, np.int32)
    if has_duplicates or len(wildcard_hashes):
        first_row = np.where(target == NOT_FOUND, np.arange(len(target), dtype=np.int32), own_row[target])
    wildcard_row = np.full(len(own_row) if len(wildcard_hashes) else 0, NOT_FOUND, np.int32)
    if len(wildcard_hashes):
        rows, wildcards = np.flatnonzero(owner == wildcard_owner), build_name_table(wildcard_hashes)
        first_row[rows] = rows[wildcards.find_entries(wildcard_hashes)]
        entries = wildcards.find_entries(feeder_hashes)
        matched = np.flatnonzero(entries != NOT_FOUND)
        wildcard_row[matched] = rows[entries[matched]]
        target[wildcard_row[matched]] = matched
        target[rows] = target[first_row[rows]]
    source_rows = table[SOURCE_ROW_COLUMN] if SOURCE_ROW_COLUMN in table.column_names else None
    return ResolvedRows(names, owner, target, own_row, wildcard_row, first_row, source_rows=source_rows)


def check_names(rows: ResolvedRows, index: GridIndex, problems: ProblemList) -> None:
    """Report unknown feeders, unknown elements and duplicate rows."""
    feeder_count = len(index.header.feeder_names)
    feeder_elements = "load, DER, regulated transformer or controlled capacitor"
    explanations = {
        NOT_FOUND: "unknown feeder",
        feeder_count: f"unknown element; the transmission network has no such bus.N, gen.N or branch.N, "
        f"nor such a dcline.N, shunt.BUS, reserve.ZONE or interface.NAME; "
        f"a generator or branch is named by {IDENTIFIER_FORMS}",
        feeder_count + 1: f"unknown element; no feeder has such a {feeder_elements}",
    }
    default = f"unknown element; the feeder has no such {feeder_elements}; "
    default += "its other branches take only rating_scale, and its buses only voltage limits; "
    default += "a line or capacitor also takes in_service, and a capacitor takes setting only under a CapControl"
    is_unknown = rows.target == NOT_FOUND
    is_unknown[rows.extracted_rows] = False

    def explain_row(row: int) -> str:
        header, owner, ambiguity = index.header, int(rows.owner[row]), ""
        if owner == feeder_count:
            element = str(rows.names["element"][row].as_py())
            names: dict[str, Sequence[str]] = {"gen": header.generator_names, "branch": header.branch_names}
            ambiguity = describe_ambiguous_name(header.transmission, names, header.joined_bus_numbers, element)
        return f"{rows.describe_row(row)}: {ambiguity or explanations.get(owner, default)}"

    problems.add_where(is_unknown, explain_row)
    problems.add_where(
        rows.first_row != np.arange(len(rows.first_row), dtype=np.int32),
        lambda row: rows.describe_duplicate(row, int(rows.first_row[row])),
    )
