"""The conditions under which a replica's directory may be given up, or a replica added."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial

from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role, compute_majority
from tdopf.cluster.etcd.membership import find_voter_id, list_members
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.recovery import survey_members
from tdopf.cluster.etcd.recovery_plan import MemberDisk
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.upgrade import confirm_upgrade
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.marks import synchronize_marks
from tdopf.cluster.storage.messages import (
    COPY_BLOBS,
    GET_BUCKET_CHECKSUMS,
    LIST_BUCKET,
    REPAIR_BLOB,
    REQUEST_TIMEOUT_SECONDS,
)
from tdopf.cluster.supervisor.config_exchange import (
    PROBE_TIMEOUT_SECONDS,
    list_added_nodes,
    list_moved_nodes,
    list_replica_sets,
)
from tdopf.cluster.supervisor.messages import CHECK_MOVE_TARGET, GET_CONFIG_REVISION, ClusterError
from tdopf.cluster.transport.method import RemoteError, RpcError

_READY_TIMEOUT_SECONDS = 30.0
_TARGET_TIMEOUT_SECONDS = 300.0  # The host may have to download etcd.
_POLL_SECONDS = 0.5
_MAX_REPAIR_REQUESTS = 1000  # For each poll. The nodes' own anti-entropy copies a larger backlog.


async def wait_until_movable(
    context: ClusterContext, current: ClusterConfig, updated: ClusterConfig, *, needs_target: bool
) -> None:
    """Return once the data of each replica that ``updated`` moves is on a majority without it, or raise."""
    deadline = time.monotonic() + _READY_TIMEOUT_SECONDS
    for replicas in list_replica_sets(current):
        for node in list_moved_nodes(replicas, updated):
            move = _ReplicaMove(context, current, updated, node, replicas)
            if problem := await _wait_until_solved(partial(move.find_problem, needs_target=needs_target), deadline):
                raise ClusterError(
                    f"{node.name} was not moved, because {problem}. Repeat the command once `tdopf cluster status` "
                    "shows the nodes ready; if their disks are lost, use `cluster move-node --accept-data-loss`"
                )


async def wait_until_growable(context: ClusterContext, current: ClusterConfig, updated: ClusterConfig) -> None:
    """Return once every majority of each replica set that ``updated`` enlarges would have all data, or raise."""
    deadline = time.monotonic() + _READY_TIMEOUT_SECONDS
    for replicas in list_replica_sets(current):
        for node in list_added_nodes(replicas, updated):
            addition = _ReplicaAddition(context, current, updated, node, replicas)
            if problem := await _wait_until_solved(addition.find_problem, deadline):
                raise ClusterError(
                    f"{node.name} was not added, because {problem}. Repeat the command once `tdopf cluster status` "
                    "shows the nodes ready"
                )


async def _wait_until_solved(find_problem: Callable[[], Awaitable[str | None]], deadline: float) -> str | None:
    while (problem := await find_problem()) and time.monotonic() <= deadline:
        await asyncio.sleep(_POLL_SECONDS)
    return problem


async def check_service_moves(context: ClusterContext, current: ClusterConfig, updated: ClusterConfig) -> None:
    """Refuse to move the last running coordinator or gateway to a host whose supervisor does not answer."""
    for role in (Role.COORDINATOR, Role.GATEWAY):
        nodes, host_names = current.get_nodes(role), {node.name: node.host for node in updated.get_nodes(role)}
        moved = [node for node in nodes if host_names.get(node.name, node.host) != node.host]
        statuses = await context.get_node_statuses(nodes) if moved else {}
        running = [node for node in nodes if statuses.get(node.name)]
        if running and set(running) <= set(moved):
            targets = [updated.get_host(host_names[node.name]) for node in moved]
            addresses = [host.address for host in targets]
            if not await context.rpc.gather_replies(addresses, GET_CONFIG_REVISION, None, PROBE_TIMEOUT_SECONDS):
                raise ClusterError(
                    f"{moved[0].name} was not moved, because no other {role} runs, and the supervisor of host "
                    f"{targets[0].name} is not reachable: start it, and repeat the command"
                )


async def check_address_change(context: ClusterContext, current: ClusterConfig, updated: ClusterConfig) -> None:
    """Refuse a new supervisor address if only a minority of the members' supervisors would answer until its restart."""
    hosts = [current.get_host(node.host) for node in current.get_nodes(Role.ETCD)]
    addresses = {host.name: host.address for host in (*current.hosts, *updated.hosts)}
    changed, majority = [host for host in hosts if addresses[host.name] != host.address], compute_majority(len(hosts))
    if not changed or len(hosts) - len(changed) < majority:
        return
    probed = list({address for host in hosts for address in (host.address, addresses[host.name])})
    replies = await context.rpc.gather_replies(probed, GET_CONFIG_REVISION, None, PROBE_TIMEOUT_SECONDS)
    unreachable_names = [host.name for host in hosts if host.address not in replies]
    if sum(addresses[host.name] in replies for host in hosts) < majority <= len(hosts) - len(unreachable_names):
        raise ClusterError(
            f"the address of host {changed[0].name} was not changed, because no majority of the etcd members' "
            f"supervisors would answer: restart `tdopf node` on {', '.join(unreachable_names)}, and repeat the command"
        )


