"""Validates a priority forecast on its grid's leader, or in the gateway if the leader does not answer in time."""

from functools import partial

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.protocol.validation import VALIDATE_FORECAST, ValidationRequest
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.messages import BULK_CHANNEL
from tdopf.cluster.transport.method import RpcError, UnavailableError
from tdopf.cluster.transport.tasks import run_hedged
from tdopf.model.errors import InputError
from tdopf.service.inputs import InputCache

# About three times what a leader needs.
_BASE_HEDGE_SECONDS, _HEDGE_SECONDS_PER_NODE, _HEDGE_SECONDS_PER_BYTE = 0.05, 5e-8, 2e-8
_TIMEOUT_SECONDS = 120.0


async def validate_on_leader(
    context: NodeContext, inputs: InputCache, grid: GridRecord, table: bytes, source: str
) -> tuple[str, ...]:
    """Return the warnings about ``table``, or raise ``InputError``."""
    attempts = [
        partial(_request_validation, context, grid, table, source),
        partial(inputs.validate_table, grid, table, source),
    ]
    delay = _BASE_HEDGE_SECONDS + _HEDGE_SECONDS_PER_NODE * grid.model.node_count + _HEDGE_SECONDS_PER_BYTE * len(table)
    return await run_hedged(attempts, delay, (RpcError, EtcdError))


async def _request_validation(context: NodeContext, grid: GridRecord, table: bytes, source: str) -> tuple[str, ...]:
    leader_key = await context.etcd.get(keys.LEADERS + grid.name)
    addresses = {node.name.encode(): node.address for node in context.config.get_nodes(Role.COORDINATOR)}
    if leader_key is None or (address := addresses.get(leader_key.value)) is None:
        raise UnavailableError(f"grid {grid.name!r} has no leader")
    request = VALIDATE_FORECAST.encode_bulk_request(
        ValidationRequest(grid.name, grid.model, source, memoryview(b"")), memoryview(table)
    )
    reply = await context.rpc.call(address, VALIDATE_FORECAST, request, timeout=_TIMEOUT_SECONDS, channel=BULK_CHANNEL)
    if reply.problems:
        raise InputError(*reply.problems)
    return reply.warnings
