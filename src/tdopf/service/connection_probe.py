"""Confirms by a round trip that the client of a request has not closed its socket.

The absence of a FIN proves nothing: it follows the request in the stream, and can be lost or delayed. But a kernel
acknowledges new data only for an open socket, and answers it with RST for a closed one. The data is the first byte of
the response, which is the same for every status. Unlike an interim response, every client and proxy accepts that.
"""

import asyncio
import fcntl
import socket
import sys
import termios
import time
from typing import Any
from weakref import WeakKeyDictionary

from aiohttp import web

from tdopf.service.errors import HttpError

_RESPONSE_PREFIX = "H"  # Of "HTTP/1.1".
_TCP_ESTABLISHED = b"\x01"  # A value of tcpi_state, the first byte of TCP_INFO.
_POLL_INTERVAL_SECONDS = 0.005
_TIMEOUT_SECONDS = 30.0

# For each connection, an etcd revision after which its client's socket was still open.
_OPEN_REVISIONS: WeakKeyDictionary[web.RequestHandler, int] = WeakKeyDictionary()


class ConnectionProbe:
    """The probe of one request."""

    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._has_sent_prefix = False
        self._is_confirmed = False  # The client's socket was open after the request had arrived.

    def check_transport(self) -> asyncio.Transport:
        """Return the transport, or raise 503 if the connection is already known to be closed."""
        if (transport := self._request.transport) is None or not _is_established(transport):
            raise HttpError(503, "the client closed its connection before this write began")
        return transport

    async def confirm_open_after(self, etcd_revision: int) -> None:
        """Raise 503 unless the client's socket was open after the past ``etcd_revision``, or the request's arrival."""
        if self._is_confirmed or etcd_revision <= _OPEN_REVISIONS.get(self._request.protocol, 0):
            return
        # The headers of a streamed response serve as the prefix does.
        if sends_prefix := not (self._has_sent_prefix or self._request.writer.output_size):
            self._send_prefix()
        end_time = time.monotonic() + _TIMEOUT_SECONDS
        while _count_unacknowledged_bytes(self.check_transport()):
            if time.monotonic() > end_time:
                raise HttpError(503, f"the client acknowledged no data for {_TIMEOUT_SECONDS:g} s; repeat this write")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        self._is_confirmed = True
        if sends_prefix:
            _OPEN_REVISIONS[self._request.protocol] = etcd_revision

    def _send_prefix(self) -> None:
        writer: Any = self._request.writer
        write_headers = writer.write_headers
        self.check_transport().write(_RESPONSE_PREFIX.encode())
        writer.write_headers = lambda line, headers: write_headers(line.removeprefix(_RESPONSE_PREFIX), headers)
        self._has_sent_prefix = True


def _is_established(transport: asyncio.Transport) -> bool:
    """The transport does not notice a FIN or RST while it has paused reading."""
    connection = None if transport.is_closing() else transport.get_extra_info("socket")
    return connection is not None and connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _TCP_ESTABLISHED


def _count_unacknowledged_bytes(transport: asyncio.Transport) -> int:
    count = fcntl.ioctl(transport.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))
    return transport.get_write_buffer_size() + int.from_bytes(count, sys.byteorder)
