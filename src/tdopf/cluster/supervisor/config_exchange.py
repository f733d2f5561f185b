"""Distribution of the configuration, and its validation against its predecessor.

It does not depend on etcd, whose members it lists. ``config_vote`` gives each revision one content, so the highest
revision that any supervisor holds is the cluster's configuration.
"""

import asyncio
import hashlib
import json
import logging
from collections.abc import Sequence
from contextlib import suppress

from msgspec import to_builtins
from msgspec.structs import replace

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.machines import list_voter_hosts
from tdopf.cluster.config.schema import ClusterConfig, HostConfig, NodeConfig, Role, is_loopback
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.settings import validate_settings
from tdopf.cluster.supervisor.messages import ADOPT_CONFIG, GET_CONFIG, GET_CONFIG_DIGEST, GET_CONFIG_REVISION
from tdopf.cluster.transport.method import RpcError
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

PROBE_TIMEOUT_SECONDS = 2.0
# Of a call to a supervisor that has answered a probe. Validation imports the module of each changed settings table.
VALIDATION_TIMEOUT_SECONDS = 30.0


async def adopt_config(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Make a higher revision the host's configuration; raise ``InputError`` if it is not a valid successor."""
    while (current := directory.get_config(max_age_seconds=0.0)).revision < config.revision:
        await validate_successor(current, config)
        if directory.get_config(max_age_seconds=0.0) is current:
            with directory.release_config_space():
                directory.write_config(config)
            logger.info("configuration adopted", extra={"revision": config.revision})


async def adopt_newest_config(context: ClusterContext) -> None:
    """Bring a supervisor up to the highest revision that it can reach, unless that is invalid."""
    directory = context.directory
    if not directory.has_adopted_config():
        # cluster.toml of an earlier release or of a rebuilt host may hold a refused edit, which the peers outvote.
        own = directory.read_config()
        config = _select_config([own, *await _fetch_configs(context, own.hosts, own.revision)], own)
        await asyncio.to_thread(validate_settings, config)
        directory.write_config(config)
    elif configs := await _fetch_configs(context, context.config.hosts, context.config.revision + 1):
        try:
            await adopt_config(directory, _select_config(configs, context.config))
        except (InputError, OSError) as error:
            logger.error("configuration refused", extra={"error": str(error)})


def compute_config_digest(config: ClusterConfig) -> tuple[int, str]:
    """Return the revision, and a digest of the contents."""
    return config.revision, hashlib.sha256(json.dumps(to_builtins(config), sort_keys=True).encode()).hexdigest()


async def list_conflicting_hosts(context: ClusterContext) -> list[str]:
    """Return the voters that hold other contents under this host's revision, as after ``--accept-data-loss``."""
    config = context.config
    names = {config.get_host(name).address: name for name in list_voter_hosts(config)}
    replies = await context.rpc.gather_replies(list(names), GET_CONFIG_DIGEST, None, PROBE_TIMEOUT_SECONDS)
    own = compute_config_digest(config)
    return [names[address] for address, reply in replies.items() if reply[0] == config.revision and reply != own]


async def fetch_newest_config(context: ClusterContext) -> ClusterConfig | None:
    """Return the highest revision that a reachable supervisor holds, also one that the directory does not list."""
    configs: list[ClusterConfig] = []
    newest, asked_hosts = context.config, set[HostConfig]()
    while hosts := [host for host in newest.hosts if host not in asked_hosts]:
        asked_hosts.update(hosts)
        if configs := configs + await _fetch_configs(context, hosts, 0):
            newest = _select_config(configs, context.config)
    return newest if configs else None


async def pull_config(context: ClusterContext) -> ClusterConfig:
    """Return the cluster's configuration, or the directory's if no host answers. An outdated directory follows it."""
    config, own = await fetch_newest_config(context), context.config
    if config and config != own and (config.revision > own.revision or not context.directory.has_adopted_config()):
        context.directory.follow_config(config)
    return config or own


async def synchronize_config(context: ClusterContext) -> None:
    """Make the reachable hosts run the configuration that the command uses.

    Hosts that were rebuilt from an earlier ``cluster.toml`` may know no host from which to fetch the later revision.
    """
    await pull_config(context)
    newest = context.config
    configs = await _fetch_configs(context, newest.hosts, 0)
    outdated = [config for config in configs if config.revision < newest.revision]
    if not outdated or not context.directory.has_adopted_config():
        return
    for config in outdated:
        moved = [node.name for nodes in list_replica_sets(config) for node in list_moved_nodes(nodes, newest)]
        if moved and not await _fetch_configs(context, config.hosts, config.revision + 1):
            raise InputError(
                f"the cluster's configuration has revision {newest.revision}, but some hosts run revision "
                f"{config.revision}, with {', '.join(moved)} at other addresses: to give up those replicas, stop these "
                f"hosts, and copy {context.directory.adopted_config_path} over their file of that name"
            )
    await send_config(context, newest, newest.hosts)


async def send_config(context: ClusterContext, config: ClusterConfig, hosts: Sequence[HostConfig]) -> list[str]:
    """Have the supervisors of ``hosts`` adopt ``config``; return the names of the hosts that have not."""

    async def send_to_host(host: HostConfig) -> None:
        await context.rpc.call(host.address, GET_CONFIG_REVISION, None, timeout=PROBE_TIMEOUT_SECONDS)
        await context.rpc.call(host.address, ADOPT_CONFIG, config, timeout=VALIDATION_TIMEOUT_SECONDS)

    errors = await asyncio.gather(*map(send_to_host, hosts), return_exceptions=True)
    reached_names = {host.name for host, error in zip(hosts, errors, strict=True) if error is None}
    return [name for name in dict.fromkeys(host.name for host in hosts) if name not in reached_names]


async def validate_successor(current: ClusterConfig, updated: ClusterConfig) -> None:
    """Raise ``InputError`` unless ``updated`` may follow ``current``, directly or after further revisions."""
    if problems := updated.find_problems():
        raise InputError(*problems)
    if updated.revision == current.revision + 1:
        check_transition(current, updated)
    else:
        _check_replica_names(current, updated)
    changed = {name: table for name, table in updated.settings.items() if table != current.settings.get(name)}
    await asyncio.to_thread(validate_settings, replace(updated, settings=changed))


def check_transition(current: ClusterConfig, updated: ClusterConfig) -> None:
    """Refuse a change after which a majority of replicas might lack an acknowledged write, or be unreachable."""
    _check_replica_names(current, updated)
    _check_loopback_addresses(current, updated)
    for replicas in list_replica_sets(current):
        moved, added = list_moved_nodes(replicas, updated), list_added_nodes(replicas, updated)
        if added and len(added) + len(moved) > 1:
            listed = ", ".join(node.name for node in (*added, *moved))
            raise InputError(
                f"add or move one {added[0].role} node at a time, not {listed}: use `cluster set-replicas`"
            )
        for node in added:
            if neighbors := [other for other in replicas if other.host == node.host]:
                raise InputError(f"host {node.host} already runs {neighbors[0].name}: add {node.name} to another host")
        if len(moved) > 1:
            raise InputError(
                f"move one {moved[0].role} node at a time, not {len(moved)}; a new hostname or port is a move too: "
                f"undo the edits of all but one of {', '.join(node.name for node in moved)}, as in adopted-cluster.toml"
            )
        for node in moved:
            host_name = updated.get_node(node.name).host
            if host_name != node.host and (neighbors := [other for other in replicas if other.host == host_name]):
                raise InputError(f"host {host_name} already runs {neighbors[0].name}: move {node.name} to another host")
    for group in updated.storage_groups.keys() - current.storage_groups.keys():
        host_names = [node.host for node in updated.storage_groups[group]]
        if len(updated.hosts) > 1 and len(set(host_names)) < len(host_names):
            raise InputError(
                f"storage group {group} requires {len(host_names)} different hosts, got {', '.join(host_names)}"
            )
    addresses = {host.name: (host.address, host.listen_host) for host in updated.hosts}
    names_by_address = {host.address: host.name for host in updated.hosts}
    for host in current.hosts:
        if (name := names_by_address.get(host.address, host.name)) != host.name:
            raise InputError(f"host {host.name} cannot be renamed to {name}, because its directory records its name")
    names = [
        host.name for host in current.hosts if addresses.get(host.name) not in (None, (host.address, host.listen_host))
    ]
    if len(names) > 1:
        raise InputError(f"change the address of one host at a time, not of {', '.join(names)}")
    for role in (Role.COORDINATOR, Role.GATEWAY):
        if current.get_nodes(role) and not updated.get_nodes(role):
            raise InputError(f"the last {role} cannot be removed")


def list_replica_sets(config: ClusterConfig) -> list[list[NodeConfig]]:
    return [config.get_nodes(Role.ETCD), *config.storage_groups.values()]


def list_moved_nodes(nodes: Sequence[NodeConfig], updated: ClusterConfig) -> list[NodeConfig]:
    """Return those of ``nodes`` that have another host or address in ``updated``."""
    return [
        node
        for node in nodes
        if ((successor := updated.get_node(node.name)).host, successor.address, successor.peer_port)
        != (node.host, node.address, node.peer_port)
    ]


def list_added_nodes(replicas: Sequence[NodeConfig], updated: ClusterConfig) -> list[NodeConfig]:
    """Return the nodes that ``updated`` adds to the replica set ``replicas``."""
    names = {node.name for node in replicas}
    sets = [nodes for nodes in list_replica_sets(updated) if any(node.name in names for node in nodes)]
    return [node for nodes in sets for node in nodes if node.name not in names]


def _check_loopback_addresses(current: ClusterConfig, updated: ClusterConfig) -> None:
    """A new host on another machine would reach none of the nodes that listen on a loopback address."""
    names = {host.name for host in current.hosts}
    remote = [host for host in updated.hosts if host.name not in names and not is_loopback(host.hostname)]
    local = [node for node in updated.nodes if node.role is not Role.GATEWAY and is_loopback(node.hostname)]
    if remote and local:
        raise InputError(
            f"host {remote[0].name} could not reach {local[0].name} at {local[0].address}: first run "
            f"`tdopf cluster set-address {local[0].host} ADDRESS` with an address that other machines reach"
        )


def _check_replica_names(current: ClusterConfig, updated: ClusterConfig) -> None:
    """Check what no sequence of changes may alter."""
    if updated.cluster_id != current.cluster_id:
        raise InputError(f"cluster_id is {updated.cluster_id!r}; expected {current.cluster_id!r}")
    replica_sets = [(Role.ETCD, current.get_nodes(Role.ETCD), updated.get_nodes(Role.ETCD))]
    for group, nodes in current.storage_groups.items():
        replica_sets.append((Role.STORAGE, nodes, updated.storage_groups.get(group, [])))
    for role, current_nodes, updated_nodes in replica_sets:
        before, after = (sorted(node.name for node in nodes) for nodes in (current_nodes, updated_nodes))
        if not set(before) <= set(after) or (after and not before):
            raise InputError(f"the {role} nodes {before} can be moved or added to, but not removed or renamed")


async def _fetch_configs(
    context: ClusterContext, hosts: Sequence[HostConfig], min_revision: int
) -> list[ClusterConfig]:
    configs = []

    async def fetch_config(host: HostConfig) -> None:
        with suppress(RpcError):
            revision = await context.rpc.call(host.address, GET_CONFIG_REVISION, None, timeout=PROBE_TIMEOUT_SECONDS)
            if revision >= min_revision:
                configs.append(await context.rpc.call(host.address, GET_CONFIG, None, timeout=PROBE_TIMEOUT_SECONDS))

    await asyncio.gather(*map(fetch_config, hosts))
    return configs


def _select_config(configs: list[ClusterConfig], preferred: ClusterConfig) -> ClusterConfig:
    """Return the highest revision's most common content: a supervisor of an earlier release serves unapplied edits."""
    return max(configs, key=lambda config: (config.revision, configs.count(config), config == preferred))
