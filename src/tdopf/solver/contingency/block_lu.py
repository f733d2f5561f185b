"""Sparse LDU with 2x2 blocks in a static order, its selected inverse, and substitutions on SIMD lanes.

A block is a row of four values. A vector is [row, 2, lane]. A *path* is an ascending set of rows that contains their
ancestors in the elimination tree; a forward substitution stays on it, and a backward one needs no other rows.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike
from scipy import sparse

from tdopf.lanes import LANE_COUNT, allocate_lanes, convert_lanes, load_lanes, store_lanes
from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.transmission.formulation import UnsignedArray

_NEGLIGIBLE_ENTRY = 1e-15  # Products of smaller entries would be subnormal in float32, which is slow.

Block = tuple[float, float, float, float]


class BlockPattern(NamedTuple):
    row_start: UnsignedArray  # The blocks (row, column > row), by row.
    block_column: UnsignedArray
    column_start: UnsignedArray  # The same blocks by column.
    column_row: UnsignedArray
    column_block: UnsignedArray


class BlockMatrix(NamedTuple):
    """As factors, ``diagonal`` holds the pivots' inverses, and the others are unit triangular."""

    diagonal: FloatArray
    upper: FloatArray
    lower: FloatArray  # The block (column, row) of each block of the pattern.


class LaneFactors(NamedTuple):
    """Factors in the precision of the vectors. All lanes share them."""

    pattern: BlockPattern
    inverse: np.ndarray
    upper: np.ndarray
    lower: np.ndarray
    lower_by_column: np.ndarray


@compile_inline
def _get_block(blocks: np.ndarray, index: Any) -> Block:
    return blocks[index, 0], blocks[index, 1], blocks[index, 2], blocks[index, 3]


@compile_inline
def _set_block(blocks: FloatArray, index: Any, value: Block) -> None:
    blocks[index, 0], blocks[index, 1], blocks[index, 2], blocks[index, 3] = value


@compile_inline
def _multiply_blocks(a: Block, b: Block) -> Block:
    return a[0] * b[0] + a[1] * b[2], a[0] * b[1] + a[1] * b[3], a[2] * b[0] + a[3] * b[2], a[2] * b[1] + a[3] * b[3]


@compile_inline
def _subtract_product(total: Block, a: Block, b: Block) -> Block:
    first, second = total[0] - a[0] * b[0] - a[1] * b[2], total[1] - a[0] * b[1] - a[1] * b[3]
    return first, second, total[2] - a[2] * b[0] - a[3] * b[2], total[3] - a[2] * b[1] - a[3] * b[3]


@compile_in_place
def factor_matrix(pattern: BlockPattern, matrix: BlockMatrix) -> None:
    """Overwrite ``matrix`` with its factors. Those of a singular matrix are not finite."""
    start, column, (diagonal, upper, lower) = pattern.row_start, pattern.block_column, matrix
    for row in range(len(diagonal)):
        a, b, c, d = _get_block(diagonal, row)
        scale = 1 / (a * d - b * c)
        inverse = (d * scale, -b * scale, -c * scale, a * scale)
        _set_block(diagonal, row, inverse)
        for first in range(start[row], start[row + 1]):
            keep_loop_rolled()
            _set_block(lower, first, _multiply_blocks(_get_block(lower, first), inverse))
        for first in range(start[row], start[row + 1]):
            left, right, pivot = _get_block(lower, first), _get_block(upper, first), column[first]
            _set_block(diagonal, pivot, _subtract_product(_get_block(diagonal, pivot), left, right))
            target = np.uint64(start[pivot])
            for second in range(np.uint32(first + 1), start[row + 1]):
                while column[target] != column[second]:
                    target += np.uint64(1)
                _set_block(upper, target, _subtract_product(_get_block(upper, target), left, _get_block(upper, second)))
                below = _subtract_product(_get_block(lower, target), _get_block(lower, second), right)
                _set_block(lower, target, below)
                target += np.uint64(1)
            _set_block(upper, first, _multiply_blocks(inverse, right))


def invert_selected(pattern: BlockPattern, factors: BlockMatrix) -> BlockMatrix:
    """Return the blocks of the inverse that are in ``pattern``, by Takahashi's recurrence."""
    result = BlockMatrix(factors.diagonal.copy(), np.zeros_like(factors.upper), np.zeros_like(factors.lower))
    _fill_selected_inverse(pattern, factors, result)
    return result


@compile_in_place
def _fill_selected_inverse(pattern: BlockPattern, factors: BlockMatrix, result: BlockMatrix) -> None:
    start, column, (diagonal, upper, lower) = pattern.row_start, pattern.block_column, result
    for row in range(len(diagonal) - 1, -1, -1):
        for first in range(start[row], start[row + 1]):
            left, right, pivot = _get_block(factors.upper, first), _get_block(factors.lower, first), column[first]
            upper_sum = _subtract_product(_get_block(upper, first), left, _get_block(diagonal, pivot))
            lower_sum = _subtract_product(_get_block(lower, first), _get_block(diagonal, pivot), right)
            source = np.uint64(start[pivot])
            for second in range(np.uint32(first + 1), start[row + 1]):
                while column[source] != column[second]:
                    source += np.uint64(1)
                above, below = _get_block(upper, source), _get_block(lower, source)
                _set_block(upper, second, _subtract_product(_get_block(upper, second), left, above))
                _set_block(lower, second, _subtract_product(_get_block(lower, second), below, right))
                upper_sum = _subtract_product(upper_sum, _get_block(factors.upper, second), below)
                lower_sum = _subtract_product(lower_sum, above, _get_block(factors.lower, second))
                source += np.uint64(1)
            _set_block(upper, first, upper_sum)
            _set_block(lower, first, lower_sum)
            _set_block(diagonal, row, _subtract_product(_get_block(diagonal, row), left, lower_sum))


