"""The reduction of a whole feeder to what is energised in given switch states. See switching.py."""

import zlib
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, IndexArray, encode_names
from tdopf.model.circuit import Circuit, Regulator, SwitchedCapacitor
from tdopf.model.circuit_parts import (
    compute_new_indices,
    eliminate_nodes,
    find_elements_within,
    join_parts,
    renumber_nodes,
    select_conductors,
    select_connections,
    select_part,
)
from tdopf.model.energisation import (
    find_class_members,
    find_coupled_nodes,
    find_energised_nodes,
    find_series_elements,
    find_supplied_nodes,
)
from tdopf.model.grid import Feeder, FeederConditions, Topology
from tdopf.model.parking import (
    create_parked_elements,
    move_capacitor,
    move_regulator,
    park_conditions,
    park_ders,
    park_loads,
)
from tdopf.model.phase_geometry import find_limited_phases
from tdopf.model.switched_limits import SwitchedLimits, derive_voltage_limits

SwitchStates = tuple[tuple[str, bool], ...]  # Each name with its in_service, sorted.


@dataclass(frozen=True, slots=True)
class Energisation:
    """Masks over the whole feeder."""

    is_closed_line: BoolArray
    is_closed_element: BoolArray
    is_stub: BoolArray  # An element that is open in the model, and keeps an admittance.
    is_energised: BoolArray


class Reduction(NamedTuple):
    feeder: Feeder
    energisation: Energisation
    limits: SwitchedLimits | None  # None unless they were derived.


def has_connections(feeder: Feeder) -> bool:
    """Without them, as before model version 6, a state has the stored limits of its nodes, and no solid neutral."""
    return bool(feeder.switching and feeder.switching.connections)


def count_own_items(whole: Feeder, name: str) -> int:
    """Return how many of the whole feeder's items of the field ``name`` precede the dormant ones."""
    dormant, key = whole.switching and whole.switching.dormant, "port" if name == "voltage_limits" else "name"
    dormant_count = len(getattr(getattr(dormant, name), key)) if dormant else 0
    return len(getattr(getattr(whole.circuit, name), key)) - dormant_count


def _classify_branches(whole: Feeder, states: SwitchStates, field_name: str) -> tuple[BoolArray, BoolArray]:
    """Return the closed branches and the stubs. One that is open in the model can have an entry of each kind."""
    names, switching = getattr(whole.circuit, field_name).name, whole.switching
    is_closing, is_opening = (
        np.isin(names, encode_names([name for name, in_service in states if in_service == value]))
        for value in (True, False)
    )
    is_open = np.isin(names, encode_names(list(switching.closing_commands) if switching else []))
    stub_count = switching.dormant.stub_count if switching and switching.dormant and field_name == "elements" else 0
    is_dormant = np.arange(len(names)) >= count_own_items(whole, field_name) + stub_count
    is_bridge = np.isin(names, encode_names(switching.bridge_names if switching else []))
    is_stub, is_replaced = is_open & ~is_dormant, is_bridge & (is_dormant != bool(states))
    return np.where(is_open, is_closing, ~is_opening) & ~is_stub & ~is_replaced, is_stub & ~is_closing & ~is_opening


def _trace_energisation(whole: Feeder, states: SwitchStates) -> Energisation:
    """A phase is dead if only neutrals couple it to the source, unless the import kept it in that condition."""
    circuit, node_count = whole.circuit, len(whole.circuit.nodes.name)

    def classify_branches(states: SwitchStates) -> tuple[BoolArray, BoolArray, BoolArray]:
        return _classify_branches(whole, states, "lines")[0], *_classify_branches(whole, states, "elements")

    is_line, is_element, is_stub = classify_branches(states)
    is_dead, is_coupling = np.zeros(node_count, np.bool_), is_element
    if has_connections(whole):
        is_phase = find_limited_phases(circuit, node_count)
        is_phase[circuit.source.node] = True
        is_coupling = is_element | (is_stub & ~find_series_elements(circuit))
        is_dead = is_phase & ~find_coupled_nodes(circuit, is_line, is_coupling, is_phase)
        if is_dead[: (own_count := count_own_items(whole, "nodes"))].any():
            is_dead[:own_count] &= find_coupled_nodes(circuit, *classify_branches(())[:2], is_phase)[:own_count]
    return Energisation(is_line, is_element, is_stub, find_energised_nodes(circuit, is_line, is_coupling, is_dead))


