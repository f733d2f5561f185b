"""Condensation of the controls into their clusters, and recovery of their steps."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.balanced_ders import add_balanced_der
from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BY_BARRIER,
    CURVATURE,
    INEQUALITIES_PER_CONTROL,
    INVERSE_PIVOT,
    MULTIPLIER,
    NEWTON,
    P_MULTIPLIER,
    RESIDUAL,
    TERM_COUNT,
    VOLTAGE,
    Record,
    RecordArray,
    Workspace,
    compute_dot,
    compute_stride,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.offer_kinks import get_kink_row
from tdopf.solver.feeder.kernels.ports import SMALLEST_SQUARED_VOLTAGE, add_port_current, get_port_value, read_port
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.prefetch import prefetch_range
from tdopf.solver.linalg.primitives import (
    add_complex,
    clear_range,
    mark_nonnegative,
    prefetch_element,
    scale_complex,
    set_complex,
)
from tdopf.solver.linalg.static_blocks import (
    FOUR,
    ONE,
    TWO,
    VECTOR,
    VECTOR_LENGTH,
    Block,
    load_static,
    resize_static,
    store_static,
)

_PREFETCH_DISTANCE = 3


@compile_inline
def get_bound_gradient(controls: RecordArray, terms: FloatArray, term: int, index: int) -> float:
    lower = TERM_COUNT * INEQUALITIES_PER_CONTROL * index + term
    return (terms.flat[lower] - terms.flat[lower + TERM_COUNT]) / controls[index].scale


@compile_inline
def get_control_curvature(controls: RecordArray, terms: FloatArray, index: int, regularization: float) -> float:
    control, lower = controls[index], TERM_COUNT * INEQUALITIES_PER_CONTROL * index + CURVATURE
    barrier_curvature = terms.flat[lower] + terms.flat[lower + TERM_COUNT] + regularization * control.weight
    return 2 * control.quadratic_cost + barrier_curvature / control.scale**2


@compile_inline
def compute_control_cost(control: Record, value: float) -> float:
    return control.constant_cost + (control.linear_cost + control.quadratic_cost * value) * value


@compile_inline
def _subtract_lanes(array: FloatArray, offset: int, lanes: Block) -> None:
    store_static(array, offset, 0, load_static(array, offset, 0, ONE, FOUR) - lanes)


@compile_inline
def condense_control(work: Workspace, index: int, block: int, size: int, first_row: int) -> None:
    """Eliminate a control from a cluster. Its couplings are zero before ``first_row``."""
    blocks, couplings, pivots, stride = work.blocks, work.couplings, work.pivots, compute_stride(size)
    at_voltage, at_multiplier = 2 * index * couplings.shape[2], (2 * index + 1) * couplings.shape[2]
    inverse, area = pivots[index, INVERSE_PIVOT], size * stride
    set_complex(couplings, at_voltage + size, complex(pivots[index, NEWTON], pivots[index, BY_BARRIER]))
    for column in range(
        first_row & -len(FOUR), size + 2 if inverse else 0, len(FOUR)
    ):  # A fixed control has no effect.
        by_voltage = inverse * load_static(couplings, at_voltage + column, 0, ONE, FOUR)
        by_multiplier = -inverse * load_static(couplings, at_multiplier + column, 0, ONE, FOUR)
        for row in range(first_row, size):
            keep_loop_rolled()
            entry, factor = block + row * stride + column, couplings.flat[at_multiplier + row]
            _subtract_lanes(blocks, entry + BLOCK_P * area, couplings.flat[at_voltage + row] * by_voltage)
            _subtract_lanes(blocks, entry + BLOCK_A * area, factor * by_voltage)
            _subtract_lanes(blocks, entry + BLOCK_D * area, factor * by_multiplier)


@compile_inline
def recover_control(work: Workspace, index: int, block: int, size: int) -> Block:
    """Return the sensitivity columns of a condensed control, as one vector."""
    blocks, couplings = work.blocks, work.couplings
    total = resize_static(load_static(couplings, 2 * index * couplings.shape[2] + size, 0, ONE, TWO), VECTOR)
    for row in range(0, size, 2):
        keep_loop_rolled()
        for side in range(2):
            columns = load_static(blocks, block + (side * size + row) * VECTOR_LENGTH, VECTOR_LENGTH, TWO, VECTOR)
            total = total + load_static(couplings, (2 * index + side) * couplings.shape[2] + row, 0, ONE, TWO) @ columns
    return -work.pivots[index, INVERSE_PIVOT] * total


@compile_inline
def _find_first_row(ports: RecordArray, start: int, end: int) -> int:
    first_row = read_port(ports, start).row
    for port in ports[start:end]:
        keep_loop_rolled()
        first_row = min(first_row, port.row + min(port.distance, 0))
    return first_row


@compile_inline
def _prefetch_der(arrays: PackedArrays, position: int) -> None:
    """Prefetch the data of a DER that ``assemble_ders`` reaches shortly after the one at ``position``."""
    network, problem, iterate, _, work = unpack_arrays(arrays)
    der = mark_nonnegative(network.der_order[max(position - _PREFETCH_DISTANCE, 0)])
    prefetch_element(network.der_ports, network.der_offset[der])
    prefetch_element(iterate.control, 2 * der)
    for index in range(2 * der, 2 * der + 3):
        prefetch_element(problem.controls, index)
    prefetch_element(work.pivots, 2 * der * work.pivots.shape[1])
    prefetch_range(
        work.terms, 2 * der * INEQUALITIES_PER_CONTROL * TERM_COUNT, 2 * INEQUALITIES_PER_CONTROL * TERM_COUNT
    )
    prefetch_range(work.couplings, 4 * der * work.couplings.shape[2], 4 * VECTOR_LENGTH)


@compile_subroutine
def assemble_ders(arrays: PackedArrays, start: int, end: int, regularization: float) -> tuple[float, float]:
    """Add and condense a chunk's DERs; return their cost and their stationarity residuals, weighted by range."""
    network, problem, iterate, _, work = unpack_arrays(arrays)
    ports, offset, controls = network.der_ports, network.der_offset, problem.controls
    point, control = iterate.point, iterate.control
    terms, couplings, pivots, blocks = work.terms, work.couplings, work.pivots, work.blocks
    cost, dual_error, length = 0.0, 0.0, couplings.shape[2]
    for position in range(end - 1, start - 1, -1):
        _prefetch_der(arrays, position)
        der = mark_nonnegative(network.der_order[position])
        p, q, first_port = 2 * der, 2 * der + 1, read_port(ports, offset[der])
        share = 1 / (offset[der + 1] - offset[der])
        circle, circle_scale = INEQUALITIES_PER_CONTROL * p + 2, controls[p].inverse_rating_squared
        clear_range(couplings, 2 * p * length, 4 * length)
        for index in range(p, p + 2):
            for term in range(RESIDUAL + 1):
                by_circle = terms[circle, term] * circle_scale * control[index]
                pivots[index, term] = get_bound_gradient(controls, terms, term, index) - by_circle
            cost += compute_control_cost(controls[index], control[index])
            pivots[index, RESIDUAL] += controls[index].linear_cost + 2 * controls[index].quadratic_cost * control[index]
        kink_curvature = 0.0
        if controls[p].kink_slope:
            cost, kink_curvature = cost + controls[p].kink_slope * abs(control[p]), terms[get_kink_row(p), CURVATURE]
            for term in range(RESIDUAL + 1):
                pivots[p, term] += terms[get_kink_row(p), term]
        is_balanced = network.is_der_balanced[der]
        if is_balanced:
            add_balanced_der(arrays, der)
        for port_index in range(offset[der], offset[der] if is_balanced else offset[der + 1]):
            keep_loop_rolled()
            port = read_port(ports, port_index)
            voltage, multiplier = get_port_value(point, VOLTAGE, port), get_port_value(point, MULTIPLIER, port)
            inverse = 1 / max(compute_dot(voltage, voltage), SMALLEST_SQUARED_VOLTAGE)
            y = scale_complex(share * inverse, complex(-control[p], control[q]))
            admittance = (y, scale_complex(-2 * inverse, y), scale_complex(8 * inverse**2, y))
            add_port_current(blocks, port, voltage, multiplier, admittance)
            for index, unit in ((p, complex(-share * inverse, 0.0)), (q, complex(0.0, share * inverse))):
                gradient = compute_dot(multiplier, unit * voltage)
                pivots[index, RESIDUAL] += gradient
                by_voltage = unit.conjugate() * multiplier - scale_complex(2 * inverse * gradient, voltage)
                for side, value in ((0, by_voltage), (1, unit * voltage)):
                    entry = (2 * index + side) * length + port.row
                    add_complex(couplings, entry, value)
                    if port.distance:
                        add_complex(couplings, entry + port.distance, -value)
        first_row = _find_first_row(ports, offset[der], offset[der + 1]) if first_port.size > VECTOR_LENGTH else 0
        # Eliminate Q, then P. The circle adds isotropic and radial curvature.
        isotropic, radial = -terms[circle, RESIDUAL] * circle_scale, terms[circle, CURVATURE] * circle_scale**2
        for index in (q, p):
            diagonal = get_control_curvature(controls, terms, index, regularization) + isotropic
            diagonal += kink_curvature if index == p else 0.0
            is_free = controls[index].lower < controls[index].upper
            dual_error += is_free * abs(pivots[index, RESIDUAL]) * controls[index].scale
            pivots[index, NEWTON] += pivots[index, RESIDUAL]
            pivots[index, INVERSE_PIVOT] = inverse = 1 / (diagonal + radial * control[index] ** 2) if is_free else 0.0
            condense_control(work, index, first_port.block, first_port.size, first_row)
            pivots[index, P_MULTIPLIER] = factor = radial * control[p] * control[q] * inverse
            if index == q and is_free:
                radial *= diagonal * inverse
                for side in range(2):
                    pivots[p, side] -= factor * pivots[q, side]
                    for column in range(0, first_port.size, len(FOUR)):
                        keep_loop_rolled()
                        lanes = load_static(couplings, (2 * q + side) * length + column, 0, ONE, FOUR)
                        _subtract_lanes(couplings, (2 * p + side) * length + column, factor * lanes)
    return cost, dual_error


@compile_subroutine
def recover_ders(arrays: PackedArrays, start: int, end: int) -> None:
    """Compute the sensitivity columns of a chunk's DERs."""
    network, _, _, linearization, work = unpack_arrays(arrays)
    for position in range(start, end):
        der = mark_nonnegative(network.der_order[position])
        p, q, port = 2 * der, 2 * der + 1, read_port(network.der_ports, network.der_offset[der])
        p_columns = recover_control(work, p, port.block, port.size)
        q_columns = recover_control(work, q, port.block, port.size) - work.pivots[q, P_MULTIPLIER] * p_columns
        store_static(linearization.controls, p * VECTOR_LENGTH, 0, p_columns)
        store_static(linearization.controls, q * VECTOR_LENGTH, 0, q_columns)
