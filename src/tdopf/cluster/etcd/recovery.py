"""Restarting an etcd cluster that has no quorum, without trusting any single disk.

The reachable members are stopped, their logs are compared, and the members that ``plan_recovery`` chooses are started.
Any process may do this at any time: a member obeys only the recovery that stopped it last. While that one renews
its lease, the member's gate starts no other.
"""

import asyncio
import itertools
import logging
import uuid
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cache, partial
from types import NoneType

import msgspec

from tdopf.cluster.config.machines import MachineView, select_retired
from tdopf.cluster.config.schema import Address, ClusterConfig, Role, compute_majority
from tdopf.cluster.etcd.membership import get_peer_urls
from tdopf.cluster.etcd.messages import Get, KeyValue
from tdopf.cluster.etcd.recovery_plan import (
    Assurance,
    MemberActivity,
    MemberDisk,
    StartMode,
    exclude_abandoned_logs,
    list_absent_token_holders,
    needs_recovery,
    plan_recovery,
)
from tdopf.cluster.etcd.wal import EntryDigest
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RefusedError, Reply, RpcError, UnavailableError
from tdopf.cluster.transport.tasks import AttemptsFailedError, run_hedged, run_until_first_completes

logger = logging.getLogger(__name__)

_PROBE_TIMEOUT_SECONDS = 3.0
_ENTRY_HEDGE_SECONDS = 1.0
_COMMAND_TIMEOUT_SECONDS = 120.0
_LEASE_RENEWAL_SECONDS = 0.5


class GateRequest(msgspec.Struct, frozen=True):
    member_name: str
    recovery_id: str = ""
    mode: StartMode = StartMode.RESUME


class ReplicaRequest(msgspec.Struct, frozen=True):
    member_name: str
    ranges: list[Get]


class EntryRequest(msgspec.Struct, frozen=True):
    member_name: str
    first_index: int
    last_index: int


class MemberProbe(msgspec.Struct, frozen=True):
    activity: MemberActivity
    disk: MemberDisk  # Its position and term are placeholders, unless a recovery has read this log.
    is_waiting: bool  # Stopped, and willing to coordinate a recovery.
    peer_urls: dict[str, str] | None = None  # Of every member, by its supervisor's configuration.
    is_joining: bool = False  # Its process starts, or is about to start, without a log.
    machine: MachineView = MachineView()


PROBE_MEMBER = Method("gate.probe_member", GateRequest, MemberProbe)
STOP_MEMBER = Method("gate.stop_member", GateRequest, MemberDisk)
CONFIRM_STOP = Method("gate.confirm_stop", GateRequest, NoneType)
START_MEMBER = Method("gate.start_member", GateRequest, NoneType)
START_ALONE = Method("gate.start_alone", GateRequest, NoneType)  # As the only voter. The others then join it.
LIST_VOTER_URLS = Method("gate.list_voter_urls", GateRequest, list[str])  # Only protocol version 2 calls it.
READ_REPLICA = Method("gate.read_replica", ReplicaRequest, list[list[KeyValue]])
READ_ENTRY_DIGESTS = Method("gate.read_entry_digests", EntryRequest, list[EntryDigest])


@dataclass(frozen=True)
class Survey:
    probes: dict[str, MemberProbe]  # In the order of the configuration.
    errors: dict[str, str]  # Why each absent member was not reached.

    def needs_recovery(self, is_election_overdue: bool) -> bool:
        return needs_recovery([probe.activity for probe in self.probes.values()], is_election_overdue, len(self.errors))

    def check_feasibility(self, assurance: Assurance = Assurance.NONE) -> None:
        """Raise the ``RecoveryBlockedError`` that a recovery would end in, without stopping any member."""
        plan_recovery({name: probe.disk for name, probe in self.probes.items()}, len(self.errors), assurance)

    def list_absent_token_holders(self) -> list[str]:
        return list_absent_token_holders({name: probe.disk for name, probe in self.probes.items()})

    def find_coordinator(self) -> str | None:
        return next((name for name, probe in self.probes.items() if probe.is_waiting), None)


async def survey_members(config: ClusterConfig, rpc: RpcClient, names: Collection[str] | None = None) -> Survey:
    """Probe the members ``names``; by default, all."""
    names = [member.name for member in config.get_nodes(Role.ETCD)] if names is None else names
    calls = [_call_gate(config, rpc, PROBE_MEMBER, GateRequest(name), _PROBE_TIMEOUT_SECONDS) for name in names]
    replies = dict(zip(names, await asyncio.gather(*calls, return_exceptions=True), strict=True))
    for name, reply in replies.items():
        # A member that has moved would otherwise stand in for its successor, whose log it lacks.
        if isinstance(reply, MemberProbe) and reply.peer_urls not in (None, get_peer_urls(config)):
            replies[name] = RefusedError("its host's configuration has the etcd members at other addresses")
    for name in select_retired({name: each.machine for name, each in replies.items() if isinstance(each, MemberProbe)}):
        replies[name] = RefusedError("the machine that answers is retired")
    probes = {name: reply for name, reply in replies.items() if isinstance(reply, MemberProbe)}
    return Survey(probes, {name: str(reply) for name, reply in replies.items() if name not in probes})


