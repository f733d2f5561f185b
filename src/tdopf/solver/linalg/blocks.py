"""Small dense matrices for Numba kernels, with ``@``, ``+``, ``-``, and ``.T`` if square.

A dimension is either a static size (``make_size(6)``), which yields a block in SIMD registers, or a ``DynamicSize``,
which yields a block in its arena. A formula written against this module therefore compiles to both, and is written
once. The functions exist only inside kernels. Offsets and strides count elements of a C-contiguous array and are not
bounds-checked. An augmented block is a square matrix followed by columns of right-hand sides.
Unless a block is static and at most 4x4, its ``.T`` can only be the left operand of ``@``; see ``transpose_block``.
"""

from collections.abc import Callable
from typing import Any

from numba import types
from numba.extending import overload

from tdopf.solver.linalg.compilation import INLINE_OPTIONS, compile_inline
from tdopf.solver.linalg.dynamic_blocks import (
    DynamicSize,
    DynamicView,
    add_dynamic_right_side,
    load_complex,
    load_real,
    make_dynamic_diagonal,
    make_dynamic_size,
    resize_dynamic,
    scale_dynamic_rows,
    store_dynamic,
    symmetrize_dynamic,
    transpose_dynamic,
)
from tdopf.solver.linalg.static_blocks import (
    ONE,
    TWO,
    VECTOR,
    Block,
    BlockType,
    Size,
    add_static_right_side,
    count_lanes,
    get_pointer,
    load_static,
    load_static_adjoint,
    make_size,
    make_static_diagonal,
    resize_static,
    scale_static_rows,
    store_static,
    symmetrize_static,
    transpose_static,
    view_static,
)


def define_kernel_function(select_implementation: Callable[..., Any]) -> Any:
    """Turn a function from argument types to an implementation into a function that kernels can call."""
    overload(select_implementation, strict=False, jit_options=INLINE_OPTIONS)(select_implementation)
    return select_implementation


def is_static(size_or_block: Any) -> bool:
    return isinstance(size_or_block, types.UniTuple | BlockType)


@define_kernel_function
def get_count(size: Size) -> Any:
    """Return a static or dynamic size as an integer."""
    return (lambda size: len(size)) if is_static(size) else (lambda size: size.length)


@define_kernel_function
def select_size(static_size: Size | None, count: Any, arena: Any) -> Any:
    """Return ``static_size``, or if that is None, the result of ``make_dynamic_size(count, arena)``."""
    if is_static(static_size):
        return lambda static_size, count, arena: static_size
    return lambda static_size, count, arena: make_dynamic_size(count, arena)


@define_kernel_function
def extend_size(size: Size, addend: Size) -> Any:
    """Return ``size`` plus the static ``addend``, rounded up to a row without padding."""
    if is_static(size):
        result = make_size(count_lanes(size.count + addend.count))
        return lambda size, addend: result
    return lambda size, addend: DynamicSize(count_lanes(size.length + len(addend)), size.arena)


@define_kernel_function
def load_block(array: Any, offset: Any, stride: Any, rows: Size, columns: Size) -> Any:
    """Read a block. A complex array yields the real matrix that acts on interleaved real and imaginary parts."""
    if is_static(rows) and is_static(columns):
        return lambda array, offset, stride, rows, columns: load_static(array, offset, stride, rows, columns)
    load, dynamic_index = load_complex if isinstance(array.dtype, types.Complex) else load_real, int(is_static(rows))

    def load_dynamic(array: Any, offset: int, stride: int, rows: Size, columns: Size) -> Block:
        shape, arena = (get_count(rows), get_count(columns)), (rows, columns)[dynamic_index].arena
        return load(get_pointer(array, offset), stride, shape, DynamicSize(shape[1], arena))

    return load_dynamic


@define_kernel_function
def load_adjoint(array: Any, offset: Any, size: Size) -> Any:
    """Read the transpose of the block that ``load_block`` yields for a contiguous square complex matrix."""
    if is_static(size):
        return lambda array, offset, size: load_static_adjoint(array, offset, size)
    return lambda array, offset, size: transpose_dynamic(load_block(array, offset, size.length, size, size))


@define_kernel_function
def view_block(array: Any, offset: Any, stride: Any, size: Size) -> Any:
    """Return a square matrix as a left operand of ``@``, without copying it. A product may read five more rows."""
    if is_static(size):
        return lambda array, offset, stride, size: view_static(array, offset, stride, size)
    return lambda array, offset, stride, size: DynamicView(get_pointer(array, offset), size.length, stride, 1)


@define_kernel_function
def store_block(array: Any, offset: Any, stride: Any, block: Block) -> Any:
    """Write a block's rows to a real array, in order. Each may overwrite up to seven elements after its end."""
    if is_static(block):
        return lambda array, offset, stride, block: store_static(array, offset, stride, block)
    return lambda array, offset, stride, block: store_dynamic(get_pointer(array, offset), stride, block)


@define_kernel_function
def resize_block(block: Block, columns: Size) -> Any:
    """Truncate the rows to ``columns``, or extend them with zeros."""
    if is_static(block):
        return lambda block, columns: resize_static(block, columns)
    return lambda block, columns: resize_dynamic(block, get_count(columns))


@define_kernel_function
def make_diagonal(template: Block, diagonal: float) -> Any:
    """Return a block of the shape of ``template`` with ``diagonal`` once in each row and zeros elsewhere."""
    make = make_static_diagonal if is_static(template) else make_dynamic_diagonal
    return lambda template, diagonal: make(template, diagonal)


@define_kernel_function
def transpose_block(block: Block) -> Any:
    """Return the transpose of a square block of even size."""
    transpose = transpose_static if is_static(block) else transpose_dynamic
    return lambda block: transpose(block)


@define_kernel_function
def symmetrize_block(block: Block) -> Any:
    """Replace the square part of an augmented block by its symmetric part."""
    symmetrize = symmetrize_static if is_static(block) else symmetrize_dynamic
    return lambda block: symmetrize(block)


@define_kernel_function
def scale_rows(block: Block, factors: Block) -> Any:
    """Return ``diag(factors) @ block``; ``factors`` is one row."""
    scale = scale_static_rows if is_static(block) else scale_dynamic_rows
    return lambda block, factors: scale(block, factors)


@define_kernel_function
def add_right_side(block: Block, addend: Block) -> Any:
    """Add ``addend``, which is one row, to the first right-hand side of an augmented block."""
    add = add_static_right_side if is_static(block) else add_dynamic_right_side
    return lambda block, addend: add(block, addend)


@compile_inline
def add_row_pair(array: Any, entry: tuple[int, int], lanes: Size, factor: complex, first: Block, second: Block) -> None:
    """Add ``factor * (first + 1j * second)`` to a real and an imaginary row; ``entry`` is an offset and a stride."""
    offset, stride = entry
    real, imaginary = load_static(array, offset, 0, ONE, lanes), load_static(array, offset + stride, 0, ONE, lanes)
    store_static(array, offset, 0, real + factor.real * first - factor.imag * second)
    store_static(array, offset + stride, 0, imaginary + factor.imag * first + factor.real * second)


@compile_inline
def multiply_augmented(array: Any, offset: int, size: Size, columns: Block) -> Block:
    """Multiply ``columns`` by a contiguous augmented matrix, and add its two right-hand sides to the first two."""
    count = get_count(size)
    right_sides = resize_block(load_block(array, offset + count, count + 2, size, TWO), VECTOR)
    return view_block(array, offset, count + 2, size) @ columns + right_sides
