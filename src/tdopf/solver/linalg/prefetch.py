"""Software prefetching: the kernels read more data than the L2 cache holds, in more streams than hardware tracks."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.primitives import prefetch_element

# In elements.
_CACHE_LINE_LENGTH = 8


@compile_inline
def prefetch_range(array: FloatArray, start: int, count: int) -> None:
    for offset in range(0, count, _CACHE_LINE_LENGTH):
        prefetch_element(array, start + offset)
