"""A feeder's wiring in branch form over a spanning tree of its buses.

With ``i`` the current that enters each node from its bus's parent, all as sparse node-by-node matrices:

    v = transfer @ v - impedance @ i
    i = transfer.T @ i + shunt @ v + (currents of loads and DERs)

An impedance on the tree is never left inverted, so a stiff switch costs no accuracy. The branch of highest impedance
in each loop is left off the tree and becomes part of ``shunt``.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.solver.feeder.model.wiring import Wiring

SparseMatrix = Any

# A branch whose diagonally scaled admittance has a smaller singular value does not determine that voltage component.
_FLOATING_SINGULAR_VALUE = 1e-5
_ROUNDING_ERROR = 1e-10


@dataclass(frozen=True, slots=True)
class BranchForm:
    node_bus: IndexArray  # Buses are numbered in depth-first order from the ideal source.
    bus_parent: IndexArray
    transfer: SparseMatrix
    impedance: SparseMatrix
    shunt: SparseMatrix
    # Each limited current, over its rating, is limit_by_voltage @ v + limit_by_current @ i.
    limit_by_voltage: SparseMatrix
    limit_by_current: SparseMatrix
    limit_bus: IndexArray
    limit_element: IndexArray  # Lines first, then admittance elements.


def list_block_entries(sizes: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return the rows and columns of a block-diagonal matrix's entries, in row-major order."""
    row_sizes = np.repeat(sizes, sizes)
    rows = np.repeat(np.arange(len(row_sizes), dtype=np.int32), row_sizes)
    first_column = np.repeat(np.cumsum(sizes) - sizes, sizes)
    return rows, np.arange(len(rows)) + (first_column - np.cumsum(row_sizes) + row_sizes)[rows]


def _build_block_diagonal(sizes: IndexArray, values: ComplexArray) -> SparseMatrix:
    return sparse.csr_array((values, list_block_entries(sizes)), shape=(sizes.sum(),) * 2)


def _group_blocks(sizes: IndexArray, selected: BoolArray) -> list[IndexArray]:
    """Return, for each block size, the [block, row, column] indices of the selected blocks' entries."""
    starts = np.cumsum(sizes**2) - sizes**2
    return [
        starts[selected & (sizes == size), None, None] + np.arange(size**2).reshape(size, size)
        for size in np.unique(sizes[selected])
    ]


def _invert_blocks(sizes: IndexArray, values: ComplexArray, selected: BoolArray) -> SparseMatrix:
    inverse = np.zeros_like(values)
    for entries in _group_blocks(sizes, selected):
        inverse[entries] = np.linalg.inv(values[entries])
    return _build_block_diagonal(sizes, inverse)


def _compute_grounding(sizes: IndexArray, values: ComplexArray, selected: BoolArray) -> ComplexArray:
    """Return an admittance for each voltage component that a block leaves floating, as a delta winding does."""
    grounding = np.zeros_like(values)
    for entries in _group_blocks(sizes, selected):
        blocks = values[entries]
        diagonal = abs(np.diagonal(blocks, axis1=1, axis2=2))
        root = np.sqrt(np.where(diagonal > _ROUNDING_ERROR, diagonal, 1.0))
        _, singular_values, directions = np.linalg.svd(blocks / root[:, None] / root[:, :, None])
        directions = directions / root[:, None]
        directions /= np.linalg.norm(directions, axis=2, keepdims=True)
        directions *= (singular_values < _FLOATING_SINGULAR_VALUE)[:, :, None]
        admittance = np.minimum(root.min(axis=1) ** 2 / 100, 1.0)[:, None, None]
        grounding[entries] = admittance * (directions.conj().mT @ directions).real
    return grounding


