"""The Numba options of the solver's kernels, and a disk cache that notices changes in the modules they import."""

import hashlib
import re
import sys
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

from numba import njit
from numba.extending import register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])

_OPTIONS = {"error_model": "numpy", "fastmath": {"contract"}, "no_cfunc_wrapper": True}
_IMPORT_PATTERN = re.compile(r"^from (tdopf\.solver[\w.]+) import", re.MULTILINE)


@cache
def _compute_source_digest(module_name: str) -> bytes:
    source = Path(str(sys.modules[module_name].__file__)).read_text(encoding="utf-8")
    imported_digests = map(_compute_source_digest, _IMPORT_PATTERN.findall(source))
    return hashlib.sha256(source.encode() + b"".join(imported_digests)).digest()


def compile_kernel(function: Function) -> Function:
    """Compile a function that Python calls. It releases the GIL and is cached on disk."""
    kernel = njit(cache=True, nogil=True, **_OPTIONS)(function)
    # Numba's own stamp covers only the kernel's file, so an upgrade could otherwise run stale inlined code.
    kernel._cache._cache_file._source_stamp = _compute_source_digest(function.__module__)
    return kernel


def compile_inline(function: Function) -> Function:
    """Compile a small function that only kernels call."""
    return register_jitable(forceinline=True, **_OPTIONS)(function)


def compile_subroutine(function: Function) -> Function:
    """Compile a large function that only kernels call."""
    return register_jitable(**_OPTIONS)(function)
