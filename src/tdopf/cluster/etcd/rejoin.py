"""What precedes the start of a member whose peers have a quorum. docs/etcd-safety.md has the argument.

Once the peers have committed an entry without the member, nothing depends on what it has stored or voted. To Raft it
is then a follower that lags, whatever its directory holds, so it keeps its identity and its vote.
"""

import asyncio
import logging
from contextlib import suppress

from tdopf.cluster.config.schema import ClusterConfig, NodeConfig
from tdopf.cluster.etcd.binary import EtcdBinary
from tdopf.cluster.etcd.directories import is_copied_directory
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.member_client import MemberStatus
from tdopf.cluster.etcd.membership import (
    find_voter_id,
    list_members,
    name_peer_urls,
    replace_identity,
    write_barrier,
)
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.recovery import fetch_entry_digest
from tdopf.cluster.etcd.repair_plan import Repair
from tdopf.cluster.etcd.wal import LogState, read_committed_digest
from tdopf.cluster.transport.client import RpcClient

logger = logging.getLogger(__name__)

# A leader keeps at least 5,000 entries, and sends a member that lags by more a copy of its database.
_MAX_LAG_ENTRY_COUNT = 4000
_LAG_TIMEOUT_SECONDS = 0.25


async def is_far_behind(member: EtcdMember) -> bool:
    """Return whether the stopped ``member``, whose supervisor has evidence, may be sent the leader's database."""
    statuses = await member.client.read_statuses(member.get_peers(), _LAG_TIMEOUT_SECONDS)
    return _may_receive_snapshot(member.evidence.applied_index, statuses)


async def prepare_rejoin(
    member: EtcdMember, config: ClusterConfig, rpc: RpcClient
) -> tuple[EtcdBinary, dict[str, str]]:
    """Make it safe to start the stopped ``member`` on its directory. Return its executable and ``initial-cluster``.

    The directory is replaced only if it cannot be used, and only after the database that replaces it was verified.
    """
    await write_barrier(member.peers)
    members = await list_members(member.peers)
    voter_id = find_voter_id(members, member.config)
    statuses = await member.client.read_statuses(member.get_peers())
    peer_names = [peer.name for peer in statuses]
    log = await member.read_log() or LogState(None, 0)
    defect = _find_defect(member, log, voter_id)
    if defect is None:
        assert log.position is not None
        log_index = log.position.log_index
        if log.last_entry_digest and log.last_entry_digest == await fetch_entry_digest(
            config, rpc, peer_names, log_index
        ):
            binary = await member.find_binary()
            if _may_receive_snapshot(log_index, statuses):
                await _choose_leader(
                    member, await member.comparer.find_sources(member.get_peers()), needs_new_term=False
                )
            return binary, name_peer_urls(members, member.config)
        defect = "no other member confirms its last log entry"

    has_diverged = await _has_diverged(member, log, config, rpc, statuses)
    binary = await member.find_binary_for_join()
    sources = await member.comparer.find_sources(member.get_peers())
    # A leader never sends again what a member has acknowledged in its term.
    await _choose_leader(member, sources, needs_new_term=voter_id is not None)
    if voter_id is None:
        members = await replace_identity(member.peers, config, member.config)
    details = {"node": member.config.name, "reason": defect, "sources": sorted(sources)}
    logger.warning("etcd member starts with an empty directory", extra=details)
    if has_diverged:
        logger.error("etcd member had committed writes that the cluster lacks", extra={"node": member.config.name})
    member.replace_directory(follows_barrier=True, has_diverged=has_diverged)
    return binary, name_peer_urls(members, member.config)


def _find_defect(member: EtcdMember, log: LogState, voter_id: int | None) -> str | None:
    """Return why the directory cannot be used, as far as that is known without the other members' logs."""
    defects = {
        "it has no readable log": log.position is None,
        "its log belongs to an identity without a vote": log.member_id != voter_id or member.rejoin_marker.exists(),
        "its directory is a copy": is_copied_directory(member.data_directory),
        "etcd keeps exiting on its directory": member.keeps_exiting,
        "it needs a repair": member.requested_repair is Repair.REJOIN,
    }
    return next((defect for defect, applies in defects.items() if applies), None)


def _may_receive_snapshot(log_index: int, statuses: dict[NodeConfig, MemberStatus]) -> bool:
    return any(status.applied_index > log_index + _MAX_LAG_ENTRY_COUNT for status in statuses.values())


async def _has_diverged(
    member: EtcdMember, log: LogState, config: ClusterConfig, rpc: RpcClient, statuses: dict[NodeConfig, MemberStatus]
) -> bool:
    """Return whether ``log`` is known to have a committed entry that the cluster lacks."""
    if not log.commit_index or not statuses:
        return False
    if log.commit_index > max(status.applied_index for status in statuses.values()):
        return True
    own_digest = None
    with suppress(OSError):
        own_digest = await asyncio.to_thread(read_committed_digest, member.data_directory, log.commit_index)
    digest = await fetch_entry_digest(config, rpc, [peer.name for peer in statuses], log.commit_index)
    return None not in (own_digest, digest) and own_digest != digest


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
