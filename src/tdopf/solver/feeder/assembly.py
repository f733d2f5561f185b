"""The passive network's and the current limits' terms of the KKT system, and the ideal source's."""

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.solver.blocks import get_count, load_block, make_diagonal, release_blocks, store_block
from tdopf.solver.compilation import compile_in_place, compile_subroutine
from tdopf.solver.feeder.inequalities import compute_limited_current
from tdopf.solver.feeder.layout import (
    BALANCE_ROWS,
    BLOCK_A,
    BLOCK_C,
    BLOCK_COUNT,
    BLOCK_D,
    BLOCK_P,
    BLOCK_W,
    BY_BARRIER,
    BY_MARGINAL_P,
    BY_MARGINAL_Q,
    BY_VOLTAGE,
    COLUMN_COUNT,
    CURRENT,
    CURRENT_ROWS,
    CURVATURE,
    MULTIPLIER,
    NEWTON,
    RESIDUAL,
    VOLTAGE,
    VOLTAGE_ROWS,
    RecordArray,
)
from tdopf.solver.feeder.prefetch import FORWARD, prefetch_sweep
from tdopf.solver.feeder.primitives import add_complex, get_complex, prefetch_element, scale_complex
from tdopf.solver.feeder.transfers import get_coefficient
from tdopf.solver.static_blocks import ONE, Size

_MATRIX_PREFETCH_DISTANCE = 128


