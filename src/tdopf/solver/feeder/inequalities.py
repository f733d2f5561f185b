"""Values and Newton terms of the inequalities ``c + softness * dual = slack``, ``slack * dual = barrier``.

Two parameters apply to voltage and current limits only. Softness replaces a limit by a quadratic penalty on its
violation. Damping adds ``damping[0] * dual + damping[1]`` to the slack in the matrix but not in the residual: it caps
the curvature that an active limit adds, and leaves the solution unchanged.
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.feeder.layout import (
    BLOCK_P,
    BY_BARRIER,
    CHANGE,
    COLUMN_COUNT,
    CURRENT,
    CURVATURE,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    NEWTON,
    RESIDUAL,
    SLACK_STEP,
    TERM_COUNT,
    VOLTAGE,
    Record,
    compute_dot,
    unpack_arrays,
)
from tdopf.solver.feeder.packing import PackedArrays
from tdopf.solver.feeder.ports import add_port_matrix, add_port_residual, add_port_rows, get_port_value, read_port
from tdopf.solver.feeder.prefetch import prefetch_range
from tdopf.solver.feeder.primitives import (
    accumulate_product,
    accumulate_sum,
    get_complex,
    multiply_complex,
    prefetch_element,
    scale_complex,
    select_larger,
    set_complex,
    split_exponent,
)
from tdopf.solver.feeder.steps import Weights, combine_columns
from tdopf.solver.static_blocks import ONE, TWO, VECTOR, VECTOR_LENGTH, load_static, store_static

_LOGARITHM_CHUNK_LENGTH = 960  # The product of this many mantissas cannot overflow.
_COMPLEX_PER_CACHE_LINE = 4
# A current's whole range changes its limit's value about as much as it changes a voltage.
CURRENT_LIMIT_SCALE = 0.1
_CONTROL_MARGIN = 0.5  # Of the control's range.
_LIMIT_OVERSHOOT = 0.2  # Of the present distance from the limit.
_LIMIT_MARGIN = 0.03  # In pu, at a barrier of 1.


@compile_inline
def compute_limited_current(cluster: Record, limit: int, matrices: ComplexArray, point: FloatArray) -> complex:
    count, total = cluster.conductor_count, 0j
    start = cluster.limit_matrix + 2 * count * limit
    for conductor in range(count):
        keep_loop_rolled()
        slot = cluster.slot + 2 * conductor
        total += multiply_complex(get_complex(point, slot), get_complex(matrices, start + conductor))
        current = get_complex(point, CURRENT * point.shape[1] + slot)
        total += multiply_complex(current, get_complex(matrices, start + count + conductor))
    return total


@compile_subroutine
def evaluate_inequalities(arrays: PackedArrays) -> None:
    """Write each inequality's value to ``Linearization.values``. An absent one is 1."""
    network, problem, iterate, linearization, _ = unpack_arrays(arrays)
    clusters, matrices, ports = network.clusters, network.limit_matrices, network.voltage_ports
    controls, scales, values = problem.controls, problem.voltage_scale, linearization.values
    point, control_values, monitored = iterate.point, iterate.control, iterate.monitored
    prefetch_range(point, VOLTAGE * point.shape[1], point.shape[1])
    for index in monitored:
        cluster = clusters[index]
        for offset in range(0, 2 * cluster.conductor_count * cluster.limit_count, _COMPLEX_PER_CACHE_LINE):
            prefetch_element(matrices, cluster.limit_matrix + offset)
    value = values.flat
    for index in range(len(controls)):
        control, first = controls[index], INEQUALITIES_PER_CONTROL * index
        for side in range(2):
            bound, factor = control.upper if side else control.lower, (1 - 2 * side) / control.scale
            is_present = control.lower < control.upper and np.isfinite(bound)
            value[first + side] = factor * (control_values[index] - bound) if is_present else 1.0
        value[first + 2] = 1.0
        if control.inverse_rating_squared:
            power = get_complex(control_values, index)
            value[first + 2] = (1 - compute_dot(power, power) * control.inverse_rating_squared) / 2
    position = INEQUALITIES_PER_CONTROL * len(controls)
    # The real parts belong to the lower limit, and the imaginary parts to the upper limit.
    bounds = complex(-(problem.voltage_min**2) / 2, problem.voltage_max**2 / 2)
    for index in range(len(ports)):
        voltage = get_port_value(point, VOLTAGE, read_port(ports, index))
        squared = scales[index] * compute_dot(voltage, voltage)
        set_complex(values, position, scale_complex(squared, 0.5 - 0.5j) + bounds)
        position += 2
    scale = CURRENT_LIMIT_SCALE / problem.ampacity_scale**2
    for index in monitored:
        for limit in range(clusters[index].limit_count):
            current = compute_limited_current(clusters[index], limit, matrices, point)
            value[position] = (CURRENT_LIMIT_SCALE - scale * compute_dot(current, current)) / 2
            position += 1


