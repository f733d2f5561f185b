"""Assignment of nodes to hosts, failure domains and ports. Each function returns a new configuration."""

import itertools
import secrets
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from tdopf.cluster.config.schema import (
    FIRST_GROUP,
    FIRST_REVISION,
    Address,
    ClusterConfig,
    HostConfig,
    NodeConfig,
    Role,
    compute_majority,
    is_loopback,
)
from tdopf.cluster.config.sites import find_essential_site, interleave_sites, require_sites
from tdopf.model.errors import InputError

DEFAULT_SUPERVISOR_PORT = 7400
DEFAULT_GATEWAY_PORT = 7380
RELAY_WORKER_THRESHOLD = 64  # Above this worker count, relays run by default.
REPLICA_COUNTS = (3, 5, 7)

PortFilter = Callable[[Address], bool]


class _RelaySetting(msgspec.Struct, frozen=True):
    """The one field of ``CoordinatorSettings`` that affects the layout."""

    use_relays: bool = True


def accept_any_port(_: Address) -> bool:
    return True


def parse_host(text: str, listen_host: str | None = None) -> HostConfig:
    """Parse ``[NAME=]ADDRESS[:PORT]``; the name defaults to the address."""
    name, _, location = text.rpartition("=")
    try:
        url = urlsplit(f"//{location}")
        fields = {"name": name or url.hostname, "hostname": url.hostname, "port": url.port or DEFAULT_SUPERVISOR_PORT}
        if url.netloc != location or url.username:
            raise ValueError("the address is not a host name or an IP address")
        return msgspec.convert(fields | {"listen_host": listen_host}, HostConfig)
    except (ValueError, msgspec.ValidationError) as error:
        raise InputError(f"host {text!r} is not of the form [NAME=]ADDRESS[:PORT]: {error}") from error


def create_config(hosts: Sequence[HostConfig]) -> ClusterConfig:
    return ClusterConfig(cluster_id=secrets.token_hex(8), revision=FIRST_REVISION, hosts=tuple(hosts), nodes=())


def merge_settings(config: ClusterConfig, settings: dict[str, dict[str, Any]]) -> ClusterConfig:
    merged = {section: config.settings.get(section, {}) | values for section, values in settings.items()}
    return replace(config, settings=config.settings | merged)


def add_nodes(
    config: ClusterConfig,
    role: Role,
    host_name: str,
    failure_domains: Sequence[str],
    is_port_free: PortFilter = accept_any_port,
) -> ClusterConfig:
    """Add one node per entry of ``failure_domains``, with the lowest unused names and ports."""
    host = config.get_host(host_name)
    used_names = {node.name for node in config.nodes}
    names = (name for index in itertools.count() if (name := f"{role}-{index}") not in used_names)
    ports = iterate_unused_ports(config, host, is_port_free)
    nodes = [_create_node(next(names), role, host, domain, ports) for domain in failure_domains]
    return replace(config, nodes=(*config.nodes, *nodes))


def add_service_nodes(
    config: ClusterConfig,
    domain_hosts: dict[str, str],
    replica_count: int = 3,
    is_port_free: PortFilter = accept_any_port,
) -> ClusterConfig:
    """Add the replicas to the first failure domains, and the coordinators and gateways to the last ones.

    Every role survives the loss of as many domains as the replicas do, and is spread over the sites. ``domain_hosts``
    maps each failure domain to the name of its host.
    """
    majority = compute_majority(replica_count)
    counts = {Role.ETCD: replica_count, Role.STORAGE: replica_count, Role.COORDINATOR: majority, Role.GATEWAY: majority}
    for role, count in counts.items():
        is_replica = role in (Role.ETCD, Role.STORAGE)
        hosts = config.hosts if is_replica else [host for host in reversed(config.hosts) if not host.witness]
        names = [host.name for host in interleave_sites(hosts)]
        domains = list(domain_hosts if is_replica else reversed(domain_hosts))
        domains = [domain for name in names for domain in domains if domain_hosts[domain] == name]
        for domain in itertools.islice(itertools.cycle(domains), count):
            config = add_nodes(config, role, domain_hosts[domain], [domain], is_port_free)
    return config


def assign_failure_domains(config: ClusterConfig, domains: Sequence[str]) -> ClusterConfig:
    """Spread the nodes of a one-machine cluster over ``domains``, role by role."""
    cycles = {role: _cycle_domains(role, domains) for role in Role}
    return replace_nodes(config, [replace(node, failure_domain=next(cycles[node.role])) for node in config.nodes])


