"""Decoding of Parquet input. A few bytes can stand for gigabytes, so a service calls this under a memory limit."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from tdopf.formats.tables.cells import replace_nan
from tdopf.formats.tables.threads import THREAD_COUNT, map_slices
from tdopf.model.errors import InputError

MAX_ROW_COUNT = 50_000_000
PARQUET_MAGIC = b"PAR1"

_SAMPLE_ROW_COUNT = 16384


def copy_to_arrow(data: bytes) -> pa.Buffer:
    """Copy ``data`` for Arrow's threads, which abort the process if they release a Python buffer while it exits."""
    buffer = pa.allocate_buffer(len(data))
    pa.FixedSizeBufferWriter(buffer).write(data)
    return buffer


def read_parquet_shape(data: bytes) -> tuple[int, int]:
    """Return the declared counts of rows and columns; zeros unless ``data`` is Parquet."""
    with suppress(pa.ArrowException, OSError, UnicodeDecodeError):
        if data.startswith(PARQUET_MAGIC):
            metadata = pq.read_metadata(pa.BufferReader(data))
            return max(metadata.num_rows, 0), metadata.num_columns
    return 0, 0


class ParquetInput:
    def __init__(self, data: bytes, source: str) -> None:
        self._source = source
        # Never call metadata.row_group(...).column(...): PyArrow aborts the process if that metadata is corrupt.
        self._open_file = partial(
            pq.ParquetFile, copy_to_arrow(data), pre_buffer=False, page_checksum_verification=True
        )
        self._file = self._open_file()
        self.schema = self._file.schema_arrow

    def read_columns(self, names: Sequence[str]) -> pa.Table:
        """Decode the columns ``names``. NaN becomes null, and text may be dictionary-encoded."""
        if (row_count := self._file.metadata.num_rows) > MAX_ROW_COUNT:
            raise InputError(f"{self._source}: {row_count} rows exceed the limit of {MAX_ROW_COUNT} rows")
        for name in names:
            column_type = self.schema.field(name).type
            if pa.types.is_nested(getattr(column_type, "storage_type", column_type)):
                raise InputError(
                    f"{self._source}: the column {name!r} has type {column_type}; expected one value per row"
                )
        return self._decode_columns(names)

    def _decode_columns(self, names: Sequence[str]) -> pa.Table:
        """Decode repetitive text as a dictionary, five times faster. Other text would be nine times slower."""
        sample = next(self._file.iter_batches(_SAMPLE_ROW_COUNT, columns=names, use_threads=False), None)
        if sample is not None and len(sample) == _SAMPLE_ROW_COUNT:
            text_names = [field.name for field in sample.schema if field.type in (pa.string(), pa.large_string())]
            repetitive = [name for name in text_names if len(pc.unique(sample[name])) <= _SAMPLE_ROW_COUNT / 2]
            with suppress(OSError):  # PyArrow cannot decode the delta encodings as a dictionary.
                return self._read_row_groups(names, repetitive)
        return self._read_row_groups(names, [])

    def _read_row_groups(self, names: Sequence[str], dictionary_names: list[str]) -> pa.Table:
        """Arrow's own threads take a column each, which leaves most of them idle in a narrow table."""
        metadata = self._file.metadata
        groups = range(metadata.num_row_groups)

        def read_slice(part: slice) -> pa.Table:
            file = self._open_file(metadata=metadata, read_dictionary=dictionary_names)
            table = file.read_row_groups(groups[part], names, use_threads=len(groups) < THREAD_COUNT)
            table.validate(full=True)  # Kernels index the buffers directly.
            return pa.Table.from_arrays(list(map(replace_nan, table.columns)), table.column_names)

        return pa.concat_tables(map_slices(read_slice, len(groups), metadata.num_rows))
