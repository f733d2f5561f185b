"""One attempt at a case on the workers: fixes each feeder's route and warm start, and drives ``Round`` over RPC."""

import asyncio
import hashlib
from collections import Counter, defaultdict
from collections.abc import Mapping, Set
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.rounds.audit import RoundAudit
from tdopf.cluster.coordinator.rounds.relay_groups import Destinations, RelayPlanner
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
    EXECUTE_WORK,
    GET_ROUND_CPU_SECONDS,
    RELAY_END_ATTEMPT,
    RELAY_WORK,
    WORK_TIMEOUT_SECONDS,
    DivergedStateError,
    EvictedStateError,
    Exchange,
    FeederSetup,
    Prepare,
    RelayRequest,
    Task,
    WorkReply,
)
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.method import EncodedRequest, Method, UnavailableError, is_remote_error
from tdopf.cluster.transport.trace import is_tracing, record_span
from tdopf.formats.codec import encode_value
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.model.forecast import OverrideTable
from tdopf.results.warm_starts import COLD_START
from tdopf.solver.interface import FeederStateLostError, Operation
from tdopf.solver.protocol import Action as FeederAction
from tdopf.solver.protocol import Reply

# The forecasts of about this many feeders are sent while a thread encodes the next ones.
_SETUPS_PER_BATCH = 4096
# A standby would have to replay the solve and then repeat the computation, so up to this much of it is not hedged.
_MAX_ROUND_CPU_SECONDS = 2.0
# A late worker counts as stalled if it answers no query within this fraction of RoundRules.timeout_seconds.
_STALL_TIMEOUT_FRACTION = 0.4
# Repeating a relay's request adds to the load of its machine, which is more often slow than faulty.
_RELAYED_SLACK_SECONDS = 0.04
# The first round queues behind the setups on a relay's connection. A direct request would overtake them and fail.
_RELAYED_SETUP_SECONDS = 0.1
# To the farthest site with primaries. The query of a late worker's CPU time must fit into a part of the slack.
_SLACK_ROUND_TRIPS = 2
# A restart repeats the attempt, so a worker that cannot be hedged may cause this fraction of the attempt's duration.
_MAX_DELAY_FRACTION = 0.25


class AcceptedReply(NamedTuple):
    request: SendRequest
    reply: WorkReply
    is_used: BoolArray  # For each feeder of the request: whether the master receives this reply's row.


class RoundResult(NamedTuple):
    accepted: list[AcceptedReply]
    rows: FloatArray  # Of an Exchange: the accepted row of each feeder.


