"""Finding out whether every host runs this release, so that a node may write its formats."""

import asyncio
from contextlib import suppress
from types import NoneType

from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.config.schema import HostConfig
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.method import Method, RpcError

GET_FORMAT_VERSION = Method("supervisor.get_format_version", NoneType, int)  # Of the host's data directory.
GET_COMMON_FORMAT_VERSION = Method("supervisor.get_common_format_version", NoneType, int)
RECORD_UPGRADE = Method("supervisor.record_upgrade", int, NoneType)  # Takes a version that every host has reached.

_TIMEOUT_SECONDS = 2.0
_ANNOUNCEMENT_TIMEOUT_SECONDS = 10.0


async def confirm_upgrade(
    context: ClusterContext, own_host_name: str | None = None, *, version: int = DIRECTORY_FORMAT_VERSION
) -> bool:
    """Return ``directory.have_hosts_reached(version)``, after asking the supervisors if it is still false.

    A host cannot return to an earlier version, so one supervisor that has seen all hosts upgraded is sufficient.
    """

    async def fetch_version(host: HostConfig, method: Method[None, int]) -> int:
        with suppress(RpcError):
            return await context.rpc.call(host.address, method, None, timeout=_TIMEOUT_SECONDS)
        return 0

    if context.directory.have_hosts_reached(version):
        return True
    hosts = [host for host in context.config.hosts if host.name != own_host_name]
    own_versions, common_versions = await asyncio.gather(
        asyncio.gather(*(fetch_version(host, GET_FORMAT_VERSION) for host in hosts)),
        asyncio.gather(*(fetch_version(host, GET_COMMON_FORMAT_VERSION) for host in hosts)),
    )
    common_version = max([min(own_versions, default=DIRECTORY_FORMAT_VERSION), *common_versions])
    context.directory.raise_common_format_version(min(common_version, DIRECTORY_FORMAT_VERSION))
    return context.directory.have_hosts_reached(version)


async def has_earlier_host(context: ClusterContext, version: int) -> bool:
    """Return whether a host answers with a directory version below ``version``. An absent host does not count."""
    if context.directory.have_hosts_reached(version):
        return False
    addresses = [host.address for host in context.config.hosts]
    versions = await context.rpc.gather_replies(addresses, GET_FORMAT_VERSION, None, _TIMEOUT_SECONDS)
    return any(each < version for each in versions.values())


async def announce_upgrade(context: ClusterContext, version: int = DIRECTORY_FORMAT_VERSION) -> bool:
    """Send the hosts' common version to the supervisors; return whether it reaches ``version`` and one has recorded it.

    Hosts that were rebuilt from saved files have lost it, and cannot establish it again while any host is absent.
    """
    await confirm_upgrade(context)
    addresses = [host.address for host in context.config.hosts]
    common_version = context.directory.read_common_format_version()
    replies = await context.rpc.gather_replies(addresses, RECORD_UPGRADE, common_version, _ANNOUNCEMENT_TIMEOUT_SECONDS)
    return context.directory.have_hosts_reached(version) and bool(replies)
