"""Which machine runs a host. docs/design/etcd-safety.md has the argument.

A machine's identity is its *generation*, a number above that of every earlier machine of the host. A machine is
*retired* once a higher generation of its host is known.
"""

from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from tdopf.cluster.config.schema import FIRST_GROUP, ClusterConfig, Role, compute_majority
from tdopf.filesystem.durability import create_directory, write_durably

Key = TypeVar("Key")

# Of a machine that ran its host under directory version 4 or earlier, until the other hosts have reached it.
UPGRADED_GENERATION = 1
UNTAGGED = 0  # The tag of an etcd voter that founded the cluster, or that directory version 4 or earlier added.


class MachineView(msgspec.Struct, frozen=True):
    """Accompanies each reply that counts for a majority. Directory version 4 and earlier have the default."""

    generation: int = 0
    known_generations: dict[str, int] = {}  # Of the machines of the same replica set, by the caller's name for each.


class MachineRecord(msgspec.Struct, frozen=True):
    host_name: str = ""
    hardware_addresses: frozenset[str] = frozenset()
    known_generations: dict[str, int] = {}
    start_time_ns: int = 0  # Of the last supervisor. It increases even if the clock is set back.
    generation: int = 0  # 0 until the other hosts have reached this machine at its host's address.
    is_registered: bool = False  # Every majority of the configuration's voters has a host that knows ``generation``.
    admitted_nodes: frozenset[str] = frozenset()  # The replicas for whose replica set the same holds.
    voter_tag: int | None = None  # Of this machine's own etcd voter; None while the voter is a predecessor's.
    has_inherited_voter: bool = False  # A recovery has started the predecessor's voter on this machine.

    @property
    def has_foreign_voter(self) -> bool:
        """Whether the host's former machine may still run the etcd voter."""
        return self.voter_tag is None and not self.has_inherited_voter


class MachineStore:
    """The host's ``MachineRecord``. Only its supervisor updates it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._path = directory / "record.json"
        self._version: tuple[int, int] | None = None
        self.record = MachineRecord()
        self.load_record()

    def load_record(self) -> None:
        """Read the file if it has changed. A missing or damaged one leaves ``record`` as it is."""
        with suppress(OSError, msgspec.DecodeError):
            status = self._path.stat()
            if (version := (status.st_ino, status.st_mtime_ns)) != self._version:
                self.record, self._version = msgspec.json.decode(self._path.read_bytes(), type=MachineRecord), version

    def update_record(self, **fields: Any) -> None:
        """Change ``record`` once the file has changed."""
        if (record := replace(self.record, **fields)) != self.record:
            create_directory(self.directory)
            write_durably(self._path, msgspec.json.encode(record))
            self.record = record

    def get_view(self, host_names: Mapping[str, str]) -> MachineView:
        """``host_names`` has the host of each replica, by the caller's name for it."""
        known = self.record.known_generations
        generations = {replica: known[name] for replica, name in host_names.items() if name in known}
        return MachineView(self.record.generation, generations)


def select_retired(views: Mapping[Key, MachineView]) -> set[Key]:
    """Return the replicas for whose host any of ``views`` knows a higher generation. ``str`` of a key is its name."""
    return {
        key
        for key, view in views.items()
        if any(other.known_generations.get(str(key), 0) > view.generation for other in views.values())
    }


def intersects_every_majority(replica_hosts: Sequence[str], own_host_name: str, other_host_names: Set[str]) -> bool:
    """Return whether every majority of the replicas, whose hosts are ``replica_hosts``, has one on another given host.

    A host that has a majority by itself needs no other.
    """
    majority = compute_majority(len(replica_hosts))
    remaining_count = sum(name == own_host_name or name not in other_host_names for name in replica_hosts)
    return remaining_count < majority or replica_hosts.count(own_host_name) >= majority


def list_voter_hosts(config: ClusterConfig) -> list[str]:
    """Return the names of the hosts whose supervisors vote on the successor of ``config``."""
    replicas = config.get_nodes(Role.ETCD) or config.storage_groups[FIRST_GROUP]
    return list(dict.fromkeys(node.host for node in replicas)) or [host.name for host in config.hosts]
