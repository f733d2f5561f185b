"""Registers this machine with the other hosts, and retires it when they know a later one.

Only an answer retires a machine, and a registered machine needs no answer, so no timeout ever stops a node.
See docs/design/etcd-safety.md.
"""

import asyncio
import logging
import random
import time
import uuid
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.machines import (
    UNTAGGED,
    UPGRADED_GENERATION,
    MachineRecord,
    intersects_every_majority,
    list_voter_hosts,
)
from tdopf.cluster.config.schema import Address, NodeConfig, Role, compute_majority
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.hardware import read_hardware_addresses
from tdopf.cluster.supervisor.messages import (
    EXCHANGE_MACHINES,
    GET_INSTANCE_ID,
    PROBE_HOST,
    HostProbeRequest,
    InstanceId,
    MachineReply,
    MachineState,
)
from tdopf.cluster.transport.client import CONNECT_TIMEOUT_SECONDS, RpcClient
from tdopf.cluster.transport.method import Method, Reply, Request, RpcError, is_remote_error
from tdopf.cluster.transport.server import Handlers
from tdopf.filesystem.origin import is_copied_directory, mark_as_original

logger = logging.getLogger(__name__)

_GENERATION_SPREAD = 1 << 24  # Separates two machines that choose a generation at once.
_CALLBACK_TIMEOUT_SECONDS = CONNECT_TIMEOUT_SECONDS + PROBE_TIMEOUT_SECONDS  # It includes a name lookup.


