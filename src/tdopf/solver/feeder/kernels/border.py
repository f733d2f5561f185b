"""The rows and columns of a cluster's carried copies, which form a border around the matrices of its own bus.

Copies have no impedance, and their multipliers equal the upstream ones. Z, Q, S and N of ``recursion`` therefore have
only the bus's rows, and the bus's 6x6 corner can be eliminated like an ordinary three-phase cluster. This module
completes the same formulas in 6x6 tiles. With 0 for the bus, and r and c for tiles of copies:

    F[r, 0] = -G[r] F[0, 0]     G[r] = A[r, 0] Z     D[r, c] <- D[r, c] - L[r, 0] Delta L[c, 0]' + X[r] Theta^-1 X[c]'

A copy's balance passes to the parent unchanged, so its current is no variable, and only the bus's rows are stored.
The bus comes last, so that the right-hand sides follow its columns. A tile is identified by its first row or column.
Only the tiles of P and D on and below the diagonal are read.
"""

from typing import Any, NamedTuple

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BLOCK_RESIDUALS,
    COLUMN_COUNT,
    LIMIT_C_TRANSPOSED,
    MULTIPLIER,
    SCRATCH_BLOCK,
    TILE_CONDUCTOR_COUNT,
    VOLTAGE,
    Record,
    RecordArray,
    compute_stride,
    unpack_arrays,
)
from tdopf.solver.linalg.block_factorization import substitute_forward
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
from tdopf.solver.linalg.primitives import clear_range, mark_nonnegative, prefetch_element
from tdopf.solver.linalg.static_blocks import ONE, TWO, VECTOR, VECTOR_LENGTH, Block, make_size

_TILE_SIZE, _MATRIX_LENGTH = 2 * TILE_CONDUCTOR_COUNT, TILE_CONDUCTOR_COUNT**2
_CONDUCTORS, _TILE, _TILE_LENGTH = make_size(TILE_CONDUCTOR_COUNT), make_size(_TILE_SIZE), _TILE_SIZE * VECTOR_LENGTH
# Workspace.arena holds these intermediate results for each tile. Those from _S exist only for the bus.
_FA, _N, _X_TRANSPOSED, _SCALED_X, _SCALED_Y, _SOLVED_D, _SCALED_D = range(7)
_S, _FL, _L_TRANSPOSED, _M_TRANSPOSED, _INVERSE_DELTA, _INVERSE_THETA, _TEMPORARY = range(7, 14)
_RESULT_COUNT = 7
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
def _load_tile(blocks: FloatArray, offset: int, stride: int) -> Block:
    """The last two lanes are the right-hand sides if the tile is in the bus's columns, and arbitrary otherwise."""
    return load_block(blocks, offset, stride, _TILE, VECTOR)


@compile_inline
def _add_tile(blocks: FloatArray, offset: int, stride: int, addend: Block) -> None:
    square = resize_block(resize_block(addend, _TILE), VECTOR)
    store_block(blocks, offset, stride, _load_tile(blocks, offset, stride) + square)


@compile_inline
def _add_row(blocks: FloatArray, offset: int, addend: Block) -> None:
    store_block(blocks, offset, 0, load_block(blocks, offset, 0, ONE, VECTOR) + resize_block(addend, VECTOR))


@compile_inline
def save_products(arena: FloatArray, tile: int, fa: Block, s: Block) -> None:
    _save_result(arena, tile, _FA, fa)
    _save_result(arena, tile, _S, s)


@compile_inline
def save_updates(arena: FloatArray, tile: int, x_transposed: Block, scaled_x: Block, scaled_y: Block) -> None:
    _save_result(arena, tile, _X_TRANSPOSED, x_transposed)
    _save_result(arena, tile, _SCALED_X, scaled_x)
    _save_result(arena, tile, _SCALED_Y, scaled_y)


