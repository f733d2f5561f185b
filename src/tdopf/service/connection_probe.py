"""Confirms that the client of a request has not closed its socket.

The absence of a FIN proves nothing: it follows the request in the stream, and can be lost or delayed. But a kernel
acknowledges new data only for an open socket, and answers it with RST for a closed one. The data is the first byte of
the next TLS record, which reaches no HTTP parser. Plain HTTP has no such byte, but is served only on loopback, where
the kernel can report the state of the client's socket. See journal/probe-read-as-success.md.
"""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
import time
from contextlib import suppress
from typing import Any
from weakref import WeakKeyDictionary

from aiohttp import web

from tdopf.service.errors import HttpError

_RECORD_PREFIX = b"\x17"  # The content type of TLS application data.
_TCP_ESTABLISHED = 1  # A value of tcpi_state, the first byte of TCP_INFO, and of idiag_state.
_POLL_INTERVAL_SECONDS = 0.005
_TIMEOUT_SECONDS = 30.0
_CLOSED_MESSAGE = "the client closed its connection before this write began"

# See sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, _INET_DIAG_NOCOOKIE = 4, 20, 1, -1
_DIAG_REQUEST = struct.Struct("=IHH8x BB6x 4s16s16s4xq")  # nlmsghdr, inet_diag_req_v2, inet_diag_sockid
_DIAG_REPLY = struct.Struct("=4xH10x xB")  # nlmsg_type, idiag_state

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
            raise HttpError(503, _CLOSED_MESSAGE)
        return transport

    async def confirm_open_after(self, etcd_revision: int) -> None:
        """Raise 503 unless the client's socket was open after the past ``etcd_revision``, or the request's arrival."""
        if self._is_confirmed or etcd_revision <= _OPEN_REVISIONS.get(self._request.protocol, 0):
            return
        if (transport := self.check_transport()).get_extra_info("ssl_object"):
            await self._confirm_round_trip(etcd_revision)
        elif _read_peer_state(transport) not in (_TCP_ESTABLISHED, None):
            raise HttpError(503, _CLOSED_MESSAGE)
        self._is_confirmed = True

    async def _confirm_round_trip(self, etcd_revision: int) -> None:
        # The headers of a streamed response serve as the prefix does.
        if sends_prefix := not (self._has_sent_prefix or self._request.writer.output_size):
            _send_record_prefix(self.check_transport())
            self._has_sent_prefix = True
        end_time = time.monotonic() + _TIMEOUT_SECONDS
        while _count_unacknowledged_bytes(self.check_transport()):
            if time.monotonic() > end_time:
                raise HttpError(503, f"the client acknowledged no data for {_TIMEOUT_SECONDS:g} s; repeat this write")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        if sends_prefix:
            _OPEN_REVISIONS[self._request.protocol] = etcd_revision


def _get_tcp_transport(tls_transport: Any) -> Any:
    """asyncio has no public accessor for it."""
    return tls_transport._ssl_protocol._transport


def _send_record_prefix(tls_transport: asyncio.Transport) -> None:
    """Send the first byte of the next TLS record now, and omit it from that record."""
    transport = _get_tcp_transport(tls_transport)

    def write_remainder(records: bytes) -> None:
        del transport.write
        transport.write(records.removeprefix(_RECORD_PREFIX))

    transport.write(_RECORD_PREFIX)
    transport.write = write_remainder


def _is_established(transport: asyncio.Transport) -> bool:
    """The transport does not notice a FIN or RST while it has paused reading."""
    if transport.is_closing() or (connection := transport.get_extra_info("socket")) is None:
        return False
    return bool(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED)


def _count_unacknowledged_bytes(tls_transport: asyncio.Transport) -> int:
    count = fcntl.ioctl(tls_transport.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))
    return int(_get_tcp_transport(tls_transport).get_write_buffer_size()) + int.from_bytes(count, sys.byteorder)


def _read_peer_state(transport: asyncio.Transport) -> int | None:
    """Return the TCP state of the client's socket; None if the kernel finds none, as after address translation.

    A closed socket remains in the kernel for as long as it transmits its data and its FIN.
    """
    family = transport.get_extra_info("socket").family
    peer, local = transport.get_extra_info("peername"), transport.get_extra_info("sockname")
    header = (_DIAG_REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    ports = struct.pack("!HH", peer[1], local[1])
    addresses = [socket.inet_pton(family, each[0]) for each in (peer, local)]
    with suppress(OSError), socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(_DIAG_REQUEST.pack(*header, family, socket.IPPROTO_TCP, ports, *addresses, _INET_DIAG_NOCOOKIE))
        message_type, state = _DIAG_REPLY.unpack(netlink.recv(_DIAG_REPLY.size, socket.MSG_DONTWAIT))
        if message_type == _SOCK_DIAG_BY_FAMILY:
            return int(state)
    return None
