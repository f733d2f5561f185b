"""Distribution of ``cluster.toml``: the highest revision wins. It does not depend on etcd, whose members it lists."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import ClusterConfig, HostConfig, Role
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.settings import validate_settings
from tdopf.cluster.runtime.upgrade import GET_FORMAT_VERSION
from tdopf.cluster.supervisor.messages import ADOPT_CONFIG, GET_CONFIG, GET_CONFIG_REVISION
from tdopf.cluster.transport.method import RpcError
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 2.0


def adopt_config(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Replace the directory's configuration if ``config`` has a higher revision."""
    if config.revision > directory.get_config(max_age_seconds=0.0).revision:
        directory.write_config(config)
        logger.info("configuration adopted", extra={"revision": config.revision})


async def fetch_newest_config(context: ClusterContext, min_revision: int) -> ClusterConfig | None:
    """Return the highest revision, of at least ``min_revision``, that a reachable supervisor holds."""
    configs = []

    async def fetch_config(host: HostConfig) -> None:
        with suppress(RpcError):
            if (
                await context.rpc.call(host.address, GET_CONFIG_REVISION, None, timeout=_TIMEOUT_SECONDS)
                >= min_revision
            ):
                configs.append(await context.rpc.call(host.address, GET_CONFIG, None, timeout=_TIMEOUT_SECONDS))

    await asyncio.gather(*map(fetch_config, context.config.hosts))
    return max(configs, key=lambda config: config.revision, default=None)


async def pull_config(context: ClusterContext) -> None:
    if config := await fetch_newest_config(context, context.config.revision + 1):
        adopt_config(context.directory, config)


async def update_config(context: ClusterContext, change: Callable[[ClusterConfig], ClusterConfig]) -> list[str]:
    """Apply ``change`` to the newest configuration and distribute it; return the hosts that were not reached."""
    await pull_config(context)
    return await _distribute_config(context, context.config, change(context.config))


async def apply_edited_config(context: ClusterContext) -> list[str]:
    """Distribute the directory's own, edited ``cluster.toml``; return the hosts that were not reached."""
    edited = context.directory.read_config()
    current = await fetch_newest_config(context, edited.revision) or edited
    if current.revision > edited.revision:
        path = context.directory.config_path
        raise InputError(f"{path} has revision {edited.revision}, but the cluster is at revision {current.revision}")
    return await _distribute_config(context, current, edited)


def check_transition(current: ClusterConfig, updated: ClusterConfig) -> None:
    """Refuse a change after which a majority of replicas might lack an acknowledged write."""
    replica_sets = [(Role.ETCD, current.get_nodes(Role.ETCD), updated.get_nodes(Role.ETCD))]
    for group, nodes in current.storage_groups.items():
        replica_sets.append((Role.STORAGE, nodes, updated.storage_groups.get(group, [])))
    for role, current_nodes, updated_nodes in replica_sets:
        before, after = ({(node.name, node.host) for node in nodes} for nodes in (current_nodes, updated_nodes))
        if dict(before).keys() != dict(after).keys():
            raise InputError(f"the {role} nodes {sorted(dict(before))} can be moved, but not added, removed or renamed")
        if len(after - before) > 1:
            raise InputError(f"move one {role} node at a time, not {len(after - before)}")


async def _require_upgraded_hosts(context: ClusterContext, config: ClusterConfig) -> None:
    """A release that lacks ``GET_FORMAT_VERSION`` reads only the first storage group."""
    calls = [
        context.rpc.call(host.address, GET_FORMAT_VERSION, None, timeout=_TIMEOUT_SECONDS) for host in config.hosts
    ]
    replies = await asyncio.gather(*calls, return_exceptions=True)
    if names := [host.name for host, reply in zip(config.hosts, replies, strict=True) if not isinstance(reply, int)]:
        raise InputError(
            f"hosts {', '.join(names)} are unreachable, or run a tdopf release without storage groups: "
            "start, upgrade or remove them before adding the first group"
        )


async def _distribute_config(context: ClusterContext, current: ClusterConfig, updated: ClusterConfig) -> list[str]:
    check_transition(current, updated)
    validate_settings(updated)
    if len(current.storage_groups) == 1 < len(updated.storage_groups):
        await _require_upgraded_hosts(context, current)
    updated = replace(updated, revision=current.revision + 1)
    context.directory.write_config(updated)
    addresses = {host.name: host.address for host in (*current.hosts, *updated.hosts)}
    calls = [
        context.rpc.call(address, ADOPT_CONFIG, updated, timeout=_TIMEOUT_SECONDS) for address in addresses.values()
    ]
    errors = await asyncio.gather(*calls, return_exceptions=True)
    return [name for name, error in zip(addresses, errors, strict=True) if error is not None]
