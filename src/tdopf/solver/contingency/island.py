"""One AC island at its operating point: the arrays of its equations, and the factors of its Jacobian J.

The unknowns of a bus are its angle and its relative change of voltage. A *site* is a bus with sources, and it is
*controlled* if they have a reactive range. J has the voltage of a controlled site in place of its Q balance. J's last
unknown is the slack, which the sites share by their upward reserves, and its last row fixes the anchor's angle.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.converter_limits import compute_reactive_ranges, list_voltage_dependent_limits
from tdopf.solver.contingency.block_lu import BlockMatrix, factor_matrix, invert_selected
from tdopf.solver.contingency.cases import CaseBuilder
from tdopf.solver.contingency.jacobian import compute_admittance_scales
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray

# Added to the derivative of the anchor's P by its angle. Without it, the pivot before the slack's would be singular.
_ANCHOR_STIFFNESS = 100.0


class IslandNetwork(NamedTuple):
    """Per unit, by the rows and the terminals of ``IslandGraph``."""

    terminal_start: UnsignedArray
    far_row: UnsignedArray
    own_admittance: ComplexArray  # Per terminal.
    mutual_admittance: ComplexArray
    bus_admittance: ComplexArray  # The shunt, and the own admittances of the bus's terminals.
    load: ComplexArray
    base_voltage: ComplexArray
    inverse_square: FloatArray  # 1 / |base_voltage|^2
    rank: IntegerArray
    site_of_row: IndexArray  # -1 without sources. Controlled sites come first.


class IslandSources(NamedTuple):
    """The island's sources in service, per unit."""

    site_row: IntegerArray
    base_demand: FloatArray  # Per controlled site: the Q that its sources supply at the operating point.
    site: IntegerArray  # Per source.
    p: FloatArray
    q_limits: FloatArray  # [source, (minimum, maximum)]; 0 for a limit that depends on the voltage.
    weight: FloatArray  # [(upward, downward), source]
    # Such a limit is a polynomial of V, or for a converter the signed root of one, clipped to a constant range.
    curve_source: IntegerArray
    curve_side: IntegerArray  # 0 for the minimum, and 1 for the maximum.
    curve_is_root: BoolArray
    curve_values: FloatArray  # [curve, (three ascending coefficients, minimum, maximum)]


