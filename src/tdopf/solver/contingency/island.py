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
from tdopf.solver.contingency.block_lu import BlockMatrix, invert_selected
from tdopf.solver.contingency.cases import CaseBuilder
from tdopf.solver.contingency.jacobian import NO_OUTAGE, Jacobian, JacobianState
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray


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
        self.shunt, load = model.shunt[graph.bus], model.load[graph.bus]
        self._shunt_power, bus_admittance = self.shunt * magnitude**2, self._sum_by_row(own) + self.shunt
        # Per row: what its sources must supply.
        self.demand = demand = (
            voltage * self._sum_by_row(mutual * voltage.conj()[graph.far_row]) + bus_admittance * magnitude**2 + load
        )
        self.source_rows = np.flatnonzero(builder.sources.in_service & (builder.source_island == label))
        self.sources = self._list_sources(point, builder, demand.imag)
        site_of_row = np.full(count + 1, -1, np.int32)
        site_of_row[self.sources.site_row] = np.arange(len(self.sources.site_row))
        self.controlled_rows = self.sources.site_row[: len(self.sources.base_demand)]
        self.network = IslandNetwork(
            terminal_start=graph.terminal_start,
            far_row=graph.far_row.astype(np.uint32),
            own_admittance=own.conj(),
            mutual_admittance=mutual.conj(),
            bus_admittance=bus_admittance.conj(),
            load=load,
            base_voltage=voltage,
            inverse_square=1 / magnitude**2,
            rank=builder.graph.rank[graph.bus],
            site_of_row=site_of_row,
        )
        self.jacobian = Jacobian(graph, own, mutual, self.sources.site_row)

    def compute_flow_gradients(
        self, terminals: IntegerArray, voltage: ComplexArray | None = None
    ) -> tuple[ComplexArray, IntegerArray]:
        """Return [terminal, 4]: its power's derivatives, and their unknowns (of its bus, then of the far one).

        ``voltage`` is per row, and defaults to that of the operating point.
        """
        network, near, far = self.network, self.graph.near_row[terminals], self.graph.far_row[terminals]
        voltage = network.base_voltage if voltage is None else voltage
        transfer = voltage[near] * (network.mutual_admittance[terminals] * voltage[far]).conj()
        own_power = network.own_admittance[terminals].conj() * np.abs(voltage[near]) ** 2
        gradient = np.column_stack([1j * transfer, 2 * own_power + transfer, -1j * transfer, transfer])
        return gradient, np.column_stack([2 * near, 2 * near + 1, 2 * far, 2 * far + 1])

    def list_demand_gradients(self) -> sparse.csc_array:
        """Return the derivatives of the Q that each controlled site supplies, as one column each."""
        site, count = self.network.site_of_row[self.graph.near_row], len(self.controlled_rows)
        terminals = np.flatnonzero((site >= 0) & (site < count))
        gradient, unknown = self.compute_flow_gradients(terminals)
        indices = np.append(unknown, 2 * self.controlled_rows + 1), np.append(site[terminals].repeat(4), range(count))
        values = np.append(gradient, 2 * self._shunt_power[self.controlled_rows]).imag
        return sparse.csc_array((values, indices), (2 * len(self.network.site_of_row), count))

    @cached_property
    def series_impedance(self) -> FloatArray:
        """The magnitude, per branch of the island."""
        return 1 / np.abs(self.network.mutual_admittance[self.graph.branch_terminals[:, 0]])

    @cached_property
    def factors(self) -> BlockMatrix:
        is_live, is_holding = np.ones(len(self.shunt), bool), np.zeros(len(self.shunt), bool)
        is_holding[self.controlled_rows] = True
        state = JacobianState(self.network.base_voltage, self._shunt_power, is_live, is_holding, NO_OUTAGE)
        return self.factor_jacobian(state, self.sources.weight[0])

    def factor_jacobian(self, state: JacobianState, weight: FloatArray) -> BlockMatrix:
        """``weight`` is each source's weight in the slack."""
        site_weight = np.bincount(self.sources.site, weight if weight.any() else None).astype(float)
        return self.jacobian.compute_factors(state, site_weight, self.graph.anchor_row)

    def compute_port_inverses(self, port_row: IntegerArray) -> FloatArray:
        """Return [case, 4, 4]: the entries of J's inverse among the unknowns and equations of the two ``port_row``."""
        (diagonal, off_diagonal), (first, second) = self._selected_inverse, port_row.T
        pairs, diagonal = off_diagonal[self.graph.find_blocks(first, second)], diagonal[:, :4]
        upper, lower = pairs[:, :4], pairs[:, [4, 6, 5, 7]]
        forward, backward = np.where((first < second)[:, None], [upper, lower], [lower, upper])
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
