"""A feeder's wiring in branch form over a spanning tree of its buses.

With ``i`` the current that enters each node from its bus's parent, all as sparse node-by-node matrices:

    v = transfer @ v - impedance @ i
    i = transfer.T @ i + shunt @ v + (currents of loads and DERs)

An impedance on the tree is never left inverted, so a stiff switch costs no accuracy. The branch of highest impedance
in each loop is left off the tree and becomes part of ``shunt``.
"""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, compute_offsets, expand_counts
from tdopf.solver.feeder.model.wiring import Wiring

SparseMatrix = Any

# A branch whose diagonally scaled admittance has a smaller singular value does not determine that voltage component.
_FLOATING_SINGULAR_VALUE = 1e-5
_ROUNDING_ERROR = 1e-10
# The largest change of a current, over its rating, per pu of a voltage component that a limit may omit. A tenth of
# the release check's tolerance; the engine's default ppm_antifloat gives a winding half of it.
_NEGLIGIBLE_LOADING = 1e-6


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
    limit_rating: IndexArray  # The rating index of model.ratings.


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


def _list_ideal_branches(wiring: Wiring) -> list[tuple[IndexArray, IndexArray]]:
    """Return the nodes at both ends of each branch without impedance."""
    stages = [(stage.primary_nodes, stage.secondary_nodes) for stage in wiring.stages]
    return stages + [(meter.bus_nodes, meter.stage_nodes) for meter in wiring.meters]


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
    for first, second in _list_ideal_branches(wiring):
        preference += sparse.csr_array(([1e9], (node_bus[first[:1]], node_bus[second[:1]])), shape=shape)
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


def _build_rated_rows(wiring: Wiring) -> SparseMatrix:
    """Return the matrix from the voltages of all terminals to the rated currents over their ratings."""
    sizes, first_terminal = np.diff(wiring.element_offset)[wiring.rated_element], 2 * len(wiring.from_node)
    row, position = expand_counts(sizes)
    columns = first_terminal + wiring.element_offset[wiring.rated_element][row] + position
    shape = (len(sizes), first_terminal + len(wiring.element_node))
    return sparse.csr_array((wiring.rated_admittance, columns, compute_offsets(sizes)), shape)


def _build_meter_rows(wiring: Wiring, node_bus: IndexArray) -> tuple[SparseMatrix, SparseMatrix, IndexArray]:
    """Return the rated currents' terms in the meters' voltages and currents, and each one's meter bus or -1."""
    shape = (len(wiring.rated_element), len(node_bus))
    by_voltage, by_current, meter_bus = (
        sparse.csr_array(shape),
        sparse.csr_array(shape),
        np.full(shape[0], -1, np.int32),
    )
    for meter in wiring.meters:
        is_reversed = node_bus[meter.stage_nodes[0]] > node_bus[meter.bus_nodes[0]]
        nodes, sign = (meter.stage_nodes, 1) if is_reversed else (meter.bus_nodes, -1)
        entries = (meter.rated_index.repeat(len(nodes)), np.tile(nodes, len(meter.rated_index)))
        by_voltage += sparse.csr_array((meter.by_voltage.ravel(), entries), shape)
        by_current += sparse.csr_array((sign * meter.by_current.ravel(), entries), shape)
        meter_bus[meter.rated_index] = node_bus[nodes[0]]
    return by_voltage, by_current, meter_bus


def _localize_limits(form: BranchForm, has_impedance: BoolArray) -> BranchForm:
    """Rewrite the limits' terms in a parent's voltages by ``transfer @ v = v + impedance @ i``, where that is possible.

    A magnetizing current is such a term. The zero-sequence current of a grounded wye winding opposite a delta is not,
    so that limit's cluster has to carry the parent's voltages.
    """
    node_bus, limits, transfer = form.node_bus, form.limit_by_voltage, form.transfer
    bus = form.limit_bus[limits.row]
    is_upstream = (node_bus[limits.col] == form.bus_parent[bus]) & has_impedance[bus]
    if not is_upstream.any():
        return form
    # Each bus gets its own columns for its parent's nodes, which makes the normal equations block diagonal.
    bus_sizes, bus_order = np.bincount(node_bus).astype(np.int32), np.argsort(node_bus, kind="stable")
    rank = np.argsort(bus_order)
    position, width = rank - compute_offsets(bus_sizes)[node_bus], bus_sizes.max()
    column_count = width * len(bus_sizes)
    columns = (width * bus + position[limits.col])[is_upstream]
    upstream = sparse.csr_array(
        (limits.data[is_upstream], (limits.row[is_upstream], columns)), (limits.shape[0], column_count)
    )
    columns = width * node_bus[transfer.row] + position[transfer.col]
    by_parent = sparse.csr_array((transfer.data, (rank[transfer.row], columns)), (len(node_bus), column_count))
    adjoint, (rows, columns) = by_parent.conj().T.tocsr(), list_block_entries(bus_sizes)
    gram = (by_parent @ adjoint)[rows, columns] + _ROUNDING_ERROR * (rows == columns)
    is_needed = np.bincount(bus[is_upstream], minlength=len(bus_sizes)) > 0
    weights = upstream @ adjoint @ _invert_blocks(bus_sizes, gram, is_needed)
    is_local = abs(upstream - weights @ by_parent).sum(axis=1) <= _NEGLIGIBLE_LOADING
    weights = (weights * is_local[:, None]).tocsr()[:, rank]
    kept = sparse.csr_array((limits.data * ~(is_upstream & is_local[limits.row]), limits.coords), limits.shape)
    by_current = form.limit_by_current.tocsr() + weights @ form.impedance.tocsr()
    return replace(form, limit_by_voltage=(kept + weights).tocoo(), limit_by_current=by_current.tocoo())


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
    for ends in _list_ideal_branches(wiring):
        child, parent = sorted(ends, key=lambda nodes: -node_bus[nodes[0]])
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
    rating: FloatArray = np.tile(wiring.line_current_max[conductor_line], 2)
    rating[: len(conductor_line)][abs(end_admittance).sum(axis=1) == 0] = np.inf  # Both ends carry the same current.
    limited = np.flatnonzero(np.isfinite(rating))
    normalize = sparse.csr_array((1 / rating[limited], limited, np.arange(len(limited) + 1)), (len(limited), len(node)))
    charging_by_voltage = charging @ _select_nodes(child_end, element < line_count, node_count)
    rated = _build_rated_rows(wiring)
    meter_by_voltage, meter_by_current, meter_bus = _build_meter_rows(wiring, node_bus)
    form = BranchForm(
        node_bus=node_bus,
        bus_parent=bus_parent,
        transfer=transfer.tocoo(),
        impedance=impedance.tocoo(),
        shunt=shunt.tocoo(),
        limit_by_voltage=sparse.vstack(
            [
                normalize @ (with_drop @ by_voltage + charging_by_voltage),
                rated @ (parent_side + child_side @ transfer + off_tree) + meter_by_voltage,
            ],
            "csr",
        ).tocoo(),
        limit_by_current=sparse.vstack(
            [normalize @ with_drop @ by_current, meter_by_current - rated @ child_side @ impedance], "csr"
        ).tocoo(),
        limit_bus=np.r_[
            last_bus[element[limited]], np.where(meter_bus < 0, last_bus[line_count + wiring.rated_element], meter_bus)
        ],
        limit_rating=np.r_[element[limited], line_count - 1 + np.arange(len(meter_bus))].astype(np.int32),
    )
    return _localize_limits(form, has_impedance)
