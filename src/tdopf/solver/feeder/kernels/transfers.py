"""Branches that are not the identity: laterals, transformers, carried copies and ratio stages.

A branch sees the voltages ``T v`` and multipliers ``conj(T) lambda`` of its parent, and draws ``T^T i`` from it.
"""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.controls import (
    compute_control_cost,
    condense_control,
    get_bound_gradient,
    get_control_curvature,
    recover_control,
)
from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BLOCK_RESIDUALS,
    BY_BARRIER,
    INVERSE_PIVOT,
    MULTIPLIER,
    NEWTON,
    RATIO_GRADIENT,
    RESIDUAL,
    SCRATCH_BLOCK,
    TILE_CONDUCTOR_COUNT,
    VOLTAGE,
    Record,
    RecordArray,
    compute_stride,
    get_shed_index,
    unpack_arrays,
)
from tdopf.solver.linalg.blocks import add_row_pair
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import (
    add_complex,
    clear_range,
    clear_vectors,
    get_complex,
    mark_nonnegative,
    multiply_complex,
    scale_complex,
)
from tdopf.solver.linalg.static_blocks import (
    ONE,
    TWO,
    VECTOR,
    VECTOR_LENGTH,
    Block,
    Size,
    load_static,
    make_size,
    make_unit_row,
    resize_static,
    store_static,
    view_static,
)

_TILE = make_size(2 * TILE_CONDUCTOR_COUNT)


@compile_inline
def get_ratio_change(arrays: PackedArrays, cluster: Record) -> float:
    iterate = unpack_arrays(arrays)[2]
    return iterate.control.flat[get_shed_index(arrays) + 1 + cluster.device] if cluster.device >= 0 else 0.0


@compile_inline
def list_transfers(cluster: Record) -> range:
    return range(mark_nonnegative(cluster.transfer_start), cluster.transfer_end)


@compile_inline
def get_coefficient(transfer: Record, ratio_change: float) -> complex:
    return complex(transfer.coefficient.real + ratio_change * transfer.projector, transfer.coefficient.imag)


@compile_inline
def _add_product(blocks: FloatArray, entry: tuple[int, int], left: complex, first: complex, second: complex) -> None:
    """Add ``left @ M`` for the 2x2 matrix with rows ``first`` and ``second``; ``entry`` is an offset and a stride."""
    offset, stride = entry
    add_complex(blocks, offset, scale_complex(left.real, first) - scale_complex(left.imag, second))
    add_complex(blocks, offset + stride, scale_complex(left.imag, first) + scale_complex(left.real, second))


@compile_inline
def _add_transformed(
    blocks: FloatArray, source: tuple[int, int], target: tuple[int, int], left: complex, right: complex
) -> None:
    """Add ``left @ M @ right`` for the 2x2 matrix ``M`` at ``source``."""
    first = multiply_complex(right.conjugate(), get_complex(blocks, source[0]))
    second = multiply_complex(right.conjugate(), get_complex(blocks, source[0] + source[1]))
    _add_product(blocks, target, left, first, second)


@compile_inline
def _add_vector(blocks: FloatArray, offset: int, addend: Block) -> None:
    store_static(blocks, offset, 0, load_static(blocks, offset, 0, ONE, VECTOR) + addend)


@compile_inline
def transfer_multipliers(arrays: PackedArrays, cluster: Record, size: int, parent: Record) -> None:
    """Write the multipliers that the branch sees upstream to the start of ``Workspace.rows``."""
    network, _, iterate, _, work = unpack_arrays(arrays)
    transfers, point, rows, ratio_change = (
        network.transfers,
        iterate.point,
        work.rows,
        get_ratio_change(arrays, cluster),
    )
    clear_range(rows, 0, size)
    for index in list_transfers(cluster):
        keep_loop_rolled()
        transfer = transfers[index]
        value = get_complex(point, MULTIPLIER * point.shape[1] + parent.slot + transfer.upstream)
        add_complex(rows, transfer.own, multiply_complex(get_coefficient(transfer, ratio_change).conjugate(), value))


