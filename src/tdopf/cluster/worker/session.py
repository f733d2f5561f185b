"""A worker's part in one attempt to solve a case."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import repeat
from typing import TypeVar

import numpy as np
from msgspec import structs

from tdopf.cluster.protocol.tags import CaseTag, RoundTag
from tdopf.cluster.protocol.work import (
    ConfirmStorage,
    DescribeViolations,
    DivergedStateError,
    EvictedStateError,
    Exchange,
    FeederSetup,
    FencedError,
    Finalize,
    FinalizedFeeders,
    History,
    MissingStateError,
    ReduceFeeders,
    Step,
    WorkReply,
    WorkRequest,
    compute_reply_checksums,
    select_feeders,
    wrap_feeder_error,
)
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.cluster.worker.command_log import CommandLog
from tdopf.cluster.worker.replicas import ReplicaStore
from tdopf.cluster.worker.scheduler import Priority, Scheduler, get_request_priority
from tdopf.formats.codec import encode_value
from tdopf.model.arrays import FloatArray
from tdopf.model.forecast import FeederOverrides
from tdopf.model.grid import GridSettings
from tdopf.model.violations import ViolatedLimits
from tdopf.results.lifecycle import CompiledFeeder, LoadedFeeder
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.pipeline import FeederResult
from tdopf.results.warm_starts import WarmStart
from tdopf.solver.interface import FeederCommand

T = TypeVar("T")

_NO_ROWS = np.empty((0, 0))
# A request's node parts are stored as several blobs, so that each upload overlaps the next feeders' verification.
_MAX_BLOBS_PER_REQUEST = 3
_MIN_FEEDERS_PER_BLOB = 16


@dataclass(slots=True)
class _FeederState:
    setup: FeederSetup
    overrides: FeederOverrides
    settings: GridSettings
    feeder: LoadedFeeder
    log: CommandLog
    reply: FloatArray  # The reply of state_round.
    state_round: int = 0  # The last round that changed the feeder's state.
    cpu_seconds: float = 0.0

    def execute_command(self, round_number: int, command: FeederCommand, row: FloatArray) -> FloatArray:
        start = time.thread_time()
        reply = self.log.execute_command(command, row)
        self.cpu_seconds += time.thread_time() - start
        self.state_round, self.reply = round_number, reply
        return reply


class Session:
    def __init__(
        self,
        tag: CaseTag,
        replicas: ReplicaStore,
        scheduler: Scheduler,
        blobs: BlobClient,
        reserve_memory: Callable[["Session", int], Awaitable[None]] | None = None,
    ) -> None:
        self.tag = tag
        self._reserve_memory = reserve_memory
        self._replicas = replicas
        self._scheduler = scheduler
        self._blobs = blobs
        self._loop = asyncio.get_running_loop()
        self._is_closed = False
        self.is_evicted = False  # Set before a close that only frees memory.
        self._newest_round = self._newest_hedged_round = 0
        # The round of the newest request that is not a hedge, and the CPU clock at its arrival.
        self._own_round_start = (0, 0.0)
        self._own_reply: tuple[RoundTag, asyncio.Task[WorkReply]] | None = None
        # Only the scheduler's thread changes these two, and their solvers.
        self._feeders: dict[int, _FeederState] = {}
        self._inherited: dict[int, _FeederState] = {}  # The previous leader's feeders, until they are set up again.
        self._uploads = BackgroundTasks()
        # By the feeder indices and rows of a Finalize request: the feeder count and the upload of each of its blobs.
        self._unconfirmed_uploads: dict[bytes, list[tuple[int, asyncio.Future[BlobRef]]]] = {}
        # Each request builds on the one before it, which may still be waiting for a model. Hedged requests concern
        # other feeders than this worker's own, so they queue separately.
        self._queues: dict[Priority, asyncio.Lock] = defaultdict(asyncio.Lock)

    def execute_work(self, request: WorkRequest) -> Awaitable[WorkReply]:
        """A request that arrives both through a relay and directly is executed once."""
        if request.is_hedge or request.history or request.tag.round_number < self._own_round_start[0]:
            return self._execute_request(request)
        if self._own_reply is None or self._own_reply[0] != request.tag:
            self._own_reply = (request.tag, self._loop.create_task(self._execute_request(request)))
        return self._own_reply[1]

    async def _execute_request(self, request: WorkRequest) -> WorkReply:
        priority = get_request_priority(self.tag.work_class, is_hedge=request.is_hedge)
        self._newest_round = max(self._newest_round, request.tag.round_number)
        if request.is_hedge:
            self._newest_hedged_round = max(self._newest_hedged_round, request.tag.round_number)
        elif request.tag.round_number > self._own_round_start[0]:
            self._own_round_start = (request.tag.round_number, self._read_cpu_clock())
        async with self._queues[priority]:
            if request.history:
                await self._set_up_feeders(request, request.history, priority)
                if request.history.steps:
                    await self._replay_steps(request, request.history.steps, priority)
            match request.task:
                case Exchange(command):
                    execute = partial(_execute_exchange, request.tag.round_number, command)
                    rows = await self._map_feeders(request, priority, execute)
                    return WorkReply(request.tag, np.array(rows))
                case DescribeViolations():
                    violations = await self._map_feeders(request, priority, _describe_violations)
                    return WorkReply(request.tag, _NO_ROWS, descriptions=tuple(violations))
                case ReduceFeeders():
                    reduced = await self._map_feeders(request, priority, _reduce_feeder)
                    return WorkReply(request.tag, _NO_ROWS, reduced=tuple(reduced))
                case Finalize() as task:
                    groups = await self._finalize_feeders(request, task, priority)
                case _:
                    return WorkReply(request.tag, _NO_ROWS)
        finalized = [structs.replace(group, node_parts=await upload) if upload else group for group, upload in groups]
        return WorkReply(request.tag, _NO_ROWS, finalized=tuple(finalized))

    def get_cpu_seconds(self, round_number: int) -> float:
        own_round, started = self._own_round_start
        return self._read_cpu_clock() - started if round_number == own_round else 0.0

    def _read_cpu_clock(self) -> float:
        """Return the process's CPU time without that of less urgent work, for which a request must not wait."""
        priority = get_request_priority(self.tag.work_class, is_hedge=True)
        return time.process_time() - self._scheduler.sum_less_urgent_cpu_seconds(priority)

    def interrupt(self) -> None:
        """Make queued and later requests fail with ``FencedError``, but keep the feeders for a new leader."""
        self._is_closed, self._own_reply = True, None

    def inherit_feeders(self, previous: "Session") -> None:
        """Close ``previous``. If it solved the same case, its feeders may answer this session from their logs."""
        if (previous.tag.case_id, previous.tag.model_number) == (self.tag.case_id, self.tag.model_number):
            self._scheduler.map_items(Priority.HANDOVER, self._take_feeders, [previous])
        previous.close()

    def close(self) -> None:
        """Interrupt the session, and free its solvers."""
        self.interrupt()
        self._scheduler.map_items(Priority.HANDOVER, Session._free_solvers, [self])
        self._replicas.drop_unassigned_models()

    def _take_feeders(self, previous: "Session") -> None:
        self._inherited, previous._feeders = previous._feeders, {}

    def _free_solvers(self) -> None:
        self._feeders.clear()
        self._inherited.clear()

    def check_open(self) -> None:
        if self.is_evicted:
            raise EvictedStateError(f"attempt {self.tag} has yielded its memory to an earlier study")
        if self._is_closed:
            raise FencedError(f"attempt {self.tag} has ended")

    async def _set_up_feeders(self, request: WorkRequest, history: History, priority: Priority) -> None:
        setups = dict(zip(request.feeder_indices.tolist(), history.setups, strict=True))
        positions = {index: position for position, index in enumerate(setups)}
        new_indices = [index for index in setups if index not in self._feeders]

        def begin_case(index: int, model: CompiledFeeder) -> None:
            self.check_open()
            if index in self._feeders:
                return
            setup, inherited = setups[index], self._inherited.pop(index, None)
            overrides = history.overrides[positions[index]]
            if (
                inherited
                and inherited.feeder.model is model
                and encode_value((inherited.setup, inherited.overrides, inherited.settings))
                == encode_value((setup, overrides, history.settings))
            ):
                inherited.log.rewind()
                self._feeders[index] = replace(inherited, reply=_NO_ROWS, state_round=0)
                return
            warm_start = self._replicas.get_warm_start(setup.key, setup.warm_id)
            feeder = LoadedFeeder(model)
            try:
                feeder.begin_case(overrides, history.settings, warm_start)
            except Exception as error:
                raise wrap_feeder_error(feeder.name, error) from error
            self._feeders[index] = _FeederState(
                setup, overrides, history.settings, feeder, CommandLog(feeder.solver), _NO_ROWS
            )

        self.check_open()
        models = await self._replicas.load_models([setups[index].model for index in new_indices], priority)
        if self._reserve_memory and models:
            await self._reserve_memory(self, sum(model.estimate_case_bytes() for model in models))
        await self._scheduler.map_items(priority, begin_case, new_indices, models)

    def _map_feeders(
        self, request: WorkRequest, priority: Priority, function: Callable[[_FeederState, FloatArray], T]
    ) -> asyncio.Future[list[T]]:
        """Apply ``function`` to each feeder and its row, if it has the state that ``request`` builds on."""

        def apply_function(state: _FeederState, row: FloatArray, checksum: int | None) -> T:
            if not _can_answer(state.state_round, request):
                raise MissingStateError(
                    f"feeder {state.setup.key} is at round {state.state_round}, not {request.state_round}"
                )
            if state.state_round == request.state_round and compute_reply_checksums(state.reply) != checksum:
                raise DivergedStateError(
                    f"feeder {state.setup.key} did not compute the accepted reply of round {state.state_round}"
                )
            return function(state, row)

        checksums = repeat(None) if request.state_checksums is None else request.state_checksums
        call_feeder = partial(self._call_feeder, apply_function)
        return self._scheduler.map_items(
            priority, call_feeder, request.feeder_indices.tolist(), request.rows, checksums
        )

    def _call_feeder(self, function: Callable[..., T], feeder_index: int, *arguments: object) -> T:
        self.check_open()
        state = self._feeders.get(feeder_index)
        if state is None:
            raise MissingStateError(f"feeder {feeder_index} has not been set up for attempt {self.tag}")
        try:
            return function(state, *arguments)
        except MissingStateError:
            raise
        except Exception as error:
            del self._feeders[feeder_index]  # The solver may have changed part of its state.
            raise wrap_feeder_error(state.feeder.name, error) from error

    async def _replay_steps(self, request: WorkRequest, steps: list[Step], priority: Priority) -> None:
        """Execute the steps that each feeder lacks, as separate items so that urgent requests can run in between."""
        indices = request.feeder_indices.tolist()

        def replay_step(state: _FeederState, row_index: int, step: Step) -> None:
            if request.is_hedge and self._newest_hedged_round < self._newest_round:
                raise MissingStateError(f"round {request.tag.round_number} ended without this replay")
            if step.round_number > state.state_round:
                state.execute_command(step.round_number, step.command, step.rows[row_index])

        items = [(index, row_index, step) for row_index, index in enumerate(indices) for step in steps]
        await self._scheduler.map_items(priority, lambda item: self._call_feeder(replay_step, *item), items)

    async def _finalize_feeders(
        self, request: WorkRequest, task: Finalize, priority: Priority
    ) -> list[tuple[FinalizedFeeders, asyncio.Future[BlobRef] | None]]:
        """Verify the feeders in consecutive groups. Return each group, with the upload that the reply must wait for."""
        key, is_confirmation = encode_value((request.feeder_indices, request.rows)), isinstance(task, ConfirmStorage)
        if is_confirmation and (uploads := self._unconfirmed_uploads.pop(key, None)):
            return [(FinalizedFeeders(count, None, [], []), upload) for count, upload in uploads]
        feeder_count, groups, unconfirmed = len(request.feeder_indices), [], []
        blob_count = min(max(feeder_count // _MIN_FEEDERS_PER_BLOB, 1), _MAX_BLOBS_PER_REQUEST)
        for group in np.array_split(np.arange(feeder_count), blob_count):
            part = select_feeders(request, group)
            outputs = await self._map_feeders(part, priority, partial(self._finalize_feeder, task))
            results, node_parts, cpu_seconds = zip(*outputs, strict=True)
            upload = None
            if task.stores_nodes:
                # No other case has this stripe, so none that expires takes it from a lost manifest.
                suffix = f"{self.tag.grid}/{self.tag.case_id}/{self.tag.solve_id}".encode()
                storing = self._blobs.put_stripe(b"".join([*node_parts, suffix]), self.tag.case_id)
                upload = self._uploads.start(storing, log_failure=False)
                if not (is_confirmation or request.is_hedge):
                    unconfirmed.append((len(group), upload))
                    upload = None
            groups.append((FinalizedFeeders(len(group), None, list(results), list(cpu_seconds)), upload))
        if unconfirmed:
            self._unconfirmed_uploads[key] = unconfirmed
        return groups

    def _finalize_feeder(
        self, task: Finalize, state: _FeederState, row: FloatArray
    ) -> tuple[FeederResult, bytes, float]:
        if state.reply.tobytes() != row[1:].tobytes():
            raise MissingStateError(
                f"the state of feeder {state.setup.key} did not give the reply that the master accepted"
            )
        state.log.synchronize_solver()
        result, node_part = state.feeder.finalize_case(float(row[0]), task.base_mva)
        if task.keeps_warm_start:
            state.feeder.share_formulation()
            warm_start = WarmStart(task.solve_id or self.tag.solve_id, state.feeder.solver.get_warm_start())
            propose = self._replicas.warm_starts.propose_warm_start
            self._loop.call_soon_threadsafe(propose, state.setup.key, warm_start, task.kept_solve_ids)
        return result, node_part, state.cpu_seconds


def _can_answer(state_round: int, request: WorkRequest) -> bool:
    if request.state_round is None:
        return state_round <= request.tag.round_number
    return state_round in (request.state_round, request.tag.round_number)


def _execute_exchange(round_number: int, command: FeederCommand, state: _FeederState, row: FloatArray) -> FloatArray:
    is_repeated = state.state_round == round_number
    return state.reply if is_repeated else state.execute_command(round_number, command, row)


def _reduce_feeder(state: _FeederState, row: FloatArray) -> ReducedFeeder:
    return state.feeder.reduce_horizon(state.overrides, float(row[0]))


def _describe_violations(state: _FeederState, _row: FloatArray) -> ViolatedLimits:
    state.log.synchronize_solver()
    return state.feeder.solver.describe_violations()
