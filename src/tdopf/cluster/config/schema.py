"""The cluster's configuration: the contents of ``cluster.toml``."""

import ipaddress
from collections import Counter
from collections.abc import Set
from enum import StrEnum
from functools import cached_property
from typing import Annotated, Any, NamedTuple, TypeVar

import msgspec

from tdopf.model.errors import InputError

T = TypeVar("T")

Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*\Z", max_length=64)]
Hostname = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9._:-]+\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]

# The storage group that every cluster has. It has the same role as any other.
FIRST_GROUP = 0
FIRST_REVISION = 1  # Of a new cluster's configuration.
DEFAULT_SITE = "default"


class Role(StrEnum):
    ETCD = "etcd"
    STORAGE = "storage"
    COORDINATOR = "coordinator"
    GATEWAY = "gateway"
    RELAY = "relay"
    WORKER = "worker"


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class HostConfig(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One machine. Its supervisor listens on ``port``."""

    name: Name
    hostname: Hostname
    port: Port
    listen_host: Hostname | None = None  # The interface to bind; by default, each node's own hostname.
    site: Name = DEFAULT_SITE  # Hosts that can be lost together, such as those of one control centre.
    witness: bool = False  # It only votes, and holds a blob only while the other replicas cannot.

    @property
    def address(self) -> Address:
        return Address(self.hostname, self.port)


class NodeConfig(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One process, run by the supervisor of ``host`` and reached at ``hostname:port``."""

    name: Name
    role: Role
    host: Name
    failure_domain: str
    hostname: Hostname
    port: Port
    peer_port: Port | None = None  # etcd members only.
    https: bool = False  # Makes a gateway use HTTPS on loopback too, as it always does elsewhere.
    draining: bool = False  # A draining worker is assigned no feeders.
    storage_group: Annotated[int, msgspec.Meta(ge=0)] = FIRST_GROUP  # The nodes of one group hold the same blobs.

    @property
    def address(self) -> Address:
        return Address(self.hostname, self.port)


class ClusterConfig(msgspec.Struct, frozen=True, dict=True, omit_defaults=True, forbid_unknown_fields=True):
    cluster_id: str
    revision: int  # Supervisors adopt the highest revision that any of them holds.
    hosts: tuple[HostConfig, ...]
    nodes: tuple[NodeConfig, ...]
    settings: dict[str, dict[str, Any]] = {}

    def get_nodes(self, role: Role) -> list[NodeConfig]:
        return [node for node in self.nodes if node.role is role]

    @cached_property
    def storage_groups(self) -> dict[int, list[NodeConfig]]:
        groups: dict[int, list[NodeConfig]] = {FIRST_GROUP: []}
        for node in self.get_nodes(Role.STORAGE):
            groups.setdefault(node.storage_group, []).append(node)
        return groups

    @cached_property
    def _host_sites(self) -> dict[str, str]:
        return {host.name: host.site for host in self.hosts}

    @cached_property
    def has_several_sites(self) -> bool:
        return len(set(self._host_sites.values())) > 1

    @cached_property
    def witness_name(self) -> str | None:
        return next((host.name for host in self.hosts if host.witness), None)

    def get_host_site(self, host_name: str) -> str:
        return self._host_sites.get(host_name, DEFAULT_SITE)

    def get_site(self, node: NodeConfig) -> str:
        return self.get_host_site(node.host)

    def rank_replica_address(self, address: Address, host_name: str | None) -> int:
        """Return the order in which ``host_name`` asks: 0 for its own site, 1 for another and 2 for the witness."""
        node = self._replicas.get(address)
        if node and node.host == self.witness_name:
            return 2
        return int(not (node and host_name and self.get_site(node) == self.get_host_site(host_name)))

    @cached_property
    def _replicas(self) -> dict[Address, NodeConfig]:
        return {node.address: node for node in self.nodes if node.role in (Role.ETCD, Role.STORAGE)}

    def get_storage_addresses(self, group: int) -> list[Address]:
        return [node.address for node in self.storage_groups.get(group, ())]

    def find_majority_groups(self, addresses: Set[Address]) -> set[int]:
        """Return the storage groups of which a majority is among ``addresses``."""
        return {
            group
            for group, nodes in self.storage_groups.items()
            if sum(node.address in addresses for node in nodes) >= compute_majority(len(nodes))
        }

    def list_hostnames(self, host_name: str) -> set[str]:
        return {self.get_host(host_name).hostname, *(node.hostname for node in self.get_host_nodes(host_name))}

    def get_host_nodes(self, host_name: str) -> list[NodeConfig]:
        return [node for node in self.nodes if node.host == host_name]

    def get_node(self, name: str) -> NodeConfig:
        for node in self.nodes:
            if node.name == name:
                return node
        raise InputError(f"cluster.toml has no node named {name!r}")

    def get_host(self, name: str) -> HostConfig:
        for host in self.hosts:
            if host.name == name:
                return host
        raise InputError(f"cluster.toml has no host named {name!r}")

    def get_listen_host(self, node: NodeConfig) -> str:
        return self.get_host(node.host).listen_host or node.hostname

    def uses_https(self, gateway: NodeConfig) -> bool:
        return gateway.https or not is_loopback(self.get_listen_host(gateway))

    def get_gateway_url(self, gateway: NodeConfig) -> str:
        return f"{'https' if self.uses_https(gateway) else 'http'}://{gateway.address}"

    def get_gateway_urls(self) -> list[str]:
        return [self.get_gateway_url(gateway) for gateway in self.get_nodes(Role.GATEWAY)]

    def get_settings(self, section: str, settings_type: type[T]) -> T:
        """Return the table ``[settings.<section>]`` as ``settings_type``, whose fields supply the defaults."""
        try:
            return msgspec.convert(self.settings.get(section, {}), settings_type, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"cluster.toml: [settings.{section}]: {error}") from error

    def find_problems(self) -> list[str]:
        """Return every inconsistency between the hosts and nodes."""
        addresses = [host.address for host in self.hosts] + [node.address for node in self.nodes]
        addresses += [Address(node.hostname, node.peer_port) for node in self.nodes if node.peer_port]
        unique_values = {
            "host name": [host.name for host in self.hosts],
            "node name": [node.name for node in self.nodes],
            "address": [str(address) for address in addresses],
        }
        problems = [
            f"{kind} {value} is used {count} times"
            for kind, values in unique_values.items()
            for value, count in Counter(values).items()
            if count > 1
        ]
        for node in self.nodes:
            if node.host not in unique_values["host name"]:
                problems.append(f"node {node.name}: host {node.host!r} is not listed in hosts")
            if node.role is Role.ETCD and node.peer_port is None:
                problems.append(f"node {node.name}: an etcd member requires peer_port")
        for group, nodes in self.storage_groups.items():
            if group != FIRST_GROUP and len(nodes) != (expected_count := len(self.storage_groups[FIRST_GROUP])):
                problems.append(f"storage group {group} has {len(nodes)} nodes; expected {expected_count}")
        return problems + self._find_witness_problems()

    def _find_witness_problems(self) -> list[str]:
        if len(names := [host.name for host in self.hosts if host.witness]) > 1:
            return [f"only one host may be a witness, not {', '.join(names)}"]
        nodes = [node for node in self.nodes if node.host == self.witness_name]
        problems = []
        if others := [node.name for node in nodes if node.role not in (Role.ETCD, Role.STORAGE)]:
            problems.append(f"witness {names[0]} may run only etcd and storage nodes, not {', '.join(others)}")
        for group, replicas in self.storage_groups.items() if nodes else ():
            if 0 < len(replicas) < compute_majority(len(replicas)) + sum(node in nodes for node in replicas):
                problems.append(f"storage group {group} has no majority without witness {names[0]}")
        return problems


def is_loopback(hostname: str) -> bool:
    try:
        return ipaddress.ip_address(hostname).is_loopback
    except ValueError:
        return hostname == "localhost"


def compute_majority(member_count: int) -> int:
    return member_count // 2 + 1
