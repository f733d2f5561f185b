"""When a leader screens a result, and what it stores after an error, with an in-memory catalog."""

import asyncio
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.records import CaseRecord, GridPolicy, GridRecord, Publication
from tdopf.cluster.catalog.transitions import attach_contingencies
from tdopf.cluster.coordinator.screening.runner import ScreeningRunner
from tdopf.cluster.protocol.screening import ScreeningError, ScreeningRequest
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.worker import screening
from tdopf.cluster.worker.scheduler import Scheduler
from tdopf.formats.codec import decode_value
from tdopf.formats.result.contingencies import ContingencyReport
from tdopf.model.case_status import CaseKind, CaseStatus
from testbed.cluster import wait_until_async
from tests.support.simulated_cluster import run_in_virtual_time
from tests.support.watched_catalog import WatchedCatalog

CASE = CaseRecord("a", "1", CaseKind.FORECAST, datetime.now(UTC), None, None, 0, 0, 90, CaseStatus.PUBLISHED)
GRID = GridRecord("a", None, GridPolicy(screens_contingencies=True), latest=Publication(CASE, 1, None))


class FakeCatalog:
    """Also the blob store, whose references are the bytes themselves, and the loader, which always fails."""

    def __init__(self, **grids):
        self.watched_grids, self.store, self.load_count = grids, self, 0

    def get_change_count(self, grid):
        return 0

    async def wait_for_change(self, grid, since, timeout_seconds):
        await asyncio.sleep(0.001)

    async def update_grid(self, grid, transition, leadership):
        self.watched_grids[grid.name] = transition(self.watched_grids[grid.name]).grid

    async def put(self, data):
        return data

    async def load_model(self, version):
        self.load_count += 1
        raise ValueError("bad model")


def test_screening_waits_for_priority_forecasts_and_records_an_error_once():
    async def run_scenario():
        catalog, other_grids = FakeCatalog(a=GRID), WatchedCatalog()
        other_grids.add_pending_case()
        services = SimpleNamespace(
            catalog=catalog, blobs=catalog, priority=other_grids.priority, screening_slots=asyncio.Semaphore()
        )
        task = asyncio.create_task(ScreeningRunner(services, GRID.id, Leadership("a", 1, 1), catalog).screen_results())
        await asyncio.sleep(0.1)
        assert catalog.load_count == 0
        other_grids.end_pending_case()
        report = await wait_until_async(lambda: catalog.watched_grids["a"].latest.case.contingencies)
        await asyncio.sleep(0.1)
        assert decode_value(report, ContingencyReport) == ContingencyReport(reason="ValueError: bad model")
        assert catalog.load_count == 1 and not task.done()

    asyncio.run(run_scenario())


def test_report_is_attached_once_and_only_to_the_latest_case():
    change = attach_contingencies(GRID, "1", "report")
    assert change.cases == (change.grid.latest.case,) == (replace(CASE, contingencies="report"),)
    assert attach_contingencies(change.grid, "1", "other").grid == change.grid
    assert attach_contingencies(GRID, "0", "report").grid == GRID


def test_lack_of_memory_is_not_stored_as_a_failed_screening():
    async def run_scenario():
        catalog = FakeCatalog(a=GRID)
        catalog.load_model = mock.AsyncMock(side_effect=MemoryError)
        services = SimpleNamespace(
            catalog=catalog, blobs=catalog, priority=WatchedCatalog().priority, screening_slots=asyncio.Semaphore()
        )
        task = asyncio.create_task(ScreeningRunner(services, GRID.id, Leadership("a", 1, 1), catalog).screen_results())
        await asyncio.sleep(10)
        assert catalog.load_model.await_count > 1 and catalog.watched_grids["a"] == GRID and not task.done()

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize(("error", "expected_type"), [(MemoryError, MemoryError), (ValueError, ScreeningError)])
@pytest.mark.parametrize("fails_at_creation", [False, True])
def test_worker_does_not_blame_an_outage_for_its_lack_of_memory(monkeypatch, error, expected_type, fails_at_creation):
    screener = mock.Mock(iterate_screening=mock.Mock(side_effect=error))
    create_screener = mock.Mock(side_effect=error if fails_at_creation else None, return_value=screener)
    monkeypatch.setattr(screening, "PointScreener", create_screener)
    monkeypatch.setattr(screening, "decode_point", mock.Mock())

    async def screen_outage():
        handler = screening.ScreeningHandler(Scheduler(), BackgroundGate())
        await handler.screen_outages(ScreeningRequest((), [], mock.Mock(), False, None))

    with pytest.raises(expected_type):
        asyncio.run(screen_outage())
