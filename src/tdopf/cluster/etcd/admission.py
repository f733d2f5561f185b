"""Bounds on the requests that one process has outstanding at etcd. See journal/decisions/overload.md."""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from enum import Enum, auto

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.messages import EtcdOverloadedError

MAX_QUEUE_LENGTH = 2048
_HEDGES_PER_REQUEST = 0.1
_HEDGES_PER_SECOND = 10.0


class TrafficClass(Enum):
    """Each class has its own queue, connections and hedge budget, so a backlog in one never delays another."""

    LEASE = auto()
    READ_BATCH = auto()
    RANGE_READ = auto()
    PRIORITY = auto()
    ORDINARY = auto()


CONCURRENCY = {
    TrafficClass.LEASE: 4,
    TrafficClass.READ_BATCH: 4,
    TrafficClass.RANGE_READ: 4,
    TrafficClass.PRIORITY: 8,
    TrafficClass.ORDINARY: 8,
}


class RequestQueue:
    """Admits ``concurrency`` requests at a time, and limits the attempts that they may add."""

    def __init__(self, concurrency: int) -> None:
        self._slots = asyncio.Semaphore(concurrency)
        self._request_count = 0
        # Enough for every admitted request to leave two members that stopped together.
        self._max_hedge_tokens = self._hedge_tokens = 2.0 * concurrency
        self._refilled_at = time.monotonic()
        self._max_attempts_per_member = 2 * concurrency
        self.attempt_counts: Counter[Address] = Counter()  # Unanswered attempts, abandoned ones included.

    @asynccontextmanager
    async def admit_request(self) -> AsyncIterator[None]:
        if self._request_count >= MAX_QUEUE_LENGTH:
            raise EtcdOverloadedError(f"{MAX_QUEUE_LENGTH} requests are already waiting for etcd")
        self._request_count += 1
        try:
            async with self._slots:
                self._hedge_tokens += _HEDGES_PER_REQUEST
                yield
        finally:
            self._request_count -= 1

    def has_capacity(self, address: Address) -> bool:
        return self.attempt_counts[address] < self._max_attempts_per_member

    def take_hedge_token(self, now: float) -> bool:
        """Return whether a request may start an attempt while another of its attempts is unanswered."""
        refill = (now - self._refilled_at) * _HEDGES_PER_SECOND
        self._hedge_tokens, self._refilled_at = min(self._hedge_tokens + refill, self._max_hedge_tokens), now
        if self._hedge_tokens < 1:
            return False
        self._hedge_tokens -= 1
        return True