def _merge_buses(wiring: Wiring) -> IndexArray:
    """Return each node's bus after merging buses until no element joins more than two."""
    bus = wiring.node_bus[wiring.element_node]
    element = np.repeat(np.arange(len(wiring.element_offset) - 1), np.diff(wiring.element_offset))
    is_secondary = bus != bus[wiring.element_offset[element]]
    bus, element = bus[is_secondary], element[is_secondary]
    is_pair = element[1:] == element[:-1]
    shape = (wiring.node_bus.max() + 1,) * 2
    graph = sparse.csr_array((np.ones(is_pair.sum()), (bus[1:][is_pair], bus[:-1][is_pair])), shape=shape)
    return csgraph.connected_components(graph, directed=False)[1][wiring.node_bus]


def _find_spanning_tree(wiring: Wiring, nodal: SparseMatrix) -> tuple[IndexArray, IndexArray]:
    """Return ``node_bus`` and ``bus_parent`` of the tree that prefers stages, many conductors and low impedance."""
    node_bus = _merge_buses(wiring)
    shape = (node_bus.max() + 1,) * 2
    by_node = sparse.csr_array((abs(nodal.data), (nodal.row, node_bus[nodal.col]))).tocoo()
    pairs = (node_bus[by_node.row], by_node.col)
    conductor_weight = (by_node.data > _ROUNDING_ERROR) * 1e3 + np.log1p(by_node.data) + 1
    preference = sparse.csr_array((conductor_weight, pairs), shape=shape)
    for stage in wiring.stages:
        pair = (node_bus[stage.primary_nodes[:1]], node_bus[stage.secondary_nodes[:1]])
        preference += sparse.csr_array(([1e9], pair), shape=shape)
    preference.data = 1 / preference.data
    tree = csgraph.minimum_spanning_tree(preference)
    order, parent = csgraph.depth_first_order(tree, node_bus[wiring.source_nodes[0]], directed=False)
    # A bus with no path to the source, such as an isolated neutral, hangs from the source by an empty branch.
    order = np.append(order, np.setdiff1d(np.arange(shape[0]), order, assume_unique=True))
    rank = np.argsort(order).astype(np.int32)
    return rank[node_bus], np.where(parent[order] < 0, 0, rank[np.maximum(parent[order], 0)])


def _select_nodes(nodes: IndexArray, selected: BoolArray, node_count: int) -> SparseMatrix:
    """Return the terminal-by-node incidence matrix of the selected terminals."""
    pointers = np.append(0, np.cumsum(selected))
    return sparse.csr_array((np.ones(pointers[-1]), nodes[selected], pointers), shape=(len(nodes), node_count))


