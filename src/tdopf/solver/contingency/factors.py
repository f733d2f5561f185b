"""The linear effect of an outage on a flow or a voltage, from the Jacobian of the intact island."""

import numpy as np
from scipy import sparse

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.solver.contingency.block_lu import get_lane_factors, solve_sparse_columns, transpose_factors
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.compensation import list_port_changes, solve_port_equations
from tdopf.solver.contingency.island import Island

_COLUMNS_PER_SOLVE = 256  # Bounds the memory of the solutions.
# The Jacobian is singular after an outage that leaves none of its sources that take the slack, or that hold a voltage.
_SINGULAR_SHARE = 1e-14
_SINGULAR_FACTOR = 100.0


class OutageFactors:
    """See ``OutageScreener.compute_factors``. ``indices`` are ascending cases of ``island``, and none is inverted."""

    def __init__(self, island: Island, cases: Cases, indices: IntegerArray, branch_count: int) -> None:
        self._island, self._indices = island, indices
        self._transposed = transpose_factors(get_lane_factors(island.graph.pattern, island.factors))
        changes = list_port_changes(island, cases, indices)
        self._port_row, is_open = changes.row, (changes.terminal >= 0).repeat(2, axis=1)
        # [case, port equation, (P, Q) of each end]: the right-hand side with the same effect on the intact network.
        self._gain = solve_port_equations(changes, changes.derivatives, np.eye(4) * is_open[:, None])
        generators = np.flatnonzero(cases.outage[indices] >= branch_count)
        lost_rows = cases.outage[indices[generators]] - branch_count
        is_own = np.isin(lost_rows, island.source_rows)  # Otherwise only a converter stops in this island.
        lost_sources = np.searchsorted(island.source_rows, lost_rows[is_own])
        self._gain[generators[is_own], :2, :2] = self._compute_generator_gains(generators[is_own], lost_sources)
        self._gain[cases.reserve_mw[indices, 0] < _SINGULAR_SHARE * island.sources.weight[0].sum()] = 0.0

    def compute_flow_factors(self, cases: IntegerArray, terminals: IntegerArray) -> ComplexArray:
        """Return [pair, 4] for the network's ``terminals``, which are in the island."""
        distinct, column = np.unique(self._island.graph.local_terminal[terminals], return_inverse=True)
        gradient, unknown = self._island.compute_flow_gradients(distinct)
        columns = self._build_columns(
            np.hstack([gradient.real, gradient.imag]).reshape(-1, 4), unknown.repeat(2, axis=0)
        )
        factors = self._compute_factors(columns, np.add.outer(2 * column, np.arange(2)).ravel(), cases.repeat(2))
        return factors[0::2] + 1j * factors[1::2]

    def compute_voltage_factors(self, cases: IntegerArray, buses: IntegerArray) -> FloatArray:
        rows, column = np.unique(self._island.graph.row_of_bus[buses], return_inverse=True)
        columns = self._build_columns(np.abs(self._island.network.base_voltage[rows, None]), 2 * rows[:, None] + 1)
        return self._compute_factors(columns, column, cases)

    def _compute_generator_gains(self, positions: IntegerArray, lost: IntegerArray) -> FloatArray:
        """A lost generator takes no slack. If no other source at its site has a range, the voltage is free."""
        island, sources, count = self._island, self._island.sources, len(lost)
        site, has_range = sources.site[lost], sources.q_limits[:, 1] > sources.q_limits[:, 0]
        has_range[sources.curve_source] = True
        is_controlled = site < len(island.controlled_rows)
        is_released = is_controlled & (np.bincount(sources.site, has_range)[site] == has_range[lost])
        slack_column = self._build_columns(np.ones((1, 1)), np.array([[2 * len(island.graph.bus)]]))
        slack = self._solve_adjoints(slack_column, np.zeros(count, np.int64), positions)[:, :2]
        matrix, right_side = np.tile(np.eye(2), (count, 1, 1)), np.tile(-np.eye(2), (count, 1, 1))
        matrix[:, 0] += slack * (sources.weight[0, lost] / (sources.weight[0].sum() or 1.0))[:, None]
        released_sites, column = np.unique(site[is_released], return_inverse=True)
        demand_columns = island.list_demand_gradients()[:, released_sites]
        matrix[is_released, 1] = self._solve_adjoints(demand_columns, column, positions[is_released])[:, :2]
        right_side[is_controlled & ~is_released, 1, 1] = 0.0
        return np.linalg.pinv(np.nan_to_num(matrix)) @ right_side

    def _build_columns(self, values: FloatArray, unknowns: IntegerArray) -> sparse.csc_array:
        entries = values.ravel(), unknowns.ravel(), np.arange(len(values) + 1) * values.shape[1]
        return sparse.csc_array(entries, (2 * len(self._transposed.inverse), len(values)))

    def _compute_factors(self, columns: sparse.csc_array, column: IntegerArray, cases: IntegerArray) -> FloatArray:
        positions = np.searchsorted(self._indices, cases)
        factors = (self._solve_adjoints(columns, column, positions)[:, None] @ self._gain[positions])[:, 0]
        return np.where((np.abs(factors) < _SINGULAR_FACTOR).all(axis=1, keepdims=True), factors, 0.0)

    def _solve_adjoints(self, columns: sparse.csc_array, column: IntegerArray, positions: IntegerArray) -> FloatArray:
        """Return [pair, port equation]: the derivative of the quantity with the gradient ``columns[:, column]``."""
        result = np.empty((len(column), 2, 2))
        for start in range(0, columns.shape[1], _COLUMNS_PER_SOLVE):
            pairs = np.flatnonzero(column // _COLUMNS_PER_SOLVE == start // _COLUMNS_PER_SOLVE)
            rows, index = np.unique(self._port_row[positions[pairs]], return_inverse=True)
            solutions = solve_sparse_columns(self._transposed, columns[:, start : start + _COLUMNS_PER_SOLVE], rows)
            result[pairs] = solutions[index, :, column[pairs, None] - start]
        return result.reshape(-1, 4)
