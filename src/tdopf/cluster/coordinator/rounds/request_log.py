"""The requests of one attempt, from which any replica can rebuild a feeder's state. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from tdopf.cluster.protocol.tags import RoundTag
from tdopf.cluster.protocol.work import Exchange, FeederSetup, History, Step, Task, WorkRequest, compute_reply_checksums
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.forecast import OverrideTable
from tdopf.model.grid import GridSettings
from tdopf.solver.interface import Operation

_NOT_SET_UP = -1


class RequestLog:
    """A worker executes its requests in order, so the next one can build on a step before that is answered.

    The worker checks its state, and refuses if a request was lost.
    """

    def __init__(
        self,
        settings: GridSettings,
        setups: Sequence[FeederSetup],
        overrides: OverrideTable,
        home_batches: Mapping[str, IndexArray],
    ) -> None:
        self._settings = settings
        self._setups = setups
        self._overrides = overrides
        self.steps: list[Step] = []  # The completed exchanges, from the last START on.
        self._checksums = np.zeros(len(setups), np.int64)  # Of the accepted replies to the last step.
        # Every worker is sent the setups and each step of its home batch. These may have missed one.
        self.outdated_workers: set[str] = set()
        self._home_batches = home_batches
        # Per worker and feeder, the last step that was sent in any other batch.
        self._sent_rounds: dict[str, IndexArray] = defaultdict(lambda: np.full(len(setups), _NOT_SET_UP, np.int32))

    def build_request(
        self, indices: IndexArray, tag: RoundTag, task: Task, rows: FloatArray, *, is_hedge: bool, has_history: bool
    ) -> WorkRequest:
        steps = [] if _is_start(task) else self.steps
        history = None
        if has_history:
            history = History(
                self._settings,
                [self._setups[index] for index in indices.tolist()],
                self._overrides.select_feeders(indices),
                [Step(step.round_number, step.command, step.rows[indices]) for step in steps],
            )
        state_round = steps[-1].round_number if steps else None
        checksums = self._checksums.take(indices) if steps else None
        return WorkRequest(tag, task, indices, rows.take(indices, 0), state_round, is_hedge, history, checksums)

    def record_request(self, worker: str, indices: IndexArray, tag: RoundTag, task: Task) -> bool:
        """Note that ``worker`` is sent ``task`` for the feeders ``indices``. Return whether it lacks their history."""
        home_batch, is_outdated = self._home_batches.get(worker), worker in self.outdated_workers
        if indices is home_batch:
            self.outdated_workers.discard(worker)
            return is_outdated
        sent_rounds = self._sent_rounds[worker]
        state_round = self.steps[-1].round_number if self.steps and not _is_start(task) else 0
        is_current = sent_rounds[indices] == state_round if state_round else sent_rounds[indices] != _NOT_SET_UP
        sent_rounds[indices] = tag.round_number if isinstance(task, Exchange) else state_round
        if is_current.all():
            return False
        return is_outdated or home_batch is None or not set(indices[~is_current].tolist()) <= set(home_batch.tolist())

    def record_round(self, tag: RoundTag, task: Exchange, rows: FloatArray, replies: FloatArray) -> None:
        """Append a completed round to the log."""
        if _is_start(task):
            self.steps = []
        self.steps.append(Step(tag.round_number, task.command, rows.copy()))
        self._checksums = compute_reply_checksums(replies)

    def record_failure(self, worker: str, indices: IndexArray) -> None:
        """Note that ``worker`` may have missed a request, so that its next one carries the history."""
        self._sent_rounds[worker][indices] = _NOT_SET_UP
        if indices is self._home_batches.get(worker) or np.isin(indices, self._home_batches.get(worker, ())).any():
            self.outdated_workers.add(worker)


def _is_start(task: Task) -> bool:
    return isinstance(task, Exchange) and task.command.operation is Operation.START
