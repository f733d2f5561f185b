"""A feeder's commands and replies in one case, from which a new leader's first rounds are answered without computing.

The master is deterministic, so after a change of leader it repeats its predecessor's commands bit for bit.
"""

from typing import NamedTuple

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand, Operation


class _Entry(NamedTuple):
    command: FeederCommand
    row: FloatArray
    reply: FloatArray


class CommandLog:
    """Gives the replies that ``solver`` would. The solver itself is ahead of them until ``synchronize_solver``."""

    def __init__(self, solver: FeederSolver) -> None:
        self._solver = solver
        self._entries: list[_Entry] = []  # Invariant: the solver has executed all of them.
        self._position = 0  # The count of entries that the present attempt has requested.

    def rewind(self) -> None:
        """Begin another attempt at the same case, from the same warm start."""
        self._position = 0

    def execute_command(self, command: FeederCommand, row: FloatArray) -> FloatArray:
        if self._position < len(self._entries):
            entry = self._entries[self._position]
            if entry.command != command or entry.row.tobytes() != row.tobytes():
                self.synchronize_solver()
        if self._position == len(self._entries):
            self._entries.append(_Entry(command, row, self._solver.execute_command(command, row).copy()))
        self._position += 1
        return self._entries[self._position - 1].reply

    def synchronize_solver(self) -> None:
        """Put the solver in the state that gave the last reply, by a replay if it is ahead of that."""
        if self._position == len(self._entries):
            return
        del self._entries[self._position :]
        starts = [index for index, entry in enumerate(self._entries) if entry.command.operation is Operation.START]
        for entry in self._entries[max(starts, default=0) :]:
            self._solver.execute_command(entry.command, entry.row)
