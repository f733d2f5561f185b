"""Which nodes of a circuit have a path to the source."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import BoolArray, IndexArray
from tdopf.model.circuit import GROUND, Circuit


def _pair_with_first(offset: IndexArray, nodes: IndexArray, is_selected: BoolArray) -> IndexArray:
    """Return [2, pair]: each of the selected elements' ``nodes``, and the first of its element."""
    sizes = np.diff(offset)
    return np.array([nodes, nodes[offset[:-1].repeat(sizes)]])[:, is_selected.repeat(sizes)]


def _find_connected_nodes(circuit: Circuit, pairs: list[IndexArray]) -> BoolArray:
    node_count, ends = len(circuit.nodes.name), np.hstack(pairs)
    ends = ends[:, (ends != GROUND).all(axis=0)]
    graph = coo_array((np.ones(ends.shape[1]), tuple(ends)), shape=(node_count, node_count))
    label = connected_components(graph, directed=False)[1]
    return np.isin(label, label[circuit.source.node])


def _list_conductors(circuit: Circuit, is_closed_line: BoolArray) -> IndexArray:
    lines = circuit.lines
    return np.array([lines.from_node, lines.to_node])[:, is_closed_line.repeat(np.diff(lines.offset))]


def find_energised_nodes(circuit: Circuit, is_closed_line: BoolArray, is_closed_element: BoolArray) -> BoolArray:
    """Mark the nodes that are coupled to the source. Every element, load and DER couples all of its nodes."""
    lines, elements = circuit.lines, circuit.elements
    pairs = [
        _list_conductors(circuit, is_closed_line),
        _pair_with_first(lines.offset, lines.from_node, is_closed_line),
        _pair_with_first(elements.offset, elements.node, is_closed_element),
    ]
    for part in (circuit.loads, circuit.ders):
        pairs += [part.port.T, _pair_with_first(part.offset, part.port[:, 0], np.ones(len(part.name), np.bool_))]
    return _find_connected_nodes(circuit, pairs)


def find_supplied_nodes(circuit: Circuit, is_closed_line: BoolArray, is_closed_element: BoolArray) -> BoolArray:
    """Mark the nodes that the source reaches along the conductors of lines, and through the elements between buses."""
    elements, bus_index = circuit.elements, circuit.nodes.bus_index
    buses = bus_index[_pair_with_first(elements.offset, elements.node, np.ones_like(is_closed_element))]
    owner = np.arange(len(elements.name)).repeat(np.diff(elements.offset))
    is_series = np.bincount(owner, buses[0] != buses[1], len(elements.name)) > 0
    through_elements = _pair_with_first(elements.offset, elements.node, is_closed_element & is_series)
    return _find_connected_nodes(circuit, [_list_conductors(circuit, is_closed_line), through_elements])
