"""Validates a priority forecast on its grid's leader, or in the gateway if the leader does not answer in time."""

import asyncio
from functools import partial

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.protocol.validation import VALIDATE_FORECAST, ContributedChecks, ValidationRequest
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BULK_CHANNEL
from tdopf.cluster.transport.background_gate import EXPECT_FORECAST
from tdopf.cluster.transport.method import RpcError, UnavailableError
from tdopf.cluster.transport.tasks import cancel_tasks, run_hedged, wait_for_event
from tdopf.model.errors import InputError
from tdopf.service.inputs import InputCache

# About three times what a leader needs.
_BASE_HEDGE_SECONDS, _HEDGE_SECONDS_PER_NODE, _HEDGE_SECONDS_PER_BYTE = 0.05, 5e-8, 2e-8
_TRANSFER_SECONDS_PER_BYTE = 8e-9  # At 1 Gbit/s.
_TIMEOUT_SECONDS = 120.0


async def ingest_priority_table(
    context: NodeContext,
    inputs: InputCache,
    grid: GridRecord,
    table: bytes,
    source: str,
    contributed: ContributedChecks | None = None,
) -> tuple[BlobRef, tuple[str, ...]]:
    """Return the stored ``table`` and its warnings, or raise ``InputError``, which can leave an unreferenced blob.

    The table is stored while the leader parses it, but not while it is sent there: the copies would share the network.
    """
    is_sent = asyncio.Event()
    attempts = [
        partial(_request_validation, context, grid, table, source, contributed, is_sent),
        partial(inputs.validate_table, grid, table, source, contributed),
    ]
    delay = _BASE_HEDGE_SECONDS + _HEDGE_SECONDS_PER_NODE * grid.model.node_count + _HEDGE_SECONDS_PER_BYTE * len(table)

    async def store_table() -> BlobRef:
        await wait_for_event(is_sent, _TRANSFER_SECONDS_PER_BYTE * len(table))
        return await context.blobs.put(table)

    storing = asyncio.create_task(store_table())
    try:
        warnings = await run_hedged(attempts, delay, (RpcError, EtcdError))
        return await storing, warnings
    finally:
        await cancel_tasks([storing])


async def _request_validation(
    context: NodeContext,
    grid: GridRecord,
    table: bytes,
    source: str,
    contributed: ContributedChecks | None,
    is_sent: asyncio.Event,
) -> tuple[str, ...]:
    leader_key = await context.etcd.get(keys.LEADERS + grid.name)
    addresses = {node.name.encode(): node.address for node in context.config.get_nodes(Role.COORDINATOR)}
    if leader_key is None or (address := addresses.get(leader_key.value)) is None:
        raise UnavailableError(f"grid {grid.name!r} has no leader")
    request = VALIDATE_FORECAST.encode_bulk_request(
        ValidationRequest(grid.name, grid.model, source, contributed, memoryview(b"")), memoryview(table)
    )
    validation = context.rpc.call(address, VALIDATE_FORECAST, request, timeout=_TIMEOUT_SECONDS, channel=BULK_CHANNEL)
    # This call follows the table on its connection, so its reply shows that the table has arrived.
    receipt = context.rpc.call(address, EXPECT_FORECAST, None, timeout=_TIMEOUT_SECONDS, channel=BULK_CHANNEL)
    receipt.add_done_callback(lambda _: is_sent.set())
    reply = await validation
    if reply.problems:
        raise InputError(*reply.problems)
    return reply.warnings
