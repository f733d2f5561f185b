"""Restarting an etcd cluster that has no quorum, without trusting any single disk.

Every member is stopped, their logs are compared, and a set is started in which no leader can be elected without the
newest log. The supervisor of the first configured member coordinates; all of them must be reachable anyway.
"""

import asyncio
import logging
import random
import uuid
from collections.abc import Mapping
from enum import StrEnum
from types import NoneType

import msgspec

from tdopf.cluster.config.schema import ClusterConfig, Role, compute_majority
from tdopf.cluster.etcd.wal import LogPosition
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RefusedError, Reply

logger = logging.getLogger(__name__)

_PROBE_TIMEOUT_SECONDS = 3.0
_COMMAND_TIMEOUT_SECONDS = 30.0


class StartMode(StrEnum):
    RESUME = "resume"  # On the member's own directory.
    EMPTY = "empty"  # With its identity and no log: it can vote for a member that has one, but cannot campaign.
    BOOTSTRAP = "bootstrap"  # As a founder of a new cluster.


class GateRequest(msgspec.Struct, frozen=True):
    member_name: str
    recovery_id: str
    mode: StartMode = StartMode.RESUME


class MemberActivity(msgspec.Struct, frozen=True):
    is_running: bool
    is_serving: bool


class MemberDisk(msgspec.Struct, frozen=True):
    log_position: LogPosition | None  # None if the directory is empty or belongs to an unfinished rejoin.
    may_bootstrap: bool = False
    is_rejoining: bool = False  # It discarded its log only after a majority of the others held every write.


# The request says whether the caller has already waited longer than an election can take.
REQUEST_RECOVERY = Method("gate.request_recovery", bool, NoneType)
PROBE_MEMBER = Method("gate.probe_member", GateRequest, MemberActivity)
STOP_MEMBER = Method("gate.stop_member", GateRequest, MemberDisk)
START_MEMBER = Method("gate.start_member", GateRequest, NoneType)


def needs_recovery(members: list[MemberActivity], is_election_overdue: bool) -> bool:
    if any(member.is_serving for member in members):
        return False
    return is_election_overdue or sum(member.is_running for member in members) < compute_majority(len(members))


def plan_recovery(disks: Mapping[str, MemberDisk]) -> dict[str, StartMode]:
    """Choose the members that start now; the others rejoin once those serve.

    An acknowledged write was on a majority, so the newest log holds it if only a minority of disks is damaged. Exactly
    a majority starts, so an election needs the vote of the newest log. More start only if all of them have that log.
    """
    majority = compute_majority(len(disks))
    logs = {name: disk.log_position for name, disk in disks.items() if disk.log_position is not None}
    if len(logs) >= majority:
        ranking = sorted(logs, key=lambda name: logs[name], reverse=True)
        newest_count = sum(position == logs[ranking[0]] for position in logs.values())
        return dict.fromkeys(ranking[: max(majority, newest_count)], StartMode.RESUME)
    if all(disk.may_bootstrap for disk in disks.values()):
        return dict.fromkeys(disks, StartMode.BOOTSTRAP)
    lost = [name for name, disk in disks.items() if name not in logs and not disk.is_rejoining]
    if len(lost) >= majority or not logs:
        raise RefusedError(f"only {len(logs)} of {len(disks)} etcd members have a log, so writes may have been lost")
    # An unfinished rejoin may have ended a member's vote. If the choice yields no quorum, the next recovery differs.
    rejoining = [name for name, disk in disks.items() if disk.is_rejoining]
    candidates = random.sample(lost, len(lost)) + random.sample(rejoining, len(rejoining))
    return dict.fromkeys(logs, StartMode.RESUME) | dict.fromkeys(candidates[: majority - len(logs)], StartMode.EMPTY)


async def recover_cluster(config: ClusterConfig, rpc: RpcClient, is_election_overdue: bool) -> None:
    """Restart etcd if it has no quorum. Raises ``RpcError`` if any member's supervisor is unreachable."""
    addresses = {member.name: config.get_host(member.host).address for member in config.get_nodes(Role.ETCD)}
    recovery_id = uuid.uuid4().hex

    async def call_gates(
        method: Method[GateRequest, Reply], requests: list[GateRequest], timeout: float
    ) -> list[Reply]:
        calls = [rpc.call(addresses[request.member_name], method, request, timeout=timeout) for request in requests]
        return await asyncio.gather(*calls)

    requests = [GateRequest(name, recovery_id) for name in addresses]
    if needs_recovery(await call_gates(PROBE_MEMBER, requests, _PROBE_TIMEOUT_SECONDS), is_election_overdue):
        disks = dict(zip(addresses, await call_gates(STOP_MEMBER, requests, _COMMAND_TIMEOUT_SECONDS), strict=True))
        plan = plan_recovery(disks)
        logger.info("starting etcd", extra={"disks": disks, "plan": plan})
        starts = [GateRequest(name, recovery_id, mode) for name, mode in plan.items()]
        await call_gates(START_MEMBER, starts, _COMMAND_TIMEOUT_SECONDS)
