"""A feeder with other states of its lines and capacitors than the model's.

The *whole* feeder has everything that closing can energise. A switched feeder has the energised nodes and branches of
the whole one, but all of its loads, DERs and devices, so that forecasts and tables index them alike in every state.
The de-energised ones are *parked*: they are moved to the source's first node, where they exchange no power.
"""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, IndexArray, NameArray, encode_names
from tdopf.model.circuit import GROUND, AdmittanceElements, Circuit, Ders, Loads, Regulator, SwitchedCapacitor
from tdopf.model.circuit_parts import compute_new_indices, find_elements_within, join_parts, renumber_nodes, select_part
from tdopf.model.conditions import get_device_names
from tdopf.model.energisation import find_energised_nodes, find_supplied_nodes
from tdopf.model.feeder_limits import LimitRow
from tdopf.model.grid import DER_BOUND_FIELDS, DormantPart, Feeder, FeederConditions, Switching, Topology

SwitchStates = tuple[tuple[str, bool], ...]  # Each name with its in_service, sorted.

_NETWORK_FIELDS = ("nodes", "lines", "elements", "voltage_limits")
_IMPEDANCE_MODEL = 2


def list_switch_states(feeder: Feeder, rows: Sequence[LimitRow]) -> SwitchStates:
    """Return the states of ``rows`` that differ from the model's. A controlled capacitor has a setting instead."""
    if not (states := {row.element: bool(row.in_service) for row in rows if not np.isnan(row.in_service)}):
        return ()
    open_names = feeder.switching.closing_commands if feeder.switching else {}
    device_names = {name.decode() for name in get_device_names(feeder.circuit).tolist()}
    changes = (item for item in states.items() if item[0] not in device_names and item[1] == (item[0] in open_names))
    return tuple(sorted(changes))


def build_whole_feeder(feeder: Feeder) -> Feeder:
    """Return the stored ``feeder`` with its dormant part, whose nodes and branches follow its own."""
    if not (feeder.switching and (dormant := feeder.switching.dormant)):
        return feeder
    elements = feeder.circuit.elements
    circuit = replace(
        feeder.circuit, elements=select_part(elements, np.arange(len(elements.name)) < dormant.first_element)
    )
    parts: dict[str, Any] = {
        name: join_parts(getattr(circuit, name), getattr(dormant, name)) for name in _NETWORK_FIELDS
    }
    circuit = replace(dormant.unparked_circuit or circuit, **parts)
    return replace(feeder, circuit=circuit, conditions=dormant.conditions, topology=None)


def store_dormant_part(whole: Feeder, energised: Circuit, switching: Switching) -> Feeder:
    """Invert ``build_whole_feeder``. The nodes and branches of ``whole`` start with those of ``energised``."""
    circuit = whole.circuit

    def select_items(name: str, start: int) -> Any:
        part = getattr(circuit, name)
        return select_part(part, np.arange(len(part.port if name == "voltage_limits" else part.name)) >= start)

    starts = (
        *(len(getattr(energised, name).name) for name in _NETWORK_FIELDS[:-1]),
        len(energised.voltage_limits.port),
    )
    parts = {name: select_items(name, start) for name, start in zip(_NETWORK_FIELDS, starts, strict=True)}
    has_parked = any(
        len(getattr(circuit, name).name) > len(getattr(energised, name).name) for name in ("loads", "ders")
    ) or len(get_device_names(circuit)) > len(get_device_names(energised))
    unparked_circuit = replace(circuit, **parts) if has_parked else None
    dormant = DormantPart(
        **parts, first_element=starts[2], conditions=whole.conditions, unparked_circuit=unparked_circuit
    )
    whole = replace(whole, switching=replace(switching, dormant=dormant))
    if has_parked:
        return _reduce_feeder(whole, _trace_connections(whole, ()), ())
    is_own_limit = np.arange(len(circuit.voltage_limits.port)) < starts[-1]
    return replace(whole, circuit=energised, conditions=_select_port_limits(whole.conditions, is_own_limit))


