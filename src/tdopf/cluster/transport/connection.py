"""Length-prefixed frames on a non-blocking TLS socket.

The event loop polls the socket and OpenSSL reads and writes it directly. asyncio's own TLS layer passes every byte
through memory buffers in Python, which is several times slower (journal/decisions/transport.md).
"""

import asyncio
import math
import mmap
import socket
import ssl
import struct
from collections import OrderedDict, deque
from collections.abc import Callable
from enum import IntEnum

from tdopf.cluster.transport.versions import PROTOCOL_NAMES

MAX_FRAME_BYTES = 1 << 30
MAX_QUEUED_BYTES = 1 << 30
HANDSHAKE_TIMEOUT_SECONDS = 20.0

# Body length, call id, frame kind, method name length. The method name and the body follow.
HEADER = struct.Struct("!IQBB")

_TLS_RECORD_BYTES = 16_384
# Bytes transferred on one connection before the event loop serves the others.
_BATCH_BYTES = 1 << 20
# From this size on, a receive buffer is mapped instead of allocated and zeroed while the event loop waits.
_MAPPED_BUFFER_BYTES = 4 << 20
_KEEPALIVE_SECONDS = 30
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class FrameKind(IntEnum):
    REQUEST = 0
    REPLY = 1
    ERROR = 2


class FrameLimitError(Exception):
    """A frame exceeds ``MAX_FRAME_BYTES``, or the send queue would exceed ``MAX_QUEUED_BYTES``."""


FrameHandler = Callable[[int, int, bytes, memoryview], None]