@compile_inline
def _transfer_right_sides(blocks: FloatArray, size: int, parent: Record, row: Record, left: complex) -> None:
    parent_size, parent_block = 2 * parent.conductor_count, parent.block
    stride, parent_stride = compute_stride(size), compute_stride(parent_size)
    area, parent_area = size * stride, parent_size * parent_stride
    own_row, upstream_row = row.own + 0, row.upstream + 0
    for matrix, factor in ((BLOCK_P, left.conjugate()), (BLOCK_A, left)):
        residual = get_complex(blocks, SCRATCH_BLOCK + BLOCK_RESIDUALS * area + matrix * stride + own_row)
        at_residual = parent_block + BLOCK_RESIDUALS * parent_area + matrix * parent_stride + upstream_row
        add_complex(blocks, at_residual, multiply_complex(factor, residual))
        own = SCRATCH_BLOCK + own_row * stride + matrix * area + size
        upstream = parent_block + upstream_row * parent_stride + matrix * parent_area + parent_size
        first, second = get_complex(blocks, own), get_complex(blocks, own + stride)
        _add_product(blocks, (upstream, parent_stride), factor, first, second)


@compile_inline
def _locate_entry(block: int, size: int, matrix: int, row: int, column: int) -> tuple[int, int]:
    """Return the offset of an entry of a block's matrix, and the stride."""
    stride = compute_stride(size)
    return block + (matrix * size + row) * stride + column, stride


@compile_inline
def _transfer_entries(
    arrays: PackedArrays, cluster: Record, size: int, parent: Record, row_index: int, column_indices: range
) -> None:
    network, _, _, _, work = unpack_arrays(arrays)
    row, ratio_change = network.transfers[row_index], get_ratio_change(arrays, cluster)
    left, own_row, upstream_row = get_coefficient(row, ratio_change), row.own + 0, row.upstream + 0
    parent_size, parent_block, has_control = 2 * parent.conductor_count, parent.block + 0, cluster.has_control
    for index in column_indices:
        keep_loop_rolled()
        column = network.transfers[index]
        right, own_column, upstream_column = get_coefficient(column, ratio_change), column.own + 0, column.upstream + 0
        for matrix in range(BLOCK_RESIDUALS):
            if matrix != BLOCK_D or has_control:
                _add_transformed(
                    work.blocks,
                    _locate_entry(SCRATCH_BLOCK, size, matrix, own_row, own_column),
                    _locate_entry(parent_block, parent_size, matrix, upstream_row, upstream_column),
                    left.conjugate() if matrix == BLOCK_P else left,
                    right.conjugate() if matrix == BLOCK_D else right,
                )


@compile_inline
def transfer_to_parent(arrays: PackedArrays, cluster: Record, size: int, parent: Record) -> None:
    """Add the scratch block, which holds the result of the cluster's elimination, to its parent's block."""
    network, _, _, _, work = unpack_arrays(arrays)
    ratio_change, indices = get_ratio_change(arrays, cluster), list_transfers(cluster)
    for index in indices:
        row = network.transfers[index]
        _transfer_right_sides(work.blocks, size, parent, row, get_coefficient(row, ratio_change))
        _transfer_entries(arrays, cluster, size, parent, index, indices)


