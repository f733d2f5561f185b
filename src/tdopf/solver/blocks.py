"""Small dense matrices for Numba kernels, with ``@``, ``+``, ``-`` and ``.T``.

A dimension is either a static size (``make_size(6)``), which yields a block in SIMD registers, or a ``DynamicSize``,
which yields a block in its arena. A formula written against this module therefore compiles to both, and is written
once. The functions exist only inside kernels. Offsets and strides count elements of a C-contiguous array and are not
bounds-checked.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numba import types
from numba.extending import overload

from tdopf.solver.dynamic_blocks import (
    add_to_first_dynamic,
    load_complex,
    load_real,
    make_dynamic_diagonal,
    reset_arena,
    store_dynamic,
)
from tdopf.solver.static_blocks import (
    Block,
    BlockType,
    Size,
    add_to_first_static,
    load_static,
    make_static_diagonal,
    store_static,
)


def define_kernel_function(select_implementation: Callable[..., Any]) -> Any:
    """Turn a function from argument types to an implementation into a function that kernels can call."""
    overload(select_implementation, strict=False, jit_options={"error_model": "numpy"})(select_implementation)
    return select_implementation


@define_kernel_function
def get_count(size: Size) -> Any:
    """Return a static or dynamic size as an integer."""
    return (lambda size: len(size)) if isinstance(size, types.UniTuple) else (lambda size: size.length)


@define_kernel_function
def release_blocks(size: Size) -> Any:
    """Invalidate all dynamic blocks in the arena of ``size``. Call it before each evaluation of a formula."""
    return (lambda size: None) if isinstance(size, types.UniTuple) else (lambda size: reset_arena(size.arena))


@define_kernel_function
def load_block(array: Any, offset: Any, stride: Any, rows: Size, columns: Size) -> Any:
    """Read a block. A complex array yields the real matrix that acts on interleaved real and imaginary parts."""
    if isinstance(columns, types.UniTuple):
        return lambda array, offset, stride, rows, columns: load_static(array, offset, stride, rows, columns)
    load: Any = load_complex if isinstance(array.dtype, types.Complex) else load_real
    return lambda array, offset, stride, rows, columns: load(
        array, np.intp(offset), np.intp(stride), get_count(rows), columns
    )


@define_kernel_function
def store_block(array: Any, offset: Any, stride: Any, block: Block) -> Any:
    """Write a block to a real array."""
    store: Any = store_static if isinstance(block, BlockType) else store_dynamic
    return lambda array, offset, stride, block: store(array, np.intp(offset), np.intp(stride), block)


@define_kernel_function
def make_diagonal(template: Block, diagonal: float) -> Any:
    """Return a block of the shape of ``template`` with ``diagonal`` on its diagonal and zeros elsewhere."""
    make = make_static_diagonal if isinstance(template, BlockType) else make_dynamic_diagonal
    return lambda template, diagonal: make(template, diagonal)


@define_kernel_function
def add_to_first_rows(block: Block, addend: Block) -> Any:
    """Return ``block`` with ``addend``, which has fewer rows, added to its first rows."""
    add = add_to_first_static if isinstance(block, BlockType) else add_to_first_dynamic
    return lambda block, addend: add(block, addend)
