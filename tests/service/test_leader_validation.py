import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tdopf.cluster.catalog.records import GridPolicy, GridRecord, ModelVersion
from tdopf.cluster.protocol.validation import VALIDATE_FORECAST, ValidationReply
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.transport.method import RemoteError
from tdopf.model.errors import InputError
from tdopf.service.leader_validation import ingest_priority_table

pytestmark = pytest.mark.anyio

GRID = GridRecord("grid", ModelVersion(1, "digest", compute_blob_ref(b""), 1, 1, 1, 0.0), GridPolicy())


async def validate_table(side_effect, leader_name=b"leader"):
    context = mock.Mock()
    context.etcd.get = mock.AsyncMock(return_value=leader_name and SimpleNamespace(value=leader_name))
    context.config.get_nodes.return_value = [SimpleNamespace(name="leader", address="address")]
    context.blobs.put, validate = mock.AsyncMock(side_effect=compute_blob_ref), mock.AsyncMock(side_effect=side_effect)
    context.rpc.call = lambda _, method, *__, **___: asyncio.ensure_future(
        validate() if method is VALIDATE_FORECAST else asyncio.Future()
    )
    inputs = SimpleNamespace(validate_table=mock.AsyncMock(return_value=("gateway",)))
    ref, warnings = await ingest_priority_table(context, inputs, GRID, b"table", "forecast")
    assert ref == compute_blob_ref(b"table")
    return warnings


async def wait_forever(*_, **__):
    await asyncio.Event().wait()


async def test_leader_decides_on_the_table():
    assert await validate_table([ValidationReply(("leader",))]) == ("leader",)
    with pytest.raises(InputError, match="unknown feeder"):
        await validate_table([ValidationReply(problems=("unknown feeder",))])


async def test_gateway_decides_if_the_leader_is_absent_silent_or_refuses():
    assert await validate_table([], leader_name=None) == ("gateway",)
    assert await validate_table(wait_forever) == ("gateway",)
    assert await validate_table(RemoteError("RefusedError", "busy")) == ("gateway",)
