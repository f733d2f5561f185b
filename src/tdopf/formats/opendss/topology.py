"""Which nodes are energised, which buses are galvanically connected, and which voltages are limited."""

from itertools import combinations

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.formats.opendss.engine import Batch
from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.arrays import BoolArray, ComplexArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND, VoltageLimits

# At no load a phase is near 1 pu. A neutral or an open conductor is near 0, or 0.5 if back-fed between two phases.
MIN_PHASE_VOLTAGE_PU = 0.7

# Grounding admittance relative to the element's own. The engine's ppm_antifloat gives less than 1e-6.
_MIN_GROUNDING_RATIO = 1e-4


def _label_components(vertex_count: int, vertex: np.ndarray, element: np.ndarray) -> IndexArray:
    """Label the vertices that are joined through a common element, ignoring ``GROUND``."""
    vertex, element = vertex[vertex != GROUND], element[vertex != GROUND]
    size = vertex_count + element.max(initial=0) + 1
    graph = coo_array((np.ones(len(vertex)), (vertex, vertex_count + element)), shape=(size, size))
    return connected_components(graph, directed=False)[1][:vertex_count]


def find_energised_nodes(node_count: int, primitives: Primitives, source: Batch, injections: list[Batch]) -> BoolArray:
    """Mark the nodes that are coupled to the source. A coupled open conductor counts, because it has a voltage."""
    batches = [source, *injections]
    owner, _ = expand_counts(np.concatenate([batch.get_conductor_counts() for batch in batches]))
    node = np.concatenate([primitives.node, *(batch.get_nodes() for batch in batches)])
    label = _label_components(node_count, node, np.concatenate([primitives.element, len(primitives.name) + owner]))
    return label == label[source.get_nodes()[0]]


def label_sections(primitives: Primitives, bus_index: IndexArray) -> IndexArray:
    """Return each node's section: a set of buses that are connected without passing through a transformer."""
    is_galvanic = (primitives.node != GROUND) & ~primitives.is_transformer[primitives.element]
    bus = bus_index[primitives.node[is_galvanic]]
    return _label_components(len(bus_index), bus, primitives.element[is_galvanic])[bus_index]


def find_grounded_nodes(primitives: Primitives, section: IndexArray, source_node: int) -> BoolArray:
    """Mark the nodes of the sections that the source, a winding, a reactor or a capacitor connects to ground."""
    row_node, column_node = primitives.node[primitives.row], primitives.node[primitives.column]
    element = primitives.element[primitives.row]
    is_counted = (row_node != GROUND) & (column_node != GROUND) & ~primitives.is_line[element]
    is_counted &= section[row_node] == section[column_node]
    keys, group = np.unique((element * len(section) + section[row_node])[is_counted], return_inverse=True)
    siemens = primitives.siemens[is_counted]
    # The sum of an element's entries is the ground current that a common voltage on the section drives through it.
    common_mode = np.abs(np.bincount(group, siemens.real) + 1j * np.bincount(group, siemens.imag))
    is_grounding = common_mode > np.maximum(_MIN_GROUNDING_RATIO * np.bincount(group, np.abs(siemens)), 1e-9)
    return np.isin(section, [section[source_node], *(keys[is_grounding] % len(section))])


def select_voltage_limits(bus_index: IndexArray, no_load_pu: ComplexArray, is_grounded: BoolArray) -> VoltageLimits:
    """Limit each phase to ground, or each pair of phases in a section with no path to ground."""
    phase_nodes = np.flatnonzero(is_grounded & (np.abs(no_load_pu) > MIN_PHASE_VOLTAGE_PU))
    nodes_by_bus: dict[int, list[int]] = {}
    for node in np.flatnonzero(~is_grounded).tolist():
        nodes_by_bus.setdefault(bus_index[node], []).append(node)
    pairs = [
        (first, second)
        for nodes in nodes_by_bus.values()
        for first, second in combinations(nodes, 2)
        if abs(no_load_pu[first] - no_load_pu[second]) > MIN_PHASE_VOLTAGE_PU * np.sqrt(3)
    ]
    port = np.full((len(phase_nodes) + len(pairs), 2), GROUND, np.int32)
    port[: len(phase_nodes), 0] = phase_nodes
    port[len(phase_nodes) :] = np.reshape(pairs, (-1, 2))
    return VoltageLimits(port, port[:, 1] != GROUND)
