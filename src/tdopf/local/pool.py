"""Feeders spread over forked processes of one machine."""

import gc
import multiprocessing
from collections.abc import Iterable, Sequence
from multiprocessing.connection import Connection
from typing import Any, Self, get_type_hints

import numpy as np

from tdopf.cpu import count_cores
from tdopf.formats.codec import decode_value, encode_value
from tdopf.local.shard import FeederShard
from tdopf.model.arrays import FloatArray
from tdopf.model.grid import Grid
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.interface import FeederCommand, SolveError
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions

# With fewer nodes than this, a process costs more in messages than it saves.
_NODES_PER_PROCESS = 4000
_EXIT_TIMEOUT_SECONDS = 5.0
_METHODS = {name: get_type_hints(method) for name, method in vars(FeederShard).items() if not name.startswith("_")}


class ProcessLostError(SolveError):
    """A process of the pool has ended. The pool cannot be used again."""


def _serve_shard(
    connection: Connection, inherited: Sequence[Connection], grid: Grid, indices: list[int], options: SolverOptions
) -> None:
    for parent_end in inherited:
        parent_end.close()
    gc.freeze()  # A full collection would otherwise traverse every inherited object during a solve.
    try:
        shard = FeederShard([grid.feeders[index] for index in indices], grid.header.settings, options)
        while True:
            name = connection.recv_bytes().decode()
            *argument_types, _ = _METHODS[name].values()
            arguments = [decode_value(connection.recv_bytes(), argument_type) for argument_type in argument_types]
            connection.send_bytes(encode_value(getattr(shard, name)(*arguments)))
    except (EOFError, ConnectionError, KeyboardInterrupt):
        return


class LocalPool:
    """A ``FeederPool``, and a context manager that stops its processes."""

    def __init__(self, grid: Grid, process_count: int | None = None, options: SolverOptions = DEFAULT_OPTIONS) -> None:
        self.options = options
        sizes = np.array([len(feeder.circuit.nodes.name) for feeder in grid.feeders], np.int64)
        default_count = min(count_cores(), 1 + int(sizes.sum()) // _NODES_PER_PROCESS)
        totals = np.zeros(min(process_count or default_count, len(sizes)))
        self._feeder_count = len(sizes)
        self._shards: list[list[int]] = [[] for _ in totals]
        for index in np.argsort(-sizes, kind="stable").tolist():
            self._shards[totals.argmin()].append(index)
            totals[totals.argmin()] += sizes[index]
        context = multiprocessing.get_context("fork")
        self._connections: list[Connection] = []
        self._processes = []
        for indices in self._shards:
            parent_end, child_end = context.Pipe()
            self._connections.append(parent_end)
            self._processes.append(
                context.Process(
                    target=_serve_shard, args=(child_end, self._connections, grid, indices, options), daemon=True
                )
            )
            self._processes[-1].start()
            child_end.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for connection, process in zip(self._connections, self._processes, strict=True):
            process.kill()
            connection.close()
        for process in self._processes:
            process.join()

    def call_shards(self, name: str, values: Any, *shared: object) -> list[Any]:
        """Call a method of ``FeederShard`` with one of ``values`` per feeder; return its results in feeder order."""
        results: list[Any] = [None] * self._feeder_count
        for indices, part in zip(self._shards, self._scatter(name, values, shared), strict=True):
            for index, result in zip(indices, part, strict=True):
                results[index] = result
        return results

    def broadcast_call(self, name: str, *arguments: object) -> None:
        """Call a method of ``FeederShard`` with the same ``arguments`` on every shard."""
        self._send_calls(name, [list(map(encode_value, arguments))] * len(self._shards))

    def exchange(self, command: FeederCommand, rows: FloatArray) -> FloatArray:
        replies = np.concatenate(self._scatter("execute_command", rows, (command,)))
        return replies[np.argsort(np.concatenate(self._shards))]

    def describe_violations(self, feeder_indices: list[int]) -> list[ViolatedLimits]:
        descriptions = self.call_shards("describe_violations", np.isin(range(self._feeder_count), feeder_indices))
        return [descriptions[index] for index in feeder_indices]

    def _scatter(self, name: str, values: Any, shared: Sequence[object]) -> list[Any]:
        """Call a method on every shard, with the shard's part of ``values`` and then ``shared``."""
        parts = (
            values[indices] if isinstance(values, np.ndarray) else [values[index] for index in indices]
            for indices in self._shards
        )
        encoded = [encode_value(argument) for argument in shared]
        return self._send_calls(name, ([encode_value(part), *encoded] for part in parts))

    def _send_calls(self, name: str, arguments_by_shard: Iterable[list[bytes]]) -> list[Any]:
        results = []
        try:
            for shard, arguments in enumerate(arguments_by_shard):
                for message in (name.encode(), *arguments):
                    self._connections[shard].send_bytes(message)
            for shard in range(len(self._shards)):
                results.append(decode_value(self._connections[shard].recv_bytes(), _METHODS[name]["return"]))
        except (EOFError, OSError) as error:
            process = self._processes[shard]
            process.join(_EXIT_TIMEOUT_SECONDS)
            raise ProcessLostError(
                f"solver process {process.pid} ended unexpectedly with exit code {process.exitcode}; "
                "code -9 usually means that the machine ran out of memory"
            ) from error
        return results
