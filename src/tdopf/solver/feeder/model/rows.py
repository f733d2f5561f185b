"""The limited currents and the eliminated voltages, as linear functions of the retained clusters."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import ComplexArray, IndexArray, IntegerArray
from tdopf.model.circuit import GROUND
from tdopf.solver.feeder.kernels.layout import RecordArray
from tdopf.solver.feeder.model.cluster_tree import ClusterTree
from tdopf.solver.feeder.model.current_limits import CurrentLimits
from tdopf.solver.feeder.model.reduction import Reduction, RowEntries


class Rows(NamedTuple):
    """ROW records, whose clusters are those of the tree, and their coefficients."""

    limit_rows: RecordArray
    node_rows: RecordArray
    coefficients: ComplexArray


def build_rows(
    tree: ClusterTree,
    reduction: Reduction,
    ports: IndexArray,
    currents: CurrentLimits,
    current_order: IntegerArray,
    nodes: IntegerArray,
) -> Rows:
    """Return limit rows for the voltages of ``ports`` and then the ordered ``currents``, and rows for ``nodes``."""
    limit_count = len(ports) + len(current_order)
    (grounded,), (ungrounded,) = (ports[:, 1] == GROUND).nonzero(), (ports[:, 1] != GROUND).nonzero()
    node_row = np.full(len(tree.node_bus), -1)
    node_row[ports[grounded, 0]] = grounded
    unlimited_nodes = nodes[node_row[nodes] < 0]
    node_row[unlimited_nodes] = limit_count + np.arange(len(unlimited_nodes))
    bus = np.r_[tree.node_bus[ports[:, 0]], currents.bus[current_order], tree.node_bus[unlimited_nodes]]
    current_row = np.empty_like(current_order)
    current_row[current_order] = np.arange(len(ports), limit_count)
    by_voltage, by_current = currents.by_voltage, currents.by_current
    parts = [
        (np.arange(len(ports)), ports[:, 0], np.ones(len(ports))),
        (ungrounded, ports[ungrounded, 1], -np.ones(len(ungrounded))),
        (node_row[unlimited_nodes], unlimited_nodes, np.ones(len(unlimited_nodes))),
        (current_row[by_voltage.row], by_voltage.col, by_voltage.data),
        (current_row[by_current.row], by_current.col, by_current.data.astype(np.complex128, copy=False)),
    ]
    row, node, value = map(np.concatenate, zip(*parts, strict=True))
    column, first_current = tree.find_conductors(bus[row], node).astype(np.int64), len(row) - by_current.nnz
    column[first_current:] += tree.clusters["conductor_count"][bus[row[first_current:]]]
    rows, coefficients = reduction.rewrite_rows(RowEntries(bus.astype(np.int64), row, column, value))
    return Rows(rows[:limit_count], rows.take(node_row[nodes]), coefficients)
