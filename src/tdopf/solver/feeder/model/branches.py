"""A feeder's wiring in branch form over a spanning tree of its buses.

With ``i`` the current that enters each node from its bus's parent, all as sparse node-by-node matrices:

    v = transfer @ v - impedance @ i
    i = transfer.T @ i + shunt @ v + (currents of loads and DERs)

The weakest branch of each loop is left off the tree and becomes part of ``shunt``, as does a branch within one bus.

A stiff line costs no accuracy, because its admittance never multiplies a rounded voltage. On the tree it remains an
impedance. Otherwise its ends are one bus, which gets current nodes for it (see ``current_nodes``). So does
the bus of a stiff admittance to ground.
"""

from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.solver.feeder.model.block_matrices import (
    SparseMatrix,
    build_block_diagonal,
    group_blocks,
    invert_blocks,
    list_block_entries,
    select_nodes,
)
from tdopf.solver.feeder.model.current_nodes import create_current_nodes
from tdopf.solver.feeder.model.spanning_tree import find_spanning_tree
from tdopf.solver.feeder.model.wiring import Wiring

# A branch whose diagonally scaled admittance has a smaller singular value does not determine that voltage component.
_FLOATING_SINGULAR_VALUE = 1e-5
_ROUNDING_ERROR = 1e-10
# An active current limit adds the square of a shunt admittance to the Hessian, which this keeps at half the precision.
_STIFF_ADMITTANCE_PU = 1e4
# This much of a stiff line's admittance stays in parallel with its current nodes, so that no pivot is zero.
_PARALLEL_ADMITTANCE_PU = 1e2
_BOND_DOMINANCE = 2.0  # A node's own admittance over the sum of its mutual ones is about 1 in a series element.


@dataclass(frozen=True, slots=True)
class BranchForm:
    """Terminals are the lines' from ends, then their to ends, then the admittance elements' nodes."""

    node_bus: IndexArray  # The ideal source is bus 0, and a bus follows its parent. Current nodes come last.
    bus_parent: IndexArray
    transfer: SparseMatrix
    impedance: SparseMatrix
    shunt: SparseMatrix
    last_bus: IndexArray  # Of each line, then of each admittance element.
    # The current into each terminal, and its voltage, are by_voltage @ v + by_current @ i.
    terminal_by_voltage: SparseMatrix
    terminal_by_current: SparseMatrix
    terminal_voltage_by_voltage: SparseMatrix
    terminal_voltage_by_current: SparseMatrix


def _compute_grounding(sizes: IndexArray, values: ComplexArray, selected: BoolArray) -> ComplexArray:
    """Return an admittance for each voltage component that a block leaves floating, as a delta winding does."""
    grounding = np.zeros_like(values)
    for entries in group_blocks(sizes, selected):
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


def _build_direct_transfer(
    wiring: Wiring, node_bus: IndexArray, on_tree: BoolArray, admittance: FloatArray
) -> SparseMatrix:
    """Return the map that gives each node the voltage at the other end of its stiffest conductor from the parent."""
    ratio = np.repeat(wiring.base_ratio, np.diff(wiring.line_offset))
    is_forward = node_bus[wiring.to_node] > node_bus[wiring.from_node]
    child, parent = np.where(is_forward, [wiring.to_node, wiring.from_node], [wiring.from_node, wiring.to_node])
    order = np.flatnonzero(on_tree)[np.argsort(-admittance[on_tree], kind="stable")]
    chosen = order[np.unique(child[order], return_index=True)[1]]
    coefficient = np.where(is_forward, 1 / ratio, ratio)[chosen]
    return sparse.csr_array((coefficient, (child[chosen], parent[chosen])), shape=(len(node_bus),) * 2)


def _build_ideal_transfer(wiring: Wiring, node_bus: IndexArray) -> SparseMatrix:
    transfer = sparse.csr_array((len(node_bus),) * 2)
    for ends in wiring.list_ideal_branches():
        child, parent = sorted(ends, key=lambda nodes: -node_bus[nodes[0]])
        transfer += sparse.csr_array((np.ones(len(child)), (child, parent)), shape=transfer.shape)
    return transfer


