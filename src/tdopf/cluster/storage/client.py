"""The cluster's storage. ``put`` and ``get`` use the primary replica group, which also holds the marks."""

import asyncio
from collections.abc import Callable, Sequence

from tdopf.cluster.config.schema import PRIMARY_GROUP, Address, ClusterConfig, Role, compute_majority
from tdopf.cluster.storage import messages
from tdopf.cluster.storage.messages import (
    REQUEST_TIMEOUT_SECONDS,
    NodeTime,
)
from tdopf.cluster.storage.replica_group import QUERY_TIMEOUT_SECONDS, ReplicaGroup
from tdopf.cluster.storage.sharding import ShardedBlobs
from tdopf.cluster.storage.sweep import BlobSweep
from tdopf.cluster.transport.client import RpcClient


class BlobClient(ReplicaGroup):
    def __init__(self, get_config: Callable[[], ClusterConfig], rpc: RpcClient) -> None:
        super().__init__(lambda: get_config().get_storage_addresses(PRIMARY_GROUP), rpc)
        self._get_config = get_config
        self.sharded = ShardedBlobs(get_config, rpc, self)

    async def advance_mark(self, grid: str, value: int, *, timeout: float = REQUEST_TIMEOUT_SECONDS) -> None:
        """Durably raise the published high-water mark of ``grid`` to at least ``value`` on a majority."""
        await self._call_majority(messages.ADVANCE_MARKS, {grid: value}, timeout)

    async def read_marks(self, *, timeout: float = QUERY_TIMEOUT_SECONDS) -> dict[str, int]:
        """Return, per grid, a mark at least as high as every acknowledged ``advance_mark``."""
        replies = await self._call_majority(messages.READ_MARKS, None, timeout)
        return messages.merge_marks(*replies)

    async def check_writable(self) -> None:
        """Raise ``StorageUnavailableError`` unless a majority of the replicas has space for another write."""
        await self._call_majority(messages.CHECK_WRITABLE, None, QUERY_TIMEOUT_SECONDS)

    async def measure_uptime(self) -> float:
        """Return for how many seconds a majority of the primary group has been running."""
        addresses = self._get_addresses()
        clocks = await self._read_clocks(addresses)
        uptimes = sorted((clocks[each].seconds if each in clocks else 0.0 for each in addresses), reverse=True)
        return uptimes[compute_majority(len(addresses)) - 1]

    async def begin_sweep(self, grace_seconds: float) -> BlobSweep:
        """Fix the cutoff of each node of every group. Call this before listing the references.

        A blob is safe if its reference can be listed within ``grace_seconds`` of its last ``put`` or ``retain``. Each
        cutoff is on the replica's own monotonic clock, so neither clock skew nor a pause of the caller shortens that.
        """

        def get_addresses() -> list[Address]:
            return [node.address for node in self._get_config().get_nodes(Role.STORAGE)]

        clocks = (await self._read_clocks(get_addresses())).items()
        cutoffs = {address: NodeTime(clock.process_id, clock.seconds - grace_seconds) for address, clock in clocks}
        return BlobSweep(self._rpc, get_addresses, cutoffs)

    async def _read_clocks(self, addresses: Sequence[Address]) -> dict[Address, NodeTime]:
        calls = [self._rpc.call(each, messages.READ_CLOCK, None, timeout=QUERY_TIMEOUT_SECONDS) for each in addresses]
        replies = zip(addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {address: reply for address, reply in replies if isinstance(reply, NodeTime)}
