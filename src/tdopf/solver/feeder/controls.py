"""Condensation of the controls into their clusters, and recovery of their steps."""

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.solver.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.feeder.layout import (
    BALANCE_ROWS,
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BY_BARRIER,
    COLUMN_COUNT,
    CURVATURE,
    INEQUALITIES_PER_CONTROL,
    INVERSE_PIVOT,
    MULTIPLIER,
    NEWTON,
    P_MULTIPLIER,
    RESIDUAL,
    VOLTAGE,
    VOLTAGE_ROWS,
    Record,
    RecordArray,
    compute_dot,
)
from tdopf.solver.feeder.ports import add_port_current, get_port_value
from tdopf.solver.feeder.primitives import add_complex, get_complex, scale_complex


@compile_inline
def get_bound_gradient(controls: RecordArray, terms: FloatArray, row: int, index: int) -> float:
    first = INEQUALITIES_PER_CONTROL * index
    return (terms[row, first] - terms[row, first + 1]) / controls[index].scale


@compile_inline
def get_control_curvature(controls: RecordArray, terms: FloatArray, index: int, regularization: float) -> float:
    control, first = controls[index], INEQUALITIES_PER_CONTROL * index
    barrier_curvature = terms[CURVATURE, first] + terms[CURVATURE, first + 1] + regularization * control.weight
    return 2 * control.quadratic_cost + barrier_curvature / control.scale**2


@compile_inline
def condense_control(
    index: int,
    location: tuple[int, int, int],
    couplings: FloatArray,
    pivots: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
) -> None:
    """Eliminate a control from the cluster whose slot, block offset and size are ``location``."""
    slot, block, size = location
    at_voltage, at_multiplier = 2 * index * couplings.shape[2], (2 * index + 1) * couplings.shape[2]
    inverse, area = pivots[index, INVERSE_PIVOT], size * size
    for side in (NEWTON, BY_BARRIER):
        step = -inverse * pivots[index, side]
        for row in range(0, size, 2):
            for group, start in ((VOLTAGE_ROWS, at_voltage), (BALANCE_ROWS, at_multiplier)):
                change = scale_complex(step, get_complex(couplings, start + row))
                add_complex(vectors, (group + side) * vectors.shape[1] + slot + row, change)
    for column in range(0, size, 2):
        by_voltage, by_multiplier = (
            get_complex(couplings, at_voltage + column),
            get_complex(couplings, at_multiplier + column),
        )
        for row in range(size):
            entry, factor = block + row * size + column, inverse * couplings.flat[at_multiplier + row]
            add_complex(
                blocks, entry + BLOCK_P * area, scale_complex(-inverse * couplings.flat[at_voltage + row], by_voltage)
            )
            add_complex(blocks, entry + BLOCK_A * area, scale_complex(-factor, by_voltage))
            add_complex(blocks, entry + BLOCK_D * area, scale_complex(factor, by_multiplier))


@compile_inline
def recover_control(
    index: int, column: int, slot: int, size: int, couplings: FloatArray, pivots: FloatArray, columns: FloatArray
) -> float:
    """Return the step of a condensed control in one sensitivity column."""
    total = pivots[index, column] if column <= BY_BARRIER else 0.0
    for offset in range(0, size, 2):
        for side, row in enumerate((VOLTAGE, MULTIPLIER)):
            coupling = get_complex(couplings, (2 * index + side) * couplings.shape[2] + offset)
            step = get_complex(columns, (row * COLUMN_COUNT + column) * columns.shape[2] + slot + offset)
            total += compute_dot(coupling, step)
    return -total * pivots[index, INVERSE_PIVOT]


@compile_inline
def _locate_cluster(port: Record) -> tuple[int, int, int]:
    return port.slot - port.row, port.block - port.row * (port.stride + 1), port.stride + 0


