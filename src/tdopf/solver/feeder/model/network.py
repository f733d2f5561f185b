"""The branch form laid out as a tree of clusters for the kernels.

A cluster holds one bus, plus copies of the earlier buses that a loop through it still needs. A copy passes from
parent to child by a branch of zero impedance, so a meshed feeder is a tree too, with larger blocks along its loops.
A slot is the index of a conductor's real part in a vector of interleaved real and imaginary parts.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import GROUND, Circuit
from tdopf.solver.feeder.kernels.layout import (
    CHUNK,
    CLUSTER,
    PORT,
    TILE_CONDUCTOR_COUNT,
    TRANSFER,
    Network,
    compute_stride,
)
from tdopf.solver.feeder.model.branches import BranchForm, build_branch_form
from tdopf.solver.feeder.model.current_limits import CurrentLimits, build_current_limits
from tdopf.solver.feeder.model.schedule import schedule_clusters
from tdopf.solver.feeder.model.wiring import Wiring
from tdopf.solver.linalg.compilation import compile_kernel

# No feeder voltage exceeds this, so it bounds charging and magnetizing currents.
_VOLTAGE_BOUND_PU = 2.0


@dataclass(frozen=True, slots=True)
class Device:
    """A discrete device that the network represents by a ratio."""

    device_index: int
    settings: FloatArray
    ratios: FloatArray  # From the primary to the secondary side.
    is_reversed: bool  # The tree enters the stage from its secondary side.


class CompiledNetwork(NamedTuple):
    network: Network
    node_slot: IndexArray
    limit_rating: IndexArray  # The rating index of each current limit, in cluster order.
    voltage_order: IndexArray  # The circuit's voltage limit of each voltage port.
    port_load: IndexArray  # The load of each load port.
    devices: tuple[Device, ...]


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


@compile_kernel
def _summarize_subtrees(
    parent: IndexArray, conductor_count: IndexArray, device: IndexArray, control_mva: FloatArray
) -> tuple[IndexArray, IndexArray, FloatArray]:
    """Return each bus's depth, the stages and size increases above it, and the controllable power below it."""
    depth, level, total = parent.copy(), parent.copy(), control_mva.copy()
    for bus in range(1, len(parent)):
        depth[bus] = depth[parent[bus]] + 1
        is_at_stage = device[bus] >= 0 or device[parent[bus]] >= 0
        level[bus] = level[parent[bus]] + (is_at_stage or conductor_count[bus] > conductor_count[parent[bus]])
    for bus in range(len(parent) - 1, 0, -1):
        total[parent[bus]] += total[bus]
    return depth, level, total


def _compute_offsets(sizes: Any) -> IndexArray:
    return np.cumsum(sizes) - sizes