@compile_subroutine
def combine_control_changes(arrays: PackedArrays, weights: Weights) -> None:
    """Write ``Workspace.control_step``, and the first-order CHANGE of the controls' inequalities along it."""
    _, problem, iterate, linearization, work = unpack_arrays(arrays)
    controls, columns, step, change = (
        problem.controls,
        linearization.controls,
        work.control_step,
        work.steps[CHANGE].flat,
    )
    for index in range(len(controls)):
        keep_loop_rolled()
        step[index] = combine_columns(columns, VECTOR_LENGTH * index, weights)
    for index in range(len(controls)):
        keep_loop_rolled()
        control, first = controls[index], INEQUALITIES_PER_CONTROL * index
        rise = step[index] / control.scale if control.lower < control.upper else 0.0
        change[first] = rise if np.isfinite(control.lower) else 0.0
        change[first + 1] = -rise if np.isfinite(control.upper) else 0.0
        change[first + 2] = 0.0
        if control.inverse_rating_squared:
            radial = compute_dot(get_complex(iterate.control, index), get_complex(step, index))
            change[first + 2] = -radial * control.inverse_rating_squared


@compile_subroutine
def combine_limit_changes(arrays: PackedArrays, weights: Weights) -> None:
    """Write the first-order CHANGE of the voltage and current limits."""
    network, problem, iterate, linearization, work = unpack_arrays(arrays)
    order, columns = network.voltage_order, linearization.limits
    change = work.steps[CHANGE, INEQUALITIES_PER_CONTROL * len(problem.controls) : len(iterate.slack)]
    for position in range(len(order)):
        keep_loop_rolled()
        rise = combine_columns(columns, COLUMN_COUNT * position, weights)
        set_complex(change, 2 * order[position], scale_complex(rise, 1 - 1j))
    for position in range(len(order), len(change) - len(order)):
        keep_loop_rolled()
        change[len(order) + position] = combine_columns(columns, COLUMN_COUNT * position, weights)


@compile_in_place
def mark_loaded_clusters(arrays: PackedArrays, loading: float, range_fraction: float) -> int:
    """Set ``is_monitored`` where a current may exceed ``loading`` times its rating; return the count of new ones."""
    network, _, iterate, _, work = unpack_arrays(arrays)
    clusters, point, is_monitored, count = network.clusters, iterate.point, work.is_monitored, 0
    for index in range(len(clusters)):
        cluster, largest = clusters[index], 0.0
        for conductor in range(cluster.conductor_count):
            keep_loop_rolled()
            current = get_complex(point, CURRENT * point.shape[1] + cluster.slot + 2 * conductor)
            largest = max(largest, compute_dot(current, current))
        margin = max(loading - cluster.loading_offset - range_fraction * cluster.loading_range, 0.0)
        if largest * cluster.loading_gain**2 >= margin**2 and cluster.limit_count > 0 and not is_monitored[index]:
            is_monitored[index] = True
            count += 1
    return count