def switch_feeder(feeder: Feeder, states: SwitchStates) -> Feeder:
    """Return the stored ``feeder`` in ``states``, which must be those of rows without a ``find_switching_problems``."""
    if not states:
        return feeder
    whole = build_whole_feeder(feeder)
    return _reduce_feeder(whole, _trace_connections(whole, states), states)


def find_switching_problems(feeder: Feeder, rows: Sequence[LimitRow]) -> Iterator[tuple[LimitRow, str]]:
    """Yield each of ``rows`` whose ``in_service`` the stored ``feeder`` cannot follow."""
    if not (rows := [row for row in rows if not np.isnan(row.in_service)]):
        return
    whole, switching = build_whole_feeder(feeder), feeder.switching
    circuit, names = whole.circuit, encode_names([row.element for row in rows])
    is_known = np.isin(names, np.append(circuit.lines.name, circuit.elements.name))
    if not switching:  # Such a model stores an element that has some open terminals or conductors like a closed one.
        is_known &= np.isin(names, get_device_names(circuit)) | np.array([row.in_service == 0 for row in rows])
    has_no_step = [len(capacitor.admittance_by_setting) == 1 for capacitor in circuit.capacitors]
    is_isolated = np.isin(names, get_device_names(circuit)[len(circuit.regulators) :][np.array(has_no_step, np.bool_)])
    for row, has_name, has_no_setting in zip(rows, is_known, is_isolated, strict=True):
        if switching and (problem := switching.closing_problems.get(row.element)):
            if row.in_service:
                yield row, f"it cannot be closed, because {problem}; close it in the model, and run grid add"
        elif has_no_setting and row.in_service:
            yield row, "it cannot be closed, because another device disconnects it in the model"
        elif not (has_name or switching):
            yield (
                row,
                "an earlier release stored this model without its open lines, capacitors and conductors, so a row can "
                "only open one that is closed; run grid add again",
            )
        elif not (has_name or (switching and row.element in switching.closing_commands)):
            yield row, "unknown element; the feeder has no such line or capacitor that the source can energise"
    if (states := list_switch_states(feeder, rows)) and (node := _find_unsupplied_phase(whole, states)) is not None:
        yield (
            _select_nearest_row(whole, [row for row in rows if row.element in dict(states)], states, node),
            f"it leaves node {circuit.nodes.name[node].decode()} without supply, although a line, load or DER couples "
            "that node to energised ones; switch all conductors of a section together",
        )


@dataclass(frozen=True, slots=True)
class _Connections:
    """Masks over the whole feeder."""

    is_closed_line: BoolArray
    is_closed_element: BoolArray
    is_energised: BoolArray
    is_supplied: BoolArray


def _count_own_items(whole: Feeder, name: str) -> int:
    """Return how many of the whole feeder's items of the field ``name`` precede the dormant ones."""
    dormant, key = whole.switching and whole.switching.dormant, "port" if name == "voltage_limits" else "name"
    dormant_count = len(getattr(getattr(dormant, name), key)) if dormant else 0
    return len(getattr(getattr(whole.circuit, name), key)) - dormant_count


def _trace_connections(whole: Feeder, states: SwitchStates) -> _Connections:
    """A branch that is open in the model can have two entries: its stray admittance there, and a dormant one."""
    circuit, changed = whole.circuit, encode_names([name for name, _ in states])
    open_names = encode_names(list(whole.switching.closing_commands) if whole.switching else [])

    def classify_branches(field_name: str) -> tuple[BoolArray, BoolArray]:
        names = getattr(circuit, field_name).name
        is_open, is_dormant = np.isin(names, open_names), np.arange(len(names)) >= _count_own_items(whole, field_name)
        is_present = np.isin(names, changed) == (is_open & is_dormant)
        return is_present, is_present & (is_dormant | ~is_open)

    (_, is_closed_line), (is_present, is_closed_element) = map(classify_branches, ("lines", "elements"))
    masks = (circuit, is_closed_line, is_closed_element)
    return _Connections(is_closed_line, is_present, find_energised_nodes(*masks), find_supplied_nodes(*masks))


