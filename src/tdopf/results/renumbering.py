"""Gives the generators, branches and DC lines of one result the row numbers of another model version."""

from collections.abc import Mapping

import pyarrow as pa

from tdopf.formats.result.decoding import decode_named_table
from tdopf.formats.result.identities import decode_branch_identities, decode_identities
from tdopf.model.generator_identity import NO_MATCH, GeneratorIdentity, match_generators

RowNumbers = dict[str, dict[int, int]]  # By key column, then by the row number in the base result.

_FILE_NAMES = {"gen": "generators.parquet", "branch": "branches.parquet", "dcline": "dc_lines.parquet"}


def match_row_numbers(base: Mapping[str, bytes], other: Mapping[str, bytes]) -> RowNumbers:
    """Return the number in ``other`` of each row of the tables that both have. Without a match, it is negative."""
    numbers: RowNumbers = {}
    for key, file_name in _FILE_NAMES.items():
        if file_name in base and file_name in other:
            columns = [key, "bus"] if key == "gen" else [key, "from_bus", "to_bus"]
            tables = [decode_named_table(files, file_name, columns) for files in (base, other)]
            bus_pairs: dict[tuple[int, int], int] = {}
            before, after = (
                decode_identities(table) if key == "gen" else _list_link_identities(table, bus_pairs)
                for table in tables
            )
            old, new = (table[key].to_pylist() for table in tables)
            matches = zip(old, _match_identities(before, after), strict=True)
            numbers[key] = {number: -number if row == NO_MATCH else new[row] for number, row in matches}
    return numbers


def _list_link_identities(table: pa.Table, bus_pairs: dict[tuple[int, int], int]) -> list[GeneratorIdentity]:
    """Return identities whose ``bus`` is the index of the row's buses in ``bus_pairs``, which this extends."""
    ends = zip(table["from_bus"].to_pylist(), table["to_bus"].to_pylist(), strict=True)
    return [
        GeneratorIdentity(bus_pairs.setdefault(pair, len(bus_pairs)), name, digest, digest)
        for pair, (name, digest) in zip(ends, decode_branch_identities(table), strict=True)
    ]


def _match_identities(before: list[GeneratorIdentity], after: list[GeneratorIdentity]) -> list[int]:
    """Unnamed rows that are ambiguous count as edited in place if both their row and their bus are unchanged."""
    matches = match_generators(before, after, assumes_reordering=False).tolist()
    for row in set(range(min(len(before), len(after)))) - set(matches):
        if (
            matches[row] == NO_MATCH
            and before[row].bus == after[row].bus
            and not (before[row].name and after[row].name)
        ):
            matches[row] = row
    return matches


def renumber_rows(table: pa.Table, numbers: RowNumbers) -> pa.Table:
    """Return a table of the base result with the other's numbers in its key column, or in ``element`` for limits."""
    if numbers and "limit" in table.column_names:
        names = {f"{key}.{old}": f"{key}.{new}" for key, rows in numbers.items() for old, new in rows.items()}
        rows = zip(table["feeder"].to_pylist(), table["element"].to_pylist(), strict=True)
        return _replace_column(table, "element", [name if feeder else names.get(name, name) for feeder, name in rows])
    for key in numbers.keys() & set(table.column_names):
        table = _replace_column(table, key, [numbers[key][number] for number in table[key].to_pylist()])
    return table


def _replace_column(table: pa.Table, name: str, values: list[str] | list[int]) -> pa.Table:
    return table.set_column(table.column_names.index(name), name, pa.array(values, table[name].type))
