"""Reads that no minority of damaged etcd databases can falsify.

Raft orders a linearizable read, but one member answers it from its own database, whose values have no checksum.
"""

import asyncio
import ssl
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT, EtcdClient
from tdopf.cluster.etcd.confirmations import ConfirmationPolicy
from tdopf.cluster.etcd.endpoints import EtcdEndpoints
from tdopf.cluster.etcd.messages import (
    Compare,
    EtcdUnavailableError,
    Get,
    KeyValue,
    Operation,
    TransactionResult,
    decode_items,
    encode_transaction,
)
from tdopf.cluster.transport.tasks import BackgroundTasks

_Reads = list[list[KeyValue]]


class MajorityEtcdClient(EtcdClient):
    """Each read-only transaction returns the keys and values that a majority of the members has at one revision."""

    def __init__(self, get_addresses: Callable[[], Sequence[Address]], tls_context: ssl.SSLContext) -> None:
        super().__init__(get_addresses, tls_context, policy=ConfirmationPolicy.MAJORITY)
        self._reader = MajorityReader(self.endpoints)
        self.divergent_members = self._reader.divergent_members

    async def transact(
        self,
        comparisons: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation] = (),
        **options: Any,
    ) -> TransactionResult:
        result = await super().transact(comparisons, success, failure, **options)
        branch = success if result.succeeded else failure
        gets = [replace(get, revision=get.revision or result.revision) for get in branch if isinstance(get, Get)]
        return replace(result, reads=await self._reader.read_keys(gets)) if 0 < len(gets) == len(branch) else result

    async def close(self) -> None:
        await self._reader.close()
        await super().close()


class MajorityReader:
    def __init__(self, endpoints: EtcdEndpoints) -> None:
        self._endpoints = endpoints
        self._member_reads = BackgroundTasks()
        self.divergent_members: set[Address] = set()  # Each has answered a read differently from a majority.

    async def close(self) -> None:
        await self._member_reads.cancel_all()

    async def read_keys(self, gets: list[Get]) -> _Reads:
        """Return what a majority of the members answers to ``gets``, each of which must name a revision."""
        addresses = self._endpoints.get_addresses()
        calls = [self._member_reads.start(self._read_member(each, gets), log_failure=False) for each in addresses]
        majority, pending = compute_majority(len(calls)), set(calls)
        answers: list[_Reads] = []
        while pending:
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            answers += [call.result() for call in finished if not call.exception()]
            for answer in answers:
                if answers.count(answer) >= majority:
                    for address, call in zip(addresses, calls, strict=True):
                        call.add_done_callback(partial(self._record_divergence, address, answer))
                    return answer
        errors = "".join(f"; {call.exception()!r}" for call in calls if call.exception())
        raise EtcdUnavailableError(
            f"fewer than {majority} of {len(calls)} etcd members returned the same values for {gets[0].key!r}{errors}"
        )

    async def _read_member(self, address: Address, gets: list[Get]) -> _Reads:
        async with asyncio.timeout(DEFAULT_TIMEOUT):
            response = await self._endpoints.post_to_member(address, "kv/txn", encode_transaction([], gets, []))
        return [decode_items(result["response_range"]) for result in response["responses"]]

    def _record_divergence(self, address: Address, agreed: _Reads, call: asyncio.Future[_Reads]) -> None:
        if not call.cancelled() and not call.exception() and call.result() != agreed:
            self.divergent_members.add(address)