def _has_log(disk: MemberDisk) -> bool:
    return disk.has_entries and not disk.has_failed


async def _find_target_problem(context: ClusterContext, updated: ClusterConfig, node: NodeConfig) -> str | None:
    target = updated.get_host(node.host)
    try:
        await context.rpc.call(target.address, GET_CONFIG_REVISION, None, timeout=PROBE_TIMEOUT_SECONDS)
        await context.rpc.call(target.address, CHECK_MOVE_TARGET, node, timeout=_TARGET_TIMEOUT_SECONDS)
    except RemoteError as error:
        return f"host {target.name} cannot run it: {error.message}"
    except RpcError as error:
        return f"the supervisor of host {target.name} is not reachable: {error}"
    return None


class _BlobSpreader:
    """Has ``peers`` copy the blobs of ``node``, until ``copy_count`` of them hold each.

    A witness copies nothing. In a group of three, a moving node's former directory is then the second copy.
    """

    def __init__(self, context: ClusterContext, node: NodeConfig, copy_count: int) -> None:
        self._context, self._node = context, node
        self._witness_name = context.config.witness_name
        group = context.config.storage_groups[node.storage_group]
        self._copy_count = min(copy_count, sum(each != node and each.host != self._witness_name for each in group))
        self._unreplicated: dict[int, set[BlobRef]] | None = None  # By bucket.

    async def find_problem(self, peers: list[NodeConfig]) -> str | None:
        peers = [peer for peer in peers if peer.host != self._witness_name]
        try:
            blob_count = await self._replicate_blobs(peers) if self._node.role is Role.STORAGE else 0
        except RpcError as error:
            return f"the blobs of {self._node.name} cannot be compared with those of the other replicas: {error}"
        if not blob_count:
            return None
        return (
            f"{blob_count} blobs of {self._node.name} are on fewer than {self._copy_count} other replicas "
            "(if their disks are full, move the replica with the fewest stored bytes first)"
        )

    async def _replicate_blobs(self, peers: list[NodeConfig]) -> int:
        """Ask ``peers`` to copy the node's blobs that too few of them hold; return the count of those blobs.

        A ``ready`` peer may have missed a write. Only the first call adds blobs, so new writes cannot delay the move.
        """
        rpc, nodes = self._context.rpc, [self._node, *peers]
        if self._unreplicated is None:
            calls = [
                rpc.call(node.address, GET_BUCKET_CHECKSUMS, None, timeout=REQUEST_TIMEOUT_SECONDS) for node in nodes
            ]
            checksums = enumerate(zip(*await asyncio.gather(*calls), strict=True))
            buckets = [bucket for bucket, (own, *others) in checksums if others.count(own) < self._copy_count]
        else:
            buckets = list(self._unreplicated)
        unreplicated, repairs = {}, []
        for bucket in buckets:
            listings = [rpc.call(node.address, LIST_BUCKET, bucket, timeout=REQUEST_TIMEOUT_SECONDS) for node in nodes]
            own_refs, *peer_refs = map(set, await asyncio.gather(*listings))
            candidates = own_refs if self._unreplicated is None else own_refs & self._unreplicated[bucket]
            if refs := {ref for ref in candidates if sum(ref in held for held in peer_refs) < self._copy_count}:
                unreplicated[bucket] = refs
                repairs += [(peer, ref) for peer, held in zip(peers, peer_refs, strict=True) for ref in refs - held]
        self._unreplicated = unreplicated
        await asyncio.gather(
            *(
                rpc.call(peer.address, REPAIR_BLOB, ref, timeout=REQUEST_TIMEOUT_SECONDS)
                for peer, ref in repairs[:_MAX_REPAIR_REQUESTS]
            )
        )
        if len(repairs) <= _MAX_REPAIR_REQUESTS:
            # Unlike a repair, this works on a full disk. A failure shows in the next call's count.
            refs_by_peer = {peer: [ref for target, ref in repairs if target == peer] for peer in peers}
            copies = [
                rpc.call(peer.address, COPY_BLOBS, missing_refs, timeout=REQUEST_TIMEOUT_SECONDS)
                for peer, missing_refs in refs_by_peer.items()
                if missing_refs
            ]
            await asyncio.gather(*copies, return_exceptions=True)
        return sum(map(len, unreplicated.values()))