def _select_elements(whole: Feeder, energisation: Energisation) -> BoolArray:
    elements, is_energised = whole.circuit.elements, energisation.is_energised
    is_kept = find_elements_within(elements.offset, elements.node, is_energised)
    if has_connections(whole):  # Such a line carries a neutral through a de-energised section.
        is_touched = ~find_elements_within(elements.offset, elements.node, ~is_energised)
        is_kept |= is_touched & find_class_members(elements.name, "line", "reactor")
    return is_kept & (energisation.is_closed_element | energisation.is_stub)


def _reduce_circuit(
    circuit: Circuit, energisation: Energisation, is_element: BoolArray, states: SwitchStates
) -> tuple[Circuit, Topology]:
    """The result still has the voltage limits and the floating neutrals of ``circuit``."""
    is_energised = energisation.is_energised
    lines, elements, loads, ders = circuit.lines, circuit.elements, circuit.loads, circuit.ders
    is_closed_conductor = energisation.is_closed_line.repeat(np.diff(lines.offset))
    kept_lines = select_conductors(lines, is_closed_conductor & is_energised[[lines.from_node, lines.to_node]].all(0))
    is_parked_load, is_parked_der = (
        ~find_elements_within(each.offset, each.port, is_energised) for each in (loads, ders)
    )

    node_index, nodes = compute_new_indices(is_energised), select_part(circuit.nodes, is_energised)
    source = replace(circuit.source, node=node_index[circuit.source.node])
    device_elements = _list_device_elements(circuit)
    parked_elements = device_elements[~is_element[device_elements]]
    selected = select_part(elements, is_element)
    kept = renumber_nodes(eliminate_nodes(selected, is_energised), node_index)
    element_index = compute_new_indices(is_element)
    element_index[parked_elements] = len(kept.name) + np.arange(len(parked_elements))

    def move_device(device: Any) -> Any:
        move = move_regulator if isinstance(device, Regulator) else move_capacitor
        moved = move(device, node_index, None if is_element[device.element_index] else source.node[0])
        return replace(moved, element_index=int(element_index[device.element_index]))

    reduced = replace(
        circuit,
        nodes=replace(nodes, bus_index=np.unique(nodes.bus_index, return_inverse=True)[1].astype(np.int32)),
        source=source,
        lines=renumber_nodes(kept_lines, node_index),
        elements=join_parts(kept, create_parked_elements(elements, elements.name[parked_elements], source.node[0])),
        loads=park_loads(renumber_nodes(loads, node_index), is_parked_load, source.node[0]),
        ders=park_ders(renumber_nodes(ders, node_index), is_parked_der, source.node[0]),
        regulators=tuple(map(move_device, circuit.regulators)),
        capacitors=tuple(map(move_device, circuit.capacitors)),
    )
    kept_names = np.append(kept_lines.name, kept.name)
    present_names = np.setdiff1d(kept_names, elements.name[energisation.is_stub])
    is_line_node, is_element_node = (
        np.isin(each.name, present_names).repeat(np.diff(each.offset)) for each in (lines, elements)
    )
    branch_nodes = np.r_[
        lines.from_node[is_line_node], lines.to_node[is_line_node], elements.node[is_element_node], selected.node
    ]
    dead_names = circuit.nodes.name[np.unique(branch_nodes[~is_energised[branch_nodes]])]
    topology = Topology(
        identifier=zlib.crc32(repr(states).encode()) if states else 0,
        is_parked_load=is_parked_load,
        is_parked_der=is_parked_der,
        closed_names=tuple(name for name, in_service in states if in_service),
        absent_names=np.setdiff1d(np.append(lines.name, elements.name), kept_names),
        dead_node_names=tuple(name.decode() for name in dead_names.tolist()),
    )
    return reduced, topology


def _list_device_elements(circuit: Circuit) -> IndexArray:
    devices: list[Regulator | SwitchedCapacitor] = [*circuit.regulators, *circuit.capacitors]
    return np.array([each.element_index for each in devices], np.int32)


