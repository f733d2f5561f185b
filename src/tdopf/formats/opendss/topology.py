"""Which nodes are energised, and which buses are galvanically connected."""

import numpy as np

from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch
from tdopf.formats.opendss.primitives import Primitives
from tdopf.model import sections
from tdopf.model.arrays import BoolArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND


def _list_coupled_nodes(batch: Batch) -> IndexArray:
    """Return each conductor's node, or ``GROUND`` for a load in grounded wye, whose phases are independent."""
    node, count = batch.get_nodes(), batch.get_conductor_counts()
    if batch.class_name != "load":
        return node
    is_grounded_wye = (batch.get_integers("conn") == WYE_CONNECTION) & (node[count.cumsum() - 1] == GROUND)
    return np.where(is_grounded_wye.repeat(count), GROUND, node)


def find_energised_nodes(
    is_allowed: BoolArray, primitives: Primitives, source: Batch, injections: list[Batch]
) -> BoolArray:
    """Mark the nodes that are coupled to the source through nodes that ``is_allowed`` marks.

    A coupled open conductor counts, because it has a voltage.
    """
    batches = [source, *injections]
    owner, _ = expand_counts(np.concatenate([batch.get_conductor_counts() for batch in batches]))
    node = np.concatenate([primitives.node, *map(_list_coupled_nodes, batches)])
    element = np.concatenate([primitives.element, len(primitives.name) + owner])
    label = sections.label_components(len(is_allowed), np.where(is_allowed[node], node, GROUND), element)
    return label == label[source.get_nodes()[0]]


def label_sections(primitives: Primitives, bus_index: IndexArray) -> IndexArray:
    is_galvanic = ~primitives.is_transformer[primitives.element]
    return sections.label_sections(bus_index, primitives.node[is_galvanic], primitives.element[is_galvanic])
