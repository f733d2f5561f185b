"""The class of each case, and how long a case without priority pauses, in virtual time."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS, PartitionedResource, WorkClass, get_work_class
from tdopf.cluster.catalog.records import GridPolicy
from tdopf.model.case_status import CaseKind
from tdopf.service.table_writer import BackgroundTableWriter
from tests.support.simulated_cluster import run_in_virtual_time
from tests.support.watched_catalog import WatchedCatalog, create_case


def create_priority(is_priority, kind, pending_seconds):
    catalog = WatchedCatalog()
    catalog.add_pending_case(is_priority, kind)
    asyncio.get_running_loop().call_later(pending_seconds, catalog.end_pending_case)
    return catalog.priority


@pytest.mark.parametrize(
    ("is_priority", "kind", "case_id", "expected"),
    [
        (True, CaseKind.FORECAST, "20260101T000000Z", (WorkClass.PRIORITY, "reserved")),
        (False, CaseKind.FORECAST, "20260101T000000Z", (WorkClass.ORDINARY, "shared")),
        (True, CaseKind.REPLAY, "study-1", (WorkClass.STUDY, "shared")),
        (True, CaseKind.STUDY, "study-loads.0001", (WorkClass.BATCH, "shared")),
    ],
)
def test_tasks_of_a_case_inherit_its_class_and_its_partition(is_priority, kind, case_id, expected):
    async def read_class():
        return get_work_class(), PartitionedResource("reserved", "shared").get_partition()

    async def run_case():
        grid = SimpleNamespace(policy=GridPolicy(is_priority))
        async with WatchedCatalog().priority.admit_case(grid, SimpleNamespace(grid="grid", case_id=case_id, kind=kind)):
            task = asyncio.create_task(read_class())
        return await task, await read_class()

    assert run_in_virtual_time(run_case()) == (expected, (WorkClass.ORDINARY, "shared"))


async def measure_pause(case, *pending_case):
    await create_priority(*pending_case).pause_case(case)
    return asyncio.get_running_loop().time()


@pytest.mark.parametrize(
    ("is_priority", "kind", "pending_seconds", "age_seconds", "expected_seconds"),
    [
        (True, CaseKind.FORECAST, 2.0, 0.0, 2.0),
        (True, CaseKind.FORECAST, 60.0, 0.0, 6.0),
        (True, CaseKind.FORECAST, 60.0, 44.0, 1.0),
        (True, CaseKind.FORECAST, 60.0, 46.0, 0.0),
        (True, CaseKind.STUDY, 60.0, 0.0, 0.0),
        (False, CaseKind.FORECAST, 60.0, 0.0, 0.0),
    ],
    ids=["published", "long solve", "near half of the deadline", "past it", "study", "grid without priority"],
)
def test_pause_lasts_while_a_priority_forecast_is_pending_within_its_limits(
    monkeypatch, is_priority, kind, pending_seconds, age_seconds, expected_seconds
):
    monkeypatch.setattr(time, "time", lambda: age_seconds)
    pause = measure_pause(create_case("other", CaseKind.FORECAST), is_priority, kind, pending_seconds)
    assert run_in_virtual_time(pause) == pytest.approx(expected_seconds)


def test_forecast_whose_grid_gets_priority_during_its_solve_does_not_wait_for_itself(monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 0.0)
    pause = measure_pause(create_case("grid", CaseKind.FORECAST), True, CaseKind.FORECAST, 60.0)
    assert run_in_virtual_time(pause) == 0


@pytest.mark.parametrize(
    ("table_count", "pending_seconds", "expected_seconds"), [(4, 60.0, 0.2), (20, 2.0, 2.9), (20, 60.0, 6.9)]
)
def test_only_a_backlog_of_tables_waits_for_a_priority_forecast(table_count, pending_seconds, expected_seconds):
    async def write_tables():
        priority = create_priority(True, CaseKind.FORECAST, pending_seconds)
        writer = BackgroundTableWriter(priority, SimpleNamespace(put=lambda _: asyncio.sleep(0.1)))
        await asyncio.gather(*(writer.write_table(b"") for _ in range(table_count)))
        return asyncio.get_running_loop().time()

    assert run_in_virtual_time(write_tables()) == pytest.approx(expected_seconds, abs=0.25)


@pytest.mark.parametrize("forecast_seconds", [1.0, 1000.0], ids=["consecutive forecasts", "overlapping forecasts"])
def test_case_gets_a_third_of_the_time_under_continuous_priority_forecasts(monkeypatch, forecast_seconds):
    monkeypatch.setattr(time, "time", lambda: 0.0)

    async def submit_forecasts(catalog):
        while True:
            catalog.add_pending_case()
            await asyncio.sleep(forecast_seconds)
            catalog.end_pending_case()
            await asyncio.sleep(0.01)

    async def solve_case():
        catalog = WatchedCatalog()
        forecasts = asyncio.create_task(submit_forecasts(catalog))
        for _ in range(40):
            await asyncio.sleep(0.05)
            await catalog.priority.pause_case(create_case("other", CaseKind.FORECAST))
        forecasts.cancel()
        return asyncio.get_running_loop().time()

    assert run_in_virtual_time(solve_case()) == pytest.approx(MAX_PAUSE_SECONDS + 3 * 40 * 0.05, abs=0.5)
