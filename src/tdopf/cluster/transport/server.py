"""The serving side of RPC."""

import asyncio
import logging
import socket
import ssl
import time
from collections.abc import Callable, Mapping
from functools import partial
from types import CoroutineType
from typing import Any

from tdopf.cluster.config.schema import Address
from tdopf.cluster.transport.connection import Connection, FrameKind, FrameLimitError
from tdopf.cluster.transport.method import Method, RefusedError, RemoteError, RpcError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.cluster.transport.trace import is_tracing, record_span
from tdopf.cluster.transport.versions import PROTOCOL_NAMES, SUPERSEDING_FORMAT_VERSIONS
from tdopf.formats.codec import decode_value, encode_value

logger = logging.getLogger(__name__)

# A handler takes the request and returns the reply, or a coroutine or future of it.
Handlers = Mapping[Method[Any, Any], Callable[[Any], Any]]

_LISTEN_BACKLOG = 4096
_ACCEPT_RETRY_SECONDS = 0.1


class RpcServer:
    """Binds ``address`` on construction, and answers authenticated peers while ``serve`` runs.

    A peer of an earlier protocol may call a method if ``admits_legacy_call`` is true for that method and the protocol's
    entry in ``SUPERSEDING_FORMAT_VERSIONS``.
    """

    def __init__(
        self,
        address: Address,
        tls_context: ssl.SSLContext,
        handlers: Handlers,
        admits_legacy_call: Callable[[Method[Any, Any], int], bool] = lambda *_: True,
    ) -> None:
        self._admits_legacy_call = admits_legacy_call
        tls_context.set_alpn_protocols(PROTOCOL_NAMES)
        self._tls_context = tls_context
        self._handlers = {method.name.encode(): (method, handler) for method, handler in handlers.items()}
        self._connections: set[Connection] = set()
        self._tasks = BackgroundTasks()
        family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
        self._listener = socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG)
        self._listener.setblocking(False)
        self.address = Address(address.host, self._listener.getsockname()[1])

    async def serve(self) -> None:
        """Accept connections until cancelled, then close them and cancel the running handlers."""
        try:
            while True:
                try:
                    tcp_socket, peer = await asyncio.get_running_loop().sock_accept(self._listener)
                except OSError as error:
                    logger.warning("accept failed", extra={"error": repr(error)})
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                else:
                    self._add_connection(tcp_socket, Address(*peer[:2]))
        finally:
            self._listener.close()
            for connection in list(self._connections):
                connection.close("server closed")
            await self._tasks.cancel_all()

    def _add_connection(self, tcp_socket: socket.socket, peer: Address) -> None:
        def handle_frame(_kind: int, call_id: int, method_name: bytes, body: memoryview) -> None:
            self._dispatch_request(connection, call_id, method_name, body)

        def handle_close(reason: str) -> None:
            self._connections.discard(connection)
            logger.debug("connection closed", extra={"peer": str(peer), "reason": reason})

        connection = Connection(handle_frame, handle_close)
        self._connections.add(connection)
        self._tasks.start(connection.open(tcp_socket, self._tls_context, server_side=True))

    def _dispatch_request(self, connection: Connection, call_id: int, method_name: bytes, body: memoryview) -> None:
        try:
            if method_name not in self._handlers:
                raise NotImplementedError(f"unknown method {method_name.decode()!r}")
            method, handler = self._handlers[method_name]
            superseding_version = SUPERSEDING_FORMAT_VERSIONS.get(connection.protocol_name or "")
            if superseding_version and not self._admits_legacy_call(method, superseding_version):
                raise RefusedError("every host runs a later tdopf release than the caller: upgrade the caller's tdopf")
            started_at = time.monotonic()
            result = handler(decode_value(body, method.request_type))
            if isinstance(result, CoroutineType | asyncio.Future):
                finish_request = partial(_finish_request, connection, call_id, method_name)
                (task := self._tasks.start(result, log_failure=False)).add_done_callback(finish_request)
                if method.is_traced and is_tracing():
                    task.add_done_callback(lambda _: record_span("serve", started_at, call_id=call_id))
            else:
                _send_reply(connection, FrameKind.REPLY, call_id, result)
        except Exception as error:
            _send_error(connection, call_id, method_name, error)


def _finish_request(connection: Connection, call_id: int, method_name: bytes, future: asyncio.Future[Any]) -> None:
    try:
        _send_reply(connection, FrameKind.REPLY, call_id, future.result())
    except (Exception, asyncio.CancelledError) as error:
        _send_error(connection, call_id, method_name, error)


def _send_reply(connection: Connection, kind: FrameKind, call_id: int, reply: object) -> None:
    if not connection.is_closed:
        connection.send_frame(kind, call_id, b"", encode_value(reply))


def _send_error(connection: Connection, call_id: int, method_name: bytes, error: BaseException) -> None:
    if not isinstance(error, asyncio.CancelledError | RefusedError | RpcError):
        logger.warning("request failed", extra={"method": method_name.decode(errors="replace")}, exc_info=error)
    reply = (error.error_type, error.message) if isinstance(error, RemoteError) else (type(error).__name__, str(error))
    try:
        _send_reply(connection, FrameKind.ERROR, call_id, reply)
    except FrameLimitError as limit_error:
        connection.close(str(limit_error))
