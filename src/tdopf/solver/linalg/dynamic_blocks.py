"""Blocks whose size is known only at run time, processed in static tiles. Kernels use them through ``blocks``.

At these sizes, BLAS spends more time packing and NumPy's operators more time indexing than either does on arithmetic.
Heap allocation and reference counting would cost as much again, so blocks come from an arena.
"""

import operator
from collections.abc import Callable
from typing import Any, NamedTuple

from numba import types
from numba.extending import overload, overload_attribute

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import (
    INLINE_OPTIONS,
    compile_inline,
    compile_subroutine,
    keep_loop_rolled,
    prevent_inlining,
)
from tdopf.solver.linalg.static_blocks import (
    ONE,
    TWO,
    VECTOR,
    VECTOR_LENGTH,
    Pointer,
    get_pointer,
    load_static,
    make_size,
    make_static_diagonal,
    store_static,
    transpose_static,
)

# A product accumulates one vector per tile row, which hides the latency of the multiply-add.
_TILE_HEIGHT = 6
_TILE_ROWS = make_size(_TILE_HEIGHT)
_ARENA_BLOCK_COUNT = 96
_USED_LENGTH, _CAPACITY = range(2)  # The header, in an arena's first vector.


class DynamicSize(NamedTuple):
    length: int
    arena: Pointer


class DynamicBlock(NamedTuple):
    entries: Pointer  # Padded to whole tiles. The padding never affects the other entries.
    row_count: int
    column_count: int
    stride: int
    arena: Pointer


class DynamicView(NamedTuple):
    """The left operand of a product, which reads it in whole tiles."""

    entries: Pointer
    row_count: int
    row_stride: int
    column_stride: int


@compile_inline
def _pad_shape(row_count: int, column_count: int) -> tuple[int, int]:
    return row_count + -row_count % _TILE_HEIGHT, (column_count + VECTOR_LENGTH - 1) & -VECTOR_LENGTH


def compute_arena_length(row_count: int, column_count: int) -> int:
    height, stride = _pad_shape(row_count, column_count)
    return VECTOR_LENGTH + _ARENA_BLOCK_COUNT * height * stride


@compile_inline
def make_dynamic_size(length: int, arena: FloatArray) -> DynamicSize:
    """Return a size whose blocks are allocated in ``arena``. This invalidates the arena's earlier blocks."""
    arena[_USED_LENGTH], arena[_CAPACITY] = VECTOR_LENGTH, len(arena)
    return DynamicSize(length + 0, get_pointer(arena, 0))


@compile_subroutine
def allocate_block(arena: Pointer, shape: tuple[int, int]) -> DynamicBlock:
    (height, stride), start = _pad_shape(*shape), int(arena[_USED_LENGTH])
    arena[_USED_LENGTH] = start + height * stride
    if arena[_USED_LENGTH] > arena[_CAPACITY]:
        raise MemoryError("arena is too short for the blocks allocated since make_dynamic_size")
    return DynamicBlock(get_pointer(arena, start), shape[0], shape[1], stride, arena)


@compile_subroutine
def store_dynamic(target: Pointer, stride: int, block: DynamicBlock) -> None:
    prevent_inlining()
    for row in range(block.row_count):
        for column in range(0, block.column_count, VECTOR_LENGTH):
            keep_loop_rolled()
            lanes = load_static(block.entries, row * block.stride + column, 0, ONE, VECTOR)
            store_static(target, row * stride + column, 0, lanes)


@compile_subroutine
def _make_zero_block(arena: Pointer, shape: tuple[int, int]) -> DynamicBlock:
    prevent_inlining()
    block = allocate_block(arena, shape)
    for index in range(0, block.row_count * block.stride, VECTOR_LENGTH):
        keep_loop_rolled()
        store_static(block.entries, index, 0, make_static_diagonal(load_static(arena, 0, 0, ONE, VECTOR), 0.0))
    return block


