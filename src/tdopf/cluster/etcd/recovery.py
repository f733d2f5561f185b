"""Restarting an etcd cluster that has no quorum, without trusting any single disk.

Every member is stopped, their logs are compared, and a set is started in which no leader can be elected without the
newest log. The supervisor of the first configured member coordinates; all of them must be reachable anyway.
"""

import asyncio
import logging
import uuid
from collections.abc import Iterable, Mapping
from types import NoneType

import msgspec

from tdopf.cluster.config.schema import ClusterConfig, Role, compute_majority
from tdopf.cluster.etcd.wal import LogPosition
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RefusedError, Reply

logger = logging.getLogger(__name__)

_PROBE_TIMEOUT_SECONDS = 3.0
_COMMAND_TIMEOUT_SECONDS = 30.0


class GateRequest(msgspec.Struct, frozen=True):
    member_name: str
    recovery_id: str
    bootstrap: bool = False


class MemberActivity(msgspec.Struct, frozen=True):
    is_running: bool
    is_serving: bool


class MemberDisk(msgspec.Struct, frozen=True):
    log_position: LogPosition | None  # None if the directory is empty or belongs to an unfinished rejoin.
    may_bootstrap: bool = False


class RecoveryPlan(msgspec.Struct, frozen=True):
    member_names: list[str]
    bootstrap: bool = False


# The request says whether the caller has already waited longer than an election can take.
REQUEST_RECOVERY = Method("gate.request_recovery", bool, NoneType)
PROBE_MEMBER = Method("gate.probe_member", GateRequest, MemberActivity)
STOP_MEMBER = Method("gate.stop_member", GateRequest, MemberDisk)
START_MEMBER = Method("gate.start_member", GateRequest, NoneType)


def needs_recovery(members: list[MemberActivity], is_election_overdue: bool) -> bool:
    if any(member.is_serving for member in members):
        return False
    return is_election_overdue or sum(member.is_running for member in members) < compute_majority(len(members))


def plan_recovery(disks: Mapping[str, MemberDisk]) -> RecoveryPlan:
    """Choose the members that start on their own directories; the others rejoin with empty ones.

    An acknowledged write was on a majority, so the newest log holds it if only a minority of disks is damaged. Exactly
    a majority starts, so an election needs the vote of the newest log. More start only if all of them have that log.
    """
    majority = compute_majority(len(disks))
    logs = {name: disk.log_position for name, disk in disks.items() if disk.log_position is not None}
    if len(logs) >= majority:
        ranking = sorted(logs, key=lambda name: logs[name], reverse=True)
        newest_count = sum(position == logs[ranking[0]] for position in logs.values())
        return RecoveryPlan(ranking[: max(majority, newest_count)])
    if all(disk.may_bootstrap for disk in disks.values()):
        return RecoveryPlan(list(disks), bootstrap=True)
    raise RefusedError(f"only {len(logs)} of {len(disks)} etcd members have a log; {majority} are required to recover")


async def recover_cluster(config: ClusterConfig, rpc: RpcClient, is_election_overdue: bool) -> None:
    """Restart etcd if it has no quorum. Raises ``RpcError`` if any member's supervisor is unreachable."""
    addresses = {member.name: config.get_host(member.host).address for member in config.get_nodes(Role.ETCD)}
    recovery_id = uuid.uuid4().hex

    async def call_gates(
        method: Method[GateRequest, Reply], names: Iterable[str], timeout: float, bootstrap: bool = False
    ) -> list[Reply]:
        requests = [GateRequest(name, recovery_id, bootstrap) for name in names]
        calls = [rpc.call(addresses[request.member_name], method, request, timeout=timeout) for request in requests]
        return await asyncio.gather(*calls)

    if needs_recovery(await call_gates(PROBE_MEMBER, addresses, _PROBE_TIMEOUT_SECONDS), is_election_overdue):
        disks = dict(zip(addresses, await call_gates(STOP_MEMBER, addresses, _COMMAND_TIMEOUT_SECONDS), strict=True))
        plan = plan_recovery(disks)
        logger.info("starting etcd", extra={"disks": disks, "plan": plan})
        await call_gates(START_MEMBER, plan.member_names, _COMMAND_TIMEOUT_SECONDS, plan.bootstrap)
