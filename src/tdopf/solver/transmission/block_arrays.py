"""Arrays of 4x4 blocks and of 4-vectors, read and written as SIMD values. A vector is a block with one row."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.blocks import load_block, store_block
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.static_blocks import ONE, Block, make_size

FOUR = make_size(4)
CACHE_LINE_BYTES = 64


def allocate_blocks(count: int) -> FloatArray:
    """Return uninitialized blocks aligned to cache lines."""
    storage = np.empty(16 * count + CACHE_LINE_BYTES // 8)
    start = -storage.ctypes.data % CACHE_LINE_BYTES // 8
    return storage[start : start + 16 * count].reshape(count, 4, 4)


@compile_inline
def get_block(blocks: FloatArray, index: int) -> Block:
    return load_block(blocks, 16 * index, 4, FOUR, FOUR)


@compile_inline
def set_block(blocks: FloatArray, index: int, value: Block) -> None:
    store_block(blocks, 16 * index, 4, value)


@compile_inline
def get_vector(vectors: FloatArray, index: int) -> Block:
    return load_block(vectors, 4 * index, 4, ONE, FOUR)


@compile_inline
def set_vector(vectors: FloatArray, index: int, value: Block) -> None:
    store_block(vectors, 4 * index, 4, value)
