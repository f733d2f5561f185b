"""One chord step of every lane with the intact network's Jacobian, and the mismatches after it.

An outage changes the equations of its ports. Woodbury's correction for them is applied between the forward and the
backward substitution, on the ports' path. A bridge opens only at its surviving end, so the matrix stays regular.
A mismatch is divided by its bus's relative voltage, which makes the equations more linear.

The time of a sweep is that of its memory traffic. So the backward substitution, the mismatches and the next forward
substitution share one pass: as soon as a subtree has its new voltages, its rows do the rest while they are cached.
Several groups of lanes visit each chunk of rows in turn, so that its coefficients are read from memory once.
"""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from tdopf.lanes import (
    LANE_COUNT,
    compute_square_root,
    convert_lanes,
    load_lanes,
    prefetch_lanes,
    replace_lanes,
    store_lanes,
    update_max_norm,
)
from tdopf.model.arrays import FloatArray
from tdopf.solver.contingency.block_lu import (
    LaneFactors,
    clear_rows,
    fill_path,
    mark_path,
    substitute_path_backward,
    substitute_path_forward,
    substitute_row_backward,
    subtract_row_terms,
)
from tdopf.solver.contingency.dense_lu import SingleArray
from tdopf.solver.contingency.graph import CHUNK_ROW_COUNT, SweepOrder
from tdopf.solver.contingency.island import IslandNetwork
from tdopf.solver.contingency.lane_state import IDLE, RUNNING, STARTING, LaneCases, LaneVectors
from tdopf.solver.contingency.sites import SiteTable, load_injections, sum_site
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled


class SweepFactors(NamedTuple):
    factors: LaneFactors
    order: SweepOrder
    lower_by_column: SingleArray  # Per entry of ``order.column_row``, and not transposed.
    base_step: SingleArray  # [row, 2]: the operating point's own right-hand side, after its forward substitution.


class _LaneSets(NamedTuple):
    """One bit per lane."""

    starting: int
    stopped: int  # Not ``RUNNING``. Their entries of ``step`` are stale.
    restarted: int  # ``STARTING`` or ``IDLE``. Their voltages are stale.


@compile_inline
def get_lane_voltage(voltage: FloatArray, row: Any, lane: int) -> complex:
    return complex(voltage[row, 0, lane], voltage[row, 1, lane])


@compile_inline
def compute_lane_power(network: IslandNetwork, voltage: FloatArray, row: Any, terminal: Any, lane: Any) -> complex:
    """Return the power into ``terminal``, which is at ``row``."""
    near, far = get_lane_voltage(voltage, row, lane), get_lane_voltage(voltage, network.far_row[terminal], lane)
    return near * (network.own_admittance[terminal] * near + network.mutual_admittance[terminal] * far).conjugate()


@compile_inline
def add_product(sum_real: Any, sum_imaginary: Any, factor: complex, real: Any, imaginary: Any) -> tuple[Any, Any]:
    sum_real = sum_real + factor.real * real - factor.imag * imaginary
    return sum_real, sum_imaginary + factor.real * imaginary + factor.imag * real


@compile_in_place
def run_sweep(network: IslandNetwork, sites: SiteTable, sweep: SweepFactors, groups: Any, group_count: int) -> None:
    """Take a step, and write the next right-hand side, the largest mismatch and the state of the controlled sites.

    ``groups`` is a tuple of (``LaneVectors``, ``LaneCases``), of which the first ``group_count`` are used. A lane that
    is ``STARTING`` begins at the operating point. One that has converged keeps its voltages.
    """
    for index in range(group_count):
        _begin_sweep(sites, sweep, groups[index][0], groups[index][1])
    for visit in range(len(sweep.order.complete_start) - 1):
        for index in range(group_count):
            vectors, cases = groups[index]
            _visit_chunk(network, sites, sweep, vectors, cases, visit)
    for index in range(group_count):
        step = groups[index][0].step
        store_lanes(step, 2 * len(step) - 2, 0.0)
        store_lanes(step, 2 * len(step) - 1, 0.0)
        _substitute_row_forward(sweep, step, np.uint32(len(step) - 1))


