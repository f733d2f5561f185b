"""The process from which a host's nodes of some roles are forked.

It imports the roles and loads their kernels once, then freezes the garbage collector, so the nodes share those pages
and start in milliseconds. It reads one node name per line and writes one ``ForkEvent`` per line.
"""

import asyncio
import gc
import importlib
import logging
import os
import pkgutil
import select
import signal
import sys
from collections.abc import Collection
from pathlib import Path
from typing import NoReturn

import msgspec

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.clock_exchange import fetch_clock_state, follow_clock_state
from tdopf.cluster.runtime.context import ClusterContext, NodeContext
from tdopf.cluster.runtime.logs import configure_logging
from tdopf.cluster.runtime.process import run_until_terminated
from tdopf.cluster.runtime.roles import ENTRY_POINTS, ROLES_WITH_CLOCK, STUDY_COORDINATOR_PREFIX, STUDY_ENTRY_POINT
from tdopf.cluster.supervisor.messages import ForkEvent
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.filesystem.durability import create_directory
from tdopf.prctl import exit_with_parent, set_process_name

logger = logging.getLogger("tdopf.cluster.supervisor.fork_server")


def preload_roles(directory: ClusterDirectory, served_roles: Collection[str]) -> None:
    roles = {node.role for node in directory.read_config().get_host_nodes(directory.read_host_name())}
    if Role.WORKER in roles:  # Such a host also runs study coordinators.
        roles.add(Role.COORDINATOR)
    for role, entry_point in ENTRY_POINTS.items():
        if role in roles and role in served_roles:
            module = importlib.import_module(entry_point.partition(":")[0])
            if hasattr(module, "preload"):
                module.preload()
    gc.collect()
    gc.freeze()


class ForkServer:
    def __init__(self, directory: ClusterDirectory) -> None:
        self._directory = directory
        self._node_names: dict[int, str] = {}
        # Anything that a library prints goes to the log instead of the event pipe.
        self._event_descriptor = os.dup(sys.stdout.fileno())
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        self._signal_reader, self._signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve(self) -> None:
        """Fork the requested nodes and report their exits, until standard input is closed."""
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._signal_writer)
        incomplete_line = b""
        while True:
            readable, _, _ = select.select([sys.stdin.fileno(), self._signal_reader], [], [])
            if self._signal_reader in readable:
                os.read(self._signal_reader, select.PIPE_BUF)
                self._reap_children()
            elif data := os.read(sys.stdin.fileno(), select.PIPE_BUF):
                *lines, incomplete_line = (incomplete_line + data).split(b"\n")
                self._directory.get_config(max_age_seconds=0.0)
                for line in lines:
                    self._fork_node(line.decode())
            else:
                return

    def _fork_node(self, node_name: str) -> None:
        parent_pid = os.getpid()
        pid = os.fork()
        if pid == 0:
            self._run_child(node_name, parent_pid)
        self._node_names[pid] = node_name
        self._send_event(ForkEvent(node_name, pid))

    def _reap_children(self) -> None:
        while self._node_names:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            if pid in self._node_names:
                self._send_event(ForkEvent(self._node_names.pop(pid), pid, os.waitstatus_to_exitcode(status)))

    def _send_event(self, event: ForkEvent) -> None:
        os.write(self._event_descriptor, msgspec.json.encode(event) + b"\n")

    def _run_child(self, node_name: str, parent_pid: int) -> NoReturn:
        exit_status = 1
        try:
            exit_with_parent(parent_pid)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            for descriptor in (self._event_descriptor, self._signal_reader, self._signal_writer):
                os.close(descriptor)
            with Path(os.devnull).open("rb") as null, self._directory.get_log_path(node_name).open("ab") as log_file:
                for source, target in ((null, sys.stdin), (log_file, sys.stdout), (log_file, sys.stderr)):
                    os.dup2(source.fileno(), target.fileno())
            set_process_name(node_name)
            configure_logging(node_name)
            run_process = _run_study_coordinator if node_name.startswith(STUDY_COORDINATOR_PREFIX) else _run_node
            # Unlike asyncio.run, this does not wait for threads that are still computing.
            asyncio.Runner().run(run_until_terminated(run_process(self._directory, node_name)))
            exit_status = 0
        except BaseException:
            logger.exception("node failed")
        finally:
            os._exit(exit_status)


async def _run_node(directory: ClusterDirectory, node_name: str) -> None:
    async with NodeContext(directory, node_name) as context:
        create_directory(context.data_directory)
        logger.info("node started", extra={"pid": os.getpid(), "address": str(context.node.address)})
        run_role = pkgutil.resolve_name(ENTRY_POINTS[context.node.role])
        if context.node.role in ROLES_WITH_CLOCK:
            await fetch_clock_state(context)
            await run_until_first_completes(run_role(context), follow_clock_state(context))
        else:
            await run_role(context)


async def _run_study_coordinator(directory: ClusterDirectory, name: str) -> None:
    async with ClusterContext(directory) as context:
        create_directory(directory.get_node_directory(name))
        await fetch_clock_state(context)
        run_coordinator = pkgutil.resolve_name(STUDY_ENTRY_POINT)
        await run_until_first_completes(run_coordinator(context, name), follow_clock_state(context))


def main() -> None:
    configure_logging("fork-server")
    directory = ClusterDirectory(Path(sys.argv[1]))
    server = ForkServer(directory)
    preload_roles(directory, sys.argv[2:])
    server.serve()


if __name__ == "__main__":
    main()
