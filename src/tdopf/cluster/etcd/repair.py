"""Compares a running etcd member with its peers, to find that it is behind, hung or disconnected."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tdopf.cluster.config.schema import NodeConfig
from tdopf.cluster.etcd.member_client import MemberClient, MemberStatus
from tdopf.cluster.etcd.repair_plan import (
    LagSample,
    Repair,
    has_caught_up,
    plan_lag_repair,
    should_have_leader,
)

logger = logging.getLogger(__name__)

_LAG_INTERVAL_SECONDS = 5.0
# A member reports no index until it has caught up for the first time, which may take the transfer of a snapshot.
_START_ALLOWANCE_SECONDS = 10.0
_MAX_MISSED_ELECTIONS = 6
_HANG_POLL_SECONDS = 5.0
# While there are writes, the lag shows a hang sooner.
_HANG_TIMEOUT_SECONDS = 15.0
_LEADERLESS_HANG_TIMEOUT_SECONDS = 60.0


class RepairMonitor:
    def __init__(self, config: NodeConfig, get_peers: Callable[[], list[NodeConfig]], client: MemberClient) -> None:
        self._config = config
        self._get_peers = get_peers
        self._client = client
        self._repair_count = 0
        self._applied_index, self._has_leader = 0, True  # As the member has last reported them.
        self._is_suspended = False

    @contextmanager
    def suspend_checks(self) -> Iterator[None]:
        """Report no lag or hang during the block, in which the member is expected to apply nothing."""
        self._is_suspended = True
        try:
            yield
        finally:
            self._is_suspended = False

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
            if self._is_suspended:
                later = None
            elif earlier:
                if repair := plan_lag_repair(earlier, later, self._repair_count):
                    details = {"node": self._config.name, "repair": repair, **later._asdict()}
                    logger.warning("etcd member stays behind the leader", extra=details)
                    self._repair_count += 1
                    return repair
                if has_caught_up(earlier, later):
                    self._repair_count = 0
            earlier = later

    async def wait_for_hang(self) -> Repair:
        """Return once the member, which has served, stops answering. An idle cluster would show no lag."""
        answer_time = asyncio.get_running_loop().time()
        while True:
            await asyncio.sleep(_HANG_POLL_SECONDS)
            if self._is_suspended or await self._client.read_statuses([self._config]):
                answer_time = asyncio.get_running_loop().time()
                continue
            # Without a leader, the member's slowness may be the whole machine's, which a restart would add to.
            statuses = await self._client.read_statuses([self._config, *self._get_peers()])
            has_leader = any(status.is_leader for status in statuses.values())
            timeout_seconds = _HANG_TIMEOUT_SECONDS if has_leader else _LEADERLESS_HANG_TIMEOUT_SECONDS
            if self._config not in statuses and asyncio.get_running_loop().time() - answer_time > timeout_seconds:
                logger.warning("etcd member does not answer", extra={"node": self._config.name})
                return Repair.RESTART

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
