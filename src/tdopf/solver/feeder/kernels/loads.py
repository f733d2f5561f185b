"""Voltage-dependent loads, whose models have a kink or a jump at ``vlow``, ``vmin`` and ``vmax``.

The equations are never smoothed. Instead, each port has four states in ``Iterate.load_edges``. The first two
count regions (1 below ``vmin``, 2 in the band, 3 above ``vmax``):

- BLEND is fractional while the optimum lies on an edge. It selects the subgradient, and is updated like the multiplier
  of an augmented Lagrangian, which drives the distance to the edge to zero.
- SIDE selects the formula for the value. It is fractional where neither side of a jump is consistent, and is constant
  during a Newton step, because a jump's slope would dominate the feeder's gradient.
- WIDTH is that augmented Lagrangian's inverse penalty, about the size of the last step. Once the port has left the
  edge, WIDTH grows and then becomes zero. If its curvature vanished at once, neighbouring ports would leave and rejoin
  their edges in a cycle.
- SIDE_STEP is the last change of SIDE at a jump, before clipping; zero if there was none since the last recentring.
  Each reversal halves it, so SIDE bisects until the port rests within ``_JUMP_WIDTH_PU`` of the edge.
"""

from functools import lru_cache
from typing import Any

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import Loads
from tdopf.solver.feeder.kernels.layout import (
    MULTIPLIER,
    VOLTAGE,
    RecordArray,
    compute_dot,
    get_shed_index,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.ports import add_port_current, get_port_value, read_port
from tdopf.solver.linalg.compilation import (
    compile_inline,
    compile_kernel,
    compile_subroutine,
    keep_loop_rolled,
    prevent_inlining,
)
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import (
    get_complex,
    mark_nonnegative,
    multiply_parts,
    prefetch_element,
    scale_complex,
    set_complex,
)

PREVIOUS, PRESENT = range(2)  # The states before and after the last step; assembly can then be repeated.
BLEND, SIDE, WIDTH, SIDE_STEP = range(4)
_STATE_COUNT = 4
BELOW_VLOW, BELOW_VMIN, IN_BAND, ABOVE_VMAX = range(4)
# A shape has one row per region, with (a, b, c, exponent) of a u^2 + b u + c u^exponent, each for P and for Q.
# Its last row holds vlow, vmin, vmax and the ZIPV cut-off voltage.
EDGES, CUT_OFF = 4, 3
_ROW_COUNT, _ROW_LENGTH = 5, 8
_CUT_OFF_STEEPNESS = 500.0
_SIDE_HYSTERESIS_PU = 5e-7
_JUMP_WIDTH_PU = 9e-5  # Within this distance of a jump, a run admits any power between the two sides.
_FIRST_SIDE_STEP, _SMALLEST_SIDE_STEP, _SIDE_STEP_GROWTH = 4.0, 1e-3, 1.3
_PREFETCH_DISTANCE = 12


@lru_cache(maxsize=4096)
def _build_shape(model: int, vlow: float, vmin: float, vmax: float, *parameters: float) -> FloatArray:
    impedance, current, power = np.eye(3, 4)
    exponential = [{0.0: power, 1.0: current, 2.0: impedance}.get(value, (0, 0, 1, value)) for value in parameters[:2]]
    formulas: dict[int, list[Any]] = {
        3: [power, impedance],
        4: exponential,
        5: [current, current],
        7: [power, impedance],
        8: [np.append(parameters[:3], 0), np.append(parameters[3:6], 0)],
    }
    shape = np.tile(impedance, (5, 2, 1))
    shape[EDGES] = np.reshape([vlow, vmin, vmax, parameters[6] * (model == 8), 0, 0, 0, 0], (4, 2)).T
    if model == 2:
        return shape.mT.reshape(_ROW_COUNT, _ROW_LENGTH)
    shape[BELOW_VLOW, 1, 0] += parameters[0] * (model in (6, 7))
    shape[IN_BAND] = formulas.get(model, [power, power])
    a, b, c, _ = shape[IN_BAND].T
    nominal, at_vmin, at_vmax = ((a * u + b) * u + c if model in (5, 8) else np.ones(2) for u in (1, vmin, vmax))
    shape[ABOVE_VMAX, :, 0] = (1 / vmax**2, 1) if model in (6, 7) else at_vmax / vmax**2
    if vmin <= vlow:
        shape[BELOW_VMIN] = shape[IN_BAND]
    elif model in (6, 7):
        shape[BELOW_VMIN, 0, 0] = 1 / vmin**2
    else:
        current_slope = (at_vmin / vmin - nominal * vlow) / (vmin - vlow)
        shape[BELOW_VMIN, :, 0], shape[BELOW_VMIN, :, 1] = current_slope, (nominal - current_slope) * vlow
    return shape.mT.reshape(_ROW_COUNT, _ROW_LENGTH)


def build_load_shapes(loads: Loads) -> tuple[FloatArray, IndexArray]:
    """Return the distinct shapes of ``loads`` and each load's index among them."""
    rows = np.column_stack([loads.model, loads.vlow_pu, loads.vmin_pu, loads.vmax_pu, loads.parameters])
    keys = np.ascontiguousarray(rows).view(f"V{rows.shape[1] * rows.itemsize}").ravel()
    _, first, index = np.unique(keys, return_index=True, return_inverse=True)
    shapes = [_build_shape(int(model), *values) for model, *values in rows[first].tolist()]
    return np.array(shapes).reshape(-1, _ROW_COUNT, _ROW_LENGTH), index.astype(np.int32)


def create_edge_states(port_count: int) -> FloatArray:
    states = np.full((2, port_count, _STATE_COUNT), float(IN_BAND))
    states[:, :, WIDTH:] = 0.0
    return states


@compile_inline
def _evaluate_power(
    shapes: FloatArray, shape: int, region: int, nominal: complex, u: float
) -> tuple[complex, complex, complex]:
    """Return the conjugate power and its two derivatives by ``u``, by the formula of ``region``."""
    start, cut_off = (shape * _ROW_COUNT + region) * _ROW_LENGTH, get_edge(shapes, shape, CUT_OFF)
    a, b, c = get_complex(shapes, start), get_complex(shapes, start + 2), get_complex(shapes, start + 4)
    exponent = get_complex(shapes, start + 6)
    value, slope, curvature = scale_complex(u, scale_complex(u, a) + b), scale_complex(2 * u, a) + b, a + a
    if exponent.real or exponent.imag:
        logarithm = np.log(u)
        c = multiply_parts(c, complex(np.exp(exponent.real * logarithm), np.exp(exponent.imag * logarithm)))
        by_u = scale_complex(1 / u, multiply_parts(c, exponent))
        slope, curvature = slope + by_u, curvature + scale_complex(1 / u, multiply_parts(by_u, exponent - (1 + 1j)))
    value += c
    if _CUT_OFF_STEEPNESS * (u - cut_off) < 20 and cut_off > 0 and region != BELOW_VLOW:
        gate = (1 + np.tanh(_CUT_OFF_STEEPNESS * (u - cut_off))) / 2
        gate_slope = 2 * _CUT_OFF_STEEPNESS * gate * (1 - gate)
        curvature = curvature * gate + 2 * gate_slope * (slope + value * _CUT_OFF_STEEPNESS * (1 - 2 * gate))
        value, slope = value * gate, slope * gate + value * gate_slope
    return multiply_parts(nominal, value), multiply_parts(nominal, slope), multiply_parts(nominal, curvature)


@compile_inline
def get_edge(shapes: FloatArray, shape: int, column: int) -> float:
    return shapes.flat[(shape * _ROW_COUNT + EDGES) * _ROW_LENGTH + column]


@compile_subroutine
def compute_discontinuity(
    shapes: FloatArray, shape: int, below: int, nominal: complex, edge: float
) -> tuple[complex, complex]:
    """Return the changes of the conjugate power and of its slope from the region ``below`` to the next."""
    lower, upper = (
        _evaluate_power(shapes, shape, below, nominal, edge),
        _evaluate_power(shapes, shape, below + 1, nominal, edge),
    )
    jump = upper[0] - lower[0]
    return jump if abs(jump) > 1e-9 * abs(nominal) else 0j, upper[1] - lower[1]


@compile_inline
def _choose_side_step(previous: float, distance: float) -> float:
    if not previous:
        return np.copysign(_FIRST_SIDE_STEP, distance)
    size = abs(previous) * (_SIDE_STEP_GROWTH if previous * distance > 0 else 0.5)
    return np.copysign(max(size, _SMALLEST_SIDE_STEP), distance)


@compile_subroutine
def _evaluate_near_edge(
    arrays: PackedArrays, index: int, u: float, step_size: float, lifts_jumps: bool
) -> tuple[complex, complex, complex, float, float]:
    """Write the state of a port that may be near or beyond an edge.

    Return what ``_evaluate_power`` does, then the port's share of the results of ``evaluate_loads``.
    """
    prevent_inlining()
    network, problem, iterate, _, _ = unpack_arrays(arrays)
    index = mark_nonnegative(index)
    load, shapes, jump_distance, kink_error = problem.loads[index], problem.load_shapes, 0.0, 0.0
    shape, previous, present = load["shape"], iterate.load_edges[PREVIOUS, index], iterate.load_edges[PRESENT, index]
    vlow, vmin, vmax = get_edge(shapes, shape, 0), get_edge(shapes, shape, 1), get_edge(shapes, shape, 2)
    below, distance = (BELOW_VMIN, u - vmin) if 2 * u < vmin + vmax else (IN_BAND, u - vmax)
    side, side_step, target = previous[SIDE], previous[SIDE_STEP], float(below + (distance > 0))
    if u <= vlow or not below <= side <= below + 1 or abs(distance) >= problem.options[0].edge_range_pu:
        side = target if u > vlow else float(BELOW_VLOW)
    elif side != target and abs(distance) > _SIDE_HYSTERESIS_PU:
        if compute_discontinuity(shapes, shape, below, load.conjugate_power, u - distance)[0] == 0:
            side = target
        elif abs(distance) > _JUMP_WIDTH_PU or not 0 < abs(side_step) <= 1:
            side_step = _choose_side_step(side_step, distance)
            side = min(max(side + side_step, below), below + 1)
            jump_distance = abs(distance) if side != target else 0.0
    power, slope, curvature = _evaluate_power(shapes, shape, int(side), load.conjugate_power, u)
    share = side - int(side)
    if share > 0:
        upper = _evaluate_power(shapes, shape, below + 1, load.conjugate_power, u)
        power, slope = power + scale_complex(share, upper[0] - power), slope + scale_complex(share, upper[1] - slope)
    is_near_vlow = vlow < vmin and abs(u - vlow) < problem.options[0].edge_range_pu <= abs(distance)
    if is_near_vlow:
        below, distance, lifts_jumps = BELOW_VLOW, u - vlow, False
    # No hysteresis here: a port that a voltage limit holds just beyond an edge would be blended again and again.
    blend, width = float(below + (distance > 0)), 0.0
    if abs(distance) < problem.options[0].edge_range_pu and (u > vlow or is_near_vlow):
        fraction = previous[BLEND] - below + distance / (previous[WIDTH] or step_size)
        is_lifted = lifts_jumps and side == below and not 0 < abs(side_step) <= 1
        fading_width = problem.options[0].proximal_decay * max(previous[WIDTH], abs(distance))
        is_fading = previous[WIDTH] > 0 and fading_width < problem.options[0].edge_width_range_pu[1]
        if 0 < fraction < 1 or is_lifted or is_fading:
            jump, kink = compute_discontinuity(shapes, shape, below, load.conjugate_power, u - distance)
            port = read_port(network.load_ports, index)
            voltage = get_port_value(iterate.point, VOLTAGE, port)
            multiplier = get_port_value(iterate.point, MULTIPLIER, port)
            is_convex = compute_dot(multiplier, kink * voltage) > 0  # In the Lagrangian; else no minimum lies on it.
            if is_lifted and jump.real < jump.imag:
                power += jump
            elif 0 < fraction < 1 and is_convex:
                blend, width = below + fraction, max(step_size, 2 * abs(distance))
                weight = blend + distance / width - side
                slope += scale_complex(weight, kink)
                curvature += scale_complex(1 / width, kink)
                kink_error = abs(compute_dot(multiplier, kink * voltage) * distance)
            elif is_fading and is_convex:
                width = fading_width
                curvature += scale_complex(1 / width, kink)
    present[BLEND], present[SIDE], present[WIDTH], present[SIDE_STEP] = blend, side, width, side_step
    return power, slope, curvature, jump_distance, kink_error


@compile_subroutine
def evaluate_loads(arrays: PackedArrays, step_size: float, lifts_jumps: bool) -> tuple[float, float]:
    """Write ``Workspace.admittances`` and update ``Iterate.load_edges``.

    Return the largest distance from a jump of a port whose side is not yet admissible, and the cost that blended
    ports could change by moving onto their edges.

    Where power jumps down at an edge, the power flow can have a solution on each side. ``lifts_jumps`` evaluates the
    ports just below such an edge as if they were above it, which leads to the solution with the highest voltages.
    """
    network, problem, iterate, _, work = unpack_arrays(arrays)
    ports, loads, shapes = network.load_ports, problem.loads, problem.load_shapes
    point, admittances, edge_range = iterate.point, work.admittances, problem.options[0].edge_range_pu
    present, jump_distance, kink_error = iterate.load_edges[PRESENT].flat, 0.0, 0.0
    for index in range(len(ports)):
        ahead, at_edges = mark_nonnegative(min(index + _PREFETCH_DISTANCE, len(ports) - 1)), _STATE_COUNT * index
        prefetch_element(loads, index + 4 * _PREFETCH_DISTANCE)
        for offset in (
            IN_BAND * _ROW_LENGTH,
            (IN_BAND + 1) * _ROW_LENGTH,
            EDGES * _ROW_LENGTH,
            EDGES * _ROW_LENGTH + 3,
        ):
            prefetch_element(shapes, loads[ahead]["shape"] * _ROW_COUNT * _ROW_LENGTH + offset)
        prefetch_element(admittances, 6 * (index + 4 * _PREFETCH_DISTANCE))
        prefetch_element(point, VOLTAGE * point.shape[1] + ports[ahead].slot)
        port, load = read_port(ports, index), loads[index]
        voltage = get_port_value(point, VOLTAGE, port)
        squared = compute_dot(voltage, voltage) + 1e-30
        u = np.sqrt(squared) * load.inverse_rated_voltage
        shape = load["shape"]
        vlow, vmin, vmax = get_edge(shapes, shape, 0), get_edge(shapes, shape, 1), get_edge(shapes, shape, 2)
        if max(vlow, vmin + edge_range) < u < vmax - edge_range:
            power, slope, curvature = _evaluate_power(shapes, shape, IN_BAND, load.conjugate_power, u)
            present[at_edges + BLEND], present[at_edges + SIDE], present[at_edges + WIDTH] = IN_BAND, IN_BAND, 0.0
        else:
            power, slope, curvature, distance, error = _evaluate_near_edge(arrays, index, u, step_size, lifts_jumps)
            jump_distance, kink_error = max(jump_distance, distance), kink_error + error
        inverse = 1 / squared
        slope, curvature = scale_complex(u, slope), scale_complex(u * u, curvature)
        admittance = (
            scale_complex(inverse, power),
            scale_complex(inverse**2, slope - scale_complex(2.0, power)),
            scale_complex(inverse**3, curvature - scale_complex(5.0, slope) + scale_complex(8.0, power)),
        )
        for order in range(3):
            set_complex(admittances, 6 * index + 2 * order, admittance[order])
    return jump_distance, kink_error * (1 - iterate.control[get_shed_index(arrays)])


@compile_subroutine
def assemble_loads(arrays: PackedArrays, start: int, end: int) -> None:
    """Add the derivatives of a chunk's loads."""
    network, _, iterate, _, work = unpack_arrays(arrays)
    ports, order, point, values, blocks = (
        network.load_ports,
        network.load_order,
        iterate.point,
        work.admittances,
        work.blocks,
    )
    fraction, loads = iterate.control[get_shed_index(arrays)], unpack_arrays(arrays)[1].loads
    for position in range(end - 1, start - 1, -1):
        keep_loop_rolled()
        ahead = order.flat[max(position - 2 * _PREFETCH_DISTANCE, 0)]
        prefetch_element(ports, ahead)
        prefetch_element(values, 6 * ahead)
        prefetch_element(values, 6 * ahead + 5)
        port, first = read_port(ports, order.flat[position]), 6 * order.flat[position]
        voltage, multiplier = get_port_value(point, VOLTAGE, port), get_port_value(point, MULTIPLIER, port)
        served = 1 - fraction if fraction and loads[order.flat[position]].conjugate_power.real > 0 else 1.0
        admittance = (
            scale_complex(served, get_complex(values, first)),
            scale_complex(served, get_complex(values, first + 2)),
            scale_complex(served, get_complex(values, first + 4)),
        )
        add_port_current(blocks, port, voltage, multiplier, admittance)


@compile_kernel
def compute_edge_price_gaps(
    ports: RecordArray, loads: RecordArray, shapes: FloatArray, point: FloatArray, max_distance: float
) -> tuple[FloatArray, ComplexArray]:
    """Return, for each port on an edge, the change across it of the Lagrangian's slope by log voltage, and its voltage.

    The change is infinite where the power jumps.
    """
    gaps, voltages, count = np.empty(len(ports)), np.empty(len(ports), np.complex128), 0
    for index in range(len(ports)):
        port, load = read_port(ports, index), loads[index]
        voltage = get_port_value(point, VOLTAGE, port)
        squared = compute_dot(voltage, voltage)
        u = np.sqrt(squared) * load.inverse_rated_voltage
        for below in (BELOW_VMIN, IN_BAND):
            edge = get_edge(shapes, load["shape"], below)
            if abs(u - edge) < max_distance and squared > 0:
                jump, kink = compute_discontinuity(shapes, load["shape"], below, load.conjugate_power, edge)
                slope = compute_dot(get_port_value(point, MULTIPLIER, port), kink * voltage) * u / squared
                gaps[count], voltages[count] = abs(slope) if jump == 0 else np.inf, voltage
                count += 1
                break
    return gaps[:count], voltages[:count]
