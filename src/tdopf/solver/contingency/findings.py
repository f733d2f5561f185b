"""Collects the flows and voltages that a query asks for, from the solved states of one island."""

from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from tdopf.lanes import LANE_COUNT, compare_greater, convert_lanes, load_lanes
from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import get_current_limits
from tdopf.model.contingency import OperatingPoint
from tdopf.model.converter_limits import compute_lowest_voltages
from tdopf.model.screening import (
    FlowTable,
    ScreeningFindings,
    ScreeningQuery,
    VoltageTable,
    create_empty_findings,
    select_listed_rows,
)
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.island import Island, IslandNetwork
from tdopf.solver.contingency.lane_solver import FinishedLanes
from tdopf.solver.contingency.sweep import add_product, compute_lane_power
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, keep_loop_rolled

_ROUNDING_MARGIN = 1e-9  # By this, the kernel's thresholds are below those that NumPy then applies.
_PENDING_ROW_COUNT_MIN = 20_000  # With more, candidates are pruned and the kernel's thresholds rise.


class _Selection(NamedTuple):
    """What to collect. A *monitor* is a terminal of the island, or -1 for the voltage of a row."""

    flow_limits: FloatArray  # [terminal, (power, current)], squared.
    voltage_limits: FloatArray  # [row, (lowest, highest)], squared.
    outage: IntegerArray  # Per case, as in ``Cases``.
    lost_range: IntegerArray
    is_inverted: BoolArray
    branch: IntegerArray  # Per terminal.
    watch_range: IntegerArray  # [case, (start, stop)], in ``watched``.
    watched: IntegerArray  # [pair, (row, monitor)]
    has_thresholds: bool  # Otherwise only the watched pairs are collected.
    flagged: IntegerArray  # A work array: [monitor, (the lanes beyond a threshold, row, monitor)]


class _Rows(NamedTuple):
    keys: IntegerArray  # [pair, (case, row, monitor, is watched)]
    values: FloatArray  # [pair, (P, Q, V)], per unit.


