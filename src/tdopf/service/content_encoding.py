"""Decodes a compressed request body. aiohttp's own decoder accepts a gzip stream that ends early."""

import zlib
from collections.abc import AsyncIterator

from tdopf.service.errors import HttpError

_ENCODINGS = ("gzip", "x-gzip", "deflate")
_MAX_CHUNK_BYTES = 1 << 18


def decode_body(chunks: AsyncIterator[bytes], content_encoding: str) -> AsyncIterator[bytes]:
    if (encoding := content_encoding.strip().lower()) in ("", "identity"):
        return chunks
    if encoding not in _ENCODINGS:
        raise HttpError(415, f"Content-Encoding {content_encoding!r} is not supported; expected gzip, deflate or none")
    return _decompress_chunks(chunks, encoding)


def _get_window_bits(encoding: str, first_byte: int) -> int:
    """Return zlib's ``wbits``. Some libraries, such as that of .NET, send deflate without its zlib header."""
    if encoding != "deflate":
        return zlib.MAX_WBITS | 16
    return zlib.MAX_WBITS if first_byte & 0xF == zlib.DEFLATED else -zlib.MAX_WBITS


async def _decompress_chunks(chunks: AsyncIterator[bytes], encoding: str) -> AsyncIterator[bytes]:
    decoder, window_bits = None, 0
    async for data in chunks:
        has_output = False
        while data or has_output:
            if decoder is None or decoder.eof:  # A gzip file may have several members.
                window_bits = window_bits or _get_window_bits(encoding, data[0])
                decoder = zlib.decompressobj(window_bits)
            try:
                yield (output := decoder.decompress(data, _MAX_CHUNK_BYTES))
            except zlib.error as error:
                raise HttpError(400, f"the body is not valid for Content-Encoding {encoding}: {error}") from error
            data = decoder.unused_data if decoder.eof else decoder.unconsumed_tail
            has_output = len(output) == _MAX_CHUNK_BYTES and not decoder.eof  # The decoder may hold more.
    if decoder is None or not decoder.eof:
        raise HttpError(400, f"the body is truncated: its {encoding} stream has no end")
