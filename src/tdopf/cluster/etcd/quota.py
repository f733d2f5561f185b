"""Ends the alarm with which etcd refuses every put once a database has reached its quota."""

import asyncio
import logging
from contextlib import suppress

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.endpoints import EtcdEndpoints
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.process import QUOTA_BYTES

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 5.0
_TIMEOUT_SECONDS = 600.0
_MAX_USED_FRACTION = 0.9


async def clear_space_alarms_periodically(endpoints: EtcdEndpoints, address: Address) -> None:
    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        with suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                await clear_space_alarms(endpoints, address, QUOTA_BYTES)


async def clear_space_alarms(endpoints: EtcdEndpoints, address: Address, quota_bytes: int) -> None:
    """Shrink the database at ``address`` and end the alarms, once compactions have freed enough of its pages.

    A member whose database is still too large raises its alarm again.
    """
    status = await endpoints.post_to_member(address, "maintenance/status", {})
    max_bytes = _MAX_USED_FRACTION * quota_bytes
    if not status.get("errors") or int(status["dbSizeInUse"]) > max_bytes:
        return
    response = await endpoints.post_to_member(address, "maintenance/alarm", {"action": "GET"})
    alarms = [alarm for alarm in response.get("alarms", ()) if alarm["alarm"] == "NOSPACE"]
    if alarms and int(status["dbSize"]) > max_bytes:
        await endpoints.post_to_member(address, "maintenance/defragment", {})
    for alarm in alarms:
        await endpoints.post_to_member(address, "maintenance/alarm", alarm | {"action": "DEACTIVATE"})
        logger.warning("cleared etcd's space alarm", extra={"member": str(address)})
