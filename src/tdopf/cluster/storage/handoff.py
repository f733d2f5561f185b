"""A witness deletes each blob once every other node of its group holds it. See journal/decisions/sites.md."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.disk import BlobStore
from tdopf.cluster.storage.messages import BUCKET_COUNT, StorageError
from tdopf.cluster.storage.replica_group import ReplicaGroup
from tdopf.cluster.transport.background_gate import BackgroundGate

logger = logging.getLogger(__name__)

_BLOBS_PER_REQUEST = 100


async def run_handoff(
    store: BlobStore, group: ReplicaGroup, gate: BackgroundGate, is_witness: Callable[[], bool], interval_seconds: float
) -> None:
    """Run until cancelled. The other nodes copy what they lack by their own anti-entropy."""
    while True:
        await asyncio.sleep(interval_seconds)
        refs = await asyncio.to_thread(_list_blobs, store) if is_witness() else []
        deleted_count = 0
        with suppress(StorageError):  # Some node does not answer, and so confirms no blob.
            for offset in range(0, len(refs), _BLOBS_PER_REQUEST):
                await gate.wait_until_open()
                for ref in await group.select_fully_replicated(refs[offset : offset + _BLOBS_PER_REQUEST]):
                    if is_witness():
                        await asyncio.to_thread(store.log.delete_blob, ref)
                        deleted_count += 1
        if deleted_count:
            logger.info("deleted the blobs that every other replica holds", extra={"deleted_count": deleted_count})


def _list_blobs(store: BlobStore) -> list[BlobRef]:
    return [ref for bucket in range(BUCKET_COUNT) for ref in store.log.index.list_bucket(bucket)]