@compile_inline
def save_pivots(
    arena: FloatArray, tile: int, fl: Block, uppers: tuple[Block, Block], inverses: tuple[Block, Block]
) -> None:
    _save_result(arena, tile, _FL, fl)
    _save_result(arena, tile, _L_TRANSPOSED, uppers[0])
    _save_result(arena, tile, _M_TRANSPOSED, uppers[1])
    _save_result(arena, tile, _INVERSE_DELTA, inverses[0])
    _save_result(arena, tile, _INVERSE_THETA, inverses[1])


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
    """Compute the factors and intermediate results of a tile of copies from those of the bus."""
    network, _, _, _, work = unpack_arrays(arrays)
    cluster, blocks, factors, arena = network.clusters[index], work.blocks, work.factors, work.arena
    own, size = 2 * cluster.carried_count, 2 * cluster.conductor_count
    stride = compute_stride(size)
    area, upper, lower = size * stride, own * stride + tile, tile * stride + own
    z = load_block(network.matrices, cluster.matrix, TILE_CONDUCTOR_COUNT, _CONDUCTORS, _CONDUCTORS)
    q = z.T @ load_block(blocks, cluster.block + BLOCK_P * area + upper, stride, _TILE, _TILE)
    if work.limit_offsets[index] >= 0:
        at_limit = work.limit_offsets[index] + LIMIT_C_TRANSPOSED * _TILE_SIZE * stride + tile
        q = q - load_block(work.limit_blocks, at_limit, stride, _TILE, _TILE)
    a = load_block(blocks, cluster.block + BLOCK_A * area + upper, stride, _TILE, _TILE)
    fa = view_block(factors, at_f, _TILE_SIZE, _TILE) @ a
    n = _view_result(arena, own, _S) @ fa - q
    g = view_block(blocks, cluster.block + BLOCK_A * area + lower, stride, _TILE) @ z
    _save_result(arena, tile, _FA, fa)
    _save_result(arena, tile, _N, n)
    _store_factor(factors, cluster, tile, _FACTOR_Q, q)
    _store_factor(factors, cluster, tile, _FACTOR_G, g)
    if cluster.has_control:
        d = load_block(blocks, cluster.block + BLOCK_D * area + upper, stride, _TILE, _TILE)
        solved_d = substitute_forward(_load_result(arena, own, _L_TRANSPOSED), d)
        scaled_d = scale_rows(solved_d, load_block(arena, _locate_result(own, _INVERSE_DELTA), 0, ONE, VECTOR))
        _save_result(arena, tile, _SOLVED_D, solved_d)
        _save_result(arena, tile, _SCALED_D, scaled_d)
        coupling = _view_factor(factors, cluster, tile, _FACTOR_G) @ resize_block(_load_result(arena, own, _FL), _TILE)
        x_transposed = substitute_forward(_load_result(arena, own, _M_TRANSPOSED), scaled_d - transpose_block(coupling))
        inverse_theta = load_block(arena, _locate_result(own, _INVERSE_THETA), 0, ONE, VECTOR)
        bus_x_transposed = _view_result(arena, own, _X_TRANSPOSED)
        scaled_x, scaled_y = scale_rows(x_transposed, inverse_theta), scale_rows(bus_x_transposed @ n, inverse_theta)
        save_updates(arena, tile, x_transposed, scaled_x, scaled_y)
        _store_factor(factors, cluster, tile, _FACTOR_D, bus_x_transposed.T @ scaled_x)
        fa = fa - bus_x_transposed.T @ scaled_y
    _store_factor(factors, cluster, tile, _FACTOR_A, fa)


class _Target(NamedTuple):
    """The block that receives a cluster's result: the parent's if the cluster is tiled, or else the scratch block."""

    block: int
    size: int
    stride: int
    first_transfer: int  # Negative for the scratch block.


@compile_inline
def _map_tile(transfers: RecordArray, target: _Target, index: int) -> int:
    if target.first_transfer < 0:
        return _TILE_SIZE * index
    return transfers[mark_nonnegative(target.first_transfer + index)].upstream + 0


@compile_inline
def _locate_target(target: _Target, matrix: int, row: int, column: int) -> int:
    return target.block + (matrix * target.size + row) * target.stride + column


