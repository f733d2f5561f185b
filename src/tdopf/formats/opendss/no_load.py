"""No-load voltages to ground that do not depend on stray admittances.

The engine's no-load solution omits shunt capacitors. Where they alone ground a section, or nothing does, it leaves the
voltages to ground to ``ppm_antifloat``, which displaces those of an open delta by as much as 1 pu.
"""

from dataclasses import replace

import numpy as np

from tdopf.formats.opendss.connections import build_connections
from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.primitives import OPEN_CONDUCTOR_SIEMENS, Primitives
from tdopf.formats.opendss.reference import solve_no_load
from tdopf.model.arrays import BoolArray, ComplexArray, IndexArray
from tdopf.model.circuit import GROUND
from tdopf.model.grounding import compute_centring_siemens, compute_floating_mode, find_floating_nodes

_MAX_NEUTRAL_FRACTION = 0.1  # Of the voltage across a capacitor.


def compute_no_load_volts(
    engine: Engine, primitives: Primitives, bus_index: IndexArray, source_ports: IndexArray
) -> ComplexArray:
    """Return the node volts without loads and DERs, and with only those shunt capacitors that ground a section."""
    volts = solve_no_load(engine)
    is_shunt = _find_shunt_capacitor_conductors(primitives, bus_index)
    connections = build_connections(replace(primitives, is_switched_off=primitives.is_switched_off | is_shunt))
    is_floating = find_floating_nodes(compute_floating_mode(connections, len(bus_index), source_ports))
    if not is_floating.any():
        return volts
    shunts = _list_grounding_capacitors(primitives, is_shunt, is_floating, np.append(volts, 0))
    is_floating = find_floating_nodes(
        compute_floating_mode(build_connections(primitives), len(bus_index), source_ports)
    )
    siemens = compute_centring_siemens(connections, bus_index, is_floating)
    shunts += [(node, GROUND, siemens[node]) for node in np.flatnonzero(siemens).tolist()]
    return solve_no_load(engine, shunts) if shunts else volts


def _find_shunt_capacitor_conductors(primitives: Primitives, bus_index: IndexArray) -> BoolArray:
    """Mark the conductors of each capacitor whose nodes all belong to one bus."""
    element, is_connected = primitives.element, primitives.node != GROUND
    bus, element_bus = bus_index[primitives.node], np.zeros(len(primitives.name), np.int32)
    element_bus[element[is_connected]] = bus[is_connected]
    is_series = np.bincount(element, is_connected & (bus != element_bus[element])) > 0
    return (np.strings.startswith(primitives.name, b"capacitor.") & ~is_series)[element]


def _list_grounding_capacitors(
    primitives: Primitives, is_shunt: BoolArray, is_floating: BoolArray, volts: ComplexArray
) -> list[tuple[int, int, complex]]:
    """Return the nodes and siemens of each capacitor phase from a floating node to ground or to a grounded neutral."""
    is_entry = is_shunt[primitives.row] & (np.abs(primitives.siemens) > OPEN_CONDUCTOR_SIEMENS)
    first, second = primitives.node[primitives.row[is_entry]], primitives.node[primitives.column[is_entry]]
    is_neutral = np.abs(volts[second]) <= _MAX_NEUTRAL_FRACTION * np.abs(volts[first] - volts[second])
    is_kept = is_floating[first] & ~is_floating[second] & is_neutral
    siemens = -primitives.siemens[is_entry]
    return list(zip(first[is_kept].tolist(), second[is_kept].tolist(), siemens[is_kept].tolist(), strict=True))
