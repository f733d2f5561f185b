"""Decides how many members must confirm an answer. docs/design/etcd-safety.md has the argument."""

import asyncio
import time
from collections import Counter
from collections.abc import Collection
from enum import Enum, auto

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.etcd.endpoints import EtcdEndpoints
from tdopf.cluster.etcd.messages import Get, encode_transaction
from tdopf.cluster.transport.tasks import BackgroundTasks

_PROBE_INTERVAL_SECONDS = 0.25
_PROBE_TIMEOUT_SECONDS = 2.0
PROBE_BODY = encode_transaction([], [Get("etcd/absent")], [])
_FAILED_PROBE_LIMIT = 4


class ConfirmationPolicy(Enum):
    ONE_MEMBER = auto()
    REACHABLE_MEMBERS = auto()  # A majority, or all reachable members if they are fewer.
    MAJORITY = auto()


class Confirmations:
    """A member is unreachable once it has answered no transaction in ``_FAILED_PROBE_LIMIT`` rounds of probes."""

    def __init__(self, endpoints: EtcdEndpoints, policy: ConfirmationPolicy) -> None:
        self._endpoints = endpoints
        self.policy = policy
        self._tasks = BackgroundTasks()
        self._probing: asyncio.Future[None] | None = None
        self._probes: dict[Address, asyncio.Future[None]] = {}
        self._failed_probe_counts: Counter[Address] = Counter()
        self._round_start_time = 0.0

    def count_required(self, responders: Collection[Address] = ()) -> int:
        """Return how many members must agree. Each of ``responders`` has answered the request, and so is reachable."""
        if self.policy is ConfirmationPolicy.ONE_MEMBER:
            return 1
        addresses = self._endpoints.get_addresses()
        reachable_count = sum(
            self._failed_probe_counts[address] < _FAILED_PROBE_LIMIT
            or address in responders
            or self._has_answered_in_round(address)
            for address in addresses
        )
        return min(compute_majority(len(addresses)), max(reachable_count, 1))

    def start_probing(self) -> None:
        """Probe all members in the background, until a majority answers in one round."""
        if self.policy is ConfirmationPolicy.REACHABLE_MEMBERS and (self._probing is None or self._probing.done()):
            self._probing = self._tasks.start(self._probe_until_majority())

    async def close(self) -> None:
        await self._tasks.cancel_all()

    def _has_answered_in_round(self, address: Address) -> bool:
        return self._endpoints.transaction_times.get(address, 0.0) >= self._round_start_time

    async def _probe_member(self, address: Address) -> None:
        async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
            await self._endpoints.post_to_member(address, "kv/txn", PROBE_BODY)

    async def _probe_until_majority(self) -> None:
        while True:
            addresses, self._round_start_time = self._endpoints.get_addresses(), time.monotonic()
            for address in addresses:
                # Each concurrent probe needs a connection. When a link returns, their TLS handshakes would stall etcd.
                if address not in self._probes or self._probes[address].done():
                    self._probes[address] = self._tasks.start(self._probe_member(address), log_failure=False)
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            responders = set(filter(self._has_answered_in_round, addresses))
            if len(responders) >= compute_majority(len(addresses)):
                self._failed_probe_counts.clear()
                return
            # Neither a stall of this process nor an election, in which no member answers, is evidence against a member.
            if responders and time.monotonic() - self._round_start_time < 2 * _PROBE_INTERVAL_SECONDS:
                self._failed_probe_counts.update(addresses)
            for address in responders:
                del self._failed_probe_counts[address]