@dataclass(slots=True)
class _ActiveRound:
    logic: Round
    rules: RoundRules
    started_at: float
    task: Task
    rows: FloatArray
    audit: RoundAudit
    finished: asyncio.Future[None]
    reply_rows: FloatArray
    accepted: list[AcceptedReply] = field(default_factory=list)
    errors: dict[str, BaseException] = field(default_factory=dict)  # The last one of each worker.
    delay_seconds: dict[str, float] = field(default_factory=dict)  # By worker, once replicas have diverged.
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
        overrides: OverrideTable,
        membership: Membership,
        directory: ReplicaDirectory,
        settings: CoordinatorSettings,
        errors: WorkerErrors,
    ) -> None:
        self.tag = tag
        self.audits: list[RoundAudit] = []
        # For each Exchange, WorkReply.machine_seconds by relay.
        self.machine_seconds: dict[int, dict[str, float]] = defaultdict(dict)
        self._node_counts = model.node_counts
        self._membership = membership
        self._directory = directory
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._errors = errors
        workers = self._get_usable_workers()
        if model.blobs and not workers:
            raise WorkersUnavailableError("every reachable worker has raised an error in this case")
        responsive = (workers - membership.silent_workers) or workers
        responsive = (responsive - errors.stragglers) or responsive
        routes = directory.choose_routes(model.blobs, (responsive - membership.workers_without_storage) or responsive)
        # Where replicas diverge, a standby's reply would only make the primary's state useless.
        self._exclusive_routes = routes if errors.has_diverged_replicas else None
        self.home_batches = group_feeders({index: route.worker for index, route in enumerate(routes)})
        delays, get_site = membership.measure_site_delays(), membership.config.get_site
        sites = {get_site(membership.workers[worker]) for worker in self.home_batches if delays}
        self._round_trip_seconds = max((delays.get(site, 0.0) for site in sites), default=0.0)
        self.cold_feeder_count = sum(route.warm_id == COLD_START for route in routes)
        self._setups = [
            FeederSetup(key, blob, route.warm_id)
            for (key, blob), route in zip(model.blobs.items(), routes, strict=True)
        ]
        self._log = RequestLog(model.header.settings, self._setups, overrides, self.home_batches)
        get_relay = membership.get_relay if settings.use_relays else lambda worker: None
        self._relay_planner = RelayPlanner(self.home_batches, get_relay, membership.get_address)
        self._round: _ActiveRound | None = None
        self._is_closed = False
        self._scattering: asyncio.Task[None] | None = None
        self._calls: dict[asyncio.Future[WorkReply], SendRequest] = {}
        self._hedged_workers: set[str] = set()
        self._history_seconds: list[float] = []  # For encoding each request with a history, which the setups are too.
        self._lost_feeders: list[int] = []
        self._started_at = self._loop.time()
        self._delay_seconds: dict[str, float] = defaultdict(float)  # By worker, summed over the rounds.

    def scatter_setups(self) -> asyncio.Task[None]:
        """Send each worker its feeders' forecasts without waiting, so that it prepares while the master does."""
        self._scattering = self._scattering or self._loop.create_task(self._send_setups())
        return self._scattering

    async def run_round(
        self, task: Task, rows: FloatArray, batches: Mapping[str, IndexArray], rules: RoundRules
    ) -> RoundResult:
        """Return replies that cover each feeder of ``batches`` exactly once. ``rows`` has a row for every feeder."""
        await self.scatter_setups()
        if self._is_closed:
            raise asyncio.CancelledError
        started = self._loop.time()
        tag = self._create_tag(task, rows)
        operation = task.command.operation.name if isinstance(task, Exchange) else type(task).__name__.upper()
        audit = RoundAudit(tag, operation, sum(map(len, batches.values())))
        self.audits.append(audit)
        mirrored = self._find_mirrored_workers() if isinstance(task, Exchange) else set()
        excluded = batches.keys() - self._get_usable_workers()
        self._log.outdated_workers |= excluded
        destinations = self._plan_destinations(batches, mirrored)
        added_seconds = _SLACK_ROUND_TRIPS * self._round_trip_seconds
        if destinations.groups:
            added_seconds += _RELAYED_SLACK_SECONDS if self._round else _RELAYED_SETUP_SECONDS
        hedge_seconds = sum(self._history_seconds) / max(len(self._history_seconds), 1)
        rules = replace(rules, slack_seconds=rules.slack_seconds + added_seconds, hedge_seconds=hedge_seconds)
        logic = Round(tag, destinations, len(rows), self._list_replicas, rules, started, _MAX_ROUND_CPU_SECONDS)
        reply_rows = np.empty((len(rows), len(Reply) if isinstance(task, Exchange) else 0))
        active = _ActiveRound(logic, rules, started, task, rows, audit, self._loop.create_future(), reply_rows)
        self._round = active
        if silent_workers := self._membership.silent_workers:
            logic.handle_event(SilenceChanged(silent_workers, started))
        self._membership.silence_listeners[self._handle_silence] = None
        try:
            self._execute_actions(active, logic.start_requests(mirrored, started, excluded))
            await active.finished
        finally:
            self._membership.silence_listeners.pop(self._handle_silence, None)
            if active.timer:
                active.timer.cancel()
        if isinstance(task, Exchange):
            self._log.record_round(tag, task, rows, reply_rows)
        audit.seconds = self._loop.time() - started
        if is_tracing():
            self._trace_round(active)
        return RoundResult(active.accepted, reply_rows)

    def find_slow_workers(self) -> set[str]:
        """Return the workers that have yet to answer more than half of this attempt's rounds, and stragglers."""
        backlog = Counter(request.node for request in self._calls.values() if not (request.is_hedge or request.group))
        return {worker for worker, count in backlog.items() if count > len(self.audits) / 2} | self._errors.stragglers

    def is_loss_explained(self) -> bool:
        """Return whether every replica of the feeders that ended this attempt is known to be unusable."""
        return not any(map(self._list_replicas, self._lost_feeders))

    def close(self) -> None:
        """Abandon the running round, and let the workers free their iterates."""
        if self._is_closed:
            return
        self._is_closed = True
        if self._scattering:
            self._scattering.cancel()
        if self._round:
            self._round.finished.cancel()
        batches, groups = self._plan_destinations(self.home_batches, self._hedged_workers)
        for call in self._calls:
            call.cancel()
        for relay, group in groups.items():
            self._membership.call_node(relay, RELAY_END_ATTEMPT, (self.tag, group.addresses), WORK_TIMEOUT_SECONDS)
        for worker in sorted(self._hedged_workers.union(batches)):
            self._membership.call_node(worker, END_ATTEMPT, self.tag, WORK_TIMEOUT_SECONDS)

    def _trace_round(self, active: _ActiveRound) -> None:
        """``factorized_nodes`` sums each feeder's node count times its factorizations since START."""
        operation, factorized_nodes = active.audit.operation, None
        if isinstance(active.task, Exchange):
            factorized_nodes = active.reply_rows[:, Reply.FACTORIZATION_COUNT] @ list(self._node_counts.values())
            if active.task.command.operation is Operation.ADVANCE:
                operation = FeederAction(int(active.task.command.parameters[0])).name
        record_span("round", active.started_at, operation=operation, factorized_nodes=factorized_nodes)

    def _find_mirrored_workers(self) -> Set[str]:
        """Return the workers whose standbys get a round at once: by default, those that still owe the previous one."""
        if self._settings.standby_mode is StandbyMode.MIRROR:
            return self.home_batches.keys()
        return {
            request.node
            for request in self._calls.values()
            if self._round and request.sent_at == self._round.started_at and not request.is_hedge
        }

    def _plan_destinations(self, batches: Mapping[str, IndexArray], direct_workers: Set[str]) -> Destinations:
        """Use a relay only for workers that are expected to answer promptly, and only if it owes no reply."""
        busy_nodes = {request.node for request in self._calls.values() if not request.is_hedge}
        excluded = busy_nodes.union(direct_workers, self._log.outdated_workers, self._membership.silent_workers)
        return self._relay_planner.plan_destinations(batches, excluded)

    async def _send_setups(self) -> None:
        """A worker that misses its setups refuses the first round, and is then sent them again."""
        tag, rows = RoundTag(self.tag, 0, 0.0, 0.0, ""), np.empty((len(self._setups), 0))
        batches, groups = self._plan_destinations(self.home_batches, set())

        def encode_setups(node: str) -> tuple[Method[Any, WorkReply], EncodedRequest[Any]]:
            indices = groups[node].feeder_indices if node in groups else batches[node]
            send = SendRequest(node, indices, False, self._started_at, groups.get(node))
            return self._encode_request(send, tag, Prepare(), rows, has_history=True)

        nodes = [] if self._is_closed else [*groups, *batches]
        batch_size = max(_SETUPS_PER_BATCH * len(nodes) // max(len(self._setups), 1), 1)
        for start in range(0, len(nodes), batch_size):
            batch = nodes[start : start + batch_size]
            requests: list[Any] = await asyncio.to_thread(list, map(encode_setups, batch))
            for node, (method, request) in zip(batch, requests, strict=True):
                self._membership.call_node(node, method, request, WORK_TIMEOUT_SECONDS)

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
        if self._exclusive_routes:
            return [worker for worker in replicas if worker == self._exclusive_routes[feeder_index].worker]
        return sorted(replicas, key=self._membership.silent_workers.__contains__)

    def _execute_actions(self, active: _ActiveRound, actions: list[Action]) -> None:
        for action in actions:
            if isinstance(action, SendRequest):
                self._send_request(active, action)
            elif isinstance(action, QueryCpuTime):
                self._query_cpu_time(active, action.request)
        if abandonment := next((action for action in actions if isinstance(action, AbandonRound)), None):
            message = self._describe_abandonment(active, abandonment.feeder_indices)
            self._lost_feeders = abandonment.feeder_indices
            active.finished.set_exception(FeederStateLostError(message))
        elif active.logic.is_complete:
            active.finished.set_result(None)
        elif active.timer is None or active.timer.when() != active.logic.timer_at:
            if active.timer:
                active.timer.cancel()
            # The further callback lets the replies that have already been received count as punctual.
            active.timer = self._loop.call_at(active.logic.timer_at, self._loop.call_soon, self._handle_timer, active)

    def _describe_abandonment(self, active: _ActiveRound, feeder_indices: list[int]) -> str:
        setup = self._setups[feeder_indices[0]]
        replicas = self._directory.list_replicas(setup.key, setup.model, setup.warm_id, self._membership.workers.keys())
        causes = "; ".join(f"{worker}: {active.errors[worker]}" for worker in replicas if worker in active.errors)
        return (
            f"no replica completed {active.audit.operation} for {len(feeder_indices)} feeders, the first being "
            f"{setup.key}: {causes or 'its workers are unreachable or have failed'}"
        )

    def _query_cpu_time(self, active: _ActiveRound, request: SendRequest) -> None:
        def report_cpu_time(call: asyncio.Future[float]) -> None:
            if call.cancelled() or active.finished.done():
                return
            if not call.exception():
                active.logic.handle_event(CpuTimeReported(request, call.result()))
            elif isinstance(call.exception(), UnavailableError):
                self._handle_stall(request.node, active.logic.list_unhedged_feeders(request))

        timeout_seconds = _STALL_TIMEOUT_FRACTION * active.rules.timeout_seconds
        call = self._membership.call_node(request.node, GET_ROUND_CPU_SECONDS, active.logic.tag, timeout_seconds)
        call.add_done_callback(report_cpu_time)

    def _handle_stall(self, worker: str, feeder_indices: list[int]) -> None:
        """Give up on ``worker`` if it has the only copy of a warm start, and another worker has an older one.

        That ends this attempt. Without an older warm start, waiting for the heartbeat is likely to cost less.
        """
        others = self._get_usable_workers() - self._membership.silent_workers - {worker}
        blocked = [self._setups[index] for index in feeder_indices if self._list_replicas(index) == [worker]]
        if any(self._directory.has_warm_start(setup.key, others) for setup in blocked):
            self._membership.mark_stalled(worker)

    def _handle_silence(self) -> None:
        if (active := self._round) and not active.finished.done():
            event = SilenceChanged(self._membership.silent_workers, self._loop.time())
            self._execute_actions(active, active.logic.handle_event(event))

    def _handle_timer(self, active: _ActiveRound) -> None:
        if not active.finished.done():
            self._execute_actions(active, active.logic.handle_event(TimerFired(self._loop.time())))
        if self._errors.has_diverged_replicas and isinstance(active.task, Exchange) and not active.finished.done():
            self._handle_delays(active)

    def _handle_delays(self, active: _ActiveRound) -> None:
        """End this attempt if a worker that cannot be hedged has delayed it for too long, at most once per case."""
        now = self._loop.time()
        max_delay_seconds = max(active.rules.timeout_seconds, _MAX_DELAY_FRACTION * (now - self._started_at))
        for worker, seconds in sorted(active.logic.measure_delays(now).items(), key=lambda item: -item[1]):
            self._delay_seconds[worker] += seconds - active.delay_seconds.get(worker, 0.0)
            active.delay_seconds[worker] = seconds
            if self._delay_seconds[worker] > max_delay_seconds and not self._errors.stragglers:
                self._errors.stragglers.add(worker)
                delay = f"{worker} has delayed the solve by {self._delay_seconds[worker]:.1f} s"
                active.finished.set_exception(FeederStateLostError(f"{delay}, and its standbys compute other bits"))

    def _send_request(self, active: _ActiveRound, send: SendRequest) -> None:
        tag, indices = active.logic.tag, send.feeder_indices
        has_history = not send.group and self._log.record_request(send.node, indices, tag, active.task)
        method, request = self._encode_request(send, tag, active.task, active.rows, has_history=has_history)
        call = self._membership.call_node(send.node, method, request, WORK_TIMEOUT_SECONDS)
        if send.is_hedge:
            active.audit.hedged_request_count += 1
            self._hedged_workers.add(send.node)
        self._calls[call] = send
        call.add_done_callback(partial(self._finish_call, has_history))

    def _encode_request(
        self, send: SendRequest, tag: RoundTag, task: Task, rows: FloatArray, *, has_history: bool
    ) -> tuple[Method[Any, WorkReply], EncodedRequest[Any]]:
        started, group = self._loop.time(), send.group
        request = self._log.build_request(
            send.feeder_indices, tag, task, rows, is_hedge=send.is_hedge, has_history=has_history
        )
        method: Method[Any, WorkReply] = RELAY_WORK if group else EXECUTE_WORK
        body = RelayRequest(request, group.addresses, group.feeder_counts) if group else request
        encoded = method.encode_request(body)
        if has_history:
            self._history_seconds.append(self._loop.time() - started)
        return method, encoded

    def _finish_call(self, has_history: bool, call: asyncio.Future[WorkReply]) -> None:
        """Pass the outcome of any request, however old, to the current round, which discards it if it is stale."""
        send, active, now = self._calls.pop(call), self._round, self._loop.time()
        if call.cancelled() or active is None:
            return
        error = call.exception()
        if error and not send.group:
            self._log.record_failure(send.node, send.feeder_indices)
            self._errors.record_error(send.node, error, self._membership.workers.keys())
            active.errors[send.node] = error
            if is_remote_error(error, StorageUnavailableError):
                self._membership.workers_without_storage.add(send.node)
        if send.group and not error and call.result().rows.size:
            self.machine_seconds[call.result().tag.round_number][send.node] = call.result().machine_seconds
        if active.finished.done():
            return
        if self._errors.confirmed_error:
            active.finished.set_exception(self._errors.confirmed_error)
            return
        if error:
            may_retry = not (has_history or is_remote_error(error, StorageUnavailableError, DivergedStateError))
            may_retry |= is_remote_error(error, EvictedStateError)
            self._execute_actions(active, active.logic.handle_event(RequestFailed(send, may_retry, now)))
            return
        reply = call.result()
        match actions := active.logic.handle_event(ReplyReceived(send, reply.tag, now)):
            case [AcceptReply(is_used)]:
                _accept_reply(active, AcceptedReply(send, reply, is_used))
            case [DiscardReply(reason), *_]:
                active.audit.discarded_counts[reason] += 1
        self._execute_actions(active, actions)


def _accept_reply(active: _ActiveRound, accepted: AcceptedReply) -> None:
    request, reply, is_used = accepted
    active.accepted.append(accepted)
    active.audit.used_counts[reply.tag] += int(np.count_nonzero(is_used))
    if isinstance(active.task, Exchange):
        active.reply_rows[request.feeder_indices[is_used]] = rows = reply.rows[is_used]
        active.audit.linearized_counts.update(rows[:, Reply.LINEARIZED_BARRIER].tolist())
