"""Sends forecast tables to parser processes, and replaces a process that a table has stopped."""

import asyncio
import socket
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field

from tdopf.cluster.catalog.priority import PartitionedResource
from tdopf.cluster.inputs.parser_process import (
    PARSE_TIMEOUT_SECONDS,
    ParseReply,
    ParseRequest,
    fork_launcher,
    receive_frame,
    send_frame,
)
from tdopf.cluster.inputs.parser_socket import ParserSocket
from tdopf.cluster.runtime.process import kill_if_paused
from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.forecast.contributions import FeederRows
from tdopf.formats.forecast.versions import TABLE_VERSION
from tdopf.model.element_index import GridIndex
from tdopf.model.errors import InputError

# Priority forecasts have processes of their own, and one grid cannot occupy all the processes of either kind.
_PARSERS_PER_PARTITION = 3
_PARSERS_PER_GRID = 2
_BACKGROUND_NICENESS = 10
_INDEXES_PER_PARSER = 4


class ParserExitError(InputError):
    """Two parser processes exited. The table is the likely cause, but the host may lack memory."""


@dataclass(frozen=True, slots=True)
class ParseJob:
    table: bytes
    source: str  # What error messages call the table.
    index: GridIndex
    index_key: str  # Equal keys stand for equal indexes.
    returns_forecast: bool
    table_version: int = TABLE_VERSION
    stored_version: int = TABLE_VERSION  # See ``parse_forecast``.
    is_contribution: bool = False  # The reply then has ``feeder_rows`` too.
    contributions: list[FeederRows] = field(default_factory=list)  # If any, the table is only merged with them.


class _Parser:
    """The node's end of one parser process. Its methods block."""

    def __init__(self, launcher: socket.socket) -> None:
        node_end, parser_end = socket.socketpair()
        self.connection = ParserSocket(node_end)
        self._index_keys: list[str] = []  # The least recently used is first.
        with parser_end:
            socket.send_fds(launcher, [b"\0"], [parser_end.fileno()])

    def run_job(self, job: ParseJob, niceness: int) -> ParseReply:
        if self.connection.parser_pid is None:
            self.connection.parser_pid = int(receive_frame(self.connection))
        has_index = job.index_key not in self._index_keys
        self._index_keys = [*(key for key in self._index_keys if key != job.index_key), job.index_key]
        evicted_key = self._index_keys.pop(0) if len(self._index_keys) > _INDEXES_PER_PARSER else None
        request = ParseRequest(
            job.index_key,
            has_index,
            evicted_key,
            job.source,
            job.table_version,
            job.returns_forecast,
            niceness,
            job.stored_version,
            job.is_contribution,
            job.contributions,
        )
        send_frame(self.connection, encode_value(request))
        if has_index:
            send_frame(self.connection, encode_value(job.index))
        send_frame(self.connection, job.table)
        return decode_value(receive_frame(self.connection), ParseReply)


class _Partition:
    """The parser processes of one ``niceness``."""

    def __init__(self, launcher: socket.socket, niceness: int) -> None:
        self._launcher = launcher
        self._niceness = niceness
        self._executor = ThreadPoolExecutor(_PARSERS_PER_PARTITION)
        self._idle_parsers: list[_Parser] = []
        self._grid_slots: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(_PARSERS_PER_GRID))

    async def submit_job(self, job: ParseJob) -> ParseReply:
        async with self._grid_slots[job.index.header.name]:
            return await asyncio.wrap_future(self._executor.submit(self._run_job, job))

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        for parser in self._idle_parsers:
            parser.connection.close()

    def _run_job(self, job: ParseJob) -> ParseReply:
        """Blame the table for the exit of a parser only if a new process exits too."""
        with suppress(ConnectionError):
            return self._run_on_parser(self._take_parser(), job)
        with suppress(ConnectionError):
            return self._run_on_parser(_Parser(self._launcher), job)
        try:
            _Parser(self._launcher).connection.close()
        except ConnectionError as error:
            raise ChildProcessError("the parser launcher has exited") from error
        raise ParserExitError(
            f"{job.source}: is corrupt, or decoding needs more than the limit of its memory or of "
            f"{PARSE_TIMEOUT_SECONDS} s"
        )

    def _take_parser(self) -> _Parser:
        """Prefer the process that ran last, which has the index and the memory at hand."""
        try:
            return self._idle_parsers.pop()
        except IndexError:
            return _Parser(self._launcher)

    def _run_on_parser(self, parser: _Parser, job: ParseJob) -> ParseReply:
        reply = None
        try:
            reply = parser.run_job(job, self._niceness)
            return reply
        finally:
            if reply is None or reply.is_last:
                parser.connection.close()
            else:
                self._idle_parsers.append(parser)


class ParserPool:
    """Create it before the process starts any thread, because it forks."""

    def __init__(self) -> None:
        self._launcher_pid, self._launcher = fork_launcher()
        self._partitions = PartitionedResource(
            _Partition(self._launcher, niceness=0), _Partition(self._launcher, _BACKGROUND_NICENESS)
        )
        # An operator's table then delays no forecast or study, and its index evicts none of theirs.
        self._contribution_partition = _Partition(self._launcher, _BACKGROUND_NICENESS)

    async def monitor_launcher(self) -> None:
        """Run until cancelled. Raise if the launcher exits, since only a restart of the node can replace it."""
        loop, has_exited = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._launcher, has_exited.set)
        watchdog = asyncio.create_task(kill_if_paused(self._launcher_pid))
        try:
            await has_exited.wait()
        finally:
            watchdog.cancel()
            loop.remove_reader(self._launcher)
        raise ChildProcessError("the parser launcher has exited")

    async def parse_table(self, job: ParseJob) -> ParseReply:
        """The reply has the forecast if ``job.returns_forecast``. Raise ``InputError`` if the table is invalid."""
        partition = self._contribution_partition if job.is_contribution else self._partitions.get_partition()
        reply = await partition.submit_job(job)
        if reply.resource_error:
            raise ChildProcessError(f"a parser process lacks memory or threads: {reply.resource_error}")
        if reply.problems:
            raise InputError(*reply.problems)
        return reply

    def close(self) -> None:
        """Stop the launcher, and with it every parser."""
        self._launcher.close()
        for partition in (*self._partitions, self._contribution_partition):
            partition.close()
