"""The supervisor's side of the fork server."""

import asyncio
import os
import signal
import sys
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import msgspec

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.process import ALLOCATOR_ENVIRONMENT, ProcessState
from tdopf.cluster.supervisor.messages import ForkEvent
from tdopf.cpu import SINGLE_THREAD_ENVIRONMENT
from tdopf.prctl import exit_with_parent

_TERMINATION_TIMEOUT_SECONDS = 3.0


class _Child:
    def __init__(self, state: ProcessState) -> None:
        self.state = state
        self.exit_status: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self.is_terminating = False

    def send_signal(self, signal_number: int) -> None:
        if self.state.pid is not None:
            with suppress(ProcessLookupError):
                os.kill(self.state.pid, signal_number)


class ForkClient:
    """Starts the fork server on demand. If it dies, the kernel kills its children and each is reported as exited."""

    def __init__(self, directory: ClusterDirectory, roles: Sequence[Role]) -> None:
        self._directory = directory
        self._roles = roles
        self._server: asyncio.subprocess.Process | None = None
        self._event_reader: asyncio.Task[None] | None = None
        self._start_lock = asyncio.Lock()
        self._children: dict[str, _Child] = {}

    async def run_node(self, state: ProcessState) -> int:
        """Run one process of the node and return its exit status. Cancellation terminates the process."""
        if previous := self._children.get(state.name):
            await asyncio.wait([previous.exit_status])
        requests = await self._start_server()
        child = self._children[state.name] = _Child(state)
        requests.write(f"{state.name}\n".encode())
        try:
            return await asyncio.shield(child.exit_status)
        except asyncio.CancelledError:
            child.is_terminating = True
            for signal_number in (signal.SIGTERM, signal.SIGKILL):
                if state.pid is not None:
                    child.send_signal(signal_number)
                    child.send_signal(signal.SIGCONT)
                    await asyncio.wait([child.exit_status], timeout=_TERMINATION_TIMEOUT_SECONDS)
            raise

    async def close(self) -> None:
        if self._server is not None and self._event_reader is not None:
            with suppress(ProcessLookupError):
                self._server.kill()
            await self._event_reader

    async def _start_server(self) -> asyncio.StreamWriter:
        async with self._start_lock:
            if self._server is None:
                self._server = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-P", "-m", "tdopf.cluster.supervisor.fork_server", self._directory.path),
                    *self._roles,
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                    env=ALLOCATOR_ENVIRONMENT | os.environ | SINGLE_THREAD_ENVIRONMENT,
                    process_group=0,
                    preexec_fn=partial(exit_with_parent, os.getpid()),
                )
                self._event_reader = asyncio.create_task(self._read_events(self._server))
            assert self._server.stdin is not None
            return self._server.stdin

    async def _read_events(self, server: asyncio.subprocess.Process) -> None:
        assert server.stdout is not None
        async for line in server.stdout:
            event = msgspec.json.decode(line, type=ForkEvent)
            if event.exit_status is not None:
                self._record_exit(event.node_name, event.exit_status)
                continue
            child = self._children[event.node_name]
            if child.is_terminating:  # Its state keeps the reason for the stop.
                with suppress(ProcessLookupError):
                    os.kill(event.pid, signal.SIGKILL)
            else:
                child.state.record_start(event.pid)
        exit_status = await server.wait()
        self._server = None
        for node_name in list(self._children):
            self._record_exit(node_name, exit_status)

    def _record_exit(self, node_name: str, exit_status: int) -> None:
        child = self._children.pop(node_name)
        child.state.pid = None
        child.exit_status.set_result(exit_status)
