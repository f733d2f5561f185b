"""A feeder's reduced tree of clusters, laid out for the kernels.

A slot is the index of a conductor's real part in a vector of interleaved real and imaginary parts.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray, IntegerArray, compute_offsets
from tdopf.model.circuit import GROUND, Circuit
from tdopf.solver.feeder.kernels.layout import (
    CHUNK,
    NO_CLUSTER,
    PORT,
    ROW,
    SCREEN,
    Network,
    RecordArray,
    compute_stride,
)
from tdopf.solver.feeder.model.branches import build_branch_form
from tdopf.solver.feeder.model.cluster_tree import (
    ClusterTree,
    build_cluster_tree,
    compute_matrix_lengths,
    is_stage_reversed,
)
from tdopf.solver.feeder.model.current_limits import build_current_limits
from tdopf.solver.feeder.model.reduction import reduce_tree
from tdopf.solver.feeder.model.rows import build_rows, compact_current_rows
from tdopf.solver.feeder.model.schedule import schedule_clusters
from tdopf.solver.feeder.model.screens import fill_screens
from tdopf.solver.feeder.model.wiring import Wiring
from tdopf.solver.linalg.compilation import compile_kernel


@dataclass(frozen=True)
class Device:
    """A discrete device that the network represents by a ratio."""

    device_index: int
    settings: FloatArray
    ratios: FloatArray  # From the primary to the secondary side.
    is_reversed: bool  # The tree enters the stage from its secondary side.

    def convert_to_controls(self, settings: FloatArray | list[float]) -> FloatArray:
        """Return the control values that represent ``settings``."""
        ratios = np.interp(settings, self.settings, self.ratios)
        return (1 / ratios if self.is_reversed else ratios) - 1

    @cached_property
    def values(self) -> FloatArray:
        """The control value of each of ``settings``."""
        return self.convert_to_controls(self.settings)


class CompiledNetwork(NamedTuple):
    network: Network
    node_rows: RecordArray  # The voltage of each of the circuit's nodes.
    limit_rating: IndexArray  # The rating index of each limited current.
    voltage_order: IndexArray  # The circuit's voltage limit of each limited voltage.
    port_load: IndexArray  # The load of each load port.
    port_order: IndexArray  # The circuit's index of each load port.
    devices: tuple[Device, ...]
    path_impedance_pu: float  # The largest along the tree from the source to a load or a DER.


@compile_kernel
def _summarize_subtrees(
    clusters: RecordArray, retained: IntegerArray, control_mva: FloatArray
) -> tuple[IndexArray, IndexArray, FloatArray]:
    """Return each bus's depth, the stages and size increases above it, and the controllable power below it."""
    depth, level, total = np.zeros(len(clusters), np.int32), np.zeros(len(clusters), np.int32), control_mva.copy()
    for bus in retained[1:]:
        cluster, parent = clusters[bus], clusters[clusters[bus].parent]
        is_at_stage = cluster.device >= 0 or parent.device >= 0
        depth[bus] = depth[cluster.parent] + 1
        level[bus] = level[cluster.parent] + (is_at_stage or cluster.conductor_count > parent.conductor_count)
    for bus in retained[:0:-1]:
        total[clusters[bus].parent] += total[bus] + (clusters[bus].device >= 0) * np.finfo(np.float64).tiny
    return depth, level, total


@compile_kernel
def _sum_path_impedances(bus_parent: IndexArray, node_bus: IndexArray, node_impedance_pu: FloatArray) -> FloatArray:
    """Return, for each bus, the sum of the largest self impedance of each branch between it and the source."""
    total = np.zeros(len(bus_parent))
    for node in range(len(node_bus)):
        total[node_bus[node]] = max(total[node_bus[node]], node_impedance_pu[node])
    for bus in range(1, len(bus_parent)):
        total[bus] += total[bus_parent[bus]]
    return total