def _find_unsupplied_phase(whole: Feeder, states: SwitchStates) -> int | None:
    """Return a limited phase that ``states`` leave floating beside energised ones, unless the model does that too."""
    limits, present = whole.circuit.voltage_limits, _trace_connections(whole, states)
    phases = np.append(limits.port[:, 0], limits.port[limits.nominal_pu > 1, 1])
    phases = phases[(phases != GROUND) & (present.is_energised & ~present.is_supplied)[phases]]
    if len(phases):
        own = _trace_connections(whole, ())
        phases = phases[(own.is_supplied | ~own.is_energised)[phases]]
    return int(phases[0]) if len(phases) else None


def _select_nearest_row(whole: Feeder, rows: list[LimitRow], states: SwitchStates, node: int) -> LimitRow:
    """Return a row without which ``node`` does not float, or else the first."""
    for row in rows:
        connections = _trace_connections(whole, tuple(item for item in states if item[0] != row.element))
        if connections.is_supplied[node] or not connections.is_energised[node]:
            return row
    return rows[0]


def _reduce_feeder(whole: Feeder, connections: _Connections, states: SwitchStates) -> Feeder:
    circuit, is_energised = whole.circuit, connections.is_energised
    lines, elements, limits, loads, ders = (
        getattr(circuit, name) for name in ("lines", "elements", "voltage_limits", "loads", "ders")
    )
    is_line = connections.is_closed_line & find_elements_within(lines.offset, lines.from_node, is_energised)
    is_element = connections.is_closed_element & find_elements_within(elements.offset, elements.node, is_energised)
    is_limit = np.append(is_energised, True)[limits.port].all(axis=1)
    first_dormant = _count_own_items(whole, "voltage_limits")
    is_limit[first_dormant:] &= connections.is_supplied[limits.port[first_dormant:, 0]]
    is_parked_load, is_parked_der = (
        ~find_elements_within(each.offset, each.port, is_energised) for each in (loads, ders)
    )

    node_index, nodes = compute_new_indices(is_energised), select_part(circuit.nodes, is_energised)
    source = replace(circuit.source, node=node_index[circuit.source.node])
    devices: list[Regulator | SwitchedCapacitor] = [*circuit.regulators, *circuit.capacitors]
    device_elements = np.array([each.element_index for each in devices], np.int32)
    is_parked_device = ~is_element[device_elements]
    kept = renumber_nodes(select_part(elements, is_element), node_index)
    element_index = compute_new_indices(is_element)
    element_index[device_elements[is_parked_device]] = len(kept.name) + np.arange(is_parked_device.sum())
    stubs = _create_stubs(elements, elements.name[device_elements[is_parked_device]], source.node[0])

    def move_device(device: Any) -> Any:
        move = _move_regulator if isinstance(device, Regulator) else _move_capacitor
        moved = move(device, node_index, None if is_element[device.element_index] else source.node[0])
        return replace(moved, element_index=int(element_index[device.element_index]))

    is_parked_port = np.append(is_parked_load.repeat(np.diff(loads.offset)), is_parked_der.repeat(np.diff(ders.offset)))
    reduced = replace(
        circuit,
        nodes=replace(nodes, bus_index=np.unique(nodes.bus_index, return_inverse=True)[1].astype(np.int32)),
        source=source,
        lines=renumber_nodes(select_part(lines, is_line), node_index),
        elements=join_parts(kept, stubs),
        loads=_park_loads(renumber_nodes(loads, node_index), is_parked_load, source.node[0]),
        ders=_park_ders(renumber_nodes(ders, node_index), is_parked_der, source.node[0]),
        voltage_limits=renumber_nodes(select_part(limits, is_limit), node_index),
        regulators=tuple(map(move_device, circuit.regulators)),
        capacitors=tuple(map(move_device, circuit.capacitors)),
        floating_neutral_index=_relabel_neutrals(circuit.floating_neutral_index, is_parked_port),
    )
    absent_names = np.setdiff1d(np.append(lines.name, elements.name), np.append(reduced.lines.name, kept.name))
    topology = Topology(
        identifier=zlib.crc32(repr(states).encode()) if states else 0,
        is_parked_load=is_parked_load,
        is_parked_der=is_parked_der,
        closed_names=tuple(name for name, in_service in states if in_service),
        absent_names=absent_names,
    )
    conditions = _park_conditions(_select_port_limits(whole.conditions, is_limit), topology, is_parked_device)
    return replace(whole, circuit=reduced, conditions=conditions, topology=topology)


