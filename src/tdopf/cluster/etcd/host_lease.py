"""A machine's time-limited permission to run its host's etcd members. docs/etcd-safety.md has the argument."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from math import inf

from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.transport.tasks import cancel_tasks

LEASE_SECONDS = 10.0
# From a grant until the holder's members have certainly stopped, unless the lease was renewed.
EXCLUSION_SECONDS = LEASE_SECONDS + 1.0
LEASE_PROBLEM = "no majority of the etcd members' hosts reaches this machine, and only this one, at its host's address"

_POLL_SECONDS = 0.25


def read_lease_clock() -> float:
    """Unlike ``time.monotonic``, this clock advances while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class HostLease:
    def __init__(self) -> None:
        self.expiry_time = -inf  # By ``read_lease_clock``.

    @property
    def is_held(self) -> bool:
        return read_lease_clock() < self.expiry_time

    async def wait_until_held(self) -> None:
        while not self.is_held:
            await asyncio.sleep(_POLL_SECONDS)

    async def run_while_held(self, run_member: Callable[[], Awaitable[int]]) -> int:
        """Return the result of ``run_member``. Cancel it and raise ``EtcdError`` if the lease ends first."""
        task = asyncio.ensure_future(run_member())
        try:
            while self.is_held:
                await asyncio.wait([task], timeout=_POLL_SECONDS)
                if task.done():
                    return task.result()
            raise EtcdError(LEASE_PROBLEM)
        finally:
            await cancel_tasks([task])
