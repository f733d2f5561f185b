"""The parts of a PSS/E RAW file that bear on an optimal power flow, but that pypowsybl omits without an error."""

import csv
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import takewhile
from typing import NamedTuple

from tdopf.model.errors import InputError

Record = defaultdict[int, str]  # Fields by position; an omitted one is empty.

_COMMENT = re.compile(r"('[^']*')|/.*")
_SECTIONS = (
    *(
        "system",
        "bus",
        "load",
        "fixed shunt",
        "generator",
        "branch",
        "switch",
        "transformer",
        "area",
        "two-terminal DC",
    ),
    *("VSC DC", "impedance correction", "multi-terminal DC", "multi-section line", "zone", "transfer", "owner"),
    *("FACTS", "switched shunt", "GNE device", "induction machine"),
)
_VERSION_35_SECTIONS = ("system", "switch")
_REFUSED_SECTIONS = ("multi-terminal DC", "GNE device", "induction machine")


class SwitchingDevice(NamedTuple):
    Index: str  # The identifier, named as in the rows of pypowsybl's tables.
    name: str
    bus_ids: tuple[str, str]
    reactance_per_mva: float  # The per-unit reactance on a base of 1 MVA.
    rating_mva: float
    is_closed: bool


@dataclass(frozen=True, slots=True)
class RawSupplement:
    """Buses are named by pypowsybl's identifiers."""

    voltage_limits_pu: dict[str, tuple[float, float]] = field(default_factory=dict)
    isolated_bus_ids: frozenset[str] = frozenset()
    switching_devices: tuple[SwitchingDevice, ...] = ()


def read_supplement(text: str) -> RawSupplement:
    """Raise ``InputError`` for equipment that neither pypowsybl nor the supplement represents."""
    lines = [line for line in text.splitlines() if not line.startswith("@!")]
    try:
        (header,), records = _split_records(lines[:1]), _split_records(lines[3:])
        is_version_35 = float(header[2]) >= 35
        sections = {
            name: list(takewhile(lambda record: len(record) > 1 or record[0] not in ("0", "Q"), records))
            for name in _SECTIONS
            if is_version_35 or name not in _VERSION_35_SECTIONS
        }
        problems = list(_list_unsupported(sections, is_version_35))
        buses = {_get_bus_id(record[0]): record for record in sections["bus"]}
        supplement = RawSupplement(
            {key: (float(bus[10]), float(bus[9])) for key, bus in buses.items() if bus[9] and bus[10]},  # NVLO, NVHI
            frozenset(key for key, bus in buses.items() if bus[3] == "4"),
            tuple(_convert_switch(record, float(header[1] or 100)) for record in sections.get("switch", [])),
        )
    except (ValueError, csv.Error) as error:
        raise InputError(f"a record is malformed: {error}") from error
    problems += [
        f"switching device {device.Index}: a bus does not exist"
        for device in supplement.switching_devices
        if not buses.keys() >= set(device.bus_ids)
    ]
    if problems:
        raise InputError(*problems)
    return supplement


def _list_unsupported(sections: dict[str, list[Record]], is_version_35: bool) -> Iterator[str]:
    for load in sections["load"]:
        if load[2] != "0" and any(float(load[index] or 0) for index in range(7, 11)):
            yield (
                f"load {load[1]!r} at bus {load[0]}: constant-current and constant-admittance parts (IP, IQ, YP, YQ) "
                "are not supported; add them to PL and QL"
            )
    records, table_column = iter(sections["transformer"]), 23 if is_version_35 else 13
    for first in records:
        line_count = 4 if int(first[2] or 0) else 3
        _, *windings = (next(records, defaultdict(str)) for _ in range(line_count))
        if first[11] != "0" and any(int(winding[table_column] or 0) for winding in windings):
            yield f"transformer {first[0]} to {first[1]}: impedance correction tables (TAB) are not supported"
    for device in sections["FACTS"]:
        if int(device[2] or 0) and device[3] != "0":
            yield f"FACTS device {device[0]!r}: series devices are not supported"
    yield from (f"{name} records are not supported" for name in _REFUSED_SECTIONS if sections[name])


def _convert_switch(record: Record, base_mva: float) -> SwitchingDevice:
    return SwitchingDevice(
        Index=f"Sw-{record[0]}-{record[1]}-{record[2]}",
        name=record[20],
        bus_ids=(_get_bus_id(record[0]), _get_bus_id(record[1])),
        reactance_per_mva=float(record[3] or 1e-4) / base_mva,
        rating_mva=float(record[4] or 0),
        is_closed=record[16] != "0",
    )


def _get_bus_id(number: str) -> str:
    return f"B{abs(int(number))}"


def _split_records(lines: list[str]) -> Iterator[Record]:
    for line in filter(None, (_COMMENT.sub(lambda match: match[1] or "", line).strip(" \t,") for line in lines)):
        delimiter = "," if "," in re.sub("'[^']*'", "", line) else " "
        (fields,) = csv.reader([line.expandtabs()], delimiter=delimiter, quotechar="'", skipinitialspace=True)
        yield defaultdict(str, enumerate(map(str.strip, fields)))