@compile_inline
def _sum_logarithms(values: FloatArray) -> float:
    """Return the sum of the logarithms of positive ``values``, with one logarithm per chunk."""
    total = 0.0
    for start in range(0, len(values), _LOGARITHM_CHUNK_LENGTH):
        chunk, product, exponent_sum = values[start : start + _LOGARITHM_CHUNK_LENGTH], 1.0, 0
        for index in range(len(chunk)):
            mantissa, exponent = split_exponent(chunk[index])
            product, exponent_sum = accumulate_product(product, mantissa), exponent_sum + exponent
        total += np.log(product) + exponent_sum * np.log(2.0)
    return total


@compile_subroutine
def condense_inequalities(
    arrays: PackedArrays, barrier: float, softness: float, damping: tuple[float, float]
) -> tuple[float, float, float]:
    """Eliminate the slack and dual steps.

    Return the largest violation, the duality gap, and the inequalities' terms of the Lagrangian.
    """
    _, problem, iterate, linearization, work = unpack_arrays(arrays)
    controls, limit_weight, slack, dual = problem.controls, problem.limit_weight, iterate.slack, iterate.dual
    hard_count = INEQUALITIES_PER_CONTROL * len(controls)
    value, terms, weights = linearization.values, work.terms.flat, work.steps[CHANGE]
    for index in range(len(controls)):
        control, first = controls[index], INEQUALITIES_PER_CONTROL * index
        is_free = control.lower < control.upper
        weights[first] = control.weight * (is_free and np.isfinite(control.lower))
        weights[first + 1] = control.weight * (is_free and np.isfinite(control.upper))
        weights[first + 2] = control.weight * (control.inverse_rating_squared > 0)
    weights[hard_count : len(slack)] = limit_weight
    logarithms = limit_weight * _sum_logarithms(slack[hard_count:])
    for index in range(hard_count):
        if weights[index]:
            logarithms += weights[index] * np.log(slack[index])
    violation, gap, lagrangian = 0.0, 0.0, -barrier * logarithms
    for index in range(len(slack)):
        s, z, weight = slack[index], dual[index], weights[index]
        relaxation = softness * z if index >= hard_count else 0.0
        inverse = weight / (s + relaxation + (damping[0] * z + damping[1] if index >= hard_count else 0.0))
        terms[TERM_COUNT * index + NEWTON] = (z * (value[index] + relaxation) - barrier) * inverse
        terms[TERM_COUNT * index + BY_BARRIER] = -inverse
        terms[TERM_COUNT * index + RESIDUAL] = -weight * z
        terms[TERM_COUNT * index + CURVATURE] = z * inverse
        excess = -value[index] * (1.0 if index >= hard_count else CURRENT_LIMIT_SCALE)
        violation = select_larger(violation, excess)
        gap = accumulate_sum(gap, weight * z * abs(value[index] + relaxation))
        lagrangian = accumulate_sum(lagrangian, -weight * z * (value[index] + relaxation / 2 - s))
    return violation, gap, lagrangian


@compile_subroutine
def assemble_voltage_limits(arrays: PackedArrays, start: int, end: int) -> None:
    """Add a chunk's voltage limits."""
    network, problem, iterate, _, work = unpack_arrays(arrays)
    ports, order, scales, point = network.voltage_ports, network.voltage_order, problem.voltage_scale, iterate.point
    terms, blocks = work.terms[INEQUALITIES_PER_CONTROL * len(problem.controls) :], work.blocks
    for position in range(start, end):
        keep_loop_rolled()
        index = order.flat[position]
        port, scale = read_port(ports, index), scales.flat[index]
        lower, upper = 2 * index * TERM_COUNT, (2 * index + 1) * TERM_COUNT
        gradient = scale_complex(scale, get_port_value(point, VOLTAGE, port))
        right_sides = get_complex(terms, lower + NEWTON) - get_complex(terms, upper + NEWTON)
        multiplier = terms.flat[lower + RESIDUAL] - terms.flat[upper + RESIDUAL]
        radial = scale_complex(terms.flat[lower + CURVATURE] + terms.flat[upper + CURVATURE], gradient)
        first_row, second_row = scale_complex(gradient.real, right_sides), scale_complex(gradient.imag, right_sides)
        add_port_rows(blocks, BLOCK_P, port, port.size, first_row, second_row)
        add_port_residual(blocks, BLOCK_P, port, scale_complex(multiplier, gradient))
        first_row = scale_complex(radial.real, gradient) + complex(scale * multiplier, -0.0)
        second_row = scale_complex(radial.imag, gradient) + complex(-0.0, scale * multiplier)
        add_port_matrix(blocks, BLOCK_P, port, first_row, second_row)