def scale_workers(
    config: ClusterConfig,
    host_name: str,
    worker_count: int,
    failure_domains: Sequence[str] = (),
    is_port_free: PortFilter = accept_any_port,
) -> ClusterConfig:
    """Give the host ``worker_count`` active workers: mark the surplus as draining, or fill its smallest domains."""
    nodes = config.get_host_nodes(host_name)
    workers = [node for node in nodes if node.role is Role.WORKER]
    marked = [replace(worker, draining=index >= worker_count) for index, worker in enumerate(workers)]
    candidates = failure_domains or sorted({node.failure_domain for node in nodes}) or [host_name]
    domain_sizes = Counter(worker.failure_domain for worker in workers)
    new_domains = []
    for _ in range(worker_count - len(workers)):
        new_domains.append(min(candidates, key=lambda domain: domain_sizes[domain]))
        domain_sizes[new_domains[-1]] += 1
    return add_nodes(replace_nodes(config, marked), Role.WORKER, host_name, new_domains, is_port_free)


def assign_relays(
    config: ClusterConfig, use_relays: bool | None = None, is_port_free: PortFilter = accept_any_port
) -> ClusterConfig:
    """Give every failure domain that has workers one relay, or none.

    ``use_relays`` is recorded in ``coordinator.use_relays``. Unless that is off, a large cluster has relays.
    """
    workers, relays = config.get_nodes(Role.WORKER), config.get_nodes(Role.RELAY)
    is_enabled = config.get_settings("coordinator", _RelaySetting).use_relays
    if use_relays is None:
        use_relays = bool(relays) or (is_enabled and len(workers) > RELAY_WORKER_THRESHOLD)
    elif use_relays != is_enabled:
        config = merge_settings(config, {"coordinator": {"use_relays": use_relays}})
    domain_hosts = {worker.failure_domain: worker.host for worker in workers if use_relays}
    config = remove_nodes(config, {relay.name for relay in relays if relay.failure_domain not in domain_hosts})
    for domain, host_name in domain_hosts.items():
        if all(relay.failure_domain != domain for relay in relays):
            config = add_nodes(config, Role.RELAY, host_name, [domain], is_port_free)
    return config


def assign_worker_coordinator(config: ClusterConfig, is_port_free: PortFilter = accept_any_port) -> ClusterConfig:
    """Add a coordinator to a host with workers, if none has one.

    A coordinator solves only on workers of its own build. This one has some in any order of a rolling upgrade.
    """
    workers = [worker for worker in config.get_nodes(Role.WORKER) if not worker.draining]
    host_names = {coordinator.host for coordinator in config.get_nodes(Role.COORDINATOR)}
    if not (workers and host_names) or any(worker.host in host_names for worker in workers):
        return config
    return add_nodes(config, Role.COORDINATOR, workers[0].host, [workers[0].failure_domain], is_port_free)


def plan_deployment(
    hosts: Sequence[HostConfig],
    workers_per_host: int,
    *,
    replica_count: int | None = None,
    gateway_port: int,
    use_relays: bool | None = None,
) -> ClusterConfig:
    """Return a new cluster in which each host is a failure domain, by default with as many replicas as fit.

    A count that survives the loss of any site is preferred to a higher one that does not.
    """
    require_sites((), hosts)
    replica_hosts = interleave_sites(hosts)
    counts = [count for count in REPLICA_COUNTS if count <= len(hosts)]
    safe_counts = [count for count in counts if not find_essential_site([host.site for host in replica_hosts[:count]])]
    replica_count = replica_count or max(safe_counts or counts, default=3)
    if len(hosts) < replica_count:
        raise InputError(f"{replica_count} replicas require at least {replica_count} hosts, got {len(hosts)}")
    config = add_service_nodes(create_config(hosts), {host.name: host.name for host in hosts}, replica_count)
    # With a gateway of its own, any single replica can serve the saved results.
    gateway_hosts = {gateway.host for gateway in config.get_nodes(Role.GATEWAY)}
    for host in reversed(replica_hosts[:replica_count]):
        if host.name not in gateway_hosts and not host.witness:
            config = add_nodes(config, Role.GATEWAY, host.name, [host.name])
    config = replace_nodes(config, [replace(node, port=gateway_port) for node in config.get_nodes(Role.GATEWAY)])
    for host in hosts:
        config = scale_workers(config, host.name, 0 if host.witness else workers_per_host)
    return assign_relays(config, use_relays)


