"""An encoder of the Thrift compact protocol, as far as Parquet metadata needs it."""

from collections.abc import Mapping, Sequence

I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12

Value = tuple[int, bytes]  # A type code and the encoded value.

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
