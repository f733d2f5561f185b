"""One chord step of every lane with the intact network's Jacobian, and the mismatches after it.

An outage changes the equations of its ports. Woodbury's correction for them is applied between the forward and the
backward substitution, on the ports' path. A bridge opens only at its surviving end, so the matrix stays regular.
A mismatch is divided by its bus's relative voltage, which makes the equations more linear.
"""

from typing import Any

import numpy as np

from tdopf.lanes import (
    LANE_COUNT,
    compute_square_root,
    convert_lanes,
    load_lanes,
    replace_lanes,
    store_lanes,
    update_max_norm,
)
from tdopf.model.arrays import FloatArray
from tdopf.solver.contingency.block_lu import (
    LaneFactors,
    clear_rows,
    fill_path,
    substitute_path_backward,
    substitute_path_forward,
    substitute_row_backward,
    subtract_row_terms,
)
from tdopf.solver.contingency.island import IslandNetwork
from tdopf.solver.contingency.lane_state import IDLE, RUNNING, LaneCases, LaneVectors
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, keep_loop_rolled


@compile_inline
def get_lane_voltage(voltage: FloatArray, row: Any, lane: int) -> complex:
    return complex(voltage[row, 0, lane], voltage[row, 1, lane])


@compile_inline
def compute_lane_power(network: IslandNetwork, voltage: FloatArray, row: Any, terminal: Any, lane: int) -> complex:
    """Return the power into ``terminal``, which is at ``row``."""
    near, far = get_lane_voltage(voltage, row, lane), get_lane_voltage(voltage, network.far_row[terminal], lane)
    return near * (network.own_admittance[terminal] * near + network.mutual_admittance[terminal] * far).conjugate()


@compile_inline
def add_product(sum_real: Any, sum_imaginary: Any, factor: complex, real: Any, imaginary: Any) -> tuple[Any, Any]:
    sum_real = sum_real + factor.real * real - factor.imag * imaginary
    return sum_real, sum_imaginary + factor.real * imaginary + factor.imag * real


@compile_in_place
def take_step(
    network: IslandNetwork, factors: LaneFactors, lower_by_column: np.ndarray, vectors: LaneVectors, cases: LaneCases
) -> None:
    """A lane that is not ``RUNNING`` starts from the operating point, with no mismatch outside its ports."""
    restarted_bits, pattern, step = 0, factors.pattern, vectors.step
    for lane in range(LANE_COUNT):
        restarted_bits |= (cases.status[lane] != RUNNING) << lane
    for row in range(len(step)):
        first = replace_lanes(load_lanes(step, 2 * row), restarted_bits, 0.0)
        second = replace_lanes(load_lanes(step, 2 * row + 1), restarted_bits, 0.0)
        site = network.site_of_row[row]
        if 0 <= site < len(vectors.setpoint_step):
            second = second + load_lanes(vectors.setpoint_step, site)
        first, second = subtract_row_terms(
            first, second, lower_by_column, pattern.column_start, pattern.column_row, np.uint32(row), step
        )
        store_lanes(step, 2 * row, first)
        store_lanes(step, 2 * row + 1, second)
    _compensate_outages(factors, vectors, cases)
    slack_row = len(step) - 1
    slack_step = substitute_row_backward(factors, np.uint32(slack_row), step, step)[0]
    store_lanes(vectors.slack, 0, replace_lanes(load_lanes(vectors.slack, 0), restarted_bits, 0.0) + slack_step)
    for position in range(slack_row - 1, -1, -1):
        angle_step, voltage_step = substitute_row_backward(factors, np.uint32(position), step, step)
        _move_voltage(network, vectors, np.uint32(position), angle_step, voltage_step, restarted_bits)