def add_host(config: ClusterConfig, host: HostConfig, worker_count: int) -> ClusterConfig:
    require_sites(config.hosts, [host])
    if len(config.hosts) == 1:  # Its simulated failure domains would keep a feeder's standby on the same machine.
        nodes = [node for node in config.nodes if node.role is not Role.RELAY]
        config = replace_nodes(config, [replace(node, failure_domain=node.host) for node in nodes])
    config = scale_workers(replace(config, hosts=(*config.hosts, host)), host.name, worker_count)
    return assign_worker_coordinator(assign_relays(config))


def add_storage_group(
    config: ClusterConfig, host_names: Sequence[str] = (), is_port_free: PortFilter = accept_any_port
) -> ClusterConfig:
    """Add a group of the first one's size on ``host_names``, by default in the domains with the fewest replicas.

    Those are spread over the sites.
    """
    replica_count, group = len(config.storage_groups[FIRST_GROUP]), max(config.storage_groups) + 1
    if host_names and not len(host_names) == len(set(host_names)) == replica_count:
        raise InputError(f"a storage group requires {replica_count} different hosts, got {', '.join(host_names)}")
    domain_hosts: dict[str, str] = {}
    for name in host_names or [host.name for host in config.hosts]:
        domains = [node.failure_domain for node in config.get_host_nodes(name)] or [name]
        domain_hosts |= dict.fromkeys(domains if len(config.hosts) == 1 else domains[:1], name)
    if len(domain_hosts) < replica_count:
        raise InputError(f"a storage group requires {replica_count} failure domains, got {', '.join(domain_hosts)}")
    replica_counts = Counter(node.failure_domain for node in config.get_nodes(Role.STORAGE))
    sites: list[str] = []
    for _ in range(replica_count):
        ranks = {
            domain: (sites.count(config.get_host_site(name)), replica_counts[domain])
            for domain, name in domain_hosts.items()
        }
        domain = min(ranks, key=ranks.__getitem__)
        sites.append(config.get_host_site(domain_hosts[domain]))
        config = add_nodes(config, Role.STORAGE, domain_hosts.pop(domain), [domain], is_port_free)
    return replace_nodes(config, [replace(node, storage_group=group) for node in config.nodes[-replica_count:]])


def remove_host(config: ClusterConfig, host_name: str) -> ClusterConfig:
    host, nodes = config.get_host(host_name), config.get_host_nodes(host_name)
    if names := list_essential_nodes(config, host_name):
        raise InputError(f"host {host_name} still runs {', '.join(names)}: move each with `cluster move-node` first")
    config = remove_nodes(config, {node.name for node in nodes})
    return assign_worker_coordinator(replace(config, hosts=tuple(other for other in config.hosts if other != host)))


def list_essential_nodes(config: ClusterConfig, host_name: str) -> list[str]:
    """Return the host's nodes, without its workers, its relay, and a coordinator beyond the usual count."""
    other_count = sum(node.host != host_name for node in config.get_nodes(Role.COORDINATOR))
    optional_roles = {Role.WORKER, Role.RELAY}
    if other_count >= compute_majority(len(config.get_nodes(Role.ETCD))):
        optional_roles.add(Role.COORDINATOR)
    return [node.name for node in config.get_host_nodes(host_name) if node.role not in optional_roles]


def set_hostname(config: ClusterConfig, host_name: str, hostname: str) -> ClusterConfig:
    """Move the host and all of its nodes to ``hostname``, with the same ports."""
    host = config.get_host(host_name)
    moved = replace(host, hostname=parse_host(f"{host_name}={Address(hostname, host.port)}").hostname)
    config = replace(config, hosts=tuple(moved if each == host else each for each in config.hosts))
    return replace_nodes(config, [replace(node, hostname=moved.hostname) for node in config.get_host_nodes(host_name)])