def build_lane_factors(
    pattern: BlockPattern, factors: BlockMatrix, dtype: DTypeLike, is_transposed: bool = False
) -> LaneFactors:
    inverse, upper, lower = (np.where(abs(blocks) < _NEGLIGIBLE_ENTRY, 0, blocks).astype(dtype) for blocks in factors)
    if is_transposed:
        inverse, upper, lower = (blocks.take([0, 2, 1, 3], axis=1) for blocks in (inverse, lower, upper))
    return LaneFactors(pattern, inverse, upper, lower, lower.take(pattern.column_block, axis=0))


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
def substitute_row_backward(factors: LaneFactors, row: Any, source: Any, solution: Any) -> tuple[Any, Any]:
    """Store and return one row of ``solution``. ``source`` has been substituted forward."""
    top, bottom, pattern = load_lanes(source, 2 * row), load_lanes(source, 2 * row + 1), factors.pattern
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
        substitute_row_backward(factors, path[position], source, solution)


@compile_subroutine
def substitute_path_forward(factors: LaneFactors, path: UnsignedArray, vector: Any) -> None:
    """``vector`` is zero outside ``path``."""
    pattern = factors.pattern
    for row in path:
        top, bottom = load_lanes(vector, 2 * row), load_lanes(vector, 2 * row + 1)
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            keep_loop_rolled()
            target, (a, b, c, d) = 2 * pattern.block_column[block], _get_block(factors.lower, block)
            store_lanes(vector, target, load_lanes(vector, target) - a * top - b * bottom)
            store_lanes(vector, target + 1, load_lanes(vector, target + 1) - c * top - d * bottom)


@compile_inline
def clear_rows(rows: UnsignedArray, vector: Any) -> None:
    for row in rows:
        store_lanes(vector, 2 * row, 0.0)
        store_lanes(vector, 2 * row + 1, 0.0)


@compile_in_place
def fill_path(pattern: BlockPattern, rows: IntegerArray, is_marked: BoolArray, path: UnsignedArray) -> int:
    """Write the path of ``rows`` into ``path``, and return its length. ``is_marked`` is false before and afterwards."""
    for start in rows:
        row = start
        while not is_marked[row]:
            is_marked[row] = True
            if pattern.row_start[row] < pattern.row_start[row + 1]:
                row = pattern.block_column[pattern.row_start[row]]
    length = 0
    for row in range(len(is_marked)):
        if is_marked[row]:
            path[length], is_marked[row] = row, False
            length += 1
    return length


def list_path(pattern: BlockPattern, rows: IntegerArray) -> UnsignedArray:
    path = np.empty(len(pattern.row_start) - 1, np.uint32)
    return path[: fill_path(pattern, rows, np.zeros(len(path), bool), path)]


def solve_sparse_columns(factors: LaneFactors, columns: sparse.csc_array, rows: IntegerArray) -> np.ndarray:
    """Return [row, 2, column]: ``rows`` of the solutions. Columns of zeros pad the last axis to whole vectors."""
    dtype, row_count = factors.inverse.dtype, len(factors.inverse)
    result = allocate_lanes(dtype, len(rows), 2, -(-columns.shape[1] // LANE_COUNT))
    unknown = columns.indices.astype(np.int64)
    entries = columns.indptr.astype(np.int64), unknown >> 1, unknown & 1, columns.data
    vectors = allocate_lanes(dtype, row_count, 2), allocate_lanes(dtype, row_count, 2)
    work = np.zeros(row_count, bool), np.empty(row_count, np.uint32)
    _solve_columns(factors, *entries, rows, list_path(factors.pattern, rows), *vectors, *work, result)
    return result.reshape(len(rows), 2, result.shape[2] * LANE_COUNT)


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
    is_marked: BoolArray,
    path: UnsignedArray,
    result: np.ndarray,
) -> None:
    group_count = result.shape[2]
    for group in range(group_count):
        first, stop = group * LANE_COUNT, min((group + 1) * LANE_COUNT, len(entry_start) - 1)
        for column in range(first, stop):
            for entry in range(entry_start[column], entry_start[column + 1]):
                vector[entry_row[entry], entry_axis[entry], column - first] += entry_value[entry]
        length = fill_path(factors.pattern, entry_row[entry_start[first] : entry_start[stop]], is_marked, path)
        substitute_path_forward(factors, path[:length], vector)
        substitute_path_backward(factors, result_path, vector, solution)
        clear_rows(path[:length], vector)
        for index in range(2 * len(rows)):
            store_lanes(result, index * group_count + group, load_lanes(solution, 2 * rows[index >> 1] + (index & 1)))
