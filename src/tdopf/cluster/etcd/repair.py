"""Compares a running etcd member with its peers, to find that it is behind, disconnected or corrupt."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from tdopf.cluster.config.schema import NodeConfig
from tdopf.cluster.etcd.member_client import MemberClient, MemberStatus
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.repair_plan import (
    LagSample,
    Repair,
    StoreHash,
    has_caught_up,
    is_store_corrupt,
    plan_lag_repair,
    should_have_leader,
)

logger = logging.getLogger(__name__)

_LAG_INTERVAL_SECONDS = 5.0
# A member reports no index until it has caught up for the first time, which may take the transfer of a snapshot.
_START_ALLOWANCE_SECONDS = 10.0
_MAX_MISSED_ELECTIONS = 6


class RepairMonitor:
    def __init__(self, config: NodeConfig, get_peers: Callable[[], list[NodeConfig]], client: MemberClient) -> None:
        self._config = config
        self._get_peers = get_peers
        self._client = client
        self._repair_count = 0
        self._applied_index, self._has_leader = 0, True  # As the member has last reported them.

    def record_status(self, status: MemberStatus) -> None:
        self._applied_index, self._has_leader = status.applied_index, status.has_leader

    async def wait_for_lag(self, has_served: Callable[[], bool]) -> Repair:
        """Return once the member stays behind a leader that this host reaches.

        The interval doubles with each repair, so a catch-up of any duration finally succeeds.
        """
        earlier = await self._sample_lag()
        while True:
            await asyncio.sleep(_LAG_INTERVAL_SECONDS * 2**self._repair_count)
            if not has_served():
                await asyncio.sleep(_START_ALLOWANCE_SECONDS)
            if not (later := await self._sample_lag()):
                continue
            if earlier:
                if repair := plan_lag_repair(earlier, later, self._repair_count):
                    details = {"node": self._config.name, "repair": repair, **later._asdict()}
                    logger.warning("etcd member stays behind the leader", extra=details)
                    self._repair_count += 1
                    return repair
                if has_caught_up(earlier, later):
                    self._repair_count = 0
            earlier = later

    async def wait_for_stalled_election(self, election_timeout_seconds: float) -> Repair:
        """Return once the member has had no leader for several elections, although this host reaches a majority.

        After a partition, etcd keeps its connections, on which TCP's backoff can delay the next packet for minutes.
        """
        missed_count = 0
        while missed_count < _MAX_MISSED_ELECTIONS:
            await asyncio.sleep(election_timeout_seconds)
            is_missed = not self._has_leader and await self._reaches_majority(election_timeout_seconds)
            missed_count = missed_count + 1 if is_missed else 0
        logger.warning("etcd member has no leader although a majority is reachable", extra={"node": self._config.name})
        return Repair.RESTART

    async def wait_for_corruption(self, interval_seconds: float) -> Repair:
        """Return once a majority contradicts the member's database.

        etcd's periodic check compares the same checksums, but its alarm makes every member refuse requests.
        """
        while True:
            with suppress(EtcdError):
                if await self._is_store_corrupt():
                    logger.error("etcd member's database differs from a majority's", extra={"node": self._config.name})
                    return Repair.REJOIN
            await asyncio.sleep(interval_seconds)

    async def _reaches_majority(self, timeout_seconds: float) -> bool:
        calls = [
            asyncio.wait_for(self._client.read_status(peer.address), timeout_seconds) for peer in self._get_peers()
        ]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        return should_have_leader(sum(isinstance(reply, MemberStatus) for reply in replies), len(replies) + 1)

    async def _sample_lag(self) -> LagSample | None:
        calls = [self._client.read_status(member.address) for member in (self._config, *self._get_peers())]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        if isinstance(replies[0], MemberStatus):
            self.record_status(replies[0])
        indices = [reply.applied_index for reply in replies if isinstance(reply, MemberStatus) and reply.is_leader]
        return LagSample(self._applied_index, max(indices)) if indices else None

    async def _is_store_corrupt(self) -> bool:
        peers = self._get_peers()
        revision = (await self._client.read_status(self._config.address)).revision
        own_hash = await self._client.read_store_hash(self._config.address, revision)
        calls = [self._client.read_store_hash(peer.address, revision) for peer in peers]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        return is_store_corrupt(own_hash, (reply for reply in replies if isinstance(reply, StoreHash)), len(peers) + 1)