def reduce_to_host(config: ClusterConfig, host_name: str, hostname: str | None, worker_count: int) -> ClusterConfig:
    """Return a cluster of one host, at ``hostname`` if given. It gets a node of each role and group that it lacks."""
    config = set_hostname(config, host_name, hostname) if hostname else config
    reduced = replace(config, hosts=(config.get_host(host_name),), nodes=tuple(config.get_host_nodes(host_name)))
    for group in config.storage_groups.keys() if config.get_nodes(Role.STORAGE) else ():
        if not reduced.storage_groups.get(group):
            reduced = add_storage_node(reduced, host_name, group)
    for role, count in {Role.COORDINATOR: 1, Role.GATEWAY: 1, Role.WORKER: worker_count}.items():
        if config.get_nodes(role) and not reduced.get_nodes(role):
            reduced = add_nodes(reduced, role, host_name, [host_name] * count)
            if role is Role.GATEWAY:
                reduced = assign_usual_gateway_port(reduced, config.get_nodes(role))
    return reduced


def assign_usual_gateway_port(config: ClusterConfig, gateways: Sequence[NodeConfig]) -> ClusterConfig:
    """Give the last node, a new gateway, the port of most remote ``gateways``, unless its host uses that port."""
    ports = [node.port for node in gateways if not is_loopback(node.hostname)]
    port, gateway = statistics.mode(ports or [DEFAULT_GATEWAY_PORT]), config.nodes[-1]
    used_ports = {each for node in config.get_host_nodes(gateway.host) for each in (node.port, node.peer_port)}
    is_used = port in used_ports or port == config.get_host(gateway.host).port
    return config if is_used else replace_nodes(config, [replace(gateway, port=port)])


def add_storage_node(config: ClusterConfig, host_name: str, group: int) -> ClusterConfig:
    config = add_nodes(config, Role.STORAGE, host_name, [get_failure_domain(config, host_name)])
    return replace_nodes(config, [replace(config.nodes[-1], storage_group=group)])


def get_failure_domain(config: ClusterConfig, host_name: str) -> str:
    return next((node.failure_domain for node in config.get_host_nodes(host_name)), host_name)


def move_node(config: ClusterConfig, node_name: str, host_name: str) -> ClusterConfig:
    node, host = config.get_node(node_name), config.get_host(host_name)
    if node.host == host_name:
        return config
    replicas = [
        other.name
        for other in config.get_host_nodes(host_name)
        if (other.role, other.storage_group) == (node.role, node.storage_group)
    ]
    if replicas and node.role in (Role.ETCD, Role.STORAGE):
        raise InputError(
            f"host {host_name} already runs {replicas[0]}, so its loss would cost two replicas: "
            f"move {node_name} to another host, or add one with `cluster add-host`"
        )
    # A gateway keeps its port, or takes the next unused one if the host already has a gateway.
    base_port = node.port - 1 if node.role is Role.GATEWAY else host.port
    ports = iterate_unused_ports(config, replace(host, port=base_port), lambda address: address != host.address)
    moved = _create_node(node.name, node.role, host, get_failure_domain(config, host_name), ports)
    return replace_nodes(config, [replace(moved, storage_group=node.storage_group, https=node.https)])


def replace_nodes(config: ClusterConfig, nodes: Sequence[NodeConfig]) -> ClusterConfig:
    replacements = {node.name: node for node in nodes}
    return replace(config, nodes=tuple(replacements.get(node.name, node) for node in config.nodes))


def remove_nodes(config: ClusterConfig, names: Collection[str]) -> ClusterConfig:
    return replace(config, nodes=tuple(node for node in config.nodes if node.name not in names))


def _cycle_domains(role: Role, domains: Sequence[str]) -> Iterator[str]:
    return itertools.cycle(reversed(domains) if role in (Role.COORDINATOR, Role.GATEWAY) else domains)


def _create_node(name: str, role: Role, host: HostConfig, failure_domain: str, ports: Iterator[int]) -> NodeConfig:
    port, peer_port = next(ports), next(ports) if role is Role.ETCD else None
    return NodeConfig(name, role, host.name, failure_domain, host.hostname, port, peer_port)


def iterate_unused_ports(config: ClusterConfig, host: HostConfig, is_port_free: PortFilter) -> Iterator[int]:
    used_ports = {port for node in config.get_host_nodes(host.name) for port in (node.port, node.peer_port)}
    for port in range(host.port + 1, 65536):
        if port not in used_ports and is_port_free(Address(host.hostname, port)):
            yield port
    raise InputError(f"host {host.name} has no free port above {host.port} on {host.hostname}")
