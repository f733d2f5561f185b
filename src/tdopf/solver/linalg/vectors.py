"""Task kernels for the master's long vectors."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.tasks import compile_tasks, select_range


@compile_tasks
def add_multiple(task: int, start: FloatArray, factor: float, step: FloatArray, result: FloatArray) -> None:
    """Fill ``result``, which may be ``start``, with ``start + factor * step``."""
    for index in select_range(task, len(start)):
        result[index] = start[index] + factor * step[index]
