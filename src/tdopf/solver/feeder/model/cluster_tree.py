"""The branch form as a tree of clusters with dense matrices, in the order of the buses.

A cluster holds one bus, plus copies of the earlier buses that a loop through it still needs. A copy passes from
parent to child by a branch of zero impedance, so a meshed feeder is a tree too, with larger blocks along its loops.
"""

from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, IndexArray, compute_offsets, expand_counts
from tdopf.solver.feeder.kernels.layout import (
    CLUSTER,
    CURRENT_GAIN,
    IMPEDANCE,
    SHUNT,
    TILE_CONDUCTOR_COUNT,
    TRANSFER,
    RecordArray,
)
from tdopf.solver.feeder.model.branches import BranchForm
from tdopf.solver.feeder.model.current_limits import CurrentLimits
from tdopf.solver.feeder.model.wiring import RatioStage


class ClusterTree(NamedTuple):
    """The first three arrays are as in ``Network``, but a cluster has only the fields that describe its branch."""

    clusters: RecordArray
    transfers: RecordArray
    matrices: ComplexArray
    node_bus: IndexArray
    node_conductor: IndexArray  # The index of each node within its own cluster.
    copy_keys: np.ndarray  # Sorted: bus * (node count) + node.
    copy_conductor: IndexArray

    def find_conductors(self, bus: IndexArray, node: IndexArray) -> IndexArray:
        """Return the index of each ``node`` within the cluster of ``bus``."""
        conductor, (copies,) = self.node_conductor[node], (self.node_bus[node] != bus).nonzero()
        keys = np.int64(len(self.node_bus)) * bus[copies] + node[copies]
        conductor[copies] = self.copy_conductor[np.searchsorted(self.copy_keys, keys)]
        return conductor


def compute_matrix_lengths(clusters: RecordArray, has_gain: BoolArray) -> IndexArray:
    count = clusters["conductor_count"]
    return (CURRENT_GAIN + has_gain) * count * (count - clusters["carried_count"])


def is_stage_reversed(stage: RatioStage, node_bus: IndexArray) -> bool:
    """Return whether the tree enters ``stage`` from its secondary side."""
    return bool(node_bus[stage.primary_nodes[0]] > node_bus[stage.secondary_nodes[0]])


def build_cluster_tree(form: BranchForm, currents: CurrentLimits, stages: list[RatioStage]) -> ClusterTree:
    tree = _create_clusters(form.node_bus, *_find_carried_buses(form, currents))
    _fill_matrices(tree, form)
    return tree._replace(transfers=_connect_clusters(tree, form, stages))


def _find_carried_buses(form: BranchForm, currents: CurrentLimits) -> tuple[IndexArray, dict[int, set[int]]]:
    """Return each bus's parent in the elimination tree, and the earlier buses that its cluster carries."""
    owners = np.r_[form.node_bus[form.shunt.row], currents.bus[currents.by_voltage.row]]
    needed = form.node_bus[np.r_[form.shunt.col, currents.by_voltage.col]]
    carried = defaultdict(set)
    for owner, bus in zip(owners[needed < owners].tolist(), needed[needed < owners].tolist(), strict=True):
        carried[owner].add(bus)
    parent = form.bus_parent.copy()
    for bus in range(max(carried, default=0), 0, -1):
        if bus in carried:
            upstream = carried[bus] | {int(parent[bus])}
            parent[bus] = latest = max(upstream)
            carried[latest] |= upstream - {latest}
    return parent, carried


def _create_clusters(node_bus: IndexArray, parent: IndexArray, carried: dict[int, set[int]]) -> ClusterTree:
    """Return a tree with zero matrices and no transfers."""
    copies = [
        (owner, node)
        for owner, buses in carried.items()
        for bus in sorted(buses)
        for node in np.flatnonzero(node_bus == bus)
    ]
    (copy_bus, copy_node), node_count = np.array(copies, np.int64).reshape(-1, 2).T, len(node_bus)
    member_bus = np.r_[node_bus, copy_bus]
    member_count, by_bus = np.bincount(member_bus), np.argsort(member_bus, kind="stable")
    conductor = np.empty(len(member_bus), np.int32)
    conductor[by_bus] = expand_counts(member_count)[1]
    # The copies of a large cluster precede a bus of at most three conductors, and both are padded to whole tiles.
    node_counts, tile = np.bincount(node_bus), TILE_CONDUCTOR_COUNT
    has_border = (member_count > tile) & (node_counts <= tile)
    carried_count = has_border * (member_count - node_counts + (node_counts - member_count) % tile)
    conductor += np.r_[carried_count[node_bus], -(has_border * node_counts)[copy_bus]]
    clusters = np.zeros(len(parent), CLUSTER)
    clusters["parent"], clusters["carried_count"], clusters["device"] = parent, carried_count, -1
    clusters["conductor_count"] = np.where(has_border, carried_count + tile, member_count)
    offsets, keys = compute_offsets(compute_matrix_lengths(clusters, ~has_border)), copy_bus * node_count + copy_node
    clusters["matrix"], matrices, by_key = offsets[:-1], np.zeros(offsets[-1], np.complex128), np.argsort(keys)
    node_conductor, copy_conductor = conductor[:node_count], conductor[node_count:][by_key]
    return ClusterTree(clusters, None, matrices, node_bus, node_conductor, keys[by_key], copy_conductor)


