"""The fraction of a feeder's load that is shed; see journal/decisions/feeder-load-shedding.md.

It is the control between the DERs' and the devices'. It couples every load, so the tree's factorization treats it as a
parameter: a first pair of sweeps gives its sensitivity column, in the lane BY_BARRIER, and the second the ordinary
columns. Eliminating the fraction then updates those by rank one. It is fixed at 0 until it is worth its price, so an
ordinary feeder has one pair of sweeps.
"""

from typing import Any

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.context import SheddingStatus, get_context, get_response, get_scalars
from tdopf.solver.feeder.kernels.controls import get_bound_gradient, get_control_curvature
from tdopf.solver.feeder.kernels.excesses import UPPER_VOLTAGE
from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_P,
    BY_BARRIER,
    COLUMN_COUNT,
    INEQUALITIES_PER_CONTROL,
    MULTIPLIER,
    NEWTON,
    RESIDUAL,
    VOLTAGE,
    compute_dot,
    get_shed_index,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.ports import Port, add_port_rows, get_port_value, read_port
from tdopf.solver.linalg.compilation import (
    compile_in_place,
    compile_inline,
    compile_subroutine,
    keep_loop_rolled,
    prevent_inlining,
)
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import get_complex, mark_nonnegative
from tdopf.solver.linalg.static_blocks import VECTOR_LENGTH

_LARGEST_LIMIT_GAIN = 0.5  # By how much the value of a limit can rise per unit of the fraction.
LARGEST_DRAW_GAIN = 1.5  # The same for the draw, over its present value.
_FIRST_SLACK = 1e-2
_SMALLEST_FRACTION = 1e-6  # Omitting it changes no voltage by the release check's tolerance.
_IDLE_FRACTION, _IDLE_PRICE_FRACTION = 1e-3, 0.995  # Below both, the fraction is at its lower bound.


@compile_inline
def is_shedding_permitted(arrays: PackedArrays) -> bool:
    return bool(unpack_arrays(arrays)[1].controls[get_shed_index(arrays)].upper > 0)


@compile_in_place
def get_shed_fraction(arrays: PackedArrays) -> float:
    """Return the fraction, without the distance from 0 or 1 that the barrier leaves."""
    fraction = unpack_arrays(arrays)[2].control[get_shed_index(arrays)]
    return float(round(fraction) if min(fraction, 1 - fraction) < _SMALLEST_FRACTION else fraction)


@compile_inline
def is_partly_shed(arrays: PackedArrays) -> bool:
    return bool(_IDLE_FRACTION < unpack_arrays(arrays)[2].control[get_shed_index(arrays)] < 1 - _IDLE_FRACTION)


@compile_inline
def apply_shedding_status(arrays: PackedArrays) -> None:
    """Set the fraction's upper bound. Without a price it is that of the problem: 1 in a diagnosis that may shed."""
    control = unpack_arrays(arrays)[1].controls[get_shed_index(arrays)]
    if control.linear_cost:
        control.upper = get_scalars(arrays).shedding_status % 2


@compile_inline
def _differentiate_port(arrays: PackedArrays, index: int) -> tuple[Port, complex, complex]:
    """Return a load port, and the derivatives of the residuals in its rows of P and of A by the fraction."""
    network, problem, iterate, _, work = unpack_arrays(arrays)
    port = read_port(network.load_ports, index)
    if problem.loads[index].conjugate_power.real <= 0:  # Only consumers are shed.
        return port, 0j, 0j
    voltage, multiplier = get_port_value(iterate.point, VOLTAGE, port), get_port_value(iterate.point, MULTIPLIER, port)
    admittance, slope = get_complex(work.admittances, 6 * index), get_complex(work.admittances, 6 * index + 2)
    by_voltage = admittance.conjugate() * multiplier + compute_dot(slope.conjugate() * multiplier, voltage) * voltage
    return port, -by_voltage, -voltage * admittance


@compile_subroutine
def _compute_shedding_value(arrays: PackedArrays) -> float:
    """Return what a unit of the fraction saves at the iterate's multipliers, after ``evaluate_loads``."""
    prevent_inlining()
    network, _, iterate, _, _ = unpack_arrays(arrays)
    total = 0.0
    for index in range(len(network.load_ports)):
        port, _, by_multiplier = _differentiate_port(arrays, index)
        total -= compute_dot(get_port_value(iterate.point, MULTIPLIER, port), by_multiplier)
    return total


@compile_subroutine
def _bound_external_value(arrays: PackedArrays, draw_gain: float) -> float:
    """Return an upper bound of the part of that value which is due to the bus's prices and to hard limits."""
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    groups, scalars, (_, p, q) = get_context(arrays).groups, get_scalars(arrays), get_response(arrays)
    dual_sum, first = 0.0, len(iterate.dual) - len(iterate.emergency_rows)
    if len(groups):
        for index, row in enumerate(iterate.emergency_rows):
            is_upper_voltage = groups[UPPER_VOLTAGE].start <= row < groups[UPPER_VOLTAGE].end
            dual_sum += 0.0 if is_upper_voltage else iterate.dual[first + index]
    else:
        for dual in iterate.dual[INEQUALITIES_PER_CONTROL * len(problem.controls) :]:
            dual_sum += dual
    load = max(problem.controls[get_shed_index(arrays)].weight, p[-1])
    draw_value = max(scalars.marginal_p, 0.0) * load + abs(scalars.marginal_q) * max(load, abs(q[-1]))
    return draw_gain * draw_value + _LARGEST_LIMIT_GAIN * problem.limit_weight * dual_sum


