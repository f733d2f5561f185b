"""The limited voltages and floating neutrals of a switched circuit, by the rules that the import applies to a model."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, expand_counts
from tdopf.model.circuit import Circuit, Connections, VoltageLimits
from tdopf.model.energisation import find_class_members
from tdopf.model.grounding import (
    FloatingPorts,
    compute_centring_siemens,
    compute_floating_mode,
    find_floating_nodes,
    label_floating_neutrals,
    list_ground_ports,
    list_grounding_ports,
)
from tdopf.model.no_load import compute_no_load_voltages
from tdopf.model.phase_geometry import PhaseGeometry, find_phase_numbers
from tdopf.model.sections import compute_coil_voltages, label_sections


class SwitchedLimits(NamedTuple):
    voltage_limits: VoltageLimits
    floating_neutral_index: IndexArray | None
    no_load_pu: ComplexArray
    is_phase: BoolArray
    is_load_port_on_phase: BoolArray
    floating_ports: FloatingPorts
    is_supplied: BoolArray  # Per node: a phase, or either end of an ungrounded single coil.


def _label_circuit_sections(circuit: Circuit) -> IndexArray:
    lines, elements = circuit.lines, circuit.elements
    line, element = (expand_counts(np.diff(part.offset))[0] for part in (lines, elements))
    is_galvanic = ~find_class_members(elements.name, "transformer", "autotrans")[element]
    node = np.concatenate([lines.from_node, lines.to_node, elements.node[is_galvanic]])
    return label_sections(circuit.nodes.bus_index, node, np.r_[line, line, len(lines.name) + element[is_galvanic]])


def derive_voltage_limits(
    circuit: Circuit, connections: Connections, load_kva: FloatArray, is_limited_load_port: BoolArray
) -> SwitchedLimits:
    """``is_limited_load_port`` marks those that the import limited. Only its power flow shows the back-fed ones."""
    nodes, lines, loads, ders = circuit.nodes, circuit.lines, circuit.loads, circuit.ders
    network_ports = np.vstack([list_ground_ports(circuit.source.node), np.c_[lines.from_node, lines.to_node]])

    def compute_mode(*fixed_ports: IndexArray) -> FloatArray:
        return compute_floating_mode(connections, len(nodes.name), np.vstack([network_ports, *fixed_ports]))

    mode_kv = compute_mode()
    centring_siemens = compute_centring_siemens(connections, nodes.bus_index, find_floating_nodes(mode_kv))
    no_load_pu = compute_no_load_voltages(circuit, centring_siemens * nodes.base_kv**2)
    if len(grounding_ports := list_grounding_ports(loads, load_kva, no_load_pu)):
        mode_kv = compute_mode(grounding_ports)
    section = _label_circuit_sections(circuit)
    coil_voltage_pu = compute_coil_voltages(connections, section) / nodes.base_kv
    geometry = PhaseGeometry(nodes.bus_index, section, no_load_pu, mode_kv, coil_voltage_pu)
    is_on_phase = geometry.find_supplied_loads(loads, np.zeros_like(no_load_pu))
    # A load that is rated line to line may still end at ground or a neutral.
    is_neutral = ~np.append(find_phase_numbers(nodes), False)[loads.port[:, 1]]
    is_on_phase |= geometry.get_phase_mask()[loads.port[:, 0]] & is_neutral
    is_supplied = is_on_phase | is_limited_load_port
    floating = FloatingPorts(loads, ders, is_supplied, mode_kv, lambda ports: compute_mode(grounding_ports, ports))
    limits = geometry.select_limits(floating.limited_ports, geometry.find_open_delta_phases(nodes, loads))
    neutral_index = label_floating_neutrals(loads, ders, mode_kv)
    return SwitchedLimits(
        limits, neutral_index, no_load_pu, geometry.get_phase_mask(), is_on_phase, floating, geometry.is_supplied
    )
