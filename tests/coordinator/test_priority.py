"""How long a case without priority pauses, in virtual time."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from tdopf.cluster.catalog.records import CaseKind, GridPolicy
from tdopf.cluster.coordinator.priority import pause_for_priority_cases
from tests.support.simulated_cluster import run_in_virtual_time


class FakeCatalog:
    """One grid with one case, which is pending for ``pending_seconds``."""

    def __init__(self, is_priority, kind, pending_seconds):
        grid = SimpleNamespace(policy=GridPolicy(is_priority=is_priority), pending=[SimpleNamespace(kind=kind)])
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
    async def measure_pause():
        case = SimpleNamespace(received_at=0.0, deadline_seconds=90.0)
        await pause_for_priority_cases(FakeCatalog(is_priority, kind, pending_seconds), case)
        return asyncio.get_running_loop().time()

    monkeypatch.setattr(time, "time", lambda: age_seconds)
    assert run_in_virtual_time(measure_pause()) == pytest.approx(expected_seconds)