@compile_inline
def _list_lane_sets(cases: LaneCases) -> _LaneSets:
    starting_bits = stopped_bits = idle_bits = 0
    for lane, status in enumerate(cases.status):
        starting_bits |= (status == STARTING) << lane
        stopped_bits |= (status != RUNNING) << lane
        idle_bits |= (status == IDLE) << lane
    return _LaneSets(starting_bits, stopped_bits, starting_bits | idle_bits)


@compile_inline
def _begin_sweep(sites: SiteTable, sweep: SweepFactors, vectors: LaneVectors, cases: LaneCases) -> None:
    lanes = _list_lane_sets(cases)
    _add_setpoint_steps(sites, sweep, vectors, cases, lanes)
    _compensate_outages(sweep.factors, vectors, cases)
    slack_step = _substitute_row(sweep, vectors, np.uint32(len(vectors.step) - 1), lanes)[0]
    store_lanes(vectors.slack, 0, replace_lanes(load_lanes(vectors.slack, 0), lanes.restarted, 0.0) + slack_step)
    store_lanes(vectors.mismatch, 0, 0.0)


@compile_inline
def _visit_chunk(
    network: IslandNetwork, sites: SiteTable, sweep: SweepFactors, vectors: LaneVectors, cases: LaneCases, visit: int
) -> None:
    step, order, lanes = vectors.step, sweep.order, _list_lane_sets(cases)
    first_row = (len(order.complete_start) - 2 - visit) * CHUNK_ROW_COUNT
    for row in range(min(first_row + CHUNK_ROW_COUNT, len(step) - 1) - 1, first_row - 1, -1):
        angle_step, voltage_step = _substitute_row(sweep, vectors, np.uint32(row), lanes)
        _move_voltage(network, vectors, np.uint32(row), angle_step, voltage_step, lanes.restarted)
    slack, norm = load_lanes(vectors.slack, 0) / load_lanes(vectors.total_weight, 0), load_lanes(vectors.mismatch, 0)
    start, stop = np.int64(order.complete_start[visit]), np.int64(order.complete_start[visit + 1])
    for index in range(stop - start):
        # The next chunk's lanes arrive during the arithmetic of this one.
        prefetch_lanes(vectors.voltage, 2 * (first_row - index) - 1)
        prefetch_lanes(vectors.voltage, 2 * (first_row - index) - 2)
        complete_row = order.complete_row[np.uint64(stop - 1 - index)]
        norm = _evaluate_row(network, sites, vectors, cases, complete_row, slack, norm)
    for index in range(stop - start):
        prefetch_lanes(step, 2 * (first_row - index) - 1)
        prefetch_lanes(step, 2 * (first_row - index) - 2)
        _substitute_row_forward(sweep, step, np.uint32(start + index))
    store_lanes(vectors.mismatch, 0, norm)


@compile_inline
def _load_right_side(sweep: SweepFactors, step: SingleArray, row: Any, lanes: _LaneSets) -> tuple[Any, Any]:
    first = replace_lanes(load_lanes(step, 2 * row), lanes.stopped, 0.0)
    second = replace_lanes(load_lanes(step, 2 * row + 1), lanes.stopped, 0.0)
    return (
        replace_lanes(first, lanes.starting, sweep.base_step[row, 0]),
        replace_lanes(second, lanes.starting, sweep.base_step[row, 1]),
    )


@compile_inline
def _substitute_row(sweep: SweepFactors, vectors: LaneVectors, row: Any, lanes: _LaneSets) -> tuple[Any, Any]:
    step = vectors.step
    if vectors.is_prepared[row]:
        top, bottom, vectors.is_prepared[row] = load_lanes(step, 2 * row), load_lanes(step, 2 * row + 1), False
    else:
        top, bottom = _load_right_side(sweep, step, row, lanes)
    return substitute_row_backward(sweep.factors, row, top, bottom, step)


@compile_inline
def _substitute_row_forward(sweep: SweepFactors, step: SingleArray, index: Any) -> None:
    """``index`` is into ``order.complete_row``."""
    order, row = sweep.order, sweep.order.complete_row[index]
    first, second = load_lanes(step, 2 * row), load_lanes(step, 2 * row + 1)
    first, second = subtract_row_terms(
        first, second, sweep.lower_by_column, order.column_start, order.column_row, index, step
    )
    store_lanes(step, 2 * row, first)
    store_lanes(step, 2 * row + 1, second)


