"""Branches that are not the identity: laterals, transformers, carried copies and ratio stages.

A branch sees the voltages ``T v`` and multipliers ``conj(T) lambda`` of its parent, and draws ``T^T i`` from it.
"""

from tdopf.model.arrays import FloatArray
from tdopf.solver.compilation import compile_in_place, compile_inline
from tdopf.solver.feeder.controls import condense_control, get_bound_gradient, get_control_curvature, recover_control
from tdopf.solver.feeder.layout import (
    BALANCE_ROWS,
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BY_BARRIER,
    COLUMN_COUNT,
    INVERSE_PIVOT,
    MULTIPLIER,
    NEWTON,
    RESIDUAL,
    VOLTAGE,
    VOLTAGE_ROWS,
    Record,
    RecordArray,
    Sensitivities,
    Workspace,
)
from tdopf.solver.feeder.primitives import add_complex, get_complex, multiply_complex, scale_complex, set_complex


@compile_inline
def get_coefficient(cluster: Record, transfer: Record, ratio_changes: FloatArray) -> complex:
    if cluster.device < 0:
        return transfer.coefficient
    return transfer.coefficient + ratio_changes.flat[cluster.device] * transfer.projector


@compile_inline
def _add_transformed(
    source: FloatArray,
    entry: tuple[int, int],
    target: FloatArray,
    target_entry: tuple[int, int],
    left: complex,
    right: complex,
) -> None:
    """Add ``left @ M @ right`` for a 2x2 matrix ``M``; each entry is an offset and a stride."""
    first = multiply_complex(right.conjugate(), get_complex(source, entry[0]))
    second = multiply_complex(right.conjugate(), get_complex(source, entry[0] + entry[1]))
    offset, stride = target_entry
    add_complex(target, offset, scale_complex(left.real, first) - scale_complex(left.imag, second))
    add_complex(target, offset + stride, scale_complex(left.imag, first) + scale_complex(left.real, second))


@compile_inline
def transfer_to_parent(
    cluster: Record,
    size: int,
    parent: Record,
    transfers: RecordArray,
    ratio_changes: FloatArray,
    reduced_hessian: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
) -> None:
    """Add an eliminated cluster's matrices and right-hand sides to its parent's."""
    parent_size, slot_count = 2 * parent.conductor_count, vectors.shape[1]
    for index in range(cluster.transfer_start, cluster.transfer_end):
        row, left = transfers[index], get_coefficient(cluster, transfers[index], ratio_changes)
        for vector in range(RESIDUAL + 1):
            for group, factor in ((VOLTAGE_ROWS, left.conjugate()), (BALANCE_ROWS, left)):
                start = (group + vector) * slot_count
                value = multiply_complex(factor, get_complex(vectors, start + cluster.slot + row.own))
                add_complex(vectors, start + parent.slot + row.upstream, value)
        for other in range(cluster.transfer_start, cluster.transfer_end):
            column, right = transfers[other], get_coefficient(cluster, transfers[other], ratio_changes)
            own, upstream = row.own * size + column.own, parent.block + row.upstream * parent_size + column.upstream
            target = (upstream + BLOCK_P * parent_size**2, parent_size)
            _add_transformed(reduced_hessian, (own, size), blocks, target, left.conjugate(), right)
            for block, factor in ((BLOCK_A, right), (BLOCK_D, right.conjugate())):
                target = (upstream + block * parent_size**2, parent_size)
                _add_transformed(blocks, (cluster.block + block * size**2 + own, size), blocks, target, left, factor)


@compile_inline
def transfer_from_parent(
    cluster: Record, size: int, parent: Record, transfers: RecordArray, ratio_changes: FloatArray, columns: FloatArray
) -> None:
    """Write the steps that the branch sees upstream to the cluster's own entries of the sensitivity columns."""
    for row in (VOLTAGE, MULTIPLIER):
        if cluster.device < 0:
            for column in range(COLUMN_COUNT):
                for offset in range(0, size, 2):
                    set_complex(columns, (row * COLUMN_COUNT + column) * columns.shape[2] + cluster.slot + offset, 0j)
        for index in range(cluster.transfer_start, cluster.transfer_end):
            transfer, factor = transfers[index], get_coefficient(cluster, transfers[index], ratio_changes)
            factor = factor if row == VOLTAGE else factor.conjugate()
            own, upstream = cluster.slot + transfer.own, parent.slot + transfer.upstream
            for column in range(COLUMN_COUNT):
                start = (row * COLUMN_COUNT + column) * columns.shape[2]
                add_complex(columns, start + own, multiply_complex(factor, get_complex(columns, start + upstream)))


