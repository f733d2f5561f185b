"""MessagePack encoding of dataclasses and structs that hold NumPy arrays, for the wire and for storage."""

from functools import cache, lru_cache
from typing import Any, TypeVar

import msgspec
import numpy as np

T = TypeVar("T")

_ARRAY_EXTENSION_CODE = 1
_HEADER_LENGTH_BYTES = 2
_CACHED_HEADER_COUNT = 8192  # A forecast has several arrays per feeder, of a few thousand different lengths.


@lru_cache(_CACHED_HEADER_COUNT)
def _encode_header(dtype: np.dtype, shape: tuple[int, ...]) -> bytes:
    header = msgspec.msgpack.encode((dtype.str, shape))
    return len(header).to_bytes(_HEADER_LENGTH_BYTES) + header


def _encode_numpy(value: Any) -> Any:
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        header = _encode_header(value.dtype, value.shape)
        return msgspec.msgpack.Ext(_ARRAY_EXTENSION_CODE, header + np.ascontiguousarray(value).data)
    if isinstance(value, np.generic):
        return value.item()
    raise NotImplementedError(f"cannot encode a value of type {type(value).__name__}")


def _decode_array(code: int, data: memoryview) -> np.ndarray:
    if code != _ARRAY_EXTENSION_CODE:
        raise ValueError(f"unknown MessagePack extension code {code}")
    start = _HEADER_LENGTH_BYTES + int.from_bytes(data[:_HEADER_LENGTH_BYTES])
    dtype, shape = msgspec.msgpack.decode(data[_HEADER_LENGTH_BYTES:start])
    # The copy is aligned and writable; Numba would compile each kernel again for an array that is not.
    return np.frombuffer(data[start:], dtype).reshape(shape).copy()


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_numpy)


@cache
def _get_decoder(value_type: Any) -> msgspec.msgpack.Decoder:
    return msgspec.msgpack.Decoder(value_type, ext_hook=_decode_array, dec_hook=lambda _, value: value)


def encode_value(value: object) -> bytes:
    """Encode ``value``; equal values give equal bytes."""
    return _ENCODER.encode(value)


def decode_value(data: bytes | bytearray | memoryview, value_type: type[T]) -> T:
    """Decode the output of ``encode_value`` as ``value_type``."""
    hashable_type: Any = value_type
    return _get_decoder(hashable_type).decode(data)
