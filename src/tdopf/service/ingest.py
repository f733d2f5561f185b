"""Stores and validates a submitted table.

The grid's leader must parse a forecast anyway, so its parse is the validation, and the gateway's event loop stays free
for readers. The gateway parses a study, and any forecast that the leader does not confirm. See journal/gateway.md.
"""

import asyncio

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.protocol.forecasts import LOAD_FORECAST, LoadForecastRequest
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.forecast import validate_forecast
from tdopf.model.errors import InputError
from tdopf.service.state import Gateway

_LEADER_TIMEOUT_SECONDS = 0.5  # With the majority write; about three times what a full-scale Parquet table takes.


async def store_valid_table(
    gateway: Gateway, grid: GridRecord, table: bytes, file_name: str, *, asks_leader: bool
) -> BlobRef:
    """Return once ``table`` is valid and on a majority. An invalid table leaves only an unreferenced blob."""
    storing = asyncio.create_task(gateway.context.blobs.put(table))
    try:
        if not (asks_leader and await _is_confirmed_by_leader(gateway, grid, storing)):
            model = await gateway.inputs.load_model(grid.name, grid.model)
            await asyncio.to_thread(validate_forecast, table, model.index, file_name)
        return await storing
    finally:
        await cancel_tasks([storing])


async def _is_confirmed_by_leader(gateway: Gateway, grid: GridRecord, storing: asyncio.Task[BlobRef]) -> bool:
    context = gateway.context
    try:
        async with asyncio.timeout(_LEADER_TIMEOUT_SECONDS):
            leader = await context.etcd.get(keys.LEADERS + grid.name)
            if leader is None:
                return False
            address = context.config.get_node(leader.value.decode()).address
            request = LoadForecastRequest(grid.name, grid.model, await asyncio.shield(storing))
            await context.rpc.call(address, LOAD_FORECAST, request, timeout=_LEADER_TIMEOUT_SECONDS)
    except (TimeoutError, EtcdError, RpcError, StorageError, InputError):  # InputError: an unknown leader name.
        return False
    return True
