"""What a coordinator that does not lead has loaded when it takes over."""

import asyncio
import gc
from types import SimpleNamespace
from unittest import mock

import pytest

from tdopf.cluster.catalog.priority import PriorityControl
from tdopf.cluster.catalog.records import GridPolicy
from tdopf.cluster.coordinator import readiness
from tdopf.cluster.coordinator.readiness import suspend_cycle_collection
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.model.case_status import CaseKind
from tests.support.simulated_cluster import simulate

pytestmark = pytest.mark.anyio


def create_grid(node_count, is_priority=True, latest=None, pending=()):
    model = SimpleNamespace(node_count=node_count)
    return SimpleNamespace(model=model, policy=GridPolicy(is_priority), latest=latest, pending=pending)


async def test_inputs_of_large_priority_grids_are_kept_current(monkeypatch):
    monkeypatch.setattr(readiness, "CaseInputs", lambda *_: mock.AsyncMock())
    cases = [SimpleNamespace(kind=kind, model="model", forecast=kind.value, table_version=1) for kind in CaseKind]
    first = {"large": create_grid(10**6), "small": create_grid(1000), "other": create_grid(10**6, is_priority=False)}
    second = first | {"large": create_grid(10**6, latest="publication", pending=cases)}

    async def watch_grids():
        for grids in (first, second, dict(second)):
            yield grids
            await asyncio.sleep(0.01)

    catalog = SimpleNamespace(watch_grids=watch_grids)
    preloader = readiness.InputPreloader(
        SimpleNamespace(catalog=catalog, blobs=None, parsers=None, background=BackgroundTasks())
    )
    await preloader.preload_inputs()

    inputs = preloader.get_inputs("large")
    inputs.load_model.assert_awaited_with(second["large"].model)
    assert inputs.load_warm_state.await_args_list == [mock.call(None), mock.call("publication")]
    inputs.load_forecast.assert_not_called()
    assert not any(preloader.get_inputs(name).mock_calls for name in ("small", "other"))


@simulate
async def test_cycle_collector_is_suspended_during_a_forecast_and_resumes_after_an_abandoned_upload():
    priority = PriorityControl(SimpleNamespace(grid_listeners=[]))
    suspension = asyncio.create_task(suspend_cycle_collection(priority))
    priority.expect_forecast()
    await asyncio.sleep(0.1)
    assert not gc.isenabled()
    await asyncio.sleep(5)
    assert gc.isenabled()
    suspension.cancel()
