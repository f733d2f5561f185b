"""Reads of one member's committed state while etcd has no quorum. The values may be outdated."""

import asyncio
import logging
import time
from collections.abc import Sequence

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.isolated import run_isolated_etcd
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.messages import EtcdError, Get, KeyValue
from tdopf.cluster.transport.method import RefusedError
from tdopf.cluster.transport.tasks import cancel_tasks

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.5
_IDLE_TIMEOUT_SECONDS = 600.0


class ReplicaReader:
    """Reads from the member's process if that has served since its start, and otherwise from a copy of its directory.

    etcd opens its client port only once it has had a quorum, so the copy runs as a cluster of its own.
    """

    def __init__(self, directory: ClusterDirectory, member: EtcdMember) -> None:
        self._directory = directory
        self._member = member
        self._copy_task: asyncio.Task[None] | None = None
        self._copy_address: Address | None = None
        self._last_read_time = 0.0

    async def read_ranges(self, requests: Sequence[Get]) -> list[list[KeyValue]]:
        self._last_read_time = time.monotonic()
        try:
            address = await self._wait_for_address()
            return await self._member.client.read_ranges(address, requests)
        except EtcdError as error:
            raise RefusedError(str(error)) from error

    async def aclose(self) -> None:
        await cancel_tasks([self._copy_task] if self._copy_task else [])

    async def _wait_for_address(self) -> Address:
        """Return the address of the member or of its copy, whichever serves first."""
        member = self._member
        if not member.has_served and (self._copy_task is None or self._copy_task.done()):
            if not member.describe_disk().has_entries:
                raise EtcdError(f"{member.config.name} has no log")
            self._copy_task = asyncio.create_task(self._serve_copy())
        while not member.has_served:
            if self._copy_address:
                return self._copy_address
            if self._copy_task is None or self._copy_task.done():
                raise EtcdError(f"no copy of {member.config.name} is running")
            await asyncio.sleep(_POLL_SECONDS / 10)
        return member.config.address

    async def _serve_copy(self) -> None:
        member = self._member
        try:
            binary = await member.find_binary()
            async with run_isolated_etcd(self._directory, binary, member.client, member.data_directory) as address:
                self._copy_address = address
                while not member.has_served and time.monotonic() - self._last_read_time < _IDLE_TIMEOUT_SECONDS:
                    await asyncio.sleep(_POLL_SECONDS)
                    await member.client.read_status(address)
        except Exception as error:
            logger.warning("cannot serve a copy of etcd", extra={"node": member.config.name, "error": repr(error)})
        finally:
            self._copy_address = None
        await asyncio.sleep(_POLL_SECONDS)  # Limits the rate of copies.
