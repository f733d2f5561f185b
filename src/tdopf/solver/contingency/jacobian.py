"""The Jacobian J of one island's power flow, at any state. ``island.py`` defines its equations and unknowns."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.solver.contingency.block_lu import BlockMatrix, allocate_matrix, factor_matrix
from tdopf.solver.contingency.block_pairs import create_mirrored_pair, store_pair
from tdopf.solver.contingency.graph import IslandGraph
from tdopf.solver.linalg.compilation import compile_in_place, keep_loop_rolled
from tdopf.solver.transmission.formulation import UnsignedArray

# Added to the derivative of the anchor's P by its angle. Without it, the pivot before the slack's would be singular.
_ANCHOR_STIFFNESS = 100.0
# The factorizations do not pivot, and a series capacitor that cancels a line's reactance gives their common bus a block
# of zeros. So a Jacobian, but no equation, has this relative error in each branch with a negative reactance.
_CAPACITOR_ERROR = 1e-4j
NO_OUTAGE = -1


class JacobianState(NamedTuple):
    """Per row. The Q row of a bus that holds its voltage, and both rows of a lost bus, are rows of the identity."""

    voltage: ComplexArray
    shunt_power: ComplexArray
    is_live: BoolArray
    is_holding: BoolArray
    outage: int  # If it is a branch's index, that branch is open.


class _Terminals(NamedTuple):
    """See ``IslandGraph``. The admittances are conjugated."""

    start: UnsignedArray
    far_row: UnsignedArray
    block: UnsignedArray
    branch: IntegerArray
    own_admittance: ComplexArray
    mutual_admittance: ComplexArray


class Jacobian:
    def __init__(self, graph: IslandGraph, own: ComplexArray, mutual: ComplexArray, site_row: IntegerArray) -> None:
        """``own`` and ``mutual`` are the conjugated admittances of the island's terminals."""
        self._graph, scale = graph, 1 + _CAPACITOR_ERROR * (mutual.imag > 0)
        indices = graph.terminal_start, graph.far_row.astype(np.uint32), graph.terminal_block.astype(np.uint32)
        self._terminals = _Terminals(*indices, graph.terminal >> 1, scale * own, scale * mutual)
        self._slack_blocks = graph.find_blocks(site_row, np.array(len(graph.bus)))

    def compute_factors(self, state: JacobianState, site_weight: FloatArray, anchor_row: int) -> BlockMatrix:
        """The sites share the slack by ``site_weight``. ``anchor_row`` is a live site, or that of the graph."""
        graph = self._graph
        diagonal, off_diagonal = matrix = allocate_matrix(graph.pattern)
        _add_derivatives(self._terminals, state, matrix)
        diagonal[anchor_row, ::4] += _ANCHOR_STIFFNESS
        diagonal[-1, 3::4] = 1.0
        off_diagonal[self._slack_blocks, 0] = -site_weight / site_weight.sum()
        off_diagonal[graph.find_blocks(np.array(anchor_row), np.array(len(graph.bus))), 4] = 1.0
        factor_matrix(graph.pattern, matrix)
        return matrix


@compile_in_place
def _add_derivatives(terminals: _Terminals, state: JacobianState, matrix: BlockMatrix) -> None:
    voltage, pairs = state.voltage, matrix.off_diagonal
    for row in range(len(voltage)):
        if not state.is_live[row]:
            store_pair(matrix.diagonal, row, create_mirrored_pair((1.0, 0.0, 0.0, 1.0)))
            continue
        total, admittance, q_scale = 0j, 0j, 0.0 if state.is_holding[row] else 1.0
        for terminal in range(terminals.start[row], terminals.start[row + 1]):
            keep_loop_rolled()
            if terminals.branch[terminal] == state.outage:
                continue
            far, block = terminals.far_row[terminal], terminals.block[terminal]
            transfer = terminals.mutual_admittance[terminal] * voltage[row] * voltage[far].conjugate()
            total, admittance = total + transfer, admittance + terminals.own_admittance[terminal]
            is_lower = np.uint64(far < row)
            first = np.uint64(4) * is_lower
            pairs[block, first] += transfer.imag
            pairs[block, first + np.uint64(1) + is_lower] += transfer.real
            pairs[block, first + np.uint64(2) - is_lower] -= q_scale * transfer.real
            pairs[block, first + np.uint64(3)] += q_scale * transfer.imag
        own = total + 2 * (admittance * (voltage[row].real ** 2 + voltage[row].imag ** 2) + state.shunt_power[row])
        block_values = -total.imag, own.real, q_scale * total.real, 1.0 if state.is_holding[row] else own.imag
        store_pair(matrix.diagonal, row, create_mirrored_pair(block_values))
