"""The Numba options of the solver's kernels, and a disk cache that notices changes in the modules they import."""

import fcntl
import hashlib
import re
import sys
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

from numba import njit
from numba.core.caching import FunctionCache
from numba.extending import register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])

_OPTIONS = {"error_model": "numpy", "fastmath": {"contract"}, "no_cfunc_wrapper": True}
_IMPORT_PATTERN = re.compile(r"^from (tdopf\.solver[\w.]+) import", re.MULTILINE)


@cache
def _compute_source_digest(module_name: str) -> bytes:
    source = Path(str(sys.modules[module_name].__file__)).read_text(encoding="utf-8")
    imported_digests = map(_compute_source_digest, _IMPORT_PATTERN.findall(source))
    return hashlib.sha256(source.encode() + b"".join(imported_digests)).digest()


class _KernelCache(FunctionCache):
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        # Numba's own stamp covers only the kernel's file, so an upgrade could otherwise run stale inlined code.
        self._cache_file._source_stamp = _compute_source_digest(function.__module__)

    def save_overload(self, signature: Any, data: Any) -> None:
        # Unlocked, two processes can store different specializations under one file name.
        self._impl.locator.ensure_cache_path()
        with Path(self.cache_path, "kernels.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            super().save_overload(signature, data)


def compile_kernel(function: Function, **options: Any) -> Function:
    """Compile a function that Python calls. It releases the GIL and is cached on disk."""
    kernel = njit(nogil=True, **(_OPTIONS | options))(function)
    kernel._cache = _KernelCache(function)
    return kernel


def compile_in_place(function: Function) -> Function:
    """Compile a kernel that neither allocates nor returns arrays, and so needs no atomic reference counting."""
    return compile_kernel(function, _nrt=False)


def is_cached(kernel: Any) -> bool:
    """Return whether the disk cache holds a specialization of ``kernel`` for the present source."""
    return bool(kernel._cache._cache_file._load_index())


def compile_inline(function: Function) -> Function:
    """Compile a small function that only kernels call."""
    return register_jitable(forceinline=True, **_OPTIONS)(function)


def compile_subroutine(function: Function) -> Function:
    """Compile a large function that only kernels call."""
    return register_jitable(**_OPTIONS)(function)
