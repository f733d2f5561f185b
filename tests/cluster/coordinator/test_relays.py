"""Rounds through relays, in virtual time."""

import asyncio
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from tdopf.cluster.coordinator.domain_monitor import monitor_domains
from tdopf.cluster.coordinator.rounds.request_log import RequestLog
from tdopf.cluster.protocol.tags import CaseTag, RoundTag
from tdopf.cluster.protocol.work import EXECUTE_WORK, WorkReply, WorkRequest
from tdopf.cluster.relay.node import merge_replies
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.codec import decode_value
from tests.support.simulated_cluster import GRID_ID, replace_numerics, run_at_round, simulate, start_warm_cluster


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


def start_relayed_cluster():
    return start_warm_cluster(worker_count=16, domain_count=4, feeder_count=48, has_relays=True)


def spy_on_calls(leader):
    return mock.patch.object(leader.membership, "call_node", wraps=leader.membership.call_node)


def find_hedged_feeders(spy):
    calls = [call.args for call in spy.call_args_list]
    requests = [decode_value(request.head, WorkRequest) for _, method, request, _ in calls if method is EXECUTE_WORK]
    return {index for request in requests if request.is_hedge for index in request.feeder_indices.tolist()}


@simulate
async def test_fault_free_case_calls_each_relay_once_per_round_and_no_worker():
    cluster, leader, first = await start_relayed_cluster()
    with spy_on_calls(leader) as spy:
        second = await leader.solve_case(publishes=False)
    assert (second.origins == first.states).all()
    message_count = len(second.audits) + 2  # With the setups, and the end of the attempt.
    assert sorted(call.args[0] for call in spy.call_args_list) == sorted(cluster.relay_names * message_count)
    await leader.wait_until_settled()
    assert not any(cluster.workers[name].worker._grids[GRID_ID].session._feeders for name in cluster.names)


@pytest.mark.parametrize("round_index", [0, 5, 8])
@pytest.mark.parametrize("fault", ["pause", "kill"])
@simulate
async def test_only_the_faulty_worker_of_a_machine_is_hedged(fault, round_index):
    cluster, leader, first = await start_relayed_cluster()
    actions = {"pause": lambda: cluster.pause_worker("worker-0", 60), "kill": lambda: cluster.kill_worker("worker-0")}
    with spy_on_calls(leader) as spy:
        second = await leader.solve_case(before_round=run_at_round(round_index, actions[fault]))
    (attempt,) = second.attempts
    assert find_hedged_feeders(spy) == set(attempt.home_batches["worker-0"].tolist())
    assert (second.origins == first.states).all()
    *rounds, confirmation = second.audits
    assert all(audit.used_counts == {audit.tag: 48} for audit in rounds)
    stored_by_hedges = len(attempt.home_batches["worker-0"]) if round_index == 8 else 0
    assert confirmation.used_counts == {confirmation.tag: 48 - stored_by_hedges}


@pytest.mark.parametrize("has_relays", [False, True])
@pytest.mark.parametrize(("pause_seconds", "is_hedged"), [(0.28, False), (60, True)])
@simulate
async def test_slow_leader_hedges_only_a_delay_that_exceeds_the_time_for_the_hedges(
    monkeypatch, has_relays, pause_seconds, is_hedged
):
    def build_request_slowly(*arguments, has_history, **options):
        cluster.loop._selector.now += 0.04 * has_history
        return build_request(*arguments, has_history=has_history, **options)

    cluster, leader, _ = await start_warm_cluster(
        worker_count=16, domain_count=4, feeder_count=96, has_relays=has_relays
    )
    build_request = RequestLog.build_request
    monkeypatch.setattr(RequestLog, "build_request", build_request_slowly)
    pauses = [partial(cluster.pause_worker, name, pause_seconds) for name in ("worker-0", "worker-4")]
    second = await leader.solve_case(before_round=run_at_round(3, *pauses))
    assert any(audit.hedged_request_count for audit in second.audits) == is_hedged
    assert max(audit.seconds for audit in second.audits) < 2  # Virtual time, and less than a heartbeat's timeout.


