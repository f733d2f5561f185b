"""The requests of one attempt, from which any replica can rebuild a feeder's state. No I/O."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from tdopf.cluster.protocol.tags import RoundTag
from tdopf.cluster.protocol.work import Exchange, FeederSetup, History, Step, Task, WorkRequest
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.grid import GridSettings
from tdopf.solver.interface import Operation

_NOT_SET_UP = -1


class RequestLog:
    def __init__(self, settings: GridSettings, setups: Sequence[FeederSetup], is_priority: bool) -> None:
        self._settings = settings
        self._setups = setups
        self._is_priority = is_priority
        self.steps: list[Step] = []  # The completed exchanges, from the last START on.
        # Per worker and feeder, the last step that was sent. A worker executes its requests in order, so the next one
        # can build on this before it is answered. The worker checks that, and refuses if a request was lost.
        self._sent_rounds: dict[str, IndexArray] = defaultdict(lambda: np.full(len(setups), _NOT_SET_UP, np.int32))

    def build_request(
        self, worker: str, indices: IndexArray, tag: RoundTag, task: Task, rows: FloatArray, *, is_hedge: bool
    ) -> WorkRequest:
        """Return the request for the feeders ``indices``, with their history unless ``worker`` has been sent it."""
        sent_rounds = self._sent_rounds[worker]
        steps = [] if _is_start(task) else self.steps
        state_round = steps[-1].round_number if steps else None
        is_current = sent_rounds[indices] == state_round if steps else sent_rounds[indices] != _NOT_SET_UP
        history = None
        if not is_current.all():
            history = History(
                self._settings,
                [self._setups[index] for index in indices.tolist()],
                [Step(step.round_number, step.command, step.rows[indices]) for step in steps],
            )
        sent_rounds[indices] = tag.round_number if isinstance(task, Exchange) else state_round or 0
        return WorkRequest(tag, task, indices, rows[indices], state_round, self._is_priority, is_hedge, history)

    def record_round(self, tag: RoundTag, task: Exchange, rows: FloatArray) -> None:
        """Append a completed round to the log."""
        if _is_start(task):
            self.steps = []
        self.steps.append(Step(tag.round_number, task.command, rows.copy()))

    def record_failure(self, worker: str, indices: IndexArray) -> None:
        """Note that ``worker`` may have missed a request, so that its next one carries the history."""
        self._sent_rounds[worker][indices] = _NOT_SET_UP


def _is_start(task: Task) -> bool:
    return isinstance(task, Exchange) and task.command.operation is Operation.START
