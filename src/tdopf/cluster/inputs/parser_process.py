"""The child processes that parse forecast tables, each under a memory limit and a timeout.

Compression, run lengths and dictionaries let a few bytes of Parquet stand for gigabytes, and a corrupt file can crash
its decoder. A node forks one *launcher* before it starts any thread, and the launcher forks a parser for each socket
that it is sent, so that a parser starts in milliseconds with its kernels loaded. See journal/decisions/overload.md.
"""

import logging
import os
import signal
import socket
import struct
import threading
from collections.abc import Callable

from msgspec import Struct

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.forecast.contributions import (
    FeederRows,
    MergedRows,
    add_check_keys,
    merge_contributions,
    split_contribution,
)
from tdopf.formats.forecast.intervals import MAX_ADVISORY_INTERVAL_COUNT
from tdopf.formats.forecast.limit_rows import LimitChecks, list_limit_checks
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.forecast.rules import VALUE_COLUMNS
from tdopf.formats.tables.parquet_input import read_parquet_shape
from tdopf.memory_limit import limit_memory_growth
from tdopf.model.element_index import GridIndex
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast
from tdopf.prctl import exit_with_parent, set_process_name

logger = logging.getLogger(__name__)

PARSE_TIMEOUT_SECONDS = 60

_BASE_MEMORY_BYTES = 512 << 20  # Half of it is for the threads' stacks.
_MEMORY_PER_TABLE_BYTE = 24
_MEMORY_PER_TARGET_BYTES = 1024
_MEMORY_PER_ROW_BYTES, _MEMORY_PER_CELL_BYTES = 64, 16  # Of Parquet, whose size says little about its contents.
_MAX_MEMORY_BYTES = 8 << 30
_LENGTH = struct.Struct("<Q")


class ParseRequest(Struct, frozen=True):
    """Followed by the encoded index if ``has_index``, and then by the table."""

    index_key: str
    has_index: bool
    evicted_key: str | None  # An index that the parser no longer needs to keep.
    source: str
    table_version: int
    returns_forecast: bool
    niceness: int
    stored_version: int
    is_contribution: bool
    contributions: list[FeederRows]


class ParseReply(Struct, frozen=True):
    forecast: Forecast | None = None
    problems: tuple[str, ...] = ()
    warnings: tuple[str, ...] = ()  # This and the next are those of a reply without a forecast.
    limit_checks: dict[int, LimitChecks] = {}  # By feeder index.
    feeder_rows: list[FeederRows] = []  # Of a contribution.
    merged: MergedRows | None = None  # Of a request with contributions.
    is_last: bool = False  # The parser ran out of memory or threads, and exits.
    resource_error: str = ""  # The cause, if that is a limit of the host and not the table's memory limit.


def compute_memory_limit(table_bytes: int, index: GridIndex, row_count: int = 0, column_count: int = 0) -> int:
    """Return the bytes that a parse may allocate. A valid table has about one row for each target and interval."""
    target_count = len(index.target_kind)
    row_bytes = _MEMORY_PER_ROW_BYTES + _MEMORY_PER_CELL_BYTES * min(column_count, len(VALUE_COLUMNS))
    limit = _BASE_MEMORY_BYTES + _MEMORY_PER_TABLE_BYTE * table_bytes + _MEMORY_PER_TARGET_BYTES * target_count
    limit += row_bytes * min(row_count, target_count * (MAX_ADVISORY_INTERVAL_COUNT + 1))
    return min(limit, _MAX_MEMORY_BYTES)


def send_frame(connection: socket.socket, data: bytes) -> None:
    connection.sendall(_LENGTH.pack(len(data)))
    if data:
        connection.sendall(data)


def receive_frame(connection: socket.socket) -> bytes:
    (length,) = _LENGTH.unpack(_receive_exactly(connection, _LENGTH.size))
    return _receive_exactly(connection, length)


