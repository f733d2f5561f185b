"""Names of generators and branches that, unlike row numbers, survive a change of the case's other rows."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from tdopf.model.grid import GridHeader
from tdopf.model.transmission import TransmissionNetwork

IDENTIFIER_FORMS = (
    "a row number, its identifier or unique name in the transmission model, gen.BUS:K or branch.FROM-TO:K"
)
_LISTED_NAME_COUNT = 5
_POSITIONAL_NAME = re.compile(
    r"(?P<prefix>gen|branch)\.(?=.*[-:])(?P<buses>\d{1,18}(?:-\d{1,18})?)(?::(?P<position>\d{1,9}))?"
)


class SwitchingState(NamedTuple):
    """The fields of ``GridHeader`` with these names."""

    joined_bus_numbers: tuple[tuple[int, ...], ...]
    open_bay_elements: tuple[str, ...]
    movable_position_elements: tuple[str, ...]


def normalize_name(name: str) -> str:
    """Return the form in which names are compared: trimmed, in lower case, and with composed accents."""
    return unicodedata.normalize("NFC", name.strip().lower())


def select_usable_names(names: Sequence[str], subject: str, warnings: list[str]) -> tuple[str, ...]:
    """Return ``names`` normalized, with an empty string and a warning for each that would be ambiguous."""
    names = [normalize_name(name) for name in names]
    unusable = {
        name: None for name, count in Counter(names).items() if name and (count > 1 or name.isdigit() or name == "*")
    }
    if unusable:
        listed = ", ".join(map(repr, list(unusable)[:_LISTED_NAME_COUNT]))
        warnings.append(f"{subject}: a name that is repeated or is a number identifies no row: {listed}")
    return tuple("" if name in unusable else name for name in names)


def list_generator_aliases(
    network: TransmissionNetwork, names: Sequence[str], labels: Sequence[str], switching: SwitchingState
) -> dict[str, str]:
    """Map ``gen.BUS:K``, the K-th generator of a bus, and each ``gen.NAME`` to ``gen.ROW``."""
    buses = [(number,) for number in network.buses.number[network.generators.bus_index].tolist()]
    return _format_aliases("gen", dict(_list_positional_names("gen", buses, switching)), names, labels)


def list_branch_aliases(
    network: TransmissionNetwork, names: Sequence[str], labels: Sequence[str], switching: SwitchingState
) -> dict[str, str]:
    """Map ``branch.FROM-TO:K``, the K-th branch between two buses, and each ``branch.NAME`` to ``branch.ROW``.

    The buses may be in either order, and ``:K`` may be omitted if no branch is parallel.
    """
    numbers, branches = network.buses.number, network.branches
    ends = zip(numbers[branches.from_index].tolist(), numbers[branches.to_index].tolist(), strict=True)
    pairs = [(min(pair), max(pair)) for pair in ends]
    return _format_aliases("branch", dict(_list_positional_names("branch", pairs, switching)), names, labels)


def create_alias_resolver(header: GridHeader) -> Callable[[str], str]:
    """Return a function from an element's name to the one in the index. It lists a class's aliases on first use."""

    @cache
    def list_aliases(class_name: str) -> dict[str, str]:
        switching = SwitchingState(
            header.joined_bus_numbers, header.open_bay_elements, header.movable_position_elements
        )
        if class_name == "gen":
            return list_generator_aliases(
                header.transmission, header.generator_names, header.generator_labels, switching
            )
        if class_name == "branch":
            return list_branch_aliases(header.transmission, header.branch_names, header.branch_labels, switching)
        return {"feeder": "limits"}

    return lambda name: list_aliases(name.partition(".")[0]).get(name, name)


def _list_positional_names(
    prefix: str, row_buses: Sequence[tuple[int, ...]], switching: SwitchingState
) -> Iterator[tuple[str, int]]:
    """Yield each name with its row, unless it could also mean another row.

    That is so if only connected rows may have been counted, or only those of one of several joined buses, or if
    switching between busbars can give the position to another row.
    """
    rows_by_buses = defaultdict(list)
    for row, buses in enumerate(row_buses):
        rows_by_buses[buses].append(row)
    joined_numbers = {group[0]: group for group in switching.joined_bus_numbers}
    open_elements, movable_elements = set(switching.open_bay_elements), set(switching.movable_position_elements)
    for buses, rows in rows_by_buses.items():
        if len(rows) > 1 and not joined_numbers.keys().isdisjoint(buses):
            continue
        connected_rows = [row for row in rows if f"{prefix}.{row + 1}" not in open_elements]
        suffixes = {
            f":{index + 1}": row for index, row in enumerate(rows) if connected_rows[index : index + 1] in ([], [row])
        }
        if len(buses) > 1 and len(rows) == 1:
            suffixes[""] = rows[0]
        suffixes = {suffix: row for suffix, row in suffixes.items() if f"{prefix}.{row + 1}" not in movable_elements}
        for numbers in product(*(joined_numbers.get(number, (number,)) for number in buses)):
            for ordered in (numbers, numbers[::-1]):
                name = "-".join(map(str, ordered))
                yield from ((name + suffix, row) for suffix, row in suffixes.items())


def describe_ambiguous_name(
    network: TransmissionNetwork,
    names: dict[str, Sequence[str]],
    joined_bus_numbers: tuple[tuple[int, ...], ...],
    element: str,
) -> str:
    """Return the identifiers to use for a positional name without an alias; it is empty if its buses have no such row.

    ``names`` has the identifiers of the rows of ``gen`` and of ``branch``.
    """
    if not (match := _POSITIONAL_NAME.fullmatch(normalize_name(element))):
        return ""
    prefix, own_numbers = match["prefix"], {number: group[0] for group in joined_bus_numbers for number in group}
    numbers = sorted(own_numbers.get(int(text), int(text)) for text in match["buses"].split("-"))
    ends = (
        [network.generators.bus_index] if prefix == "gen" else [network.branches.from_index, network.branches.to_index]
    )
    if len(ends) != len(numbers):
        return ""
    rows = np.flatnonzero((np.sort(network.buses.number[np.column_stack(ends)]) == numbers).all(axis=1)).tolist()
    identifiers = [f"{prefix}.{name}" for row in rows for name in names.get(prefix, ())[row : row + 1] if name]
    if not identifiers or int(match["position"] or 1) > len(rows):
        return ""
    return f"this name is ambiguous, because it can mean another row; use an identifier: {', '.join(identifiers)}"


def is_reversed_branch_name(
    network: TransmissionNetwork, joined_bus_numbers: tuple[tuple[int, ...], ...], element: str, row: int
) -> bool:
    """Return whether the normalized ``element`` is ``branch.TO-FROM`` of the branch ``row``, with or without ``:K``."""
    match = _POSITIONAL_NAME.fullmatch(element)
    own_numbers = {number: group[0] for group in joined_bus_numbers for number in group}
    numbers = [own_numbers.get(int(text), int(text)) for text in match["buses"].split("-")] if match else []
    return numbers == network.buses.number[[network.branches.to_index[row], network.branches.from_index[row]]].tolist()


def _format_aliases(prefix: str, rows: dict[str, int], names: Sequence[str], labels: Sequence[str]) -> dict[str, str]:
    """``names`` take precedence over the keys of ``rows``, and those over ``labels``."""
    rows = {label: row for row, label in enumerate(labels) if label} | rows
    # The names in a stored model of format version 2 may have decomposed accents.
    rows |= {normalize_name(name): row for row, name in enumerate(names) if name}
    return {f"{prefix}.{alias}": f"{prefix}.{row + 1}" for alias, row in rows.items()}
