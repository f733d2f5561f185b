"""What precedes the start of a member whose peers have a quorum. docs/design/etcd-safety.md has the argument.

Once the peers have committed an entry without the member, nothing depends on what it has stored or voted. To Raft it
is then a follower that lags, whatever its directory holds, so it keeps its identity and its vote.
"""

import asyncio
import logging
from contextlib import suppress
from enum import Enum, auto
from typing import NamedTuple

from tdopf.cluster.config.machines import UNTAGGED
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig
from tdopf.cluster.etcd.binary import EtcdBinary
from tdopf.cluster.etcd.database import read_applied_index
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.member_client import MemberStatus
from tdopf.cluster.etcd.membership import (
    find_highest_tag,
    find_voter_id,
    list_members,
    name_peer_urls,
    replace_identity,
    write_barrier,
)
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.recovery import fetch_entry_digests
from tdopf.cluster.etcd.repair_plan import Repair
from tdopf.cluster.etcd.wal import LogState, can_resume_log, read_entry_digests
from tdopf.cluster.transport.client import RpcClient
from tdopf.filesystem.origin import is_copied_directory

logger = logging.getLogger(__name__)

# A leader keeps at least 5,000 entries, and sends a member that lags by more a copy of its database.
_MAX_LAG_ENTRY_COUNT = 4000
_LAG_TIMEOUT_SECONDS = 0.25
_ENTRY_TIMEOUT_SECONDS = 30.0


class _LogComparison(Enum):
    COMPATIBLE = auto()
    DIVERGED = auto()  # The member has committed an entry that the cluster lacks.
    UNKNOWN = auto()


class RejoinPlan(NamedTuple):
    binary: EtcdBinary
    peer_urls: dict[str, str]  # The member's ``initial-cluster``.
    has_lost_log: bool = False  # Its directory is empty, and it keeps the identity that has acknowledged entries.


async def is_far_behind(member: EtcdMember) -> bool:
    """Return whether the stopped ``member``, whose supervisor has evidence, may be sent the leader's database."""
    statuses = await member.client.read_statuses(member.get_peers(), _LAG_TIMEOUT_SECONDS)
    return _may_receive_snapshot(member.evidence.applied_index, statuses)


async def prepare_rejoin(member: EtcdMember, config: ClusterConfig, rpc: RpcClient) -> RejoinPlan:
    """Make it safe to start the stopped ``member`` on its directory.

    The directory is replaced only if it cannot be used, and only after the database that replaces it was verified.
    Raises ``UnavailableError`` if no peer's supervisor has read its log within the timeout.
    """
    await write_barrier(member.peers, member.config.name)
    members = await list_members(member.peers)
    record, voter_count = member.machine.record, sum(not each.get("isLearner") for each in members)
    tag = record.generation if record.voter_tag is None else record.voter_tag
    voter_id = find_voter_id(members, member.config, tag)
    if (later_tag := find_highest_tag(members, member.config)) > record.generation:
        known_generations = member.machine.record.known_generations | {member.config.host: later_tag}
        member.machine.update_record(known_generations=known_generations)  # The supervisor then retires this machine.
        raise EtcdError(f"a later machine of host {member.config.host} runs {member.config.name}")
    log = await member.read_log() or LogState(None, 0)
    statuses = await _read_peer_statuses(member)
    comparison = await _compare_logs(member, log, config, rpc, statuses)
    defect = _find_defect(member, log, voter_id, comparison)
    if defect is None:
        binary = await member.find_binary()
        # The peers have advanced while the logs were read.
        if _may_receive_snapshot(log.commit_index, statuses | await member.client.read_statuses(list(statuses))):
            sources = await member.comparer.find_sources(member.get_peers(), voter_count)
            await _choose_leader(member, sources, needs_new_term=False)
        return RejoinPlan(binary, name_peer_urls(members, member.config))

    binary = await member.find_binary_for_join()
    sources = await member.comparer.find_sources(member.get_peers(), voter_count)
    # A leader never sends again what a member has acknowledged in its term.
    await _choose_leader(member, sources, needs_new_term=voter_id is not None)
    if voter_id is None:
        tag = tag if await member.can_tag_voter() else UNTAGGED
        members = await replace_identity(member.peers, config, member.config, tag, record.generation)
    details = {"node": member.config.name, "reason": defect, "sources": sorted(sources)}
    level = logging.ERROR if comparison is _LogComparison.DIVERGED else logging.WARNING
    logger.log(level, "etcd member starts with an empty directory", extra=details)
    member.replace_directory(follows_barrier=True, has_diverged=comparison is _LogComparison.DIVERGED)
    member.machine.update_record(voter_tag=tag)
    return RejoinPlan(binary, name_peer_urls(members, member.config), has_lost_log=voter_id is not None)


