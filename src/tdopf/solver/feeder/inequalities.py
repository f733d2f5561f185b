"""Values and Newton terms of the inequalities ``c + softness * dual = slack``, ``slack * dual = barrier``.

Two parameters apply to voltage and current limits only. Softness replaces a limit by a quadratic penalty on its
violation. Damping adds ``damping[0] * dual + damping[1]`` to the slack in the matrix but not in the residual: it caps
the curvature that an active limit adds, and leaves the solution unchanged.
"""

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.solver.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.feeder.layout import (
    BLOCK_P,
    BY_BARRIER,
    CHANGE,
    CURRENT,
    CURVATURE,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    NEWTON,
    RESIDUAL,
    SLACK_STEP,
    VALUE,
    VOLTAGE,
    VOLTAGE_ROWS,
    Iterate,
    Network,
    Problem,
    Record,
    RecordArray,
    Workspace,
    compute_dot,
)
from tdopf.solver.feeder.ports import add_port_matrix, add_port_value, get_port_value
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
        slot = cluster.slot + 2 * conductor
        total += multiply_complex(get_complex(point, slot), get_complex(matrices, start + conductor))
        current = get_complex(point, CURRENT * point.shape[1] + slot)
        total += multiply_complex(current, get_complex(matrices, start + count + conductor))
    return total


@compile_subroutine
def evaluate_inequalities(
    network: Network, problem: Problem, iterate: Iterate, point_step: FloatArray | None, work: Workspace
) -> None:
    """Write each inequality's VALUE to ``work.terms``. An absent one is 1.

    Also write its first-order CHANGE along ``point_step`` and ``work.control_step``, unless ``point_step`` is None.
    """
    clusters, matrices, ports = network.clusters, network.limit_matrices, network.voltage_ports
    controls, scales, control_step, terms = problem.controls, problem.voltage_scale, work.control_step, work.terms
    point, control_values, monitored = iterate.point, iterate.control, iterate.monitored
    prefetch_range(point, VOLTAGE * point.shape[1], point.shape[1])
    for index in monitored:
        cluster = clusters[index]
        for offset in range(0, 2 * cluster.conductor_count * cluster.limit_count, _COMPLEX_PER_CACHE_LINE):
            prefetch_element(matrices, cluster.limit_matrix + offset)
    value, change = terms[VALUE].flat, terms[CHANGE].flat
    for index in range(len(controls)):
        control, first = controls[index], INEQUALITIES_PER_CONTROL * index
        for side in range(2):
            bound, factor = control.upper if side else control.lower, (1 - 2 * side) / control.scale
            is_present = control.lower < control.upper and np.isfinite(bound)
            value[first + side] = factor * (control_values[index] - bound) if is_present else 1.0
            change[first + side] = factor * control_step[index] if is_present else 0.0
        value[first + 2], change[first + 2] = 1.0, 0.0
        if control.inverse_rating_squared:
            power = get_complex(control_values, index)
            value[first + 2] = (1 - compute_dot(power, power) * control.inverse_rating_squared) / 2
            change[first + 2] = -compute_dot(power, get_complex(control_step, index)) * control.inverse_rating_squared
    position = INEQUALITIES_PER_CONTROL * len(controls)
    # The real parts belong to the lower limit, and the imaginary parts to the upper limit.
    bounds = complex(-(problem.voltage_min**2) / 2, problem.voltage_max**2 / 2)
    for index in range(len(ports)):
        voltage = get_port_value(point, VOLTAGE, ports[index])
        squared = scales[index] * compute_dot(voltage, voltage)
        if point_step is not None:
            rise = scales[index] * compute_dot(voltage, get_port_value(point_step, VOLTAGE, ports[index]))
            set_complex(terms, CHANGE * terms.shape[1] + position, scale_complex(rise, 1 - 1j))
        set_complex(terms, VALUE * terms.shape[1] + position, scale_complex(squared, 0.5 - 0.5j) + bounds)
        position += 2
    scale = CURRENT_LIMIT_SCALE / problem.ampacity_scale**2
    for index in monitored:
        for limit in range(clusters[index].limit_count):
            current = compute_limited_current(clusters[index], limit, matrices, point)
            value[position] = (CURRENT_LIMIT_SCALE - scale * compute_dot(current, current)) / 2
            if point_step is not None:
                step = compute_limited_current(clusters[index], limit, matrices, point_step)
                change[position] = -scale * compute_dot(current, step)
            position += 1


