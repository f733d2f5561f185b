"""Cancelled requests. A gateway or the network can hold a write that its client has since completed elsewhere.

Every etcd write of a request requires that its key is absent; see ``service/write_fence.py``.
"""

from tdopf.cluster.catalog import keys
from tdopf.cluster.etcd.client import EtcdClient

_RETENTION_SECONDS = 7 * 86400


async def cancel_request(etcd: EtcdClient, request_id: str) -> None:
    await etcd.put(keys.CANCELLED_REQUESTS + request_id, b"", lease=await etcd.grant_lease(_RETENTION_SECONDS))
