"""The tables of reserve zones and of interfaces. Each kind has one table of named groups, and one of their members."""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from tdopf.formats.grid.tables import Record
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.formats.text import CONTROL_CHARACTER
from tdopf.model.errors import InputError
from tdopf.model.identifiers import normalize_name
from tdopf.model.transmission import Interfaces, Reserves

RESERVE_ZONE_COLUMNS = (Column("zone", required=True), Column("requirement_mw", ColumnKind.NUMBER, required=True))
RESERVE_OFFER_COLUMNS = (
    Column("zone", required=True),
    Column("element", required=True),
    Column("reserve_max_mw", ColumnKind.NUMBER),
    Column("reserve_cost_per_mwh", ColumnKind.NUMBER),
)
INTERFACE_COLUMNS = (
    Column("interface", required=True),
    Column("flow_min_mw", ColumnKind.NUMBER),
    Column("flow_max_mw", ColumnKind.NUMBER),
)
INTERFACE_BRANCH_COLUMNS = (
    Column("interface", required=True),
    Column("element", required=True),
    Column("direction", ColumnKind.NUMBER),
)
# By their keys in grid.toml.
RESERVE_TABLES: dict[str, Sequence[Column]] = {
    "reserve_zones": RESERVE_ZONE_COLUMNS,
    "reserve_offers": RESERVE_OFFER_COLUMNS,
}
INTERFACE_TABLES: dict[str, Sequence[Column]] = {
    "interfaces": INTERFACE_COLUMNS,
    "interface_branches": INTERFACE_BRANCH_COLUMNS,
}

_MAX_NAME_LENGTH = 100
_MAX_GROUP_COUNT = 1000


class NamedRow(NamedTuple):
    row: int
    sign: float = 1.0  # -1 if the name states a branch's buses in the reverse of the model's order.


RowFinder = Callable[[str], NamedRow]  # From a normalized element name. It raises ``InputError``.


def read_reserves(
    zones: Table, offers: Table, generator_count: int, find_generator: RowFinder, problems: list[str]
) -> Reserves | None:
    """Return None without zones. A value in a generator's own row takes precedence over that of ``gen.*``."""
    groups = _read_groups(zones, "zone", lambda record: _check_amount(record, "requirement_mw", True), problems)
    index_by_name = {name: index for index, name in enumerate(groups)}
    is_member, seen = np.zeros((len(groups), generator_count), bool), set()
    values: dict[str, dict[int | None, float]] = {"reserve_max_mw": {}, "reserve_cost_per_mwh": {}}
    for row_index, record in enumerate(offers.to_records()):
        with report_row(offers, row_index, record, "zone", problems):
            zone, element = _find_group(index_by_name, record, "zone", zones), normalize_name(record["element"] or "")
            row = None if element == "gen.*" else find_generator(element).row
            if (zone, row) in seen:
                raise InputError("duplicate row")
            seen.add((zone, row))
            is_member[zone, slice(None) if row is None else row] = True
            for name, stated in values.items():
                _check_amount(record, name)
                if record[name] is not None and stated.setdefault(row, record[name]) != record[name]:
                    raise InputError(f"{name} is {record[name]:g}, but {stated[row]:g} in its row of another zone")
    max_mw, cost_per_mwh = (
        np.array([stated.get(row, stated.get(None, default)) for row in range(generator_count)])
        for stated, default in zip(values.values(), (math.inf, 0.0), strict=True)
    )
    requirement_mw = np.array([record["requirement_mw"] for record in groups.values()], float)
    return Reserves(tuple(groups), requirement_mw, is_member, cost_per_mwh, max_mw) if groups else None


def read_interfaces(limits: Table, branches: Table, find_branch: RowFinder, problems: list[str]) -> Interfaces | None:
    """Return None without interfaces."""
    groups = _read_groups(limits, "interface", _check_flow_limits, problems)
    index_by_name, signs = {name: index for index, name in enumerate(groups)}, {}
    listed = {normalize_name(record["interface"] or "") for record in branches.to_records()}
    problems += [f"{branches.source}: interface {name!r} has no branch" for name in groups if name not in listed]
    for row_index, record in enumerate(branches.to_records()):
        with report_row(branches, row_index, record, "interface", problems):
            interface = _find_group(index_by_name, record, "interface", limits)
            row, sign = find_branch(normalize_name(record["element"] or ""))
            if record["direction"] not in (None, 1, -1):
                raise InputError(f"direction is {record['direction']:g}; expected 1 or -1")
            if (interface, row) in signs:
                raise InputError("the interface already has this branch")
            signs[interface, row] = sign * (record["direction"] or 1.0)
    if not signs:
        return None
    flow_min_mw, flow_max_mw = np.array([_get_flow_limits(record) for record in groups.values()]).T.copy()
    interface_index, branch_index = np.array(list(signs), np.int32).T.copy()
    sign_array = np.array(list(signs.values()))
    return Interfaces(tuple(groups), flow_min_mw, flow_max_mw, interface_index, branch_index, sign_array)


@contextmanager
def report_row(table: Table, row_index: int, record: Record, kind: str, problems: list[str]) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        names = [f"{column} {record[column] or ''!r}" for column in (kind, "element") if column in record]
        problems.append(f"{table.describe_row(row_index)}: {', '.join(names)}: {error}")


def _read_groups(
    table: Table, kind: str, check_record: Callable[[Record], None], problems: list[str]
) -> dict[str, Record]:
    records = table.to_records()
    if len(records) > _MAX_GROUP_COUNT:
        raise InputError(f"{table.source}: the table has {len(records)} rows; expected at most {_MAX_GROUP_COUNT}")
    groups: dict[str, Record] = {}
    for row_index, record in enumerate(records):
        with report_row(table, row_index, record, kind, problems):
            name = normalize_name(record[kind] or "")
            if not 0 < len(name) <= _MAX_NAME_LENGTH or name == "*" or CONTROL_CHARACTER.search(name):
                raise InputError(f"expected a name other than '*' of 1 to {_MAX_NAME_LENGTH} printable characters")
            if groups.setdefault(name, record) is not record:
                raise InputError("duplicate row")
            check_record(record)
    return groups


def _find_group(index_by_name: dict[str, int], record: Record, kind: str, groups: Table) -> int:
    if (index := index_by_name.get(normalize_name(record[kind] or ""))) is None:
        raise InputError(f"{groups.source} has no such {kind}")
    return index


def _check_amount(record: Record, name: str, is_required: bool = False) -> None:
    if (value := record[name]) is None:
        if is_required:
            raise InputError(f"{name} is empty")
    elif name == "reserve_cost_per_mwh":
        if not math.isfinite(value):
            raise InputError(f"{name} {value:g} must be finite")
    elif not 0 <= value < math.inf:
        raise InputError(f"{name} {value:g} must be at least 0 and finite")


def _get_flow_limits(record: Record) -> tuple[float, float]:
    lower_mw, upper_mw = record["flow_min_mw"], record["flow_max_mw"]
    return -math.inf if lower_mw is None else lower_mw, math.inf if upper_mw is None else upper_mw


def _check_flow_limits(record: Record) -> None:
    lower_mw, upper_mw = _get_flow_limits(record)
    if not lower_mw <= upper_mw or lower_mw == math.inf or upper_mw == -math.inf:
        raise InputError(f"no flow is within flow_min_mw {lower_mw:g} and flow_max_mw {upper_mw:g}")
