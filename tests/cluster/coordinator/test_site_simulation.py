"""Two sites of two hosts, in virtual time."""

import asyncio

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.schema import HostConfig
from tdopf.cluster.coordinator.replication import replicator
from tests.support.simulated_cluster import SimulatedCluster, SimulatedLeader, replace_numerics, run_at_round, simulate

EAST, WEST = ({f"worker-{index}" for index in range(8) if index % 2 == parity} for parity in (0, 1))


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


class TwoSiteCluster(SimulatedCluster):
    """The leader is in the default site, with the workers of ``EAST``."""

    def __init__(self, round_trip_seconds=0.08, **options):
        self.round_trip_seconds = round_trip_seconds
        super().__init__(worker_count=8, domain_count=4, **options)
        hosts = [HostConfig(f"host-{index}", "host", index + 1) for index in range(4)]
        self.config = replace(self.config, hosts=(*hosts[::2], *(replace(host, site="west") for host in hosts[1::2])))

    async def _answer_request(self, node, method, request, call):
        if node in map(self.workers.get, WEST):
            await asyncio.sleep(self.round_trip_seconds)
        await super()._answer_request(node, method, request, call)


async def start_warm_sites(**options):
    leader = SimulatedLeader(cluster := TwoSiteCluster(**options))
    await leader.wait_until_settled()
    first = await leader.solve_case()
    assert (await leader.wait_until_settled()).replicated_feeder_count == 24
    return cluster, leader, first


@pytest.mark.parametrize(
    ("mode", "seconds_per_node", "uses_west"),
    [("auto", 1e-6, False), ("auto", 1.0, True), ("leader", 1.0, False), ("all", 1e-6, True)],
)
@simulate
async def test_distant_site_solves_only_if_the_work_outweighs_its_round_trip(
    monkeypatch, mode, seconds_per_node, uses_west
):
    monkeypatch.setattr(replicator, "ROUND_SECONDS_PER_NODE", seconds_per_node)
    _, leader, first = await start_warm_sites(solving_sites=mode)
    assert {primary for primary, _ in leader.placement.values()} == (EAST | WEST if uses_west else EAST)
    assert all((primary in EAST) != (standby in EAST) for primary, standby in leader.placement.values())
    assert not any(audit.hedged_request_count for audit in first.audits)


@simulate
async def test_distant_site_is_not_silent():
    _, leader, _ = await start_warm_sites(round_trip_seconds=0.3)
    changes = []
    leader.membership.silence_listeners[lambda: changes.append(leader.membership.silent_domains)] = None
    await leader.solve_case()
    assert changes == []


@pytest.mark.parametrize("round_index", [0, 4, 8])
@pytest.mark.parametrize("lost_workers", [EAST, WEST], ids=["east", "west"])
@pytest.mark.parametrize("mode", ["auto", "all"])
@simulate
async def test_site_that_is_lost_during_a_solve_restarts_nothing_and_starts_no_feeder_cold(
    mode, lost_workers, round_index
):
    cluster, leader, first = await start_warm_sites(solving_sites=mode)
    lose_site = run_at_round(round_index, lambda: [cluster.pause_worker(name, 3000) for name in lost_workers])
    second = await leader.solve_case(8, lose_site)
    assert (second.origins == first.states).all() and len(second.attempts) == 1
    assert (await leader.wait_until_settled()).feeders_without_standby == 24  # None is in another site.
    assert all(
        standby and lost_workers.isdisjoint((primary, standby)) for primary, standby in leader.placement.values()
    )
    assert ((await leader.solve_case()).origins == second.states).all()