def _fill_matrices(tree: ClusterTree, form: BranchForm) -> None:
    count, carried_count, start = (tree.clusters[name] for name in ("conductor_count", "carried_count", "matrix"))
    for index, matrix in ((IMPEDANCE, form.impedance), (SHUNT, form.shunt)):
        bus = np.maximum(tree.node_bus[matrix.row], tree.node_bus[matrix.col])
        row, column = tree.find_conductors(bus, matrix.row), tree.find_conductors(bus, matrix.col)
        size, first = (count - carried_count)[bus], np.minimum(row, column)
        position = np.where(first < carried_count[bus], 2 + 2 * (first // TILE_CONDUCTOR_COUNT) + (row < column), index)
        tree.matrices[start[bus] + (position * size + row % size) * size + column % size] = matrix.data
    bus, row = expand_counts(count * (carried_count == 0))
    tree.matrices[start[bus] + (CURRENT_GAIN * count[bus] + row) * count[bus] + row] = 1.0


def _connect_clusters(tree: ClusterTree, form: BranchForm, stages: list[RatioStage]) -> RecordArray:
    """Return the transfers, and set the clusters' fields that refer to them."""
    clusters, node_bus = tree.clusters, tree.node_bus
    copy_bus, copy_node = np.divmod(tree.copy_keys[np.argsort(tree.copy_conductor, kind="stable")], len(node_bus))
    # Rows of (bus, own node, upstream node, coefficient, projector entry).
    parts: list[tuple[Any, ...]] = [
        (node_bus[form.transfer.row], form.transfer.row, form.transfer.col, form.transfer.data, 0.0),
        (copy_bus, copy_node, copy_node, 1.0, 0.0),
    ]
    for index, stage in enumerate(stages):
        upstream, own = (stage.primary_nodes, stage.secondary_nodes)[:: -1 if is_stage_reversed(stage, node_bus) else 1]
        rows, columns = np.nonzero(stage.projector.round(12))
        parts.append((node_bus[own[0]], own[rows], upstream[columns], 0.0, stage.projector[rows, columns]))
        clusters["device"][node_bus[own[0]]] = index
    bus, own, upstream, coefficient, projector = map(
        np.concatenate, zip(*(np.broadcast_arrays(*part) for part in parts), strict=True)
    )
    transfers, count, parent = np.zeros(len(bus), TRANSFER), clusters["conductor_count"], clusters["parent"]
    transfers["own"] = 2 * tree.find_conductors(bus, own)
    transfers["upstream"] = 2 * tree.find_conductors(parent[bus], upstream)
    transfers["coefficient"], transfers["projector"] = coefficient, projector
    transfer_count = np.bincount(bus, minlength=len(clusters))
    unit_count = np.bincount(bus, (coefficient == 1) & (transfers["own"] == transfers["upstream"]), len(clusters))
    is_identity = (unit_count == count) & (transfer_count == count) & (count == count[parent])
    clusters["is_identity"] = is_identity & (clusters["carried_count"] == 0)
    order = np.argsort(bus, kind="stable")
    order = order[~clusters["is_identity"][bus[order]]]
    bus, transfers = bus[order], transfers.take(order)
    if clusters["carried_count"].any():
        bus, transfers = _merge_tiles(clusters, bus, transfers)
    offsets = compute_offsets(np.bincount(bus, minlength=len(clusters)))
    clusters["transfer_start"], clusters["transfer_end"] = offsets[:-1], offsets[1:]
    return transfers


def _merge_tiles(clusters: RecordArray, bus: IndexArray, transfers: RecordArray) -> tuple[IndexArray, RecordArray]:
    """Set ``is_tiled``, and keep only the first transfer of each such cluster's tiles."""
    order, tile, carried_count = np.lexsort((transfers["own"], bus)), TILE_CONDUCTOR_COUNT, clusters["carried_count"]
    transfers, counts = transfers.take(order), np.bincount(bus, minlength=len(clusters))
    position, shift = expand_counts(counts)[1], transfers["upstream"] - transfers["own"]
    is_regular = (transfers["coefficient"] == 1) & (transfers["own"] == 2 * position) & (shift % (2 * tile) == 0)
    is_regular &= shift == shift[np.arange(len(bus)) - position % tile]
    has_tiles = (carried_count > 0) | (clusters["conductor_count"] == tile)
    is_whole = (carried_count > 0) & (counts >= carried_count) & (counts % tile == 0) & has_tiles[clusters["parent"]]
    clusters["is_tiled"] = is_whole & (np.bincount(bus, is_regular, len(clusters)) == counts)
    is_kept = ~clusters["is_tiled"][bus] | (position % tile == 0)
    return bus[is_kept], transfers[is_kept]