def fork_launcher() -> tuple[int, socket.socket]:
    """Return the launcher's pid, and the socket on which to send it one end of each new parser's connection."""
    node_end, launcher_end = socket.socketpair()
    with launcher_end:
        return _fork_child(_serve_launches, launcher_end, node_end, "parser-launcher"), node_end


def _receive_exactly(connection: socket.socket, length: int) -> bytes:
    parts = []
    while length:
        parts.append(connection.recv(length, socket.MSG_WAITALL))
        if not parts[-1]:
            raise ConnectionResetError("the other process closed the connection")
        length -= len(parts[-1])
    return b"".join(parts)


def _fork_child(
    serve: Callable[[socket.socket], None], connection: socket.socket, parent_socket: socket.socket, name: str
) -> int:
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    try:
        exit_with_parent(parent_pid)
        set_process_name(name)
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGALRM):
            signal.signal(signal_number, signal.SIG_DFL)
        parent_socket.close()
        serve(connection)
    except ConnectionError:
        pass
    except BaseException:
        logger.exception("parser process failed")
    finally:
        os._exit(0)


def _serve_launches(control: socket.socket) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the parsers.
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            _fork_child(_serve_parses, connection, control, "parser")


def _serve_parses(connection: socket.socket) -> None:
    indexes: dict[str, GridIndex] = {}
    send_frame(connection, b"%d" % os.getpid())
    while True:
        request = decode_value(receive_frame(connection), ParseRequest)
        os.setpriority(os.PRIO_PROCESS, 0, max(request.niceness, os.getpriority(os.PRIO_PROCESS, 0)))
        if request.evicted_key:
            del indexes[request.evicted_key]
        if request.has_index:
            indexes[request.index_key] = decode_value(receive_frame(connection), GridIndex)
        if not _answer_request(connection, request, indexes[request.index_key]):
            return


def _can_start_thread() -> bool:
    try:
        threading.Thread().start()
    except RuntimeError:
        return False
    return True


def _process_table(request: ParseRequest, table: bytes, index: GridIndex) -> ParseReply:
    if request.contributions:
        return ParseReply(merged=merge_contributions(table, request.contributions, index, request.source))
    feeder_rows = split_contribution(table, index, request.source) if request.is_contribution else []
    forecast = parse_forecast(table, index, request.source, request.table_version, request.stored_version)
    if request.returns_forecast:
        return ParseReply(forecast)
    checks = list_limit_checks(forecast)
    keys = {index.header.feeder_names[feeder]: own_checks for feeder, own_checks in checks.items()}
    feeder_rows = [add_check_keys(each, keys[each.feeder]) if each.feeder in keys else each for each in feeder_rows]
    return ParseReply(warnings=forecast.warnings, limit_checks=checks, feeder_rows=feeder_rows)


def _answer_request(connection: socket.socket, request: ParseRequest, index: GridIndex) -> bool:
    """Return whether this process can parse another table."""
    table = receive_frame(connection)
    byte_count = len(table) + sum(len(rows.data) for rows in request.contributions)
    memory_limit = compute_memory_limit(byte_count, index)
    signal.alarm(PARSE_TIMEOUT_SECONDS)
    is_own_limit = False
    try:
        if not request.is_contribution:
            with limit_memory_growth(memory_limit) as is_own_limit:
                memory_limit = compute_memory_limit(byte_count, index, *read_parquet_shape(table))
        with limit_memory_growth(memory_limit) as is_own_limit:
            reply = _process_table(request, table, index)
    except InputError as error:
        reply = ParseReply(problems=error.problems)
    except (MemoryError, OSError, RuntimeError) as error:
        if not is_own_limit or not _can_start_thread():
            reply = ParseReply(resource_error=repr(error), is_last=True)
        elif isinstance(error, MemoryError):
            problem = f"{request.source}: decoding needs more than the limit of {memory_limit >> 20} MiB for this grid"
            reply = ParseReply(problems=(problem,), is_last=True)
        else:
            raise
    signal.alarm(0)
    send_frame(connection, encode_value(reply))
    return not reply.is_last
