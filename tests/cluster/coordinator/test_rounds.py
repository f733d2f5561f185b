"""Races within one round, scripted event by event."""

import numpy as np
import pytest
from msgspec.structs import replace

from tdopf.cluster.coordinator.rounds.relay_groups import Destinations
from tdopf.cluster.coordinator.rounds.round import (
    AbandonRound,
    AcceptReply,
    CpuTimeReported,
    DiscardReply,
    QueryCpuTime,
    ReplyReceived,
    RequestFailed,
    Round,
    RoundRules,
    TimerFired,
)
from tdopf.cluster.protocol.tags import CaseTag, RoundTag

TAG = RoundTag(CaseTag("grid", 2, "case", 7, 3), 5, 1e-3, 1e4, "digest")
BATCHES = {"a": [0, 1], "b": [2], "c": [3]}
REPLICAS = [["a", "b"], ["a", "c"], ["b", "c"], ["c", "a"]]


class Script:
    def __init__(self, is_divisible=True, mirrored_workers=(), max_cpu_seconds=0.0):
        batches = {worker: np.array(indices, np.int32) for worker, indices in BATCHES.items()}
        self.round = Round(
            TAG,
            Destinations(batches, {}),
            4,
            REPLICAS.__getitem__,
            RoundRules(0.02, 1.0, is_divisible),
            0.0,
            max_cpu_seconds,
        )
        self.requests = {}
        self.initial_sends = self.record_sends(self.round.start_requests(mirrored_workers, 0.0))

    def record_sends(self, requests):
        sends = {(request.node, *request.feeder_indices.tolist()): request for request in requests}
        self.requests |= sends
        return set(sends)

    def deliver_reply(self, send, now, tag=TAG):
        (action,) = self.round.handle_event(ReplyReceived(self.requests[send], tag, now))
        return action

    def fire_timer(self):
        return self.record_sends(self.round.handle_event(TimerFired(self.round.timer_at)))

    def hedge_worker_a(self):
        self.deliver_reply(("b", 2), 0.1)
        self.deliver_reply(("c", 3), 0.1)
        assert self.fire_timer() == {("b", 0), ("c", 1)}


@pytest.mark.parametrize(
    "stale_tag",
    [
        *(replace(TAG, **{name: value}) for name, value in [("round_number", 4), ("barrier", 1e-2), ("penalty", 1e3)]),
        replace(TAG, boundary_digest="other"),
        *(replace(TAG, case=replace(TAG.case, **{name: 1})) for name in ("model_number", "epoch", "attempt")),
        *(replace(TAG, case=replace(TAG.case, **{name: "other"})) for name in ("grid", "case_id")),
    ],
)
def test_reply_that_differs_in_any_tag_field_is_not_used(stale_tag):
    script = Script()
    script.deliver_reply(("b", 2), 0.1)
    script.deliver_reply(("c", 3), 0.1)
    assert script.deliver_reply(("a", 0, 1), 0.1, stale_tag).reason.startswith("stale")
    assert not script.round.is_complete
    assert script.fire_timer() == {("b", 0), ("c", 1)}


@pytest.mark.parametrize("median_seconds", [0.01, 0.4])
def test_hedge_time_follows_the_median_reply(median_seconds):
    script = Script()
    script.deliver_reply(("b", 2), median_seconds / 2)
    script.deliver_reply(("c", 3), median_seconds)
    assert script.round.handle_event(TimerFired(1.2 * median_seconds)) == []
    script = Script()
    script.deliver_reply(("b", 2), median_seconds / 2)
    script.deliver_reply(("c", 3), median_seconds)
    assert script.round.timer_at <= 2 * median_seconds + 0.02
    assert script.fire_timer() == {("b", 0), ("c", 1)}


@pytest.mark.parametrize(
    ("cpu_share", "earliest", "latest"),
    [(None, 0.037, 0.045), (0.0, 0.037, 0.045), (0.1, 0.037, 0.045), (0.9, 0.37, 0.39)],
    ids=["silent", "idle", "throttled", "computing"],
)
def test_hedge_waits_only_for_a_computing_worker_and_only_up_to_max_cpu_seconds(cpu_share, earliest, latest):
    script = Script(max_cpu_seconds=0.2)
    script.deliver_reply(("b", 2), 0.01)
    script.deliver_reply(("c", 3), 0.01)
    for _ in range(200):
        now = script.round.timer_at
        match actions := script.round.handle_event(TimerFired(now)):
            case [QueryCpuTime(request)]:
                if cpu_share is not None:
                    script.round.handle_event(CpuTimeReported(request, cpu_share * now))
            case [_, *_]:
                break
    assert script.record_sends(actions) == {("b", 0), ("c", 1)}
    assert earliest <= now <= latest


def test_first_reply_wins_per_feeder():
    script = Script()
    script.hedge_worker_a()
    assert isinstance(script.deliver_reply(("b", 0), 0.3), AcceptReply)
    assert script.deliver_reply(("a", 0, 1), 0.3).is_used.tolist() == [False, True]
    assert script.round.is_complete
    assert script.deliver_reply(("c", 1), 0.3) == DiscardReply("already answered")


def test_indivisible_reply_is_discarded_once_a_part_has_been_answered():
    script = Script(is_divisible=False)
    script.hedge_worker_a()
    script.deliver_reply(("b", 0), 0.3)
    assert isinstance(script.deliver_reply(("a", 0, 1), 0.3), DiscardReply)
    script.round.handle_event(RequestFailed(script.requests["c", 1], False, 0.3))
    assert script.fire_timer() == {("a", 1)}


def test_busy_standby_is_asked_only_after_it_has_replied():
    script = Script()
    assert script.fire_timer() == set()
    script.deliver_reply(("b", 2), 1.05)
    assert script.record_sends(script.round.handle_event(TimerFired(2.0))) == {("b", 0)}


def test_round_that_is_long_for_every_worker_is_not_hedged():
    script = Script()
    script.deliver_reply(("b", 2), 3.0)
    assert script.round.handle_event(TimerFired(4.0)) == []


def test_failed_request_goes_to_the_standby_at_once_even_if_it_is_busy():
    script = Script()
    script.round.handle_event(RequestFailed(script.requests["b", 2], False, 0.001))
    assert script.round.timer_at == 0.001
    assert script.fire_timer() == {("c", 2)}
    script.round.handle_event(RequestFailed(script.requests["c", 2], False, 0.002))
    assert script.round.handle_event(TimerFired(0.002)) == [AbandonRound([2])]


def test_lagging_worker_is_mirrored_from_the_start():
    assert Script(mirrored_workers={"a"}).initial_sends == {("a", 0, 1), ("b", 2), ("c", 3), ("b", 0), ("c", 1)}
