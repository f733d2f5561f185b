"""Which leaders and workers are replaced, in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.config import layout
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role
from tdopf.cluster.coordinator import campaign
from tdopf.cluster.coordinator.domain_monitor import monitor_domains
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds import attempt
from tdopf.cluster.protocol.work import WorkRequest
from tdopf.cluster.runtime.status import GET_STATUS, NodeStatus
from tdopf.cluster.transport.method import UnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.formats.codec import decode_value
from tests.support.simulated_cluster import (
    SimulatedCluster,
    SimulatedLeader,
    replace_numerics,
    simulate,
    start_warm_cluster,
)


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


class Network:
    """A coordinator's view of the storage hosts a, b and c, and of host d, which has only another coordinator."""

    def __init__(self):
        roles = dict.fromkeys("abc", Role.STORAGE) | {"d": Role.COORDINATOR}
        nodes = tuple(NodeConfig(host, role, host, host, host, 1) for host, role in roles.items())
        hosts = tuple(map(layout.parse_host, roles))
        self.config = ClusterConfig(cluster_id="simulation", revision=1, hosts=hosts, nodes=nodes)
        self.rpc, self.silent_addresses, self.tasks = self, set(), BackgroundTasks()
        self.membership = Membership(self)
        self.tasks.start(self.membership.monitor_nodes())
        self.tasks.start(monitor_domains(self.membership, self))

    def disconnect_host(self, name):
        self.silent_addresses |= {self.config.get_node(name).address, self.config.get_host(name).address}

    def call(self, address, method, request, *, timeout):
        loop = asyncio.get_running_loop()
        call = loop.create_future()
        if address in self.silent_addresses:
            loop.call_later(timeout, lambda: call.done() or call.set_exception(UnavailableError("timeout")))
        else:
            call.set_result(NodeStatus())
        return call


@simulate
async def test_busy_leader_is_not_silent_while_its_supervisor_answers():
    network = Network()
    await asyncio.sleep(2)
    network.silent_addresses.add(network.config.get_node("d").address)
    await asyncio.sleep(1)
    assert not network.membership.is_node_silent("d")
    network.disconnect_host("d")
    await asyncio.sleep(0.4)
    assert network.membership.is_node_silent("d")


@simulate
async def test_leader_resigns_one_heartbeat_timeout_after_it_loses_the_storage_majority(monkeypatch):
    monkeypatch.setattr(campaign, "lead_grid", lambda *_: asyncio.sleep(1000))
    network = Network()
    leader = campaign.Campaign(SimpleNamespace(membership=network.membership), mock.Mock())
    network.tasks.start(leader._serve_term(Leadership("grid", 1, 0)))
    await asyncio.sleep(2)
    network.disconnect_host("a")
    await asyncio.sleep(20)
    assert "grid" in leader.led_grids
    network.disconnect_host("b")
    await asyncio.sleep(3.7)
    assert not leader.led_grids

    # If no other coordinator takes over, the next term lasts.
    network.tasks.start(leader._serve_term(Leadership("grid", 2, 0)))
    await asyncio.sleep(20)
    assert "grid" in leader.led_grids


@simulate
async def test_setups_that_are_sent_in_batches_precede_the_first_round(monkeypatch):
    monkeypatch.setattr(attempt, "_SETUPS_PER_BATCH", 8)
    _, leader, _ = await start_warm_cluster()
    with mock.patch.object(leader.membership, "call_node", wraps=leader.membership.call_node) as spy:
        await leader.solve_case()
    requests = [decode_value(call.args[2].head, WorkRequest) for call in spy.call_args_list[:12]]
    assert [(each.tag.round_number, bool(each.history)) for each in requests] == [(0, True)] * 6 + [(1, False)] * 6


@simulate
async def test_worker_that_cannot_load_feeders_is_demoted():
    cluster = SimulatedCluster()
    cluster.workers["worker-0"].worker._blobs = SimpleNamespace(get_many=mock.AsyncMock(side_effect=MemoryError))
    health = await SimulatedLeader(cluster).wait_until_settled()
    assert (health.demoted_workers, health.feeders_without_standby) == (("worker-0",), 0)


@pytest.mark.parametrize(("own_count", "other_count", "expected"), [(1, 4, "other"), (2, 4, None), (1, 1, None)])
@simulate
async def test_coordinator_that_reaches_few_workers_yields_to_one_that_reaches_them(own_count, other_count, expected):
    cluster = SimulatedCluster(worker_count=4)
    other = NodeConfig("other", Role.COORDINATOR, "host", "domain", "other", 1)
    cluster.config = replace(cluster.config, nodes=(*cluster.config.nodes, other))
    cluster.start_worker("other")
    cluster.workers["other"].handlers[GET_STATUS] = lambda _: NodeStatus(0, {"usable_worker_count": other_count})
    for name in cluster.names[own_count:]:
        await cluster.kill_worker(name)
    leader = SimulatedLeader(cluster)
    await leader.wait_until_settled()
    assert leader.membership.find_better_coordinator() == expected
