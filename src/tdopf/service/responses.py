"""JSON and file responses."""

import msgspec
from aiohttp import web

from tdopf.api.types import JSON_MEDIA_TYPE

_CHUNK_BYTES = 1 << 19


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type=JSON_MEDIA_TYPE)


async def send_file(request: web.Request, data: bytes, media_type: str) -> web.StreamResponse:
    """Send ``data`` in chunks, so that the event loop never copies or encrypts a large file at once."""
    response = web.StreamResponse(headers={"Content-Type": media_type})
    response.content_length = len(data)
    await response.prepare(request)
    view = memoryview(data)
    for start in range(0, len(view), _CHUNK_BYTES):
        await response.write(view[start : start + _CHUNK_BYTES])
    return response
