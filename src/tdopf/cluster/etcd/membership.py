"""Membership changes by which a member joins a serving etcd cluster under a new identity."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial

from tdopf.cluster.config.schema import Address, NodeConfig
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT, EtcdClient
from tdopf.cluster.etcd.messages import Compare, EtcdError, Json, Put
from tdopf.cluster.transport.tasks import AttemptsFailedError, cancel_tasks, run_hedged

_LOCK_KEY = "etcd/membership-lock"
_LOCK_TTL_SECONDS = 5
_HEDGE_SECONDS = 0.5
_REPLAY_POLL_SECONDS = 1.0
_REPLAY_TIMEOUT_SECONDS = 60.0


def get_peer_url(member: NodeConfig, hostname: str | None = None) -> str:
    assert member.peer_port is not None
    return f"https://{Address(hostname or member.hostname, member.peer_port)}"


@asynccontextmanager
async def lock_membership(etcd: EtcdClient, member_name: str) -> AsyncIterator[None]:
    """Let one member rejoin at a time, so that concurrent removals do not shrink the quorum.

    Taking the lock is a write. Once it succeeds, a majority that excludes the stopped member holds every earlier write.
    """
    lease = await etcd.grant_lease(_LOCK_TTL_SECONDS)
    renewal = asyncio.create_task(etcd.hold_lease(lease, _LOCK_TTL_SECONDS))
    try:
        # The lock may still be held by an earlier process of the same member.
        acquire = Put(_LOCK_KEY, member_name.encode(), lease)
        for comparison in (Compare.create_revision(_LOCK_KEY, 0), Compare.value(_LOCK_KEY, acquire.value)):
            if (await etcd.transact([comparison], [acquire])).succeeded:
                break
        else:
            raise EtcdError("another etcd member is rejoining")
        yield
    finally:
        await cancel_tasks([renewal])
        with suppress(EtcdError):
            await etcd.revoke_lease(lease, timeout=0.5)


async def replace_with_learner(etcd: EtcdClient, member: NodeConfig) -> tuple[str, dict[str, str]]:
    """Remove the old identity of ``member`` and add a learner. Return its id, and every member's peer URL by name."""
    peer_url = get_peer_url(member)
    for existing in (await _post(etcd, "list", {}))["members"]:
        # etcd allows one learner; any other was abandoned by an earlier holder of the lock.
        if existing.get("name") == member.name or peer_url in existing["peerURLs"] or existing.get("isLearner"):
            await _post(etcd, "remove", {"ID": existing["ID"]})
    response = await _post(etcd, "add", {"peerURLs": [peer_url], "isLearner": True})
    learner_id = response["member"]["ID"]
    others = [other for other in response["members"] if other["ID"] != learner_id]
    peer_urls = {other.get("name", other["ID"]): other["peerURLs"][0] for other in others}
    return learner_id, peer_urls | {member.name: peer_url}


async def promote_learner(etcd: EtcdClient, learner_id: str) -> bool:
    """Make the learner a voter; return False if it has not caught up with the leader yet."""
    try:
        await _post(etcd, "promote", {"ID": learner_id})
    except EtcdError as error:
        if "in sync with leader" in str(error):
            return False
        # This error means that an earlier attempt has promoted it.
        if "can only promote a learner member" not in str(error):
            raise
    return True


async def fetch_peer_urls(etcd: EtcdClient, voter: NodeConfig, members: list[NodeConfig]) -> dict[str, str]:
    """Return the peer URLs by name, as known to a restarted member that has no quorum; ``voter`` must have a vote."""
    attempts = [partial(etcd.endpoints.list_peers, get_peer_url(member)) for member in members if member != voter]
    previous, peers = None, None
    async with asyncio.timeout(_REPLAY_TIMEOUT_SECONDS):
        # The list changes while that member replays its log.
        while not peers or peers != previous:
            await asyncio.sleep(_REPLAY_POLL_SECONDS)
            with suppress(AttemptsFailedError):
                previous, peers = peers, await run_hedged(attempts, _HEDGE_SECONDS, (EtcdError,))
    voter_url = get_peer_url(voter)
    if not any(voter_url in peer["peerURLs"] and not peer.get("isLearner") for peer in peers):
        raise EtcdError(f"the surviving etcd members know no voter at {voter_url}")
    return {voter.name if voter_url in peer["peerURLs"] else str(peer["id"]): peer["peerURLs"][0] for peer in peers}


async def _post(etcd: EtcdClient, operation: str, body: Json) -> Json:
    path = f"cluster/member/{operation}"
    response, _ = await etcd.endpoints.post(path, body, hedge_delay=_HEDGE_SECONDS, timeout=DEFAULT_TIMEOUT)
    return response
