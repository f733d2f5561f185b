"""Runs a kernel, or a call of Arrow, on several parts of a large table at once."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

THREAD_COUNT = 8
_MIN_ROWS_PER_THREAD = 1 << 15


def map_slices(function: Callable[[slice], T], item_count: int, row_count: int | None = None) -> list[T]:
    """Apply ``function`` to consecutive slices of the items, of which there is at least one. It should release the GIL.

    ``row_count`` is the size of all the items together; by default each is one row.
    """
    row_count = item_count if row_count is None else row_count
    count = max(min(THREAD_COUNT, item_count, row_count // _MIN_ROWS_PER_THREAD), 1)
    slices = [slice(item_count * k // count, item_count * (k + 1) // count) for k in range(count)]
    if count == 1:
        return [function(slices[0])]
    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(function, slices))
