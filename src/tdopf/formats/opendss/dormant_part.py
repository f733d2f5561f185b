"""What closing all open lines and capacitors adds to a model's circuit."""

from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from tdopf.formats.opendss.branches import NodeMap, build_elements, build_lines, keep_stray_admittances
from tdopf.formats.opendss.connections import build_element_connections
from tdopf.formats.opendss.ders import read_ders
from tdopf.formats.opendss.devices import read_devices
from tdopf.formats.opendss.injections import read_loads, split_energised
from tdopf.formats.opendss.neutral_bridges import Isolation
from tdopf.formats.opendss.nodes import EngineNetwork
from tdopf.formats.opendss.open_elements import close_elements
from tdopf.formats.opendss.reference import ReferenceStatus, solve_reference
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.session import compile_script
from tdopf.formats.opendss.star_points import eliminate_star_points
from tdopf.formats.opendss.supply_lines import select_supply_lines
from tdopf.formats.opendss.syntax import quote_text
from tdopf.formats.opendss.voltage_bases import adopt_voltage_bases
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, NameArray, encode_names
from tdopf.model.circuit import GROUND, Circuit, Nodes, VoltageLimits
from tdopf.model.circuit_parts import join_connections, join_parts, list_bus_names
from tdopf.model.errors import InputError
from tdopf.model.grid import Switching
from tdopf.model.grounding import find_floating_nodes, list_ground_ports
from tdopf.model.phase_geometry import find_limited_phases, find_phase_numbers


class SuppliedState(NamedTuple):
    """The model as it is imported with the lines of ``select_supply_lines`` closed. Empty if there are none."""

    kv_by_bus: dict[bytes, float]
    is_phase_by_node: dict[bytes, bool]


class WholeCircuit(NamedTuple):
    circuit: Circuit  # The items of the model's own circuit come first.
    load_kva: FloatArray  # [(kW, kvar), load]
    switching: Switching
    stub_count: int  # As in DormantPart.


def read_supplied_state(own: EngineNetwork, script: Script, path: str, switching: Switching) -> SuppliedState:
    """Compile the model again, so that its own commands compute the voltage bases with those lines closed."""
    commands = switching.closing_commands
    names, earthing_names = (
        select_supply_lines(own.engine, own.primitives, own.injections, commands) if commands else ([], [])
    )
    if not names:
        return SuppliedState({}, {})
    commands = {name: commands[name] for name in names} | {
        name: (f"disable {quote_text(name)}",) for name in earthing_names
    }
    with compile_script(script, path, lambda engine: close_elements(engine, commands)) as engine:
        close_elements(engine, commands)
        solve_reference(engine, script)
        close_elements(engine, commands)  # A SwtControl may have opened some again.
        engine.build_admittances()
        network = EngineNetwork(engine)
        base_kv, no_load_kv = network.solve_bases(script)
        nodes = network.map_nodes(base_kv).nodes
        no_load_pu = no_load_kv[network.is_energised] / nodes.base_kv
        is_phase = network.create_geometry(nodes, no_load_pu, network.compute_mode()).get_phase_mask()
    return SuppliedState(_map_bases(nodes), dict(zip(nodes.name.tolist(), is_phase.tolist(), strict=True)))


def _map_bases(nodes: Nodes) -> dict[bytes, float]:
    return dict(zip(list_bus_names(nodes).tolist(), nodes.base_kv.tolist(), strict=True))


def _find_indices(names: NameArray, known_names: list[bytes]) -> IndexArray:
    """Return the index of each of ``names`` in ``known_names``. The others are numbered after those, in their order."""
    index_by_name = {name: index for index, name in enumerate(known_names)}
    return np.array([index_by_name.setdefault(name, len(index_by_name)) for name in names.tolist()], np.int32)


def _join_nodes(own: Nodes, closed: EngineNetwork, supplied: SuppliedState) -> Nodes:
    base_kv = adopt_voltage_bases(supplied.kv_by_bus | _map_bases(own), closed.bus_names, closed.section)
    if not base_kv[closed.is_energised].all():  # Behind a transformer that no line can supply.
        base_kv = np.where(base_kv > 0, base_kv, closed.infer_bases(np.zeros(len(base_kv), np.complex128)))
    is_new = closed.is_energised & ~np.isin(closed.node_names, own.name)
    own_buses = list_bus_names(own)[np.unique(own.bus_index, return_index=True)[1]].tolist()
    bus_index = _find_indices(closed.bus_names[is_new], own_buses)
    return join_parts(own, Nodes(closed.node_names[is_new], bus_index, base_kv[is_new]))


def _map_nodes(nodes: Nodes, network: EngineNetwork) -> NodeMap:
    index = _find_indices(network.node_names, nodes.name.tolist())
    return NodeMap(nodes, np.append(np.where(index < len(nodes.name), index, GROUND), GROUND).astype(np.int32))


