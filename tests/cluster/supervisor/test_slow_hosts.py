"""The real observers and the count of their votes, on a virtual clock and a model of the hosts' links and disks."""

import asyncio
import math
import random
from dataclasses import dataclass, field
from types import SimpleNamespace

import pytest

from tdopf.cluster.config import layout
from tdopf.cluster.config.sites import assign_sites
from tdopf.cluster.runtime.slow_host_votes import GET_SLOW_HOST_VOTES, read_slow_hosts
from tdopf.cluster.runtime.slow_hosts import HOLD_SECONDS, MAX_SAMPLE_COUNT, Cause
from tdopf.cluster.supervisor.disk_sampler import list_new_fsyncs
from tdopf.cluster.supervisor.host_observer import ECHO_DATA, PING_HOST, HostObserver, PingReply
from tdopf.cluster.transport.method import UnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tests.support.simulated_cluster import simulate

MEGABIT = 1e6 / 8


@dataclass
class SimulatedHost:
    bytes_per_second: float = 1000 * MEGABIT
    load_fraction: float = 0.0  # Of the link, which other traffic uses.
    round_trip_seconds: float = 0.0002
    fsync_seconds: float = 0.002
    max_stall_seconds: float = 0.0  # Its supervisor waits for the CPU until a random time in each such period.
    is_down: bool = False
    disk_samples: list[float] = field(default_factory=list)


class SimulatedHosts:
    def __init__(self, names="abc", witness_name=None):
        self.loop, self.tasks = asyncio.get_running_loop(), BackgroundTasks()
        hosts = [layout.parse_host(f"{name}=host-{name}") for name in names]
        self.config = layout.plan_deployment(assign_sites(hosts, {}, witness_name), 1, gateway_port=7380)
        self.hosts = {name: SimulatedHost() for name in names}
        self.slow_paths, self.echo_count = {}, 0
        self.observers = {name: HostObserver(self.create_context(name), name) for name in names}
        for observer in self.observers.values():
            self.tasks.start(observer.observe_hosts())

    def create_context(self, source):
        def call(address, method, request, *, timeout, channel=""):
            answer = self._answer_call(source, address.host.removeprefix("host-"), method, request, timeout)
            return self.tasks.start(answer, log_failure=False)

        return SimpleNamespace(config=self.config, rpc=SimpleNamespace(call=call))

    async def record_verdicts(self, seconds, is_urgent=False):
        """Return each change of the slow hosts, with the seconds until it."""
        start_time, changes, context = self.loop.time(), [(0.0, set())], self.create_context("b")
        while self.loop.time() < start_time + seconds:
            verdict = {(host.name, host.resource) for host in await read_slow_hosts(context, is_urgent=is_urgent)}
            if verdict != changes[-1][1]:
                changes.append((self.loop.time() - start_time, verdict))
            await asyncio.sleep(0.2)
        return changes[1:]

    async def _answer_call(self, source, destination, method, request, timeout):
        ends, host = (self.hosts[source], self.hosts[destination]), self.hosts[destination]
        if any(each.is_down for each in ends):
            await asyncio.sleep(timeout)
            raise UnavailableError("timeout")
        seconds = max(each.round_trip_seconds for each in ends) * (source != destination)
        if method is ECHO_DATA:
            self.echo_count += 1
            rates = [each.bytes_per_second * (1 - each.load_fraction) for each in ends]
            rate = min(*rates, self.slow_paths.get(frozenset((source, destination)), math.inf))
            seconds = seconds * (2 * math.ceil(math.log2(len(request) / 14_480 + 1)) - 1) + 2 * len(request) / rate
        await asyncio.sleep(seconds)
        if period := host.max_stall_seconds:
            index = self.loop.time() // period
            await asyncio.sleep((index + random.Random(f"{destination}{index}").random()) * period - self.loop.time())
        if method is GET_SLOW_HOST_VOTES:
            return self.observers[destination].get_votes(request)
        if method is PING_HOST:
            self.loop.call_later(host.fsync_seconds, host.disk_samples.append, host.fsync_seconds)
            byte_count = int(self.loop.time() * host.load_fraction * host.bytes_per_second)
            return PingReply({Cause.DISK: host.disk_samples[-MAX_SAMPLE_COUNT:]}, byte_count, 0)
        return request


async def start_hosts(names="abc"):
    cluster = SimulatedHosts(names)
    assert await cluster.record_verdicts(31) == []
    return cluster


FAULTS = [
    *(("link", "bytes_per_second", rate * MEGABIT) for rate in (1, 10, 100)),
    *(("disk", "fsync_seconds", seconds) for seconds in (0.1, 0.35, 2.0)),
]