def reduce_whole_feeder(whole: Feeder, states: SwitchStates, *, derives_own_limits: bool = False) -> Reduction:
    """Without ``states``, the feeder keeps the limits of the import unless ``derives_own_limits``."""
    energisation = _trace_energisation(whole, states)
    is_element, node_index = _select_elements(whole, energisation), compute_new_indices(energisation.is_energised)
    circuit, topology = _reduce_circuit(whole.circuit, energisation, is_element, states)
    is_parked_device = ~is_element[_list_device_elements(whole.circuit)]
    conditions, limits = park_conditions(whole.conditions, topology, is_parked_device), None
    if whole.switching and whole.switching.connections and (states or derives_own_limits):
        connections = select_connections(whole.switching.connections, is_element, node_index)
        load_kva = np.array([conditions.load_kw, conditions.load_kvar])
        limits = derive_voltage_limits(circuit, connections, load_kva, _find_limited_load_ports(whole))
        circuit = replace(
            circuit, voltage_limits=limits.voltage_limits, floating_neutral_index=limits.floating_neutral_index
        )
        whole_nodes = np.flatnonzero(energisation.is_energised)[circuit.voltage_limits.port[:, 0]]
        conditions = _copy_bus_limits(whole.circuit, conditions, whole_nodes)
    else:
        is_limit = _select_stored_limits(whole, energisation)
        circuit = replace(
            circuit,
            voltage_limits=renumber_nodes(select_part(circuit.voltage_limits, is_limit), node_index),
            floating_neutral_index=_relabel_neutrals(circuit, topology),
        )
        conditions = select_port_limits(conditions, is_limit)
    return Reduction(replace(whole, circuit=circuit, conditions=conditions, topology=topology), energisation, limits)


def _find_limited_load_ports(whole: Feeder) -> BoolArray:
    """Mark the load ports that have a limit in the model's own states."""
    circuit = whole.circuit
    own_ports = circuit.voltage_limits.port[: count_own_items(whole, "voltage_limits")]
    port_keys = np.array([len(circuit.nodes.name) + 1, 1])
    return np.isin(np.sort(circuit.loads.port) @ port_keys, np.sort(own_ports) @ port_keys)


def _copy_bus_limits(whole: Circuit, conditions: FeederConditions, nodes: np.ndarray) -> FeederConditions:
    """Give the port at each of ``nodes`` the limits of its bus, since voltage levels apply to whole buses."""
    if (by_port := conditions.port_voltage_limits_pu) is None:
        return conditions
    bus_index = whole.nodes.bus_index
    by_bus = np.full((2, bus_index.max() + 1), np.nan)
    by_bus[:, bus_index[whole.voltage_limits.port[:, 0]]] = by_port
    return replace(conditions, port_voltage_limits_pu=by_bus.take(bus_index[nodes], 1))


def _select_stored_limits(whole: Feeder, energisation: Energisation) -> BoolArray:
    port, own_count = whole.circuit.voltage_limits.port, count_own_items(whole, "voltage_limits")
    if has_connections(whole):
        return np.arange(len(port)) < own_count
    is_limit = np.asarray(np.append(energisation.is_energised, True)[port].all(axis=1))
    is_supplied = find_supplied_nodes(whole.circuit, energisation.is_closed_line, energisation.is_closed_element)
    is_limit[own_count:] &= is_supplied[port[own_count:, 0]]
    return is_limit


def _relabel_neutrals(circuit: Circuit, topology: Topology) -> IndexArray | None:
    counts = np.append(np.diff(circuit.loads.offset), np.diff(circuit.ders.offset))
    is_parked_port = np.append(topology.is_parked_load, topology.is_parked_der).repeat(counts)
    neutral_index = circuit.floating_neutral_index
    if neutral_index is None or not (is_member := (neutral_index >= 0) & ~is_parked_port).any():
        return None
    return np.where(is_member, np.unique(neutral_index[is_member]).searchsorted(neutral_index), -1).astype(np.int32)


def select_port_limits(conditions: FeederConditions, is_limit: BoolArray) -> FeederConditions:
    by_port = conditions.port_voltage_limits_pu
    return conditions if by_port is None else replace(conditions, port_voltage_limits_pu=by_port.compress(is_limit, 1))