@compile_in_place
def assemble_network(
    conductors: Size,
    start: int,
    end: int,
    clusters: RecordArray,
    transfers: RecordArray,
    matrices: ComplexArray,
    ratio_changes: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
    point: FloatArray,
) -> None:
    """Overwrite the blocks P, A and D and the vectors of a run of clusters with the terms of the passive network."""
    size, count, stride = conductors + conductors, 2 * get_count(conductors), point.shape[1]
    area = count * count
    for index in range(start, end):
        cluster = clusters[index]
        slot, upstream_slot = cluster.slot, MULTIPLIER * stride + clusters[cluster.parent].slot
        release_blocks(size)
        prefetch_sweep(FORWARD, count, blocks, cluster.block, vectors, len(vectors), slot)
        for offset in range(0, area // 2, 4):
            prefetch_element(matrices, cluster.matrix + _MATRIX_PREFETCH_DISTANCE + offset)
        y = load_block(matrices, cluster.matrix + area // 4, count // 2, conductors, conductors)
        store_block(blocks, cluster.block + BLOCK_P * area, count, make_diagonal(y, 0.0))
        store_block(blocks, cluster.block + BLOCK_A * area, count, y)
        store_block(blocks, cluster.block + BLOCK_D * area, count, make_diagonal(y, 0.0))
        voltage = load_block(point, VOLTAGE * stride + slot, stride, ONE, size)
        current = load_block(point, CURRENT * stride + slot, stride, ONE, size)
        multiplier = load_block(point, MULTIPLIER * stride + slot, stride, ONE, size)
        zero = make_diagonal(voltage, 0.0)
        upstream = load_block(point, upstream_slot, stride, ONE, size) if cluster.is_identity else zero
        for group in (VOLTAGE_ROWS, BALANCE_ROWS, CURRENT_ROWS):
            store_block(vectors, (group + NEWTON) * stride + slot, stride, zero)
            store_block(vectors, (group + BY_BARRIER) * stride + slot, stride, zero)
        store_block(vectors, (VOLTAGE_ROWS + RESIDUAL) * stride + slot, stride, multiplier @ y)
        store_block(vectors, (BALANCE_ROWS + RESIDUAL) * stride + slot, stride, voltage @ y.T - current)
        store_block(vectors, (CURRENT_ROWS + RESIDUAL) * stride + slot, stride, upstream - multiplier)
        if not cluster.is_identity:
            for entry in range(cluster.transfer_start, cluster.transfer_end):
                transfer = transfers[entry]
                value = get_complex(point, upstream_slot + transfer.upstream)
                value *= get_coefficient(cluster, transfer, ratio_changes).conjugate()
                add_complex(vectors, (CURRENT_ROWS + RESIDUAL) * stride + slot + transfer.own, value)


@compile_subroutine
def assemble_current_limits(
    clusters: RecordArray,
    matrices: ComplexArray,
    monitored: IndexArray,
    position: int,
    scale: float,
    point: FloatArray,
    terms: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
) -> None:
    """Add the limits ``(constant - scale * |current|**2) / 2``, whose inequalities start at ``position``."""
    for index in monitored:
        cluster = clusters[index]
        count, size = cluster.conductor_count, 2 * cluster.conductor_count
        for offset in range(BLOCK_C * size * size, BLOCK_COUNT * size * size):
            blocks.flat[cluster.block + offset] = 0.0
        for limit in range(cluster.limit_count):
            gradient = scale_complex(-scale, compute_limited_current(cluster, limit, matrices, point))
            isotropic, radial = -scale * terms[RESIDUAL, position], terms[CURVATURE, position]
            start = cluster.limit_matrix + size * limit
            # The first `count` coefficients multiply voltages, and the others currents.
            for row in range(size):
                left = matrices.flat[start + row].conjugate()
                if left == 0:
                    continue
                group, own = (VOLTAGE_ROWS, 2 * row) if row < count else (CURRENT_ROWS, 2 * (row - count))
                by_row = left * gradient
                for vector in range(RESIDUAL + 1):
                    target = (group + vector) * vectors.shape[1] + cluster.slot + own
                    add_complex(vectors, target, scale_complex(terms[vector, position], by_row))
                for column in range(0 if row < count else count, size):
                    block = BLOCK_P if column < count else BLOCK_C if row < count else BLOCK_W
                    entry = cluster.block + (block * size + own) * size + 2 * column - size * (column >= count)
                    right = matrices.flat[start + column]
                    product, outer = (
                        scale_complex(isotropic, left * right),
                        scale_complex(radial, right.conjugate() * gradient),
                    )
                    add_complex(blocks, entry, product.conjugate() + scale_complex(by_row.real, outer))
                    add_complex(
                        blocks, entry + size, complex(product.imag, product.real) + scale_complex(by_row.imag, outer)
                    )
            position += 1


@compile_in_place
def close_source(
    phasor: ComplexArray,
    voltage: float,
    marginal: complex,
    blocks: FloatArray,
    vectors: FloatArray,
    columns: FloatArray,
    response: FloatArray,
) -> None:
    """Write the source's entries of the sensitivity columns, and the feeder's response at its boundary.

    The source has voltages ``voltage * phasor`` and multipliers ``conj(marginal)`` times those. The response's rows
    are the Lagrangian's derivative by ``voltage``, and the drawn P and Q. Its columns are their changes along each
    sensitivity column, and last their values.
    """
    size, slot_count = 2 * len(phasor), columns.shape[2]
    columns[:, :, :size] = 0.0
    power = 0j  # Per unit of voltage.
    for conductor, unit in enumerate(phasor):
        start = MULTIPLIER * COLUMN_COUNT * slot_count + 2 * conductor
        add_complex(columns, (VOLTAGE * COLUMN_COUNT + BY_VOLTAGE) * slot_count + 2 * conductor, unit)
        add_complex(columns, start + BY_VOLTAGE * slot_count, marginal.conjugate() * unit)
        add_complex(columns, start + BY_MARGINAL_P * slot_count, voltage * unit)
        add_complex(columns, start + BY_MARGINAL_Q * slot_count, -1j * voltage * unit)
        power += unit * get_complex(vectors, (BALANCE_ROWS + RESIDUAL) * slot_count + 2 * conductor).conjugate()
    response[:] = 0.0
    response[0, BY_MARGINAL_P] = response[1, BY_VOLTAGE] = power.real
    response[0, BY_MARGINAL_Q] = response[2, BY_VOLTAGE] = power.imag
    for output in range(3):
        for row in range(size):
            v, m = columns[VOLTAGE, BY_VOLTAGE + output, row], columns[MULTIPLIER, BY_VOLTAGE + output, row]
            for vector in range(RESIDUAL + 1):
                value = v * vectors[VOLTAGE_ROWS + vector, row] + m * vectors[BALANCE_ROWS + vector, row]
                response[output, COLUMN_COUNT if vector == RESIDUAL else vector] += value
            for other in range(size):
                entry = row * size + other
                by_voltage = v * blocks[BLOCK_P * size**2 + entry] + m * blocks[BLOCK_A * size**2 + entry]
                by_multiplier = (
                    v * blocks[BLOCK_A * size**2 + other * size + row] - m * blocks[BLOCK_D * size**2 + entry]
                )
                for column in range(BY_VOLTAGE, COLUMN_COUNT):
                    response[output, column] += by_voltage * columns[VOLTAGE, column, other]
                    response[output, column] += by_multiplier * columns[MULTIPLIER, column, other]
