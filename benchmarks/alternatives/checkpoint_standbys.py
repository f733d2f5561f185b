"""Standbys that replay from a recent checkpoint: the primary copies its iterates to them every few steps.

This bounds the replay after a loss, but the copies cost more than the replays that they save. It may pay for solves of
hundreds of iterations on a fast network. See journal/decisions/standbys.md, and run it with

    python -m benchmarks.faults --compare standbys=replay,checkpoint --faults straggler machine-lost
"""

from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from types import NoneType

from msgspec import Struct

from tdopf.cluster.config.schema import Address
from tdopf.cluster.coordinator.rounds.attempt import Attempt
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.protocol.work import Exchange
from tdopf.cluster.storage.messages import BULK_CHANNEL
from tdopf.cluster.transport.method import Method
from tdopf.cluster.worker import node
from tdopf.cluster.worker.session import Session
from tdopf.model.arrays import FloatArray

CHECKPOINT_SWITCH = "checkpoint"
_TIMEOUT_SECONDS = 2.0


class CheckpointRequest(Struct, frozen=True):
    tag: CaseTag
    targets: list[tuple[Address, list[int]]]  # Each standby, with the indices of its feeders.


class Checkpoint(Struct, frozen=True):
    tag: CaseTag
    states: dict[int, tuple[int, FloatArray]]  # By feeder index: the round, and the solver's state after it.


SEND_CHECKPOINTS = Method("worker.send_checkpoints", CheckpointRequest, NoneType)
STORE_CHECKPOINT = Method("worker.store_checkpoint", Checkpoint, NoneType)


class CheckpointSession(Session):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.checkpoints: dict[int, tuple[int, FloatArray]] = {}

    def export_checkpoint(self, feeder_indices: list[int]) -> Checkpoint:
        states = {index: self._feeders[index] for index in feeder_indices if index in self._feeders}
        return Checkpoint(
            self.tag,
            {
                index: (each.state_round, each.feeder.solver.export_state())
                for index, each in states.items()
                if each.state_round
            },
        )

    def close(self) -> None:
        super().close()
        self.checkpoints.clear()

    async def _replay_steps(self, request, steps, priority) -> None:
        # The last step is always replayed, because finalization compares its reply.
        usable_rounds = {step.round_number for step in steps[:-1]}

        def import_checkpoint(index: int) -> None:
            round_number, values = self.checkpoints.pop(index, (0, None))
            state = self._feeders.get(index)
            if state and round_number in usable_rounds and round_number > state.state_round:
                state.feeder.solver.import_state(values)
                state.state_round = round_number

        await self._scheduler.map_items(priority, import_checkpoint, request.feeder_indices.tolist())
        await super()._replay_steps(request, steps, priority)


def request_checkpoints(attempt: Attempt) -> None:
    membership = attempt._membership
    for primary, indices in attempt.home_batches.items():
        targets = defaultdict(list)
        for index in indices.tolist():
            if standby := next((worker for worker in attempt._list_replicas(index) if worker != primary), None):
                targets[membership.get_address(standby)].append(index)
        request = CheckpointRequest(attempt.tag, list(targets.items()))
        membership.call_node(primary, SEND_CHECKPOINTS, request, _TIMEOUT_SECONDS)


def install_checkpoints(switch_directory: Path, step_interval: int = 8, set_attribute: Callable = setattr) -> None:
    """Patch coordinators and workers; see ``testbed.patching``."""
    run_round, get_handlers = Attempt.run_round, node.Worker.get_handlers

    async def run_round_with_checkpoints(self, task, *arguments):
        accepted = await run_round(self, task, *arguments)
        is_due = isinstance(task, Exchange) and len(self._log.steps) % step_interval == 0
        if is_due and (switch_directory / CHECKPOINT_SWITCH).exists():
            request_checkpoints(self)
        return accepted

    def get_handlers_with_checkpoints(self):
        def send_checkpoints(request: CheckpointRequest) -> None:
            for address, indices in request.targets:
                checkpoint = self._enter_session(request.tag).export_checkpoint(indices)
                self._rpc.call(address, STORE_CHECKPOINT, checkpoint, timeout=_TIMEOUT_SECONDS, channel=BULK_CHANNEL)

        def store_checkpoint(checkpoint: Checkpoint) -> None:
            self._enter_session(checkpoint.tag).checkpoints.update(checkpoint.states)

        return {**get_handlers(self), SEND_CHECKPOINTS: send_checkpoints, STORE_CHECKPOINT: store_checkpoint}

    set_attribute(Attempt, "run_round", run_round_with_checkpoints)
    set_attribute(node.Worker, "get_handlers", get_handlers_with_checkpoints)
    set_attribute(node, "Session", CheckpointSession)