def _create_stubs(template: AdmittanceElements, names: NameArray, node: int) -> AdmittanceElements:
    """Return an element without admittance for each parked device."""
    return replace(
        select_part(template, np.zeros(len(template.name), np.bool_)),
        name=names,
        offset=np.arange(len(names) + 1, dtype=np.int32),
        node=np.full(len(names), node, np.int32),
        admittance=np.zeros(len(names), np.complex128),
    )


def _move_regulator(regulator: Regulator, node_index: IndexArray, parking_node: int | None) -> Regulator:
    if parking_node is None:
        return replace(regulator, winding_port=node_index[regulator.winding_port])
    terms, port = np.zeros((3, 1, 1), np.complex128), np.array([[parking_node, GROUND]], np.int32)
    return replace(regulator, winding_port=port, admittance_terms=terms, rated_terms=terms[:, :0].copy())


def _move_capacitor(capacitor: SwitchedCapacitor, _: IndexArray, parking_node: int | None) -> SwitchedCapacitor:
    if parking_node is None:
        return capacitor
    return replace(capacitor, admittance_by_setting=np.zeros((len(capacitor.admittance_by_setting), 1, 1), complex))


def _park_ports(part: Loads | Ders, is_parked: BoolArray, node: int) -> IndexArray:
    return np.where(is_parked.repeat(np.diff(part.offset))[:, None], np.array([node, GROUND], np.int32), part.port)


def _park_loads(loads: Loads, is_parked: BoolArray, node: int) -> Loads:
    model = np.where(is_parked, _IMPEDANCE_MODEL, loads.model)  # It has no jump that the solver must respect.
    return replace(loads, port=_park_ports(loads, is_parked, node), model=model, is_open=loads.is_open | is_parked)


def _park_ders(ders: Ders, is_parked: BoolArray, node: int) -> Ders:
    return replace(ders, port=_park_ports(ders, is_parked, node), is_balanced=ders.is_balanced & ~is_parked)


def _relabel_neutrals(neutral_index: IndexArray | None, is_parked_port: BoolArray) -> IndexArray | None:
    if neutral_index is None or not (is_member := (neutral_index >= 0) & ~is_parked_port).any():
        return None
    return np.where(is_member, np.unique(neutral_index[is_member]).searchsorted(neutral_index), -1).astype(np.int32)


def _select_port_limits(conditions: FeederConditions, is_limit: BoolArray) -> FeederConditions:
    by_port = conditions.port_voltage_limits_pu
    return conditions if by_port is None else replace(conditions, port_voltage_limits_pu=by_port.compress(is_limit, 1))


def _park_conditions(conditions: FeederConditions, topology: Topology, is_parked_device: BoolArray) -> FeederConditions:
    parked_values: dict[str, tuple[BoolArray, Any]] = {
        **dict.fromkeys(("load_kw", "load_kvar"), (topology.is_parked_load, 0.0)),
        **dict.fromkeys(DER_BOUND_FIELDS, (topology.is_parked_der, 0.0)),
        **dict.fromkeys(("device_setting_min", "device_setting_max"), (is_parked_device, conditions.device_setting)),
    }
    changes: dict[str, Any] = {name: np.where(*pair, getattr(conditions, name)) for name, pair in parked_values.items()}
    return replace(conditions, **changes)