def _find_phases(own: Circuit, nodes: Nodes, supplied: SuppliedState) -> BoolArray:
    """A node that leads to no load, DER or transformer is a phase if its number is 1, 2 or 3."""
    is_phase = find_phase_numbers(nodes)
    is_phase[: len(own.nodes.name)] = False
    pairs = zip(nodes.name.tolist(), is_phase.tolist(), strict=True)
    return np.array([supplied.is_phase_by_node.get(*pair) for pair in pairs]) | find_limited_phases(own, len(is_phase))


def read_whole_circuit(
    network: EngineNetwork,
    own: Circuit,
    own_kva: FloatArray,
    switching: Switching,
    supplied: SuppliedState,
    isolation: Isolation,
    status: ReferenceStatus,
) -> WholeCircuit:
    """Close everything in the engine of ``network``, from which ``own`` was read.

    That can short the circuit, so nothing here depends on its voltages.
    """
    engine, open_names = network.engine, encode_names(list(switching.closing_commands))
    close_elements(engine, switching.closing_commands)
    for command in (*isolation.restoring_commands, "makebuslist"):
        engine.run_command(command)
    engine.build_admittances()
    closed = EngineNetwork(engine)
    nodes = _join_nodes(own.nodes, closed, supplied)
    node_map, is_phase = _map_nodes(nodes, closed), _find_phases(own, nodes, supplied)
    own_names = np.append(own.lines.name, own.elements.name)
    bridge_names = np.setdiff1d(np.intersect1d(own_names, encode_names(isolation.branch_names)), open_names)
    is_stub = np.isin(network.primitives.name, np.setdiff1d(open_names, own_names))
    stubs = build_elements(network.primitives, _map_nodes(nodes, network), is_stub)

    is_floating = np.zeros(len(nodes.name), np.bool_)
    is_floating[node_map.index[:-1][closed.is_energised]] = find_floating_nodes(closed.compute_mode())[:-1]
    primitives = keep_stray_admittances(closed.primitives, node_map, is_floating & ~is_phase)
    primitives = eliminate_star_points(primitives, node_map)
    is_new = ~np.isin(primitives.name, np.setdiff1d(own_names, np.append(open_names, bridge_names)))
    lines, is_line = build_lines(replace(primitives, is_pi_section=primitives.is_pi_section & is_new), node_map)
    elements = build_elements(primitives, node_map, is_new & ~is_line)
    first_element = len(own.elements.name) + len(stubs.name)

    energised = [split_energised(batch, node_map)[0] for batch in closed.injections]
    own_injections = np.append(own.loads.name, own.ders.name)
    is_own = [np.isin(encode_names(batch.get_names()), own_injections) for batch in energised]
    own_loads = read_loads(energised[0].select_objects(is_own[0]), node_map, 1.0, ()).loads
    for name in own.loads.name[np.diff(own_loads.offset) != np.diff(own.loads.offset)][:1]:
        raise InputError(f"{name.decode()} gains a phase")
    new_loads, *new_ders = (batch.select_objects(~mask) for batch, mask in zip(energised, is_own, strict=True))
    loads, *load_kva = read_loads(new_loads, node_map, engine.get_load_multiplier(), status.open_names)
    ders = read_ders(engine, new_ders, node_map, status.open_names)
    ders.rules.accepts_setpoints[np.isin(ders.name, encode_names(status.closed_generator_names))] = False
    devices: tuple[tuple[Any, ...], ...] = read_devices(engine, node_map, elements, status.isolated_capacitor_names)

    new_phases = np.flatnonzero(is_phase & ~find_limited_phases(own, len(is_phase)))
    limits = VoltageLimits(list_ground_ports(new_phases), np.ones(len(new_phases)))
    added: dict[str, Any] = {"lines": lines, "elements": join_parts(stubs, elements), "loads": loads, "ders": ders}
    parts: dict[str, Any] = {
        name: join_parts(getattr(own, name), part) for name, part in (added | {"voltage_limits": limits}).items()
    }
    for name, items in zip(("regulators", "capacitors"), devices, strict=True):
        moved = (replace(each, element_index=first_element + each.element_index) for each in items)
        parts[name] = (*getattr(own, name), *moved)
    if (neutral_index := own.floating_neutral_index) is not None:
        counts = [len(loads.port), len(ders.port)]
        neutral_index = np.insert(neutral_index, np.repeat([len(own.loads.port), len(neutral_index)], counts), -1)
    assert switching.connections is not None
    new_connections = build_element_connections(closed.primitives, node_map, elements.name)
    switching = replace(
        switching,
        connections=join_connections(switching.connections, new_connections, first_element),
        stub_names=(*switching.stub_names, *(name.decode() for name in stubs.name.tolist())),
        bridge_names=tuple(name.decode() for name in bridge_names.tolist()),
    )
    whole = replace(own, nodes=nodes, floating_neutral_index=neutral_index, **parts)
    return WholeCircuit(whole, np.hstack([own_kva, load_kva]), switching, len(stubs.name))
