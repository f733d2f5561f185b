"""The spanning tree of a feeder's buses."""

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from tdopf.model.arrays import BoolArray, IndexArray
from tdopf.solver.feeder.model.block_matrices import SparseMatrix
from tdopf.solver.feeder.model.elimination_order import reorder_buses
from tdopf.solver.feeder.model.wiring import Wiring

_SMALLEST_ADMITTANCE = 1e-10


def _merge_buses(wiring: Wiring, is_contracted: BoolArray) -> IndexArray:
    """Return each node's bus after merging the ends of the contracted conductors, and an element's further buses."""
    bus = wiring.node_bus[wiring.element_node]
    element = np.repeat(np.arange(len(wiring.element_offset) - 1), np.diff(wiring.element_offset))
    is_secondary = bus != bus[wiring.element_offset[element]]
    bus, element = bus[is_secondary], element[is_secondary]
    is_pair = element[1:] == element[:-1]
    shape = (wiring.node_bus.max() + 1,) * 2
    first = np.r_[bus[1:][is_pair], wiring.node_bus[wiring.from_node[is_contracted]]]
    second = np.r_[bus[:-1][is_pair], wiring.node_bus[wiring.to_node[is_contracted]]]
    graph = sparse.csr_array((np.ones(len(first)), (first, second)), shape=shape)
    return csgraph.connected_components(graph, directed=False)[1][wiring.node_bus]


def _find_stiff_rings(ends: IndexArray, is_stiff: BoolArray) -> BoolArray:
    """Mark the stiff conductors that remain once their dead ends are pruned. Parallel conductors count as one."""
    pairs, pair_index = np.unique(np.sort(ends[:, is_stiff], axis=0), axis=1, return_inverse=True)
    remaining = np.arange(pairs.shape[1])
    while (is_leaf := (np.bincount(pairs[:, remaining].ravel())[pairs[:, remaining]] == 1).any(axis=0)).any():
        remaining = remaining[~is_leaf]
    return np.isin(np.arange(len(is_stiff)), np.flatnonzero(is_stiff)[np.isin(pair_index, remaining)])


def find_spanning_tree(wiring: Wiring, nodal: SparseMatrix, is_stiff: BoolArray) -> tuple[IndexArray, IndexArray]:
    """Return ``node_bus`` and ``bus_parent``, such that no stiff conductor closes a loop through another bus.

    Such a loop would pass its admittance up the tree, and a current limit in it the square of that admittance. The
    conductor's two buses are merged instead.
    """
    ends = np.array([wiring.from_node, wiring.to_node])
    is_contracted = _find_stiff_rings(ends, is_stiff)
    while True:
        node_bus, bus_parent = _find_preferred_tree(
            wiring, nodal, _merge_buses(wiring, is_contracted), ends[:, is_stiff]
        )
        parent, child = np.take_along_axis(ends, np.argsort(node_bus[ends], axis=0), axis=0)
        is_checked = is_stiff & (node_bus[parent] != node_bus[child])
        one_parent = np.zeros_like(node_bus)
        one_parent[child[is_checked]] = parent[is_checked]
        closes_loop = is_checked & ((bus_parent[node_bus[child]] != node_bus[parent]) | (one_parent[child] != parent))
        if not closes_loop.any():
            return node_bus, bus_parent
        is_contracted |= closes_loop


def _find_preferred_tree(
    wiring: Wiring, nodal: SparseMatrix, node_bus: IndexArray, stiff_ends: IndexArray
) -> tuple[IndexArray, IndexArray]:
    """Return ``node_bus`` and ``bus_parent`` of the tree that prefers stages, many conductors and low impedance."""
    shape = (node_bus.max() + 1,) * 2
    by_node = sparse.csr_array((abs(nodal.data), (nodal.row, node_bus[nodal.col]))).tocoo()
    pairs = (node_bus[by_node.row], by_node.col)
    conductor_weight = (by_node.data > _SMALLEST_ADMITTANCE) * 1e3 + np.log1p(by_node.data) + 1
    preference = sparse.csr_array((conductor_weight, pairs), shape=shape)
    for first, second in wiring.list_ideal_branches():
        preference += sparse.csr_array(([1e9], (node_bus[first[:1]], node_bus[second[:1]])), shape=shape)
    tree = csgraph.minimum_spanning_tree(preference.power(-1))
    order, parent = csgraph.depth_first_order(tree, node_bus[wiring.source_nodes[0]], directed=False)
    # A bus with no path to the source, such as an isolated neutral, hangs from the source by an empty branch.
    order = np.append(order, np.setdiff1d(np.arange(shape[0]), order, assume_unique=True))
    node_bus, parent = _renumber_buses(order, node_bus, np.where(parent < 0, order[0], parent))
    earlier, later = np.sort(node_bus[np.hstack([stiff_ends, *wiring.list_ideal_branches()])], axis=0)
    is_tied = np.isin(np.arange(shape[0]), later[(parent[later] == earlier) & (later > earlier)])
    order, parent = reorder_buses(parent, preference[order][:, order], is_tied)
    return _renumber_buses(order, node_bus, parent)


def _renumber_buses(order: IndexArray, node_bus: IndexArray, parent: IndexArray) -> tuple[IndexArray, IndexArray]:
    rank = np.argsort(order).astype(np.int32)
    return rank[node_bus], rank[parent[order]]
