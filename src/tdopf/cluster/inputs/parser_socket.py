"""A node's connection to a parser process, which does not wait for one that is paused or hangs."""

import os
import signal
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from tdopf.cluster.runtime.process import ACTIVITY_POLL_SECONDS, MAX_BLOCKED_POLL_COUNT, read_process_activity

T = TypeVar("T")


class ParserSocket(socket.socket):
    """``recv`` and ``sendall`` kill a parser that has stopped using CPU time, and raise ``ChildProcessError``."""

    def __init__(self, connection: socket.socket) -> None:
        super().__init__(fileno=connection.detach())
        self.parser_pid: int | None = None  # None until the launcher has started the parser.
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):  # Unlike ``settimeout``, these keep ``MSG_WAITALL``.
            self.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", ACTIVITY_POLL_SECONDS, 0))

    def recv(self, size: int, flags: int = 0, /) -> bytes:
        return self._retry_while_running(partial(super().recv, size, flags))

    def sendall(self, data: Any, flags: int = 0, /) -> None:
        view = memoryview(data)
        while view:
            view = view[self._retry_while_running(partial(self.send, view, flags)) :]

    def _retry_while_running(self, transfer: Callable[[], T]) -> T:
        """Polls are counted, so a pause of the whole host does not count."""
        tick_count, blocked_count = 0, 0
        while blocked_count < MAX_BLOCKED_POLL_COUNT:
            with suppress(BlockingIOError):
                return transfer()
            previous_count = tick_count
            state, tick_count = read_process_activity(self.parser_pid) if self.parser_pid else ("", 0)
            blocked_count = 0 if state == "R" or tick_count > previous_count else blocked_count + 1
        if self.parser_pid:
            with suppress(ProcessLookupError):
                os.kill(self.parser_pid, signal.SIGKILL)
        raise ChildProcessError(f"a parser process has used no CPU time for {blocked_count * ACTIVITY_POLL_SECONDS} s")
