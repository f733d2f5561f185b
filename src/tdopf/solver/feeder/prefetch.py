"""Software prefetching: the kernels read more data than the L2 cache holds, in more streams than hardware tracks."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.compilation import compile_inline
from tdopf.solver.feeder.layout import BLOCK_COUNT
from tdopf.solver.feeder.primitives import prefetch_element

# In elements.
_CACHE_LINE_LENGTH = 8
_BLOCK_DISTANCE = 360
_ROW_DISTANCE = 24

FORWARD, BACKWARD = 1, -1


@compile_inline
def prefetch_range(array: FloatArray, start: int, count: int) -> None:
    for offset in range(0, count, _CACHE_LINE_LENGTH):
        prefetch_element(array, start + offset)


@compile_inline
def prefetch_sweep(
    direction: int, size: int, blocks: FloatArray, block: int, rows: FloatArray, row_count: int, slot: int
) -> None:
    """Prefetch the blocks and the entries of ``rows`` that a sweep reaches a few clusters after the present one."""
    length = BLOCK_COUNT * size * size
    prefetch_range(blocks, block + direction * max(_BLOCK_DISTANCE, length), length)
    if size > 2:
        for row in range(row_count):
            prefetch_element(rows, row * rows.shape[-1] + slot + direction * _ROW_DISTANCE)
