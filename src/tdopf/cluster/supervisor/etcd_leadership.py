"""Moves etcd's leadership away from a slow host or a witness: every write and linearizable read waits for it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from types import NoneType

from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd.member_client import MemberClient, MemberStatus
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.slow_host_votes import read_slow_hosts
from tdopf.cluster.transport.method import Method

logger = logging.getLogger(__name__)

_RETRY_SECONDS, _SETTLED_POLL_SECONDS = 0.1, 1.0
_WITNESS_POLL_SECONDS = 5.0
_RETRY_COUNT = 20  # The other observers' votes follow this host's within a few samples.
_TIMEOUT_SECONDS = 3.0

# The request is the ID of the caller's member, which becomes the leader if the callee's member is.
YIELD_ETCD_LEADERSHIP = Method("supervisor.yield_etcd_leadership", int, NoneType)


class EtcdLeadershipMover:
    """A fast host asks for the leadership, so that only one message has to cross a slow link."""

    def __init__(self, context: ClusterContext, host_name: str, client: MemberClient) -> None:
        self._context = context
        self._host_name = host_name
        self._client = client
        self._transfer_lock = asyncio.Lock()

    async def request_leadership_forever(self, wait_for_vote: Callable[[], Awaitable[None]]) -> None:
        """``wait_for_vote`` returns while this host votes against any host."""
        while True:
            await wait_for_vote()
            for _ in range(_RETRY_COUNT):
                if slow_names := {host.name for host in await read_slow_hosts(self._context)}:
                    if self._host_name not in (*slow_names, self._context.config.witness_name):
                        await self._request_leadership(slow_names)
                    break
                await asyncio.sleep(_RETRY_SECONDS)
            await asyncio.sleep(_SETTLED_POLL_SECONDS)

    async def leave_leadership_as_witness(self) -> None:
        """Run until cancelled. A witness is far from every coordinator and gateway, and may have a narrow link."""
        while True:
            await asyncio.sleep(_WITNESS_POLL_SECONDS)
            members = self._context.config.get_nodes(Role.ETCD)
            own = [each for each in members if each.host == self._host_name == self._context.config.witness_name]
            if any(status.is_leader for status in (await self._client.read_statuses(own)).values()):
                excluded = {self._host_name, *(host.name for host in await read_slow_hosts(self._context))}
                others = [member for member in members if member.host not in excluded]
                statuses = await self._client.read_statuses(others)
                if successor := next((each for each in statuses.values() if each.has_leader), None):
                    await self.yield_leadership(successor.member_id)

    async def yield_leadership(self, successor_id: int) -> None:
        async with self._transfer_lock:  # A second request would abort the first one's transfer.
            for member, status in (await self._read_own_statuses()).items():
                if status.is_leader:
                    logger.warning("moving etcd's leadership away from this host", extra={"node": member.name})
                    with suppress(EtcdUnavailableError):
                        await self._client.transfer_leadership(member.address, successor_id)

    async def _request_leadership(self, slow_names: set[str]) -> None:
        config, statuses = self._context.config, (await self._read_own_statuses()).values()
        hosts = [config.get_host(member.host) for member in config.get_nodes(Role.ETCD) if member.host in slow_names]
        for status in statuses:
            if status.has_leader and not status.is_leader:
                addresses = [host.address for host in hosts]
                await self._context.rpc.gather_replies(
                    addresses, YIELD_ETCD_LEADERSHIP, status.member_id, _TIMEOUT_SECONDS
                )

    async def _read_own_statuses(self) -> dict[NodeConfig, MemberStatus]:
        members = self._context.config.get_nodes(Role.ETCD)
        return await self._client.read_statuses([member for member in members if member.host == self._host_name])
