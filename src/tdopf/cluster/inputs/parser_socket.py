"""A node's connection to a parser process, which does not wait for one that is paused or hangs."""

import os
import signal
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

_POLL_SECONDS = 1
# Polls are counted, so a pause of the whole host does not count.
_MAX_BLOCKED_POLL_COUNT = 15


class ParserSocket(socket.socket):
    """``recv`` and ``sendall`` kill a parser that has stopped using CPU time, and raise ``ChildProcessError``."""

    def __init__(self, connection: socket.socket) -> None:
        super().__init__(fileno=connection.detach())
        self.parser_pid: int | None = None  # None until the launcher has started the parser.
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):  # Unlike ``settimeout``, these keep ``MSG_WAITALL``.
            self.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", _POLL_SECONDS, 0))

    def recv(self, size: int, flags: int = 0, /) -> bytes:
        return self._retry_while_running(partial(super().recv, size, flags))

    def sendall(self, data: Any, flags: int = 0, /) -> None:
        view = memoryview(data)
        while view:
            view = view[self._retry_while_running(partial(self.send, view, flags)) :]

    def _retry_while_running(self, transfer: Callable[[], T]) -> T:
        tick_count, blocked_count = 0, 0
        while blocked_count < _MAX_BLOCKED_POLL_COUNT:
            with suppress(BlockingIOError):
                return transfer()
            previous_count, (is_runnable, tick_count) = tick_count, self._read_activity()
            blocked_count = 0 if is_runnable or tick_count > previous_count else blocked_count + 1
        if self.parser_pid:
            with suppress(ProcessLookupError):
                os.kill(self.parser_pid, signal.SIGKILL)
        raise ChildProcessError(f"a parser process has used no CPU time for {blocked_count * _POLL_SECONDS} s")

    def _read_activity(self) -> tuple[bool, int]:
        """Return whether the parser is runnable, and its CPU time in clock ticks."""
        if self.parser_pid:
            with suppress(OSError):
                fields = Path(f"/proc/{self.parser_pid}/stat").read_text().rpartition(")")[2].split()
                return fields[0] == "R", int(fields[11]) + int(fields[12])
        return False, 0
