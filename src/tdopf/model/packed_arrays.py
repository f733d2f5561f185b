"""Many short arrays of floats in one buffer, compressed without loss. Selecting some of them decodes nothing.

Each array is a record of 64-bit words: a header with its length and encoding, followed by one of these.

- Runs: the value and the end of each run of equal values. A forecast's row for a whole class gives these.
- Decimals: a base, and for each value a 16- or 32-bit code, such that ``value == (base + code) / 10 ** digit_count``.
  The largest code is NaN. Numbers that were written with a fixed number of decimals have this form.
- Plain: the values.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import FloatArray, IntegerArray

_PLAIN, _RUNS, _SHORT_DECIMALS, _LONG_DECIMALS = range(4)
_SHORT_NAN_CODE, _LONG_NAN_CODE = 0xFFFF, 0xFFFF_FFFF
_MAX_DIGIT_COUNT = 9
_MAX_SCALED_MAGNITUDE = 2.0**52
_POWERS_OF_TEN = np.array([float(10**digit_count) for digit_count in range(_MAX_DIGIT_COUNT + 1)])


@dataclass(frozen=True, slots=True)
class PackedArrays:
    words: IntegerArray
    offsets: IntegerArray  # Record k is words[offsets[k] : offsets[k + 1]].

    def unpack_array(self, index: int) -> FloatArray:
        return _decode_record(self.words[self.offsets[index] : self.offsets[index + 1]])

    def select_arrays(self, indices: np.ndarray) -> "PackedArrays":
        return PackedArrays(*_select_records(self.words, self.offsets[indices], self.offsets[1:][indices]))


def pack_slices(values: FloatArray, starts: np.ndarray, ends: np.ndarray) -> PackedArrays:
    """Pack each ``values[starts[k] : ends[k]]``."""
    values = np.require(values, float, ["C", "A", "W"])
    return PackedArrays(*_encode_records(values, np.array(starts, np.int64), np.array(ends, np.int64)))


def concatenate_packed(parts: Sequence[PackedArrays]) -> PackedArrays:
    lengths = np.concatenate([np.diff(part.offsets) for part in parts])
    words = np.concatenate([part.words for part in parts])
    return PackedArrays(words, np.cumulative_sum(lengths, include_initial=True))


def load_packing_kernels() -> None:
    indices = np.zeros(1, np.int64)
    pack_slices(np.zeros(1), indices, indices + 1).select_arrays(indices).unpack_array(0)


@compile_cached(nogil=True)
def _encode_records(values: FloatArray, starts: IntegerArray, ends: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
    words, offsets = np.empty((ends - starts + 1).sum(), np.int64), np.zeros(len(starts) + 1, np.int64)
    for k in range(len(starts)):
        array, start = values[starts[k] : ends[k]], offsets[k]
        body = words[start + 1 : start + 1 + len(array)]
        encoding, digit_count, word_count = _RUNS, 0, _encode_runs(array.view(np.int64), body[: len(body) // 4])
        if not word_count:
            encoding, digit_count, word_count = _encode_decimals(array, body)
        if not word_count:
            word_count = len(array)
            _copy_words(array.view(np.int64), body)
        words[start], offsets[k + 1] = len(array) << 16 | digit_count << 8 | encoding, start + 1 + word_count
    return words[: offsets[-1]], offsets


@compile_cached(nogil=True)
def _encode_runs(bits: IntegerArray, body: IntegerArray) -> int:
    """Return the word count, or 0 if ``body`` is too short."""
    word_count = 0
    for k in range(len(bits)):
        if k + 1 == len(bits) or bits[k] != bits[k + 1]:
            if word_count + 2 > len(body):
                return 0
            body[word_count], body[word_count + 1] = bits[k], k + 1
            word_count += 2
    return word_count


@compile_cached(nogil=True, error_model="numpy")
def _encode_decimals(values: FloatArray, body: IntegerArray) -> tuple[int, int, int]:
    """Return the encoding, the digit count and the word count, which is 0 unless every value decodes exactly."""
    digit_count, k, lowest, highest = 0, 0, _MAX_SCALED_MAGNITUDE, -_MAX_SCALED_MAGNITUDE
    while k < len(values):
        value, factor = values[k], _POWERS_OF_TEN[digit_count]
        scaled, k = np.rint(value * factor), k + 1
        if scaled / factor == value and abs(scaled) < _MAX_SCALED_MAGNITUDE and (value != 0 or 1 / value > 0):
            lowest, highest = scaled if scaled < lowest else lowest, scaled if scaled > highest else highest
        elif not np.isnan(value):
            if digit_count == _MAX_DIGIT_COUNT:
                return _PLAIN, 0, 0
            digit_count, k, lowest, highest = digit_count + 1, 0, _MAX_SCALED_MAGNITUDE, -_MAX_SCALED_MAGNITUDE
    is_short = highest - lowest < _SHORT_NAN_CODE
    word_count = 1 + ((len(values) + 3) // 4 if is_short else (len(values) + 1) // 2)
    if highest - lowest >= _LONG_NAN_CODE or word_count >= len(body):
        return _PLAIN, 0, 0
    body[word_count - 1], body[0] = 0, np.int64(lowest)
    if is_short:
        _write_codes(values, _POWERS_OF_TEN[digit_count], lowest, body[1:].view(np.uint16), _SHORT_NAN_CODE)
        return _SHORT_DECIMALS, digit_count, word_count
    _write_codes(values, _POWERS_OF_TEN[digit_count], lowest, body[1:].view(np.uint32), _LONG_NAN_CODE)
    return _LONG_DECIMALS, digit_count, word_count


@compile_cached(nogil=True)
def _write_codes(values: FloatArray, factor: float, base: float, codes: np.ndarray, nan_code: int) -> None:
    for k in range(len(values)):
        codes[k] = nan_code if np.isnan(values[k]) else np.int64(np.rint(values[k] * factor) - base)


@compile_cached(error_model="numpy")
def _read_codes(values: FloatArray, factor: float, base: int, codes: np.ndarray, nan_code: int) -> None:
    for k in range(min(len(values), len(codes))):
        values[k] = np.nan if codes[k] == nan_code else (base + np.int64(codes[k])) / factor


@compile_cached(boundscheck=True)
def _decode_record(record: IntegerArray) -> FloatArray:
    header, body = record[0], record[1:]
    values, factor, encoding = np.empty(header >> 16), _POWERS_OF_TEN[header >> 8 & 0xFF], header & 0xFF
    if encoding == _SHORT_DECIMALS:
        _read_codes(values, factor, body[0], body[1:].view(np.uint16), _SHORT_NAN_CODE)
    elif encoding == _LONG_DECIMALS:
        _read_codes(values, factor, body[0], body[1:].view(np.uint32), _LONG_NAN_CODE)
    elif encoding == _RUNS:
        for k in range(0, len(body), 2):
            values.view(np.int64)[body[k - 1] if k else 0 : body[k + 1]] = body[k]
    else:
        return body.view(np.float64).copy()
    return values


@compile_cached()
def _select_records(words: IntegerArray, starts: IntegerArray, ends: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
    selected, offsets = np.empty((ends - starts).sum(), np.int64), np.zeros(len(starts) + 1, np.int64)
    for k in range(len(starts)):
        offsets[k + 1] = offsets[k] + ends[k] - starts[k]
        _copy_words(words[starts[k] : ends[k]], selected[offsets[k] :])
    return selected, offsets


@compile_cached(nogil=True)
def _copy_words(source: IntegerArray, destination: IntegerArray) -> None:
    for k in range(len(source)):
        destination[k] = source[k]