@compile_inline
def _add_symmetric_pair(blocks: FloatArray, target: _Target, matrix: int, row: int, column: int, addend: Block) -> None:
    """Add a tile from off the cluster's diagonal, and its transpose, where the target needs them."""
    if row >= column:
        _add_tile(blocks, _locate_target(target, matrix, row, column), target.stride, addend)
    if row <= column or target.first_transfer < 0:
        transposed = transpose_block(resize_block(addend, _TILE))
        _add_tile(blocks, _locate_target(target, matrix, column, row), target.stride, transposed)


@compile_inline
def _add_right_sides(blocks: FloatArray, target: _Target, matrix: int, row: int, addend: Block) -> None:
    offset = _locate_target(target, matrix, row, target.size)
    store_block(blocks, offset, target.stride, load_block(blocks, offset, target.stride, _TILE, TWO) + addend)


@compile_inline
def _update_copies(arrays: PackedArrays, cluster: Record, target: _Target, matrix: int) -> None:
    """Add the new tiles of ``matrix`` that couple two copies to the target."""
    network, _, _, _, work = unpack_arrays(arrays)
    blocks, factors, arena, transfers = work.blocks, work.factors, work.arena, network.transfers
    size, tile_count = 2 * cluster.conductor_count, cluster.carried_count // TILE_CONDUCTOR_COUNT
    stride, has_control = compute_stride(size), cluster.has_control
    source = cluster.block + matrix * size * stride
    # The inner loop is over rows, because the vector stores to a tile overlap the next tile of its row.
    for column_index in range(tile_count):
        column, target_column = _TILE_SIZE * column_index, _map_tile(transfers, target, column_index)
        if matrix == BLOCK_P:
            first = _load_tile(factors, _locate_factor(cluster, column, _FACTOR_Q + 0), VECTOR_LENGTH + 0)
            second = _load_tile(factors, _locate_factor(cluster, column, _FACTOR_A + 0), VECTOR_LENGTH + 0)
        elif matrix == BLOCK_A:
            first, second = _load_result(arena, column, _FA), _load_result(arena, column, _SCALED_Y)
        else:
            first, second = _load_result(arena, column, _SCALED_D), _load_result(arena, column, _SCALED_X)
        for row_index in range(0 if matrix == BLOCK_A else column_index, tile_count):
            keep_loop_rolled()
            row, target_row = _TILE_SIZE * row_index, _map_tile(transfers, target, row_index)
            tile = _load_tile(blocks, source + row * stride + column, stride)
            if matrix == BLOCK_P:
                tile = tile - _view_result(arena, row, _FA).T @ first + _view_result(arena, row, _N).T @ second
                tile = symmetrize_block(tile) if row == column else tile
            elif matrix == BLOCK_A:
                tile = tile - _view_factor(factors, cluster, row, _FACTOR_G) @ first
                tile = tile - _view_result(arena, row, _X_TRANSPOSED).T @ second if has_control else tile
            else:
                tile = tile - _view_result(arena, row, _SOLVED_D).T @ first
                tile = tile + _view_result(arena, row, _X_TRANSPOSED).T @ second
            if matrix == BLOCK_A or row == column:
                _add_tile(blocks, _locate_target(target, matrix, target_row, target_column), target.stride, tile)
            else:
                _add_symmetric_pair(blocks, target, matrix, target_row, target_column, tile)


