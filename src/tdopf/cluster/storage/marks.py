"""One replica's published high-water marks: evidence, independent of etcd, of how far each grid has advanced."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
from blake3 import blake3

from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role, compute_majority
from tdopf.cluster.storage.digest import HASH_BYTES
from tdopf.cluster.storage.group_call import gather_unretired_replies
from tdopf.cluster.storage.messages import (
    ADVANCE_MARKS,
    GET_LOCAL_MARKS,
    QUERY_TIMEOUT_SECONDS,
    READ_MARKS,
    REQUEST_TIMEOUT_SECONDS,
    Marks,
    merge_marks,
)
from tdopf.cluster.transport.client import RpcClient
from tdopf.filesystem.durability import create_directory, sync_path, write_durably
from tdopf.filesystem.volatile_record import VolatileRecord

logger = logging.getLogger(__name__)

CATCH_UP_RETRY_SECONDS = 0.1
_TIMEOUT_SECONDS = 1.0


class MarkStore:
    """The file holds a checksum, then the marks as JSON. ``marks`` changes only after the file has.

    ``is_verified`` means that the file has not been lost or set back since the node was current beside an etcd quorum.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._record = VolatileRecord(path)
        self._lock = asyncio.Lock()
        contents = path.read_bytes() if path.exists() else b""
        checksum, body = contents[:HASH_BYTES], contents[HASH_BYTES:]
        self.is_persisted = checksum == blake3(body).digest()
        self.is_verified = self.is_persisted and self._record.has_checksum(checksum)
        self.marks: Marks = msgspec.json.decode(body, type=Marks) if self.is_persisted else {}
        self._checksum = checksum
        if self.is_persisted:  # An earlier process may have been killed between the rename and its fsync.
            sync_path(path.parent)
        self._record.remove_other_checksums(checksum)

    async def advance_marks(self, marks: Marks) -> None:
        async with self._lock:
            merged = merge_marks(self.marks, marks)
            if merged != self.marks or not (self.is_persisted and self._path.exists()):
                await asyncio.to_thread(self._write_marks, merged)
                self.marks, self.is_persisted = merged, True

    async def mark_as_verified(self) -> None:
        async with self._lock:
            self._record.add_checksum(self._checksum)
            self.is_verified = True

    def _write_marks(self, marks: Marks) -> None:
        if not self._path.parent.is_dir():
            create_directory(self._path.parent)
        body = msgspec.json.encode(marks)
        checksum = blake3(body).digest()
        if self.is_verified:
            self._record.add_checksum(checksum)
        write_durably(self._path, checksum, body)
        self._record.remove_other_checksums(checksum)
        self._checksum = checksum


def count_required_peers(replica_count: int, has_own_marks: bool) -> int:
    """Return how many peers of its own group a starting replica must hear from.

    A replica that lost its disk must hear from a peer in every majority that it may have belonged to.
    """
    majority = compute_majority(replica_count)
    return majority - 1 if has_own_marks else min(replica_count - 1, replica_count - majority + 1)


async def synchronize_marks(config: ClusterConfig, rpc: RpcClient) -> list[int]:
    """Store the marks of all reachable nodes on each; return the groups of which no majority took part."""
    addresses = [node.address for node in config.get_nodes(Role.STORAGE)]
    replies = await gather_unretired_replies(rpc, addresses, GET_LOCAL_MARKS, QUERY_TIMEOUT_SECONDS)
    marks = merge_marks(*replies.values())
    acknowledgements = await rpc.gather_replies(list(replies), ADVANCE_MARKS, marks, REQUEST_TIMEOUT_SECONDS)
    return sorted(config.storage_groups.keys() - config.find_majority_groups(set(acknowledgements)))


class MarkExchange:
    """Merges the marks of the storage nodes of every group. A node answers ``READ_MARKS`` only once it ``is_current``.

    Other groups may have published while this node's whole group was down. Besides its own group, it must therefore
    hear from a majority of all storage nodes, or from one that is already current.

    Marks that are not verified may be old. They count as lost while etcd has no quorum.
    """

    def __init__(
        self,
        store: MarkStore,
        rpc: RpcClient,
        node: NodeConfig,
        get_config: Callable[[], ClusterConfig],
        has_etcd_quorum: Callable[[], Awaitable[bool]],
    ) -> None:
        self.store = store
        self._rpc = rpc
        self._node = node
        self._get_config = get_config
        self._has_etcd_quorum = has_etcd_quorum
        self.is_current = False

    @property
    def is_verified(self) -> bool:
        return self.is_current and self.store.is_verified

    async def exchange_forever(self, interval_seconds: float) -> None:
        while True:
            try:
                self.is_current |= await self._merge_marks()
                if self.is_current and not self.store.is_verified and not await self._is_etcd_waiting():
                    await self.store.mark_as_verified()
            except OSError as error:
                logger.error("cannot store the high-water marks", extra={"error": str(error)})
            await asyncio.sleep(interval_seconds if self.is_verified else CATCH_UP_RETRY_SECONDS)

    async def _merge_marks(self) -> bool:
        """Return whether enough nodes answered for this one to be current."""
        others = [node for node in self._get_config().get_nodes(Role.STORAGE) if node.name != self._node.name]
        peers = {node.address for node in others if node.storage_group == self._node.storage_group}
        addresses = [node.address for node in others]
        replies = await gather_unretired_replies(self._rpc, addresses, GET_LOCAL_MARKS, _TIMEOUT_SECONDS)
        if len(peers & replies.keys()) < count_required_peers(len(peers) + 1, await self._has_own_marks()):
            return False
        is_current = self.is_current or len(replies) + 1 >= compute_majority(len(others) + 1)
        if not is_current:
            current_replies = await self._rpc.gather_replies(list(replies), READ_MARKS, None, _TIMEOUT_SECONDS)
            replies, is_current = replies | current_replies, bool(current_replies)
        await self.store.advance_marks(merge_marks(*replies.values()))
        return is_current

    async def _has_own_marks(self) -> bool:
        return self.store.is_persisted and (self.is_current or self.store.is_verified or await self._has_etcd_quorum())

    async def _is_etcd_waiting(self) -> bool:
        """Until etcd has a quorum, the peers that were merged may have lost their marks too."""
        return bool(self._get_config().get_nodes(Role.ETCD)) and not await self._has_etcd_quorum()
