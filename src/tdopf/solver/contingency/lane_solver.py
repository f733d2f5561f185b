"""Solves the cases of one island in SIMD lanes.

Lanes that have finished wait until most have. Their states are then examined in one pass, and they take the next cases.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.lanes import LANE_COUNT, convert_lanes, load_lanes, store_lanes
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray, expand_counts
from tdopf.solver.contingency.block_lu import (
    LaneFactors,
    convert_to_single,
    get_lane_factors,
    solve_sparse_columns,
    substitute_backward,
    substitute_forward,
    transpose_factors,
)
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.compensation import list_port_changes, solve_port_equations
from tdopf.solver.contingency.controls import (
    NEVER_RETURNS,
    LaneSettings,
    limit_site,
    plan_setpoints,
    update_controls,
)
from tdopf.solver.contingency.dense_lu import SingleArray
from tdopf.solver.contingency.island import Island, IslandSources
from tdopf.solver.contingency.lane_state import (
    CONVERGED,
    FAILED,
    IDLE,
    RUNNING,
    STARTING,
    IntactSensitivities,
    LaneState,
    allocate_lane_state,
    get_limits,
)
from tdopf.solver.contingency.sites import (
    SiteTable,
    build_site_table,
    is_site_lost,
    reset_sites,
    sum_site,
    sum_weights,
)
from tdopf.solver.contingency.sweep import SweepFactors, run_sweep
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.options import ContingencyOptions

_QUEUE_LENGTH = 512  # Cases whose sensitivities are held at once: about 16 bytes for each case and controlled site.
# Groups of lanes share a sweep. Each ends with a partly idle one, so a group needs several cases per lane.
_GROUP_COUNT_MAX, _CASES_PER_GROUP_MIN = 3, 128
_SHARED_BLOCKS_PER_ROW_MIN = 256 / 40  # The bytes of a row's voltages, over those of a block's factors and indices.
_FINISHED_LANE_COUNT_MIN = 12  # At which the finished lanes are examined and refilled.
_NEGLIGIBLE_MISMATCH_PU = 1e-12  # Of the operating point. Smaller ones would become subnormal in float32.


class FinishedLanes(NamedTuple):
    """Its arrays are valid until the next step. The caller may overwrite the voltages of ``lanes``."""

    lanes: IntegerArray  # Those that have converged.
    cases: IntegerArray
    slack_pu: FloatArray
    voltage: FloatArray  # [entry of ``IslandGraph.bus_order``, (real, imaginary), lane]


class _Queue(NamedTuple):
    """The next cases. See ``Cases`` and ``LaneCases``."""

    order: IntegerArray  # In which the lanes take them.
    case: IntegerArray
    is_coarse: BoolArray
    lost_range: IntegerArray
    port_row: IntegerArray
    port_site: IndexArray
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


@dataclass(slots=True)
class _Backlog:
    """The cases that no lane has taken yet."""

    queues: Iterator[_Queue]
    queue: _Queue
    waiting_count: int
    position: int = 0  # In ``queue.order``.


def _count_active_lanes(state: LaneState) -> int:
    return int(np.count_nonzero((state.cases.status == STARTING) | (state.cases.status == RUNNING)))


class LaneSolver:
    def __init__(self, island: Island, options: ContingencyOptions, work_counts: Counter[str]) -> None:
        self._island, pattern, rows = island, island.graph.pattern, island.controlled_rows
        self._settings = LaneSettings(
            *(kind(getattr(options, name)) for name, kind in LaneSettings.__annotations__.items())
        )
        self._factors = convert_to_single(get_lane_factors(pattern, island.factors))
        self._transposed = transpose_factors(self._factors)
        self._demand_columns = island.list_demand_gradients()
        entries = np.ones(len(rows)), 2 * rows + 1, np.arange(len(rows) + 1)
        self._setpoint_columns = sparse.csc_array(entries, self._demand_columns.shape)
        self._intact = _compute_intact_sensitivities(self._transposed, self._demand_columns, rows)
        self._sites = build_site_table(island)
        self._work_counts, order = work_counts, island.graph.sweep_order
        base_step, self._base_demand = self._correct_operating_point()
        lower_by_column = self._factors.lower.take(order.column_block, axis=0).take([0, 2, 1, 3], axis=1)
        self._sweep = SweepFactors(self._factors, order, lower_by_column, base_step)

    def solve_cases(self, cases: Cases, indices: IntegerArray, is_coarse: BoolArray) -> Iterator[FinishedLanes | None]:
        """Yield those of the cases ``indices`` that converge, or None, after each sweep. None of them may be inverted.

        ``is_coarse`` has an entry for each of ``cases``; see ``ScreeningQuery``.
        """
        # Neighbours in the elimination order share most of their paths.
        indices = indices[np.argsort(self._island.graph.row_of_bus[cases.port_bus[indices]].min(axis=1), kind="stable")]
        parts = np.array_split(indices, -(-len(indices) // _QUEUE_LENGTH))
        queues = (self._build_queue(cases, part, is_coarse[part]) for part in parts)
        backlog = _Backlog(queues, next(queues), len(indices))
        states = [
            allocate_lane_state(self._island, self._intact, self._sites.intact_limits)
            for _ in range(self._choose_group_count(len(indices)))
        ]
        while True:
            for state in states:
                yield from self._refill_lanes(state, backlog)
            if not (states := [state for state in states if _count_active_lanes(state)]):
                return
            groups = tuple(state[:2] for state in states * _GROUP_COUNT_MAX)[:_GROUP_COUNT_MAX]  # Of one Numba type.
            run_sweep(self._island.network, self._sites, self._sweep, groups, len(states))
            for state in states:
                self._work_counts.update(sweeps=1, lane_steps=_count_active_lanes(state))
                update_controls(state, self._settings)
            yield None

    def _choose_group_count(self, case_count: int) -> int:
        """Groups compete for the cache, so they share sweeps only if the factors are larger than their voltages."""
        pattern = self._factors.pattern
        if len(pattern.block_column) < _SHARED_BLOCKS_PER_ROW_MIN * len(pattern.row_start):
            return 1
        return min(-(-case_count // _CASES_PER_GROUP_MIN), _GROUP_COUNT_MAX)

    def _refill_lanes(self, state: LaneState, backlog: _Backlog) -> Iterator[FinishedLanes]:
        """If enough lanes have finished, yield those that have converged, and start the next cases in all of them."""
        (vectors, lanes, _), sources = state, self._island.sources._replace(base_demand=self._base_demand)
        while _count_active_lanes(state) <= (LANE_COUNT - _FINISHED_LANE_COUNT_MIN if backlog.waiting_count else 0):
            if len(converged := np.flatnonzero(lanes.status == CONVERGED)):
                yield FinishedLanes(converged, lanes.case[converged], vectors.slack[converged], vectors.voltage)
            if not backlog.waiting_count:
                return
            while True:
                stop = _start_cases(sources, self._sites, backlog.queue, backlog.position, state, self._settings)
                backlog.position, backlog.waiting_count = stop, backlog.waiting_count - (stop - backlog.position)
                if stop < len(backlog.queue.case) or not backlog.waiting_count:
                    break
                backlog.queue, backlog.position = next(backlog.queues), 0

    def _correct_operating_point(self) -> tuple[SingleArray, FloatArray]:
        """Return ``SweepFactors.base_step``, and the controlled sites' Q after that step.

        An iterate that has not converged has mismatches, for which every case would otherwise need a further step.
        """
        island, sites, pattern = self._island, self._sites, self._island.graph.pattern
        vector = np.append(-island.demand, 0j).view(float).reshape(-1, 2)
        vector[sites.row] += sites.intact_sums[:, ::3]
        vector[np.append(island.controlled_rows, sites.row[sites.varying_sites]), 1] = 0.0
        vector[np.abs(vector) < _NEGLIGIBLE_MISMATCH_PU] = 0.0
        substitute_forward(pattern, island.factors, vector)
        base_step = vector.astype(np.float32)
        substitute_backward(pattern, island.factors, vector)
        return base_step, island.sources.base_demand + vector.ravel() @ self._demand_columns

    def _build_queue(self, cases: Cases, indices: IntegerArray, is_coarse: BoolArray) -> _Queue:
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
        # The lanes wait less if their cases need equally many steps. Those grow with the size of the first one.
        step_size = np.abs(power).max(axis=1) * np.abs(changes.inverse @ gain[..., 4:]).max(axis=(1, 2))
        return _Queue(
            order=np.argsort(-np.floor(np.log10(step_size + _NEGLIGIBLE_MISMATCH_PU)), kind="stable"),
            is_coarse=is_coarse,
            case=indices,
            lost_range=cases.lost_range[indices],
            port_row=changes.row,
            port_site=island.network.site_of_row[changes.row],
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
        )


def _compute_intact_sensitivities(
    transposed: LaneFactors, demand_columns: sparse.csc_array, rows: IntegerArray
) -> IntactSensitivities:
    matrix = solve_sparse_columns(transposed, demand_columns, rows, first_axis=1)[:, 0]
    panels = np.empty((len(rows), matrix.shape[1] // LANE_COUNT), np.uint32)
    return IntactSensitivities(matrix, np.full(len(rows), -1, np.int32), panels)


@compile_in_place
def _start_cases(
    sources: IslandSources, sites: SiteTable, queue: _Queue, position: int, state: LaneState, settings: LaneSettings
) -> int:
    """Give the cases from ``position`` to the lanes that have finished, and return the next position."""
    cases, stop, lane_bits, downward_bits = state.cases, position, 0, 0
    for lane in range(LANE_COUNT):
        if cases.status[lane] != RUNNING and cases.status[lane] != STARTING:
            cases.status[lane], lane_bits = IDLE, lane_bits | 1 << lane
            if stop < len(queue.case):
                downward_bits, stop = downward_bits | queue.direction[queue.order[stop]] << lane, stop + 1
    reset_sites(state.vectors, cases, lane_bits, downward_bits)
    for lane in range(LANE_COUNT):
        if (lane_bits >> lane) & 1 and position < stop:
            index = queue.order[position]
            cases.case[lane], cases.iteration_count[lane] = queue.case[index], 0
            cases.is_coarse[lane] = queue.is_coarse[index]
            _load_sources(sources, sites, queue, index, state, lane)
            _load_ports(queue, index, state, lane)
            cases.status[lane] = STARTING if plan_setpoints(state, settings, lane, True) else FAILED
            position += 1
    sum_weights(sites, state.vectors)
    return stop


@compile_inline
def _load_sources(
    sources: IslandSources, sites: SiteTable, queue: _Queue, position: int, state: LaneState, lane: int
) -> None:
    vectors, cases, controls = state
    cases.lost_range[lane, 0], cases.lost_range[lane, 1] = queue.lost_range[position, 0], queue.lost_range[position, 1]
    controls.side[lane, :], controls.return_count[lane, :] = 0, 0
    controls.limited_count[lane] = controls.factored_count[lane] = 0
    _copy_values(sources.base_demand, controls.demand)
    start, stop = queue.change_start[position], queue.change_start[position + 1]
    for index in range(start, stop + len(sites.varying_sites)):
        site = sources.site[queue.change_source[index]] if index < stop else sites.varying_sites[index - stop]
        for source in sites.site_sources[sites.source_start[site] : sites.source_start[site + 1]]:
            cases.is_running[lane, source] = True
            cases.weight[lane, source] = sources.weight[queue.direction[position], source]
    for change in range(start, stop):
        source = queue.change_source[change]
        cases.is_running[lane, source], cases.weight[lane, source] = (
            queue.change_is_running[change],
            queue.change_weight[change],
        )
    for index in range(start, stop + len(sites.varying_sites)):
        site = sources.site[queue.change_source[index]] if index < stop else sites.varying_sites[index - stop]
        sum_site(sites, vectors, cases, lane, site, sites.base_voltage[site])
        if site < len(sources.base_demand) and controls.return_count[lane, site] != NEVER_RETURNS:
            lowest, highest = get_limits(cases, lane, site)
            if is_site_lost(sites, cases, lane, site):
                controls.return_count[lane, site] = NEVER_RETURNS
            elif not highest > lowest:
                controls.return_count[lane, site] = NEVER_RETURNS
                limit_site(state, lane, site, 1)


@compile_subroutine
def _copy_values(source: np.ndarray, target: np.ndarray) -> None:
    for index in range(len(source)):
        target[index] = source[index]


@compile_inline
def _load_ports(queue: _Queue, position: int, state: LaneState, lane: int) -> None:
    """Also predict the change of Q in the first step."""
    (_, cases, controls), panel_count = state, len(state.controls.demand) // LANE_COUNT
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
        for axis in range(2):
            response = queue.unknown_by_setpoint[queue.port_index[position, port], axis]
            _copy_values(response, controls.port_by_setpoint[lane, 2 * port + axis])
    for column in range(5):
        target = controls.demand_change if column == 4 else controls.demand_by_port[lane, column]
        for equation in range(4):
            cases.gain[lane, equation, column] = queue.gain[position, equation, column]
        for panel in range(panel_count):
            total = convert_lanes(0.0, target)
            for equation in range(4):
                index = (2 * queue.port_index[position, equation >> 1] + (equation & 1)) * panel_count + panel
                total = total + queue.gain[position, equation, column] * load_lanes(queue.demand_by_injection, index)
            store_lanes(target, panel, total)
        for port in range(2):
            if 0 <= queue.port_site[position, port] < controls.side.shape[1]:
                target[queue.port_site[position, port]] -= queue.own_demand[position, port, column]
