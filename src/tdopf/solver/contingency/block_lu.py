"""Sparse LDU with 2x2 blocks in a static order, its selected inverse, and substitutions on SIMD lanes.

A block is a row of four values. A vector is [row, 2, lane]. A *path* is an ascending set of rows that contains their
ancestors in the elimination tree; a forward substitution stays on it, and a backward one needs no other rows.
"""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray
from scipy import sparse

from tdopf.lanes import LANE_COUNT, allocate_lanes, convert_lanes, load_lanes, store_lanes, stream_lanes
from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.contingency.block_pairs import (
    PAIR_LENGTH,
    add_pairs,
    allocate_pairs,
    create_mirrored_pair,
    create_zero_pair,
    get_first_block,
    load_pair,
    mirror_pair,
    multiply_pairs,
    store_pair,
    subtract_pair_product,
)
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.transmission.formulation import UnsignedArray

_ROWS_PER_PASS = 512  # Of ``solve_sparse_columns``. With more, their path would leave the L2 cache.
_NEGLIGIBLE_ENTRY = 1e-15  # Products of smaller entries would be subnormal in float32, which is slow.

Block = tuple[float, float, float, float]
RowSet = NDArray[np.uint64]  # One bit per row.


class BlockPattern(NamedTuple):
    row_start: UnsignedArray  # The blocks (row, column > row), by row.
    block_column: UnsignedArray
    column_start: UnsignedArray  # The same blocks by column.
    column_row: UnsignedArray
    column_block: UnsignedArray


class BlockMatrix(NamedTuple):
    """As factors, ``diagonal`` holds the pivots' inverses, and the others are unit triangular."""

    diagonal: FloatArray  # [row]: the pair of its block and that block's transpose.
    # [block of the pattern]: the pair of the block (row, column) and the transpose of the block (column, row).
    # One further pair is padding.
    off_diagonal: FloatArray


class LaneFactors(NamedTuple):
    """Factors in the precision of the vectors. All lanes share them. A block is the first four values of its row."""

    pattern: BlockPattern
    inverse: np.ndarray
    upper: np.ndarray
    lower: np.ndarray  # Each block is transposed.


def allocate_matrix(pattern: BlockPattern) -> BlockMatrix:
    return BlockMatrix(allocate_pairs(len(pattern.row_start) - 1), allocate_pairs(len(pattern.block_column) + 1))


@compile_inline
def _get_block(blocks: np.ndarray, index: Any) -> Block:
    return blocks[index, 0], blocks[index, 1], blocks[index, 2], blocks[index, 3]


def factor_matrix(pattern: BlockPattern, matrix: BlockMatrix) -> None:
    """Overwrite ``matrix`` with its factors. Those of a singular matrix are not finite."""
    _factor_rows(pattern, matrix, allocate_pairs(len(matrix.diagonal)), np.empty(len(matrix.diagonal), np.uint32))


@compile_in_place
def _factor_rows(
    pattern: BlockPattern, matrix: BlockMatrix, pivots: FloatArray, block_of_column: UnsignedArray
) -> None:
    """Left-looking: each row reads its descendants and writes only itself."""
    start, column, (diagonal, pairs) = pattern.row_start, pattern.block_column, matrix
    for row in range(len(diagonal)):
        for block in range(start[row], start[row + 1]):
            keep_loop_rolled()
            block_of_column[column[block]] = block
        pivot, entry, stop = load_pair(diagonal, row), pattern.column_start[row], pattern.column_start[row + 1]
        while entry < stop:
            if entry + 3 < stop and _is_supernode(pattern, entry, 4):
                pivot, entry = _subtract_four_rows(pattern, pairs, pivots, block_of_column, entry, pivot), entry + 4
            else:
                pivot, entry = _subtract_row(pattern, pairs, pivots, block_of_column, entry, pivot), entry + 1
        a, b, c, d = get_first_block(pivot)
        scale = 1 / (a * d - b * c)
        inverse = create_mirrored_pair((d * scale, -b * scale, -c * scale, a * scale))
        store_pair(pivots, row, create_mirrored_pair((a, b, c, d)))
        store_pair(diagonal, row, inverse)
        for block in range(start[row], start[row + 1]):
            keep_loop_rolled()
            store_pair(pairs, block, multiply_pairs(inverse, load_pair(pairs, block)))


@compile_inline
def _is_supernode(pattern: BlockPattern, entry: Any, row_count: int) -> bool:
    """Return whether the rows of ``row_count`` entries of one column have the same columns after that one."""
    start, first_row = pattern.row_start, pattern.column_row[entry]
    length = start[first_row + 1] - pattern.column_block[entry]
    for offset in range(1, row_count):
        row = pattern.column_row[entry + offset]
        is_parent = pattern.block_column[start[pattern.column_row[entry + offset - 1]]] == row
        if not is_parent or start[row + 1] - pattern.column_block[entry + offset] != length:
            return False
    return True