@compile_subroutine
def transfer_vectors_to_parent(arrays: PackedArrays, cluster: Record, size: Size, parent: Record, lanes: Size) -> None:
    """Do what ``transfer_to_parent`` does, for a static ``size`` and a parent whose rows are one vector of ``lanes``.

    Its cost is linear in the count of transfers, not quadratic.
    """
    network, _, _, _, work = unpack_arrays(arrays)
    blocks, arena, ratio_change = work.blocks, work.arena, get_ratio_change(arrays, cluster)
    count, width, parent_size, parent_block = len(size), len(lanes), 2 * parent.conductor_count, parent.block + 0
    stride, length = compute_stride(count), count * width
    # The arena holds T, its conjugate, and the product of a matrix with one of those.
    clear_vectors(arena, 0, 2 * length)
    for index in list_transfers(cluster):
        keep_loop_rolled()
        transfer = network.transfers[index]
        factor, own, upstream = get_coefficient(transfer, ratio_change), transfer.own + 0, transfer.upstream + 0
        first, second = make_unit_row(lanes, upstream), make_unit_row(lanes, upstream + 1)
        add_row_pair(arena, (own * width, width), lanes, factor, first, second)
        add_row_pair(arena, (length + own * width, width), lanes, factor.conjugate(), first, second)
        for matrix, left in ((BLOCK_P, factor.conjugate()), (BLOCK_A, factor)):
            residual = get_complex(blocks, SCRATCH_BLOCK + (BLOCK_RESIDUALS * count + matrix) * stride + own)
            at_residual = parent_block + (BLOCK_RESIDUALS * parent_size + matrix) * width + upstream
            add_complex(blocks, at_residual, multiply_complex(left, residual))
    store_static(arena, 2 * length, 0, make_unit_row(lanes, parent_size + NEWTON))
    store_static(arena, 2 * length + width, 0, make_unit_row(lanes, parent_size + BY_BARRIER))
    right_side_columns = load_static(arena, 2 * length, width, TWO, lanes)
    for matrix in range(BLOCK_D + cluster.has_control):
        keep_loop_rolled()
        start = SCRATCH_BLOCK + matrix * count * stride
        right = load_static(arena, length * (matrix == BLOCK_D), width, size, lanes)
        right_sides = load_static(blocks, start + count, stride, size, TWO) @ right_side_columns
        store_static(arena, 2 * length, width, view_static(blocks, start, stride, size) @ right + right_sides)
        for index in list_transfers(cluster):
            keep_loop_rolled()
            transfer = network.transfers[index]
            factor, at_product = get_coefficient(transfer, ratio_change), 2 * length + transfer.own * width
            add_row_pair(
                blocks,
                (parent_block + (matrix * parent_size + transfer.upstream) * width, width),
                lanes,
                factor.conjugate() if matrix == BLOCK_P else factor,
                load_static(arena, at_product, 0, ONE, lanes),
                load_static(arena, at_product + width, 0, ONE, lanes),
            )


@compile_inline
def _starts_unit_tile(transfers: RecordArray, index: int, end: int) -> bool:
    """Return whether the transfers from ``index`` copy a tile's worth of consecutive conductors."""
    if index + TILE_CONDUCTOR_COUNT > end:
        return False
    first, is_unit = transfers[index], True
    for offset in range(TILE_CONDUCTOR_COUNT):
        transfer = transfers[index + offset]
        is_unit &= transfer.coefficient == 1 and transfer.projector == 0
        is_unit &= transfer.own - first.own == transfer.upstream - first.upstream == 2 * offset
    return is_unit


@compile_inline
def _add_tiles(blocks: FloatArray, cluster: Record, parent: Record, row: Record, column: Record) -> None:
    """Add the 6x6 tiles at which two unit transfers start."""
    size, parent_size = 2 * cluster.conductor_count, 2 * parent.conductor_count
    own, stride = _locate_entry(SCRATCH_BLOCK, size, BLOCK_P, row.own, column.own)
    upstream, parent_stride = _locate_entry(parent.block, parent_size, BLOCK_P, row.upstream, column.upstream)
    for _ in range(BLOCK_D + cluster.has_control):
        keep_loop_rolled()
        tile = load_static(blocks, own, stride, _TILE, _TILE)
        store_static(
            blocks,
            upstream,
            parent_stride,
            load_static(blocks, upstream, parent_stride, _TILE, VECTOR) + resize_static(tile, VECTOR),
        )
        own, upstream = own + size * stride, upstream + parent_size * parent_stride


