"""The limited currents and the eliminated voltages, as linear functions of the retained clusters."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tdopf.model.arrays import ComplexArray, IndexArray, IntegerArray
from tdopf.model.circuit import GROUND
from tdopf.solver.feeder.kernels.layout import Network, RecordArray
from tdopf.solver.feeder.model.cluster_tree import ClusterTree
from tdopf.solver.feeder.model.current_limits import CurrentLimits
from tdopf.solver.feeder.model.reduction import Reduction, RowEntries
from tdopf.solver.linalg.compilation import compile_in_place, compile_subroutine

# No voltage of a feeder exceeds the first, and no current the second.
VOLTAGE_BOUND_PU, _CURRENT_BOUND_PU = 2.0, 1e3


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
    (grounded,), (ungrounded,) = (ports[:, 1] == GROUND).nonzero(), (ports[:, 1] != GROUND).nonzero()
    node_row = np.full(len(tree.node_bus), -1)
    node_row[ports[grounded, 0]] = grounded
    unlimited_nodes = nodes[node_row[nodes] < 0]
    node_row[unlimited_nodes] = len(ports) + np.arange(len(unlimited_nodes))
    bus = np.r_[tree.node_bus[ports[:, 0]], tree.node_bus[unlimited_nodes], currents.bus[current_order]]
    current_row, voltage_count = np.empty_like(current_order), len(ports) + len(unlimited_nodes)
    current_row[current_order] = np.arange(voltage_count, len(bus))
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
    return Rows(np.append(rows[: len(ports)], rows[voltage_count:]), rows.take(node_row[nodes]), coefficients)


def compact_current_rows(network: Network) -> Network:
    """Move the currents without cancellation to single precision, which changes a loading near 1 by at most 3e-7."""
    rows = network.limit_rows[len(network.voltage_scale) - len(network.voltage_ports) :]
    exact, compact = network.row_coefficients, np.empty(len(network.row_coefficients), np.complex64)
    exact_length, compact_length = _split_coefficients(network.clusters, rows, exact, compact)
    return network._replace(
        row_coefficients=exact[:exact_length].copy(), compact_coefficients=compact[:compact_length].copy()
    )


@compile_in_place
def _split_coefficients(
    clusters: RecordArray, rows: RecordArray, exact: ComplexArray, compact: NDArray[np.complex64]
) -> tuple[int, int]:
    """``rows`` own the end of ``exact``, in order. Return the lengths of both arrays that are then in use."""
    exact_length, compact_length = rows[0].offset + 0 if len(rows) else len(exact), 0
    for row in rows:
        count, start, total, largest = clusters[row.cluster].conductor_count, row.offset, 0.0, 0.0
        for index in range(2 * count):
            size = abs(exact[start + index].real) + abs(exact[start + index].imag)
            total += size * (VOLTAGE_BOUND_PU if index < count else _CURRENT_BOUND_PU)
            largest = max(largest, size * _CURRENT_BOUND_PU * (index >= count))
        length = _omit_zero_copies(exact[start:], count, clusters[row.cluster].carried_count)
        for index in range(length):
            exact[exact_length + index] = compact[compact_length + index] = exact[start + 2 * count - length + index]
        if total - largest <= 1:
            row.offset, compact_length = ~compact_length, compact_length + length
        else:
            row.offset, exact_length = exact_length, exact_length + length
    return exact_length, compact_length


@compile_subroutine
def _omit_zero_copies(row: ComplexArray, count: int, carried_count: int) -> int:
    """Move the coefficients that ``limits.read_row`` expects to the end of a dense row, and return their count."""
    if not carried_count:
        return 2 * count
    first, end, target = 0, carried_count + 0, count + carried_count
    while end and not row[end - 1]:
        end -= 1
    while first < end and not row[first]:
        first += 1
    for index in range(count - 1, first - 1, -1):
        if not end <= index < carried_count:
            target -= 1
            row[target] = row[index]
    row[target - 1] = complex(first, end - first)
    return 2 * count - target + 1