def _order_depth_first(parent: IndexArray, retained: IntegerArray) -> IntegerArray:
    """Return ``retained`` in preorder with the largest subtree last, so that the sweep up needs few blocks at once."""
    size, end = np.ones(len(parent), np.int64), np.full(len(parent), len(retained))
    for bus in retained[:0:-1]:
        size[parent[bus]] += size[bus]
    order = np.zeros_like(retained)
    for bus in retained[np.argsort(-size[retained], kind="stable")][1:]:
        end[bus] = end[parent[bus]]
        end[parent[bus]] -= size[bus]
        order[end[bus] - size[bus]] = bus
    return order


def _gather_ranges(values: Any, starts: IndexArray, lengths: IndexArray) -> tuple[Any, IndexArray]:
    """Return the concatenated ranges of ``values``, and their new offsets."""
    offsets = compute_offsets(lengths)
    return values.take(np.arange(offsets[-1]) + np.repeat(starts - offsets[:-1], lengths)), offsets


class _Layout:
    """The retained clusters in the order of the sweeps, with their memory and their chunks."""

    def __init__(self, tree: ClusterTree, host: IndexArray, control_mva: FloatArray) -> None:
        self._tree, is_retained = tree, host == np.arange(len(host))
        retained, of_bus = np.flatnonzero(is_retained), tree.clusters
        depth, level, control_mva = _summarize_subtrees(of_bus, retained, control_mva)
        # Clusters of one size form a few runs, each in breadth-first order so that consecutive ones are independent.
        has_border = of_bus["carried_count"] > 0
        keys = (depth, control_mva == 0, has_border, -of_bus["conductor_count"], of_bus["device"], level)
        cluster_bus = retained[np.lexsort([key[retained] for key in keys])]
        if (
            2 * of_bus["carried_count"].sum() > of_bus["conductor_count"].sum()
        ):  # Its blocks would not fit in the cache.
            cluster_bus = _order_depth_first(of_bus["parent"], retained)
        bus_cluster = np.empty_like(host)
        bus_cluster[cluster_bus] = np.arange(len(cluster_bus))
        self.bus_cluster, self.control_mva = bus_cluster[host], control_mva[cluster_bus]
        self.node_cluster, self.is_node_retained = self.bus_cluster[tree.node_bus], is_retained[tree.node_bus]

        self.clusters = clusters = of_bus.take(cluster_bus)
        clusters["parent"], clusters["has_control"] = bus_cluster[clusters["parent"]], self.control_mva > 0
        clusters["slot"] = compute_offsets(2 * clusters["conductor_count"])[:-1]
        self.node_slot = clusters["slot"][self.node_cluster] + 2 * tree.node_conductor
        lengths = compute_matrix_lengths(clusters, clusters["has_gain"])
        self.matrices, offsets = _gather_ranges(tree.matrices, clusters["matrix"], lengths)
        clusters["matrix"], starts = offsets[:-1], clusters["transfer_start"]
        self.transfers, offsets = _gather_ranges(tree.transfers, starts, clusters["transfer_end"] - starts)
        clusters["transfer_start"], clusters["transfer_end"] = offsets[:-1], offsets[1:]
        chunk_starts = schedule_clusters(clusters)
        self.chunks = np.zeros(len(chunk_starts), CHUNK)
        self.chunks["cluster"] = chunk_starts
        self._node_chunk = np.searchsorted(chunk_starts, self.node_cluster, "right") - 1

    def build_ports(self, nodes: IndexArray) -> RecordArray:
        ports, first, second = np.zeros(len(nodes), PORT), nodes[:, 0], nodes[:, 1]
        cluster, sizes = self.node_cluster[first], 2 * self.clusters["conductor_count"]
        ports["slot"], ports["row"] = self.node_slot[first], 2 * self._tree.node_conductor[first]
        ports["distance"] = np.where(second == GROUND, 0, self.node_slot[second] - self.node_slot[first])
        ports["block"], ports["size"] = self.clusters["block"][cluster], sizes[cluster]
        ports["stride"] = np.array([compute_stride(size) for size in range(sizes.max() + 1)])[ports["size"]]
        return ports

    def sort_by_chunk(self, field: str, nodes: IndexArray, key: Any) -> IndexArray:
        """Return the order of the ports ``nodes`` by chunk and then by ``key``, and set the chunks' ``field``."""
        chunk = self._node_chunk[nodes[:, 0]]
        order = np.lexsort((key, chunk))
        self.chunks[field] = np.searchsorted(chunk[order], np.arange(len(self.chunks)))
        return order.astype(np.int32)


