"""JSON and file responses."""

import asyncio
import socket

import msgspec
from aiohttp import web

from tdopf.api.types import JSON_MEDIA_TYPE
from tdopf.service.access import reauthorize_request
from tdopf.service.errors import HttpError

_CHUNK_BYTES = 1 << 19
_WRITE_TIMEOUT_SECONDS = 30.0
# Without this limit, a write waits until the client has read a third of the send buffer, which grows to megabytes.
_MAX_UNSENT_BYTES = _CHUNK_BYTES // 4


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type=JSON_MEDIA_TYPE)


async def send_file(request: web.Request, data: bytes, media_type: str) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": media_type})
    response.content_length = len(data)
    await write_body(request, response, data)
    return response


async def write_body(request: web.Request, response: web.StreamResponse, data: bytes) -> None:
    """Send the headers if necessary, then ``data``. A client that stops reading, or loses its token, is disconnected.

    Chunks keep the event loop from copying or encrypting a large file at once.
    """
    view = memoryview(data)
    try:
        if request.transport and (connection := request.transport.get_extra_info("socket")):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _MAX_UNSENT_BYTES)
        for start in range(0, len(view) or 1, _CHUNK_BYTES):
            await reauthorize_request(needs_new_evidence=not response.prepared)
            async with asyncio.timeout(_WRITE_TIMEOUT_SECONDS):
                await response.prepare(request)
                await response.write(view[start : start + _CHUNK_BYTES])
    except Exception as error:
        if response.prepared and request.transport:  # It is too late for an error response.
            request.transport.abort()
        if isinstance(error, TimeoutError):
            message = f"the client read under {_CHUNK_BYTES} bytes in {_WRITE_TIMEOUT_SECONDS:g} s"
            raise HttpError(408, message) from error
        if isinstance(error, ConnectionError):
            raise HttpError(400, f"the connection was lost during the response: {error}") from error
        raise
