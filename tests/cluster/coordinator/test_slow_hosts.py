"""What a coordinator does about slow hosts, on the virtual clock."""

import asyncio

import pytest

from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.coordinator.membership import _Member
from tdopf.cluster.runtime.slow_hosts import Cause, SlowHost
from tdopf.cluster.transport.versions import BUILD_ID
from tests.support.simulated_cluster import replace_numerics, run_at_round, simulate, start_warm_cluster

SLOW_WORKERS = {"worker-1", "worker-4"}


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


def set_slow_host(leader, name, cause=Cause.LINK):
    leader.membership.set_slow_hosts([SlowHost(name, cause, 1.0)], own_host="host-0")


@simulate
async def test_standbys_take_over_from_a_host_with_a_slow_link_until_it_recovers():
    cluster, leader, first = await start_warm_cluster()
    second = await leader.solve_case(before_round=run_at_round(3, lambda: set_slow_host(leader, "host-1")))
    assert len(second.attempts) == 1 and (second.origins == first.states).all()
    health = await leader.wait_until_settled()
    assert set(health.unreachable_workers) == SLOW_WORKERS and health.feeders_without_standby == 0
    assert SLOW_WORKERS.isdisjoint((await leader.solve_case()).attempts[0].home_batches)

    leader.membership.set_slow_hosts([], own_host="host-0")
    await leader.wait_until_settled()
    assert (await leader.solve_case()).attempts[0].home_batches.keys() == set(cluster.names)


@simulate
async def test_workers_behind_a_slow_link_are_used_once_no_others_answer():
    cluster, leader, _ = await start_warm_cluster()
    set_slow_host(leader, "host-1")
    for name in set(cluster.names) - SLOW_WORKERS:
        await cluster.kill_worker(name)
    await asyncio.sleep(15)
    assert (await leader.solve_case()).attempts[-1].home_batches.keys() == SLOW_WORKERS


@pytest.mark.parametrize(("name", "cause"), [("host-1", Cause.DISK), ("host-0", Cause.LINK)])
@simulate
async def test_slow_disk_or_own_slow_link_excludes_no_worker(name, cause):
    _, leader, _ = await start_warm_cluster()
    set_slow_host(leader, name, cause)
    assert (await leader.wait_until_settled()).unreachable_workers == ()


@pytest.mark.parametrize(
    ("slow_name", "cause", "usable_worker_count", "expected"),
    [
        ("host-0", Cause.DISK, 6, "other"),
        ("host-0", Cause.LINK, 4, "other"),
        ("host-0", Cause.DISK, 2, None),  # It would yield to this coordinator in turn.
        ("host-2", Cause.DISK, 6, None),
        ("host-1", Cause.LINK, 60, None),
    ],
)
@simulate
async def test_coordinator_on_a_slow_host_yields_to_a_capable_one(slow_name, cause, usable_worker_count, expected):
    _, leader, _ = await start_warm_cluster()
    other = leader.membership._members["other"] = _Member(NodeConfig("other", Role.COORDINATOR, "host-1", "", "", 1))
    other.build, other.usable_worker_count = BUILD_ID, usable_worker_count
    set_slow_host(leader, slow_name, cause)
    assert leader.membership.find_better_coordinator() == expected