@compile_in_place
def mark_loaded_clusters(
    clusters: RecordArray, point: FloatArray, is_monitored: BoolArray, loading: float, range_fraction: float
) -> int:
    """Set ``is_monitored`` where a current may exceed ``loading`` times its rating; return the count of new ones."""
    count = 0
    for index in range(len(clusters)):
        cluster, largest = clusters[index], 0.0
        for conductor in range(cluster.conductor_count):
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
    controls: RecordArray,
    limit_weight: float,
    slack: FloatArray,
    dual: FloatArray,
    barrier: float,
    softness: float,
    terms: FloatArray,
    damping: tuple[float, float],
) -> tuple[float, float, float]:
    """Eliminate the slack and dual steps.

    Return the largest violation, the duality gap, and the inequalities' terms of the Lagrangian.
    """
    hard_count = INEQUALITIES_PER_CONTROL * len(controls)
    value, newton, by_barrier = terms[VALUE], terms[NEWTON], terms[BY_BARRIER]
    multiplier, curvature = terms[RESIDUAL], terms[CURVATURE]
    for index in range(len(controls)):
        control, first = controls[index], INEQUALITIES_PER_CONTROL * index
        is_free = control.lower < control.upper
        multiplier[first] = control.weight * (is_free and np.isfinite(control.lower))
        multiplier[first + 1] = control.weight * (is_free and np.isfinite(control.upper))
        multiplier[first + 2] = control.weight * (control.inverse_rating_squared > 0)
    multiplier[hard_count : len(slack)] = limit_weight
    logarithms = limit_weight * _sum_logarithms(slack[hard_count:])
    for index in range(hard_count):
        if multiplier[index]:
            logarithms += multiplier[index] * np.log(slack[index])
    violation, gap, lagrangian = 0.0, 0.0, -barrier * logarithms
    for index in range(len(slack)):
        s, z, weight = slack[index], dual[index], multiplier[index]
        relaxation = softness * z if index >= hard_count else 0.0
        inverse = weight / (s + relaxation + (damping[0] * z + damping[1] if index >= hard_count else 0.0))
        newton[index], by_barrier[index] = (z * (value[index] + relaxation) - barrier) * inverse, -inverse
        multiplier[index], curvature[index] = -weight * z, z * inverse
        excess = -value[index] * (1.0 if index >= hard_count else CURRENT_LIMIT_SCALE)
        violation = select_larger(violation, excess)
        gap = accumulate_sum(gap, weight * z * abs(value[index] + relaxation))
        lagrangian = accumulate_sum(lagrangian, -weight * z * (value[index] + relaxation / 2 - s))
    return violation, gap, lagrangian


@compile_subroutine
def assemble_voltage_limits(
    ports: RecordArray,
    scales: FloatArray,
    first: int,
    point: FloatArray,
    terms: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
) -> None:
    """Add the voltage limits, whose inequalities start at ``first``."""
    for index in range(len(ports)):
        port, lower, upper = ports[index], first + 2 * index, first + 2 * index + 1
        gradient = scale_complex(scales[index], get_port_value(point, VOLTAGE, port))
        for row in range(RESIDUAL + 1):
            add_port_value(
                vectors, VOLTAGE_ROWS + row, port, scale_complex(terms[row, lower] - terms[row, upper], gradient)
            )
        isotropic = scales[index] * (terms[RESIDUAL, lower] - terms[RESIDUAL, upper])
        radial = scale_complex(terms[CURVATURE, lower] + terms[CURVATURE, upper], gradient)
        first_row = scale_complex(radial.real, gradient) + isotropic
        add_port_matrix(
            blocks, BLOCK_P, port, first_row, scale_complex(radial.imag, gradient) + complex(0.0, isotropic)
        )


@compile_subroutine
def recover_inequalities(
    slack: FloatArray,
    dual: FloatArray,
    hard_count: int,
    barrier: float,
    softness: float,
    damping: tuple[float, float],
    overshoot: float,
    terms: FloatArray,
) -> tuple[float, float]:
    """Write SLACK_STEP and DUAL_STEP toward ``barrier``.

    Return the largest step length, and the largest relative decrease of a slack or a dual. With ``overshoot`` 1 a
    step may cross a limit by the present distance from it plus a margin; with 0 it stops just short of the limit.
    """
    value, change, slack_step, dual_step = terms[VALUE], terms[CHANGE], terms[SLACK_STEP], terms[DUAL_STEP]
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
