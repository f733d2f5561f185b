import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tdopf.cluster.catalog.records import GridPolicy
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.service import gateway as gateway_module

pytestmark = pytest.mark.anyio


async def test_gateway_loads_the_priority_grids_before_it_listens():
    gateway = mock.AsyncMock()
    gateway.catalog.store.read_all_grids.return_value = [
        SimpleNamespace(name=name, model=1, policy=GridPolicy(name == "main")) for name in ("other", "main")
    ]
    await gateway_module._load_priority_models(gateway)
    gateway.inputs.load_model.assert_awaited_once_with("main", 1)


@pytest.mark.parametrize("outcome", [EtcdUnavailableError("no quorum"), asyncio.Event().wait], ids=["error", "silence"])
async def test_gateway_starts_without_etcd(monkeypatch, outcome):
    monkeypatch.setattr(gateway_module, "_START_TIMEOUT_SECONDS", 0.01)
    gateway = mock.AsyncMock()
    gateway.catalog.store.read_all_grids.side_effect = outcome
    await gateway_module._load_priority_models(gateway)
    gateway.inputs.load_model.assert_not_awaited()
