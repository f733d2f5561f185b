"""The Thrift compact protocol, as far as Parquet metadata needs it."""

from collections.abc import Mapping, Sequence
from typing import Any

I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12

Value = tuple[int, bytes]  # A type code and the encoded value.
Struct = dict[int, Any]  # Decoded fields by identifier.

_TRUE, _FALSE, _BYTE, _I16, _DOUBLE = 1, 2, 3, 4, 7
_SKIPPED_BYTE_COUNTS = {_TRUE: 1, _FALSE: 1, _BYTE: 1, _DOUBLE: 8}
_INTEGER_BITS = {_I16: 16, I32: 32, I64: 64}
_LONG_LIST_MARKER = 15


def _encode_varint(value: int) -> bytes:
    groups = []
    while value > 0x7F:
        groups.append(value & 0x7F | 0x80)
        value >>= 7
    groups.append(value)
    return bytes(groups)


def encode_integer(value: int, type_code: int = I32) -> Value:
    """Encode a non-negative ``value``."""
    return type_code, _encode_varint(value << 1)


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


class ThriftDecoder:
    """Decodes integers, lists and structures, and any other value as None. Truncated data raises ``IndexError``."""

    def __init__(self, data: bytes, max_value_count: int) -> None:
        self.offset = 0  # The end of the value that was read last.
        self._data = data
        self._max_value_count = max_value_count
        self._value_count = 0

    def read_struct(self, offset: int) -> Struct:
        self.offset = offset
        fields: Struct = {}
        identifier = 0
        while header := self._read_byte():
            step, type_code = divmod(header, 16)
            identifier = identifier + step if step else self._read_value(_I16)
            if identifier in fields:
                raise ValueError(f"field {identifier} is repeated in the structure at offset {offset}")
            fields[identifier] = self._read_value(type_code, is_field=True)
        return fields

    def _read_value(self, type_code: int, is_field: bool = False) -> Any:
        self._value_count += 1
        if self._value_count > self._max_value_count:
            raise ValueError(f"the metadata has more than {self._max_value_count} values")
        if type_code in _INTEGER_BITS:
            value = self._read_varint(_INTEGER_BITS[type_code])
            return value >> 1 ^ -(value & 1)
        if type_code == STRUCT:
            return self.read_struct(self.offset)
        if type_code == LIST:
            count, item_type_code = divmod(self._read_byte(), 16)
            count = self._read_varint(32) if count == _LONG_LIST_MARKER else count
            return [self._read_value(item_type_code) for _ in range(count)]
        if not (is_field and type_code in (_TRUE, _FALSE)):  # A field's header holds its boolean value.
            byte_count = self._read_varint(32) if type_code == BINARY else _SKIPPED_BYTE_COUNTS[type_code]
            self.offset += byte_count
        return None

    def _read_varint(self, bit_count: int) -> int:
        value = 0
        for shift in range(0, bit_count, 7):
            byte = self._read_byte()
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and value >> bit_count == 0:
                return value
        raise ValueError(f"the integer before offset {self.offset} exceeds {bit_count} bits")

    def _read_byte(self) -> int:
        self.offset += 1
        return self._data[self.offset - 1]
