"""Confirms a write's expected revisions with a majority, before the write is sent.

Each member evaluates a transaction on its own database, and no checksum covers a revision. A comparison with a damaged
one would succeed only on the member that it was read from, and that member would acknowledge the write.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.endpoints import EtcdEndpoints
from tdopf.cluster.etcd.messages import Compare, EtcdError, Get, encode_transaction
from tdopf.cluster.transport.tasks import cancel_tasks

_ABSENT_KEY = "etcd/absent"
_FALSE_CONDITION = Compare.create_revision(_ABSENT_KEY, 0, "GREATER")
_TIMEOUT_SECONDS = 1.0


async def confirm_conditions(
    endpoints: EtcdEndpoints, comparisons: Sequence[Compare], timeout: float, traffic_class: TrafficClass
) -> Sequence[Compare]:
    """Return ``comparisons``, with one that fails on every member if their revisions are refuted.

    One member refutes them unless a majority confirms them. A key never returns to an earlier revision, so on intact
    members the transaction would have failed anyway.
    """
    revisions = [each for each in comparisons if each.target != "VALUE" and each.relation == "EQUAL" and each.operand]
    if not any(each.target == "MOD" for each in revisions):
        return comparisons
    body, addresses = encode_transaction(revisions, [Get(_ABSENT_KEY)], [Get(_ABSENT_KEY)]), endpoints.get_addresses()
    majority, votes = compute_majority(len(addresses)), dict[bool, list[Address]]({True: [], False: []})

    async def request_vote(address: Address) -> None:
        with suppress(EtcdError):
            response = await endpoints.post_to_member(address, "kv/txn", body, queue)
            votes[response.get("succeeded", False)].append(address)

    async with endpoints.admit_request("kv/txn", timeout, traffic_class) as queue:
        tasks = [asyncio.create_task(request_vote(address)) for address in addresses]
        try:
            with suppress(TimeoutError):
                for task in asyncio.as_completed(tasks, timeout=min(timeout / 2, _TIMEOUT_SECONDS)):
                    await task
                    if max(map(len, votes.values())) >= majority:
                        break
        finally:
            await cancel_tasks(tasks)
    if len(votes[True]) >= majority or not votes[False]:
        if addresses[0] in votes[False]:
            endpoints.prefer_member(votes[True][0])
        return comparisons
    if addresses[0] not in votes[False]:
        endpoints.prefer_member(votes[False][0])  # The caller reads again, and must not get the same revision.
    return [*comparisons, _FALSE_CONDITION]