@compile_subroutine
def load_real(source: Pointer, stride: int, shape: tuple[int, int], columns: DynamicSize) -> DynamicBlock:
    """Read a matrix of ``shape``, with an even column count, and extend it with zeros to ``columns``."""
    prevent_inlining()
    whole_count, result_shape = shape[1] & -VECTOR_LENGTH, (shape[0], columns.length)
    is_whole = whole_count == columns.length
    block = allocate_block(columns.arena, result_shape) if is_whole else _make_zero_block(columns.arena, result_shape)
    store_dynamic(block.entries, block.stride, DynamicBlock(source, shape[0], whole_count, stride, block.arena))
    for column in range(whole_count, shape[1], 2):
        for row in range(shape[0]):
            keep_loop_rolled()
            pair = load_static(source, row * stride + column, 0, ONE, TWO)
            store_static(block.entries, row * block.stride + column, 0, pair)
    return block


@compile_subroutine
def load_complex(source: Pointer, stride: int, shape: tuple[int, int], columns: DynamicSize) -> DynamicBlock:
    prevent_inlining()
    block = _make_zero_block(columns.arena, (2 * shape[0], 2 * columns.length))
    for row in range(shape[0]):
        for column in range(shape[1]):
            keep_loop_rolled()
            tile = load_static(source, row * stride + column, 0, ONE, ONE)
            store_static(block.entries, 2 * (row * block.stride + column), block.stride, tile)
    return block


@compile_subroutine
def copy_block(block: DynamicBlock) -> DynamicBlock:
    prevent_inlining()
    result = allocate_block(block.arena, (block.row_count, block.column_count))
    store_dynamic(result.entries, result.stride, block)
    return result


@compile_subroutine
def resize_dynamic(block: DynamicBlock, column_count: int) -> DynamicBlock:
    prevent_inlining()
    entries, row_count, old_count, stride, arena = block
    if column_count <= old_count:
        return DynamicBlock(entries, row_count, column_count, stride, arena)
    return load_real(entries, stride, (row_count, old_count), DynamicSize(column_count, arena))


@compile_subroutine
def make_dynamic_diagonal(template: DynamicBlock, diagonal: float) -> DynamicBlock:
    prevent_inlining()
    block = _make_zero_block(template.arena, (template.row_count, template.column_count))
    for index in range(block.row_count):
        keep_loop_rolled()
        block.entries[index * (block.stride + 1)] = diagonal
    return block


@compile_subroutine
def scale_dynamic_rows(block: DynamicBlock, factors: DynamicBlock) -> DynamicBlock:
    prevent_inlining()
    result = allocate_block(block.arena, (block.row_count, block.column_count))
    for column in range(0, block.column_count, VECTOR_LENGTH):
        for row in range(block.row_count):
            keep_loop_rolled()
            lanes = load_static(block.entries, row * block.stride + column, 0, ONE, VECTOR)
            store_static(result.entries, row * result.stride + column, 0, factors.entries[row] * lanes)
    return result


@compile_subroutine
def add_dynamic_right_side(block: DynamicBlock, addend: DynamicBlock) -> DynamicBlock:
    prevent_inlining()
    result = copy_block(block)
    for row in range(block.row_count):
        keep_loop_rolled()
        result.entries[row * result.stride + block.row_count] += addend.entries[row]
    return result


@compile_subroutine
def _add_scaled(block: DynamicBlock, factor: float, addend: DynamicBlock) -> DynamicBlock:
    prevent_inlining()
    result = allocate_block(block.arena, (block.row_count, block.column_count))
    for row in range(0, block.row_count, _TILE_HEIGHT):
        for column in range(0, block.column_count, VECTOR_LENGTH):
            keep_loop_rolled()
            first = load_static(block.entries, row * block.stride + column, block.stride, _TILE_ROWS, VECTOR)
            second = load_static(addend.entries, row * addend.stride + column, addend.stride, _TILE_ROWS, VECTOR)
            store_static(result.entries, row * result.stride + column, result.stride, first + factor * second)
    return result


@compile_subroutine
def _multiply_view(left: DynamicView, right: DynamicBlock) -> DynamicBlock:
    prevent_inlining()
    factors, row_count, row_stride, column_stride = left
    result = allocate_block(right.arena, (row_count, right.column_count))
    for row in range(0, row_count, _TILE_HEIGHT):
        for column in range(0, right.column_count, VECTOR_LENGTH):
            factor = load_static(factors, row * row_stride, row_stride, _TILE_ROWS, ONE)
            tile = factor @ load_static(right.entries, column, 0, ONE, VECTOR)
            for k in range(1, right.row_count):
                keep_loop_rolled()
                factor = load_static(factors, row * row_stride + k * column_stride, row_stride, _TILE_ROWS, ONE)
                tile = tile + factor @ load_static(right.entries, k * right.stride + column, 0, ONE, VECTOR)
            store_static(result.entries, row * result.stride + column, result.stride, tile)
    return result