class Island:
    def __init__(self, point: OperatingPoint, model: Formulation, builder: CaseBuilder, label: int) -> None:
        self.graph = graph = builder.graph.get_island_graph(label)
        self.base_mva, count = point.network.base_mva, len(graph.bus)
        magnitude = point.solution.voltage_pu[graph.bus]
        voltage = point.compute_phasors()[graph.bus]
        own, mutual = model.self_admittance[graph.terminal], model.mutual_admittance[graph.terminal]
        self.transfer = mutual * voltage[graph.near_row] * voltage[graph.far_row].conj()
        self.own_power = own * magnitude[graph.near_row] ** 2
        self.shunt, self._admittance_scale = model.shunt[graph.bus], compute_admittance_scales(mutual)
        self._shunt_power, load = self.shunt * magnitude**2, model.load[graph.bus]
        demand = self._sum_by_row(self.own_power + self.transfer) + self._shunt_power + load
        self.source_rows = np.flatnonzero(builder.sources.in_service & (builder.source_island == label))
        self.sources = self._list_sources(point, builder, demand.imag)
        site_of_row = np.full(count + 1, -1, np.int32)
        site_of_row[self.sources.site_row] = np.arange(len(self.sources.site_row))
        self.controlled_rows = self.sources.site_row[: len(self.sources.base_demand)]
        self.network = IslandNetwork(
            terminal_start=np.searchsorted(graph.near_row, np.arange(count + 1)).astype(np.uint32),
            far_row=graph.far_row.astype(np.uint32),
            own_admittance=own.conj(),
            mutual_admittance=mutual.conj(),
            bus_admittance=(self._sum_by_row(own) + model.shunt[graph.bus]).conj(),
            load=load,
            base_voltage=voltage,
            inverse_square=1 / magnitude**2,
            rank=builder.graph.rank[graph.bus],
            site_of_row=site_of_row,
        )

    def compute_flow_gradients(self, terminals: IntegerArray) -> tuple[ComplexArray, IntegerArray]:
        """Return [terminal, 4]: its power's derivatives, and their unknowns (of its bus, then of the far one)."""
        graph, transfer = self.graph, self.transfer[terminals]
        gradient = np.column_stack([1j * transfer, 2 * self.own_power[terminals] + transfer, -1j * transfer, transfer])
        near, far = 2 * graph.near_row[terminals], 2 * graph.far_row[terminals]
        return gradient, np.column_stack([near, near + 1, far, far + 1])

    def list_demand_gradients(self) -> sparse.csc_array:
        """Return the derivatives of the Q that each controlled site supplies, as one column each."""
        site, count = self.network.site_of_row[self.graph.near_row], len(self.controlled_rows)
        terminals = np.flatnonzero((site >= 0) & (site < count))
        gradient, unknown = self.compute_flow_gradients(terminals)
        indices = np.append(unknown, 2 * self.controlled_rows + 1), np.append(site[terminals].repeat(4), range(count))
        values = np.append(gradient, 2 * self._shunt_power[self.controlled_rows]).imag
        return sparse.csc_array((values, indices), (2 * len(self.network.site_of_row), count))

    @cached_property
    def factors(self) -> BlockMatrix:
        is_holding, weight = np.isin(np.arange(len(self.shunt)), self.controlled_rows), self.sources.weight[0]
        powers = self.own_power, self.transfer, self._shunt_power
        return self.factor_jacobian(*powers, is_holding, weight, np.ones(len(is_holding), bool))

    def factor_jacobian(
        self,
        own_power: ComplexArray,
        transfer: ComplexArray,
        shunt_power: ComplexArray,
        is_holding: BoolArray,
        weight: FloatArray,
        is_live: BoolArray,
    ) -> BlockMatrix:
        """Return J's factors at any state. The first two arguments are per terminal, and ``weight`` is per source."""
        graph, sources, count = self.graph, self.sources, len(self.graph.bus)
        own_power, transfer = self._admittance_scale * own_power, self._admittance_scale * transfer
        by_angle, block_count = 1j * transfer, len(graph.block_keys)
        own = np.column_stack(
            [self._sum_by_row(by_angle), self._sum_by_row(2 * own_power + transfer) + 2 * shunt_power]
        )
        own[~is_live] = 1.0, 1j
        diagonal = np.vstack([np.hstack([own.real, own.imag]), [0.0, 0.0, 0.0, 1.0]])
        mutual = np.column_stack([-by_angle.real, transfer.real, -by_angle.imag, transfer.imag])
        mutual[is_holding[graph.near_row], 2:] = 0.0
        diagonal[np.flatnonzero(is_holding), 2:] = 0.0, 1.0
        diagonal[graph.anchor_row, 0] += _ANCHOR_STIFFNESS
        index = 4 * (graph.terminal_block + block_count * (graph.near_row > graph.far_row))[:, None] + np.arange(4)
        upper, lower = np.bincount(index.ravel(), mutual.ravel(), 8 * block_count).astype(float).reshape(2, -1, 4)
        site_weight = np.bincount(sources.site, weight if weight.any() else None)
        upper[graph.find_blocks(sources.site_row, np.array(count)), 0] = -site_weight / site_weight.sum()
        lower[graph.find_blocks(np.array(graph.anchor_row), np.array(count)), 0] = 1.0
        matrix = BlockMatrix(diagonal, upper, lower)
        factor_matrix(graph.pattern, matrix)
        return matrix

    def compute_port_inverses(self, port_row: IntegerArray) -> FloatArray:
        """Return [case, 4, 4]: the entries of J's inverse among the unknowns and equations of the two ``port_row``."""
        (diagonal, upper, lower), (first, second) = self._selected_inverse, port_row.T
        blocks, is_ascending = self.graph.find_blocks(first, second), (first < second)[:, None]
        forward, backward = np.where(is_ascending, [upper[blocks], lower[blocks]], [lower[blocks], upper[blocks]])
        forward[first == second] = backward[first == second] = diagonal[first[first == second]]
        quarters = np.stack([diagonal[first], forward, backward, diagonal[second]], axis=1).reshape(-1, 2, 2, 2, 2)
        return np.ascontiguousarray(quarters.transpose(0, 1, 3, 2, 4)).reshape(-1, 4, 4)

    @cached_property
    def _selected_inverse(self) -> BlockMatrix:
        return invert_selected(self.graph.pattern, self.factors)

    def _sum_by_row(self, values: ComplexArray) -> ComplexArray:
        rows, count = self.graph.near_row, len(self.graph.bus)
        return np.bincount(rows, values.real, count) + 1j * np.bincount(rows, values.imag, count)

    def _list_sources(self, point: OperatingPoint, builder: CaseBuilder, demand: FloatArray) -> IslandSources:
        sources, rows, curves = builder.sources, self.source_rows, list_voltage_dependent_limits(point.network)
        limits = np.column_stack([sources.q_min_mvar, sources.q_max_mvar]) / self.base_mva
        base_limits = limits.copy()
        ranges_mvar = compute_reactive_ranges(point.network, point.solution.voltage_pu)
        base_limits[curves.source] = ranges_mvar.T[curves.source] / self.base_mva
        source_row = self.graph.row_of_bus[sources.bus[rows]]
        controlled = np.unique(source_row[base_limits[rows, 1] > base_limits[rows, 0]])
        site_row = np.append(controlled, np.setdiff1d(source_row, controlled))
        by_row = np.argsort(site_row)

        is_root = curves.quadratic[:, 1] != 0
        has_side = (is_root[:, None] | (curves.linear[:, 1:] * [1, -1] > 0)) & np.isin(curves.source, rows)[:, None]
        curve, side = np.divmod(np.flatnonzero(has_side), 2)
        divisor = -(curves.linear[curve, 1] + curves.quadratic[curve, 1])
        polynomial = np.column_stack([curves.constant, curves.linear[:, 0], curves.quadratic[:, 0]])[curve]
        curve_values = np.hstack([polynomial / divisor[:, None], limits[curves.source[curve]]])
        limits[curves.source[curve], side] = 0.0
        return IslandSources(
            site_row=site_row,
            base_demand=demand[controlled],
            site=by_row[np.searchsorted(site_row, source_row, sorter=by_row)],
            p=sources.p_mw[rows] / self.base_mva,
            q_limits=limits[rows],
            weight=builder.reserve_mw.take(rows, axis=1),
            curve_source=np.searchsorted(rows, curves.source[curve]),
            curve_side=side,
            curve_is_root=is_root[curve],
            curve_values=curve_values,
        )
