"""Blocks whose size is known only at run time, processed in static tiles. Kernels use them through ``blocks``.

At these sizes, BLAS spends more time packing and NumPy's operators more time indexing than either does on arithmetic.
Heap allocation and reference counting would cost as much again, so blocks come from an arena.
"""

import math
import operator
from collections.abc import Callable
from typing import Any, NamedTuple

from numba import types
from numba.extending import overload, overload_attribute

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.compilation import compile_inline, compile_subroutine
from tdopf.solver.static_blocks import ONE, TWO, load_static, make_size, store_static

# A product accumulates one vector per tile row, which hides the latency of the multiply-add.
_TILE_HEIGHT, _TILE_WIDTH = 6, 8
_TILE_ROWS, _TILE_COLUMNS = make_size(_TILE_HEIGHT), make_size(_TILE_WIDTH)


_ARENA_BLOCK_COUNT = 96


class DynamicSize(NamedTuple):
    length: int
    arena: FloatArray  # Its first vector holds the count of allocated elements, which follow it.


class DynamicBlock(NamedTuple):
    entries: FloatArray  # Padded to whole tiles. The padding never affects the other entries.
    row_count: int
    column_count: int
    arena: FloatArray


@compile_inline
def _pad_shape(row_count: int, column_count: int) -> tuple[int, int]:
    return row_count + -row_count % _TILE_HEIGHT, column_count + -column_count % _TILE_WIDTH


def compute_arena_length(largest_size: int) -> int:
    return _TILE_WIDTH + _ARENA_BLOCK_COUNT * math.prod(_pad_shape(largest_size, largest_size))


@compile_inline
def reset_arena(arena: FloatArray) -> None:
    arena[0] = 0.0


@compile_subroutine
def _allocate_block(arena: FloatArray, row_count: int, column_count: int) -> DynamicBlock:
    shape, start = _pad_shape(row_count, column_count), _TILE_WIDTH + int(arena[0])
    end = start + shape[0] * shape[1]
    if end > len(arena):
        raise MemoryError("arena is too short for the blocks allocated since release_blocks")
    arena[0] += end - start
    return DynamicBlock(arena[start:end].reshape(shape), row_count, column_count, arena)


@compile_subroutine
def make_zero_block(arena: FloatArray, row_count: int, column_count: int) -> DynamicBlock:
    block = _allocate_block(arena, row_count, column_count)
    for index in range(block.entries.size):
        block.entries.flat[index] = 0.0
    return block


@compile_inline
def _copy_rows(
    target: FloatArray,
    target_rows: tuple[int, int],
    source: FloatArray,
    source_rows: tuple[int, int],
    shape: tuple[int, int],
) -> None:
    """Copy a matrix; ``target_rows`` and ``source_rows`` are each an offset and a stride."""
    for row in range(shape[0]):
        at_target, at_source = target_rows[0] + row * target_rows[1], source_rows[0] + row * source_rows[1]
        if shape[1] < _TILE_WIDTH:
            for column in range(shape[1]):
                target.flat[at_target + column] = source.flat[at_source + column]
            continue
        for start in range(0, shape[1], _TILE_WIDTH):
            column = min(start, shape[1] - _TILE_WIDTH)  # The last vector overlaps the one before it.
            store_static(target, at_target + column, 0, load_static(source, at_source + column, 0, ONE, _TILE_COLUMNS))


@compile_subroutine
def load_real(array: FloatArray, offset: int, stride: int, row_count: int, columns: DynamicSize) -> DynamicBlock:
    column_count, arena = columns
    block = make_zero_block(arena, row_count, column_count)
    _copy_rows(block.entries, (0, block.entries.shape[1]), array, (offset, stride), (row_count, column_count))
    return block


@compile_subroutine
def load_complex(array: ComplexArray, offset: int, stride: int, row_count: int, columns: DynamicSize) -> DynamicBlock:
    column_count, arena = columns
    block = make_zero_block(arena, 2 * row_count, 2 * column_count)
    entries = block.entries
    for row in range(row_count):
        for column in range(column_count):
            value = array.flat[offset + row * stride + column]
            entries[2 * row, 2 * column] = entries[2 * row + 1, 2 * column + 1] = value.real
            entries[2 * row, 2 * column + 1], entries[2 * row + 1, 2 * column] = -value.imag, value.imag
    return block


@compile_subroutine
def store_dynamic(array: FloatArray, offset: int, stride: int, block: DynamicBlock) -> None:
    entries, row_count, column_count, _ = block
    _copy_rows(array, (offset, stride), entries, (0, entries.shape[1]), (row_count, column_count))


@compile_subroutine
def make_dynamic_diagonal(template: DynamicBlock, diagonal: float) -> DynamicBlock:
    block = make_zero_block(template.arena, template.row_count, template.column_count)
    for index in range(min(block.row_count, block.column_count)):
        block.entries[index, index] = diagonal
    return block