class FindingsCollector:
    def __init__(self, point: OperatingPoint, island: Island, cases: Cases, query: ScreeningQuery) -> None:
        self._network, self._island, self._cases, self._query = point.network, island, cases, query
        graph, branches = island.graph, point.network.branches
        self._ratings_mva = (
            branches.rating_mva[graph.terminal >> 1],
            get_current_limits(branches).ravel()[graph.terminal],
        )
        self._lowest_pu = compute_lowest_voltages(point.network.buses, point.network.dc_lines)
        watched = self._list_watched_pairs()
        watch_range = np.column_stack(
            [np.searchsorted(watched[:, 0], cases.outage, side) for side in ("left", "right")]
        )
        self._selection = _Selection(
            flow_limits=np.empty((len(graph.terminal), 2)),
            voltage_limits=np.empty((len(graph.bus), 2)),
            outage=cases.outage,
            lost_range=cases.lost_range,
            is_inverted=cases.is_inverted,
            branch=graph.terminal >> 1,
            watch_range=watch_range,
            watched=watched[:, 1:].copy(),
            has_thresholds=bool(
                query.candidate_count or min(query.listed_overload, query.listed_voltage_excess_pu) < np.inf
            ),
            flagged=np.empty((len(graph.terminal) + len(graph.bus), 3), np.int64),
        )
        capacity = LANE_COUNT * (len(graph.terminal) + len(graph.bus)) + len(watched)
        self._rows = _Rows(np.empty((capacity, 4), np.int64), np.empty((capacity, 3)))
        self._pending, self._pending_count = [_Rows(self._rows.keys[:0], self._rows.values[:0])], 0
        self._flows, self._voltages = create_empty_findings().flows, create_empty_findings().voltages
        self._watched_flows, self._watched_voltages = list[FlowTable](), list[VoltageTable]()
        self._update_thresholds()

    def add_lanes(self, finished: FinishedLanes) -> None:
        count = _collect_rows(
            self._island.network, self._selection, finished.voltage, finished.lanes, finished.cases, self._rows
        )
        if count:
            self._pending.append(_Rows(self._rows.keys[:count].copy(), self._rows.values[:count].copy()))
            self._pending_count += count
        if self._pending_count > _PENDING_ROW_COUNT_MIN + len(self._flows.outage) + len(self._voltages.outage):
            self._merge_pending_rows()
            self._update_thresholds()

    def get_findings(self) -> ScreeningFindings:
        """Return the flows and the voltages, in no particular order."""
        self._merge_pending_rows()
        return replace(
            create_empty_findings(),
            flows=self._flows,
            voltages=self._voltages,
            watched_flows=FlowTable.concatenate_rows(self._watched_flows),
            watched_voltages=VoltageTable.concatenate_rows(self._watched_voltages),
        )

    def _list_watched_pairs(self) -> IntegerArray:
        """Return [pair, (outage, row, monitor)] in this island, by outage."""
        graph, terminals, buses = self._island.graph, self._query.watched_terminals, self._query.watched_buses
        monitor = graph.local_terminal[terminals[:, 1]]
        flows = np.column_stack([terminals[:, 0], np.append(graph.near_row, -1)[monitor], monitor])
        pairs = np.vstack(
            [flows, np.column_stack([buses[:, 0], graph.row_of_bus[buses[:, 1]], np.full(len(buses), -1)])]
        )
        pairs = pairs[pairs[:, 1] >= 0]
        return pairs[np.argsort(pairs[:, 0], kind="stable")]

    def _merge_pending_rows(self) -> None:
        flows, voltages, watched_flows, watched_voltages = self._convert_pending_rows()
        self._flows, self._voltages = select_listed_rows(
            self._query,
            FlowTable.concatenate_rows([self._flows, flows]),
            VoltageTable.concatenate_rows([self._voltages, voltages]),
        )
        self._watched_flows.append(watched_flows)
        self._watched_voltages.append(watched_voltages)

    def _convert_pending_rows(self) -> tuple[FlowTable, VoltageTable, FlowTable, VoltageTable]:
        index, values = (np.concatenate(arrays) for arrays in zip(*self._pending, strict=True))
        self._pending, self._pending_count = self._pending[:1], 0
        (case, row, monitor, is_watched), graph, base_mva = index.T, self._island.graph, self._island.base_mva
        is_flow, terminal = monitor >= 0, monitor[monitor >= 0]
        limit_mva = np.minimum(self._ratings_mva[0][terminal], self._ratings_mva[1][terminal] * values[is_flow, 2])
        power_mva = (values[is_flow, :2] * base_mva).view(complex)[:, 0]
        flows = FlowTable(self._cases.outage[case[is_flow]], graph.terminal[terminal], power_mva, limit_mva)
        listed = np.flatnonzero(is_watched[is_flow] == 0)
        keys = flows.outage[listed] * len(graph.local_terminal) + flows.element[listed]
        order = np.lexsort((flows.terminal[listed], -flows.excess[listed], keys))
        listed = listed[order[np.diff(keys[order], prepend=-1) > 0]]  # The end with the higher loading.

        case, bus, voltage_pu = case[~is_flow], graph.bus[row[~is_flow]], values[~is_flow, 2]
        lowest_pu, highest_pu = self._select_lowest_voltages(case, bus), self._network.buses.voltage_max_pu[bus]
        is_upper = voltage_pu - highest_pu > lowest_pu - voltage_pu
        voltages = VoltageTable(
            self._cases.outage[case], bus, voltage_pu, np.where(is_upper, highest_pu, lowest_pu), is_upper
        )
        return (
            *(flows.select_rows(listed), voltages.select_rows(is_watched[~is_flow] == 0)),
            *(flows.select_rows(is_watched[is_flow] == 1), voltages.select_rows(is_watched[~is_flow] == 1)),
        )

    def _select_lowest_voltages(self, case: IntegerArray, bus: IntegerArray) -> FloatArray:
        """A converter that the case stops needs no voltage."""
        buses, lines, lowest_pu = self._network.buses, self._network.dc_lines, self._lowest_pu[bus]
        if lines is None:
            return lowest_pu
        cases, generator_count = self._cases, len(self._network.generators.bus_index)
        is_stopped_converter = (cases.change_source >= generator_count) & ~cases.change_is_running
        for index in np.unique(np.searchsorted(cases.change_start, np.flatnonzero(is_stopped_converter), "right") - 1):
            changes, in_service = cases.get_changes(index), lines.in_service.copy()
            converters = cases.change_source[changes][is_stopped_converter[changes]] - generator_count
            in_service[converters % len(in_service)] = False
            lowest_pu[case == index] = compute_lowest_voltages(buses, replace(lines, in_service=in_service))[
                bus[case == index]
            ]
        return lowest_pu

    def _update_thresholds(self) -> None:
        query, graph, buses, selection = self._query, self._island.graph, self._network.buses, self._selection
        thresholds = query.listed_overload, query.candidate_overload, query.candidate_count
        excess = _compute_thresholds(self._flows, len(self._network.branches.rating_mva), *thresholds)
        loading = (1 + excess[graph.terminal >> 1]).clip(min=_ROUNDING_MARGIN) / self._island.base_mva
        selection.flow_limits[:] = (np.column_stack(self._ratings_mva) * loading[:, None]) ** 2
        thresholds = query.listed_voltage_excess_pu, query.candidate_voltage_excess_pu, query.candidate_count
        excess = _compute_thresholds(self._voltages, 2 * len(buses.number), *thresholds).reshape(-1, 2)
        limits_pu = np.column_stack([self._lowest_pu - excess[:, 0], buses.voltage_max_pu + excess[:, 1]])
        selection.voltage_limits[:] = limits_pu[graph.bus].clip(min=0) ** 2


