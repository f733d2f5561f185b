"""One scatter-gather round as a pure state machine: which worker to ask, when to hedge, and which reply to use.

There are no sockets or clocks here; time arrives in the events. journal/decisions/hedging.md explains the thresholds.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import numpy as np

from tdopf.cluster.coordinator.rounds.relay_groups import Destinations, RelayGroup
from tdopf.cluster.protocol.tags import RoundTag, find_discard_reason
from tdopf.model.arrays import BoolArray, IndexArray

# A request is late after this multiple of the round's median reply time, plus RoundRules.slack_seconds.
_LATE_MEDIAN_MULTIPLE = 1.75
_MIN_RECHECK_SECONDS = 0.005
_MAX_HEDGE_DELAY_SECONDS = 2.0  # RoundRules.hedge_seconds is a measurement, which one stall of the caller can inflate.
# A worker has this fraction of RoundRules.slack_seconds to report its CPU time.
_QUERY_SLACK_FRACTION = 0.75


@dataclass(frozen=True, slots=True)
class RoundRules:
    slack_seconds: float
    timeout_seconds: float  # Applies until the median is known, and to hedged requests, which have a log to replay.
    is_divisible: bool = True  # Whether a reply can be used for some of its feeders only.
    hedge_seconds: float = 0.0  # The caller's own time for one hedged request, during which it reads no reply.


@dataclass(frozen=True, slots=True, eq=False)
class SendRequest:
    node: str  # A worker or, if there is a group, its relay.
    feeder_indices: IndexArray
    is_hedge: bool
    sent_at: float
    group: RelayGroup | None = None

    @property
    def workers(self) -> Collection[str]:
        return self.group.batches.keys() if self.group else (self.node,)


@dataclass(frozen=True, slots=True)
class QueryCpuTime:
    """Ask the worker how long it has computed since ``request`` arrived."""

    request: SendRequest


@dataclass(frozen=True, slots=True)
class AcceptReply:
    is_used: BoolArray  # For each feeder of the request: whether this is the first reply for it.


@dataclass(frozen=True, slots=True)
class DiscardReply:
    reason: str


@dataclass(frozen=True, slots=True)
class AbandonRound:
    """No worker is left that can answer for these feeders."""

    feeder_indices: list[int]


@dataclass(frozen=True, slots=True)
class ReplyReceived:
    request: SendRequest
    tag: RoundTag
    now: float


@dataclass(frozen=True, slots=True)
class RequestFailed:
    request: SendRequest
    may_retry: bool  # The same worker may succeed if it is sent the whole log.
    now: float


@dataclass(frozen=True, slots=True)
class CpuTimeReported:
    request: SendRequest
    cpu_seconds: float


@dataclass(frozen=True, slots=True)
class TimerFired:
    now: float


@dataclass(frozen=True, slots=True)
class SilenceChanged:
    """The machines of ``workers`` seem lost, so their requests are late from now on."""

    workers: frozenset[str]
    now: float


Event = ReplyReceived | RequestFailed | CpuTimeReported | TimerFired | SilenceChanged
Action = SendRequest | QueryCpuTime | AcceptReply | DiscardReply | AbandonRound


class Round:
    """Collects exactly one reply per feeder of ``destinations``, each tagged ``tag``.

    ``get_replicas(feeder_index)`` lists, best first, the workers that can reproduce a feeder's state. The caller
    executes the returned actions, and delivers ``TimerFired`` at ``timer_at``.

    A worker that has more to compute than the others is not late: the CPU time that it reports, up to
    ``max_cpu_seconds``, extends its timeout. A relay's request is never hedged for being late. It is repeated to each
    of its workers, and only those that still do not answer are. Late requests are hedged only once they are late by as
    long as the caller would take to hedge them all, so the slower the caller or the wider the delay, the later that is.
    """

    def __init__(
        self,
        tag: RoundTag,
        destinations: Destinations,
        feeder_count: int,
        get_replicas: Callable[[int], Sequence[str]],
        rules: RoundRules,
        now: float,
        max_cpu_seconds: float = 0.0,
    ) -> None:
        self.tag = tag
        self._query_timeout_seconds = _QUERY_SLACK_FRACTION * rules.slack_seconds if max_cpu_seconds else 0.0
        self.timer_at = now + rules.timeout_seconds - self._query_timeout_seconds
        self._median_seconds = 0.0  # Zero until half of the workers have replied.
        self._max_cpu_seconds = max_cpu_seconds
        self._cpu_seconds: dict[SendRequest, float] = {}
        self._query_deadlines: dict[SendRequest, float] = {}  # An answer that extends the timeout removes its entry.
        self._get_replicas = get_replicas
        self._rules = rules
        self._late_after_seconds = rules.timeout_seconds
        self._replies_until_median = 0
        # Used as an ordered set, so that the actions are reproducible.
        self._outstanding: dict[SendRequest, None] = {}
        # Empty if is_divisible, and until the first hedge, before which no two requests share a feeder.
        self._requests_by_feeder: dict[int, list[SendRequest]] = defaultdict(list)
        batches, groups = destinations
        requests = [SendRequest(relay, group.feeder_indices, False, now, group) for relay, group in groups.items()]
        requests += [SendRequest(worker, indices, False, now) for worker, indices in batches.items()]
        self._add_requests(requests)
        # For each standby that is busy with its own request, the late feeders that wait for it.
        self._queued_hedges: dict[str, list[int]] = defaultdict(list)
        self._failed: list[SendRequest] = []
        self._silent_workers: frozenset[str] = frozenset()
        self._feeder_count = feeder_count
        self._worker_count = sum(len(request.workers) for request in requests)
        self._is_waiting = self._mark_feeders(requests)

    @property
    def is_complete(self) -> bool:
        return not np.count_nonzero(self._is_waiting)

    def list_unhedged_feeders(self, request: SendRequest) -> list[int]:
        """Return the feeders for which the round waits, and which only ``request`` has asked for."""
        if request not in self._outstanding:
            return []
        is_unhedged = self._is_waiting & ~self._mark_feeders([each for each in self._outstanding if each.is_hedge])
        return request.feeder_indices[is_unhedged[request.feeder_indices]].tolist()

    def measure_delays(self, now: float) -> dict[str, float]:
        """Return the seconds by which each worker is late with a feeder that has no punctual request.

        A hedge gets no time for its replay here, since a standby that has taken over a feeder can straggle too.
        """
        delays = {
            request: now - self._compute_late_time(request) + request.is_hedge * self._rules.timeout_seconds
            for request in self._outstanding
        }
        late = [request for request, seconds in delays.items() if seconds > 0 and not request.group]
        is_blocked = self._is_waiting & ~self._mark_feeders([request for request in delays if request not in late])
        return {request.node: delays[request] for request in reversed(late) if is_blocked[request.feeder_indices].any()}

    def start_requests(
        self, mirrored_workers: Collection[str], now: float, excluded_workers: Collection[str] = ()
    ) -> list[Action]:
        """Return the first requests.

        The feeders of ``mirrored_workers`` are also requested from their standbys, and those of ``excluded_workers``
        only from their standbys. Neither kind of worker may be in a relay's group.
        """
        self._failed = [request for request in self._outstanding if request.node in excluded_workers]
        for request in self._failed:
            del self._outstanding[request]
        requests = list(self._outstanding)
        worker_count = sum(len(request.workers) for request in requests if request.node not in self._silent_workers)
        self._replies_until_median = (worker_count + 1) // 2
        mirrored = [
            request for request in requests if request.node in mirrored_workers or request.node in self._silent_workers
        ]
        return [*requests, *self._hedge_feeders(self._mark_feeders(mirrored + self._failed), (), now)]

    def handle_event(self, event: Event) -> list[Action]:
        match event:
            case ReplyReceived():
                return self._judge_reply(event)
            case RequestFailed(request) if request.group and request in self._outstanding:
                return [*self._split_request(request)]
            case RequestFailed(request, may_retry, now) if request in self._outstanding:
                del self._outstanding[request]
                self._queued_hedges.clear()
                if not may_retry:
                    self._failed.append(request)
                self.timer_at = now
            case CpuTimeReported(request, cpu_seconds):
                self._cpu_seconds[request] = min(cpu_seconds, self._max_cpu_seconds)
                if self._compute_late_time(request) > self._query_deadlines[request]:
                    del self._query_deadlines[request]
            case SilenceChanged(workers, now):
                self._silent_workers = workers
                self._queued_hedges.clear()
                self.timer_at = now
            case TimerFired(now):
                self.timer_at = now + max(_MIN_RECHECK_SECONDS, self._late_after_seconds / 8)
                queries = self._query_cpu_times(now)
                late_groups = [
                    request for request in self._outstanding if request.group and self._is_late(request, now)
                ]
                parts = [part for request in late_groups for part in self._split_request(request)]
                hedge_at = now - self._estimate_hedging_seconds(now)
                on_time = [request for request in self._outstanding if not self._is_late(request, hedge_at)]
                # A standby that has not finished its own share would answer no sooner than the late primary.
                busy_workers = set[str]().union(*(each.workers for each in self._outstanding if not each.is_hedge))
                is_needed = self._is_waiting & ~self._mark_feeders(on_time)
                for worker in busy_workers & self._queued_hedges.keys():
                    is_needed[self._queued_hedges[worker]] = False
                return [*queries, *parts, *self._hedge_feeders(is_needed, busy_workers, now)]
        return []

    def _judge_reply(self, reply: ReplyReceived) -> list[Action]:
        request = reply.request
        if request.group and request not in self._outstanding:
            return []  # Its workers have been asked directly.
        if reason := find_discard_reason(self.tag, reply.tag):
            return [DiscardReply(reason), *self.handle_event(RequestFailed(request, False, reply.now))]
        if request not in self._outstanding:
            return [DiscardReply("request withdrawn")]
        del self._outstanding[request]
        if not request.is_hedge and self._replies_until_median > 0:
            self._update_median(reply)
        is_used = self._is_waiting.take(request.feeder_indices)
        if not np.count_nonzero(is_used):
            return [DiscardReply("already answered")]
        self._is_waiting.put(request.feeder_indices, False)
        if self._requests_by_feeder:
            self._withdraw_overlapping_requests(request)
        return [AcceptReply(is_used)]

    def _update_median(self, reply: ReplyReceived) -> None:
        self._replies_until_median -= len(reply.request.workers)
        late_after_seconds = _LATE_MEDIAN_MULTIPLE * (reply.now - reply.request.sent_at) + self._rules.slack_seconds
        if self._replies_until_median > 0:
            # The median is at least this reply's time, so a round that is long for everyone is not hedged.
            self._late_after_seconds = max(self._late_after_seconds, late_after_seconds)
        else:
            self._late_after_seconds = late_after_seconds
            self._median_seconds = reply.now - reply.request.sent_at
            self.timer_at = min(self.timer_at, reply.request.sent_at + late_after_seconds - self._query_timeout_seconds)

    def _split_request(self, request: SendRequest) -> list[SendRequest]:
        """Replace a relay's ``request`` by one to each of its workers. A worker that has finished answers at once."""
        del self._outstanding[request]
        batches = request.group.batches if request.group else {}
        parts = [SendRequest(worker, indices, False, request.sent_at) for worker, indices in batches.items()]
        self._add_requests(parts)
        return parts

    def _query_cpu_times(self, now: float) -> list[QueryCpuTime]:
        """Query the workers whose own requests are about to be late."""
        deadline = now + self._query_timeout_seconds
        requests = [
            request
            for request in (self._outstanding if self._query_timeout_seconds else ())
            if not (request.is_hedge or request.group or request in self._query_deadlines)
            and now >= self._compute_late_time(request) - self._query_timeout_seconds
        ]
        self._query_deadlines |= dict.fromkeys(requests, deadline)
        return list(map(QueryCpuTime, requests))

    def _withdraw_overlapping_requests(self, answered: SendRequest) -> None:
        """Withdraw the requests that share a feeder with ``answered``. The next timer asks for their other feeders."""
        for index in answered.feeder_indices.tolist():
            for request in self._requests_by_feeder[index]:
                if request in self._outstanding:
                    del self._outstanding[request]
                    self._queued_hedges.clear()

    def _add_requests(self, requests: list[SendRequest]) -> None:
        self._outstanding.update(dict.fromkeys(requests))
        if self._rules.is_divisible or not (self._requests_by_feeder or any(each.is_hedge for each in requests)):
            return
        for request in requests if self._requests_by_feeder else self._outstanding:
            for index in request.feeder_indices.tolist():
                self._requests_by_feeder[index].append(request)

    def _estimate_hedging_seconds(self, now: float) -> float:
        """The feeders of a worker have different standbys, so each takes a request, up to one for every worker."""
        feeder_count = sum(len(request.feeder_indices) for request in self._outstanding if self._is_late(request, now))
        return min(min(feeder_count, self._worker_count) * self._rules.hedge_seconds, _MAX_HEDGE_DELAY_SECONDS)

    def _is_late(self, request: SendRequest, now: float) -> bool:
        if self._silent_workers and not self._silent_workers.isdisjoint(request.workers):
            return True
        needs_query = self._query_timeout_seconds and not (request.is_hedge or request.group)
        query_deadline = self._query_deadlines.get(request, math.inf) if needs_query else now
        return now >= max(self._compute_late_time(request), query_deadline)

    def _compute_late_time(self, request: SendRequest) -> float:
        if request.is_hedge:
            return request.sent_at + self._late_after_seconds + self._rules.timeout_seconds
        # Until the median, the worker may have shared its core with others.
        busy_seconds = self._median_seconds + _LATE_MEDIAN_MULTIPLE * self._cpu_seconds.get(request, 0.0)
        return request.sent_at + max(self._late_after_seconds, busy_seconds + self._rules.slack_seconds)

    def _mark_feeders(self, requests: list[SendRequest]) -> BoolArray:
        is_marked = np.zeros(self._feeder_count, np.bool_)
        if requests:
            is_marked[np.concatenate([request.feeder_indices for request in requests])] = True
        return is_marked

    def _hedge_feeders(self, is_needed: BoolArray, busy_workers: Collection[str], now: float) -> list[Action]:
        """Request each needed feeder from its best replica that has not been asked."""
        if not is_needed.any():
            return []
        pending_workers = _group_workers_by_feeder(self._outstanding, is_needed)
        failed_workers = _group_workers_by_feeder(self._failed, is_needed)
        batches: dict[str, list[int]] = defaultdict(list)
        lost = []
        for index in np.flatnonzero(is_needed).tolist():
            asked = pending_workers[index] | failed_workers[index]
            worker = next((replica for replica in self._get_replicas(index) if replica not in asked), None)
            if worker is None and not pending_workers[index]:
                lost.append(index)
            elif worker is not None:
                is_queued = worker in busy_workers and not pending_workers[index] <= self._silent_workers
                (self._queued_hedges if is_queued else batches)[worker].append(index)
        if lost:
            return [AbandonRound(lost)]
        requests = [SendRequest(worker, np.array(indices, np.int32), True, now) for worker, indices in batches.items()]
        self._add_requests(requests)
        return [*requests]


def _group_workers_by_feeder(requests: Collection[SendRequest], is_needed: BoolArray) -> dict[int, set[str]]:
    workers: dict[int, set[str]] = defaultdict(set)
    for request in requests:
        for index in request.feeder_indices[is_needed[request.feeder_indices]].tolist():
            workers[index].add(request.node)
    return workers