class Connection:
    """One peer. Frames may be queued before ``open`` completes; ``send_frame`` never blocks.

    ``handle_frame`` receives (kind, call id, method name, body). ``handle_close`` is called once, with the reason.
    """

    def __init__(self, handle_frame: FrameHandler, handle_close: Callable[[str], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._socket: ssl.SSLSocket | None = None
        self.is_closed = False
        self.protocol_name: str | None = None  # Set by the handshake.
        self.last_receive_time = self._loop.time()
        self.last_partial_frame_time = -math.inf  # When bytes last arrived that left a frame's body incomplete.
        # Frames of which no byte has been written, by call id. Invariant: _queued_bytes is their bodies' size.
        self._queued_frames: OrderedDict[int, tuple[bytes, bytes, bytes | memoryview]] = OrderedDict()
        self._queued_bytes = 0
        self._unsent_parts: deque[bytes | memoryview] = deque()
        self._is_polling_write = False
        self._header = memoryview(bytearray(HEADER.size))
        # The header or the payload that is being received, and how much of it has arrived.
        self._receive_buffer = self._header
        self._received_bytes = 0

    async def open(self, tcp_socket: socket.socket, tls_context: ssl.SSLContext, *, server_side: bool) -> None:
        """Take ownership of the connected ``tcp_socket`` and authenticate the peer; close on failure."""
        try:
            with tcp_socket:
                _configure_socket(tcp_socket)
                tls_socket = tls_context.wrap_socket(tcp_socket, server_side, do_handshake_on_connect=False)
            try:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                    await _complete_handshake(tls_socket)
            except BaseException:
                tls_socket.close()
                raise
        except OSError as error:
            self.close(f"TLS handshake failed: {error!r}")
            return
        self.protocol_name = tls_socket.selected_alpn_protocol()
        if self.protocol_name is None:
            tls_socket.close()
            self.close(f"the peer runs another tdopf version, which speaks none of {', '.join(PROTOCOL_NAMES)}")
            return
        self._socket = tls_socket
        self.last_receive_time = self._loop.time()
        self._loop.add_reader(tls_socket.fileno(), self._receive_frames)
        self._send_queued_frames()

    def send_frame(
        self, kind: FrameKind, call_id: int, method_name: bytes, head: bytes, tail: bytes | memoryview = b""
    ) -> None:
        """Queue a frame whose body is ``head`` followed by ``tail``."""
        length = len(head) + len(tail)
        if length > MAX_FRAME_BYTES:
            raise FrameLimitError(f"frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")
        if self._queued_bytes + length > MAX_QUEUED_BYTES:
            raise FrameLimitError(f"send queue is full: {self._queued_bytes} of {MAX_QUEUED_BYTES} bytes")
        self._queued_frames[call_id] = (HEADER.pack(length, call_id, kind, len(method_name)) + method_name, head, tail)
        self._queued_bytes += length
        if not self._is_polling_write:
            self._send_queued_frames()

    def discard_frame(self, call_id: int) -> None:
        """Drop the frame of ``call_id`` unless its transmission has begun."""
        if frame := self._queued_frames.pop(call_id, None):
            self._queued_bytes -= len(frame[1]) + len(frame[2])

    def close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        if self._socket is not None:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
            self._socket = None
        self._queued_frames.clear()
        self._unsent_parts.clear()
        self._receive_buffer = self._header
        self._handle_close(reason)

    def _dequeue_frame(self) -> None:
        _, (header, head, tail) = self._queued_frames.popitem(last=False)
        self._queued_bytes -= len(head) + len(tail)
        first_length = _TLS_RECORD_BYTES - len(header)
        self._unsent_parts.append(header + head[:first_length])
        for view in (memoryview(head)[first_length:], memoryview(tail)):
            for start in range(0, len(view), _BATCH_BYTES):
                self._unsent_parts.append(view[start : start + _BATCH_BYTES])

    def _send_queued_frames(self) -> None:
        if self._socket is None:
            return
        parts, sent_bytes = self._unsent_parts, 0
        try:
            while (parts or self._queued_frames) and sent_bytes < _BATCH_BYTES:
                if not parts:
                    self._dequeue_frame()
                # After a write that would block, OpenSSL requires the same bytes again.
                count = self._socket.write(parts[0])
                sent_bytes += count
                if remainder := parts.popleft()[count:]:
                    parts.appendleft(remainder)
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            self.close(f"send failed: {error!r}")
            return
        has_backlog = bool(parts or self._queued_frames)
        if has_backlog and not self._is_polling_write:
            self._loop.add_writer(self._socket.fileno(), self._send_queued_frames)
        elif self._is_polling_write and not has_backlog:
            self._loop.remove_writer(self._socket.fileno())
        self._is_polling_write = has_backlog

    def _receive_frames(self) -> None:
        self.last_receive_time = self._loop.time()
        batch_bytes = 0
        while self._socket is not None:
            try:
                count = self._socket.recv_into(self._receive_buffer[self._received_bytes :])
            except _WOULD_BLOCK:
                return
            except OSError as error:
                self.close(f"receive failed: {error!r}")
                return
            if count == 0:
                self.close("connection closed by the peer")
                return
            batch_bytes += count
            self._received_bytes += count
            is_frame_complete = False
            if self._received_bytes == len(self._receive_buffer):
                self._received_bytes = 0
                is_frame_complete = self._receive_buffer is not self._header
                if is_frame_complete:
                    self._deliver_frame()
                else:
                    self._allocate_payload()
            elif self._receive_buffer is not self._header:
                self.last_partial_frame_time = self.last_receive_time
            # Polling reports the bytes left in the kernel, but not those that OpenSSL has already decrypted.
            if (is_frame_complete or batch_bytes >= _BATCH_BYTES) and not (self._socket and self._socket.pending()):
                return

    def _allocate_payload(self) -> None:
        body_length, _, _, name_length = HEADER.unpack(self._header)
        if not 0 < body_length <= MAX_FRAME_BYTES:
            self.close(f"frame length {body_length} is outside 1..{MAX_FRAME_BYTES}")
            return
        size = name_length + body_length
        buffer = bytearray(size) if size < _MAPPED_BUFFER_BYTES else mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        self._receive_buffer = memoryview(buffer)

    def _deliver_frame(self) -> None:
        _, call_id, kind, name_length = HEADER.unpack(self._header)
        payload, self._receive_buffer = self._receive_buffer, self._header
        self._handle_frame(kind, call_id, bytes(payload[:name_length]), payload[name_length:])


def _configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # The kernel closes the connection of a host that disappeared without a reset.
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_SECONDS // 3)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 2 * _KEEPALIVE_SECONDS * 1000)


async def _complete_handshake(tls_socket: ssl.SSLSocket) -> None:
    loop, descriptor = asyncio.get_running_loop(), tls_socket.fileno()
    while True:
        is_ready = asyncio.Event()
        try:
            tls_socket.do_handshake()
            return
        except ssl.SSLWantReadError:
            loop.add_reader(descriptor, is_ready.set)
        except ssl.SSLWantWriteError:
            loop.add_writer(descriptor, is_ready.set)
        try:
            await is_ready.wait()
        finally:
            loop.remove_reader(descriptor)
            loop.remove_writer(descriptor)
