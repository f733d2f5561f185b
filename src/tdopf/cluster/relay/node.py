"""Forwards one machine's share of a round to its workers, and returns their replies in one message."""

import asyncio

from msgspec import Raw

from tdopf.cluster.config.schema import Address
from tdopf.cluster.protocol.work import EXECUTE_WORK, RELAY_WORK, WORK_TIMEOUT_SECONDS, RelayedReply
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.transport.method import EncodedRequest, Method, RemoteError, UnavailableError
from tdopf.formats.codec import encode_value

_EXECUTE_ENCODED_WORK = Method(EXECUTE_WORK.name, Raw, Raw)
_NO_REPLY = Raw(encode_value(None))


async def run_relay(context: NodeContext) -> None:
    async def relay_work(requests: list[tuple[Address, bytes]]) -> list[RelayedReply]:
        calls = [
            context.rpc.call(address, _EXECUTE_ENCODED_WORK, EncodedRequest(body), timeout=WORK_TIMEOUT_SECONDS)
            for address, body in requests
        ]
        return [await _collect_reply(call) for call in calls]

    await context.serve({RELAY_WORK: relay_work})


async def _collect_reply(call: asyncio.Future[Raw]) -> RelayedReply:
    try:
        return RelayedReply(await call)
    except RemoteError as error:
        return RelayedReply(_NO_REPLY, (error.error_type, error.message))
    except UnavailableError as error:
        return RelayedReply(_NO_REPLY, (type(error).__name__, str(error)))