@compile_subroutine
def recover_voltage_limits(arrays: PackedArrays, start: int, end: int) -> None:
    """Compute the sensitivity columns of a chunk's lower voltage limits."""
    network, problem, iterate, linearization, work = unpack_arrays(arrays)
    ports, order, scales, point = network.voltage_ports, network.voltage_order, problem.voltage_scale, iterate.point
    blocks, columns = work.blocks, linearization.limits
    for position in range(start, end):
        keep_loop_rolled()
        port, scale = read_port(ports, order.flat[position]), scales.flat[order.flat[position]]
        at_voltage, at_columns = VOLTAGE * point.shape[1] + port.slot, port.block + port.row * VECTOR_LENGTH
        voltage = load_static(point, at_voltage, 0, ONE, TWO)
        steps = load_static(blocks, at_columns, VECTOR_LENGTH, TWO, VECTOR)
        if port.distance:
            voltage = voltage - load_static(point, at_voltage + port.distance, 0, ONE, TWO)
            steps = steps - load_static(blocks, at_columns + port.distance * VECTOR_LENGTH, VECTOR_LENGTH, TWO, VECTOR)
        store_static(columns, COLUMN_COUNT * position, 0, scale * (voltage @ steps))


@compile_subroutine
def recover_inequalities(
    slack: FloatArray,
    dual: FloatArray,
    hard_count: int,
    barrier: float,
    softness: float,
    damping: tuple[float, float],
    overshoot: float,
    value: FloatArray,
    steps: FloatArray,
) -> tuple[float, float]:
    """Write SLACK_STEP and DUAL_STEP toward ``barrier``.

    Return the largest step length, and the largest relative decrease of a slack or a dual. With ``overshoot`` 1 a
    step may cross a limit by the present distance from it plus a margin; with 0 it stops just short of the limit.
    """
    change, slack_step, dual_step = steps[CHANGE], steps[SLACK_STEP], steps[DUAL_STEP]
    for index in range(len(slack)):
        s, z = slack[index], dual[index]
        relaxation = softness if index >= hard_count else 0.0
        compliance = softness + damping[0] + damping[1] / z if index >= hard_count else 0.0
        linearized = value[index] + change[index] + relaxation * z
        dual_step[index] = step = (barrier - z * linearized) / (s + compliance * z)
        slack_step[index] = linearized + compliance * step - s
    inverse_length, decrease = 1.0, 0.0
    for index in range(len(slack)):
        s, z = slack[index], dual[index]
        decrease = select_larger(decrease, -min(slack_step[index] * z, dual_step[index] * s) / (s * z))
        room = (0.99 + overshoot) * min(s, 1.0) + overshoot * _CONTROL_MARGIN
        if index >= hard_count:
            room = (0.99 + overshoot * _LIMIT_OVERSHOOT) * max(s, value[index]) + overshoot * _LIMIT_MARGIN * np.sqrt(
                barrier
            )
            room += softness * (dual[index] + max(dual_step[index], 0.0)) - min(value[index], 0.0)
        inverse_length = select_larger(inverse_length, -change[index] / room)
    return 1 / inverse_length, decrease
