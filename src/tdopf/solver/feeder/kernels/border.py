"""The rows and columns of a cluster's carried copies, which form a border around the matrices of its own bus.

Copies have no impedance, and their multipliers equal the upstream ones. Z, Q, S and N of ``recursion`` therefore have
only the bus's rows, and the bus's 6x6 corner can be eliminated like an ordinary three-phase cluster. This module
completes the same formulas in 6x6 tiles. With 0 for the bus, and r and c for tiles of copies:

    F[r, 0] = -G[r] F[0, 0]     G[r] = A[r, 0] Z     D[r, c] <- D[r, c] - L[r, 0] Delta L[c, 0]' + X[r] Theta^-1 X[c]'

A copy's balance passes to the parent unchanged, so its current is no variable, and only the bus's rows are stored.
The bus comes last, so that the right-hand sides follow its columns. A tile is identified by its first row or column.
"""

from typing import Any

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BLOCK_RESIDUALS,
    COLUMN_COUNT,
    LIMIT_C_TRANSPOSED,
    MULTIPLIER,
    TILE_CONDUCTOR_COUNT,
    VOLTAGE,
    Record,
    compute_stride,
    unpack_arrays,
)
from tdopf.solver.linalg.block_factorization import factor_symmetric
from tdopf.solver.linalg.blocks import (
    load_adjoint,
    load_block,
    make_diagonal,
    resize_block,
    scale_rows,
    store_block,
    symmetrize_block,
    transpose_block,
    view_block,
)
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.prefetch import prefetch_range
from tdopf.solver.linalg.primitives import clear_vectors, mark_nonnegative, prefetch_element
from tdopf.solver.linalg.static_blocks import ONE, VECTOR, VECTOR_LENGTH, Block, make_size

_TILE_SIZE, _MATRIX_LENGTH = 2 * TILE_CONDUCTOR_COUNT, TILE_CONDUCTOR_COUNT**2
_CONDUCTORS, _TILE, _TILE_LENGTH = make_size(TILE_CONDUCTOR_COUNT), make_size(_TILE_SIZE), _TILE_SIZE * VECTOR_LENGTH
# Workspace.arena holds these intermediate results for each tile. The last five exist only for the bus.
_FA, _Q, _N, _X_TRANSPOSED, _SCALED_X, _Y, _SCALED_Y, _SOLVED_D, _SCALED_D = range(9)
_S, _D, _FL, _CURVATURE, _INVERSE_DELTA = range(9, 14)
_RESULT_COUNT = 14
# Workspace.factors holds G and the bus's rows of Q, A and D for each tile of copies.
_FACTOR_G, _FACTOR_Q, _FACTOR_A, _FACTOR_D = range(4)
_FACTOR_COUNT = 4