@compile_subroutine
def _add_setpoint_steps(
    sites: SiteTable, sweep: SweepFactors, vectors: LaneVectors, cases: LaneCases, lanes: _LaneSets
) -> None:
    """Add them to the right-hand side, and prepare it on their path and on that of the ports."""
    step, path_step, pattern = vectors.step, vectors.path_step, sweep.factors.pattern
    for site, is_moved in enumerate(vectors.is_moved):
        if is_moved:
            mark_path(pattern, sites.row[site], vectors.marked)
    has_moved = vectors.marked[-1] != 0  # Every path ends at the last row.
    path = vectors.path[: fill_path(pattern, cases.port_row, vectors.marked, vectors.path)]
    for row in path:
        top, bottom = _load_right_side(sweep, step, row, lanes)
        store_lanes(step, 2 * row, top)
        store_lanes(step, 2 * row + 1, bottom)
        vectors.is_prepared[row] = True
    if has_moved:
        clear_rows(path, path_step)
        for site, is_moved in enumerate(vectors.is_moved):
            if is_moved:
                store_lanes(path_step, 2 * sites.row[site] + 1, load_lanes(vectors.setpoint_step, site))
                store_lanes(vectors.setpoint_step, site, 0.0)
                vectors.is_moved[site] = False
        _add_right_side(sweep.factors, path, path_step, step)


@compile_inline
def _add_right_side(factors: LaneFactors, path: Any, path_step: SingleArray, step: SingleArray) -> None:
    substitute_path_forward(factors, path, path_step)
    for row in path:
        store_lanes(step, 2 * row, load_lanes(step, 2 * row) + load_lanes(path_step, 2 * row))
        store_lanes(step, 2 * row + 1, load_lanes(step, 2 * row + 1) + load_lanes(path_step, 2 * row + 1))


@compile_subroutine
def _compensate_outages(factors: LaneFactors, vectors: LaneVectors, cases: LaneCases) -> None:
    step, path_step, correction = vectors.step, vectors.path_step, vectors.port_power
    path = vectors.path[: fill_path(factors.pattern, cases.port_row, vectors.marked, vectors.path)]
    substitute_path_backward(factors, path, step, path_step)
    for lane, status in enumerate(cases.status):
        is_active = status in (RUNNING, STARTING)
        for equation in range(4):
            total = cases.gain[lane, equation, 4] if status == STARTING else 0.0
            for unknown in range(4):
                port_step = path_step[cases.port_row[2 * lane + (unknown >> 1)], unknown & 1, lane]
                total += cases.gain[lane, equation, unknown] * port_step
            correction[equation >> 1, equation & 1, lane] = total if is_active else 0.0
        for port in range(2 * lane, 2 * lane + 2):
            if is_active and cases.open_terminal[port] >= 0:
                vectors.port_bits[cases.port_row[port]] |= 1 << port
    clear_rows(path, path_step)
    for lane in range(LANE_COUNT):
        for equation in range(4):
            port, axis = equation >> 1, equation & 1
            path_step[cases.port_row[2 * lane + port], axis, lane] += correction[port, axis, lane]
    _add_right_side(factors, path, path_step, step)


@compile_inline
def _move_voltage(
    network: IslandNetwork, vectors: LaneVectors, row: Any, angle: Any, change: Any, restarted_bits: int
) -> None:
    """Rotate by Cayley's transform of about tan(angle / 2), which keeps the magnitude at any angle."""
    real = replace_lanes(load_lanes(vectors.voltage, 2 * row), restarted_bits, network.base_voltage[row].real)
    imaginary = replace_lanes(load_lanes(vectors.voltage, 2 * row + 1), restarted_bits, network.base_voltage[row].imag)
    square = convert_lanes(real * real + imaginary * imaginary, vectors.step) * network.inverse_square[row]
    growth, angle_square = change / compute_square_root(square), angle * angle
    tangent = angle * (1 / 2 + angle_square * (1 / 24 + angle_square * (1 / 240)))
    across = (2.0 + 2.0 * growth) * tangent / (1.0 + tangent * tangent)
    along = growth - tangent * across
    store_lanes(vectors.voltage, 2 * row, real + along * real - across * imaginary)
    store_lanes(vectors.voltage, 2 * row + 1, imaginary + along * imaginary + across * real)


