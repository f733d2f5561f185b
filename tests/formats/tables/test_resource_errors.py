"""A lack of memory or threads is not reported as invalid input."""

import errno
from unittest import mock

import pyarrow as pa
import pytest

from tdopf.formats.result import decoding
from tdopf.formats.tables import reader
from tdopf.model.errors import InputError

THREAD_MESSAGE = "Unknown error: Failed to launch worker thread: Resource temporarily unavailable"


@pytest.mark.parametrize(
    ("error", "expected_type"),
    [
        (pa.ArrowException(THREAD_MESSAGE), BlockingIOError),
        (pa.ArrowMemoryError("malloc of size 64 failed"), MemoryError),
        (OSError(errno.ENOMEM, "Cannot allocate memory"), OSError),
        (pa.ArrowInvalid(f"invalid value '{THREAD_MESSAGE}'"), InputError),
        (OSError("Corrupt snappy compressed data"), InputError),
    ],
)
def test_only_errors_of_the_data_become_input_errors(monkeypatch, error, expected_type):
    monkeypatch.setattr(reader, "ParquetInput", mock.Mock(side_effect=error))
    monkeypatch.setattr(decoding, "decode_table", mock.Mock(side_effect=error))
    with pytest.raises(expected_type):
        reader.parse_table(b"PAR1", "table.parquet", [reader.Column("name")])
    with pytest.raises(expected_type):
        decoding.decode_named_table({"buses.parquet": b"PAR1"}, "buses.parquet", [])