def _build_impedance(
    node_bus: IndexArray, self_admittance: SparseMatrix, is_ideal: BoolArray, is_direct: BoolArray
) -> tuple[SparseMatrix, SparseMatrix]:
    """Return the branches' impedance, and the grounding that was added to ``self_admittance`` to make it regular.

    The masks mark the nodes that an ideal branch feeds, and those that a line does.
    """
    bus_sizes, bus_order = np.bincount(node_bus).astype(np.int32), np.argsort(node_bus, kind="stable").astype(np.int32)
    rows, columns = (bus_order[positions] for positions in list_block_entries(bus_sizes))
    entries = self_admittance.tocsr()[rows, columns] + ((rows == columns) & is_ideal[rows])
    grounding = _compute_grounding(bus_sizes, entries, np.bincount(node_bus, ~is_ideal & ~is_direct) > 0)
    inverse = invert_blocks(bus_sizes, entries + grounding, bus_sizes > 0)
    sort_by_bus = select_nodes(bus_order, ~is_ideal[bus_order], len(node_bus))
    return sort_by_bus.T @ inverse @ sort_by_bus, sort_by_bus.T @ build_block_diagonal(
        bus_sizes, grounding
    ) @ sort_by_bus


def build_branch_form(wiring: Wiring) -> BranchForm:
    line_sizes, element_sizes = np.diff(wiring.line_offset), np.diff(wiring.element_offset)
    line_count, conductor_count = len(line_sizes), len(wiring.from_node)
    conductor_line = np.repeat(np.arange(line_count), line_sizes)
    element = np.r_[conductor_line, conductor_line, line_count + np.arange(len(element_sizes)).repeat(element_sizes)]
    node = np.r_[wiring.from_node, wiring.to_node, wiring.element_node]
    # The primitive admittance is drop.T @ admittance @ drop. The rows of drop are the voltages along the conductors,
    # then those of the elements' nodes.
    row = np.r_[np.arange(conductor_count), np.arange(len(node) - conductor_count)]
    ratio = wiring.base_ratio[conductor_line]
    factor = np.r_[np.ones(conductor_count), -ratio, np.ones(len(wiring.element_node))]
    drop = sparse.csr_array((factor, (row, np.arange(len(node)))))
    series = invert_blocks(line_sizes, wiring.impedance, line_sizes > 0)
    admittance = sparse.block_diag([series, build_block_diagonal(element_sizes, wiring.admittance)], "csr")
    entries = (drop.T @ admittance @ drop).tocoo()
    conductor_admittance = abs(series.diagonal())
    stiffness = np.maximum.reduceat(conductor_admittance, wiring.line_offset[:-1])[conductor_line]
    nodal = sparse.coo_array((entries.data, (node[entries.row], node[entries.col])))
    node_bus, bus_parent = find_spanning_tree(wiring, nodal, stiffness > _STIFF_ADMITTANCE_PU)

    bus = node_bus[node]
    last_bus, first_bus = np.zeros(element.max() + 1, np.int32), np.full(element.max() + 1, bus.max())
    np.maximum.at(last_bus, element, bus)
    np.minimum.at(first_bus, element, bus)
    on_tree = (bus_parent[last_bus] == first_bus)[element]
    at_child = on_tree & (bus != first_bus[element])

    # A bond is a stiff admittance from an element's node to ground. Like a stiff conductor, it is a row of drop.
    own = admittance.diagonal()[conductor_count:]
    mutual = abs(admittance).sum(axis=1)[conductor_count:] - abs(own)
    is_bond = abs(own) > np.maximum(_STIFF_ADMITTANCE_PU, _BOND_DOMINANCE * mutual)
    is_stiff_chord = ~on_tree[:conductor_count] & (stiffness > _STIFF_ADMITTANCE_PU)
    has_current_node = np.r_[is_stiff_chord, is_bond]
    if has_current_node.any():
        parallel_share = np.where(is_stiff_chord, _PARALLEL_ADMITTANCE_PU / stiffness, 1.0)
        admittance = (admittance * np.r_[parallel_share, np.ones(len(own))][:, None]).tocsr()
        bonds, bond_impedance = conductor_count + np.flatnonzero(is_bond), np.zeros_like(own)
        admittance[bonds, bonds] = _PARALLEL_ADMITTANCE_PU
        bond_impedance[is_bond] = 1 / (own[is_bond] - _PARALLEL_ADMITTANCE_PU)
        line_impedance = build_block_diagonal(line_sizes, wiring.impedance)
        stiff_impedance = sparse.block_diag(
            [line_impedance / (1 - is_stiff_chord * parallel_share)[:, None], sparse.diags_array(bond_impedance)], "csr"
        )
        node_drop = drop @ select_nodes(node, np.ones(len(node), bool), len(node_bus))
        row_bus = np.r_[last_bus[conductor_line], node_bus[wiring.element_node]]
        added = create_current_nodes(has_current_node, row_bus, node_drop, stiff_impedance)
        current = sparse.hstack([sparse.csr_array(node_drop.shape), added.current], "csr")
        node_bus = np.r_[node_bus, added.bus]
    child_side, other_side = (select_nodes(node, selected, len(node_bus)) for selected in (at_child, ~at_child))

    # The transfer is the direct one plus a correction, so that the drop along a stiff conductor is exactly zero
    # before its admittance multiplies it.
    direct = _build_direct_transfer(wiring, node_bus, on_tree[:conductor_count], conductor_admittance)
    direct_drop = drop @ (other_side + child_side @ direct)
    direct_drop.data[abs(direct_drop.data) < _ROUNDING_ERROR] = 0  # A base ratio times its inverse.
    by_voltage, by_child = drop.T @ (admittance @ direct_drop), drop.T @ (admittance @ (drop @ child_side))
    ideal_transfer = _build_ideal_transfer(wiring, node_bus)
    is_ideal = (np.diff(ideal_transfer.indptr) > 0) | (node_bus == 0)
    # The grounding goes into the branch and out of the bus's shunt, which leaves the circuit unchanged.
    impedance, grounding = _build_impedance(node_bus, child_side.T @ by_child, is_ideal, np.diff(direct.indptr) > 0)
    correction = -impedance @ (child_side.T @ by_voltage + grounding @ direct)
    by_voltage, transfer = by_voltage + by_child @ correction, direct + correction + ideal_transfer

    end_admittance = build_block_diagonal(line_sizes, wiring.end_admittance)
    padding = sparse.csr_array((len(wiring.element_node),) * 2)
    charging = sparse.block_diag([end_admittance, end_admittance * ratio[:, None] ** 2, padding], "csr")
    incidence = child_side + other_side
    shunt = incidence.T @ charging @ incidence - grounding
    terminal_voltage_by_voltage, terminal_voltage_by_current = (
        other_side + child_side @ transfer,
        -child_side @ impedance,
    )
    if has_current_node.any():
        by_voltage += drop.T @ current
        shunt += current.T @ (drop @ incidence - stiff_impedance @ current) + (drop @ child_side).T @ current
        # A bond's voltage is too small to be a difference of others, so it follows from the bond's current.
        at_bond = np.r_[np.zeros(2 * conductor_count), is_bond][:, None]
        bond_voltage = (drop.T @ stiff_impedance @ current) * at_bond
        terminal_voltage_by_voltage = (terminal_voltage_by_voltage * (1 - at_bond) + bond_voltage).tocsr()
        terminal_voltage_by_current = (terminal_voltage_by_current * (1 - at_bond)).tocsr()
    return BranchForm(
        node_bus=node_bus,
        bus_parent=bus_parent,
        transfer=transfer.tocoo(),
        impedance=impedance.tocoo(),
        shunt=(shunt + other_side.T @ by_voltage).tocoo(),
        last_bus=last_bus,
        terminal_by_voltage=by_voltage + charging @ incidence,
        terminal_by_current=-by_child @ impedance,
        terminal_voltage_by_voltage=terminal_voltage_by_voltage,
        terminal_voltage_by_current=terminal_voltage_by_current,
    )