def build_branch_form(wiring: Wiring) -> BranchForm:
    # Terminals are the lines' from ends, then their to ends, then the admittance elements' nodes.
    line_sizes, element_sizes = np.diff(wiring.line_offset), np.diff(wiring.element_offset)
    line_count, node_count = len(line_sizes), len(wiring.node_bus)
    conductor_line = np.repeat(np.arange(line_count), line_sizes)
    element = np.r_[conductor_line, conductor_line, line_count + np.arange(len(element_sizes)).repeat(element_sizes)]
    node = np.r_[wiring.from_node, wiring.to_node, wiring.element_node]
    series = _invert_blocks(line_sizes, wiring.impedance, line_sizes > 0)
    primitive = sparse.block_diag(
        [sparse.kron([[1, -1], [-1, 1]], series, "coo"), _build_block_diagonal(element_sizes, wiring.admittance)], "csr"
    )
    entries = primitive.tocoo()
    nodal = sparse.coo_array((entries.data, (node[entries.row], node[entries.col])))
    node_bus, bus_parent = _find_spanning_tree(wiring, nodal)

    bus = node_bus[node]
    last_bus, first_bus = np.zeros(element.max() + 1, np.int32), np.full(element.max() + 1, bus.max())
    np.maximum.at(last_bus, element, bus)
    np.minimum.at(first_bus, element, bus)
    on_tree = (bus_parent[last_bus] == first_bus)[element]
    at_parent = on_tree & (bus == first_bus[element])
    parent_side, child_side, off_tree = (
        _select_nodes(node, selected, node_count) for selected in (at_parent, on_tree & ~at_parent, ~on_tree)
    )
    by_parent, by_child, by_other = primitive @ parent_side, primitive @ child_side, primitive @ off_tree

    # A plain bus has a line from its parent on every node, and no other element on that branch.
    bus_sizes = np.bincount(node_bus).astype(np.int32)
    is_plain = np.bincount(node_bus, child_side.sum(axis=0) > 0) == bus_sizes
    is_plain[last_bus[element[on_tree & (element >= line_count)]]] = False
    has_impedance = np.arange(len(bus_sizes)) > 0
    ideal_transfer = sparse.csr_array((node_count, node_count))
    for stage in wiring.stages:
        child, parent = sorted((stage.primary_nodes, stage.secondary_nodes), key=lambda nodes: -node_bus[nodes[0]])
        ideal_transfer += sparse.csr_array((np.ones(len(child)), (child, parent)), shape=ideal_transfer.shape)
        has_impedance[node_bus[child[0]]] = False

    bus_order = np.argsort(node_bus, kind="stable").astype(np.int32)
    sort_by_bus = _select_nodes(bus_order, np.ones(node_count, bool), node_count)
    rows, columns = list_block_entries(bus_sizes)
    self_admittance = (child_side.T @ by_child).tocsr()[bus_order[rows], bus_order[columns]]
    # The grounding goes into the branch and out of the bus's shunt, which leaves the circuit unchanged.
    grounding = _compute_grounding(bus_sizes, self_admittance, has_impedance & ~is_plain)
    impedance = sort_by_bus.T @ _invert_blocks(bus_sizes, self_admittance + grounding, has_impedance) @ sort_by_bus
    transfer = (-impedance @ (child_side.T @ by_parent)).tocoo()
    rounded = transfer.data.round()
    is_whole = is_plain[node_bus[transfer.row]] & (abs(transfer.data - rounded) < _ROUNDING_ERROR)
    transfer.data[is_whole] = rounded[is_whole]
    transfer = transfer.tocsr() + ideal_transfer

    # Terminal currents without line charging. For a plain branch the voltage term cancels exactly.
    by_voltage, by_current = by_parent + by_child @ transfer + by_other, -by_child @ impedance
    padding = sparse.csr_array((len(wiring.element_node),) * 2)
    end_admittance = _build_block_diagonal(line_sizes, wiring.end_admittance)
    charging = sparse.block_diag([end_admittance, end_admittance, padding], "csr")
    incidence = parent_side + child_side + off_tree
    shunt = (parent_side + off_tree).T @ by_voltage + incidence.T @ charging @ incidence
    shunt -= sort_by_bus.T @ _build_block_diagonal(bus_sizes, grounding) @ sort_by_bus

    # The voltage at a line's parent end is that at its child end plus the drop along it.
    drop = end_admittance @ _build_block_diagonal(line_sizes, wiring.impedance)
    with_drop = sparse.eye_array(len(node)) + sparse.block_diag([drop, drop, padding], "csr") * at_parent[:, None]
    child_end = np.where(at_parent, np.concatenate([wiring.to_node, wiring.from_node, wiring.element_node]), node)
    rating: FloatArray = np.r_[np.tile(wiring.line_current_max[conductor_line], 2), wiring.element_current_max]
    rating[: len(conductor_line)][abs(end_admittance).sum(axis=1) == 0] = np.inf  # Both ends carry the same current.
    limited = np.flatnonzero(np.isfinite(rating))
    normalize = sparse.csr_array((1 / rating[limited], limited, np.arange(len(limited) + 1)), (len(limited), len(node)))
    charging_by_voltage = charging @ _select_nodes(child_end, element < line_count, node_count)
    return BranchForm(
        node_bus=node_bus,
        bus_parent=bus_parent,
        transfer=transfer.tocoo(),
        impedance=impedance.tocoo(),
        shunt=shunt.tocoo(),
        limit_by_voltage=(normalize @ (with_drop @ by_voltage + charging_by_voltage)).tocoo(),
        limit_by_current=(normalize @ with_drop @ by_current).tocoo(),
        limit_bus=last_bus[element[limited]],
        limit_element=element[limited].astype(np.int32),
    )
