"""The fences, memory budget and expiry of a worker's studies, in virtual time."""

import asyncio
from functools import partial

import pytest

from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.protocol.work import FencedError
from tdopf.cluster.worker.study_sessions import EXPIRY_SECONDS
from tests.support.simulated_cluster import SimulatedStudy, replace_numerics, run_at_round, simulate, start_warm_cluster


@pytest.fixture(autouse=True)
def use_hashing_solver(monkeypatch):
    replace_numerics(monkeypatch)


def list_reserved_bytes(cluster):
    return [node.worker._studies.get_reserved_bytes() for node in cluster.workers.values()]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("budget_bytes", [1, 9, 1000], ids=["below one study", "two studies", "all studies"])
@simulate
async def test_studies_and_a_forecast_share_the_workers_within_the_budget(seed, budget_bytes):
    cluster, leader, first = await start_warm_cluster(seed=seed, study_memory_bytes=budget_bytes)
    peaks = []

    async def record_peak(_):
        peaks.append(max(list_reserved_bytes(cluster)))

    async def solve_study(index):
        await asyncio.sleep(cluster.random.uniform(0, 0.2))
        return await SimulatedStudy(leader, f"study-{index}", 10 + index).solve_case(8, record_peak)

    forecast, *studies = await asyncio.gather(leader.solve_case(20, publishes=False), *map(solve_study, range(6)))
    assert len(forecast.attempts) == 1
    assert all((outcome.origins == first.states).all() for outcome in (forecast, *studies))
    assert max(peaks) > 9 if budget_bytes == 1000 else max(peaks) <= 9
    await asyncio.sleep(1)
    assert not any(list_reserved_bytes(cluster))


@simulate
async def test_study_survives_a_publication_and_the_loss_of_a_worker():
    cluster, leader, _ = await start_warm_cluster()
    disturbances = run_at_round(
        3, leader.solve_case, leader.wait_until_settled, partial(cluster.kill_worker, "worker-0")
    )
    study = await SimulatedStudy(leader, "study-1", 10).solve_case(8, disturbances)
    assert (study.origins == (await leader.solve_case()).origins).all()


@simulate
async def test_later_claim_fences_the_earlier_one_and_an_abandoned_session_expires():
    cluster, leader, _ = await start_warm_cluster()
    stall = run_at_round(2, partial(asyncio.sleep, 10 * EXPIRY_SECONDS))
    for epoch in (10, 11):
        leader.tasks.start(SimulatedStudy(leader, "study-1", epoch).solve_case(8, stall))
        await asyncio.sleep(EXPIRY_SECONDS / 4)
        assert sum(list_reserved_bytes(cluster)) == len(cluster.model.blobs)
    with pytest.raises(FencedError):
        cluster.workers["worker-0"].worker._studies.enter_session(CaseTag("grid", 1, "study-1", 10, 1, is_study=True))
    await asyncio.sleep(EXPIRY_SECONDS)
    assert not any(list_reserved_bytes(cluster))
