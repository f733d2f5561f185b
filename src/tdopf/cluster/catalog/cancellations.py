"""Cancelled requests. A paused or isolated gateway can hold a write that its client has since completed elsewhere.

Applying it late would undo the writes that followed it. See journal/fault-audit.md.
"""

from contextlib import AbstractContextManager

from tdopf.cluster.catalog import keys
from tdopf.cluster.etcd.client import EtcdClient, fence_writes

_RETENTION_SECONDS = 7 * 86400


def enter_request(request_id: str | None) -> AbstractContextManager[None]:
    """Make every etcd write in the context fail once ``request_id`` is cancelled. None cannot be cancelled."""
    return fence_writes(keys.CANCELLED_REQUESTS + request_id if request_id else None)


async def cancel_request(etcd: EtcdClient, request_id: str) -> None:
    await etcd.put(keys.CANCELLED_REQUESTS + request_id, b"", lease=await etcd.grant_lease(_RETENTION_SECONDS))
