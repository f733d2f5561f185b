"""Allocation of many feeders' arrays from shared chunks that are large enough for NumPy to request huge pages.

A process cycles over about 100 MB of feeder data, which on 4 kB pages costs a TLB miss per page in every command, and
a page fault per page in every START.
"""

import math
import threading
from typing import Any

import numpy as np

_CHUNK_BYTES = 16 << 20
_HUGE_PAGE_BYTES = 2 << 20
_CACHE_LINE_BYTES = 64


class Arena(threading.local):
    """A bump allocator. A chunk is freed with the last array in it, so use one arena per lifetime."""

    def __init__(self) -> None:
        self._unused = np.empty(0, np.uint8)

    def allocate_zeros(self, shape: tuple[int, ...], dtype: Any = np.float64) -> Any:
        byte_count = math.prod(shape) * np.dtype(dtype).itemsize
        if len(self._unused) < byte_count:
            chunk = np.empty(max(byte_count, _CHUNK_BYTES) + _HUGE_PAGE_BYTES, np.uint8)
            self._unused = chunk[-chunk.ctypes.data % _HUGE_PAGE_BYTES :]
        memory, self._unused = self._unused[:byte_count], self._unused[byte_count + -byte_count % _CACHE_LINE_BYTES :]
        memory.fill(0)
        return np.ndarray(shape, dtype, memory)

    def copy_array(self, array: Any) -> Any:
        copy = self.allocate_zeros(array.shape, array.dtype)
        copy[...] = array
        return copy


CIRCUIT_ARENA, CASE_ARENA = Arena(), Arena()
