"""The ID of etcd's history. Every log that descends from one empty etcd has the same, however far it is behind."""

import uuid

from tdopf.cluster.catalog import keys
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import EtcdClient, fence_writes
from tdopf.cluster.etcd.messages import Compare, Get, Put, get_prefix_end

# Of a history that directory version 3 or earlier began. It is not stored, so a log from before the upgrade has it too.
_LEGACY_HISTORY_ID = b"legacy"


async def read_history_id(etcd: EtcdClient) -> bytes | None:
    """Return None for an etcd that has no ID yet, and has never had a grid."""
    gets = [Get(prefix, get_prefix_end(prefix), limit=1) for prefix in (keys.GRIDS, keys.TOMBSTONES)]
    result = await etcd.transact([], [Get(keys.HISTORY_ID), *gets], traffic_class=TrafficClass.READ_BATCH)
    if result.reads[0]:
        return result.reads[0][0].value
    return _LEGACY_HISTORY_ID if any(result.reads) else None


async def establish_history_id(etcd: EtcdClient) -> bytes:
    """Like ``read_history_id``, but store a random ID in place of None. Call this before creating a grid."""
    while (history_id := await read_history_id(etcd)) is None:
        with fence_writes(None):
            put = Put(keys.HISTORY_ID, uuid.uuid4().hex.encode())
            await etcd.transact([Compare.create_revision(keys.HISTORY_ID, 0)], [put])
    return history_id