@compile_inline
def _compute_multiplier(pattern: BlockPattern, pairs: FloatArray, pivots: FloatArray, entry: Any) -> tuple[Any, Any]:
    """Return the block of ``entry``, and the pair by which its row is multiplied."""
    block = np.uint64(pattern.column_block[entry])
    return block, multiply_pairs(mirror_pair(load_pair(pairs, block)), load_pair(pivots, pattern.column_row[entry]))


@compile_inline
def _subtract_row(
    pattern: BlockPattern, pairs: FloatArray, pivots: FloatArray, block_of_column: UnsignedArray, entry: Any, pivot: Any
) -> Any:
    first, multiplier = _compute_multiplier(pattern, pairs, pivots, entry)
    for block in range(np.uint32(first + np.uint64(1)), pattern.row_start[pattern.column_row[entry] + 1]):
        keep_loop_rolled()
        target = block_of_column[pattern.block_column[block]]
        store_pair(pairs, target, subtract_pair_product(load_pair(pairs, target), multiplier, load_pair(pairs, block)))
    return subtract_pair_product(pivot, multiplier, load_pair(pairs, first))


@compile_inline
def _subtract_four_rows(
    pattern: BlockPattern, pairs: FloatArray, pivots: FloatArray, block_of_column: UnsignedArray, entry: Any, pivot: Any
) -> Any:
    rows = (
        _compute_multiplier(pattern, pairs, pivots, entry),
        _compute_multiplier(pattern, pairs, pivots, entry + 1),
        _compute_multiplier(pattern, pairs, pivots, entry + 2),
        _compute_multiplier(pattern, pairs, pivots, entry + 3),
    )
    first = rows[0][0]
    for offset in range(np.uint64(1), np.uint64(pattern.row_start[pattern.column_row[entry] + 1]) - first):
        keep_loop_rolled()
        target = block_of_column[pattern.block_column[first + offset]]
        store_pair(pairs, target, _subtract_four_products(load_pair(pairs, target), rows, pairs, offset))
    return add_pairs(pivot, _subtract_four_products(create_zero_pair(), rows, pairs, np.uint64(0)))


@compile_inline
def _subtract_four_products(total: Any, rows: Any, pairs: FloatArray, offset: Any) -> Any:
    total = subtract_pair_product(total, rows[0][1], load_pair(pairs, rows[0][0] + offset))
    total = subtract_pair_product(total, rows[1][1], load_pair(pairs, rows[1][0] + offset))
    total = subtract_pair_product(total, rows[2][1], load_pair(pairs, rows[2][0] + offset))
    return subtract_pair_product(total, rows[3][1], load_pair(pairs, rows[3][0] + offset))


def invert_selected(pattern: BlockPattern, factors: BlockMatrix) -> BlockMatrix:
    """Return the blocks of the inverse that are in ``pattern``, by Takahashi's recurrence."""
    result = allocate_matrix(pattern)
    _fill_selected_inverse(pattern, factors, result)
    return result


@compile_in_place
def _fill_selected_inverse(pattern: BlockPattern, factors: BlockMatrix, result: BlockMatrix) -> None:
    start, column, (diagonal, pairs) = pattern.row_start, pattern.block_column, result
    for row in range(len(diagonal) - 1, -1, -1):
        own = load_pair(factors.diagonal, row)
        for first in range(start[row], start[row + 1]):
            factor, pivot = load_pair(factors.off_diagonal, first), column[first]
            total = subtract_pair_product(load_pair(pairs, first), factor, load_pair(diagonal, pivot))
            source = np.uint64(start[pivot])
            for second in range(np.uint32(first + 1), start[row + 1]):
                while column[source] != column[second]:
                    source += np.uint64(1)
                known = load_pair(pairs, source)
                store_pair(pairs, second, subtract_pair_product(load_pair(pairs, second), factor, known))
                other = load_pair(factors.off_diagonal, second)
                total = add_pairs(total, subtract_pair_product(create_zero_pair(), other, mirror_pair(known)))
                source += np.uint64(1)
            store_pair(pairs, first, total)
            own = subtract_pair_product(own, factor, mirror_pair(total))
        store_pair(diagonal, row, own)


def solve_system(pattern: BlockPattern, factors: BlockMatrix, vector: FloatArray) -> None:
    """Overwrite the right-hand side ``vector[row, 2]`` with the solution."""
    substitute_forward(pattern, factors, vector)
    substitute_backward(pattern, factors, vector)


