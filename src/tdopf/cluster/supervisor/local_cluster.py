"""Starting, inspecting and stopping a whole cluster on one machine. These functions block."""

import asyncio
import fcntl
from collections.abc import Awaitable, Callable, Collection
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.provisioning import initialize_single_host
from tdopf.cluster.config.schema import Address, ClusterConfig, HostConfig, Role
from tdopf.cluster.etcd.binary import find_etcd
from tdopf.cluster.etcd.membership import find_voter_id, list_members
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.versions import read_data_version
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.settings import validate_settings
from tdopf.cluster.supervisor import ports
from tdopf.cluster.supervisor.config_changes import rebase_edit
from tdopf.cluster.supervisor.config_exchange import check_transition
from tdopf.cluster.supervisor.daemon import get_supervisor_pid, spawn_supervisor, stop_supervisor
from tdopf.cluster.supervisor.host_certificates import extend_own_certificate
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.operations import start_node, stop_node
from tdopf.cluster.supervisor.status import (
    READY_TIMEOUT_SECONDS,
    ClusterStatus,
    get_cluster_status,
    wait_until_ready,
    wait_until_ready_or_blocked,
)
from tdopf.cpu import count_cores
from tdopf.filesystem.durability import create_directory
from tdopf.model.errors import InputError

T = TypeVar("T")

LOCAL_HOST_NAME = "local"

_MAX_DEFAULT_DOMAIN_COUNT = 8


def run_with_context(path: Path, operation: Callable[[ClusterContext], Awaitable[T]]) -> T:
    """Run ``operation`` with the clients of the cluster directory at ``path``, on a new event loop."""

    async def run_operation() -> T:
        async with ClusterContext(ClusterDirectory(path)) as context:
            context.directory.check_format_version()
            return await operation(context)

    return asyncio.run(run_operation())