@compile_subroutine
def scale_dynamic(factor: float, block: DynamicBlock) -> DynamicBlock:
    result = _allocate_block(block.arena, block.row_count, block.column_count)
    source, target = block.entries, result.entries
    for index in range(0, source.size, _TILE_WIDTH):
        store_static(target, index, 0, factor * load_static(source, index, 0, ONE, _TILE_COLUMNS))
    return result


@compile_subroutine
def _add_scaled(block: DynamicBlock, factor: float, addend: DynamicBlock) -> DynamicBlock:
    result = _allocate_block(block.arena, block.row_count, block.column_count)
    first, second, total = block.entries, addend.entries, result.entries
    for index in range(0, first.size, _TILE_WIDTH):
        lanes = load_static(first, index, 0, ONE, _TILE_COLUMNS)
        if index < second.size:
            lanes = lanes + factor * load_static(second, index, 0, ONE, _TILE_COLUMNS)
        store_static(total, index, 0, lanes)
    return result


@compile_inline
def add_to_first_dynamic(block: DynamicBlock, addend: DynamicBlock) -> DynamicBlock:
    return _add_scaled(block, 1.0, addend)


def _subtract_blocks(left: DynamicBlock, right: DynamicBlock) -> DynamicBlock:
    return _add_scaled(left, -1.0, right)


def _multiply_blocks(left: DynamicBlock, right: DynamicBlock) -> DynamicBlock:
    factors, rows = left.entries, right.entries
    left_stride, stride = factors.shape[1], rows.shape[1]
    result = _allocate_block(left.arena, left.row_count, right.column_count)
    for row in range(0, len(factors), _TILE_HEIGHT):
        for column in range(0, stride, _TILE_WIDTH):
            factor = load_static(factors, row * left_stride, left_stride, _TILE_ROWS, ONE)
            tile = factor @ load_static(rows, column, 0, ONE, _TILE_COLUMNS)
            for k in range(1, left.column_count):
                factor = load_static(factors, row * left_stride + k, left_stride, _TILE_ROWS, ONE)
                tile = tile + factor @ load_static(rows, k * stride + column, 0, ONE, _TILE_COLUMNS)
            store_static(result.entries, row * stride + column, stride, tile)
    return result


def _transpose_block(block: DynamicBlock) -> DynamicBlock:
    result = make_zero_block(block.arena, block.column_count, block.row_count)
    source, target = block.entries, result.entries
    for row in range(0, block.row_count, 2):
        for column in range(0, block.column_count, 2):
            tile = load_static(source, row * source.shape[1] + column, source.shape[1], TWO, TWO)
            store_static(target, column * target.shape[1] + row, target.shape[1], tile.T)
    return result


@compile_inline
def subtract_row(entries: FloatArray, target: int, factor: float, source: int) -> None:
    """Subtract ``factor`` times row ``source`` from row ``target`` of a block's ``entries``."""
    stride = entries.shape[1]
    for column in range(0, stride, _TILE_WIDTH):
        lanes = load_static(entries, target * stride + column, 0, ONE, _TILE_COLUMNS)
        lanes = lanes - factor * load_static(entries, source * stride + column, 0, ONE, _TILE_COLUMNS)
        store_static(entries, target * stride + column, 0, lanes)


@compile_inline
def swap_and_scale_rows(entries: FloatArray, target: int, factor: float, source: int) -> None:
    """Swap two rows of a block's ``entries``, which may be the same row, then multiply row ``target`` by ``factor``."""
    stride = entries.shape[1]
    for column in range(0, stride, _TILE_WIDTH):
        at_target, at_source = target * stride + column, source * stride + column
        lanes = factor * load_static(entries, at_source, 0, ONE, _TILE_COLUMNS)
        store_static(entries, at_source, 0, load_static(entries, at_target, 0, ONE, _TILE_COLUMNS))
        store_static(entries, at_target, 0, lanes)


def _add_sizes(left: DynamicSize, right: DynamicSize) -> DynamicSize:
    return DynamicSize(left.length + right.length, left.arena)


def _has_class(operand: Any, expected: type) -> bool:
    return isinstance(operand, types.NamedTuple) and operand.instance_class is expected


def _define_operator(symbol: Callable[..., Any], right_class: type, implementation: Callable[..., Any]) -> None:
    overload(symbol, strict=False)(lambda _, right: implementation if _has_class(right, right_class) else None)


_define_operator(operator.add, DynamicSize, _add_sizes)
_define_operator(operator.add, DynamicBlock, add_to_first_dynamic)
_define_operator(operator.sub, DynamicBlock, _subtract_blocks)
_define_operator(operator.mul, DynamicBlock, scale_dynamic)
_define_operator(operator.matmul, DynamicBlock, _multiply_blocks)


@overload_attribute(types.NamedTuple, "T", strict=False)
def _select_transpose(block: Any) -> Any:
    return _transpose_block if _has_class(block, DynamicBlock) else None