def compile_network(circuit: Circuit, wiring: Wiring, der_size_mva: FloatArray) -> CompiledNetwork:
    form = build_branch_form(wiring)
    currents = build_current_limits(wiring, form)
    node_bus, node_count = form.node_bus, len(form.node_bus)
    bus_parent, carried = _find_carried_buses(form, currents)
    copies = [
        (owner, node)
        for owner, buses in carried.items()
        for bus in sorted(buses)
        for node in np.flatnonzero(node_bus == bus)
    ]
    copy_bus, copy_node = np.array(copies, np.int64).reshape(-1, 2).T
    member_bus, member_node = np.r_[node_bus, copy_bus], np.r_[np.arange(node_count), copy_node]
    member_count = np.bincount(member_bus)
    by_bus = np.argsort(member_bus, kind="stable")
    member_conductor = np.empty_like(member_node)
    member_conductor[by_bus] = np.arange(len(by_bus)) - _compute_offsets(member_count)[member_bus[by_bus]]
    # The copies of a large cluster precede a bus of at most three conductors, and both are padded to whole tiles.
    node_counts, tile = np.bincount(node_bus), TILE_CONDUCTOR_COUNT
    has_border = (member_count > tile) & (node_counts <= tile)
    carried_count = has_border * (member_count - node_counts + (node_counts - member_count) % tile)
    conductor_count = np.where(has_border, carried_count + tile, member_count).astype(np.int32)
    member_conductor += np.r_[carried_count[node_bus], -(has_border * node_counts)[copy_bus]]
    keys = member_bus * node_count + member_node
    by_key = np.argsort(keys)

    def find_conductors(bus: Any, node: Any) -> IndexArray:
        """Return the index of each node within the cluster of ``bus``."""
        return member_conductor[by_key[np.searchsorted(keys[by_key], np.int64(node_count) * bus + node)]]

    port_counts = np.diff(circuit.ders.offset)
    control_mva = np.zeros(len(bus_parent))
    np.add.at(control_mva, node_bus[circuit.ders.port[circuit.ders.offset[:-1], 0]], der_size_mva / port_counts)
    stage_buses = [node_bus[[stage.primary_nodes[0], stage.secondary_nodes[0]]] for stage in wiring.stages]
    control_mva[[bus_parent[buses.max()] for buses in stage_buses]] += np.finfo(np.float64).tiny
    bus_device = np.full(len(bus_parent), -1, np.int32)
    bus_device[[buses.max() for buses in stage_buses]] = np.arange(len(stage_buses))
    depth, level, control_mva = _summarize_subtrees(bus_parent, conductor_count, bus_device, control_mva)
    # Clusters of one size form a few runs, each in breadth-first order so that consecutive clusters are independent.
    cluster_bus = np.lexsort((depth, control_mva == 0, has_border, -conductor_count, bus_device, level))
    bus_cluster = np.argsort(cluster_bus)

    clusters = np.zeros(len(cluster_bus), CLUSTER)
    count = clusters["conductor_count"] = conductor_count[cluster_bus]
    clusters["parent"] = bus_cluster[bus_parent[cluster_bus]]
    clusters["slot"] = _compute_offsets(2 * count)
    clusters["carried_count"] = carried_count[cluster_bus]
    matrix_lengths = 2 * count * (count - clusters["carried_count"])
    clusters["matrix"] = _compute_offsets(matrix_lengths)
    clusters["has_control"] = control_mva[cluster_bus] > 0
    clusters["device"] = bus_device[cluster_bus]
    clusters["limit_count"] = np.bincount(bus_cluster[currents.bus], minlength=len(clusters))
    clusters["limit_matrix"] = _compute_offsets(2 * count * clusters["limit_count"])
    chunk_starts = schedule_clusters(clusters)
    of_bus = clusters[bus_cluster]

    matrices = np.zeros(matrix_lengths.sum(), np.complex128)
    for index, matrix in enumerate((form.impedance, form.shunt)):
        bus = np.maximum(node_bus[matrix.row], node_bus[matrix.col])
        row, column = find_conductors(bus, matrix.row), find_conductors(bus, matrix.col)
        size, first = (conductor_count - carried_count)[bus], np.minimum(row, column)
        position = np.where(first < carried_count[bus], 2 + 2 * (first // tile) + (row < column), index)
        matrices[of_bus["matrix"][bus] + (position * size + row % size) * size + column % size] = matrix.data

    limit_order = np.argsort(bus_cluster[currents.bus], kind="stable")
    limit_offset = np.empty_like(limit_order)
    limit_offset[limit_order] = _compute_offsets(2 * conductor_count[currents.bus[limit_order]])
    limit_matrices: ComplexArray = np.zeros(2 * conductor_count[currents.bus].sum(), np.complex128)
    for index, (name, matrix) in enumerate(
        {"loading_offset": currents.by_voltage, "loading_gain": currents.by_current}.items()
    ):
        bus = currents.bus[matrix.row]
        column = index * conductor_count[bus] + find_conductors(bus, matrix.col)
        limit_matrices[limit_offset[matrix.row] + column] = matrix.data
        row_norms = np.bincount(matrix.row, abs(matrix.data), len(limit_order))
        np.maximum.at(clusters[name], bus_cluster[currents.bus], row_norms.astype(np.float32))
    clusters["loading_offset"] *= _VOLTAGE_BOUND_PU
    clusters["loading_range"] = clusters["loading_gain"] * control_mva[cluster_bus]

    # Rows of (bus, own node, upstream node, coefficient, projector entry).
    parts: list[tuple[Any, ...]] = [
        (node_bus[form.transfer.row], form.transfer.row, form.transfer.col, form.transfer.data, 0.0),
        (copy_bus, copy_node, copy_node, 1.0, 0.0),
    ]
    devices = []
    for stage, buses in zip(wiring.stages, stage_buses, strict=True):
        is_reversed = bool(buses[0] > buses[1])
        upstream, own = (stage.primary_nodes, stage.secondary_nodes)[:: -1 if is_reversed else 1]
        rows, columns = np.nonzero(stage.projector.round(12))
        parts.append((buses.max(), own[rows], upstream[columns], 0.0, stage.projector[rows, columns]))
        devices.append(Device(stage.device_index, stage.settings, stage.ratios, is_reversed))
    bus, own, upstream, coefficient, projector = map(
        np.concatenate, zip(*(np.broadcast_arrays(*part) for part in parts), strict=True)
    )
    transfers = np.zeros(len(bus), TRANSFER)
    transfers["own"], transfers["upstream"] = (
        2 * find_conductors(bus, own),
        2 * find_conductors(bus_parent[bus], upstream),
    )
    transfers["coefficient"], transfers["projector"] = coefficient, projector
    cluster = bus_cluster[bus]
    transfer_count = np.bincount(cluster, minlength=len(clusters))
    unit_count = np.bincount(cluster, (coefficient == 1) & (transfers["own"] == transfers["upstream"]), len(clusters))
    clusters["is_identity"] = (unit_count == count) & (transfer_count == count) & (count == count[clusters["parent"]])
    transfer_count[clusters["is_identity"]] = 0
    clusters["transfer_start"], clusters["transfer_end"] = _compute_offsets(transfer_count), np.cumsum(transfer_count)
    transfer_order = np.argsort(cluster, kind="stable")
    transfers = transfers[transfer_order[~clusters["is_identity"][cluster[transfer_order]]]]

    strides = np.array([compute_stride(size) for size in range(2 * count.max() + 1)])
    node_slot = (of_bus["slot"][node_bus] + 2 * member_conductor[:node_count]).astype(np.int32)

    def build_ports(nodes: IndexArray) -> Any:
        ports, first, second = np.zeros(len(nodes), PORT), nodes[:, 0], nodes[:, 1]
        ports["slot"] = node_slot[first]
        ports["distance"] = np.where(second == GROUND, 0, node_slot[second] - node_slot[first])
        ports["block"], ports["row"] = of_bus["block"][node_bus[first]], 2 * member_conductor[first]
        ports["size"] = 2 * conductor_count[node_bus[first]]
        ports["stride"] = strides[ports["size"]]
        return ports

    chunks = np.zeros(len(chunk_starts), CHUNK)
    chunks["cluster"] = chunk_starts
    node_chunk = np.searchsorted(chunk_starts, bus_cluster[node_bus], "right") - 1

    def sort_by_chunk(field: str, nodes: IndexArray, key: Any) -> IndexArray:
        """Return the order of the ports ``nodes`` by chunk and then by ``key``, and set the chunks' ``field``."""
        order = np.lexsort((key, node_chunk[nodes[:, 0]]))
        chunks[field] = np.searchsorted(node_chunk[nodes[order, 0]], np.arange(len(chunks)))
        return order.astype(np.int32)

    # Grouping loads by model and by connection to ground makes branches predictable. Stored iterates depend on the
    # order of the voltage limits, so it follows the slots, whatever the chunks are.
    loads, limits = circuit.loads, circuit.voltage_limits
    port_load = np.repeat(np.arange(len(loads.model), dtype=np.int32), np.diff(loads.offset))
    by_model = np.lexsort((loads.port[:, 1] != GROUND, loads.model[port_load]))
    voltage_order = sort_by_chunk("voltage", limits.port, node_slot[limits.port[:, 0]])
    load_nodes, der_nodes = loads.port[by_model], circuit.ders.port[circuit.ders.offset[:-1]]
    network = Network(
        clusters=clusters,
        chunks=chunks,
        transfers=transfers,
        matrices=matrices,
        limit_matrices=limit_matrices,
        load_ports=build_ports(load_nodes),
        der_ports=build_ports(circuit.ders.port),
        der_offset=circuit.ders.offset.astype(np.int32),
        is_der_balanced=circuit.ders.is_balanced,
        voltage_ports=build_ports(limits.port[voltage_order]),
        voltage_scale=limits.nominal_pu[voltage_order] ** -2.0,
        load_order=sort_by_chunk("load", load_nodes, load_nodes[:, 1] != GROUND),
        der_order=sort_by_chunk("der", der_nodes, der_nodes[:, 1] != GROUND),
    )
    return CompiledNetwork(
        network,
        node_slot[: len(circuit.nodes.name)],
        currents.rating_index[limit_order],
        voltage_order,
        port_load[by_model],
        tuple(devices),
    )
