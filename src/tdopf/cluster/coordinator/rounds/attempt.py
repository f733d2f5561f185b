"""One attempt at a case on the workers: fixes each feeder's route and warm start, and drives ``Round`` over RPC."""

import asyncio
import hashlib
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np

from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.rounds.audit import RoundAudit
from tdopf.cluster.coordinator.rounds.fan_out import send_requests
from tdopf.cluster.coordinator.rounds.request_log import RequestLog
from tdopf.cluster.coordinator.rounds.round import (
    AbandonRound,
    AcceptReply,
    Action,
    CpuTimeReported,
    DiscardReply,
    QueryCpuTime,
    ReplyReceived,
    RequestFailed,
    Round,
    RoundRules,
    SendRequest,
    SilenceChanged,
    TimerFired,
)
from tdopf.cluster.coordinator.rounds.worker_errors import WorkerErrors, WorkersUnavailableError
from tdopf.cluster.coordinator.settings import CoordinatorSettings, StandbyMode
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.tags import CaseTag, RoundTag
from tdopf.cluster.protocol.work import (
    END_ATTEMPT,
    GET_ROUND_CPU_SECONDS,
    WORK_TIMEOUT_SECONDS,
    Exchange,
    FeederSetup,
    Prepare,
    Task,
    WorkReply,
    WorkRequest,
)
from tdopf.formats.codec import encode_value
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.model.forecast import FeederOverrides
from tdopf.results.warm_starts import COLD_START
from tdopf.solver.interface import FeederStateLostError
from tdopf.solver.protocol import Reply

# Encoding this many feeders' forecasts takes the event loop about 10 ms, after which it serves its sockets.
_SETUPS_PER_BATCH = 512


class AcceptedReply(NamedTuple):
    request: SendRequest
    reply: WorkReply
    is_used: BoolArray  # For each feeder of the request: whether the master receives this reply's row.


@dataclass(slots=True)
class _ActiveRound:
    logic: Round
    task: Task
    rows: FloatArray
    audit: RoundAudit
    finished: asyncio.Future[None]
    accepted: list[AcceptedReply] = field(default_factory=list)
    timer: asyncio.TimerHandle | None = None


def group_feeders(workers: Mapping[int, str]) -> dict[str, IndexArray]:
    """Invert the map from feeder index to worker."""
    groups: dict[str, list[int]] = defaultdict(list)
    for index, worker in workers.items():
        groups[worker].append(index)
    return {worker: np.array(indices, np.int32) for worker, indices in groups.items()}