@compile_subroutine
def transfer_tiles_to_parent(arrays: PackedArrays, cluster: Record, parent: Record) -> None:
    """Do what ``transfer_to_parent`` does for a border that is not tiled, although most of its copies may be."""
    network, _, _, _, work = unpack_arrays(arrays)
    transfers, size, ratio_change = network.transfers, 2 * cluster.conductor_count, get_ratio_change(arrays, cluster)
    start, end = mark_nonnegative(cluster.transfer_start) + 0, cluster.transfer_end + 0
    run_lengths = work.arena.flat
    for index in range(start, end):
        keep_loop_rolled()
        row = transfers[index]
        _transfer_right_sides(work.blocks, size, parent, row, get_coefficient(row, ratio_change))
        run_lengths[index - start] = TILE_CONDUCTOR_COUNT if _starts_unit_tile(transfers, index, end) else 1
    # The inner loop is over rows, because the vector stores to a tile overlap the next tile of its row.
    column_index = start
    while column_index < end:
        row_index, column_end = start, column_index + int(run_lengths[column_index - start])
        while row_index < end:
            row_end = row_index + int(run_lengths[row_index - start])
            if row_end - row_index > 1 and column_end - column_index > 1:
                _add_tiles(work.blocks, cluster, parent, transfers[row_index], transfers[column_index])
            else:
                for index in range(row_index, row_end):
                    keep_loop_rolled()
                    _transfer_entries(arrays, cluster, size, parent, index, range(column_index, column_end))
            row_index = row_end
        column_index = column_end


@compile_inline
def transfer_from_parent(arrays: PackedArrays, cluster: Record, size: int, parent: Record) -> None:
    """Write the sensitivity columns that the branch sees upstream to the cluster's own block."""
    network, _, _, _, work = unpack_arrays(arrays)
    transfers, blocks, ratio_change = network.transfers, work.blocks, get_ratio_change(arrays, cluster)
    block, parent_block, parent_size = cluster.block, parent.block, 2 * parent.conductor_count
    if cluster.device < 0:
        clear_range(blocks, block, 2 * size * VECTOR_LENGTH)
    for index in list_transfers(cluster):
        keep_loop_rolled()
        transfer, coefficient = transfers[index], get_coefficient(transfers[index], ratio_change)
        for side, factor in enumerate((coefficient, coefficient.conjugate())):
            own = block + (side * size + transfer.own) * VECTOR_LENGTH
            upstream = parent_block + (side * parent_size + transfer.upstream) * VECTOR_LENGTH
            real = load_static(blocks, upstream, 0, ONE, VECTOR)
            imaginary = load_static(blocks, upstream + VECTOR_LENGTH, 0, ONE, VECTOR)
            _add_vector(blocks, own, factor.real * real - factor.imag * imaginary)
            _add_vector(blocks, own + VECTOR_LENGTH, factor.imag * real + factor.real * imaginary)


