"""Solves the cases of one island in SIMD lanes. A lane takes the next case as soon as it has finished one."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray, expand_counts
from tdopf.solver.contingency.block_lu import build_lane_factors, solve_sparse_columns
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.compensation import list_port_changes, solve_port_equations
from tdopf.solver.contingency.controls import (
    LaneSettings,
    add_scaled,
    plan_setpoints,
    update_controls,
    update_lane_limits,
    update_limits,
)
from tdopf.solver.contingency.island import Island, IslandNetwork, IslandSources
from tdopf.solver.contingency.lane_state import (
    CONVERGED,
    IDLE,
    RUNNING,
    STARTING,
    LaneState,
    SingleArray,
    allocate_lane_state,
)
from tdopf.solver.contingency.lanes import LANE_COUNT
from tdopf.solver.contingency.sweep import evaluate_mismatches, take_step
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.options import ContingencyOptions

_QUEUE_LENGTH = 512  # Cases whose sensitivities are held at once: about 16 bytes for each case and controlled site.


class FinishedLanes(NamedTuple):
    """Its arrays are valid until the next step."""

    lanes: IntegerArray  # Those that have converged.
    cases: IntegerArray
    slack_pu: FloatArray
    voltage: FloatArray  # [row, (real, imaginary), lane]


class _Queue(NamedTuple):
    """The next cases. See ``Cases`` and ``LaneCases``."""

    case: IntegerArray
    lost_range: IntegerArray
    port_row: IntegerArray
    open_terminal: IntegerArray
    lost_shunt: ComplexArray
    lost_load: ComplexArray
    gain: FloatArray
    own_demand: FloatArray  # [case, port, 5]: like ``gain``, the Q that a port no longer supplies.
    direction: IntegerArray
    change_start: IntegerArray
    change_source: IntegerArray
    change_is_running: BoolArray
    change_weight: FloatArray
    port_index: IntegerArray  # [case, port], into the next two arrays.
    unknown_by_setpoint: SingleArray  # [port, (angle, voltage), controlled site]
    demand_by_injection: SingleArray  # [port, (P, Q), controlled site]
    weight: FloatArray  # A work array, per source.


class LaneSolver:
    def __init__(self, island: Island, options: ContingencyOptions, work_counts: Counter[str]) -> None:
        self._island, pattern, rows = island, island.graph.pattern, island.controlled_rows
        self._settings = LaneSettings(
            *(kind(getattr(options, name)) for name, kind in LaneSettings.__annotations__.items())
        )
        self._factors = build_lane_factors(pattern, island.factors, np.float32)
        self._transposed = build_lane_factors(pattern, island.factors, np.float32, is_transposed=True)
        self._demand_columns = island.list_demand_gradients()
        entries = np.ones(len(rows)), 2 * rows + 1, np.arange(len(rows) + 1)
        self._setpoint_columns = sparse.csc_array(entries, self._demand_columns.shape)
        self._demand_by_setpoint = solve_sparse_columns(self._transposed, self._demand_columns, rows)[:, 1].copy()
        self._work_counts = work_counts

    def solve_cases(self, cases: Cases, indices: IntegerArray) -> Iterator[FinishedLanes]:
        """Yield those of the cases ``indices`` that converge. None of them may be inverted."""
        network, sources = self._island.network, self._island.sources
        vectors, lanes, controls = state = allocate_lane_state(self._island, self._demand_by_setpoint)
        # Neighbours in the elimination order share most of their paths.
        indices = indices[np.argsort(self._island.graph.row_of_bus[cases.port_bus[indices]].min(axis=1), kind="stable")]
        starts = range(0, len(indices), _QUEUE_LENGTH)
        queues = (self._build_queue(cases, indices[start : start + _QUEUE_LENGTH]) for start in starts)
        queue, position = next(queues), 0
        while True:
            position = _start_cases(network, sources, queue, position, state, self._settings)
            if position == len(queue.case) and (following := next(queues, None)):
                queue, position = following, 0
                continue
            if not (active_count := np.count_nonzero(lanes.status)):
                return
            take_step(network, self._factors, vectors, lanes)
            update_limits(network, sources, vectors, lanes, controls.limits)
            evaluate_mismatches(network, vectors, lanes)
            update_controls(vectors, lanes, controls, self._settings)
            self._work_counts["sweeps"] += 1
            self._work_counts["lane_steps"] += int(active_count)
            if len(converged := np.flatnonzero(lanes.status == CONVERGED)):
                yield FinishedLanes(converged, lanes.case[converged], vectors.slack[converged], vectors.voltage)

    def _build_queue(self, cases: Cases, indices: IntegerArray) -> _Queue:
        island, sources, changes = self._island, self._island.sources, list_port_changes(self._island, cases, indices)
        counts = cases.change_start[indices + 1] - cases.change_start[indices]
        owner, offset = expand_counts(counts)
        entries = cases.change_start[indices[owner]] + offset
        source, is_running = (
            np.searchsorted(island.source_rows, cases.change_source[entries]),
            cases.change_is_running[entries],
        )

        # The first step anticipates the sources that stop at a surviving port, and the second corrects for any others.
        site, power = sources.site[source], changes.power.copy()
        fixed_q = np.where(site < len(sources.base_demand), 0.0, sources.q_limits[source, 0])
        is_active = changes.terminal >= 0
        is_active[:, 0] |= changes.row[:, 0] == changes.row[:, 1]
        for port in range(2):
            is_here = ~is_running & is_active[owner, port] & (sources.site_row[site] == changes.row[owner, port])
            for axis, values in enumerate((sources.p[source], fixed_q)):
                power[:, 2 * port + axis] -= np.bincount(owner[is_here], values[is_here], len(indices))
        removed = np.concatenate([changes.derivatives, power[..., None]], axis=2)
        equation = np.arange(4)
        removed[:, equation, equation | 1] -= power * changes.is_balance  # Balances are divided by their voltage.
        gain = solve_port_equations(changes, removed[..., :4], removed)
        own_demand = removed[:, 1::2] + removed[:, 1::2, :4] @ changes.inverse @ gain

        rows, port_index = np.unique(changes.row, return_inverse=True)
        return _Queue(
            case=indices,
            lost_range=cases.lost_range[indices],
            port_row=changes.row,
            open_terminal=changes.terminal,
            lost_shunt=cases.lost_shunt_mva[indices] / island.base_mva,
            lost_load=cases.lost_load_mva[indices] / island.base_mva,
            gain=gain,
            own_demand=np.ascontiguousarray(own_demand),
            direction=cases.direction[indices],
            change_start=np.append(0, np.cumsum(counts)),
            change_source=source,
            change_is_running=is_running,
            change_weight=cases.change_weight_mw[entries],
            port_index=port_index,
            unknown_by_setpoint=solve_sparse_columns(self._factors, self._setpoint_columns, rows),
            demand_by_injection=solve_sparse_columns(self._transposed, self._demand_columns, rows),
            weight=np.empty(len(sources.p)),
        )


@compile_in_place
def _start_cases(
    network: IslandNetwork,
    sources: IslandSources,
    queue: _Queue,
    position: int,
    state: LaneState,
    settings: LaneSettings,
) -> int:
    """Give the cases from ``position`` to the lanes that have finished, and return the next position."""
    vectors, cases, controls = state
    for lane in range(LANE_COUNT):
        if cases.status[lane] == RUNNING or cases.status[lane] == STARTING:
            continue
        cases.status[lane] = IDLE
        while cases.status[lane] == IDLE and position < len(queue.case):
            cases.case[lane], cases.iteration_count[lane] = queue.case[position], 0
            _load_sources(network, sources, queue, position, state, lane)
            _load_ports(network, queue, position, state, lane)
            if plan_setpoints(controls, settings, lane, True):
                cases.status[lane] = STARTING
            position += 1
        for site in range(len(controls.setpoint)):
            vectors.setpoint_step[site, lane] = controls.setpoint[site] if cases.status[lane] == STARTING else 0.0
    return position


@compile_inline
def _load_sources(
    network: IslandNetwork, sources: IslandSources, queue: _Queue, position: int, state: LaneState, lane: int
) -> None:
    """Lost buses stay attached to the surviving end of their bridge. Their sources run without limits or slack."""
    (vectors, cases, controls), weight = state, queue.weight
    is_running, limits, sums = cases.is_running[lane], cases.constant_limits[lane], controls.limits[lane]
    start, stop, total_weight = queue.lost_range[position, 0], queue.lost_range[position, 1], 0.0
    for source in range(len(weight)):
        is_running[source], weight[source] = True, sources.weight[queue.direction[position], source]
    for change in range(queue.change_start[position], queue.change_start[position + 1]):
        source = queue.change_source[change]
        is_lost = start <= network.rank[sources.site_row[sources.site[source]]] < stop
        is_running[source], weight[source] = queue.change_is_running[change] or is_lost, queue.change_weight[change]
    for site in range(len(sources.site_row)):
        limits[0, site] = limits[1, site] = sums[0, site] = sums[1, site] = 0.0
    for source in range(len(weight)):
        if is_running[source]:
            site = sources.site[source]
            limits[0, site] += sources.q_limits[source, 0]
            limits[1, site] += sources.q_limits[source, 1]
            sums[0, site] += sources.p[source]
            sums[1, site] += weight[source]
            total_weight += weight[source]
    for site in range(len(sources.site_row)):
        vectors.injection[site, 0, lane], vectors.injection[site, 1, lane] = sums[0, site], sums[1, site] / total_weight
        if site >= len(controls.demand):
            vectors.injection[site, 2, lane] = (limits[0, site] + limits[1, site]) / 2
        elif start <= network.rank[sources.site_row[site]] < stop:
            limits[0, site], limits[1, site] = -np.inf, np.inf
        sums[0, site], sums[1, site] = limits[0, site], limits[1, site]
    update_lane_limits(network, sources, vectors, cases, controls.limits, lane, True)
    count = 0
    for site in range(len(controls.demand)):
        controls.demand[site], controls.setpoint[site] = sources.base_demand[site], 0.0
        controls.side[lane, site] = 0
        controls.return_count[lane, site] = -1 if start <= network.rank[sources.site_row[site]] < stop else 0
        if not controls.limits[lane, 1, site] > controls.limits[lane, 0, site]:
            controls.side[lane, site], controls.return_count[lane, site], controls.limited[lane, count] = 1, -1, site
            count += 1
    controls.limited_count[lane], controls.factored_count[lane] = count, 0


@compile_inline
def _load_ports(network: IslandNetwork, queue: _Queue, position: int, state: LaneState, lane: int) -> None:
    """Also predict the change of Q in the first step."""
    _, cases, controls = state
    for port in range(2):
        index = 2 * lane + port
        cases.port_row[index], cases.open_terminal[index] = (
            queue.port_row[position, port],
            queue.open_terminal[position, port],
        )
        cases.lost_shunt[index], cases.lost_load[index] = (
            queue.lost_shunt[position, port],
            queue.lost_load[position, port],
        )
    for column in range(5):
        target = controls.demand_change if column == 4 else controls.demand_by_port[lane, column]
        for site in range(len(target)):
            target[site] = 0
        for equation in range(4):
            cases.gain[lane, equation, column] = gain = queue.gain[position, equation, column]
            derivatives = queue.demand_by_injection[queue.port_index[position, equation >> 1], equation & 1]
            add_scaled(target, np.float32(gain), derivatives)
        for port in range(2):
            port_site = network.site_of_row[queue.port_row[position, port]]
            if 0 <= port_site < len(controls.demand):
                target[port_site] -= queue.own_demand[position, port, column]
    for unknown in range(4):
        response = queue.unknown_by_setpoint[queue.port_index[position, unknown >> 1], unknown & 1]
        for site in range(len(response)):
            controls.port_by_setpoint[lane, unknown, site] = response[site]