@simulate
async def test_only_the_slow_worker_of_a_machine_is_demoted():
    cluster, leader, _ = await start_relayed_cluster()
    for expected in [(), ("worker-0",)]:
        await leader.solve_case(before_round=run_at_round(0, lambda: cluster.hold_replies("worker-0", 2)))
        assert (await leader.wait_until_settled()).demoted_workers == expected


@pytest.mark.parametrize("round_index", [0, 8])
@pytest.mark.parametrize("fault", ["pause", "hold", "kill"])
@simulate
async def test_faulty_relay_is_bypassed_without_a_hedge_or_repeated_work(fault, round_index):
    cluster, leader, first = await start_relayed_cluster()
    actions = {
        "pause": lambda: cluster.pause_worker("relay-0", 0.6),
        "hold": lambda: cluster.hold_replies("relay-0", 60),
        "kill": lambda: cluster.kill_worker("relay-0"),
    }
    with mock.patch.object(cluster.blobs, "add_blob", wraps=cluster.blobs.add_blob) as add_blob:
        second = await leader.solve_case(before_round=run_at_round(round_index, actions[fault]))
    assert (second.origins == first.states).all() and add_blob.call_count == len(cluster.names)
    assert sum(audit.hedged_request_count for audit in second.audits) == 0
    assert max(audit.seconds for audit in second.audits) < 0.5  # Virtual time.


@pytest.mark.parametrize("delay_seconds", [0.04, 0.045])
@pytest.mark.parametrize("slow_worker_count", [1, 4])
@simulate
async def test_machine_loses_its_primaries_only_while_most_of_its_workers_are_slow(slow_worker_count, delay_seconds):
    cluster, leader, previous = await start_relayed_cluster()
    machine = cluster.names[::4]

    async def delay_replies(_round_index):
        for name in machine[:slow_worker_count]:
            cluster.hold_replies(name, delay_seconds)

    async def solve_cases(case_count, before_round):
        nonlocal previous
        for _ in range(case_count):
            outcome = await leader.solve_case(4, before_round)
            assert (outcome.origins == previous.states).all()
            assert (await leader.wait_until_settled()).replicated_feeder_count == 48
            previous = outcome
        return sum(replicas.primary in machine for replicas in leader.placement.values())

    primary_count = await solve_cases(2, delay_replies)
    if slow_worker_count > 1 and delay_seconds == 0.04:
        # Each case halves the capacity, so two leave it at MIN_PRIMARY_CAPACITY, on either side by jitter.
        (capacity,) = leader.membership.domain_capacities.values()
        assert capacity == pytest.approx(0.25, abs=0.04)
        if capacity >= 0.25:
            assert primary_count <= 4  # One per worker.
            primary_count = await solve_cases(1, delay_replies)
    assert primary_count == (12 if slow_worker_count == 1 else 0)
    assert await solve_cases(16, None) == 12


def test_replies_with_different_tags_are_not_merged():
    tag = RoundTag(CaseTag("grid", 1, "case", 1, 1), 2, 1e-3, 1.0, "digest")
    with pytest.raises(ValueError, match="barrier"):
        merge_replies([WorkReply(tag, np.ones((1, 1))), WorkReply(replace(tag, barrier=1e-2), np.ones((1, 1)))], 0.0)


@simulate
async def test_renamed_failure_domains_keep_their_relays_and_a_lost_one_is_silent_under_its_new_name():
    cluster, leader, _ = await start_relayed_cluster()
    membership = leader.membership
    monitor = asyncio.create_task(monitor_domains(membership, membership._context.rpc))
    await asyncio.sleep(1)
    expected = {name: membership.get_relay(name) for name in cluster.names}
    domains = sorted(membership.reachable_relays)
    new_names = dict(zip(domains, [*domains[1:], "new"], strict=True))
    nodes = [replace(node, failure_domain=new_names[node.failure_domain]) for node in membership.config.nodes]
    membership._context.config = replace(membership.config, nodes=tuple(nodes))
    await asyncio.sleep(10)
    assert {name: membership.get_relay(name) for name in cluster.names} == expected
    for node in nodes:
        if node.failure_domain == domains[1]:
            cluster.pause_worker(node.name, 60)
    await asyncio.sleep(1)
    assert membership.silent_domains == {domains[1]}
    await cancel_tasks([monitor])
