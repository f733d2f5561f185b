"""Task kernels for the master's long vectors."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.primitives import mark_nonnegative
from tdopf.solver.linalg.tasks import compile_range, compile_tasks, select_range


@compile_tasks
def add_multiple(task: int, start: FloatArray, factor: float, step: FloatArray, result: FloatArray) -> None:
    """Fill ``result``, which may be ``start``, with ``start + factor * step``."""
    for index in select_range(task, len(start)):
        result[index] = start[index] + factor * step[index]


@compile_tasks
def copy_vector(task: int, source: FloatArray, result: FloatArray) -> None:
    for index in select_range(task, len(source)):
        result[index] = source[index]


@compile_range
def select_whole_runs(task: int, keys: np.ndarray, shift: int) -> range:
    """Return the indices in the ascending ``keys`` that belong to ``task``. One has all with equal ``key >> shift``."""
    rows = select_range(task, len(keys))
    return range(mark_nonnegative(_find_run_start(keys, shift, rows.start)), _find_run_start(keys, shift, rows.stop))


@compile_inline
def _find_run_start(keys: np.ndarray, shift: int, row: int) -> int:
    while 0 < row < len(keys) and keys[row] >> shift == keys[row - 1] >> shift:
        row += 1
    return row
