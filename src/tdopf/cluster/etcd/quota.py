"""Ends the alarm with which etcd refuses every put once a database has reached its quota."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.endpoints import EtcdEndpoints
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.process import QUOTA_BYTES

logger = logging.getLogger(__name__)

_MIN_INTERVAL_SECONDS = 10.0
_RETRY_INTERVAL_SECONDS = 600.0
_TIMEOUT_SECONDS = 600.0
_MAX_SIZE_FRACTION = 0.9

SuspendRepairs = Callable[[], AbstractContextManager[None]]


async def clear_space_alarms_periodically(
    endpoints: EtcdEndpoints, address: Address, suspend_repairs: SuspendRepairs
) -> None:
    interval_seconds = _MIN_INTERVAL_SECONDS
    while True:
        await asyncio.sleep(interval_seconds)
        with suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                has_room = await clear_space_alarms(endpoints, address, QUOTA_BYTES, suspend_repairs)
            # The member answers no read during a defragmentation.
            interval_seconds = _MIN_INTERVAL_SECONDS if has_room else _RETRY_INTERVAL_SECONDS


async def clear_space_alarms(
    endpoints: EtcdEndpoints, address: Address, quota_bytes: int, suspend_repairs: SuspendRepairs = nullcontext
) -> bool:
    """If there is an alarm, shrink the database at ``address`` and end the alarm. Return False if it stays too large.

    Another member whose database is too large raises the alarm again. etcd's count of the used bytes is of no help,
    because only writes update it.
    """
    post_request, max_bytes = partial(endpoints.post_to_member, address), _MAX_SIZE_FRACTION * quota_bytes
    if not (status := await post_request("maintenance/status", {})).get("errors"):
        return True
    response = await post_request("maintenance/alarm", {"action": "GET"})
    alarms = [alarm for alarm in response.get("alarms", ()) if alarm["alarm"] == "NOSPACE"]
    if alarms and int(status["dbSize"]) > max_bytes:
        with suspend_repairs():  # A restart would discard the work, which takes longer with a larger database.
            await post_request("maintenance/defragment", {})
        if int((await post_request("maintenance/status", {}))["dbSize"]) > max_bytes:
            logger.error("etcd's database has reached its quota", extra={"member": str(address)})
            return False
    for alarm in alarms:
        await post_request("maintenance/alarm", alarm | {"action": "DEACTIVATE"})
        logger.warning("cleared etcd's space alarm", extra={"member": str(address)})
    return True