@compile_inline
def _compensate_outages(factors: LaneFactors, vectors: LaneVectors, cases: LaneCases) -> None:
    step, path_step = vectors.step, vectors.path_step
    path = vectors.path[: fill_path(factors.pattern, cases.port_row, vectors.is_marked, vectors.path)]
    substitute_path_backward(factors, path, step, path_step)
    correction = vectors.port_power  # Its first two slots are free until the evaluation.
    for lane in range(LANE_COUNT):
        for equation in range(4):
            total = cases.gain[lane, equation, 4] if cases.status[lane] != RUNNING else 0.0
            for unknown in range(4):
                port_step = path_step[cases.port_row[2 * lane + (unknown >> 1)], unknown & 1, lane]
                total += cases.gain[lane, equation, unknown] * port_step
            correction[equation >> 1, equation & 1, lane] = total if cases.status[lane] != IDLE else 0.0
    clear_rows(path, path_step)
    for lane in range(LANE_COUNT):
        for equation in range(4):
            port, axis = equation >> 1, equation & 1
            path_step[cases.port_row[2 * lane + port], axis, lane] += correction[port, axis, lane]
    substitute_path_forward(factors, path, path_step)
    for row in path:
        store_lanes(step, 2 * row, load_lanes(step, 2 * row) + load_lanes(path_step, 2 * row))
        store_lanes(step, 2 * row + 1, load_lanes(step, 2 * row + 1) + load_lanes(path_step, 2 * row + 1))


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


@compile_in_place
def evaluate_mismatches(network: IslandNetwork, vectors: LaneVectors, cases: LaneCases) -> None:
    """Write the next right-hand side, the largest mismatch and the state of the controlled sites."""
    voltage, step = vectors.voltage, vectors.step
    _compute_port_power(network, vectors, cases)
    slack = load_lanes(vectors.slack, 0) / load_lanes(vectors.total_weight, 0)
    zero, norm = convert_lanes(0.0, voltage), convert_lanes(0.0, step)
    for row in range(len(network.load)):
        real, imaginary = load_lanes(voltage, 2 * row), load_lanes(voltage, 2 * row + 1)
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
        slot = vectors.port_slot[row]
        if slot >= 0:
            p, q = p - load_lanes(vectors.port_power, 2 * slot), q - load_lanes(vectors.port_power, 2 * slot + 1)
            vectors.port_slot[row] = -1
        site = network.site_of_row[row]
        if site >= 0:
            p = p - load_lanes(vectors.injection, 3 * site) - slack * load_lanes(vectors.injection, 3 * site + 1)
            if site < len(vectors.demand):
                setpoint = convert_lanes(compute_square_root(square) - 1.0, step)
                setpoint_step = replace_lanes(0.0 - setpoint, vectors.limited_bits[site], 0.0)
                store_lanes(vectors.demand, site, q)
                store_lanes(vectors.setpoint, site, setpoint)
                store_lanes(vectors.setpoint_step, site, setpoint_step)
                q, norm = zero, update_max_norm(norm, setpoint_step)
            else:
                q = q - load_lanes(vectors.injection, 3 * site + 2)
        p_error, q_error = convert_lanes(p, step), convert_lanes(q, step)
        scale = -1.0 / compute_square_root(convert_lanes(square, step))
        store_lanes(step, 2 * row, p_error * scale)
        store_lanes(step, 2 * row + 1, q_error * scale)
        norm = update_max_norm(update_max_norm(norm, p_error), q_error)
    store_lanes(step, 2 * len(network.load), 0.0)
    store_lanes(step, 2 * len(network.load) + 1, 0.0)
    store_lanes(vectors.mismatch, 0, norm)


@compile_inline
def _compute_port_power(network: IslandNetwork, vectors: LaneVectors, cases: LaneCases) -> None:
    for port in range(2 * LANE_COUNT):
        lane, row, terminal = port >> 1, cases.port_row[port], cases.open_terminal[port]
        if cases.status[lane] == IDLE or terminal < 0:
            continue
        if vectors.port_slot[row] < 0:
            vectors.port_slot[row] = port
            store_lanes(vectors.port_power, 2 * port, 0.0)
            store_lanes(vectors.port_power, 2 * port + 1, 0.0)
        power = compute_lane_power(network, vectors.voltage, row, terminal, lane) + cases.lost_load[port]
        power += cases.lost_shunt[port] * (vectors.voltage[row, 0, lane] ** 2 + vectors.voltage[row, 1, lane] ** 2)
        vectors.port_power[vectors.port_slot[row], 0, lane] = power.real
        vectors.port_power[vectors.port_slot[row], 1, lane] = power.imag
