"""Gives the buses, generators, branches and DC lines of one result the numbers of another model version."""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import pyarrow as pa

from tdopf.formats.result.decoding import decode_named_table
from tdopf.formats.result.files import LIMITS_FILE
from tdopf.formats.result.identities import decode_branch_identities, decode_first_assigned_bus, decode_identities
from tdopf.model.generator_identity import NO_MATCH, BranchIdentity, GeneratorIdentity, match_generators
from tdopf.model.result_tables import BUSES, GENERATORS, RESULT_TABLES

RowNumbers = dict[str, dict[int, int]]  # By key column, then by the row number in the base result.
Terminals = dict[tuple[str, str], int]  # The bus number by ("gen", "from" or "to", the element's name).

_LINK_TABLES = [table for table in RESULT_TABLES if "from_bus" in table.schema]
_PADDED_CIRCUIT = re.compile(r"(?<=\d)- +")


def match_row_numbers(base: Mapping[str, bytes], other: Mapping[str, bytes]) -> RowNumbers:
    """Return the number in ``other`` of each row that both can identify. Without a match, it is negative."""
    numbers: RowNumbers = {}

    def decode_tables(file_name: str, *columns: str) -> list[pa.Table]:
        is_present = file_name in base and file_name in other
        return [decode_named_table(files, file_name, columns) for files in (base, other) if is_present]

    generators = [
        dict(zip(table["gen"].to_pylist(), decode_identities(table), strict=True))
        for table in decode_tables(GENERATORS.file_name, "gen", "bus")
    ]
    links = {
        link.key[0]: [_list_link_identities(table, link.key[0]) for table in tables]
        for link in _LINK_TABLES
        if (tables := decode_tables(link.file_name, *link.key, "from_bus", "to_bus"))
    }
    if not (has_all_branches := "branch" in links):
        old, new = (decode_branch_identities(decode_named_table(files, LIMITS_FILE, ())) for files in (base, other))
        if old is not None and new is not None:
            links["branch"] = [old, new]
    buses: dict[int, int] = {}
    tables = decode_tables(BUSES.file_name, "bus")
    if first_numbers := [number for number in map(decode_first_assigned_bus, tables) if number is not None]:
        branches = [
            listed + (decode_branch_identities(table) or [])
            for listed, table in zip(links.get("branch", [[], []]), tables, strict=True)
        ]
        old_terminals, new_terminals = map(_list_terminals, generators or [{}, {}], branches)
        old_buses, new_buses = (set(table["bus"].to_pylist()) for table in tables)
        if buses := _match_assigned_buses(old_buses, new_buses, old_terminals, new_terminals, min(first_numbers)):
            numbers["bus"] = buses

    def renumber_bus(number: int) -> int:
        return buses.get(number, number)

    if generators:
        before = {number: item._replace(bus=renumber_bus(item.bus)) for number, item in generators[0].items()}
        numbers["gen"] = _match_identities(before, generators[1])
    for key, (old, new) in links.items():
        old = [link._replace(from_bus=renumber_bus(link.from_bus), to_bus=renumber_bus(link.to_bus)) for link in old]
        numbers[key] = _match_links(old, new, is_complete=has_all_branches or key != "branch")
    return numbers


def _list_terminals(generators: dict[int, GeneratorIdentity], branches: list[BranchIdentity]) -> Terminals:
    terminals = {("gen", item.name): item.bus for item in generators.values()}
    terminals |= {("from", item.name): item.from_bus for item in branches}
    terminals |= {("to", item.name): item.to_bus for item in branches}
    return {key: bus for key, bus in terminals.items() if key[1]}


