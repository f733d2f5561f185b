"""A parallel map in forked processes, which inherit the function's data without a copy."""

import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

from tdopf.prctl import exit_with_parent

T = TypeVar("T")

_inherited_function: Callable[[int], Any]  # Set only in a forked process.


def _initialize_process(parent_pid: int, function: Callable[[int], Any]) -> None:
    global _inherited_function
    _inherited_function = function
    exit_with_parent(parent_pid)


def _call_inherited_function(index: int) -> Any:
    return _inherited_function(index)


def map_in_forks(function: Callable[[int], T], index_count: int, process_count: int, chunk_size: int) -> list[T]:
    """Call ``function`` with each index below ``index_count``. A process takes ``chunk_size`` indices at a time."""
    process_count = min(process_count, index_count // chunk_size)
    if process_count <= 1:
        return list(map(function, range(index_count)))
    first_result = function(0)  # Loads the kernels before the fork.
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, _initialize_process, (os.getpid(), function)) as executor:
        return [first_result, *executor.map(_call_inherited_function, range(1, index_count), chunksize=chunk_size)]
