"""The calling side of RPC: persistent, multiplexed connections that are opened on demand."""

import asyncio
import itertools
import socket
import ssl
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

import msgspec

from tdopf.cluster.config.schema import Address
from tdopf.cluster.transport.connection import Connection, FrameKind, FrameLimitError
from tdopf.cluster.transport.method import EncodedRequest, Method, RemoteError, Reply, Request, UnavailableError
from tdopf.cluster.transport.trace import record_span
from tdopf.cluster.transport.versions import PROTOCOL_NAMES
from tdopf.formats.codec import decode_value

# TCP retransmits with exponential backoff, so a connection can stay silent long after a partition has healed. One
# that has left a call unanswered for this long, and has received nothing since, takes no new calls.
SILENCE_TIMEOUT_SECONDS = 3.0
CONNECT_TIMEOUT_SECONDS = 5.0


class _PendingCall(NamedTuple):
    future: asyncio.Future[Any]
    method: Method[Any, Any]
    timer: asyncio.TimerHandle
    start_time: float


class _Channel:
    """One connection and the calls that await a reply on it."""

    def __init__(self, address: Address, tls_context: ssl.SSLContext, open_channels: set["_Channel"]) -> None:
        self._loop = asyncio.get_running_loop()
        self._address = address
        self._open_channels = open_channels
        self._calls: dict[int, _PendingCall] = {}
        self._call_ids = itertools.count()
        # The start of the earliest call that ended without a reply after the last received byte.
        self._unanswered_since = 0.0
        self._is_retired = False
        self.connection = Connection(self._handle_reply, self._fail_calls)
        self._connect_task = self._loop.create_task(self._connect(tls_context))
        open_channels.add(self)

    def accepts_calls(self) -> bool:
        is_silent = self._unanswered_since > self.connection.last_receive_time
        if is_silent and self._loop.time() - self._unanswered_since > SILENCE_TIMEOUT_SECONDS:
            self._is_retired = True
            self._close_if_drained()
        return not (self._is_retired or self.connection.is_closed)

    def start_call(
        self, method: Method[Any, Reply], request: EncodedRequest[Any], timeout: float
    ) -> asyncio.Future[Reply]:
        future: asyncio.Future[Reply] = self._loop.create_future()
        call_id = next(self._call_ids)
        timer = self._loop.call_later(timeout, self._expire_call, call_id, timeout)
        self._calls[call_id] = _PendingCall(future, method, timer, self._loop.time())
        future.add_done_callback(partial(self._remove_call, call_id))
        try:
            self.connection.send_frame(FrameKind.REQUEST, call_id, method.name.encode(), request.head, request.tail)
        except FrameLimitError as error:
            self._fail_call(call_id, str(error))
        return future

    async def _connect(self, tls_context: ssl.SSLContext) -> None:
        try:
            with socket.socket(socket.AF_INET6 if ":" in self._address.host else socket.AF_INET) as tcp_socket:
                tcp_socket.setblocking(False)
                async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                    await self._loop.sock_connect(tcp_socket, tuple(self._address))
                await self.connection.open(tcp_socket, tls_context, server_side=False)
        except OSError as error:
            self.connection.close(f"connect failed: {error!r}")

    def _handle_reply(self, kind: int, call_id: int, _method_name: bytes, body: memoryview) -> None:
        call = self._calls.get(call_id)
        if call is None or call.future.done():
            return
        try:
            if kind == FrameKind.REPLY:
                call.future.set_result(decode_value(body, call.method.reply_type))
            else:
                call.future.set_exception(RemoteError(*decode_value(body, tuple[str, str])))
        except (msgspec.DecodeError, ValueError, TypeError) as error:
            call.future.set_exception(RemoteError(type(error).__name__, f"invalid {call.method.name} reply: {error}"))

    def _expire_call(self, call_id: int, timeout: float) -> None:
        call, expiry_time = self._calls[call_id], self.connection.last_partial_frame_time + timeout
        if call.method.has_large_reply and expiry_time > self._loop.time():
            timer = self._loop.call_at(expiry_time, self._expire_call, call_id, timeout)
            self._calls[call_id] = call._replace(timer=timer)
        else:
            self._fail_call(call_id, f"no reply within {timeout:g} s")

    def _fail_call(self, call_id: int, reason: str) -> None:
        call = self._calls[call_id]
        if not call.future.done():
            call.future.set_exception(UnavailableError(f"{call.method.name} to {self._address}: {reason}"))

    def _fail_calls(self, reason: str) -> None:
        self._open_channels.discard(self)
        self._connect_task.cancel()
        for call_id in self._calls:
            self._fail_call(call_id, reason)

    def _remove_call(self, call_id: int, future: asyncio.Future[Any]) -> None:
        call = self._calls.pop(call_id)
        call.timer.cancel()
        if call.method.is_traced:
            record_span("call", call.start_time, method=call.method.name, address=self._address, call_id=call_id)
        # Reading the exception also marks it as retrieved, so a caller may ignore a call that it no longer needs.
        if future.cancelled() or future.exception():
            self.connection.discard_frame(call_id)
            if self._unanswered_since <= self.connection.last_receive_time:
                self._unanswered_since = call.start_time
        self._close_if_drained()

    def _close_if_drained(self) -> None:
        if self._is_retired and not self._calls:
            self.connection.close("connection replaced")


class RpcClient:
    """Calls methods of other nodes. Use it from one event loop."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        tls_context.set_alpn_protocols(PROTOCOL_NAMES)
        self._tls_context = tls_context
        self._current_channels: dict[tuple[Address, str], _Channel] = {}
        self._open_channels: set[_Channel] = set()

    def call(
        self,
        address: Address,
        method: Method[Request, Reply],
        request: Request | EncodedRequest[Request],
        *,
        timeout: float,
        channel: str = "",
    ) -> asyncio.Future[Reply]:
        """Send ``request`` at most once, without blocking. The future fails with ``RpcError``.

        Each ``channel`` name has its own connection, so that bulk transfers do not delay small calls. A request that
        is cancelled or times out before its transmission begins is never sent.
        """
        encoded = request if isinstance(request, EncodedRequest) else method.encode_request(request)
        current = self._current_channels.get((address, channel))
        if current is None or not current.accepts_calls():
            current = _Channel(address, self._tls_context, self._open_channels)
            self._current_channels[address, channel] = current
        return current.start_call(method, encoded, timeout)

    async def gather_replies(
        self, addresses: Sequence[Address], method: Method[Request, Reply], request: Request, timeout: float
    ) -> dict[Address, Reply]:
        """Call all ``addresses`` at once, and return the replies of those that succeed."""
        calls = [self.call(address, method, request, timeout=timeout) for address in addresses]
        replies = zip(addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {address: reply for address, reply in replies if not isinstance(reply, BaseException)}

    def close(self) -> None:
        for channel in list(self._open_channels):
            channel.connection.close("client closed")
