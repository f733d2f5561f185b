"""The sections of a feeder: the sets of buses that are connected without passing through a transformer."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.circuit import GROUND, Connections


def label_components(vertex_count: int, vertex: np.ndarray, element: np.ndarray) -> IndexArray:
    """Label the vertices that are joined through a common element, ignoring ``GROUND``."""
    vertex, element = vertex[vertex != GROUND], element[vertex != GROUND]
    size = vertex_count + element.max(initial=0) + 1
    graph = coo_array((np.ones(len(vertex)), (vertex, vertex_count + element)), shape=(size, size))
    return connected_components(graph, directed=False)[1][:vertex_count]


def label_sections(bus_index: IndexArray, node: np.ndarray, element: np.ndarray) -> IndexArray:
    """Return each node's section. ``node`` and ``element`` list the conductors of everything but transformers."""
    return label_components(len(bus_index), np.append(bus_index, GROUND)[node], element)[bus_index]


def compute_coil_voltages(connections: Connections, section: IndexArray) -> FloatArray:
    """Return [2, node]: the highest rated kV in the node's section of one coil, and of a centre-tapped pair of them."""
    rated_kv, distance = connections.rated_kv, connections.primary_distance
    section_kv = np.zeros((2, section.max() + 2))
    coil_section = np.append(section, GROUND)[connections.coil.max(axis=1, initial=GROUND)]
    np.maximum.at(section_kv[0], coil_section, rated_kv)
    is_pair = (np.diff(distance) == 1) & (np.diff(coil_section) == 0) & (distance[:-1] > 0)
    np.maximum.at(section_kv[1], coil_section[1:], is_pair * (rated_kv[1:] + rated_kv[:-1]))
    return section_kv[:, section]
