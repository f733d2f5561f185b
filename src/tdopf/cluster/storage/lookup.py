"""Finds the nodes that hold a blob. No record names a blob's groups, so a backup restores into any number of them."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Set
from functools import partial

from tdopf.cluster.config.schema import Address, ClusterConfig
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import LOCATE_BLOBS, LocateReply, StorageUnavailableError
from tdopf.cluster.transport.client import CONNECT_TIMEOUT_SECONDS, RpcClient

# A read waits this long only if no holder answers. It covers the handshakes of all workers loading a model at once.
_TIMEOUT_SECONDS = CONNECT_TIMEOUT_SECONDS + 1.0


class BlobLookup:
    """The nodes to read each blob from: ``assumed_holders``, and those that have answered ``query_nodes`` so far."""

    def __init__(self, assumed_holders: Collection[Address] = ()) -> None:
        self.holders = defaultdict[BlobRef, set[Address]](set(assumed_holders).copy)
        self.errors: list[BaseException] = []  # Each is a reason for which ``holders`` may be incomplete.
        self.node_count = len(assumed_holders)
        self._pending_count = 0
        self._has_reply = asyncio.Event()

    @classmethod
    def query_nodes(cls, config: ClusterConfig, rpc: RpcClient, refs: list[BlobRef]) -> "BlobLookup":
        """Ask every storage node which of ``refs`` it holds, without waiting for the replies."""
        lookup, request = cls(), LOCATE_BLOBS.encode_request(refs)
        for nodes in config.storage_groups.values():
            for node in nodes:
                lookup._pending_count += 1
                call = rpc.call(node.address, LOCATE_BLOBS, request, timeout=_TIMEOUT_SECONDS)
                call.add_done_callback(partial(lookup._record_reply, refs, len(config.storage_groups), node.address))
        lookup.node_count = lookup._pending_count
        return lookup

    async def wait_for_holders(self, ref: BlobRef, excluded: Set[Address]) -> set[Address]:
        """Return the holders outside ``excluded`` as soon as there is one, or none once every node has answered."""
        while self.holders[ref] <= excluded and self._pending_count:
            await self._has_reply.wait()
        return self.holders[ref] - excluded

    async def wait_until_complete(self) -> None:
        while self._pending_count:
            await self._has_reply.wait()

    def _record_reply(
        self, refs: list[BlobRef], group_count: int, address: Address, call: asyncio.Future[LocateReply]
    ) -> None:
        self._pending_count -= 1
        self._has_reply.set()
        self._has_reply.clear()
        if error := call.exception():
            self.errors.append(error)
            return
        for index in call.result().held_indices:
            self.holders[refs[index]].add(address)
        if call.result().group_count > group_count:
            self.errors.append(StorageUnavailableError("this directory's cluster.toml lacks a newer storage group"))