@pytest.mark.parametrize(("resource", "attribute", "value"), FAULTS)
@pytest.mark.parametrize(("is_urgent", "max_seconds"), [(False, 20.0), (True, 3.5)])
@simulate
async def test_slow_host_is_named_once_and_cleared_once(resource, attribute, value, is_urgent, max_seconds):
    cluster = await start_hosts()
    setattr(cluster.hosts["a"], attribute, value)
    ((seconds, verdict),) = await cluster.record_verdicts(60, is_urgent)
    assert verdict == {("a", resource)} and seconds < max_seconds
    cluster.hosts["a"] = SimulatedHost()
    (_, (seconds, verdict)) = await cluster.record_verdicts(60, is_urgent)
    assert verdict == set() and HOLD_SECONDS / 2 < seconds < 2 * HOLD_SECONDS


@pytest.mark.parametrize(("resource", "attribute", "value"), FAULTS)
@simulate
async def test_witness_is_named_only_for_its_disk(resource, attribute, value):
    cluster = SimulatedHosts(witness_name="c")
    setattr(cluster.hosts["c"], attribute, value)
    expected = [{("c", "disk")}] if resource == "disk" else []
    assert [verdict for _, verdict in await cluster.record_verdicts(90)] == expected


@pytest.mark.parametrize(("resource", "attribute", "value"), FAULTS)
@simulate
async def test_hosts_that_become_equally_slow_and_recover_are_never_named(resource, attribute, value):
    cluster = await start_hosts()
    for new_value in (value, getattr(SimulatedHost(), attribute)):
        for host in cluster.hosts.values():
            setattr(host, attribute, new_value)
        assert await cluster.record_verdicts(40) == []


@pytest.mark.parametrize(
    ("attribute", "value"),
    [("max_stall_seconds", 0.05), ("max_stall_seconds", 1.0), ("load_fraction", 0.98), ("is_down", True)],
)
@simulate
async def test_busy_or_dead_host_is_not_slow(attribute, value):
    cluster = await start_hosts()
    setattr(cluster.hosts["a"], attribute, value)
    assert await cluster.record_verdicts(300, is_urgent=True) == []


@simulate
async def test_distant_host_is_slow_only_if_its_link_is():
    cluster = SimulatedHosts()
    cluster.hosts["a"].round_trip_seconds = 0.08
    assert await cluster.record_verdicts(60, is_urgent=True) == []
    cluster.hosts["a"].bytes_per_second = 2 * MEGABIT
    assert [verdict for _, verdict in await cluster.record_verdicts(30)] == [{("a", "link")}]


@simulate
async def test_slow_path_between_two_hosts_blames_neither():
    cluster = await start_hosts()
    cluster.slow_paths[frozenset("ab")] = MEGABIT
    assert await cluster.record_verdicts(60, is_urgent=True) == []
    assert [vote.name for vote in cluster.observers["a"].get_votes(False)] == ["b"]


@simulate
async def test_slow_disk_is_named_while_another_host_is_down():
    cluster = await start_hosts()
    cluster.hosts["c"].is_down, cluster.hosts["a"].fsync_seconds = True, 0.4
    assert [verdict for _, verdict in await cluster.record_verdicts(30)] == [{("a", "disk")}]


@simulate
async def test_intermittent_fault_changes_the_verdict_once():
    cluster = await start_hosts()
    verdicts = asyncio.create_task(cluster.record_verdicts(120, is_urgent=True))
    for rate in [1, 1000] * 8:
        cluster.hosts["a"].bytes_per_second = rate * MEGABIT
        await asyncio.sleep(7.5)
    assert [verdict for _, verdict in await verdicts] == [{("a", "link")}]


@simulate
async def test_permanently_slow_host_is_sampled_no_more_often_than_a_fast_one():
    cluster = await start_hosts()
    fast_count, cluster.hosts["a"].bytes_per_second = cluster.echo_count, 100 * MEGABIT
    await cluster.record_verdicts(30)
    cluster.echo_count = 0
    await cluster.record_verdicts(31)
    assert 0 < cluster.echo_count <= fast_count


@pytest.mark.parametrize(
    ("later_counts", "expected"),
    [((5, 5, 5), []), ((5, 5, 7), [0.256] * 2), ((6, 6, 8), [0.0] * 3), ((5, 99, 99), [0.064] * 8), ((1, 1, 2), [])],
)
def test_new_fsyncs_of_etcd_count_as_the_shortest_one(later_counts, expected):
    bounds = (0.064, 0.256, math.inf)
    assert list_new_fsyncs(dict.fromkeys(bounds, 5), dict(zip(bounds, later_counts, strict=True))) == expected
