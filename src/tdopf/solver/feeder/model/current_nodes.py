"""The stiff conductors within one bus, by modified nodal analysis.

A *current node* is an extra node of that bus. Its voltage is a current through the conductors, and its balance is Ohm's
law in impedance form. The split of a current between stiff parallel paths is computed here, from their impedances:
rounded voltages would not resolve it.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.solver.feeder.model.block_matrices import SparseMatrix

_CURRENT_PER_VOLTAGE = 1e3  # Keeps a current node's voltage below 1 pu.
_ROUNDING_ERROR = 1e-10


class CurrentNodes(NamedTuple):
    bus: IndexArray
    current: SparseMatrix  # From the voltages of the current nodes to the currents of all conductors.


def _compute_current_shares(drop: FloatArray, impedance: ComplexArray) -> np.ndarray:
    """Return the conductors' currents when a unit current passes between the ends of each edge of a spanning forest."""
    forest: list[int] = []
    for conductor in np.argsort(abs(impedance.diagonal()), kind="stable").tolist():
        if np.linalg.matrix_rank(drop[[*forest, conductor]]) > len(forest):
            forest.append(conductor)
    identity = np.eye(len(drop))
    edges = identity[:, forest]
    loops = np.delete(identity - edges @ np.linalg.pinv(drop[forest].T) @ drop.T, forest, axis=1)
    loops[abs(loops) < _ROUNDING_ERROR] = 0
    return edges - loops @ np.linalg.solve(loops.T @ impedance @ loops, loops.T @ impedance @ edges)


def create_current_nodes(
    is_selected: BoolArray, conductor_bus: IndexArray, drop: SparseMatrix, impedance: SparseMatrix
) -> CurrentNodes:
    """``drop`` maps the node voltages to the voltage along each conductor."""
    buses, blocks = [], []
    for bus in np.unique(conductor_bus[is_selected]):
        conductors = np.flatnonzero(is_selected & (conductor_bus == bus))
        rows = drop[conductors]
        shares = _compute_current_shares(
            rows[:, np.unique(rows.indices)].toarray(), impedance[conductors][:, conductors].toarray()
        )
        blocks.append(sparse.eye_array(len(is_selected), format="csc")[:, conductors] @ sparse.csr_array(shares))
        buses += [bus] * shares.shape[1]
    return CurrentNodes(np.array(buses, np.int32), _CURRENT_PER_VOLTAGE * sparse.hstack(blocks, "csr"))
