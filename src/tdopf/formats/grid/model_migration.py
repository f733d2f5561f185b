"""The migration of earlier model blobs. A migrated model keeps its meaning, so that its cases replay unchanged.

A field whose dataclass default means what the earlier version meant needs no entry here.
"""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from tdopf.formats.bus_branch.bus_numbers import FIRST_ASSIGNED_NUMBER
from tdopf.formats.bus_branch.elements import INTERNAL_VOLTAGE_LIMITS_PU
from tdopf.model.arrays import BoolArray, expand_counts
from tdopf.model.der_rules import create_neutral_rules

Fields = dict[str, Any]  # A decoded dataclass, with dictionaries for the dataclasses in it.
# By the dotted path of each field that a version added or changed: a function from the previous version's fields of the
# dataclass that holds it to its value.
AddedFields = Mapping[str, Callable[[Fields], object]]

_LEG_SUFFIXES = ("-leg1", "-leg2", "-leg3")  # Of the normalized names of the branches that end at a star point.


def _add_rated_currents(circuit: Fields) -> Fields:
    """Version 1 limited the current into each node of the lines among the admittance elements, and nothing else."""
    elements = circuit["elements"]
    sizes, current_max_pu = np.diff(elements["offset"]), elements["current_max_pu"]
    owner, _ = expand_counts(sizes)
    base_amps, is_rated = 1e3 / circuit["nodes"]["base_kv"][elements["node"]], np.isfinite(current_max_pu)
    rated = {
        "element_index": owner[is_rated].astype(np.int32),
        "admittance": (elements["admittance"] * base_amps.repeat(sizes[owner]))[is_rated.repeat(sizes[owner])],
        "max_amps": (current_max_pu * base_amps)[is_rated],
        "winding": np.zeros(is_rated.sum(), np.int32),
        "is_default": np.zeros(is_rated.sum(), np.bool_),
    }
    return elements | {"rated": rated}


def _add_rated_terms(circuit: Fields) -> list[Fields]:
    return [regulator | {"rated_terms": regulator["admittance_terms"][:, :0]} for regulator in circuit["regulators"]]


def _add_der_conditions(feeder: Fields) -> Fields:
    ders, names = feeder["circuit"]["ders"], ("nominal_kw", "stored_kwh", "q_min_kvar", "q_max_kvar")
    return feeder["conditions"] | {f"der_{name}": ders[name] for name in names}


def _add_internal_buses(header: Fields) -> Fields:
    """Mark only the buses that are provably star points or boundary points.

    Both have an assigned number and the internal voltage limits, but so has a line tap, whose load is a consumer's.
    """
    network = header["transmission"]
    buses, branches, (lowest, highest) = network["buses"], network["branches"], INTERNAL_VOLTAGE_LIMITS_PU
    legs = [row for row, name in enumerate(header.get("branch_names", ())) if name.endswith(_LEG_SUFFIXES)]
    is_internal = np.zeros(len(buses["number"]), np.bool_)
    is_internal[branches["to_index"][legs]] = True
    is_internal[branches["to_index"][_find_boundary_lines(buses, branches)]] = True
    is_internal &= (buses["voltage_min_pu"] == lowest) & (buses["voltage_max_pu"] == highest)
    is_internal &= buses["number"] >= FIRST_ASSIGNED_NUMBER
    return network | {"buses": buses | {"is_internal": is_internal if is_internal.any() else None}}


def _find_assigned_buses(header: Fields) -> BoolArray | None:
    """Only a RAW or CGMES model has labels. A gap in the high numbers shows that ``bus_numbers`` listed some."""
    numbers = header["transmission"]["buses"]["number"]
    is_assigned = numbers >= FIRST_ASSIGNED_NUMBER
    is_consecutive = is_assigned.any() and numbers.max() == FIRST_ASSIGNED_NUMBER + is_assigned.sum() - 1
    return is_assigned if header.get("generator_labels") and is_consecutive else None


def _add_bus_flags(header: Fields) -> Fields:
    network = _add_internal_buses(header)
    return network | {"buses": network["buses"] | {"is_assigned": _find_assigned_buses(header)}}


def _find_boundary_lines(buses: Fields, branches: Fields) -> BoolArray:
    """A line to a boundary point has its whole shunt admittance at the from end; any other line is symmetric."""
    if (end_shunts := branches.get("end_shunt_pu")) is None:
        return np.zeros(len(branches["to_index"]), np.bool_)
    is_line = (branches["tap_ratio"] == 1) & (branches["shift_deg"] == 0)
    is_line &= buses["base_kv"][branches["from_index"]] == buses["base_kv"][branches["to_index"]]
    return is_line & (end_shunts[:, 0] != 0) & (end_shunts[:, 1] == 0) & (branches["charging_pu"] == 0)


_VERSION_2_FEEDER_FIELDS: AddedFields = {
    "conditions": _add_der_conditions,
    "circuit.ders.rules": lambda ders: create_neutral_rules(len(ders["name"])),
    "circuit.loads.is_open": lambda loads: np.zeros(len(loads["name"]), np.bool_),
    "circuit.lines.is_default_rating": lambda lines: np.zeros(len(lines["name"]), np.bool_),
    "circuit.elements": _add_rated_currents,
    "circuit.regulators": _add_rated_terms,
}
_VERSION_3_FEEDER_FIELDS: AddedFields = {
    "circuit.voltage_limits.nominal_pu": lambda limits: np.where(limits["is_line_to_line"], np.sqrt(3), 1.0),
    "circuit.elements.rated.is_coil": lambda rated: np.zeros(len(rated["max_amps"]), np.bool_),
    "circuit.ders.is_balanced": lambda ders: np.zeros(len(ders["name"]), np.bool_),
}
# By the version that added them.
ADDED_FEEDER_FIELDS: Mapping[int, AddedFields] = {2: _VERSION_2_FEEDER_FIELDS, 3: _VERSION_3_FEEDER_FIELDS}
ADDED_HEADER_FIELDS: Mapping[int, AddedFields] = {4: {"transmission": _add_bus_flags}}


def add_fields(fields: Fields, added_fields: AddedFields) -> None:
    for path, compute_value in added_fields.items():
        *parents, name = path.split(".")
        owner = fields
        for parent in parents:
            owner = owner[parent]
        owner[name] = compute_value(owner)