@compile_subroutine
def revise_shedding_status(arrays: PackedArrays) -> None:
    """Free the fraction once it is worth its price. Late in a run, correct one that is idle or that an excess pays for.

    A priced excess alone is no reason to shed load, so the bus's prices or a hard limit must be able to pay for it.
    """
    prevent_inlining()
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    index, scalars, options = get_shed_index(arrays), get_scalars(arrays), problem.options[0]
    price, row = problem.controls[index].linear_cost, INEQUALITIES_PER_CONTROL * index
    status = scalars.shedding_status
    is_withdrawable = status in (float(SheddingStatus.PERMITTED.value), float(SheddingStatus.DISCOUNTED.value))
    if not is_shedding_permitted(arrays):
        if scalars.barrier > options.shedding_barrier:
            return
        if not (_bound_external_value(arrays, LARGEST_DRAW_GAIN) > price and _compute_shedding_value(arrays) > price):
            return
    elif scalars.barrier > options.rounding_barrier:
        return
    elif iterate.control[index] > _IDLE_FRACTION:
        if (
            status < SheddingStatus.DISCOUNTED.value
            and _bound_external_value(arrays, options.justified_draw_gain) < price
        ):
            scalars.shedding_status = SheddingStatus.DISCOUNTED.value
        return
    elif not is_withdrawable or _compute_shedding_value(arrays) > _IDLE_PRICE_FRACTION * price:
        return
    iterate.control[index], iterate.slack[row], iterate.slack[row + 1] = 0.0, _FIRST_SLACK, 1.0
    iterate.dual[row], iterate.dual[row + 1] = scalars.barrier / _FIRST_SLACK, scalars.barrier
    scalars.shedding_status += 1
    apply_shedding_status(arrays)


@compile_subroutine
def assemble_shedding(arrays: PackedArrays, start: int, end: int) -> None:
    """Add the derivatives of a chunk's residuals by the fraction to the right-hand side BY_BARRIER."""
    prevent_inlining()
    network, _, _, _, work = unpack_arrays(arrays)
    for index in network.load_order[start:end]:
        port, by_voltage, by_multiplier = _differentiate_port(arrays, index + 0)
        for matrix, value in ((BLOCK_P + 0, by_voltage), (BLOCK_A + 0, by_multiplier)):
            add_port_rows(work.blocks, matrix, port, port.size, complex(0.0, value.real), complex(0.0, value.imag))


@compile_subroutine
def recover_shedding(arrays: PackedArrays, start: int, end: int) -> None:
    """Add a chunk's share of the change of the fraction's gradient along each column to the fraction's own columns."""
    prevent_inlining()
    network, _, _, linearization, work = unpack_arrays(arrays)
    totals, blocks = linearization.controls[get_shed_index(arrays)], work.blocks
    for index in network.load_order[start:end]:
        port, by_voltage, by_multiplier = _differentiate_port(arrays, index + 0)
        for side, value in enumerate((by_voltage, by_multiplier)):
            for node in range(2 if port.distance else 1):
                keep_loop_rolled()
                at_real = port.block + (side * port.size + port.row + node * port.distance) * VECTOR_LENGTH
                for column in range(COLUMN_COUNT):
                    step = complex(blocks[at_real + column], blocks[at_real + VECTOR_LENGTH + column])
                    totals[column] += (1 - 2 * node) * compute_dot(value, step)


@compile_subroutine
def _save_column(columns: Any, saved: FloatArray, offset: int) -> int:
    """Return the offset after the column."""
    for row in range(len(columns)):
        saved[offset + row] = columns[row, BY_BARRIER]
    return offset + len(columns)


@compile_subroutine
def _add_saved_column(columns: Any, saved: FloatArray, offset: int, weights: FloatArray) -> int:
    """Return the offset after the column."""
    for row in range(len(columns)):
        for column in range(COLUMN_COUNT):
            columns[row, column] += weights[column] * saved[offset + row]
    return offset + len(columns)


@compile_subroutine
def save_shedding_column(arrays: PackedArrays) -> None:
    """Keep the result of the first pair of sweeps. The fraction's own entry is its curvature."""
    prevent_inlining()
    _, _, _, linearization, work = unpack_arrays(arrays)
    saved, offset = work.shedding_column, mark_nonnegative(0)
    for matrix in (linearization.controls, work.response):
        offset = _save_column(matrix, saved, offset)
    for columns in (linearization.limits, linearization.currents, linearization.multipliers):
        offset = _save_column(columns, saved, offset)


@compile_subroutine
def eliminate_shedding(arrays: PackedArrays, regularization: float) -> float:
    """Let the fraction respond in every column, after the second pair of sweeps. Return its stationarity residual."""
    prevent_inlining()
    _, problem, _, linearization, work = unpack_arrays(arrays)
    index, controls, terms, saved = get_shed_index(arrays), problem.controls, work.terms, work.shedding_column
    residual = controls[index].linear_cost - _compute_shedding_value(arrays)
    residual += get_bound_gradient(controls, terms, RESIDUAL + 0, index)
    pivot = get_control_curvature(controls, terms, index, regularization) + max(saved[index], 0.0)
    weights, saved[index] = linearization.controls[index], 0.0
    weights[NEWTON] += residual + get_bound_gradient(controls, terms, NEWTON + 0, index)
    weights[BY_BARRIER] += get_bound_gradient(controls, terms, BY_BARRIER + 0, index)
    for column in range(COLUMN_COUNT):
        weights[column] /= -pivot
    offset = mark_nonnegative(0)
    for matrix in (linearization.controls, work.response):
        offset = _add_saved_column(matrix, saved, offset, weights)
    for columns in (linearization.limits, linearization.currents, linearization.multipliers):
        offset = _add_saved_column(columns, saved, offset, weights)
    return abs(residual)
