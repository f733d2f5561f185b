"""Array type aliases, and constructors of name arrays and ragged-array indices."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
ComplexArray = NDArray[np.complex128]
FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int32]
IntegerArray = NDArray[np.int64]
# Lower-case UTF-8 names. A full-scale grid has ten million, which as Python strings would take a gigabyte.
NameArray = NDArray[np.bytes_]


def encode_names(names: Sequence[str]) -> NameArray:
    return np.array([name.encode() for name in names], np.bytes_)


def compute_offsets(counts: np.ndarray) -> IndexArray:
    return np.concatenate([[0], np.cumsum(counts)]).astype(np.int32)


def expand_counts(counts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return, for each entry of a ragged array with ``counts`` entries per owner, its owner and its index there."""
    owner = np.repeat(np.arange(len(counts)), counts)
    return owner, np.arange(len(owner)) - compute_offsets(counts)[owner]


def omit_if_unlimited(limits: FloatArray) -> FloatArray | None:
    return limits if np.isfinite(limits).any() else None
