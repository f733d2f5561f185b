"""The fences, memory budget and expiry of a worker's studies, in virtual time."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS, WorkClass
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.protocol.work import FencedError, MissingStateError
from tdopf.cluster.worker.scheduler import Priority, Scheduler
from tdopf.cluster.worker.study_replicas import RETENTION_SECONDS, StudyReplicaStore
from tdopf.cluster.worker.study_sessions import EXPIRY_SECONDS
from tdopf.cluster.worker.study_warm_starts import PIN_SECONDS
from tests.support.simulated_cluster import (
    GRID_ID,
    SimulatedStudy,
    replace_numerics,
    run_at_round,
    simulate,
    start_warm_cluster,
)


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
    assert [len(outcome.attempts) for outcome in (forecast, *studies)] == [1] * 7
    assert all((outcome.origins == first.states).all() for outcome in (forecast, *studies))
    assert max(peaks) > 9 if budget_bytes == 1000 else max(peaks) <= 9
    await asyncio.sleep(1)
    assert not any(list_reserved_bytes(cluster))


@pytest.mark.parametrize(("pause_seconds", "attempt_count"), [(10, 1), (PIN_SECONDS, 2)], ids=["pinned", "expired"])
@simulate
async def test_study_survives_a_publication_and_the_loss_of_a_worker(pause_seconds, attempt_count):
    cluster, leader, first = await start_warm_cluster()
    disturbances = run_at_round(
        3, leader.solve_case, partial(asyncio.sleep, pause_seconds), partial(cluster.kill_worker, "worker-0")
    )
    study = await SimulatedStudy(leader, "study-1", 10).solve_case(8, disturbances)
    expected_origins = first.states if attempt_count == 1 else (await leader.solve_case()).origins
    assert len(study.attempts) == attempt_count and (study.origins == expected_origins).all()


@pytest.mark.parametrize("publication_count", [1, 3])
@pytest.mark.parametrize("case_id", ["study-1", "study-b.0"])
@simulate
async def test_study_keeps_its_warm_starts_through_publications_between_routing_and_setup(case_id, publication_count):
    cluster, leader, first = await start_warm_cluster(worker_count=64, domain_count=4, feeder_count=64)
    study = SimulatedStudy(leader, case_id, 10)
    route = await study._route_attempt()
    for _ in range(publication_count):
        await leader.solve_case(1)
        await leader.wait_until_settled()
        await study._route_attempt()
    with patch.object(study, "_route_attempt", return_value=route):
        outcome = await study.solve_case(1)
    expected_origins = first.states if case_id == "study-1" else 0  # A batch's study starts cold.
    assert len(outcome.attempts) == 1 and (outcome.origins == expected_origins).all()
    assert not any(audit.hedged_request_count for audit in outcome.audits)

    await asyncio.sleep(RETENTION_SECONDS)
    stores = [node.worker._grids[GRID_ID].study_replicas for node in cluster.workers.values()]
    solve_id = first.attempts[0].tag.solve_id
    for store in stores:
        for key in cluster.model.blobs:
            with pytest.raises(MissingStateError):
                store.get_warm_start(key, solve_id)


@simulate
async def test_later_claim_fences_the_earlier_one_and_an_abandoned_session_expires():
    cluster, leader, _ = await start_warm_cluster()
    stall = run_at_round(2, partial(asyncio.sleep, 10 * EXPIRY_SECONDS))
    for epoch in (10, 11):
        leader.tasks.start(SimulatedStudy(leader, "study-1", epoch).solve_case(8, stall))
        await asyncio.sleep(EXPIRY_SECONDS / 4)
        assert sum(list_reserved_bytes(cluster)) == len(cluster.model.blobs)
    with pytest.raises(FencedError):
        cluster.workers["worker-0"].worker._studies.enter_session(CaseTag("grid", 1, "study-1", 10, 1, WorkClass.STUDY))
    await asyncio.sleep(EXPIRY_SECONDS)
    assert not any(list_reserved_bytes(cluster))


@simulate
async def test_batch_runs_on_its_hosts_group_with_copies_that_expire():
    cluster, leader, first = await start_warm_cluster(worker_count=64, domain_count=4, feeder_count=128)
    placement = dict(leader.placement)

    async def solve_study(index, host, before_round=None):
        await asyncio.sleep(1)  # The previous study no longer counts as load.
        return await SimulatedStudy(leader, f"study-b.{index}", 10 + index, host).solve_case(4, before_round)

    def list_hosts(outcome):
        return {cluster.config.get_node(worker).host for worker in outcome.attempts[0].home_batches}

    def count_copies():
        return sum(len(node.worker._grids[GRID_ID].study_replicas._models) for node in cluster.workers.values())

    with patch.object(cluster.blobs, "get_many", side_effect=AssertionError("read from a storage node")):
        outcomes = [await solve_study(index, host) for index, host in enumerate(("host-0", "host-1", "host-3"))]
    assert list(map(list_hosts, outcomes)) == [{"host-0", "host-1"}] * 2 + [{"host-2", "host-3"}]
    assert not any(outcome.origins.any() for outcome in outcomes)
    assert 128 < count_copies() <= 256
    second = await leader.solve_case()
    await leader.wait_until_settled()
    assert (second.origins == first.states).all() and leader.placement == placement

    disturbed = await solve_study(3, "host-0", run_at_round(2, partial(cluster.kill_worker, "worker-0")))
    assert len(disturbed.attempts) == 1 and not disturbed.origins.any()
    assert set((await solve_study(4, "host-0")).attempts[0].home_batches) & {"worker-0", "worker-4"} == {"worker-4"}
    await asyncio.sleep(RETENTION_SECONDS)
    assert count_copies() == 0


@simulate
async def test_study_replaces_a_loaded_host_by_one_of_another_group_without_further_copies():
    cluster, leader, _ = await start_warm_cluster(worker_count=64, domain_count=4, feeder_count=128)
    study = SimulatedStudy(leader, "study-b.0", 10, "host-0")
    await study.prefetch_copies()
    for name, node in cluster.workers.items():
        if cluster.config.get_node(name).host == "host-1":
            node.worker._scheduler.count_jobs = lambda: 3
    with patch.object(StudyReplicaStore, "_build_model", side_effect=AssertionError("compiled after the prefetch")):
        outcome = await study.solve_case(1)
    (attempt,) = outcome.attempts
    assert {cluster.config.get_node(worker).host for worker in attempt.home_batches} == {"host-0", "host-3"}
    assert len(attempt.home_batches) == 32 and not outcome.origins.any()


@simulate
async def test_group_avoids_a_worker_for_some_time_after_its_restart():
    cluster, leader, _ = await start_warm_cluster(worker_count=64, domain_count=4, feeder_count=64)
    study = SimulatedStudy(leader, "study-b.0", 10)

    async def uses_first_worker():
        return "worker-0" in (await study.solve_case(1)).attempts[0].home_batches

    assert await uses_first_worker()
    await cluster.kill_worker("worker-0")
    cluster.start_worker("worker-0")
    await leader.wait_until_settled()
    assert not await uses_first_worker()
    await asyncio.sleep(120)
    assert await uses_first_worker()


@pytest.mark.parametrize(("round_count", "expected_seconds"), [(10, 1.2), (200, MAX_PAUSE_SECONDS)])
@simulate
async def test_only_a_batch_stays_paused_between_a_forecasts_rounds(round_count, expected_seconds):
    scheduler, loop = Scheduler(), asyncio.get_running_loop()
    batch, background, study = (
        scheduler.map_items(priority, lambda _: loop.time(), [None])
        for priority in (Priority.BATCH, Priority.BACKGROUND, Priority.STUDY)
    )
    for _ in range(round_count):
        requested_at = loop.time()
        assert await scheduler.map_items(Priority.FORECAST, lambda _: loop.time(), [None]) == [requested_at]
        await asyncio.sleep(0.1)
    assert await study < await background < [0.01]
    assert await batch == [pytest.approx(expected_seconds, abs=0.01)]


@pytest.mark.parametrize(("timeout_seconds", "expected_seconds"), [(6.0, 1.2), (0.5, 0.5)])
@simulate
async def test_wait_for_forecasts_returns_after_the_last_round_or_at_its_timeout(timeout_seconds, expected_seconds):
    scheduler, loop = Scheduler(), asyncio.get_running_loop()

    async def run_rounds():
        for _ in range(10):
            await scheduler.map_items(Priority.FORECAST, str, [None])
            await asyncio.sleep(0.1)

    rounds = asyncio.create_task(run_rounds())
    await asyncio.sleep(0.05)
    await scheduler.wait_for_forecasts(timeout_at=timeout_seconds)
    assert loop.time() == pytest.approx(expected_seconds, abs=0.01)
    await rounds


@simulate
async def test_batch_is_paused_once_and_not_in_each_round_under_continuous_forecasts():
    scheduler, loop = Scheduler(), asyncio.get_running_loop()

    async def run_forecast_rounds():
        while True:
            await scheduler.map_items(Priority.FORECAST, str, [None])
            await asyncio.sleep(0.1)

    forecasts = asyncio.create_task(run_forecast_rounds())
    for _ in range(20):
        await asyncio.sleep(0.05)
        await scheduler.map_items(Priority.BATCH, str, [None])
    forecasts.cancel()
    assert loop.time() == pytest.approx(MAX_PAUSE_SECONDS + 20 * 0.05, abs=0.1)


@pytest.mark.parametrize("seed", range(4))
@simulate
async def test_study_that_earlier_claims_evict_repeatedly_does_not_restart(seed):
    _, leader, _ = await start_warm_cluster(seed=seed, study_memory_bytes=1)

    async def solve_study(index):
        await asyncio.sleep(0.03 * (12 - index))
        return await SimulatedStudy(leader, f"study-{index}", 10 + index).solve_case(4)

    outcomes = await asyncio.gather(*map(solve_study, range(12)))
    assert [len(outcome.attempts) for outcome in outcomes] == [1] * 12
