"""Which nodes are energised, and which buses are galvanically connected."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch
from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND


def _label_components(vertex_count: int, vertex: np.ndarray, element: np.ndarray) -> IndexArray:
    """Label the vertices that are joined through a common element, ignoring ``GROUND``."""
    vertex, element = vertex[vertex != GROUND], element[vertex != GROUND]
    size = vertex_count + element.max(initial=0) + 1
    graph = coo_array((np.ones(len(vertex)), (vertex, vertex_count + element)), shape=(size, size))
    return connected_components(graph, directed=False)[1][:vertex_count]


def _list_coupled_nodes(batch: Batch) -> IndexArray:
    """Return each conductor's node, or ``GROUND`` for a load in grounded wye, whose phases are independent."""
    node, count = batch.get_nodes(), batch.get_conductor_counts()
    if batch.class_name != "load":
        return node
    is_grounded_wye = (batch.get_integers("conn") == WYE_CONNECTION) & (node[count.cumsum() - 1] == GROUND)
    return np.where(is_grounded_wye.repeat(count), GROUND, node)


def find_energised_nodes(node_count: int, primitives: Primitives, source: Batch, injections: list[Batch]) -> BoolArray:
    """Mark the nodes that are coupled to the source. A coupled open conductor counts, because it has a voltage."""
    batches = [source, *injections]
    owner, _ = expand_counts(np.concatenate([batch.get_conductor_counts() for batch in batches]))
    node = np.concatenate([primitives.node, *map(_list_coupled_nodes, batches)])
    label = _label_components(node_count, node, np.concatenate([primitives.element, len(primitives.name) + owner]))
    return label == label[source.get_nodes()[0]]


def label_sections(primitives: Primitives, bus_index: IndexArray) -> IndexArray:
    """Return each node's section: a set of buses that are connected without passing through a transformer."""
    is_galvanic = (primitives.node != GROUND) & ~primitives.is_transformer[primitives.element]
    bus = bus_index[primitives.node[is_galvanic]]
    return _label_components(len(bus_index), bus, primitives.element[is_galvanic])[bus_index]


def compute_coil_voltages(primitives: Primitives, section: IndexArray) -> FloatArray:
    """Return [2, node]: the highest rated kV in the node's section of one coil, and of a centre-tapped pair of them."""
    coils, section_kv = primitives.coils, np.zeros((2, section.max() + 2))
    coil_section = np.append(section, GROUND)[primitives.node[coils.conductor].max(axis=1)]
    np.maximum.at(section_kv[0], coil_section, coils.rated_kv)
    is_pair = (np.diff(coils.primary_conductor[:, 0]) == 0) & (np.diff(coil_section) == 0) & (coils.winding[:-1] > 0)
    np.maximum.at(section_kv[1], coil_section[1:], is_pair * (coils.rated_kv[1:] + coils.rated_kv[:-1]))
    return section_kv[:, section]
