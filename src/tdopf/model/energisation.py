"""Which nodes of a circuit have a path to the source."""

import numpy as np

from tdopf.model.arrays import BoolArray, IndexArray, NameArray, expand_counts
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.circuit_parts import find_elements_within
from tdopf.model.sections import label_components

_Groups = tuple[np.ndarray, np.ndarray]  # Nodes, and the group that joins each of them with others.


def find_class_members(names: NameArray, *class_names: str) -> BoolArray:
    return np.logical_or.reduce([np.strings.startswith(names, f"{name}.".encode()) for name in class_names])


def find_series_elements(circuit: Circuit) -> BoolArray:
    """Mark the admittance elements that have nodes at several buses."""
    buses, starts = circuit.nodes.bus_index[circuit.elements.node], circuit.elements.offset[:-1]
    return np.minimum.reduceat(buses, starts) != np.maximum.reduceat(buses, starts)


def find_shunt_capacitors(circuit: Circuit) -> BoolArray:
    return find_class_members(circuit.elements.name, "capacitor") & ~find_series_elements(circuit)


def _group_nodes(offset: IndexArray, nodes: IndexArray, is_selected: BoolArray) -> _Groups:
    """Join all ``nodes`` of each selected element. They have one node or one port per entry."""
    owner, _ = expand_counts(np.diff(offset))
    return nodes[is_selected[owner]].ravel(), owner[is_selected[owner]].repeat(1 if nodes.ndim == 1 else 2)


def _group_conductors(circuit: Circuit, is_closed_line: BoolArray) -> _Groups:
    lines = circuit.lines
    ends = np.column_stack([lines.from_node, lines.to_node])[is_closed_line.repeat(np.diff(lines.offset))]
    return ends.ravel(), np.arange(len(ends)).repeat(2)


def _find_connected_nodes(circuit: Circuit, groups: list[_Groups], is_allowed: BoolArray) -> BoolArray:
    starts = np.cumsum([0, *(group.max(initial=0) + 1 for _, group in groups[:-1])])
    node = np.concatenate([nodes for nodes, _ in groups])
    group = np.concatenate([start + each for start, (_, each) in zip(starts, groups, strict=True)])
    label = label_components(len(is_allowed), np.where(is_allowed[node], node, GROUND), group)
    return np.isin(label, label[circuit.source.node])


def find_coupled_nodes(
    circuit: Circuit, is_closed_line: BoolArray, is_closed_element: BoolArray, is_allowed: BoolArray
) -> BoolArray:
    """Mark the nodes that are coupled to the source through nodes that ``is_allowed`` marks.

    Every line, element, load and DER couples all of its nodes.
    """
    lines, elements = circuit.lines, circuit.elements
    groups = [
        _group_conductors(circuit, is_closed_line),
        _group_nodes(lines.offset, lines.from_node, is_closed_line),
        _group_nodes(elements.offset, elements.node, is_closed_element),
        *(
            _group_nodes(part.offset, part.port, np.ones(len(part.name), bool))
            for part in (circuit.loads, circuit.ders)
        ),
    ]
    return _find_connected_nodes(circuit, groups, is_allowed)


def find_energised_nodes(
    circuit: Circuit, is_closed_line: BoolArray, is_closed_element: BoolArray, is_dead: BoolArray
) -> BoolArray:
    """Mark the coupled nodes without the phases ``is_dead``. Only lines and reactors carry a neutral past those."""
    elements = circuit.elements
    is_intact = find_elements_within(elements.offset, elements.node, ~is_dead)
    is_conducting = is_closed_element & (is_intact | find_class_members(elements.name, "line", "reactor"))
    return find_coupled_nodes(circuit, is_closed_line, is_conducting, ~is_dead)


def find_supplied_nodes(circuit: Circuit, is_closed_line: BoolArray, is_closed_element: BoolArray) -> BoolArray:
    """Mark the nodes that the source reaches along the conductors of lines, and through the elements between buses."""
    elements = circuit.elements
    groups = [
        _group_conductors(circuit, is_closed_line),
        _group_nodes(elements.offset, elements.node, is_closed_element & find_series_elements(circuit)),
    ]
    return _find_connected_nodes(circuit, groups, np.ones(len(circuit.nodes.name), np.bool_))
