"""The elimination of the star point of an ungrounded, controlled capacitor.

While the bank is open nothing determines that node's voltage, so the circuit has the equivalent delta instead.
"""

from dataclasses import replace

import numpy as np

from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.engine import Batch
from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.arrays import IndexArray, compute_offsets
from tdopf.model.circuit import GROUND

_RANK_TOLERANCE = 1e-14  # Relative. A conductor without capacitance has a singular matrix.


def find_star_points(capacitors: Batch, primitives: Primitives, others: list[Batch]) -> IndexArray:
    """Return each node that joins all phases of terminal 2 of some of ``capacitors``, and nothing else.

    Banks with equal phases on the same nodes give a star point the same voltage, so they may share it.
    ``others`` holds the elements that are not in ``primitives``.
    """
    used_nodes = np.concatenate([primitives.node, *(batch.get_nodes() for batch in others)])
    banks_by_point: dict[int, list[tuple[tuple[int, ...], bool]]] = {}
    for capacitor in map(capacitors.select_object, range(len(capacitors))):
        (phase_count,), nodes = capacitor.get_integers("phases"), capacitor.get_nodes()
        is_star = phase_count > 1 and nodes[-1] != GROUND and (nodes[-phase_count:] == nodes[-1]).all()
        if is_star:
            has_matrix = bool(capacitor.get_edit_order("cmatrix")[0])
            banks_by_point.setdefault(nodes[-1], []).append((tuple(sorted(nodes[:phase_count])), has_matrix))
    points = [
        point
        for point, banks in banks_by_point.items()
        if np.count_nonzero(used_nodes == point) == sum(len(phases) for phases, _ in banks)
        and (len(banks) == 1 or set(banks) == {(banks[0][0], False)})
    ]
    return np.array(points, np.int32)


def eliminate_star_points(primitives: Primitives, node_map: NodeMap) -> Primitives:
    """Apply Kron reduction to each element that has nodes both in ``node_map`` and outside it, such as a star point."""
    is_kept = node_map.index[primitives.node] != GROUND
    is_star = ~is_kept & (primitives.node != GROUND)
    siemens, offset = primitives.siemens.copy(), compute_offsets(primitives.conductor_count**2)
    for element in np.intersect1d(primitives.element[is_star], primitives.element[is_kept]).tolist():
        is_own = primitives.element == element
        matrix = siemens[offset[element] : offset[element + 1]].reshape(is_own.sum(), -1)
        min_pivot = _RANK_TOLERANCE * np.abs(matrix).max()
        for node in np.unique(primitives.node[is_own & is_star]):
            star = (primitives.node[is_own] == node).astype(float)
            if abs(pivot := star @ matrix @ star) > min_pivot:
                matrix -= np.outer(matrix @ star, star @ matrix) / pivot
    return replace(primitives, siemens=siemens)
