"""The next safe step toward a host's new address, or a higher replica count. It is no change once that is reached."""

from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role, compute_majority
from tdopf.model.errors import InputError


def plan_address_step(config: ClusterConfig, host_name: str, hostname: str, moves_gateways: bool) -> ClusterConfig:
    """Move the supervisor, each replica, coordinator and gateway, and the workers of each failure domain in turn."""
    moved = layout.set_hostname(config, host_name, hostname)
    if moved.hosts != config.hosts:
        return replace(config, hosts=moved.hosts)
    nodes = [
        node for node in moved.nodes if node not in config.nodes and (moves_gateways or node.role is not Role.GATEWAY)
    ]
    if single := [node for node in nodes if node.role not in (Role.WORKER, Role.RELAY)]:
        return layout.replace_nodes(config, single[:1])
    return layout.replace_nodes(config, [node for node in nodes if node.failure_domain == nodes[0].failure_domain])


def plan_replica_step(config: ClusterConfig, replica_count: int) -> ClusterConfig:
    """Separate the replicas that share a host, add the missing ones, and then the coordinators and gateways."""
    members = config.get_nodes(Role.ETCD)
    replica_sets = [nodes for nodes in (members, *config.storage_groups.values()) if nodes]
    if (current_count := max(map(len, replica_sets))) > replica_count:
        raise InputError(f"the cluster has {current_count} replicas, which cannot be reduced to {replica_count}")
    if len(config.hosts) < replica_count:
        raise InputError(
            f"{replica_count} replicas require at least {replica_count} hosts, got {len(config.hosts)}: "
            "use `cluster add-host` first"
        )
    for nodes in replica_sets:
        if shared := [
            node for index, node in enumerate(nodes) if any(each.host == node.host for each in nodes[:index])
        ]:
            return layout.move_node(config, shared[-1].name, _choose_host(config, nodes))
    if 0 < len(members) < replica_count:
        return _add_node(config, Role.ETCD, _choose_host(config, members))
    if 0 < len(config.get_nodes(Role.STORAGE)) < replica_count * len(config.storage_groups):
        for group, nodes in config.storage_groups.items():
            config = layout.add_storage_node(config, _choose_host(config, nodes), group)
        return config
    return _add_services(config, replica_count)


def _add_services(config: ClusterConfig, replica_count: int) -> ClusterConfig:
    """Let both roles survive the loss of as many hosts as the replicas do, as in a new cluster."""
    while 0 < len({node.host for node in config.get_nodes(Role.COORDINATOR)}) < compute_majority(replica_count):
        config = _add_node(config, Role.COORDINATOR, _choose_host(config, config.get_nodes(Role.COORDINATOR)))
    gateways = config.get_nodes(Role.GATEWAY)
    for member in config.get_nodes(Role.ETCD) if gateways else ():
        if member.host not in (config.witness_name, *(gateway.host for gateway in gateways)):
            config = _add_node(config, Role.GATEWAY, member.host)
            config = layout.assign_usual_gateway_port(config, gateways)
    return config


def _add_node(config: ClusterConfig, role: Role, host_name: str) -> ClusterConfig:
    return layout.add_nodes(config, role, host_name, [layout.get_failure_domain(config, host_name)])


def _choose_host(config: ClusterConfig, nodes: list[NodeConfig]) -> str:
    """Return a host without one of ``nodes``, in the site with the fewest of them.

    It has the fewest nodes of their role and, if possible, an etcd member.
    """
    excluded = {node.host for node in nodes}
    if nodes[0].role is Role.COORDINATOR or len(nodes) < 2:  # Two storage nodes need both to hold every blob.
        excluded |= {host.name for host in config.hosts if host.witness}
    names = [host.name for host in config.hosts if host.name not in excluded]
    sites = list(map(config.get_site, nodes))
    role_hosts, member_hosts = ([node.host for node in config.get_nodes(role)] for role in (nodes[0].role, Role.ETCD))
    return min(
        names,
        key=lambda name: (sites.count(config.get_host_site(name)), role_hosts.count(name), name not in member_hosts),
    )