class Attempt:
    def __init__(
        self,
        tag: CaseTag,
        model: LoadedModel,
        overrides: Sequence[FeederOverrides],
        is_priority: bool,
        membership: Membership,
        directory: ReplicaDirectory,
        settings: CoordinatorSettings,
        errors: WorkerErrors,
    ) -> None:
        self.tag = tag
        self.audits: list[RoundAudit] = []
        self._membership = membership
        self._directory = directory
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._errors = errors
        workers = self._get_usable_workers()
        if model.blobs and not workers:
            raise WorkersUnavailableError("every reachable worker has raised an error in this case")
        routes = directory.choose_routes(model.blobs, (workers - membership.silent_workers) or workers)
        self.home_batches = group_feeders({index: route.worker for index, route in enumerate(routes)})
        self.cold_feeder_count = sum(route.warm_id == COLD_START for route in routes)
        self._setups = [
            FeederSetup(key, blob, route.warm_id, feeder_overrides)
            for (key, blob), route, feeder_overrides in zip(model.blobs.items(), routes, overrides, strict=True)
        ]
        self._log = RequestLog(model.header.settings, self._setups, is_priority)
        self._round: _ActiveRound | None = None
        self._is_closed = False
        self._scattering: asyncio.Task[None] | None = None
        self._calls: dict[asyncio.Future[WorkReply], SendRequest] = {}
        self._contacted_workers = set(self.home_batches)
        # The workers that have not answered their own request of the newest round.
        self._lagging_workers: set[str] = set()
        self._longest_median_seconds = 0.0

    def scatter_setups(self) -> None:
        """Send each worker its feeders' forecasts without waiting, so that it prepares while the master does."""
        self._scattering = self._loop.create_task(self._send_setups())

    async def run_round(
        self, task: Task, rows: FloatArray, batches: Mapping[str, IndexArray], rules: RoundRules
    ) -> list[AcceptedReply]:
        """Return replies that cover each feeder of ``batches`` exactly once. ``rows`` has a row for every feeder."""
        if self._scattering:
            await self._scattering
            if self._is_closed:
                raise asyncio.CancelledError
        started = self._loop.time()
        tag = self._create_tag(task, rows)
        operation = task.command.operation.name if isinstance(task, Exchange) else type(task).__name__.upper()
        audit = RoundAudit(tag, operation, sum(map(len, batches.values())))
        self.audits.append(audit)
        logic = Round(
            tag, batches, len(self._setups), self._list_replicas, rules, started, self._longest_median_seconds
        )
        active = self._round = _ActiveRound(logic, task, rows, audit, self._loop.create_future())
        mirrored = batches.keys() if self._settings.standby_mode is StandbyMode.MIRROR else self._lagging_workers
        self._lagging_workers = set(batches)
        if silent_workers := self._membership.silent_workers:
            logic.handle_event(SilenceChanged(silent_workers, started))
        self._membership.silence_listeners[self._handle_silence] = None
        try:
            excluded = batches.keys() - self._get_usable_workers()
            actions = logic.start_requests(mirrored if isinstance(task, Exchange) else (), started, excluded)
            self._execute_actions(active, actions)
            await active.finished
        finally:
            self._membership.silence_listeners.pop(self._handle_silence, None)
            if active.timer:
                active.timer.cancel()
        if isinstance(task, Exchange):
            self._log.record_round(tag, task, rows)
        self._longest_median_seconds = max(self._longest_median_seconds, logic.median_seconds)
        audit.seconds = self._loop.time() - started
        return active.accepted

    def find_slow_workers(self) -> set[str]:
        """Return the workers that have yet to answer more than half of this attempt's rounds."""
        backlog = Counter(request.worker for request in self._calls.values() if not request.is_hedge)
        return {worker for worker, count in backlog.items() if count > len(self.audits) / 2}

    def close(self) -> None:
        """Abandon the running round, and let the workers free their iterates."""
        self._is_closed = True
        if self._scattering:
            self._scattering.cancel()
        if self._round:
            self._round.finished.cancel()
        for call in self._calls:
            call.cancel()
        for worker in sorted(self._contacted_workers):
            self._membership.call_node(worker, END_ATTEMPT, self.tag, WORK_TIMEOUT_SECONDS)
        self._contacted_workers.clear()

    async def _send_setups(self) -> None:
        tag, rows = RoundTag(self.tag, 0, 0.0, 0.0, ""), np.empty((len(self._setups), 0))
        # The workers of one relay are adjacent, so that they share its messages.
        shares = sorted(self.home_batches.items(), key=lambda share: self._membership.get_relay(share[0]) or "")
        batch_size = max(_SETUPS_PER_BATCH * len(shares) // max(len(self._setups), 1), 1)
        for start in range(0, len(shares), batch_size):
            requests = [
                (worker, self._log.build_request(worker, indices, tag, Prepare(), rows, is_hedge=False))
                for worker, indices in shares[start : start + batch_size]
            ]
            for call in send_requests(self._membership, requests, self._settings.use_relays):
                # A worker that missed its setup refuses the first round, and is then sent it again.
                call.add_done_callback(lambda finished: finished.exception())
            await asyncio.sleep(0)

    def _create_tag(self, task: Task, rows: FloatArray) -> RoundTag:
        barrier, penalty = (task.command.barrier, task.command.penalty) if isinstance(task, Exchange) else (0.0, 0.0)
        digest = hashlib.sha256(encode_value((task, rows))).hexdigest()[:16]
        return RoundTag(self.tag, len(self.audits) + 1, float(barrier), float(penalty), digest)

    def _get_usable_workers(self) -> Set[str]:
        reachable, faulty = self._membership.reachable_workers, self._errors.faulty_workers
        return reachable - faulty if faulty else reachable

    def _list_replicas(self, feeder_index: int) -> list[str]:
        setup = self._setups[feeder_index]
        replicas = self._directory.list_replicas(setup.key, setup.model, setup.warm_id, self._get_usable_workers())
        return sorted(replicas, key=self._membership.silent_workers.__contains__)

    def _execute_actions(self, active: _ActiveRound, actions: list[Action]) -> None:
        if sends := [action for action in actions if isinstance(action, SendRequest)]:
            self._send_requests(active, sends)
        for action in actions:
            if isinstance(action, QueryCpuTime):
                self._query_cpu_time(active.logic, action.request)
        if abandonment := next((action for action in actions if isinstance(action, AbandonRound)), None):
            keys = [self._setups[index].key for index in abandonment.feeder_indices]
            message = f"no replica is left of {len(keys)} feeders, the first being {keys[0]}"
            active.finished.set_exception(FeederStateLostError(message))
        elif active.logic.is_complete:
            active.finished.set_result(None)
        elif active.timer is None or active.timer.when() != active.logic.timer_at:
            if active.timer:
                active.timer.cancel()
            active.timer = self._loop.call_at(active.logic.timer_at, self._handle_timer, active)

    def _query_cpu_time(self, logic: Round, request: SendRequest) -> None:
        def report_cpu_time(call: asyncio.Future[float]) -> None:
            if not (call.cancelled() or call.exception()):
                logic.handle_event(CpuTimeReported(request, call.result()))

        call = self._membership.call_node(request.worker, GET_ROUND_CPU_SECONDS, logic.tag, WORK_TIMEOUT_SECONDS)
        call.add_done_callback(report_cpu_time)

    def _handle_silence(self) -> None:
        if (active := self._round) and not active.finished.done():
            event = SilenceChanged(self._membership.silent_workers, self._loop.time())
            self._execute_actions(active, active.logic.handle_event(event))

    def _handle_timer(self, active: _ActiveRound) -> None:
        if not active.finished.done():
            self._execute_actions(active, active.logic.handle_event(TimerFired(self._loop.time())))

    def _send_requests(self, active: _ActiveRound, sends: list[SendRequest]) -> None:
        requests = [(send.worker, self._build_request(active, send)) for send in sends]
        calls = send_requests(self._membership, requests, self._settings.use_relays)
        for send, (_, request), call in zip(sends, requests, calls, strict=True):
            active.audit.hedged_request_count += send.is_hedge
            self._contacted_workers.add(send.worker)
            self._calls[call] = send
            call.add_done_callback(partial(self._finish_call, request))

    def _build_request(self, active: _ActiveRound, send: SendRequest) -> WorkRequest:
        return self._log.build_request(
            send.worker, send.feeder_indices, active.logic.tag, active.task, active.rows, is_hedge=send.is_hedge
        )

    def _finish_call(self, request: WorkRequest, call: asyncio.Future[WorkReply]) -> None:
        """Pass the outcome of any request, however old, to the current round, which discards it if it is stale."""
        send, active, now = self._calls.pop(call), self._round, self._loop.time()
        if call.cancelled() or active is None:
            return
        if not send.is_hedge and request.tag is active.logic.tag:
            self._lagging_workers.discard(send.worker)
        error = call.exception()
        if error:
            self._log.record_failure(send.worker, send.feeder_indices)
            self._errors.record_error(send.worker, error, self._membership.workers.keys())
        if active.finished.done():
            return
        if self._errors.confirmed_error:
            active.finished.set_exception(self._errors.confirmed_error)
            return
        if error:
            active.logic.handle_event(RequestFailed(send, request.history is None, now))
        else:
            reply = call.result()
            match active.logic.handle_event(ReplyReceived(send, reply.tag, now)):
                case [AcceptReply(is_used)]:
                    active.accepted.append(AcceptedReply(send, reply, is_used))
                    active.audit.used_counts[reply.tag] += int(np.count_nonzero(is_used))
                    if isinstance(active.task, Exchange):
                        active.audit.linearized_counts.update(reply.rows[is_used, Reply.LINEARIZED_BARRIER].tolist())
                case [DiscardReply(reason)]:
                    active.audit.discarded_counts[reason] += 1
        self._execute_actions(active, [])