@compile_inline
def compute_border_length(carried_count: Any) -> Any:
    """Return the length of a border's factors."""
    return _FACTOR_COUNT * _TILE_LENGTH * (carried_count // TILE_CONDUCTOR_COUNT)


@compile_inline
def _locate_factor(cluster: Record, tile: int, factor: int) -> int:
    return cluster.factor + tile * VECTOR_LENGTH * _FACTOR_COUNT + factor * _TILE_LENGTH


@compile_inline
def _view_factor(factors: FloatArray, cluster: Record, tile: int, factor: int) -> Block:
    return view_block(factors, _locate_factor(cluster, tile + 0, factor + 0), VECTOR_LENGTH, _TILE)


@compile_inline
def _store_factor(factors: FloatArray, cluster: Record, tile: int, factor: int, block: Block) -> None:
    store_block(factors, _locate_factor(cluster, tile + 0, factor + 0), VECTOR_LENGTH, block)


@compile_inline
def _locate_result(tile: int, result: int) -> int:
    return tile * VECTOR_LENGTH * _RESULT_COUNT + result * _TILE_LENGTH


@compile_inline
def _save_result(arena: FloatArray, tile: int, result: int, block: Block) -> None:
    store_block(arena, _locate_result(tile + 0, result + 0), VECTOR_LENGTH, resize_block(block, VECTOR))


@compile_inline
def _load_result(arena: FloatArray, tile: int, result: int) -> Block:
    return load_block(arena, _locate_result(tile + 0, result + 0), VECTOR_LENGTH, _TILE, VECTOR)


@compile_inline
def _view_result(arena: FloatArray, tile: int, result: int) -> Block:
    return view_block(arena, _locate_result(tile + 0, result + 0), VECTOR_LENGTH, _TILE)


@compile_inline
def _load_tile(blocks: FloatArray, offset: int, stride: int, is_augmented: bool) -> Block:
    if is_augmented:
        return load_block(blocks, offset, stride, _TILE, VECTOR)
    return resize_block(load_block(blocks, offset, stride, _TILE, _TILE), VECTOR)


@compile_inline
def _add_tile(blocks: FloatArray, offset: int, stride: int, addend: Block) -> None:
    store_block(
        blocks, offset, stride, load_block(blocks, offset, stride, _TILE, VECTOR) + resize_block(addend, VECTOR)
    )


@compile_inline
def _add_row(blocks: FloatArray, offset: int, addend: Block) -> None:
    store_block(blocks, offset, 0, load_block(blocks, offset, 0, ONE, VECTOR) + resize_block(addend, VECTOR))


@compile_inline
def save_products(arena: FloatArray, tile: int, fa: Block, q: Block, n: Block) -> None:
    _save_result(arena, tile, _FA, fa)
    _save_result(arena, tile, _Q, q)
    _save_result(arena, tile, _N, n)


@compile_inline
def save_updates(arena: FloatArray, tile: int, x_transposed: Block, scaled_x: Block, y: Block, scaled_y: Block) -> None:
    _save_result(arena, tile, _X_TRANSPOSED, x_transposed)
    _save_result(arena, tile, _SCALED_X, scaled_x)
    _save_result(arena, tile, _Y, y)
    _save_result(arena, tile, _SCALED_Y, scaled_y)


@compile_inline
def save_pivots(arena: FloatArray, tile: int, d: Block, fl: Block, curvature: Block, inverse_delta: Block) -> None:
    _save_result(arena, tile, _D, d)
    _save_result(arena, tile, _FL, fl)
    _save_result(arena, tile, _CURVATURE, curvature)
    _save_result(arena, tile, _INVERSE_DELTA, inverse_delta)


@compile_subroutine
def assemble_border(arrays: PackedArrays, cluster: Record) -> None:
    """Add the admittances between the bus and its copies to the cluster's block."""
    network, _, iterate, _, work = unpack_arrays(arrays)
    matrices, point, blocks, own = network.matrices, iterate.point, work.blocks, 2 * cluster.carried_count
    size, at_matrix = own + _TILE_SIZE, cluster.matrix + 2 * _MATRIX_LENGTH
    stride = compute_stride(size)
    at_a, at_residuals = cluster.block + BLOCK_A * size * stride, cluster.block + BLOCK_RESIDUALS * size * stride
    for tile in range(0, own, _TILE_SIZE):
        for row, column in ((own, tile), (tile, own)):
            keep_loop_rolled()
            y = load_block(matrices, at_matrix, TILE_CONDUCTOR_COUNT, _CONDUCTORS, _CONDUCTORS)
            voltage = load_block(point, VOLTAGE * point.shape[1] + cluster.slot + column, 0, ONE, _TILE)
            multiplier = load_block(point, MULTIPLIER * point.shape[1] + cluster.slot + row, 0, ONE, _TILE)
            _add_tile(blocks, at_a + row * stride + column, stride, y)
            _add_row(blocks, at_residuals + column, multiplier @ y)
            _add_row(blocks, at_residuals + stride + row, voltage @ load_adjoint(matrices, at_matrix, _CONDUCTORS))
            at_matrix += _MATRIX_LENGTH


@compile_inline
def _compute_results(arrays: PackedArrays, index: int, tile: int, at_f: int) -> None:
    """Compute the intermediate results of a tile of copies from those of the bus."""
    network, _, _, _, work = unpack_arrays(arrays)
    cluster, blocks, factors, arena = network.clusters[index], work.blocks, work.factors, work.arena
    own, size = 2 * cluster.carried_count, 2 * cluster.conductor_count
    stride = compute_stride(size)
    area, upper, lower = size * stride, own * stride + tile, tile * stride + own
    z = load_block(network.matrices, cluster.matrix, TILE_CONDUCTOR_COUNT, _CONDUCTORS, _CONDUCTORS)
    q = z.T @ load_block(blocks, cluster.block + BLOCK_P * area + upper, stride, _TILE, _TILE)
    if work.limit_offsets[index] >= 0:
        at_limit = work.limit_offsets[index] + LIMIT_C_TRANSPOSED * area + upper
        q = q - load_block(work.limit_blocks, at_limit, stride, _TILE, _TILE)
    a = load_block(blocks, cluster.block + BLOCK_A * area + upper, stride, _TILE, _TILE)
    fa = view_block(factors, at_f, _TILE_SIZE, _TILE) @ a
    n = _view_result(arena, own, _S) @ fa - q
    g = view_block(blocks, cluster.block + BLOCK_A * area + lower, stride, _TILE) @ z
    save_products(arena, tile, fa, q, n)
    _store_factor(factors, cluster, tile, _FACTOR_Q, q)
    _store_factor(factors, cluster, tile, _FACTOR_G, g)
    if cluster.has_control:
        d = load_block(blocks, cluster.block + BLOCK_D * area + upper, stride, _TILE, _TILE)
        _, _, solved_d, scaled_d, _ = factor_symmetric(resize_block(_load_result(arena, own, _D), _TILE), None, d)
        _save_result(arena, tile, _SOLVED_D, solved_d)
        _save_result(arena, tile, _SCALED_D, scaled_d)
        inverse_theta, _, x_transposed, scaled_x, _ = factor_symmetric(
            resize_block(_load_result(arena, own, _CURVATURE), _TILE),
            load_block(arena, _locate_result(own, _INVERSE_DELTA), 0, ONE, _TILE),
            scaled_d - transpose_block(g @ resize_block(_load_result(arena, own, _FL), _TILE)),
        )
        y = _view_result(arena, own, _X_TRANSPOSED) @ n
        save_updates(arena, tile, x_transposed, scaled_x, y, scale_rows(y, inverse_theta))


@compile_inline
def _add_result(
    arrays: PackedArrays, cluster: Record, target: int, matrix: int, row: int, column: int, addend: Block
) -> None:
    """Add a tile to the block ``target``, or directly to the parent's if it couples copies that move as tiles."""
    network, _, _, _, work = unpack_arrays(arrays)
    size = 2 * cluster.conductor_count
    if cluster.is_tiled and max(row, column) < 2 * cluster.carried_count:
        parent, first = network.clusters[mark_nonnegative(cluster.parent)], cluster.transfer_end - cluster.carried_count
        target, size = parent.block + 0, 2 * parent.conductor_count
        row = network.transfers[mark_nonnegative(first + (row >> 1))].upstream + 0
        column = network.transfers[mark_nonnegative(first + (column >> 1))].upstream + 0
    stride = compute_stride(size)
    _add_tile(work.blocks, target + (matrix * size + row) * stride + column, stride, addend)


@compile_inline
def clear_bus_tiles(blocks: FloatArray, block: int, size: int) -> None:
    """Clear the residuals of a block, and the bus's rows and columns of its matrices."""
    stride, own = compute_stride(size), size - _TILE_SIZE
    for row in range(BLOCK_RESIDUALS * size):
        keep_loop_rolled()
        clear_vectors(blocks, block + row * stride + own, VECTOR_LENGTH)
    for matrix in range(BLOCK_RESIDUALS):
        clear_vectors(blocks, block + (matrix * size + own) * stride, (_TILE_SIZE + 2) * stride)


@compile_inline
def _update_curvature(arrays: PackedArrays, cluster: Record, row: int, column: int, target: int) -> None:
    """Add a tile of the new P, on or above the diagonal, and its transpose to the block ``target``."""
    work, size = unpack_arrays(arrays)[4], 2 * cluster.conductor_count
    blocks, arena, stride = work.blocks, work.arena, compute_stride(size)
    entry = (BLOCK_P * size + row) * stride + column
    p = _load_tile(blocks, cluster.block + entry, stride, column == 2 * cluster.carried_count)
    p = p - _view_result(arena, row, _FA).T @ _load_result(arena, column, _Q)
    p = p + _view_result(arena, row, _N).T @ _load_result(arena, column, _FA)
    if cluster.has_control:
        p = p - _view_result(arena, row, _Y).T @ _load_result(arena, column, _SCALED_Y)
    if row == column:
        p = symmetrize_block(p)
    else:
        _add_result(arrays, cluster, target, BLOCK_P + 0, column, row, transpose_block(resize_block(p, _TILE)))
    _add_result(arrays, cluster, target, BLOCK_P + 0, row, column, p)


@compile_inline
def _update_admittance(arrays: PackedArrays, cluster: Record, row: int, column: int, target: int) -> None:
    """Add a tile of the new A to the block ``target``, and store those of the bus's rows in the factors."""
    work, size, own = unpack_arrays(arrays)[4], 2 * cluster.conductor_count, 2 * cluster.carried_count
    blocks, factors, arena, stride = work.blocks, work.factors, work.arena, compute_stride(size)
    at_a = (BLOCK_A * size + row) * stride + column
    a = _load_result(arena, column, _FA)
    if row < own:
        g = _view_factor(factors, cluster, row, _FACTOR_G)
        a = _load_tile(blocks, cluster.block + at_a, stride, column == own) - g @ a
    if cluster.has_control:
        a = a - _view_result(arena, row, _X_TRANSPOSED).T @ _load_result(arena, column, _SCALED_Y)
    if row == own:
        _store_factor(factors, cluster, column, _FACTOR_A, a)
    _add_result(arrays, cluster, target, BLOCK_A + 0, row, column, a)


@compile_inline
def _update_response(arrays: PackedArrays, cluster: Record, row: int, column: int, target: int) -> None:
    """Do the same for a tile of D, on or below the diagonal, and its transpose."""
    work, size = unpack_arrays(arrays)[4], 2 * cluster.conductor_count
    arena, stride = work.arena, compute_stride(size)
    d = _view_result(arena, row, _X_TRANSPOSED).T @ _load_result(arena, column, _SCALED_X)
    if row < 2 * cluster.carried_count:
        previous = _load_tile(work.blocks, cluster.block + (BLOCK_D * size + row) * stride + column, stride, False)
        d = d + (previous - _view_result(arena, row, _SOLVED_D).T @ _load_result(arena, column, _SCALED_D))
    else:
        _store_factor(work.factors, cluster, column, _FACTOR_D, d)
    if row != column:
        _add_result(arrays, cluster, target, BLOCK_D + 0, column, row, transpose_block(resize_block(d, _TILE)))
    _add_result(arrays, cluster, target, BLOCK_D + 0, row, column, d)


@compile_subroutine
def eliminate_border(arrays: PackedArrays, index: int, target: int, at_f: int, s: Block) -> None:
    """Add the border to the block ``target``, once the bus's results are saved."""
    network, _, _, _, work = unpack_arrays(arrays)
    cluster, entries = network.clusters[index], work.blocks.flat
    own, size = 2 * cluster.carried_count, 2 * cluster.conductor_count
    stride = compute_stride(size)
    for row in range(own):
        keep_loop_rolled()
        entry = BLOCK_RESIDUALS * size * stride + row
        entries[target + entry] += entries[cluster.block + entry]
        entries[target + entry + stride] += entries[cluster.block + entry + stride]
    _save_result(work.arena, own, _S, s)
    for tile in range(0, own, _TILE_SIZE):
        keep_loop_rolled()
        for line in range(5):  # The next clusters of the sweep up have about as much data per tile.
            prefetch_element(network.matrices, cluster.matrix - 4 * (tile + line + _TILE_SIZE))
            prefetch_element(network.transfers, cluster.transfer_start - tile - 2 * line)
        _compute_results(arrays, index, tile, at_f)
    # The inner loop is over rows, because the vector stores to a tile overlap the next tile of its row.
    for column in range(0, size, _TILE_SIZE):
        for row in range(0, size if column < own else own, _TILE_SIZE):
            keep_loop_rolled()
            _update_admittance(arrays, cluster, row, column, target)
            if row >= column and cluster.has_control:
                _update_response(arrays, cluster, row, column, target)
            if row <= column:
                _update_curvature(arrays, cluster, row, column, target)


@compile_inline
def substitute_border(arrays: PackedArrays, index: int, upstream: int) -> tuple[Block, Block]:
    """Write the copies' sensitivity columns; return their terms of the bus's ``i`` and of its ``m - Q v + E i``."""
    network, _, _, linearization, work = unpack_arrays(arrays)
    cluster, blocks, factors = network.clusters[index], work.blocks, work.factors
    own, size = 2 * cluster.carried_count, 2 * cluster.conductor_count
    length = size * VECTOR_LENGTH
    zero = make_diagonal(load_block(blocks, upstream, VECTOR_LENGTH, _TILE, VECTOR), 0.0)
    i, by_copies = zero, zero
    for tile in range(0, own, _TILE_SIZE):
        keep_loop_rolled()
        entry, length_per_tile = tile * VECTOR_LENGTH, _FACTOR_COUNT * _TILE_LENGTH
        prefetch_range(factors, cluster.factor - _FACTOR_COUNT * entry - 2 * length_per_tile, length_per_tile)
        v = load_block(blocks, upstream + entry, VECTOR_LENGTH, _TILE, VECTOR)
        m = load_block(blocks, upstream + entry + length, VECTOR_LENGTH, _TILE, VECTOR)
        i = i + _view_factor(factors, cluster, tile, _FACTOR_A) @ v
        if cluster.has_control:
            i = i - _view_factor(factors, cluster, tile, _FACTOR_D) @ m
        by_copies = by_copies - _view_factor(factors, cluster, tile, _FACTOR_Q) @ v
        by_copies = by_copies - _view_factor(factors, cluster, tile, _FACTOR_G).T @ m
        store_block(blocks, cluster.block + entry, VECTOR_LENGTH, v)
        store_block(blocks, cluster.block + entry + length, VECTOR_LENGTH, m)
        store_block(linearization.currents, COLUMN_COUNT * (cluster.slot + tile), COLUMN_COUNT, zero)
        store_block(linearization.multipliers, COLUMN_COUNT * (cluster.slot + tile), COLUMN_COUNT, m)
        if work.limit_offsets[index] >= 0:
            store_block(work.limit_blocks, work.limit_offsets[index] + entry, VECTOR_LENGTH, v)
            store_block(work.limit_blocks, work.limit_offsets[index] + entry + length, VECTOR_LENGTH, zero)
    return i, by_copies