async def recover_cluster(
    config: ClusterConfig,
    rpc: RpcClient,
    names: Collection[str],
    assurance: Assurance = Assurance.NONE,
    timeout_factor: int = 1,
) -> None:
    """Restart etcd from the members ``names``. Raises ``RpcError`` or ``RecoveryBlockedError``."""
    recovery_id = uuid.uuid4().hex

    async def renew_leases() -> None:
        while True:
            await asyncio.sleep(_LEASE_RENEWAL_SECONDS)
            for name in names:  # The replies are ignored: a member refuses until its STOP_MEMBER has run.
                _call_gate(config, rpc, CONFIRM_STOP, GateRequest(name, recovery_id), _COMMAND_TIMEOUT_SECONDS)

    timeout = _COMMAND_TIMEOUT_SECONDS * timeout_factor
    await run_until_first_completes(
        _restart_members(config, rpc, names, assurance, recovery_id, timeout), renew_leases()
    )


async def _restart_members(
    config: ClusterConfig,
    rpc: RpcClient,
    names: Collection[str],
    assurance: Assurance,
    recovery_id: str,
    timeout: float,
) -> None:
    stops = [GateRequest(name, recovery_id) for name in names]

    async def call_gates(method: Method[GateRequest, Reply], requests: list[GateRequest]) -> list[Reply]:
        calls = [_call_gate(config, rpc, method, request, timeout) for request in requests]
        return await asyncio.gather(*calls)

    disks = dict(zip(names, await call_gates(STOP_MEMBER, stops), strict=True))
    member_count = len(config.get_nodes(Role.ETCD))
    disks = exclude_abandoned_logs(disks, await _find_conflicts(config, rpc, disks, timeout), member_count, assurance)
    plan = plan_recovery(disks, member_count - len(disks), assurance)
    # This shows that all members were stopped at one instant, and that no earlier recovery can still start one.
    await call_gates(CONFIRM_STOP, stops)
    logger.info("starting etcd", extra={"disks": disks, "plan": plan, "assurance": assurance.name})
    method = START_ALONE if len(plan) < compute_majority(member_count) else START_MEMBER
    await call_gates(method, [GateRequest(name, recovery_id, mode) for name, mode in plan.items()])


async def fetch_entry_digests(
    config: ClusterConfig, rpc: RpcClient, names: Collection[str], first_index: int, last_index: int, timeout: float
) -> list[EntryDigest]:
    """Return the committed entries in a range of indices, as far as one of the members ``names`` has them.

    Raises ``UnavailableError`` if none of them replies within ``timeout`` seconds.
    """

    def request_digests(name: str) -> asyncio.Future[list[EntryDigest]]:
        request = EntryRequest(name, first_index, last_index)
        return rpc.call(get_supervisor_address(config, name), READ_ENTRY_DIGESTS, request, timeout=timeout)

    try:
        return await run_hedged([partial(request_digests, name) for name in names], _ENTRY_HEDGE_SECONDS, (RpcError,))
    except AttemptsFailedError as failure:
        if all(isinstance(error, UnavailableError) for error in failure.errors):
            raise UnavailableError(str(failure)) from failure
        return []


async def _find_conflicts(
    config: ClusterConfig, rpc: RpcClient, disks: Mapping[str, MemberDisk], timeout: float
) -> list[tuple[str, str]]:
    """Return the pairs of stopped members whose logs differ at the last entry that both have committed."""

    @cache
    def fetch_digest(name: str, index: int) -> asyncio.Task[list[EntryDigest]]:
        return asyncio.create_task(fetch_entry_digests(config, rpc, [name], index, index, timeout))

    async def compare_pairs(pairs: Iterable[tuple[str, str]]) -> dict[tuple[str, str], bool | None]:
        """Return whether each pair has equal entries; None if a log lacks its entry, or has it with a wrong CRC."""
        calls = {
            pair: asyncio.gather(*(fetch_digest(name, min(disks[each].commit_index for each in pair)) for name in pair))
            for pair in pairs
        }
        replies = zip(calls, await asyncio.gather(*calls.values()), strict=True)
        return {pair: first == second if first and second else None for pair, (first, second) in replies}

    names = [name for name, disk in disks.items() if disk.has_entries and disk.commit_index and not disk.has_failed]
    names.sort(key=lambda name: disks[name].commit_index, reverse=True)
    # Logs that all agree with the longest committed one agree with each other.
    if all((await compare_pairs((names[0], name) for name in names[1:])).values()):
        return []
    comparisons = await compare_pairs(itertools.combinations(names, 2))
    return [pair for pair, is_equal in comparisons.items() if is_equal is False]


def _call_gate(
    config: ClusterConfig, rpc: RpcClient, method: Method[GateRequest, Reply], request: GateRequest, timeout: float
) -> asyncio.Future[Reply]:
    return rpc.call(get_supervisor_address(config, request.member_name), method, request, timeout=timeout)


def get_supervisor_address(config: ClusterConfig, member_name: str) -> Address:
    return config.get_host(config.get_node(member_name).host).address
