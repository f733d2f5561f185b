"""A bound on the memory that this process may allocate while it decodes untrusted input."""

import resource
from collections.abc import Iterator
from contextlib import contextmanager

import psutil


@contextmanager
def limit_memory_growth(byte_count: int) -> Iterator[bool]:
    """Make allocations fail, in every thread, once the process has grown by ``byte_count``.

    Yield whether that limit applies, and not a lower one that the process already had.
    Native code may abort instead of raising ``MemoryError``, so use this only in a process that can be replaced.
    """
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_AS)
    limit = psutil.Process().memory_info().vms + byte_count
    is_lower = soft_limit == resource.RLIM_INFINITY or limit < soft_limit
    resource.setrlimit(resource.RLIMIT_AS, (limit if is_lower else soft_limit, hard_limit))
    try:
        yield is_lower
    finally:
        resource.setrlimit(resource.RLIMIT_AS, (soft_limit, hard_limit))
