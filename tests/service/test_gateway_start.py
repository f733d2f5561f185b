import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tdopf.cluster.catalog.records import GridPolicy
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.service import gateway as gateway_module

pytestmark = pytest.mark.anyio


def create_grid(name, node_count, is_priority):
    model, latest = (
        SimpleNamespace(node_count=node_count),
        SimpleNamespace(case=SimpleNamespace(forecast=f"{name} table")),
    )
    return SimpleNamespace(name=name, model=model, latest=latest, policy=GridPolicy(is_priority))


async def test_gateway_parses_the_largest_priority_grids_last_forecast_before_it_listens():
    gateway, main = mock.AsyncMock(), create_grid("main", 100, True)
    gateway.catalog.store.read_all_grids.return_value = [create_grid("a", 999, False), create_grid("b", 1, True), main]
    gateway.context.blobs.get.side_effect = str.encode
    await gateway_module._prepare_for_forecasts(gateway)
    gateway.inputs.load_model.assert_awaited_once_with("main", main.model)
    gateway.inputs.validate_table.assert_awaited_once_with(main, b"main table", "forecast")


@pytest.mark.parametrize("outcome", [EtcdUnavailableError("no quorum"), asyncio.Event().wait], ids=["error", "silence"])
async def test_gateway_starts_without_etcd(monkeypatch, outcome):
    monkeypatch.setattr(gateway_module, "_START_TIMEOUT_SECONDS", 0.01)
    gateway = mock.AsyncMock()
    gateway.catalog.store.read_all_grids.side_effect = outcome
    await gateway_module._prepare_for_forecasts(gateway)
    gateway.inputs.load_model.assert_not_awaited()
