"""Decodes a compressed request body. aiohttp's own decoder accepts a gzip stream that ends early."""

import zlib
from collections.abc import AsyncIterator

from tdopf.service.errors import HttpError

_GZIP_WINDOW_BITS = zlib.MAX_WBITS | 16
_WINDOW_BITS = {"gzip": _GZIP_WINDOW_BITS, "x-gzip": _GZIP_WINDOW_BITS, "deflate": zlib.MAX_WBITS}
_MAX_CHUNK_BYTES = 1 << 18


def decode_body(chunks: AsyncIterator[bytes], content_encoding: str) -> AsyncIterator[bytes]:
    if (encoding := content_encoding.strip().lower()) in ("", "identity"):
        return chunks
    if encoding not in _WINDOW_BITS:
        raise HttpError(415, f"Content-Encoding {content_encoding!r} is not supported; expected gzip, deflate or none")
    return _decompress_chunks(chunks, encoding)


async def _decompress_chunks(chunks: AsyncIterator[bytes], encoding: str) -> AsyncIterator[bytes]:
    decoder = zlib.decompressobj(_WINDOW_BITS[encoding])
    async for data in chunks:
        while data:
            if decoder.eof:  # A gzip file may have several members.
                decoder = zlib.decompressobj(_WINDOW_BITS[encoding])
            try:
                yield decoder.decompress(data, _MAX_CHUNK_BYTES)
            except zlib.error as error:
                raise HttpError(400, f"the body is not valid for Content-Encoding {encoding}: {error}") from error
            data = decoder.unused_data if decoder.eof else decoder.unconsumed_tail
    if not decoder.eof:
        raise HttpError(400, f"the body is truncated: its {encoding} stream has no end")