async def has_log_diverged(member: EtcdMember, config: ClusterConfig, rpc: RpcClient) -> bool:
    """Return whether this host's directory of ``member`` has a committed entry that the serving cluster lacks."""
    log = await member.read_log() or LogState(None, 0)
    if not member.get_peers():  # The only member moves without its data.
        return log.position is not None
    return await _compare_logs(member, log, config, rpc, await _read_peer_statuses(member)) is _LogComparison.DIVERGED


async def _read_peer_statuses(member: EtcdMember) -> dict[NodeConfig, MemberStatus]:
    if not (statuses := await member.client.read_statuses(member.get_peers())):
        raise EtcdError(f"no peer of {member.config.name} reports its status")
    return statuses


def _find_defect(member: EtcdMember, log: LogState, voter_id: int | None, comparison: _LogComparison) -> str | None:
    """Return why the directory cannot be used, if it cannot."""
    defects = {
        "it has no readable log": log.position is None,
        "it has committed writes that the cluster lacks": comparison is _LogComparison.DIVERGED,
        "its log belongs to an identity without a vote": log.member_id != voter_id or member.rejoin_marker.exists(),
        "its directory is a copy": is_copied_directory(member.data_directory),
        "etcd keeps exiting on its directory": member.keeps_exiting,
        "it needs a repair": member.requested_repair is Repair.REJOIN,
        "no other member confirms its log": comparison is _LogComparison.UNKNOWN,
    }
    return next((defect for defect, applies in defects.items() if applies), None)


def _may_receive_snapshot(log_index: int, statuses: dict[NodeConfig, MemberStatus]) -> bool:
    return any(status.applied_index > log_index + _MAX_LAG_ENTRY_COUNT for status in statuses.values())


async def _compare_logs(
    member: EtcdMember, log: LogState, config: ClusterConfig, rpc: RpcClient, statuses: dict[NodeConfig, MemberStatus]
) -> _LogComparison:
    """Compare the log with the cluster's, from the last entry that the member has committed or applied."""
    if log.position is None:
        return _LogComparison.UNKNOWN
    applied_index, last_index = read_applied_index(member.data_directory), log.position.log_index
    # A power loss can leave the database ahead of the log, with entries that the leader had committed.
    first_index = min(max(log.commit_index, applied_index or 0, 1), last_index)
    if first_index > max(status.applied_index for status in statuses.values()):
        return _LogComparison.DIVERGED
    names = [peer.name for peer in sorted(statuses, key=lambda peer: -statuses[peer].applied_index)]
    timeout = _ENTRY_TIMEOUT_SECONDS * member.timeout_factor
    committed = await fetch_entry_digests(config, rpc, names, first_index, last_index, timeout)
    own = []
    with suppress(OSError):
        own = await asyncio.to_thread(
            read_entry_digests, member.data_directory, first_index, last_index, committed_only=False
        )
    if own and committed and own[0] != committed[0]:
        return _LogComparison.DIVERGED
    is_compatible = applied_index is not None and can_resume_log(own, committed)
    return _LogComparison.COMPATIBLE if is_compatible else _LogComparison.UNKNOWN


async def _choose_leader(member: EtcdMember, sources: set[str], needs_new_term: bool) -> None:
    """Return once one of ``sources`` leads. If ``needs_new_term``, it was elected during this call."""
    statuses = await member.client.read_statuses(member.get_peers())
    leader = next((peer for peer, status in statuses.items() if status.is_leader), None)
    if leader is None:
        raise EtcdError("no reachable member is the leader")
    while needs_new_term or leader.name not in sources:
        candidates = [peer for peer in statuses if peer != leader]
        if not candidates or sources.isdisjoint(peer.name for peer in statuses):
            raise EtcdError(f"no member can take the leadership from {leader.name}")
        successor = max(candidates, key=lambda peer: (peer.name in sources, statuses[peer].applied_index))
        await member.client.transfer_leadership(leader.address, statuses[successor].member_id)
        leader, needs_new_term = successor, False