def _match_assigned_buses(
    old_buses: set[int], new_buses: set[int], old: Terminals, new: Terminals, first_assigned: int
) -> dict[int, int]:
    """Return the new number, negative without a match, of each bus whose number can depend on the other buses.

    Two buses match if they share more named terminals than either does with a third, or as many and their number.
    """
    stable = {number for number in old_buses & new_buses if number < first_assigned}
    shared_counts = Counter((old[key], new[key]) for key in old.keys() & new.keys())
    scores = {pair: (count, pair[0] == pair[1]) for pair, count in shared_counts.items() if stable.isdisjoint(pair)}
    scores_by_bus = defaultdict(list)
    for pair, score in scores.items():
        for key in enumerate(pair):
            scores_by_bus[key].append(score)
    unnamed = (old_buses & new_buses) - {*old.values(), *new.values()}
    matches = {number: -number for number in old_buses - unnamed if number >= first_assigned}
    for pair, score in scores.items():
        is_best = all(sum(rival >= score for rival in scores_by_bus[key]) == 1 for key in enumerate(pair))
        if is_best and max(pair) >= first_assigned:
            matches[pair[0]] = pair[1]
    return matches


def _list_link_identities(table: pa.Table, key: str) -> list[BranchIdentity]:
    stored = {identity.number: identity for identity in decode_branch_identities(table) or ()}
    rows = zip(*(table[name].to_pylist() for name in (key, "from_bus", "to_bus")), strict=True)
    return [stored.get(row[0]) or BranchIdentity(*row) for row in rows]


def _match_links(old: list[BranchIdentity], new: list[BranchIdentity], *, is_complete: bool = True) -> dict[int, int]:
    """Match by the rules for generators, with each pair of buses as one bus.

    Unless the lists have every row, an unnamed one with another impedance may be a parallel branch, and has no match.
    """
    groups: dict[tuple[int, int, str], int] = {}

    def convert_identity(link: BranchIdentity) -> GeneratorIdentity:
        digest = link.impedance_digest
        group = groups.setdefault((link.from_bus, link.to_bus, "" if is_complete else digest), len(groups))
        # A RAW model before format version 4 has the leading blank of a circuit's identifier.
        return GeneratorIdentity(group, _PADDED_CIRCUIT.sub("-", link.name), digest, digest)

    return _match_identities(*({link.number: convert_identity(link) for link in links} for links in (old, new)))


def _match_identities(before: dict[int, GeneratorIdentity], after: dict[int, GeneratorIdentity]) -> dict[int, int]:
    """Unnamed rows that are ambiguous count as edited in place if both their number and their bus are unchanged."""
    indices, numbers = match_generators([*before.values()], [*after.values()], assumes_reordering=False), list(after)
    matches = {old: -old if index == NO_MATCH else numbers[index] for old, index in zip(before, indices, strict=True)}
    for number in (before.keys() & after.keys()) - set(matches.values()):
        old, new = before[number], after[number]
        if matches[number] < 0 and old.bus == new.bus and not (old.name and new.name):
            matches[number] = number
    return matches


def renumber_rows(table: pa.Table, keys: Sequence[str], numbers: RowNumbers) -> pa.Table:
    """Return a table of the base result with the other's numbers in its ``keys``; see ``ResultTable.key``."""
    if numbers and "outage" in keys:
        names = _list_new_names(numbers)
        for key in ("outage", "element"):
            table = _replace_column(table, key, [names.get(name, name) for name in table[key].to_pylist()])
    elif numbers and "element" in keys and table["feeder"].null_count:
        names = _list_new_names(numbers)
        rows = zip(table["feeder"].to_pylist(), table["element"].to_pylist(), strict=True)
        table = _replace_column(table, "element", [name if feeder else names.get(name, name) for feeder, name in rows])
    for key in numbers.keys() & set(keys):
        table = _replace_column(table, key, [numbers[key].get(number, number) for number in table[key].to_pylist()])
    return table


def _list_new_names(numbers: RowNumbers) -> dict[str, str]:
    return {f"{key}.{old}": f"{key}.{new}" for key, rows in numbers.items() for old, new in rows.items()}


def _replace_column(table: pa.Table, name: str, values: list[str] | list[int]) -> pa.Table:
    return table.set_column(table.column_names.index(name), name, pa.array(values, table[name].type))
