"""Blocks whose size is known only at run time, processed in static tiles. Kernels use them through ``blocks``.

At these sizes, BLAS spends more time packing and NumPy's operators more time indexing than either does on arithmetic.
"""

import operator
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numba import types
from numba.extending import overload, overload_attribute

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.compilation import compile_inline, compile_subroutine
from tdopf.solver.static_blocks import ONE, TWO, load_static, make_size, store_static

# A product accumulates one vector per tile row, which hides the latency of the multiply-add.
_TILE_HEIGHT, _TILE_WIDTH = 6, 8
_TILE_ROWS, _TILE_COLUMNS = make_size(_TILE_HEIGHT), make_size(_TILE_WIDTH)


class DynamicBlock(NamedTuple):
    entries: FloatArray  # Padded to whole tiles. The padding never affects the other entries.
    row_count: int
    column_count: int


@compile_subroutine
def allocate_block(row_count: int, column_count: int) -> DynamicBlock:
    shape = (row_count + -row_count % _TILE_HEIGHT, column_count + -column_count % _TILE_WIDTH)
    return DynamicBlock(np.zeros(shape), row_count, column_count)


@compile_inline
def _copy_range(target: FloatArray, target_start: int, source: FloatArray, source_start: int, count: int) -> None:
    tiled_count = count - count % _TILE_WIDTH
    for index in range(0, tiled_count, _TILE_WIDTH):
        store_static(target, target_start + index, 0, load_static(source, source_start + index, 0, ONE, _TILE_COLUMNS))
    for index in range(tiled_count, count):
        target.flat[target_start + index] = source.flat[source_start + index]


@compile_subroutine
def load_real(array: FloatArray, offset: int, stride: int, row_count: int, column_count: int) -> DynamicBlock:
    block = allocate_block(row_count, column_count)
    for row in range(row_count):
        _copy_range(block.entries, row * block.entries.shape[1], array, offset + row * stride, column_count)
    return block


@compile_subroutine
def load_complex(array: ComplexArray, offset: int, stride: int, row_count: int, column_count: int) -> DynamicBlock:
    block = allocate_block(2 * row_count, 2 * column_count)
    entries = block.entries
    for row in range(row_count):
        for column in range(column_count):
            value = array.flat[offset + row * stride + column]
            entries[2 * row, 2 * column] = entries[2 * row + 1, 2 * column + 1] = value.real
            entries[2 * row, 2 * column + 1], entries[2 * row + 1, 2 * column] = -value.imag, value.imag
    return block


@compile_subroutine
def store_dynamic(array: FloatArray, offset: int, stride: int, block: DynamicBlock) -> None:
    for row in range(block.row_count):
        _copy_range(array, offset + row * stride, block.entries, row * block.entries.shape[1], block.column_count)


@compile_subroutine
def make_dynamic_diagonal(template: DynamicBlock, diagonal: float) -> DynamicBlock:
    block = allocate_block(template.row_count, template.column_count)
    for index in range(min(block.row_count, block.column_count)):
        block.entries[index, index] = diagonal
    return block


@compile_subroutine
def scale_dynamic(factor: float, block: DynamicBlock) -> DynamicBlock:
    source, target = block.entries, np.empty(block.entries.shape)
    for index in range(0, source.size, _TILE_WIDTH):
        store_static(target, index, 0, factor * load_static(source, index, 0, ONE, _TILE_COLUMNS))
    return DynamicBlock(target, block.row_count, block.column_count)


@compile_subroutine
def _add_scaled(block: DynamicBlock, factor: float, addend: DynamicBlock) -> DynamicBlock:
    first, second, total = block.entries, addend.entries, np.empty(block.entries.shape)
    for index in range(0, first.size, _TILE_WIDTH):
        lanes = load_static(first, index, 0, ONE, _TILE_COLUMNS)
        if index < second.size:
            lanes = lanes + factor * load_static(second, index, 0, ONE, _TILE_COLUMNS)
        store_static(total, index, 0, lanes)
    return DynamicBlock(total, block.row_count, block.column_count)


@compile_inline
def add_to_first_dynamic(block: DynamicBlock, addend: DynamicBlock) -> DynamicBlock:
    return _add_scaled(block, 1.0, addend)


def _subtract_blocks(left: DynamicBlock, right: DynamicBlock) -> DynamicBlock:
    return _add_scaled(left, -1.0, right)


def _multiply_blocks(left: DynamicBlock, right: DynamicBlock) -> DynamicBlock:
    factors, rows = left.entries, right.entries
    left_stride, stride = factors.shape[1], rows.shape[1]
    product = np.empty((len(factors), stride))
    for row in range(0, len(factors), _TILE_HEIGHT):
        for column in range(0, stride, _TILE_WIDTH):
            factor = load_static(factors, row * left_stride, left_stride, _TILE_ROWS, ONE)
            tile = factor @ load_static(rows, column, 0, ONE, _TILE_COLUMNS)
            for k in range(1, left.column_count):
                factor = load_static(factors, row * left_stride + k, left_stride, _TILE_ROWS, ONE)
                tile = tile + factor @ load_static(rows, k * stride + column, 0, ONE, _TILE_COLUMNS)
            store_static(product, row * stride + column, stride, tile)
    return DynamicBlock(product, left.row_count, right.column_count)


def _transpose_block(block: DynamicBlock) -> DynamicBlock:
    result = allocate_block(block.column_count, block.row_count)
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


def _is_dynamic(operand: Any) -> bool:
    return isinstance(operand, types.NamedTuple) and operand.instance_class is DynamicBlock


def _define_operator(symbol: Callable[..., Any], implementation: Callable[..., DynamicBlock]) -> None:
    overload(symbol, strict=False)(lambda _, right: implementation if _is_dynamic(right) else None)


_define_operator(operator.add, add_to_first_dynamic)
_define_operator(operator.sub, _subtract_blocks)
_define_operator(operator.mul, scale_dynamic)
_define_operator(operator.matmul, _multiply_blocks)
overload_attribute(types.NamedTuple, "T", strict=False)(lambda block: _transpose_block if _is_dynamic(block) else None)