@compile_in_place
def condense_ratio(
    cluster_index: int,
    clusters: RecordArray,
    transfers: RecordArray,
    controls: RecordArray,
    ratio_changes: FloatArray,
    point: FloatArray,
    regularization: float,
    work: Workspace,
) -> tuple[int, float]:
    """Eliminate the ratio of a just eliminated stage; return its negative pivot count and stationarity residual."""
    cluster = clusters[cluster_index]
    parent, index = clusters[cluster.parent], len(controls) - len(ratio_changes) + cluster.device
    size, slot, slot_count = 2 * cluster.conductor_count, cluster.slot, point.shape[1]
    blocks, vectors, couplings, pivots, tangent = (
        work.blocks,
        work.vectors,
        work.couplings,
        work.pivots,
        work.point_step,
    )
    # The tangent is the derivative of the branch's voltages and multipliers by the ratio.
    tangent[:, slot : slot + size] = 0.0
    for transfer in transfers[cluster.transfer_start : cluster.transfer_end]:
        for row in (VOLTAGE, MULTIPLIER):
            value = transfer.projector * get_complex(point, row * slot_count + parent.slot + transfer.upstream)
            add_complex(tangent, row * slot_count + slot + transfer.own, value)
    pivot = get_control_curvature(controls, work.terms, index, regularization)
    for vector in (NEWTON, BY_BARRIER, RESIDUAL):
        pivots[index, vector] = get_bound_gradient(controls, work.terms, vector, index)
    a, d, products = cluster.block + BLOCK_A * size**2, cluster.block + BLOCK_D * size**2, couplings[-1]
    for row in range(size):
        products[:, row] = 0.0
        for column in range(size):
            voltage, multiplier = tangent[VOLTAGE, slot + column], tangent[MULTIPLIER, slot + column]
            entry = row * size + column
            products[0, row] += work.reduced_hessian[entry] * voltage + blocks[a + column * size + row] * multiplier
            products[1, row] += blocks[a + entry] * voltage - blocks[d + entry] * multiplier
        voltage, multiplier = tangent[VOLTAGE, slot + row], tangent[MULTIPLIER, slot + row]
        pivot += voltage * products[0, row] + multiplier * products[1, row]
        for vector in (NEWTON, BY_BARRIER, RESIDUAL):
            pivots[index, vector] += voltage * vectors[VOLTAGE_ROWS + vector, slot + row]
            pivots[index, vector] += multiplier * vectors[BALANCE_ROWS + vector, slot + row]
    for transfer in transfers[cluster.transfer_start : cluster.transfer_end]:
        coefficient = get_coefficient(cluster, transfer, ratio_changes)
        for side, group, factor in ((0, VOLTAGE_ROWS, coefficient.conjugate()), (1, BALANCE_ROWS, coefficient)):
            value = factor * get_complex(products, side * products.shape[1] + transfer.own)
            value += transfer.projector * get_complex(vectors, (group + RESIDUAL) * slot_count + slot + transfer.own)
            add_complex(couplings, (2 * index + side) * products.shape[1] + transfer.upstream, value)
    control = controls[index]
    is_free = control.lower < control.upper
    residual = is_free * abs(pivots[index, RESIDUAL]) * control.scale
    pivots[index, NEWTON] += pivots[index, RESIDUAL]
    pivots[index, INVERSE_PIVOT] = 1 / pivot if is_free else 0.0
    location = (parent.slot + 0, parent.block + 0, 2 * parent.conductor_count)
    condense_control(index, location, couplings, pivots, blocks, vectors)
    return int(is_free and pivot <= 0), residual


@compile_in_place
def recover_ratio(
    cluster_index: int,
    clusters: RecordArray,
    transfers: RecordArray,
    first_ratio: int,
    point: FloatArray,
    work: Workspace,
    sensitivities: Sensitivities,
) -> None:
    """Compute the steps of a stage's ratio, and write their effect on the branch to the cluster's entries."""
    cluster, columns, slot_count = clusters[cluster_index], sensitivities.point, point.shape[1]
    parent, index = clusters[cluster.parent], first_ratio + cluster.device
    columns[:, :, cluster.slot : cluster.slot + 2 * cluster.conductor_count] = 0.0
    for column in range(COLUMN_COUNT):
        step = recover_control(
            index, column, parent.slot, 2 * parent.conductor_count, work.couplings, work.pivots, columns
        )
        sensitivities.control[column, index] = step
        for transfer in transfers[cluster.transfer_start : cluster.transfer_end]:
            for row in (VOLTAGE, MULTIPLIER):
                value = (
                    step * transfer.projector * get_complex(point, row * slot_count + parent.slot + transfer.upstream)
                )
                add_complex(columns, (row * COLUMN_COUNT + column) * slot_count + cluster.slot + transfer.own, value)
