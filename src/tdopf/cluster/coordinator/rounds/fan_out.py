"""Sends a round's requests to workers, directly or through each failure domain's relay."""

import asyncio
from collections import defaultdict
from functools import partial

from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.protocol.work import (
    EXECUTE_WORK,
    RELAY_WORK,
    WORK_TIMEOUT_SECONDS,
    RelayedReply,
    WorkReply,
    WorkRequest,
)
from tdopf.cluster.transport.method import RemoteError
from tdopf.formats.codec import decode_value, encode_value


def send_requests(
    membership: Membership, requests: list[tuple[str, WorkRequest]], use_relays: bool
) -> list[asyncio.Future[WorkReply]]:
    """Return one future per (worker, request). Hedged requests bypass the relay, which may have caused the delay."""
    calls = []
    batches: dict[str, list[tuple[str, WorkRequest, asyncio.Future[WorkReply]]]] = defaultdict(list)
    for worker, request in requests:
        is_relayed = use_relays and not request.is_hedge
        if is_relayed and worker in membership.reachable_workers and (relay := membership.get_relay(worker)):
            calls.append(asyncio.get_running_loop().create_future())
            batches[relay].append((worker, request, calls[-1]))
        else:
            calls.append(membership.call_node(worker, EXECUTE_WORK, request, WORK_TIMEOUT_SECONDS))
    for relay, batch in batches.items():
        encoded = [(membership.get_address(worker), encode_value(request)) for worker, request, _ in batch]
        relay_call = membership.call_node(relay, RELAY_WORK, encoded, WORK_TIMEOUT_SECONDS)
        relay_call.add_done_callback(partial(_split_replies, [call for _, _, call in batch]))
    return calls


def _split_replies(calls: list[asyncio.Future[WorkReply]], relay_call: asyncio.Future[list[RelayedReply]]) -> None:
    for index, call in enumerate(calls):
        if call.done():
            continue
        if relay_error := relay_call.exception():
            call.set_exception(relay_error)
        elif worker_error := relay_call.result()[index].error:
            call.set_exception(RemoteError(*worker_error))
        else:
            call.set_result(decode_value(memoryview(relay_call.result()[index].reply), WorkReply))