@compile_in_place
def substitute_forward(pattern: BlockPattern, factors: BlockMatrix, vector: FloatArray) -> None:
    start, column, pairs = pattern.row_start, pattern.block_column, factors.off_diagonal
    for row in range(len(vector)):
        top, bottom = vector[row, 0], vector[row, 1]
        for block in range(start[row], start[row + 1]):
            keep_loop_rolled()
            vector[column[block], 0] -= pairs[block, 4] * top + pairs[block, 6] * bottom
            vector[column[block], 1] -= pairs[block, 5] * top + pairs[block, 7] * bottom


@compile_in_place
def substitute_backward(pattern: BlockPattern, factors: BlockMatrix, vector: FloatArray) -> None:
    start, column, (diagonal, pairs) = pattern.row_start, pattern.block_column, factors
    for row in range(len(vector) - 1, -1, -1):
        a, b, c, d = _get_block(diagonal, row)
        first, second = a * vector[row, 0] + b * vector[row, 1], c * vector[row, 0] + d * vector[row, 1]
        for block in range(start[row], start[row + 1]):
            keep_loop_rolled()
            (a, b, c, d), top, bottom = _get_block(pairs, block), vector[column[block], 0], vector[column[block], 1]
            first, second = first - (a * top + b * bottom), second - (c * top + d * bottom)
        vector[row, 0], vector[row, 1] = first, second


