"""Each limited current as a linear function of the voltages and branch currents of one bus."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model.arrays import IndexArray, compute_offsets, expand_counts
from tdopf.solver.feeder.model.block_matrices import SparseMatrix, invert_blocks, list_block_entries
from tdopf.solver.feeder.model.branches import BranchForm
from tdopf.solver.feeder.model.wiring import Wiring

# The largest change of a current, over its rating, per pu of a voltage component that a limit may omit. It is a tenth
# of the release check's tolerance, and above what the engine's default ppm_antifloat gives a delta winding.
_NEGLIGIBLE_LOADING = 1e-6
_RIDGE = 1e-10  # Keeps the normal equations of a rank-deficient transfer matrix regular.


@dataclass(frozen=True, slots=True)
class CurrentLimits:
    """Each limited current, over its rating, is ``by_voltage @ v + by_current @ i``."""

    by_voltage: SparseMatrix
    by_current: SparseMatrix
    bus: IndexArray  # Whose cluster holds the limit.
    rating_index: np.ndarray  # See model.ratings.


def build_current_limits(wiring: Wiring, form: BranchForm) -> CurrentLimits:
    parts = (_build_line_limits(wiring, form), _build_element_limits(wiring, form))
    limits = CurrentLimits(
        sparse.vstack([part.by_voltage.tocsr() for part in parts], "csr").tocoo(),
        sparse.vstack([part.by_current.tocsr() for part in parts], "csr").tocoo(),
        np.concatenate([part.bus for part in parts]),
        np.concatenate([part.rating_index for part in parts]).astype(np.int32),
    )
    return _localize_limits(limits, form)


def _build_line_limits(wiring: Wiring, form: BranchForm) -> CurrentLimits:
    sizes = np.diff(wiring.line_offset)
    line = np.repeat(np.arange(len(sizes)), sizes)
    # Without charging, both ends carry the same current.
    has_charging = np.bincount(list_block_entries(sizes)[0], abs(wiring.end_admittance)) > 0
    from_rating = wiring.line_current_max[line]
    rating = np.r_[np.where(has_charging, from_rating, np.inf), from_rating * wiring.base_ratio[line]]
    limited = np.flatnonzero(np.isfinite(rating))
    shape = (len(limited), form.terminal_by_voltage.shape[0])
    normalize = sparse.csr_array((1 / rating[limited], limited, np.arange(len(limited) + 1)), shape)
    owner = np.tile(line, 2)[limited]
    return CurrentLimits(
        normalize @ form.terminal_by_voltage, normalize @ form.terminal_by_current, form.last_bus[owner], owner
    )


def _build_element_limits(wiring: Wiring, form: BranchForm) -> CurrentLimits:
    sizes, line_count = np.diff(wiring.element_offset)[wiring.rated_element], len(wiring.line_current_max)
    row, position = expand_counts(sizes)
    columns = 2 * len(wiring.from_node) + wiring.element_offset[wiring.rated_element][row] + position
    shape = (len(sizes), form.terminal_voltage_by_voltage.shape[0])
    rows = sparse.csr_array((wiring.rated_admittance, columns, compute_offsets(sizes)), shape)
    by_voltage, by_current = rows @ form.terminal_voltage_by_voltage, rows @ form.terminal_voltage_by_current
    bus, node_bus = form.last_bus[line_count + wiring.rated_element], form.node_bus
    for meter in wiring.meters:
        is_reversed = node_bus[meter.stage_nodes[0]] > node_bus[meter.bus_nodes[0]]
        nodes, sign = (meter.stage_nodes, 1) if is_reversed else (meter.bus_nodes, -1)
        entries = (meter.rated_index.repeat(len(nodes)), np.tile(nodes, len(meter.rated_index)))
        by_voltage += sparse.csr_array((meter.by_voltage.ravel(), entries), by_voltage.shape)
        by_current += sparse.csr_array((sign * meter.by_current.ravel(), entries), by_voltage.shape)
        bus[meter.rated_index] = node_bus[nodes[0]]
    # The last line is the source's impedance, which has no rating index.
    return CurrentLimits(by_voltage, by_current, bus, line_count - 1 + np.arange(len(sizes)))


def _localize_limits(limits: CurrentLimits, form: BranchForm) -> CurrentLimits:
    """Rewrite the limits' terms in a parent's voltages by ``transfer @ v = v + impedance @ i``, where that is possible.

    Charging and magnetizing currents are such terms. The zero-sequence current of a grounded wye winding opposite a
    delta is not, so that limit's cluster has to carry the parent's voltages.
    """
    node_bus, terms, transfer = form.node_bus, limits.by_voltage, form.transfer
    bus = limits.bus[terms.row]
    is_upstream = node_bus[terms.col] == form.bus_parent[bus]
    if not is_upstream.any():
        return limits
    # Each bus gets its own columns for its parent's nodes, which makes the normal equations block diagonal.
    bus_sizes, bus_order = np.bincount(node_bus).astype(np.int32), np.argsort(node_bus, kind="stable")
    rank = np.argsort(bus_order)
    position, width = rank - compute_offsets(bus_sizes)[node_bus], bus_sizes.max()
    column_count = width * len(bus_sizes)
    columns = (width * bus + position[terms.col])[is_upstream]
    upstream = sparse.csr_array(
        (terms.data[is_upstream], (terms.row[is_upstream], columns)), (terms.shape[0], column_count)
    )
    columns = width * node_bus[transfer.row] + position[transfer.col]
    by_parent = sparse.csr_array((transfer.data, (rank[transfer.row], columns)), (len(node_bus), column_count))
    adjoint, (rows, columns) = by_parent.conj().T.tocsr(), list_block_entries(bus_sizes)
    gram = (by_parent @ adjoint)[rows, columns] + _RIDGE * (rows == columns)
    is_needed = np.bincount(bus[is_upstream], minlength=len(bus_sizes)) > 0
    weights = upstream @ adjoint @ invert_blocks(bus_sizes, gram, is_needed)
    is_local = abs(upstream - weights @ by_parent).sum(axis=1) <= _NEGLIGIBLE_LOADING
    weights = (weights * is_local[:, None]).tocsr()[:, rank]
    kept = sparse.csr_array((terms.data * ~(is_upstream & is_local[terms.row]), terms.coords), terms.shape)
    by_current = limits.by_current.tocsr() + weights @ form.impedance.tocsr()
    return CurrentLimits((kept + weights).tocoo(), by_current.tocoo(), limits.bus, limits.rating_index)