@compile_subroutine
def assemble_ders(
    ports: RecordArray,
    offset: IndexArray,
    controls: RecordArray,
    point: FloatArray,
    control: FloatArray,
    regularization: float,
    terms: FloatArray,
    couplings: FloatArray,
    pivots: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
) -> tuple[float, float]:
    """Add and condense the DERs; return their cost and their stationarity residuals, weighted by range and summed."""
    cost, dual_error = 0.0, 0.0
    couplings[:] = 0.0
    for der in range(len(offset) - 1):
        p, q = 2 * der, 2 * der + 1
        share = 1 / (offset[der + 1] - offset[der])
        circle, circle_scale = INEQUALITIES_PER_CONTROL * p + 2, controls[p].inverse_rating_squared
        for index in (p, q):
            for row in (NEWTON, BY_BARRIER, RESIDUAL):
                pivots[index, row] = get_bound_gradient(controls, terms, row, index)
                pivots[index, row] -= terms[row, circle] * circle_scale * control[index]
            cost += (controls[index].linear_cost + controls[index].quadratic_cost * control[index]) * control[index]
            pivots[index, RESIDUAL] += controls[index].linear_cost + 2 * controls[index].quadratic_cost * control[index]
        for port_index in range(offset[der], offset[der + 1]):
            port = ports[port_index]
            voltage, multiplier = get_port_value(point, VOLTAGE, port), get_port_value(point, MULTIPLIER, port)
            # The floor applies only to a first power-flow iterate in which the port has no voltage yet.
            inverse = 1 / max(compute_dot(voltage, voltage), 1e-2)
            y = scale_complex(share * inverse, complex(-control[p], control[q]))
            admittance = (y, scale_complex(-2 * inverse, y), scale_complex(8 * inverse**2, y))
            add_port_current(blocks, vectors, port, voltage, multiplier, admittance)
            for index, unit in ((p, complex(-share * inverse, 0.0)), (q, complex(0.0, share * inverse))):
                gradient = compute_dot(multiplier, unit * voltage)
                pivots[index, RESIDUAL] += gradient
                by_voltage = unit.conjugate() * multiplier - scale_complex(2 * inverse * gradient, voltage)
                for side, value in ((0, by_voltage), (1, unit * voltage)):
                    entry = (2 * index + side) * couplings.shape[2] + port.row
                    add_complex(couplings, entry, value)
                    if port.distance:
                        add_complex(couplings, entry + port.distance, -value)
        # Eliminate Q, then P. The circle adds isotropic and radial curvature.
        isotropic, radial = -terms[RESIDUAL, circle] * circle_scale, terms[CURVATURE, circle] * circle_scale**2
        for index in (q, p):
            diagonal = get_control_curvature(controls, terms, index, regularization) + isotropic
            is_free = controls[index].lower < controls[index].upper
            dual_error += is_free * abs(pivots[index, RESIDUAL]) * controls[index].scale
            pivots[index, NEWTON] += pivots[index, RESIDUAL]
            pivots[index, INVERSE_PIVOT] = inverse = 1 / (diagonal + radial * control[index] ** 2) if is_free else 0.0
            condense_control(index, _locate_cluster(ports[offset[der]]), couplings, pivots, blocks, vectors)
            pivots[index, P_MULTIPLIER] = factor = radial * control[p] * control[q] * inverse
            if index == q and is_free:
                radial *= diagonal * inverse
                for side in range(2):
                    pivots[p, side] -= factor * pivots[q, side]
                    for row in range(couplings.shape[2]):
                        couplings[p, side, row] -= factor * couplings[q, side, row]
    return cost, dual_error


@compile_in_place
def recover_ders(
    ports: RecordArray,
    offset: IndexArray,
    couplings: FloatArray,
    pivots: FloatArray,
    columns: FloatArray,
    control_columns: FloatArray,
) -> None:
    """Compute the DERs' entries of each sensitivity column."""
    for der in range(len(offset) - 1):
        slot, _, size = _locate_cluster(ports[offset[der]])
        p, q = 2 * der, 2 * der + 1
        for column in range(COLUMN_COUNT):
            for index in (p, q):
                control_columns[column, index] = recover_control(index, column, slot, size, couplings, pivots, columns)
            control_columns[column, q] -= pivots[q, P_MULTIPLIER] * control_columns[column, p]
