"""Splits one machine's share of a round among its workers, and merges their replies. It keeps no state.

If any worker fails, so does the call; the coordinator then asks each of the workers itself.
"""

import asyncio
from collections.abc import Iterator, Sequence
from itertools import accumulate, chain, pairwise

import numpy as np
from msgspec.structs import replace

from tdopf.cluster.config.schema import Address
from tdopf.cluster.protocol.tags import CaseTag, find_discard_reason
from tdopf.cluster.protocol.work import (
    END_ATTEMPT,
    EXECUTE_WORK,
    RELAY_END_ATTEMPT,
    RELAY_WORK,
    WORK_TIMEOUT_SECONDS,
    History,
    RelayRequest,
    WorkReply,
    WorkRequest,
    select_feeders,
)
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.server import Handlers


def split_request(request: WorkRequest, feeder_counts: Sequence[int]) -> Iterator[WorkRequest]:
    """Yield one request for each run of ``feeder_counts`` consecutive feeders."""
    for start, end in pairwise(accumulate(feeder_counts, initial=0)):
        if history := request.history:
            steps = [replace(step, rows=step.rows[start:end]) for step in history.steps]
            overrides = history.overrides.select_feeders(np.arange(start, end))
            history = History(history.settings, history.setups[start:end], overrides, steps)
        yield replace(select_feeders(request, slice(start, end)), history=history)


def merge_replies(replies: Sequence[WorkReply], machine_seconds: float) -> WorkReply:
    """Concatenate ``replies``. The result has the workers' own tag, so they must all have the same one."""
    for reply in replies:
        if reason := find_discard_reason(replies[0].tag, reply.tag):
            raise ValueError(f"cannot merge replies with different tags: {reason}")
    return WorkReply(
        replies[0].tag,
        np.concatenate([reply.rows for reply in replies]),
        tuple(chain.from_iterable(reply.descriptions for reply in replies)),
        tuple(chain.from_iterable(reply.finalized for reply in replies)),
        machine_seconds,
        tuple(chain.from_iterable(reply.reduced for reply in replies)),
    )


def create_handlers(rpc: RpcClient) -> Handlers:
    async def relay_work(relayed: RelayRequest) -> WorkReply:
        loop = asyncio.get_running_loop()
        started, reply_seconds = loop.time(), []
        requests = split_request(relayed.request, relayed.feeder_counts)
        calls = [
            rpc.call(address, EXECUTE_WORK, request, timeout=WORK_TIMEOUT_SECONDS)
            for address, request in zip(relayed.addresses, requests, strict=True)
        ]
        for call in calls:
            call.add_done_callback(lambda _: reply_seconds.append(loop.time() - started))
        replies = await asyncio.gather(*calls)
        return merge_replies(replies, reply_seconds[3 * len(calls) // 4 - 1])

    def end_attempt(request: tuple[CaseTag, list[Address]]) -> None:
        tag, addresses = request
        for address in addresses:
            rpc.call(address, END_ATTEMPT, tag, timeout=WORK_TIMEOUT_SECONDS)

    return {RELAY_WORK: relay_work, RELAY_END_ATTEMPT: end_attempt}


async def run_relay(context: NodeContext) -> None:
    await context.serve(create_handlers(context.rpc))