@compile_inline
def _update_couplings(
    arrays: PackedArrays, cluster: Record, target: _Target, index: int, bus: int, bus_factors: tuple[int, int, int, int]
) -> None:
    """Add the right-hand sides of a tile of copies to the target, and its couplings to the tile ``bus``, if any."""
    network, _, _, _, work = unpack_arrays(arrays)
    blocks, factors, arena, (_, at_q, at_a, _) = work.blocks, work.factors, work.arena, bus_factors
    own, size, tile = 2 * cluster.carried_count, 2 * cluster.conductor_count, _TILE_SIZE * index
    stride, row = compute_stride(size), _map_tile(network.transfers, target, index)
    at_right_sides = _locate_result(own, _TEMPORARY + 0) + _TILE_SIZE

    p = _view_result(arena, tile, _N).T @ _load_tile(factors, at_a, VECTOR_LENGTH + 0)
    p = p - _view_result(arena, tile, _FA).T @ _load_tile(factors, at_q, VECTOR_LENGTH + 0)
    _save_result(arena, own, _TEMPORARY, p)
    if bus >= 0:
        previous = _load_tile(blocks, cluster.block + (BLOCK_P * size + own) * stride + tile, stride)
        p = previous + resize_block(transpose_block(resize_block(p, _TILE)), VECTOR)
        _add_symmetric_pair(blocks, target, BLOCK_P + 0, bus, row, p)
    right_sides = load_block(blocks, cluster.block + (BLOCK_P * size + tile) * stride + size, stride, _TILE, TWO)
    right_sides = right_sides + load_block(arena, at_right_sides, VECTOR_LENGTH, _TILE, TWO)
    _add_right_sides(blocks, target, BLOCK_P + 0, row, right_sides)

    a = _load_tile(blocks, cluster.block + (BLOCK_A * size + tile) * stride + own, stride)
    a = a - _view_factor(factors, cluster, tile, _FACTOR_G) @ _load_result(arena, own, _FA)
    if cluster.has_control:
        a = a - _view_result(arena, tile, _X_TRANSPOSED).T @ _load_result(arena, own, _SCALED_Y)
    _save_result(arena, own, _TEMPORARY, a)
    if bus >= 0:
        _add_tile(blocks, _locate_target(target, BLOCK_A + 0, row, bus), target.stride, a)
        a = _load_tile(factors, _locate_factor(cluster, tile, _FACTOR_A + 0), VECTOR_LENGTH + 0)
        _add_tile(blocks, _locate_target(target, BLOCK_A + 0, bus, row), target.stride, a)
        if cluster.has_control:
            d = _load_tile(factors, _locate_factor(cluster, tile, _FACTOR_D + 0), VECTOR_LENGTH + 0)
            _add_symmetric_pair(blocks, target, BLOCK_D + 0, bus, row, d)
    _add_right_sides(blocks, target, BLOCK_A + 0, row, load_block(arena, at_right_sides, VECTOR_LENGTH, _TILE, TWO))
    _move_residuals(blocks, cluster.block + BLOCK_RESIDUALS * size * stride + tile, stride, target, row)


@compile_inline
def _move_residuals(blocks: FloatArray, source: int, stride: int, target: _Target, column: int) -> None:
    for side in range(2):
        residuals = load_block(blocks, source + side * stride, 0, ONE, _TILE)
        _add_row(blocks, _locate_target(target, BLOCK_RESIDUALS + 0, side, column), residuals)


@compile_inline
def _move_corner(blocks: FloatArray, cluster: Record, target: _Target, bus: int) -> None:
    """Add the bus's own result, which the scratch block holds as that of a three-phase cluster, to the target."""
    for matrix in range(BLOCK_D + cluster.has_control):
        keep_loop_rolled()
        source = SCRATCH_BLOCK + matrix * _TILE_LENGTH
        corner = _load_tile(blocks, source, VECTOR_LENGTH + 0)
        _add_tile(blocks, _locate_target(target, matrix, bus, bus), target.stride, corner)
        if matrix != BLOCK_D:
            _add_right_sides(
                blocks, target, matrix, bus, load_block(blocks, source + _TILE_SIZE, VECTOR_LENGTH, _TILE, TWO)
            )
    _move_residuals(blocks, SCRATCH_BLOCK + BLOCK_RESIDUALS * _TILE_LENGTH, VECTOR_LENGTH + 0, target, bus)


@compile_inline
def find_upstream_tile(transfers: RecordArray, cluster: Record) -> int:
    """Return the parent's tile to which a tiled cluster's branch leads, or -1 if the branch is empty."""
    last = transfers[mark_nonnegative(cluster.transfer_end - 1)]
    return last.upstream + 0 if last.own == 2 * cluster.carried_count else -1


