"""Decoding of untrusted Parquet within a memory limit.

Compression, run lengths, dictionaries and shared prefixes each let a few bytes stand for gigabytes.
"""

from collections.abc import Collection, Sequence
from itertools import islice

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from tdopf.formats.tables.parquet_pages import measure_columns
from tdopf.model.errors import InputError

MAX_ROW_COUNT = 50_000_000
MAX_DECODED_BYTES = 2 << 30

_MIN_CELL_BYTES = 8  # Every number becomes a double.
_MIN_BATCH_BYTES = 8 << 10  # Covers the objects of a batch, and so bounds the batch count.
_MAX_BATCH_BYTES = 256 << 20


def copy_to_arrow(data: bytes) -> pa.Buffer:
    """Copy ``data`` for Arrow's threads, which abort the process if they release a Python buffer while it exits."""
    buffer = pa.allocate_buffer(len(data))
    pa.FixedSizeBufferWriter(buffer).write(data)
    return buffer


class ParquetInput:
    def __init__(self, data: bytes, source: str) -> None:
        self._source = source
        self._reader = pa.BufferReader(copy_to_arrow(data))
        self._decoded_bytes = 0
        # Never call metadata.row_group(...).column(...): PyArrow aborts the process if that metadata is corrupt.
        file = pq.ParquetFile(self._reader)
        self._metadata, self.schema = file.metadata, file.schema_arrow
        try:
            self._sizes = measure_columns(data, [path[0] for path in file.reader.column_paths])
        except ValueError as error:
            raise InputError(f"{source}: not a valid Parquet table: {error}") from error

    def read_columns(self, names: Sequence[str], categorical_names: Collection[str]) -> pa.Table:
        """Decode the columns ``names``. Text may be dictionary-encoded, which ``categorical_names`` requests."""
        for name in names:
            self._reserve_column(name)
        sizes = {name: self._sizes[name] for name in names}
        if any(size.requires_batches for size in sizes.values()):
            max_row_bytes = sum(size.largest_page_bytes for size in sizes.values())
            return self._read_batches(names, max(1, _MAX_BATCH_BYTES // max(1, max_row_bytes)))
        dictionary_names = [name for name in names if self._choose_dictionary(name, name in categorical_names)]
        table = self._open_file(dictionary_names).read(names)
        self._reserve_dictionary_text(table)
        return table

    def _choose_dictionary(self, name: str, is_categorical: bool) -> bool:
        """Return whether to decode ``name`` as a dictionary. If not, reserve the bytes that its entries expand to."""
        size = self._sizes[name]
        if size.dictionary_entry_count == 0:
            return is_categorical and not size.has_delta_lengths
        # A writer changes to plain pages when the dictionary is full, and hashing those costs nine times the read.
        has_overflow = size.plain_value_count > 0 and not size.has_plain_first_page
        if not has_overflow or (entry_bytes := self._measure_longest_entry(name)) is None:
            return True
        self._reserve_bytes(entry_bytes * (size.value_count - size.plain_value_count))
        return False

    def _measure_longest_entry(self, name: str) -> int | None:
        """Read each row group's first row, which comes with its dictionary. Return None if any entry is missing."""
        file, entry_count, longest_bytes = self._open_file([name]), 0, 0
        for index in range(file.num_row_groups):
            for batch in islice(file.iter_batches(1, [index], [name], use_threads=False), 1):
                if not pa.types.is_dictionary(batch[0].type):
                    return None
                entry_count += len(batch[0].dictionary)
                longest_bytes = max(longest_bytes, pc.max(pc.binary_length(batch[0].dictionary)).as_py() or 0)
        return longest_bytes if entry_count == self._sizes[name].dictionary_entry_count else None

    def _open_file(self, dictionary_names: Sequence[str]) -> pq.ParquetFile:
        return pq.ParquetFile(
            self._reader, metadata=self._metadata, read_dictionary=dictionary_names, page_checksum_verification=True
        )

    def _read_batches(self, names: Sequence[str], batch_row_count: int) -> pa.Table:
        """Read text whose length is known only after decoding."""
        batches = []
        for batch in self._open_file([]).iter_batches(batch_row_count, columns=names, use_threads=False):
            self._reserve_bytes(max(batch.nbytes, _MIN_BATCH_BYTES))
            batches.append(batch)
        table = pa.Table.from_batches(batches, pa.schema(map(self.schema.field, names)))
        self._reserve_dictionary_text(table)
        return table.combine_chunks()

    def _reserve_column(self, name: str) -> None:
        size, column_type = self._sizes.get(name), self.schema.field(name).type
        column_type = getattr(column_type, "storage_type", column_type)
        if size is None or pa.types.is_nested(column_type):
            raise InputError(f"{self._source}: the column {name!r} has type {column_type}; expected one value per row")
        if size.value_count > MAX_ROW_COUNT:
            raise InputError(f"{self._source}: {size.value_count} rows exceed the limit of {MAX_ROW_COUNT} rows")
        width = column_type.byte_width if isinstance(column_type, pa.FixedSizeBinaryType) else 0
        self._reserve_bytes(size.byte_count + size.value_count * max(width, _MIN_CELL_BYTES))

    def _reserve_dictionary_text(self, table: pa.Table) -> None:
        table.validate(full=True)  # Kernels index the buffers directly.
        for column in table.columns:
            for chunk in column.chunks if pa.types.is_dictionary(column.type) else ():
                self._reserve_bytes(pc.sum(pc.binary_length(chunk.dictionary).take(chunk.indices)).as_py() or 0)

    def _reserve_bytes(self, byte_count: int) -> None:
        self._decoded_bytes += byte_count
        if self._decoded_bytes > MAX_DECODED_BYTES:
            raise InputError(
                f"{self._source}: at least {self._decoded_bytes} decoded bytes exceed the limit of {MAX_DECODED_BYTES}"
            )
