"""Hash tables of names, for resolving millions of table cells without creating a Python string for any.

A name is represented by its 64-bit hash alone. An unknown name is mistaken for one of a feeder's 3,000 with
probability 2e-16.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import IndexArray, IntegerArray, NameArray
from tdopf.model.identifiers import normalize_name

HashArray = NDArray[np.uint64]

NOT_FOUND = -1

_FNV_OFFSET_BASIS = np.uint64(0xCBF29CE484222325)
_FNV_PRIME = np.uint64(0x100000001B3)
_FIBONACCI_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_SPACE = ord(" ")
_LOWER_CASE = np.frombuffer(bytes(range(256)).lower(), np.uint8).astype(np.uint64)


@compile_cached(nogil=True)
def hash_strings(offsets: IndexArray, data: np.ndarray) -> HashArray:
    """Hash each ``data[offsets[k] : offsets[k + 1]]``, ignoring ASCII case and surrounding spaces or control bytes."""
    hashes = np.empty(len(offsets) - 1, np.uint64)
    for k in range(len(hashes)):
        start, end = offsets[k], offsets[k + 1]
        while start < end and data[start] <= _SPACE:
            start += 1
        while start < end and data[end - 1] <= _SPACE:
            end -= 1
        value = _FNV_OFFSET_BASIS
        for position in range(start, end):
            value = (value ^ _LOWER_CASE[data[position]]) * _FNV_PRIME
        hashes[k] = value
    return hashes


def hash_names(names: NameArray) -> HashArray:
    """Hash ``names`` after folding the case of every alphabet."""
    if not names.tobytes().isascii():
        names = np.array([normalize_name(name.decode(errors="replace")).encode() for name in names.tolist()], np.bytes_)
    offsets = np.arange(len(names) + 1, dtype=np.int32) * names.itemsize
    offsets.flags.writeable = False  # As in an Arrow array, so that the kernel is compiled once.
    return hash_strings(offsets, np.frombuffer(names.tobytes(), np.uint8))


@compile_cached()
def _compute_home_bucket(value: np.uint64, start: int, end: int) -> int:
    fraction = (value * _FIBONACCI_MULTIPLIER) >> np.uint64(32)
    return start + int(np.int64(fraction) * (end - start) >> 32)


@compile_cached(nogil=True)
def _fill_buckets(hashes: HashArray, offsets: IntegerArray, bucket_offsets: IntegerArray, buckets: IndexArray) -> None:
    for group in range(len(offsets) - 1):
        start, end = bucket_offsets[group], bucket_offsets[group + 1]
        for entry in range(offsets[group + 1] - 1, offsets[group] - 1, -1):  # The first of equal hashes remains.
            bucket = _compute_home_bucket(hashes[entry], start, end)
            while buckets[bucket] != NOT_FOUND and hashes[buckets[bucket]] != hashes[entry]:
                bucket = bucket + 1 if bucket + 1 < end else start
            buckets[bucket] = entry


@compile_cached(nogil=True)
def _find_entries(
    hashes: HashArray, bucket_offsets: IntegerArray, buckets: IndexArray, values: HashArray, groups: IndexArray
) -> IndexArray:
    # No branch in the first two loops depends on a cache miss, so the processor overlaps the misses.
    entries = np.full(len(values), NOT_FOUND, np.int32)
    for k in range(len(values)):
        if 0 <= groups[k] < len(bucket_offsets) - 1:
            start, end = bucket_offsets[groups[k]], bucket_offsets[groups[k] + 1]
            entries[k] = buckets[_compute_home_bucket(values[k], start, end)]
    has_collided = np.empty(len(values), np.bool_)
    for k in range(len(values)):
        has_collided[k] = entries[k] != NOT_FOUND and hashes[entries[k]] != values[k]
    for collided in np.flatnonzero(has_collided):
        value, start, end = values[collided], bucket_offsets[groups[collided]], bucket_offsets[groups[collided] + 1]
        bucket = _compute_home_bucket(value, start, end)
        while buckets[bucket] != NOT_FOUND and hashes[buckets[bucket]] != value:
            bucket = bucket + 1 if bucket + 1 < end else start
        entries[collided] = buckets[bucket]
    return entries


@dataclass(frozen=True, slots=True)
class NameTable:
    """One open-addressing table per group of names, so that consecutive look-ups in one group stay in cache."""

    hashes: HashArray
    bucket_offsets: IntegerArray
    buckets: IndexArray

    def find_entries(self, values: HashArray, groups: IndexArray | None = None) -> IndexArray:
        """Return the first index in ``hashes`` of each value within its group (default 0), or ``NOT_FOUND``."""
        groups = np.zeros(len(values), np.int32) if groups is None else groups
        return _find_entries(self.hashes, self.bucket_offsets, self.buckets, values, groups)


def build_name_table(hashes: HashArray, offsets: IntegerArray | None = None) -> NameTable:
    """Index ``hashes``, of which group ``k`` is ``offsets[k]:offsets[k + 1]``; by default they are one group."""
    offsets = np.array([0, len(hashes)]) if offsets is None else offsets
    bucket_offsets = 3 * offsets + np.arange(len(offsets))
    buckets = np.full(bucket_offsets[-1], NOT_FOUND, np.int32)
    _fill_buckets(hashes, offsets, bucket_offsets, buckets)
    return NameTable(hashes, bucket_offsets, buckets)