def _compute_thresholds(
    table: FlowTable | VoltageTable, element_count: int, listed: float, candidate: float, candidate_count: int
) -> FloatArray:
    """Return each element's smallest excess that a further pair needs to be listed together with ``table``."""
    thresholds = np.full(element_count, np.inf)
    if candidate_count:
        np.minimum.at(thresholds, table.element, table.excess)
        thresholds[np.bincount(table.element, minlength=element_count) < candidate_count] = candidate
    return np.minimum(thresholds, listed) - _ROUNDING_MARGIN


@compile_in_place
def _collect_rows(
    network: IslandNetwork,
    selection: _Selection,
    voltage: FloatArray,
    lanes: IntegerArray,
    cases: IntegerArray,
    rows: _Rows,
) -> int:
    lane_bits, count = 0, 0
    for index, lane in enumerate(lanes):
        lane_bits |= 1 << lane
        for pair in range(selection.watch_range[cases[index], 0], selection.watch_range[cases[index], 1]):
            row, monitor = selection.watched[pair, 0], selection.watched[pair, 1]
            count = _add_rows(network, selection, voltage, lanes, cases, rows, count, 1 << lane, row, monitor, 1)
    for index in range(_flag_monitors(network, selection, voltage, lane_bits) if selection.has_thresholds else 0):
        bits, row, monitor = selection.flagged[index, 0], selection.flagged[index, 1], selection.flagged[index, 2]
        count = _add_rows(network, selection, voltage, lanes, cases, rows, count, bits, row, monitor, 0)
    return count


@compile_inline
def _flag_monitors(network: IslandNetwork, selection: _Selection, voltage: FloatArray, lane_bits: int) -> int:
    count, zero, flagged = 0, convert_lanes(0.0, voltage), selection.flagged
    for row in range(len(network.load)):
        real, imaginary = load_lanes(voltage, 2 * row), load_lanes(voltage, 2 * row + 1)
        square = real * real + imaginary * imaginary
        bits = compare_greater(selection.voltage_limits[row, 0], square)
        bits = (bits | compare_greater(square, selection.voltage_limits[row, 1])) & lane_bits
        if bits:
            flagged[count, 0], flagged[count, 1], flagged[count, 2] = bits, row, -1
            count += 1
        for terminal in range(network.terminal_start[row], network.terminal_start[row + 1]):
            keep_loop_rolled()
            far, admittance = 2 * network.far_row[terminal], network.mutual_admittance[terminal]
            first, second = add_product(zero, zero, network.own_admittance[terminal], real, imaginary)
            first, second = add_product(
                first, second, admittance, load_lanes(voltage, far), load_lanes(voltage, far + 1)
            )
            current = first * first + second * second
            bits = compare_greater(current * square, selection.flow_limits[terminal, 0])
            bits = (bits | compare_greater(current, selection.flow_limits[terminal, 1])) & lane_bits
            if bits:
                flagged[count, 0], flagged[count, 1], flagged[count, 2] = bits, row, terminal
                count += 1
    return count


@compile_inline
def _is_lost(network: IslandNetwork, selection: _Selection, case: int, row: int) -> bool:
    is_inside = selection.lost_range[case, 0] <= network.rank[row] < selection.lost_range[case, 1]
    return is_inside != selection.is_inverted[case]


@compile_inline
def _add_rows(
    network: IslandNetwork,
    selection: _Selection,
    voltage: FloatArray,
    lanes: IntegerArray,
    cases: IntegerArray,
    rows: _Rows,
    count: int,
    bits: int,
    row: int,
    monitor: Any,
    is_watched: int,
) -> int:
    for index, lane in enumerate(lanes):
        keep_loop_rolled()
        case, power = cases[index], 0j
        if not (bits >> lane) & 1 or _is_lost(network, selection, case, row):
            continue
        if monitor >= 0:
            if selection.branch[monitor] == selection.outage[case]:
                continue
            power = compute_lane_power(network, voltage, row, monitor, lane)
        rows.keys[count, 0], rows.keys[count, 1], rows.keys[count, 2], rows.keys[count, 3] = (
            case,
            row,
            monitor,
            is_watched,
        )
        rows.values[count, 0], rows.values[count, 1] = power.real, power.imag
        rows.values[count, 2] = np.sqrt(voltage[row, 0, lane] ** 2 + voltage[row, 1, lane] ** 2)
        count += 1
    return count
