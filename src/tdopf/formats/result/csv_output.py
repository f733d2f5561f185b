"""Result tables as CSV."""

from collections.abc import Iterator, Mapping
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import compute, csv

from tdopf.filesystem.export_directory import write_export
from tdopf.formats.result.decoding import decode_summary

_BATCH_ROW_COUNT = 1 << 14
_FORMULA_PATTERN = r"^([=+\-@\t\r])"


def encode_csv_chunks(data: bytes) -> Iterator[bytes]:
    """Yield the Parquet table ``data`` as CSV: the header, then batches of rows.

    Text that a spreadsheet would evaluate as a formula gets a leading apostrophe.
    """
    source = pq.ParquetFile(pa.BufferReader(data), pre_buffer=False)
    yield ",".join(source.schema_arrow.names).encode() + b"\n"
    for batch in source.iter_batches(_BATCH_ROW_COUNT, use_threads=False):
        columns = [
            compute.replace_substring_regex(column, _FORMULA_PATTERN, r"'\1") if column.type == pa.string() else column
            for column in batch.columns
        ]
        sink = pa.BufferOutputStream()
        csv.write_csv(pa.record_batch(columns, batch.schema.names), sink, csv.WriteOptions(include_header=False))
        yield sink.getvalue().to_pybytes()


def write_csv_directory(directory: Path, files: Mapping[str, bytes]) -> None:
    """Write each Parquet table of the result ``files`` as NAME.csv, replacing another result's."""
    tables = {
        f"{Path(name).stem}.csv": encode_csv_chunks(data) for name, data in files.items() if name.endswith(".parquet")
    }
    write_export(directory, "csv", decode_summary(files)["digest"], tables)