class MachineRegistry:
    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._context = context
        self._store = context.directory.machine
        self._host_name = host_name
        self._instance = InstanceId(host_name, uuid.uuid4().hex)
        self._states: dict[str, MachineState] = {}  # The highest that any exchange has had, by host name.
        self._exchange_count = 0
        self._replies: dict[str, MachineReply | None] = {}  # Of the last exchange; None from an earlier release.
        self._open_record()
        # While this is set, no generation is chosen. The supervisor clears it once it has voided its evidence.
        self.needs_reset = asyncio.Event()
        if not self._store.record.generation:
            self.needs_reset.set()
        self._is_replaced = False

    @property
    def is_complete(self) -> bool:
        record = self._store.record
        is_admitted = record.admitted_nodes >= self._list_replica_sets().keys()
        return record.is_registered and is_admitted and record.generation > UPGRADED_GENERATION

    def get_handlers(self) -> Handlers:
        return {
            EXCHANGE_MACHINES: self._answer_exchange,
            GET_INSTANCE_ID: lambda _: self._instance,
            PROBE_HOST: self._probe_host,
        }

    def find_problem(self, node: NodeConfig | None = None) -> str | None:
        """Return why ``node`` must not run on this machine; without one, why no node may."""
        if self._is_replaced:
            return f"this machine is retired as host {self._host_name}, until the other hosts reach it at that address"
        if not node or node.role not in (Role.ETCD, Role.STORAGE) or node.name in self._store.record.admitted_nodes:
            return None
        return (
            f"host {self._host_name} is waiting for the other replicas' hosts to register this machine: start them, "
            "and restart `tdopf node` here if the host's address has changed; if they are lost, use `cluster resume`"
        )

    def retire_machine(self, reason: str) -> None:
        """Give up the identity. The machine can then register again, like any new one."""
        logger.warning("this machine is retired", extra={"reason": reason})
        self._is_replaced, self._replies = True, {}
        self.needs_reset.set()
        self._replace_record(_forget_identity(self._store.record))

    async def exchange_states(self) -> None:
        """Tell the hosts of the voters and of this host's replica sets every known machine, and learn theirs."""
        self._merge_states({})
        # A machine that was rolled back and is cut off must not count past the state that the others know.
        self._exchange_count += bool(self._replies)
        generation, config = self._store.record.generation, self._context.config
        host_names = {*list_voter_hosts(config)}.union(*self._list_replica_sets().values())
        replies = await self._call_hosts(host_names, EXCHANGE_MACHINES, self._list_states(), PROBE_TIMEOUT_SECONDS)
        for reply in filter(None, replies.values()):
            self._merge_states(reply.states)
        self._replies = replies if generation == self._store.record.generation else {}

    async def register_machine(self) -> None:
        """Take each further step of the registration that the answering hosts permit."""
        if self._store.record.generation <= UPGRADED_GENERATION:
            if not await self._is_reached_at_address() or self.needs_reset.is_set():
                return
            self._choose_generation()
            await self.exchange_states()
        nodes = {name for name, hosts in self._list_replica_sets().items() if self._is_known_to(hosts)}
        if self._store.record.is_registered or self._is_known_to(list_voter_hosts(self._context.config)):
            self._admit_nodes(nodes)

    def force_registration(self, accepts_data_loss: bool) -> None:
        """Count without the other hosts, on the operator's statement that no former machine runs."""
        if not self.needs_reset.is_set() and (accepts_data_loss or _list_replica_paths(self._context.directory)):
            if not self._store.record.generation:
                self._choose_generation()
            self._admit_nodes(set(self._list_replica_sets()))

    def _open_record(self) -> None:
        store, directory, addresses = self._store, self._context.directory, read_hardware_addresses()
        record, previous_addresses = store.record, store.record.hardware_addresses
        if record.host_name:
            has_same_hardware = addresses == previous_addresses or not addresses.isdisjoint(previous_addresses)
            if not has_same_hardware or is_copied_directory(store.directory) or record.host_name != self._host_name:
                record = _forget_identity(record)
        elif not directory.have_hosts_reached(5) and _has_original_replicas(directory):
            nodes = frozenset(self._list_replica_sets())
            record = MachineRecord(
                generation=UPGRADED_GENERATION, is_registered=True, admitted_nodes=nodes, voter_tag=UNTAGGED
            )
        start_time_ns = max(time.time_ns(), record.start_time_ns + 1)
        self._replace_record(
            replace(record, host_name=self._host_name, hardware_addresses=addresses, start_time_ns=start_time_ns)
        )

    def _replace_record(self, record: MachineRecord) -> None:
        """Take effect in memory even on a failed disk. The next start then repeats the decision."""
        with suppress(OSError):
            self._update_record(**asdict(record))
            mark_as_original(self._store.directory)
        self._store.record = record

    def _update_record(self, **fields: Any) -> None:
        if replace(self._store.record, **fields) != self._store.record:
            with self._context.directory.release_config_space():
                self._store.update_record(**fields)

    def _list_replica_sets(self) -> dict[str, list[str]]:
        """Return, for each replica on this host, the hosts of its replica set."""
        config = self._context.config
        sets = [config.get_nodes(Role.ETCD), *config.storage_groups.values()]
        own = [(node, nodes) for nodes in sets for node in nodes if node.host == self._host_name]
        return {node.name: [each.host for each in nodes] for node, nodes in own}

    def _list_states(self) -> dict[str, MachineState]:
        record = self._store.record
        own_state = MachineState(record.generation, record.start_time_ns, self._exchange_count)
        return self._states | ({self._host_name: own_state} if record.generation else {})

    def _merge_states(self, states: dict[str, MachineState]) -> None:
        """Store each generation durably, and retire this machine if a state of its host is later than its own."""
        record = self._store.record
        stored = [(name, MachineState(generation, 0, 0)) for name, generation in record.known_generations.items()]
        for name, state in (*stored, *states.items()):
            self._states[name] = max(state, self._states.get(name, state))
        latest, own_state = self._states.get(self._host_name), self._list_states().get(self._host_name)
        if latest and own_state and latest > own_state:
            is_replaced = latest.generation > own_state.generation
            self.retire_machine("it has a successor" if is_replaced else "it was rolled back, or a clone has run")
        self._update_record(known_generations={name: state.generation for name, state in self._states.items()})

    def _answer_exchange(self, states: dict[str, MachineState]) -> MachineReply:
        self._merge_states(states)
        return MachineReply(
            self._list_states(), self._store.record.generation if self._store.record.is_registered else 0
        )

    def _choose_generation(self) -> None:
        # The time orders two machines if every host that knew the first one has been rebuilt.
        known_generation = self._store.record.known_generations.get(self._host_name, 0)
        generation = max(known_generation, time.time_ns()) + random.SystemRandom().randrange(1, _GENERATION_SPREAD)
        voter_tag, hosts = self._store.record.voter_tag, [n.host for n in self._context.config.get_nodes(Role.ETCD)]
        if hosts.count(self._host_name) >= compute_majority(len(hosts)):  # No voter can exclude such a machine.
            voter_tag = UNTAGGED
        self._update_record(generation=generation, voter_tag=voter_tag)
        logger.info("this machine has a new identity", extra={"generation": generation})

    def _admit_nodes(self, node_names: set[str]) -> None:
        """A node that has left this host needs a new admission, because its replica set may change meanwhile."""
        if self._store.record.generation:
            admitted = (self._store.record.admitted_nodes | node_names) & self._list_replica_sets().keys()
            self._update_record(is_registered=True, admitted_nodes=frozenset(admitted))
            self._is_replaced = False

    def _is_known_to(self, replica_hosts: list[str]) -> bool:
        """Another machine of a retired or unregistered peer's host is not told, so it counts only if all answer."""
        names, known = set(self._replies), self._store.record.known_generations
        if not names >= set(replica_hosts) - {self._host_name}:
            names -= {name for name, each in self._replies.items() if each and each.generation < known.get(name, 1)}
        return intersects_every_majority(replica_hosts, self._host_name, names)

    async def _is_reached_at_address(self) -> bool:
        """Keep a machine that the voters do not reach from retiring the one that they do. Safety does not need this."""
        config = self._context.config
        addresses, voters = self._list_addresses(self._host_name), list_voter_hosts(config)
        # A host that did not answer the exchange would delay the others' result.
        names = self._replies.keys() & voters
        if not addresses or not intersects_every_majority(voters, self._host_name, names):
            return False
        request = HostProbeRequest(self._host_name, config.revision, *addresses[0])
        replies = await self._call_hosts(names, PROBE_HOST, request, _CALLBACK_TIMEOUT_SECONDS + 1.0)
        names = {name for name, reply in replies.items() if reply in (None, [self._instance])}
        if intersects_every_majority(voters, self._host_name, names):
            return True
        instances = {each for reply in replies.values() for each in reply or () if each.host_name == self._host_name}
        if instances - {self._instance} and not self._is_replaced:
            self.retire_machine(f"another machine answers at {addresses[0]}")
        return False

    async def _call_hosts(
        self, host_names: set[str], method: Method[Request, Reply], request: Request, timeout: float
    ) -> dict[str, Reply | None]:
        """Return the other hosts' replies, with None for a host whose release lacks ``method``."""
        replies: dict[str, Reply | None] = {}

        async def call_host(name: str) -> None:
            try:
                address = self._context.config.get_host(name).address
                replies[name] = await self._context.rpc.call(address, method, request, timeout=timeout)
            except RpcError as error:
                if is_remote_error(error, NotImplementedError):
                    replies[name] = None

        await asyncio.gather(*map(call_host, host_names - {self._host_name}))
        return replies

    async def _probe_host(self, request: HostProbeRequest) -> list[InstanceId]:
        is_newer = request.revision > self._context.config.revision
        addresses = [Address(request.hostname, request.port)] if is_newer else self._list_addresses(request.host_name)
        # An established connection would not follow a change of a DNS record or of a NAT rule.
        with closing(RpcClient(self._context.directory.create_tls_context(server_side=False))) as rpc:
            return [*(await rpc.gather_replies(addresses, GET_INSTANCE_ID, None, _CALLBACK_TIMEOUT_SECONDS)).values()]

    def _list_addresses(self, host_name: str) -> list[Address]:
        """Return the host's address, or an empty list if the host has been removed."""
        return [host.address for host in self._context.config.hosts if host.name == host_name]


def _forget_identity(record: MachineRecord) -> MachineRecord:
    return replace(
        record, generation=0, is_registered=False, admitted_nodes=frozenset(), voter_tag=None, has_inherited_voter=False
    )


def _has_original_replicas(directory: ClusterDirectory) -> bool:
    paths = _list_replica_paths(directory)
    return bool(paths) and not any(is_copied_directory(path) or is_copied_directory(path / "data") for path in paths)


def _list_replica_paths(directory: ClusterDirectory) -> list[Path]:
    """Return the directories in which a replica has run."""
    patterns = ("*/data", "*/marks-v1")
    return [path.parent for pattern in patterns for path in directory.nodes_directory.glob(pattern)]
