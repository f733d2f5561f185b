"""Conversion between Arrow and NumPy arrays through their buffers.

PyArrow's own conversions create one Python object per string and import pandas, which a worker has no other use for.
"""

import numpy as np
import pyarrow as pa

from tdopf.model.arrays import BoolArray, IndexArray, NameArray

ARROW_TYPES = {int: pa.int64(), float: pa.float64(), bytes: pa.string()}


def get_string_buffers(strings: pa.Array) -> tuple[IndexArray, np.ndarray]:
    """Return read-only offsets and bytes: string ``k`` is ``data[offsets[k] : offsets[k + 1]]``."""
    _, offset_buffer, data_buffer = strings.buffers()
    offsets = np.frombuffer(offset_buffer or bytes(4), np.int32, len(strings) + 1, 4 * strings.offset)
    data = np.frombuffer(data_buffer or b"", np.uint8)
    offsets.flags.writeable = data.flags.writeable = False
    return offsets, data


def get_name_bytes(names: NameArray) -> tuple[np.ndarray, IndexArray]:
    """Return ``names`` as a zero-padded byte matrix with one row per name, and their lengths."""
    matrix = np.ascontiguousarray(names).view(np.uint8).reshape(len(names), names.itemsize)
    return matrix, np.strings.str_len(names).astype(np.int32)


def build_length_mask(lengths: IndexArray, width: int) -> BoolArray:
    """Return a matrix of ``width`` columns whose row ``k`` starts with ``lengths[k]`` true entries."""
    if width > len(lengths):
        return np.arange(width) < lengths[:, None]
    return np.tri(width + 1, width, -1, bool).take(lengths, axis=0)  # Several times faster for short rows.


def convert_to_arrow(values: np.ndarray, column_type: type) -> pa.Array:
    if column_type is not bytes:
        buffers = [np.ascontiguousarray(values, column_type)]
    else:
        matrix, lengths = get_name_bytes(values)
        offsets = np.cumulative_sum(lengths, dtype=np.int32, include_initial=True)
        buffers = [offsets, matrix[build_length_mask(lengths, matrix.shape[1])]]
    return pa.Array.from_buffers(ARROW_TYPES[column_type], len(values), [None, *map(pa.py_buffer, buffers)])


def convert_to_numpy(column: pa.ChunkedArray, column_type: type) -> np.ndarray:
    """Return ``column`` as ``column_type``; a null becomes NaN, -1 or an empty name."""
    if column.type != ARROW_TYPES[column_type] or column.null_count:
        column = column.cast(ARROW_TYPES[column_type]).fill_null({float: np.nan, int: -1, bytes: ""}[column_type])
    if not len(column):
        return np.empty(0, column_type)
    array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if column_type is not bytes:
        return np.frombuffer(array.buffers()[1], column_type, len(array), 8 * array.offset)
    offsets, data = get_string_buffers(array)
    lengths = np.diff(offsets)
    width = max(int(lengths.max()), 1)
    matrix = np.zeros((len(array), width), np.uint8)
    matrix[build_length_mask(lengths, width)] = data[offsets[0] : offsets[-1]]
    return matrix.view(f"S{width}").ravel()
