"""Numba's disk cache, made safe for upgrades and for processes that compile at the same time."""

import fcntl
import hashlib
import re
import sys
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

from numba import njit
from numba.core.caching import FunctionCache

_IMPORT_PATTERN = re.compile(r"^from (tdopf\.(?:solver|verification|lanes)[\w.]*) import", re.MULTILINE)


@cache
def _compute_source_digest(module_name: str) -> bytes:
    source = Path(str(sys.modules[module_name].__file__)).read_text(encoding="utf-8")
    imported_digests = map(_compute_source_digest, _IMPORT_PATTERN.findall(source))
    return hashlib.sha256(source.encode() + b"".join(imported_digests)).digest()


class _KernelCache(FunctionCache):
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        # Numba's own stamp covers only the kernel's file, so an upgrade could otherwise run stale inlined code.
        digest = self._cache_file._source_stamp = _compute_source_digest(function.__module__)
        # Numba saves the index first. With the same file name, it would name the previous source's code for a moment.
        self._cache_file._data_name_pattern = f"{digest.hex()[:16]}.{self._cache_file._data_name_pattern}"
        # Numba unpickles an index before it compares the stamp, which fails if an argument's class has been renamed.
        self._cache_file._index_path = str(Path(self.cache_path, f"{digest.hex()[:16]}.{self._cache_file._index_name}"))

    def save_overload(self, signature: Any, data: Any) -> None:
        # Unlocked, two processes can store different specializations under one file name.
        self._impl.locator.ensure_cache_path()
        with Path(self.cache_path, "kernels.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            super().save_overload(signature, data)


def compile_cached(**options: Any) -> Callable[[Callable[..., Any]], Any]:
    """Return a decorator that replaces ``njit(cache=True, **options)``."""

    def compile_function(function: Callable[..., Any]) -> Any:
        kernel = njit(**options)(function)
        kernel._cache = _KernelCache(function)
        return kernel

    return compile_function


def is_cached(kernel: Any) -> bool:
    """Return whether the disk cache holds a specialization of ``kernel`` for the present source."""
    return bool(kernel._cache._cache_file._load_index())
