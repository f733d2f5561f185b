"""Conversion between Arrow and NumPy arrays through their buffers.

PyArrow's own conversions create one Python object per string and import pandas, which a worker has no other use for.
"""

import numpy as np
import pyarrow as pa

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import IndexArray, NameArray

ARROW_TYPES = {int: pa.int64(), float: pa.float64(), bytes: pa.string(), bool: pa.bool_()}


def get_string_buffers(strings: pa.Array) -> tuple[IndexArray, np.ndarray]:
    """Return read-only offsets and bytes: string ``k`` is ``data[offsets[k] : offsets[k + 1]]``."""
    _, offset_buffer, data_buffer = strings.buffers()
    offsets = np.frombuffer(offset_buffer or bytes(4), np.int32, len(strings) + 1, 4 * strings.offset)
    data = np.frombuffer(data_buffer or b"", np.uint8)
    offsets.flags.writeable = data.flags.writeable = False
    return offsets, data


@compile_cached(nogil=True)
def _join_rows(matrix: np.ndarray, prefix_size: int, suffix_size: int) -> np.ndarray:
    """Copy each row with its padding of zero bytes, which the next row overwrites."""
    width = matrix.shape[1]
    data = np.zeros((prefix_size + width + suffix_size) * len(matrix), np.uint8)
    position = 0
    for row in range(len(matrix)):
        length = width
        while length and not matrix[row, length - 1]:
            length -= 1
        for k in range(prefix_size):
            data[np.uintp(position + k)] = length >> 8 * k & 0xFF
        for k in range(width):
            data[np.uintp(position + prefix_size + k)] = matrix[row, k]
        position += prefix_size + length + suffix_size
    return data[:position]


@compile_cached(nogil=True)
def _pad_strings(offsets: IndexArray, data: np.ndarray) -> np.ndarray:
    width = 1
    for row in range(len(offsets) - 1):
        width = max(width, offsets[row + 1] - offsets[row])
    matrix = np.zeros((len(offsets) - 1, width), np.uint8)
    for row in range(len(matrix)):
        start = offsets[row]
        for k in range(offsets[row + 1] - start):
            matrix[row, k] = data[start + k]
    return matrix


@compile_cached(nogil=True)
def _remove_terminators(joined: np.ndarray, name_count: int) -> tuple[IndexArray, np.ndarray]:
    offsets, data, length, row = np.zeros(name_count + 1, np.int32), np.empty(len(joined), np.uint8), 0, 1
    for byte in joined:
        data[np.uintp(length)], offsets[np.uintp(min(row, name_count))] = byte, length
        length, row = length + (byte != 0), row + (byte == 0)
    if row != name_count + 1:
        raise ValueError("joined does not have name_count terminators")
    return offsets, data[:length]


def split_names(joined: bytes, name_count: int) -> pa.Array:
    """Invert ``join_names`` with a ``suffix_size`` of 1."""
    buffers = map(pa.py_buffer, _remove_terminators(np.frombuffer(joined, np.uint8), name_count))
    return pa.Array.from_buffers(pa.string(), name_count, [None, *buffers])


def join_names(names: NameArray, *, prefix_size: int = 0, suffix_size: int = 0) -> bytes:
    """Concatenate ``names``, each after its little-endian length and before zero bytes, of the given sizes."""
    if not len(names):
        return b""
    matrix = np.frombuffer(names.tobytes(), np.uint8).reshape(len(names), names.itemsize)
    return _join_rows(matrix, prefix_size, suffix_size).tobytes()


def convert_to_arrow(values: np.ndarray, column_type: type) -> pa.Array:
    if column_type is bool:
        buffers: list[np.ndarray | bytes] = [np.packbits(values, bitorder="little")]
    elif column_type is not bytes:
        buffers = [np.ascontiguousarray(values, column_type)]
    else:
        offsets = np.cumulative_sum(np.strings.str_len(values), dtype=np.int32, include_initial=True)
        buffers = [offsets, join_names(values)]
    return pa.Array.from_buffers(ARROW_TYPES[column_type], len(values), [None, *map(pa.py_buffer, buffers)])


def convert_to_numpy(column: pa.ChunkedArray, column_type: type) -> np.ndarray:
    """Return ``column`` as ``column_type``; a null becomes NaN, -1, false or an empty name."""
    if column_type is bool:
        return convert_to_numpy(column, int) > 0
    if column.type != ARROW_TYPES[column_type] or column.null_count:
        column = column.cast(ARROW_TYPES[column_type]).fill_null({float: np.nan, int: -1, bytes: ""}[column_type])
    if not len(column):
        return np.empty(0, column_type)
    array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if column_type is not bytes:
        return np.frombuffer(array.buffers()[1], column_type, len(array), 8 * array.offset)
    matrix = _pad_strings(*get_string_buffers(array))
    return matrix.view(f"S{matrix.shape[1]}").ravel()
