"""How an outage changes the intact network's linear equations, for many cases of one island at once."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.island import Island


class PortChanges(NamedTuple):
    """The equations and unknowns are those of the first port, then of the second."""

    row: IntegerArray  # [case, port]
    terminal: IntegerArray  # [case, port]: the island's index of ``Cases.open_terminal``.
    derivatives: FloatArray  # [case, equation, unknown] of the consumption that ends.
    power: FloatArray  # [case, equation]: that consumption.
    is_balance: FloatArray  # [case, equation]: 0 for the Q of a controlled site, which is no equation of the Jacobian.
    inverse: FloatArray  # [case, unknown, equation], of the intact Jacobian.


def list_port_changes(island: Island, cases: Cases, indices: IntegerArray) -> PortChanges:
    graph, count = island.graph, len(indices)
    row, terminal = graph.row_of_bus[cases.port_bus[indices]], graph.local_terminal[cases.open_terminal[indices]]
    gradient, power = np.zeros((count, 2, 4), complex), np.zeros((count, 2), complex)
    gradient[terminal >= 0] = island.compute_flow_gradients(terminal[terminal >= 0])[0]
    shunt = cases.lost_shunt_mva[indices] * (1 / island.base_mva / island.network.inverse_square[row])
    gradient[..., 1] += 2 * shunt
    power = (gradient[..., 1] + gradient[..., 3]) / 2 + cases.lost_load_mva[indices] * (1 / island.base_mva)
    gradient[:, 1] = np.roll(gradient[:, 1], 2, axis=1)
    derivatives, is_balance = np.stack([gradient.real, gradient.imag], axis=2).reshape(-1, 4, 4), np.ones((count, 4))
    is_balance[:, 1::2] = ~np.isin(row, island.controlled_rows)
    return PortChanges(row, terminal, derivatives, power.view(float), is_balance, island.compute_port_inverses(row))


def solve_port_equations(changes: PortChanges, derivatives: FloatArray, right_side: FloatArray) -> FloatArray:
    """Return the injections at the ports that act on the intact network like ``right_side`` does after the outage.

    ``derivatives`` leave the Jacobian. A case that is then singular gets NaN.
    """
    matrix = np.eye(4) - (derivatives * changes.is_balance[..., None]) @ changes.inverse
    with np.errstate(invalid="ignore"):
        is_singular = ~(np.abs(np.linalg.det(matrix)) > 0)
    matrix[is_singular] = np.eye(4)
    solution: np.ndarray = np.linalg.solve(matrix, right_side * changes.is_balance[..., None])
    solution[is_singular] = np.nan
    return solution
