"""Renews a coordinator's lease on a thread of its own, so that a long step on the event loop ends no term or claim."""

import asyncio
import logging
import threading
import time

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.context import ClusterContext

logger = logging.getLogger(__name__)

# Only a limit reveals an endless loop. It leaves another coordinator most of the default deadline.
_MAX_STEP_SECONDS = 30.0
_RENEWALS_PER_TTL = 4


class LeaseRenewer:
    """Create it on the event loop's thread. The lease ends if that thread is blocked, or one step exceeds the limit."""

    def __init__(self, context: ClusterContext, lease: int, ttl_seconds: float) -> None:
        self._directory = context.directory
        self._member: Address = context.etcd.endpoints.get_addresses()[0]
        self._lease = lease
        self._ttl_seconds = ttl_seconds
        self._cpu_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._ticked_at = time.monotonic()
        self._is_stopped = False

    async def hold_lease(self) -> None:
        """Like ``EtcdClient.hold_lease``."""
        renewal = asyncio.get_running_loop().run_in_executor(None, lambda: asyncio.run(self._renew_until_stopped()))
        try:
            while not renewal.done():
                self._ticked_at = time.monotonic()
                await asyncio.wait([renewal], timeout=self._ttl_seconds / _RENEWALS_PER_TTL)
            renewal.result()
        finally:
            self._is_stopped = True

    async def _renew_until_stopped(self) -> None:
        async with ClusterContext(self._directory) as context:
            context.etcd.endpoints.prefer_member(self._member)
            cpu_seconds = 0.0
            while not self._is_stopped:
                previous_seconds, cpu_seconds = cpu_seconds, time.clock_gettime(self._cpu_clock)
                step_seconds = time.monotonic() - self._ticked_at
                is_computing = cpu_seconds > previous_seconds and step_seconds < _MAX_STEP_SECONDS
                try:
                    if (is_computing or step_seconds < self._ttl_seconds / 2) and not await context.etcd.renew_lease(
                        self._lease, timeout=2 * self._ttl_seconds
                    ):
                        return
                except EtcdError as error:
                    logger.warning("lease renewal failed", extra={"lease": self._lease, "error": str(error)})
                    return
                await asyncio.sleep(self._ttl_seconds / _RENEWALS_PER_TTL)
