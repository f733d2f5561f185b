"""Compares a running etcd member with its peers, to find that it stays behind or that its database is corrupt."""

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
)

logger = logging.getLogger(__name__)

_LAG_INTERVAL_SECONDS = 5.0
# A member reports no index until it has caught up for the first time, which may take the transfer of a snapshot.
_START_ALLOWANCE_SECONDS = 10.0


class RepairMonitor:
    def __init__(self, config: NodeConfig, get_peers: Callable[[], list[NodeConfig]], client: MemberClient) -> None:
        self._config = config
        self._get_peers = get_peers
        self._client = client
        self._repair_count = 0
        self.applied_index = 0  # The last one that the member has reported.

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

    async def _sample_lag(self) -> LagSample | None:
        calls = [self._client.read_status(member.address) for member in (self._config, *self._get_peers())]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        if isinstance(replies[0], MemberStatus):
            self.applied_index = replies[0].applied_index
        indices = [reply.applied_index for reply in replies if isinstance(reply, MemberStatus) and reply.is_leader]
        return LagSample(self.applied_index, max(indices)) if indices else None

    async def _is_store_corrupt(self) -> bool:
        peers = self._get_peers()
        revision = (await self._client.read_status(self._config.address)).revision
        own_hash = await self._client.read_store_hash(self._config.address, revision)
        calls = [self._client.read_store_hash(peer.address, revision) for peer in peers]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        return is_store_corrupt(own_hash, (reply for reply in replies if isinstance(reply, StoreHash)), len(peers) + 1)