@compile_subroutine
def eliminate_border(arrays: PackedArrays, index: int, bus_factors: tuple[int, int, int, int]) -> None:
    """Add the border to its ``_Target``, once the bus's results are saved and its factors are at these offsets."""
    network, _, _, _, work = unpack_arrays(arrays)
    cluster = network.clusters[index]
    own, size = 2 * cluster.carried_count, 2 * cluster.conductor_count
    block, first_transfer, bus = SCRATCH_BLOCK + 0, -1, own
    if cluster.is_tiled:
        parent, bus = network.clusters[mark_nonnegative(cluster.parent)], find_upstream_tile(network.transfers, cluster)
        block, size, first_transfer = parent.block + 0, 2 * parent.conductor_count, cluster.transfer_start + 0
    target = _Target(block, size, compute_stride(size), first_transfer)
    if cluster.is_tiled and bus >= 0:
        _move_corner(work.blocks, cluster, target, bus)
    for tile_index in range(own // _TILE_SIZE):
        keep_loop_rolled()
        tile = _TILE_SIZE * tile_index
        for line in range(5):  # The next clusters of the sweep up have about as much data per tile.
            prefetch_element(network.matrices, cluster.matrix - 4 * (tile + line + _TILE_SIZE))
        prefetch_range(
            work.factors, _locate_factor(cluster, tile + 2 * _TILE_SIZE, _FACTOR_G + 0), _FACTOR_COUNT * _TILE_LENGTH
        )
        _compute_results(arrays, index, tile, bus_factors[0])
        _update_couplings(arrays, cluster, target, tile_index, bus, bus_factors)
    _update_copies(arrays, cluster, target, BLOCK_P + 0)
    _update_copies(arrays, cluster, target, BLOCK_A + 0)
    if cluster.has_control:
        _update_copies(arrays, cluster, target, BLOCK_D + 0)


@compile_inline
def copy_upstream_tiles(arrays: PackedArrays, cluster: Record, parent: Record) -> None:
    """Do what ``transfers.transfer_from_parent`` does, for a tiled cluster."""
    network, _, _, _, work = unpack_arrays(arrays)
    blocks, size, parent_size = work.blocks, 2 * cluster.conductor_count, 2 * parent.conductor_count
    for side in range(2):
        target, source = cluster.block + side * size * VECTOR_LENGTH, parent.block + side * parent_size * VECTOR_LENGTH
        clear_range(blocks, target + size * VECTOR_LENGTH - _TILE_LENGTH, _TILE_LENGTH)
        for transfer in network.transfers[cluster.transfer_start : cluster.transfer_end]:
            keep_loop_rolled()
            columns = _load_tile(blocks, source + transfer.upstream * VECTOR_LENGTH, VECTOR_LENGTH + 0)
            store_block(blocks, target + transfer.own * VECTOR_LENGTH, VECTOR_LENGTH, columns)


@compile_inline
def substitute_border(arrays: PackedArrays, index: int) -> tuple[Block, Block]:
    """Write the copies' sensitivity columns; return their terms of the bus's ``i`` and of its ``m - Q v + E i``."""
    network, _, _, linearization, work = unpack_arrays(arrays)
    cluster, blocks, factors = network.clusters[index], work.blocks, work.factors
    own, size = 2 * cluster.carried_count, 2 * cluster.conductor_count
    length, upstream = size * VECTOR_LENGTH, cluster.block + 0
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
        store_block(linearization.currents, COLUMN_COUNT * (cluster.slot + tile), COLUMN_COUNT, zero)
        store_block(linearization.multipliers, COLUMN_COUNT * (cluster.slot + tile), COLUMN_COUNT, m)
        if work.limit_offsets[index] >= 0:
            store_block(work.limit_blocks, work.limit_offsets[index] + entry, VECTOR_LENGTH, v)
    return i, by_copies