@compile_subroutine
def _mix_with_transpose(block: DynamicBlock, weight: float) -> DynamicBlock:
    """Replace the leading square ``M``, of even size, by ``(1 - weight) * M + weight * M.T``."""
    prevent_inlining()
    result = copy_block(block)
    for row in range(0, block.row_count, 2):
        for column in range(0, block.row_count, 2):
            keep_loop_rolled()
            tile = load_static(block.entries, row * block.stride + column, block.stride, TWO, TWO)
            mirrored = transpose_static(load_static(block.entries, column * block.stride + row, block.stride, TWO, TWO))
            tile = (1 - weight) * tile + weight * mirrored
            store_static(result.entries, row * result.stride + column, result.stride, tile)
    return result


@compile_inline
def transpose_dynamic(block: DynamicBlock) -> DynamicBlock:
    return _mix_with_transpose(block, 1.0)


@compile_inline
def symmetrize_dynamic(block: DynamicBlock) -> DynamicBlock:
    return _mix_with_transpose(block, 0.5)


@compile_inline
def subtract_row(block: DynamicBlock, target: int, factor: float, source: int) -> None:
    """Subtract ``factor`` times row ``source`` from row ``target``, in place."""
    for column in range(0, block.column_count, VECTOR_LENGTH):
        keep_loop_rolled()
        lanes = load_static(block.entries, target * block.stride + column, 0, ONE, VECTOR)
        lanes = lanes - factor * load_static(block.entries, source * block.stride + column, 0, ONE, VECTOR)
        store_static(block.entries, target * block.stride + column, 0, lanes)


@compile_inline
def swap_and_scale_rows(block: DynamicBlock, target: int, factor: float, source: int) -> None:
    """Swap two rows in place, which may be the same row, then multiply row ``target`` by ``factor``."""
    for column in range(0, block.column_count, VECTOR_LENGTH):
        keep_loop_rolled()
        at_target, at_source = target * block.stride + column, source * block.stride + column
        lanes = factor * load_static(block.entries, at_source, 0, ONE, VECTOR)
        store_static(block.entries, at_source, 0, load_static(block.entries, at_target, 0, ONE, VECTOR))
        store_static(block.entries, at_target, 0, lanes)


def _has_class(operand: Any, expected: type) -> bool:
    return isinstance(operand, types.NamedTuple) and operand.instance_class is expected


def _define_operator(symbol: Callable[..., Any], left_class: type, implementation: Callable[..., Any]) -> None:
    overload(symbol, strict=False, jit_options=INLINE_OPTIONS)(
        lambda left, _: implementation if _has_class(left, left_class) else None
    )


def _multiply_blocks(left: DynamicBlock, right: DynamicBlock) -> DynamicBlock:
    return _multiply_view(DynamicView(left.entries, left.row_count, left.stride, 1), right)


def _view_transpose(matrix: DynamicBlock) -> DynamicView:
    return DynamicView(matrix.entries, matrix.column_count, 1, matrix.stride)


def _transpose_square_view(matrix: DynamicView) -> DynamicView:
    return DynamicView(matrix.entries, matrix.row_count, matrix.column_stride, matrix.row_stride)


_define_operator(operator.add, DynamicSize, lambda left, right: DynamicSize(left.length + right.length, left.arena))
_define_operator(operator.add, DynamicBlock, lambda left, right: _add_scaled(left, 1.0, right))
_define_operator(operator.sub, DynamicBlock, lambda left, right: _add_scaled(left, -1.0, right))
_define_operator(operator.matmul, DynamicBlock, _multiply_blocks)
_define_operator(operator.matmul, DynamicView, lambda left, right: _multiply_view(left, right))


@overload_attribute(types.NamedTuple, "T", strict=False, jit_options=INLINE_OPTIONS)
def _select_transpose(matrix: Any) -> Any:
    return {DynamicBlock: _view_transpose, DynamicView: _transpose_square_view}.get(matrix.instance_class)