@compile_subroutine
def condense_ratio(arrays: PackedArrays, cluster: Record, regularization: float) -> tuple[int, float, float]:
    """Eliminate the ratio of a just eliminated stage.

    Return its negative pivot count, its stationarity residual and its cost.
    """
    network, problem, iterate, _, work = unpack_arrays(arrays)
    transfers, controls, point = network.transfers, problem.controls, iterate.point
    blocks, couplings, pivots, rows = work.blocks, work.couplings, work.pivots, work.rows
    parent, index = network.clusters[cluster.parent], get_shed_index(arrays) + 1 + cluster.device
    size, stride = 2 * cluster.conductor_count, compute_stride(2 * cluster.conductor_count)
    # The first two rows are the derivatives of the branch's voltages and multipliers by the ratio. The other two are
    # their products with the stage's matrices.
    clear_range(rows, 0, rows.size)
    clear_range(couplings, 2 * index * couplings.shape[2], 2 * couplings.shape[2])
    for entry in list_transfers(cluster):
        keep_loop_rolled()
        transfer = transfers[entry]
        for side, row in enumerate((VOLTAGE, MULTIPLIER)):
            value = get_complex(point, row * point.shape[1] + parent.slot + transfer.upstream)
            add_complex(rows, side * rows.shape[1] + transfer.own, scale_complex(transfer.projector, value))
    pivot = get_control_curvature(controls, work.terms, index, regularization)
    for term in range(RESIDUAL + 1):
        pivots[index, term] = get_bound_gradient(controls, work.terms, term, index)
    entries, area = blocks[SCRATCH_BLOCK:].flat, size * stride
    p, a, d, residuals = BLOCK_P * area, BLOCK_A * area, BLOCK_D * area, BLOCK_RESIDUALS * area
    for row in range(size):
        for column in range(size):
            keep_loop_rolled()
            voltage, multiplier, entry = rows[0, column], rows[1, column], row * stride + column
            rows[2, row] += entries[p + entry] * voltage + entries[a + column * stride + row] * multiplier
            rows[3, row] += entries[a + entry] * voltage - entries[d + entry] * multiplier
        voltage, multiplier, entry = rows[0, row], rows[1, row], row * stride + size
        pivot += voltage * rows[2, row] + multiplier * rows[3, row]
        for term in (NEWTON, BY_BARRIER):
            pivots[index, term] += voltage * entries[p + entry + term] + multiplier * entries[a + entry + term]
        pivots[index, RESIDUAL] += voltage * entries[residuals + row] + multiplier * entries[residuals + stride + row]
    for entry in list_transfers(cluster):
        keep_loop_rolled()
        transfer, coefficient = transfers[entry], get_coefficient(transfers[entry], iterate.control[index])
        for side, factor in enumerate((coefficient.conjugate(), coefficient)):
            value = factor * get_complex(rows, (2 + side) * rows.shape[1] + transfer.own)
            value += transfer.projector * get_complex(blocks, SCRATCH_BLOCK + residuals + side * stride + transfer.own)
            add_complex(couplings, (2 * index + side) * couplings.shape[2] + transfer.upstream, value)
    control = controls[index]
    is_free = control.lower < control.upper
    pivots[index, RATIO_GRADIENT] = pivots[index, RESIDUAL]
    pivots[index, RESIDUAL] += control.linear_cost + 2 * control.quadratic_cost * iterate.control[index]
    residual = is_free * abs(pivots[index, RESIDUAL]) * control.scale
    pivots[index, NEWTON] += pivots[index, RESIDUAL]
    pivots[index, INVERSE_PIVOT] = 1 / pivot if is_free else 0.0
    condense_control(work, index, parent.block + 0, 2 * parent.conductor_count, mark_nonnegative(0))
    return int(is_free and pivot <= 0), residual, is_free * compute_control_cost(control, iterate.control[index])


@compile_subroutine
def recover_ratio(arrays: PackedArrays, cluster: Record) -> None:
    """Compute the sensitivity columns of a stage's ratio, and write their effect on the branch to its block."""
    network, _, iterate, linearization, work = unpack_arrays(arrays)
    parent, index = network.clusters[cluster.parent], get_shed_index(arrays) + 1 + cluster.device
    point, blocks, size = iterate.point, work.blocks, 2 * cluster.conductor_count
    columns = recover_control(work, index, parent.block + 0, 2 * parent.conductor_count)
    store_static(linearization.controls, index * VECTOR_LENGTH, 0, columns)
    clear_range(blocks, cluster.block, 2 * size * VECTOR_LENGTH)
    for entry in list_transfers(cluster):
        keep_loop_rolled()
        transfer = network.transfers[entry]
        for side, row in enumerate((VOLTAGE, MULTIPLIER)):
            value = get_complex(point, row * point.shape[1] + parent.slot + transfer.upstream)
            own = cluster.block + (side * size + transfer.own) * VECTOR_LENGTH
            _add_vector(blocks, own, transfer.projector * value.real * columns)
            _add_vector(blocks, own + VECTOR_LENGTH, transfer.projector * value.imag * columns)