@compile_inline
def _evaluate_row(
    network: IslandNetwork, sites: SiteTable, vectors: LaneVectors, cases: LaneCases, row: Any, slack: Any, norm: Any
) -> Any:
    """Write the row's right-hand side, and return ``norm`` with its mismatches. ``slack`` is per unit of weight."""
    voltage, step, site = vectors.voltage, vectors.step, network.site_of_row[row]
    has_port = vectors.port_bits[row] != 0
    if has_port:
        _compute_port_power(network, vectors, cases, row)
    if site >= 0 and sites.is_varying[site]:
        _update_varying_site(sites, vectors, cases, site)
    zero, real, imaginary = convert_lanes(0.0, voltage), load_lanes(voltage, 2 * row), load_lanes(voltage, 2 * row + 1)
    current_real, current_imaginary = add_product(zero, zero, network.bus_admittance[row], real, imaginary)
    for terminal in range(network.terminal_start[row], network.terminal_start[row + 1]):
        keep_loop_rolled()
        far, admittance = 2 * network.far_row[terminal], network.mutual_admittance[terminal]
        current_real, current_imaginary = add_product(
            current_real, current_imaginary, admittance, load_lanes(voltage, far), load_lanes(voltage, far + 1)
        )
    p = network.load[row].real + real * current_real + imaginary * current_imaginary
    q = network.load[row].imag + imaginary * current_real - real * current_imaginary
    square = (real * real + imaginary * imaginary) * network.inverse_square[row]
    scale = q_scale = -1.0 / compute_square_root(convert_lanes(square, step))
    if has_port:
        p, q = p - load_lanes(vectors.port_power, 0), q - load_lanes(vectors.port_power, 1)
    if site >= 0:
        site_p, weight, site_q = load_injections(sites, vectors, np.uint32(site))
        p, q = p - site_p - slack * weight, q - site_q
        if site < len(vectors.demand):  # Its equation is that of its voltage, unless the controls move that.
            store_lanes(vectors.demand, site, q)
            q, q_scale = compute_square_root(square) - 1.0, convert_lanes(-1.0, step)
            if vectors.limited_bits[site]:
                store_lanes(vectors.setpoint, site, q)
                q = replace_lanes(q, vectors.limited_bits[site], 0.0)
    p_error, q_error = convert_lanes(p, step), convert_lanes(q, step)
    store_lanes(step, 2 * row, p_error * scale)
    store_lanes(step, 2 * row + 1, q_error * q_scale)
    return update_max_norm(update_max_norm(norm, p_error), q_error)


@compile_subroutine
def _compute_port_power(network: IslandNetwork, vectors: LaneVectors, cases: LaneCases, row: Any) -> None:
    """Write the consumption that the outages remove at ``row`` into ``port_power[0]``, and clear its ``port_bits``."""
    store_lanes(vectors.port_power, 0, 0.0)
    store_lanes(vectors.port_power, 1, 0.0)
    while vectors.port_bits[row]:
        port = np.int64(trailing_zeros(vectors.port_bits[row]))
        lane, terminal, vectors.port_bits[row] = (
            port >> 1,
            cases.open_terminal[port],
            vectors.port_bits[row] ^ 1 << port,
        )
        power = compute_lane_power(network, vectors.voltage, row, terminal, lane) + cases.lost_load[port]
        power += cases.lost_shunt[port] * (vectors.voltage[row, 0, lane] ** 2 + vectors.voltage[row, 1, lane] ** 2)
        vectors.port_power[0, 0, lane], vectors.port_power[0, 1, lane] = power.real, power.imag


@compile_subroutine
def _update_varying_site(sites: SiteTable, vectors: LaneVectors, cases: LaneCases, site: Any) -> None:
    for lane, status in enumerate(cases.status):
        if status in (RUNNING, STARTING):
            real, imaginary = vectors.voltage[sites.row[site], 0, lane], vectors.voltage[sites.row[site], 1, lane]
            sum_site(sites, vectors, cases, lane, np.int64(site), np.sqrt(real**2 + imaginary**2))