def get_lane_factors(pattern: BlockPattern, factors: BlockMatrix) -> LaneFactors:
    """Return float64 views of ``factors``."""
    values = factors.off_diagonal.ravel()
    upper, lower = (values[start : start - PAIR_LENGTH].reshape(-1, PAIR_LENGTH) for start in (0, PAIR_LENGTH // 2))
    return LaneFactors(pattern, factors.diagonal, upper, lower)


def convert_to_single(factors: LaneFactors) -> LaneFactors:
    arrays = [np.empty((len(blocks), 4), np.float32) for blocks in factors[1:]]
    for source, target in zip(factors[1:], arrays, strict=True):
        _round_blocks(source, target)
    return LaneFactors(factors.pattern, *arrays)


def transpose_factors(factors: LaneFactors) -> LaneFactors:
    return LaneFactors(factors.pattern, factors.inverse.take([0, 2, 1, 3], axis=1), factors.lower, factors.upper)


@compile_in_place
def _round_blocks(source: FloatArray, target: np.ndarray) -> None:
    for block in range(len(target)):
        for index in range(4):
            value = source[block, index]
            target[block, index] = 0.0 if abs(value) < _NEGLIGIBLE_ENTRY else value


@compile_inline
def subtract_row_terms(
    first: Any, second: Any, blocks: np.ndarray, start: UnsignedArray, index: UnsignedArray, row: Any, vector: Any
) -> tuple[Any, Any]:
    """Return ``(first, second)`` minus the product of a sparse row of ``blocks`` and ``vector``."""
    third = fourth = convert_lanes(0.0, vector)
    for entry in range(start[row], start[row + 1]):
        keep_loop_rolled()
        top, bottom = load_lanes(vector, 2 * index[entry]), load_lanes(vector, 2 * index[entry] + 1)
        first, third = first - blocks[entry, 0] * top, third - blocks[entry, 1] * bottom
        second, fourth = second - blocks[entry, 2] * top, fourth - blocks[entry, 3] * bottom
    return first + third, second + fourth


@compile_inline
def substitute_row_backward(factors: LaneFactors, row: Any, top: Any, bottom: Any, solution: Any) -> tuple[Any, Any]:
    """Store and return one row of ``solution``. ``(top, bottom)`` is that row after the forward substitution."""
    pattern = factors.pattern
    a, b, c, d = _get_block(factors.inverse, row)
    first, second = subtract_row_terms(
        a * top + b * bottom,
        c * top + d * bottom,
        factors.upper,
        pattern.row_start,
        pattern.block_column,
        row,
        solution,
    )
    store_lanes(solution, 2 * row, first)
    store_lanes(solution, 2 * row + 1, second)
    return first, second


@compile_subroutine
def substitute_path_backward(factors: LaneFactors, path: UnsignedArray, source: Any, solution: Any) -> None:
    for position in range(len(path) - 1, -1, -1):
        row = path[position]
        substitute_row_backward(factors, row, load_lanes(source, 2 * row), load_lanes(source, 2 * row + 1), solution)


@compile_subroutine
def substitute_path_forward(factors: LaneFactors, path: UnsignedArray, vector: Any) -> None:
    """``vector`` is zero outside ``path``."""
    pattern = factors.pattern
    for row in path:
        top, bottom = load_lanes(vector, 2 * row), load_lanes(vector, 2 * row + 1)
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            keep_loop_rolled()
            target, (a, c, b, d) = 2 * pattern.block_column[block], _get_block(factors.lower, block)
            store_lanes(vector, target, load_lanes(vector, target) - a * top - b * bottom)
            store_lanes(vector, target + 1, load_lanes(vector, target + 1) - c * top - d * bottom)


@compile_inline
def clear_rows(rows: UnsignedArray, vector: Any) -> None:
    for row in rows:
        store_lanes(vector, 2 * row, 0.0)
        store_lanes(vector, 2 * row + 1, 0.0)


def allocate_row_set(row_count: int) -> RowSet:
    return np.zeros(-(-row_count // 64), np.uint64)


@compile_inline
def mark_path(pattern: BlockPattern, start: Any, marked: RowSet) -> None:
    """Add the row ``start`` and its ancestors to ``marked``."""
    row = np.uint32(start)
    while not (marked[row >> 6] >> np.uint64(row & 63)) & np.uint64(1):
        marked[row >> 6] |= np.uint64(1) << np.uint64(row & 63)
        if pattern.row_start[row] < pattern.row_start[row + 1]:
            row = pattern.block_column[pattern.row_start[row]]


@compile_in_place
def fill_path(pattern: BlockPattern, rows: IntegerArray, marked: RowSet, path: UnsignedArray) -> int:
    """Write the path of ``rows`` and of ``marked`` into ``path``, and return its length. ``marked`` becomes empty."""
    for row in rows:
        mark_path(pattern, row, marked)
    length = 0
    for index in range(len(marked)):
        word, marked[index] = marked[index], 0
        while word:
            path[length], word = 64 * index + np.int64(trailing_zeros(word)), word & (word - np.uint64(1))
            length += 1
    return length


def list_path(pattern: BlockPattern, rows: IntegerArray) -> UnsignedArray:
    path = np.empty(len(pattern.row_start) - 1, np.uint32)
    return path[: fill_path(pattern, rows, allocate_row_set(len(path)), path)]


def solve_sparse_columns(
    factors: LaneFactors, columns: sparse.csc_array, rows: IntegerArray, first_axis: int = 0
) -> np.ndarray:
    """Return [row, axis from ``first_axis``, column]: ``rows`` of the solutions, with columns of zeros as padding."""
    dtype, row_count, group_count = factors.inverse.dtype, len(factors.inverse), -(-columns.shape[1] // LANE_COUNT)
    result = allocate_lanes(dtype, len(rows), 2 - first_axis, group_count, is_cleared=False)
    unknown = columns.indices.astype(np.int64)
    entries = columns.indptr.astype(np.int64), unknown >> 1, unknown & 1, columns.data
    vectors = allocate_lanes(dtype, row_count, 2), allocate_lanes(dtype, row_count, 2, is_cleared=False)
    work = allocate_row_set(row_count), np.empty(row_count, np.uint32)
    # Each pass repeats the forward substitutions, which repays only if the factors are small beside the result.
    pass_count = len(rows) // _ROWS_PER_PASS if len(rows) * group_count > len(factors.upper) else 1
    size = -(-len(rows) // max(pass_count, 1))
    for start in range(0, len(rows), size or 1):
        part = slice(start, start + size)
        _solve_columns(
            factors, *entries, rows[part], list_path(factors.pattern, rows[part]), *vectors, *work, result[part]
        )
    return result.reshape(len(rows), 2 - first_axis, group_count * LANE_COUNT)


@compile_in_place
def _solve_columns(
    factors: LaneFactors,
    entry_start: IntegerArray,
    entry_row: IntegerArray,
    entry_axis: IntegerArray,
    entry_value: FloatArray,
    rows: IntegerArray,
    result_path: UnsignedArray,
    vector: np.ndarray,
    solution: np.ndarray,
    marked: RowSet,
    path: UnsignedArray,
    result: np.ndarray,
) -> None:
    _, axis_count, group_count, _ = result.shape
    for group in range(group_count):
        first, stop = group * LANE_COUNT, min((group + 1) * LANE_COUNT, len(entry_start) - 1)
        for column in range(first, stop):
            for entry in range(entry_start[column], entry_start[column + 1]):
                vector[entry_row[entry], entry_axis[entry], column - first] += entry_value[entry]
        length = fill_path(factors.pattern, entry_row[entry_start[first] : entry_start[stop]], marked, path)
        substitute_path_forward(factors, path[:length], vector)
        substitute_path_backward(factors, result_path, vector, solution)
        clear_rows(path[:length], vector)
        for index, row in enumerate(rows):
            for axis in range(axis_count):
                keep_loop_rolled()
                values = load_lanes(solution, 2 * row + 2 - axis_count + axis)
                stream_lanes(result, (index * axis_count + axis) * group_count + group, values)