def start_local_cluster(
    path: Path,
    *,
    worker_count: int | None = None,
    port: int | None = None,
    failure_domain_count: int | None = None,
    replica_count: int | None = None,
    use_relays: bool | None = None,
    settings: dict[str, dict[str, Any]] | None = None,
    roles: Collection[Role] = tuple(Role),
    stop_with_caller: bool = False,
    timeout: float = READY_TIMEOUT_SECONDS,
) -> ClusterStatus:
    """Create or restart the cluster in ``path``, and return when every node serves.

    An option that is None keeps an existing cluster's value; ``roles`` applies to a new one only.
    A running cluster is left running, unless the options or an edit of ``cluster.toml`` change its configuration.
    With ``stop_with_caller``, the cluster stops when the calling process exits, even if it is killed.
    """
    directory = ClusterDirectory(path)
    # Fails early, and downloads if necessary, for the data of each member.
    for data_version in {read_data_version(data) for data in directory.nodes_directory.glob("etcd-*/data")} or {None}:
        find_etcd(data_version)
    try:
        create_directory(directory.path)
    except OSError as error:
        raise InputError(f"cannot create the data directory {path}: {error.strerror}") from error
    with ExitStack() as on_failure:
        with (directory.path / "start.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            existing = _read_local_config(directory)
            if existing is None:
                replica_count = replica_count or 3
                worker_count = count_cores() if worker_count is None else worker_count
                default_domain_count = max(replica_count, min(worker_count, _MAX_DEFAULT_DOMAIN_COUNT))
                failure_domain_count = failure_domain_count or default_domain_count
                config = _plan_services(_name_domains(failure_domain_count), replica_count)
            else:
                config = _read_local_edit(directory, existing, replica_count)
            domains = _name_domains(failure_domain_count or 0)
            config = layout.merge_settings(_plan_workers(config, worker_count, domains, use_relays), settings or {})
            if existing is None:
                config = layout.remove_nodes(config, {node.name for node in config.nodes if node.role not in roles})
            validate_settings(config)
            has_new_port = any(port not in (None, node.port) for node in config.get_nodes(Role.GATEWAY)[:1])
            if config != existing or has_new_port or get_supervisor_pid(directory) is None:
                if port and all(port != node.port for node in (existing or config).get_nodes(Role.GATEWAY)):
                    ports.reserve_gateway_port([port])[1].close()  # A port in use must not stop a running cluster.
                stop_supervisor(directory)
                on_failure.callback(stop_supervisor, directory)
                _launch_cluster(directory, config, port, stop_with_caller)
        member_names = {member.name for member in config.get_nodes(Role.ETCD)}
        resume_command = run_with_context(
            path, lambda context: wait_until_ready_or_blocked(context, _wait_for_nodes(context, timeout), member_names)
        )
        on_failure.pop_all()
    if resume_command:
        raise ClusterError(f"the supervisor runs, but etcd may have lost data, and waits for:\n  {resume_command}")
    return read_cluster_status(path)


def read_cluster_status(path: Path) -> ClusterStatus:
    return run_with_context(path, get_cluster_status)


def stop_cluster(path: Path) -> bool:
    """Stop this machine's processes of the cluster in ``path``, keeping its data; return whether any were running."""
    directory = ClusterDirectory(path)
    directory.read_host_name()
    return stop_supervisor(directory)


async def _wait_for_nodes(context: ClusterContext, timeout: float) -> None:
    """A recovery starts an etcd member with its former peer URL. A restart beside the others gives it the new one."""
    await wait_until_ready(context, context.config.nodes, timeout)
    members = context.config.get_nodes(Role.ETCD)
    with suppress(EtcdError):  # The operator may have stopped a majority.
        for member in members if len(members) > 1 else ():
            if not find_voter_id(await list_members(context.etcd), member):
                await stop_node(context, member.name)
                await start_node(context, member.name)
                await wait_until_ready(context, members, timeout)


def _read_local_config(directory: ClusterDirectory) -> ClusterConfig | None:
    if not (directory.config_path.exists() or directory.has_adopted_config()):
        return None
    directory.check_format_version()
    config = directory.read_config()
    if [host.name for host in config.hosts] != [LOCAL_HOST_NAME]:
        raise InputError(f"{directory.config_path} describes several hosts: start each of them with `tdopf node`")
    return config


def _read_local_edit(directory: ClusterDirectory, current: ClusterConfig, replica_count: int | None) -> ClusterConfig:
    """Return ``current`` with the edit of ``cluster.toml``, if there is one."""
    if replica_count not in (None, current_count := len(current.get_nodes(Role.ETCD))):
        raise InputError(f"--replicas is {replica_count}, but {directory.path} was created with {current_count}")
    if not directory.has_unapplied_edit(current):
        return current
    edited = rebase_edit(directory, directory.read_edited_config(), current)
    check_transition(current, edited)
    for gateway in edited.get_nodes(Role.GATEWAY):
        if not ports.is_port_free(Address(listen_host := edited.get_listen_host(gateway), 0)):
            raise InputError(f"{directory.config_path}: {gateway.name} cannot listen on {listen_host} on this machine")
    return edited


def _name_domains(domain_count: int) -> list[str]:
    return [f"domain-{index}" for index in range(domain_count)]


def _plan_services(domains: list[str], replica_count: int) -> ClusterConfig:
    host = HostConfig(LOCAL_HOST_NAME, ports.choose_loopback_hostname(), layout.DEFAULT_SUPERVISOR_PORT)
    host = replace(host, port=next(layout.iterate_unused_ports(layout.create_config([]), host, ports.is_port_free)))
    domain_hosts = dict.fromkeys(domains, host.name)
    return layout.add_service_nodes(layout.create_config([host]), domain_hosts, replica_count, ports.is_port_free)


def _plan_workers(
    config: ClusterConfig, worker_count: int | None, domains: list[str], use_relays: bool | None
) -> ClusterConfig:
    initial_workers = config.get_nodes(Role.WORKER)
    if domains:
        config = layout.assign_failure_domains(config, domains)
    if worker_count is not None:
        config = layout.scale_workers(config, LOCAL_HOST_NAME, worker_count, domains, ports.is_port_free)
        config = layout.remove_nodes(config, {node.name for node in config.nodes if node.draining})
    if use_relays is None and config.get_nodes(Role.WORKER) == initial_workers:
        return config
    return layout.assign_relays(config, use_relays, ports.is_port_free)


def _launch_cluster(
    directory: ClusterDirectory, config: ClusterConfig, first_port: int | None, stop_with_caller: bool
) -> None:
    """Assign the gateways' ports, store ``config``, and start a supervisor that inherits the ports' locks."""
    is_new = _read_local_config(directory) is None
    with ExitStack() as locks:
        descriptors = []
        for index, gateway in enumerate(config.get_nodes(Role.GATEWAY)):
            if first_port is None:
                candidates = ports.sample_gateway_ports() if is_new else [gateway.port]
            else:
                candidates = [min(first_port + index, 65535), *(ports.sample_gateway_ports() if index else ())]
            gateway = replace(gateway, hostname=ports.GATEWAY_HOSTNAME) if is_new else gateway
            port, lock = ports.reserve_gateway_port(candidates, config.get_listen_host(gateway))
            descriptors.append(locks.enter_context(lock).fileno())
            config = layout.replace_nodes(config, [replace(gateway, port=port)])
        if is_new:
            initialize_single_host(directory, config)
        extend_own_certificate(directory, config)
        if config != directory.read_config():
            directory.write_config(replace(config, revision=config.revision + 1), replaces_edit=True)
        spawn_supervisor(directory, descriptors, stop_with_caller=stop_with_caller)
