"""Arrays of 4x4 blocks and of 4-vectors, and their products as SIMD values.

A block is one row of 16 lanes in row-major order, so that it fills the widest registers. ``*`` is elementwise.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.static_blocks import (
    FOUR,
    ONE,
    Block,
    BlockType,
    load_static,
    make_size,
    pack_rows,
    shuffle_lanes,
    store_static,
)

CACHE_LINE_BYTES = 64
_LANES, _BLOCK, _VECTOR = make_size(16), BlockType(1, 16), BlockType(1, 4)


def allocate_blocks(count: int) -> FloatArray:
    """Return uninitialized blocks aligned to cache lines."""
    storage = np.empty(16 * count + CACHE_LINE_BYTES // 8)
    start = -storage.ctypes.data % CACHE_LINE_BYTES // 8
    return storage[start : start + 16 * count].reshape(count, 4, 4)


@compile_inline
def get_block(blocks: FloatArray, index: int) -> Block:
    return load_static(blocks, 16 * index, 0, ONE, _LANES)


@compile_inline
def set_block(blocks: FloatArray, index: int, value: Block) -> None:
    store_static(blocks, 16 * index, 0, value)


@compile_inline
def get_vector(vectors: FloatArray, index: int) -> Block:
    return load_static(vectors, 4 * index, 0, ONE, FOUR)


@compile_inline
def set_vector(vectors: FloatArray, index: int, value: Block) -> None:
    store_static(vectors, 4 * index, 0, value)


def _define_shuffle(result: BlockType, select_lane: Callable[[int, int, int], int]) -> Any:
    """Return a function of a value and a constant ``k``, whose entry (row, column) is a lane of that value."""

    @intrinsic(prefer_literal=True)
    def shuffle_value(_: Any, value: Any, k: Any) -> Any:
        lanes = [select_lane(*divmod(lane, 4), k.literal_value) for lane in range(result.column_count)]

        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
            row = builder.extract_value(arguments[0], 0)
            return pack_rows(builder, [shuffle_lanes(builder, row, row, lanes)])

        return result(value, k), generate

    return shuffle_value


_repeat_row = _define_shuffle(_BLOCK, lambda _, column, k: 4 * k + column)
_repeat_column = _define_shuffle(_BLOCK, lambda row, _, k: 4 * row + k)
_repeat_row_as_column = _define_shuffle(_BLOCK, lambda row, _, k: 4 * k + row)
_swap_axes = _define_shuffle(_BLOCK, lambda row, column, _: 4 * column + row)
_get_row = _define_shuffle(_VECTOR, lambda _, column, k: 4 * k + column)


@compile_inline
def transpose_block(block: Block) -> Block:
    return _swap_axes(block, 0)


@compile_inline
def multiply_blocks(left: Block, right: Block) -> Block:
    total = _repeat_column(left, 0) * _repeat_row(right, 0) + _repeat_column(left, 1) * _repeat_row(right, 1)
    return total + _repeat_column(left, 2) * _repeat_row(right, 2) + _repeat_column(left, 3) * _repeat_row(right, 3)


@compile_inline
def subtract_product(total: Block, left: Block, blocks: FloatArray, index: int) -> Block:
    """Return ``total - left @ blocks[index]``. The loads repeat the rows, so a loop over ``index`` has no shuffle."""
    total = total - _repeat_column(left, 0) * _repeat_row(get_vector(blocks, 4 * index), 0)
    total = total - _repeat_column(left, 1) * _repeat_row(get_vector(blocks, 4 * index + 1), 0)
    total = total - _repeat_column(left, 2) * _repeat_row(get_vector(blocks, 4 * index + 2), 0)
    return total - _repeat_column(left, 3) * _repeat_row(get_vector(blocks, 4 * index + 3), 0)


@compile_inline
def compute_outer_product(column: Block, row: Block) -> Block:
    return _repeat_row_as_column(column, 0) * _repeat_row(row, 0)


@compile_inline
def scale_columns(block: Block, vector: Block) -> Block:
    return block * _repeat_row(vector, 0)


@compile_inline
def sum_rows(block: Block) -> Block:
    return (_get_row(block, 0) + _get_row(block, 2)) + (_get_row(block, 1) + _get_row(block, 3))


@compile_inline
def multiply_vector(vector: Block, block: Block) -> Block:
    """Return ``vector @ block``."""
    return sum_rows(_repeat_row_as_column(vector, 0) * block)


@intrinsic
def find_largest_lane(_: Any, block: Any) -> Any:
    """Return the lane of a NaN, or else of the largest magnitude without its last four bits, which hold the lane."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        words = ir.VectorType(ir.IntType(64), 16)
        magnitudes = builder.and_(
            builder.bitcast(builder.extract_value(arguments[0], 0), words), words([(1 << 63) - 16] * 16)
        )
        signature = ir.FunctionType(words.element, [words])
        find_maximum = builder.module.declare_intrinsic("llvm.vector.reduce.smax.v16i64", fnty=signature)
        key = builder.call(find_maximum, [builder.or_(magnitudes, words(list(range(16))))])
        return builder.and_(key, key.type(15))

    return types.intp(block), generate
