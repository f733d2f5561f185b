"""How long a case without priority pauses, in virtual time."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from tdopf.cluster.catalog.priority import pause_for_priority_cases
from tdopf.cluster.catalog.records import GridPolicy
from tdopf.model.case_status import CaseKind
from tdopf.service.table_writer import BackgroundTableWriter
from tests.support.simulated_cluster import run_in_virtual_time


def create_case(grid_name, kind):
    return SimpleNamespace(grid=grid_name, kind=kind, received_at=0.0, deadline_seconds=90.0)


async def measure_pause(catalog, case):
    await pause_for_priority_cases(catalog, case)
    return asyncio.get_running_loop().time()


class FakeCatalog:
    """One grid with one case, which is pending for ``pending_seconds``."""

    def __init__(self, is_priority, kind, pending_seconds):
        self.case = create_case("grid", kind)
        grid = SimpleNamespace(policy=GridPolicy(is_priority=is_priority), pending=[self.case])
        self.watched_grids = {"grid": grid}
        self._pending_seconds = pending_seconds

    async def watch_grids(self):
        yield self.watched_grids
        await asyncio.sleep(self._pending_seconds)
        self.watched_grids["grid"].pending = []
        yield self.watched_grids


@pytest.mark.parametrize(
    ("is_priority", "kind", "pending_seconds", "age_seconds", "expected_seconds"),
    [
        (True, CaseKind.FORECAST, 2.0, 0.0, 2.0),
        (True, CaseKind.FORECAST, 60.0, 0.0, 5.0),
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
    pause = measure_pause(FakeCatalog(is_priority, kind, pending_seconds), create_case("other", CaseKind.FORECAST))
    assert run_in_virtual_time(pause) == pytest.approx(expected_seconds)


def test_forecast_whose_grid_gets_priority_during_its_solve_does_not_wait_for_itself(monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 0.0)
    catalog = FakeCatalog(True, CaseKind.FORECAST, 60.0)
    assert run_in_virtual_time(measure_pause(catalog, catalog.case)) == 0


@pytest.mark.parametrize(
    ("table_count", "pending_seconds", "expected_seconds"), [(4, 60.0, 0.2), (20, 2.0, 2.9), (20, 60.0, 4.9)]
)
def test_only_a_backlog_of_tables_waits_for_a_priority_forecast(table_count, pending_seconds, expected_seconds):
    async def write_tables():
        catalog = FakeCatalog(True, CaseKind.FORECAST, pending_seconds)
        writer = BackgroundTableWriter(catalog, SimpleNamespace(put=lambda _: asyncio.sleep(0.1)))
        await asyncio.gather(*(writer.write_table(b"") for _ in range(table_count)))
        return asyncio.get_running_loop().time()

    assert run_in_virtual_time(write_tables()) == pytest.approx(expected_seconds, abs=0.25)
