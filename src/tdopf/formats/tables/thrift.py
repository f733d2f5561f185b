"""An encoder of the Thrift compact protocol, as far as Parquet metadata needs it."""

from collections.abc import Mapping, Sequence

import numpy as np

from tdopf.kernel_cache import compile_cached

I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12

Value = tuple[int, bytes]  # A type code and the encoded value.

PLACEHOLDER = b"\xff" * 10  # Stands for a value that is not known yet. It occurs in neither a varint nor UTF-8.
_PLACEHOLDER_LENGTH = len(PLACEHOLDER)
_LONG_LIST_MARKER = 15


def _encode_varint(value: int) -> bytes:
    groups = []
    while value > 0x7F:
        groups.append(value & 0x7F | 0x80)
        value >>= 7
    groups.append(value)
    return bytes(groups)


def encode_zigzag(value: int) -> bytes:
    """Encode a non-negative ``value`` of any integer type."""
    return _encode_varint(value << 1)


def encode_integer(value: int, type_code: int = I32) -> Value:
    return type_code, encode_zigzag(value)


def encode_binary(value: bytes) -> Value:
    return BINARY, _encode_varint(len(value)) + value


def encode_list(item_type_code: int, items: Sequence[Value]) -> Value:
    header = bytes([min(len(items), _LONG_LIST_MARKER) << 4 | item_type_code])
    length = _encode_varint(len(items)) if len(items) >= _LONG_LIST_MARKER else b""
    return LIST, b"".join([header, length, *(data for _, data in items)])


def encode_struct(fields: Mapping[int, Value]) -> Value:
    """Encode ``fields``, whose identifiers ascend in steps of at most 15."""
    output, previous_identifier = bytearray(), 0
    for identifier, (type_code, data) in fields.items():
        output.append((identifier - previous_identifier) << 4 | type_code)
        output += data
        previous_identifier = identifier
    return STRUCT, bytes(output) + b"\0"


def create_template(encoded: bytes) -> bytes:
    """Return a format string with a field for each placeholder."""
    return encoded.replace(b"%", b"%%").replace(PLACEHOLDER, b"%b")


def fill_integers(encoded: bytes, values: Sequence[int]) -> bytes:
    """Replace the first placeholders of ``encoded`` by the non-negative ``values``."""
    return _fill_integers(np.frombuffer(encoded, np.uint8), np.array(values, np.int64)).tobytes()


@compile_cached(boundscheck=True, nogil=True)
def _fill_integers(encoded: np.ndarray, values: np.ndarray) -> np.ndarray:
    output, length, run_length, filled_count = np.empty(len(encoded), np.uint8), 0, 0, 0
    for byte in encoded:
        output[length], length, run_length = byte, length + 1, run_length + 1 if byte == 0xFF else 0
        if run_length == _PLACEHOLDER_LENGTH and filled_count < len(values):
            length, value = length - run_length, values[filled_count] << 1
            while value > 0x7F:
                output[length], length, value = value & 0x7F | 0x80, length + 1, value >> 7
            output[length], length, run_length, filled_count = value, length + 1, 0, filled_count + 1
    return output[:length]