class _ReplicaAddition:
    def __init__(
        self,
        context: ClusterContext,
        current: ClusterConfig,
        updated: ClusterConfig,
        node: NodeConfig,
        replicas: list[NodeConfig],
    ) -> None:
        self._context, self._config, self._updated, self._node, self._replicas = (
            context,
            current,
            updated,
            node,
            replicas,
        )
        self._spreaders = {each: _BlobSpreader(context, each, compute_majority(len(replicas)) - 1) for each in replicas}

    async def find_problem(self) -> str | None:
        """A write has then reached a majority of the current replicas, which intersects every majority of one more."""
        context, config = self._context, self._config
        addresses = [host.address for host in config.hosts]
        revisions = await context.rpc.gather_replies(addresses, GET_CONFIG_REVISION, None, PROBE_TIMEOUT_SECONDS)
        if names := [host.name for host in config.hosts if revisions.get(host.address, 0) < config.revision]:
            return f"these hosts do not answer with revision {config.revision} of the configuration: {', '.join(names)}"
        if not await confirm_upgrade(context, version=5):
            return "some host runs an earlier tdopf release"
        statuses = await context.get_node_statuses(self._replicas)
        if names := [name for name, status in statuses.items() if not (status and status.is_ready)]:
            return f"these replicas are not ready: {', '.join(names)}"
        for replica, spreader in self._spreaders.items():
            if problem := await spreader.find_problem([each for each in self._replicas if each != replica]):
                return problem
        if self._node.role is Role.STORAGE and await synchronize_marks(config, context.rpc):
            return "no majority of some storage group has stored every mark"
        return await _find_target_problem(context, self._updated, self._node)


class _ReplicaMove:
    def __init__(
        self,
        context: ClusterContext,
        current: ClusterConfig,
        updated: ClusterConfig,
        node: NodeConfig,
        replicas: list[NodeConfig],
    ) -> None:
        self._context, self._config, self._node, self._replicas = context, current, node, replicas
        self._successor = updated.get_node(node.name)
        self._updated = updated
        self._majority = compute_majority(len(replicas))
        self._spreader = _BlobSpreader(context, node, self._majority)

    async def find_problem(self, *, needs_target: bool) -> str | None:
        running_names, ready_names = await self._probe_replicas()
        others = [node for node in self._replicas if node != self._node]
        ready = [node for node in others if node.name in ready_names]
        if len(ready) < self._majority:
            names = ", ".join(node.name for node in others if node not in ready)
            return f"its data must remain on {self._majority} other replicas, and these are not ready: {names}"
        if self._node.name not in running_names:
            return None
        if self._node.role is Role.ETCD and (problem := await self._find_unfinished_move()):
            return problem
        needs_target &= self._successor.host != self._node.host
        if needs_target and (problem := await _find_target_problem(self._context, self._updated, self._successor)):
            return problem
        return await self._spreader.find_problem(ready)

    async def _find_unfinished_move(self) -> str | None:
        """A successor joins only after each earlier one, so until then a further move would only take away a vote."""
        if not await self._context.etcd.is_member_serving(self._node.address, timeout=PROBE_TIMEOUT_SECONDS):
            return None
        try:
            # A member has no name until its first start.
            started = [member for member in await list_members(self._context.etcd) if member.get("name")]
        except EtcdError as error:
            return f"the etcd members cannot be listed: {error}"
        names = [node.name for node in self._replicas if node != self._node and not find_voter_id(started, node)]
        return f"{', '.join(names)} has not joined etcd since its own move" if names else None

    async def _probe_replicas(self) -> tuple[set[str], set[str]]:
        """Return the names of the replicas that answer, and of those that have caught up."""
        if self._node.role is Role.STORAGE:
            statuses = await self._context.get_node_statuses(self._replicas)
            running = {name: status for name, status in statuses.items() if status}
            return set(running), {name for name, status in running.items() if status.is_ready}
        probes = (await survey_members(self._config, self._context.rpc)).probes
        serving_names = {name for name, probe in probes.items() if probe.activity.is_serving}
        # Without a quorum, the move declares the member's disk lost, and the recovery compares the remaining logs.
        return set(probes), serving_names or {name for name, probe in probes.items() if _has_log(probe.disk)}
