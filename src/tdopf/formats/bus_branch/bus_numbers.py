"""The table ``bus_numbers``, and the numbering of buses."""

from collections import Counter
from collections.abc import Iterable
from itertools import count

from tdopf.formats.bus_branch.elements import Bus
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.model.errors import InputError
from tdopf.model.identifiers import normalize_name

FIRST_ASSIGNED_NUMBER = 1_000_001  # Above every PSS/E bus number.


def list_bus_number_columns(bus_names: Iterable[str]) -> list[Column]:
    return [
        Column("id", required=True, is_data_cell=bool, known_names=frozenset(map(normalize_name, bus_names))),
        Column("bus", ColumnKind.INTEGER, required=True),
    ]


def read_bus_numbers(table: Table) -> dict[str, int]:
    """Return the numbers by normalized identifier or name."""
    numbers: dict[str, int] = {}
    problems = []
    for index, record in enumerate(table.to_records()):
        key = normalize_name(record["id"] or "")
        if not key or record["bus"] is None or record["bus"] < 0:
            problems.append(f"{table.describe_row(index)}: expected an id, and a bus number of at least 0")
        elif key in numbers:
            problems.append(f"{table.describe_row(index)}: id {key!r}: duplicate row")
        numbers[key] = record["bus"]
    if problems:
        raise InputError(*problems)
    return numbers


def compute_first_assigned_number(listed_numbers: dict[str, int]) -> int:
    return max([FIRST_ASSIGNED_NUMBER - 1, *listed_numbers.values()]) + 1


def assign_bus_numbers(buses: list[Bus], listed_numbers: dict[str, int]) -> dict[Bus, int]:
    """Return, in ascending order, each bus's number in ``listed_numbers``, or else its own, or else a new one."""
    unused, numbers, problems = dict(listed_numbers), {}, []
    new_numbers = count(compute_first_assigned_number(listed_numbers))
    bus_counts = Counter[int]()
    for bus in buses:
        keys = {normalize_name(text) for names in bus.list_names() for text in names} & listed_numbers.keys()
        problems += [f"bus_numbers: {key!r} names several buses" for key in keys if unused.pop(key, None) is None]
        number = min((listed_numbers[key] for key in keys), default=bus.number)
        numbers[bus] = next(new_numbers) if number is None else number
        bus_counts.update({numbers[bus], *(listed_numbers[key] for key in keys)})
    problems += [f"bus_numbers: no bus has the identifier or name {key!r}" for key in unused]
    problems += [
        f"bus_numbers: {bus_count} buses have the number {number}"
        for number, bus_count in bus_counts.items()
        if bus_count > 1
    ]
    if problems:
        raise InputError(*problems)
    return dict(sorted(numbers.items(), key=lambda item: item[1]))