def compile_network(circuit: Circuit, wiring: Wiring, der_size_mva: FloatArray) -> CompiledNetwork:
    form, loads, ders, limits = build_branch_form(wiring), circuit.loads, circuit.ders, circuit.voltage_limits
    currents, node_bus, bus_count = build_current_limits(wiring, form), form.node_bus, len(form.bus_parent)
    tree, der_nodes = build_cluster_tree(form, currents, wiring.stages), ders.port[ders.offset[:-1]]
    port_count = np.bincount(node_bus[np.r_[loads.port[:, 0], ders.port[:, 0]]], minlength=bus_count)
    reduction, control_mva = reduce_tree(tree, port_count > 0), np.zeros(bus_count)
    np.add.at(control_mva, node_bus[der_nodes[:, 0]], der_size_mva / np.diff(ders.offset))
    layout = _Layout(tree, reduction.host, control_mva)

    # Stored iterates depend on the order of the limits, so it follows the clusters, whatever the chunks are.
    is_port = layout.is_node_retained[limits.port[:, 0]]
    keys = (layout.node_slot[limits.port[:, 0]], layout.node_cluster[limits.port[:, 0]], ~is_port)
    voltage_order = np.lexsort(keys).astype(np.int32)
    voltage_nodes, eliminated_ports = np.split(limits.port[voltage_order], [is_port.sum()])
    layout.sort_by_chunk("voltage", voltage_nodes, layout.node_slot[voltage_nodes[:, 0]])
    current_order, node_count = np.argsort(layout.bus_cluster[currents.bus], kind="stable"), len(circuit.nodes.name)
    eliminated_nodes = np.flatnonzero(~layout.is_node_retained[:node_count])
    rows = build_rows(tree, reduction, eliminated_ports, currents, current_order, eliminated_nodes)
    for records in (rows.limit_rows, rows.node_rows):
        records["cluster"] = layout.bus_cluster[records["cluster"]]
    node_rows = np.empty(node_count, ROW)
    node_rows["cluster"], node_rows["offset"] = NO_CLUSTER, layout.node_slot[:node_count]
    node_rows[eliminated_nodes] = rows.node_rows

    # Grouping loads by model and by connection to ground makes branches predictable.
    port_load = np.repeat(np.arange(len(loads.model), dtype=np.int32), np.diff(loads.offset))
    by_model = np.lexsort((loads.port[:, 1] != GROUND, loads.model[port_load])).astype(np.int32)
    load_nodes = loads.port[by_model]
    network = Network(
        clusters=layout.clusters,
        screens=np.zeros(len(layout.clusters), SCREEN),
        chunks=layout.chunks,
        transfers=layout.transfers,
        matrices=layout.matrices,
        limit_rows=rows.limit_rows,
        row_coefficients=rows.coefficients,
        compact_coefficients=np.empty(0, np.complex64),
        load_ports=layout.build_ports(load_nodes),
        der_ports=layout.build_ports(ders.port),
        der_offset=ders.offset.astype(np.int32),
        is_der_balanced=ders.is_balanced,
        voltage_ports=layout.build_ports(voltage_nodes),
        voltage_scale=limits.nominal_pu[voltage_order] ** -2.0,
        load_order=layout.sort_by_chunk("load", load_nodes, load_nodes[:, 1] != GROUND),
        der_order=layout.sort_by_chunk("der", der_nodes, der_nodes[:, 1] != GROUND),
    )
    fill_screens(network)
    network = compact_current_rows(network)
    devices = tuple(
        Device(stage.device_index, stage.settings, stage.ratios, is_stage_reversed(stage, node_bus))
        for stage in wiring.stages
    )
    path_impedances = _sum_path_impedances(
        form.bus_parent.astype(np.int32), node_bus.astype(np.int32), abs(form.impedance.diagonal())
    )
    orders = (currents.rating_index[current_order], voltage_order, port_load[by_model], by_model)
    return CompiledNetwork(network, node_rows, *orders, devices, float(path_impedances[port_count > 0].max(initial=0)))
