"""The writes that precede a member's start in a serving etcd cluster, and the only change of its membership."""

import asyncio
import logging
from contextlib import suppress
from functools import partial
from typing import NamedTuple
from urllib.parse import urlsplit

from tdopf.cluster.config.machines import UNTAGGED
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT, EtcdClient
from tdopf.cluster.etcd.messages import Compare, Delete, EtcdError, Get, Json, Put
from tdopf.cluster.transport.tasks import AttemptsFailedError, run_hedged

logger = logging.getLogger(__name__)

# The name of the member whose identity is being replaced. It has no lease, so a paused holder keeps it.
_LOCK_KEY = "etcd/membership-lock"
# The highest configuration revision under which a member has served or joined, zero-padded so that etcd can compare it.
_REVISION_KEY = "etcd/config-revision"
_HEDGE_SECONDS = 0.5
_SERVING_TIMEOUT_SECONDS = 2.0
_REPLAY_POLL_SECONDS = 1.0
_REPLAY_TIMEOUT_SECONDS = 60.0


class VoterUrl(NamedTuple):
    """etcd ignores the user name in a peer URL, except that a member without a log finds its identity by its URL."""

    url: str
    tag: int  # The generation of the machine that added the voter, as that user name.

    def __str__(self) -> str:
        return self.url if self.tag == UNTAGGED else self.url.replace("//", f"//{self.tag}@")


def parse_voter_url(member: Json) -> VoterUrl:
    url = member["peerURLs"][0]
    tag = urlsplit(url).username
    return VoterUrl(url.replace(f"//{tag}@", "//"), int(tag or UNTAGGED))


def get_peer_url(member: NodeConfig, hostname: str | None = None) -> str:
    assert member.peer_port is not None
    return f"https://{Address(hostname or member.hostname, member.peer_port)}"


def get_peer_urls(config: ClusterConfig) -> dict[str, str]:
    return {member.name: get_peer_url(member) for member in config.get_nodes(Role.ETCD)}


def format_barrier_key(member_name: str) -> str:
    return f"etcd/absent/{member_name}/"


async def write_barrier(etcd: EtcdClient, member_name: str) -> None:
    """Commit an entry that names a stopped member. A majority without it then holds every earlier entry.

    A deletion needs no space, so etcd accepts it beyond its quota too. The second one makes the members' logs record
    the first as committed.
    """
    for _ in range(2):
        await etcd.transact([], [Delete(format_barrier_key(member_name))])


async def list_members(etcd: EtcdClient) -> list[Json]:
    return list((await _post(etcd, "list", {"linearizable": True}))["members"])


def find_voter_id(members: list[Json], member: NodeConfig, tag: int | None = None) -> int | None:
    """Return the identity that has a vote at the address of ``member``; if a ``tag`` is given, only one with it."""
    voters = (each for each in _select_at_address(members, member) if not each.get("isLearner"))
    return next((int(voter["ID"]) for voter in voters if tag in (None, parse_voter_url(voter).tag)), None)


def find_highest_tag(members: list[Json], member: NodeConfig) -> int:
    """Return the generation of the latest machine that has added ``member``. A voter has no name before it starts."""
    own = [each for each in _select_at_address(members, member) if each.get("name", "") in ("", member.name)]
    return max((parse_voter_url(each).tag for each in own), default=UNTAGGED)


def name_peer_urls(members: list[Json], voter: NodeConfig) -> dict[str, str]:
    """Return the ``initial-cluster`` of ``voter``. Only its own name matters, and another's may be missing or equal."""
    own = max(_select_at_address(members, voter), key=parse_voter_url)
    return {voter.name if each is own else f"peer/{index}": each["peerURLs"][0] for index, each in enumerate(members)}


def _select_at_address(members: list[Json], member: NodeConfig) -> list[Json]:
    return [each for each in members if parse_voter_url(each).url == get_peer_url(member)]


async def confirm_membership(etcd: EtcdClient, config: ClusterConfig, member: NodeConfig) -> None:
    """Record that ``member`` serves under ``config``, and release the lock if it holds it."""
    await _record_revision(etcd, config)
    await etcd.transact([Compare.value(_LOCK_KEY, member.name.encode())], [Delete(_LOCK_KEY)])


async def replace_identity(
    etcd: EtcdClient, config: ClusterConfig, member: NodeConfig, tag: int = UNTAGGED, generation: int = UNTAGGED
) -> list[Json]:
    """Give ``member`` a vote with ``tag`` at its address, in place of its predecessor. Return the new member list.

    The predecessor is at another address, or belongs to a machine before this one's ``generation``.
    A voter is removed only while all configured ones exist, so a quorum is never less than their majority.
    """
    is_current = await _record_revision(etcd, config)
    if not (await etcd.transact([is_current], [Get(_REVISION_KEY)])).succeeded:
        raise EtcdError(f"another member has a newer configuration than this host's revision {config.revision}")
    obsolete_ids: list[str] = []
    if await _find_predecessor_id(etcd, config, member, generation):
        await _acquire_lock(etcd, member, is_current)
        # Only a count of the voters that is taken under the lock still holds at the removal.
        obsolete_ids += filter(None, [await _find_predecessor_id(etcd, config, member, generation)])
    # Directory version 3 rejoins as a learner, and may have been interrupted.
    other_urls = set(get_peer_urls(config).values()) - {get_peer_url(member)}
    members = await list_members(etcd)
    obsolete_ids += [
        each["ID"] for each in members if each.get("isLearner") and parse_voter_url(each).url not in other_urls
    ]
    for member_id in obsolete_ids:
        await _post(etcd, "remove", {"ID": member_id})
    members = (await _post(etcd, "add", {"peerURLs": [str(VoterUrl(get_peer_url(member), tag))]}))["members"]
    if len(_select_at_address(members, member)) > 1:  # Another machine of this host has added a voter meanwhile.
        await _post(etcd, "remove", {"ID": str(find_voter_id(members, member, tag))})
        raise EtcdError(f"another machine of host {member.host} has added {member.name}")
    logger.info("etcd member has a new identity", extra={"node": member.name, "removed_ids": obsolete_ids})
    return members


async def _find_predecessor_id(
    etcd: EtcdClient, config: ClusterConfig, member: NodeConfig, generation: int
) -> str | None:
    """Return the voter to remove before ``member`` is added, or None if a vote is vacant. Raise if it must wait."""
    voters = [each for each in await list_members(etcd) if not each.get("isLearner")]
    peer_urls = get_peer_urls(config)
    if find_highest_tag(voters, member) > generation:
        raise EtcdError(f"a later machine of host {member.host} runs {member.name}")
    occupants = _select_at_address(voters, member)
    moved = [voter for voter in voters if parse_voter_url(voter).url not in peer_urls.values()]
    # A member has no name until its first start.
    predecessors = occupants + [voter for name in (member.name, "") for voter in moved if voter.get("name", "") == name]
    if len(voters) < len(peer_urls):
        if occupants or any(voter.get("name") for voter in predecessors):
            raise EtcdError(
                f"only {len(voters)} of {len(peer_urls)} members have a vote: start or move the others first"
            )
        return None
    # A member that moves to the address of another's predecessor takes that identity, and leaves its own to the other.
    voting_names = {each.name for each in config.get_nodes(Role.ETCD) if find_voter_id(voters, each)}
    predecessors += [voter for voter in moved if voter.get("name") in voting_names]
    if not predecessors:
        raise EtcdError(f"none of the {len(voters)} voters is a predecessor of {member.name}")
    for url in map(urlsplit, predecessors[0].get("clientURLs", ())):
        if (
            url.hostname
            and url.port
            and await etcd.is_member_serving(Address(url.hostname, url.port), timeout=_SERVING_TIMEOUT_SECONDS)
        ):
            raise EtcdError(f"{member.name} still serves at {url.netloc}")
    return str(predecessors[0]["ID"])


async def _acquire_lock(etcd: EtcdClient, member: NodeConfig, is_current: Compare) -> None:
    acquire = Put(_LOCK_KEY, member.name.encode())
    # The lock may still be held by an earlier attempt for the same member.
    for is_free in (Compare.create_revision(_LOCK_KEY, 0), Compare.value(_LOCK_KEY, acquire.value)):
        if (result := await etcd.transact([is_current, is_free], [acquire], [Get(_LOCK_KEY)])).succeeded:
            return
    holder = next((item.value.decode() for item in result.reads[0]), "another member")
    raise EtcdError(f"{holder} has not finished joining: start or move it first")


async def _record_revision(etcd: EtcdClient, config: ClusterConfig) -> Compare:
    """Raise the recorded revision to that of ``config``, and return the condition that it is no higher."""
    put = Put(_REVISION_KEY, b"%020d" % config.revision)
    for is_lower in (Compare.create_revision(put.key, 0), Compare.value(put.key, put.value, "LESS")):
        await etcd.transact([is_lower], [put])
    return Compare.value(put.key, put.value)


async def fetch_replayed_members(etcd: EtcdClient, sources: list[NodeConfig], timeout_factor: int) -> list[Json]:
    """Return the members, as known to one of the restarted ``sources``, which need no quorum."""
    attempts = [partial(etcd.endpoints.list_peers, get_peer_url(source)) for source in sources]
    previous, peers = None, None
    async with asyncio.timeout(_REPLAY_TIMEOUT_SECONDS * timeout_factor):
        # The list changes while that member replays its log.
        while not peers or peers != previous:
            await asyncio.sleep(_REPLAY_POLL_SECONDS)
            with suppress(AttemptsFailedError):
                previous, peers = peers, await run_hedged(attempts, _HEDGE_SECONDS, (EtcdError,))
    return [peer | {"ID": peer["id"]} for peer in peers]


async def fetch_peer_urls(
    etcd: EtcdClient, voter: NodeConfig, peers: list[NodeConfig], timeout_factor: int
) -> dict[str, str]:
    """Return the ``initial-cluster`` of ``voter``, which must have a vote in the log of one of its ``peers``."""
    members = await fetch_replayed_members(etcd, peers, timeout_factor)
    if find_voter_id(members, voter) is None:
        raise EtcdError(f"the surviving etcd members know no voter at {get_peer_url(voter)}")
    return name_peer_urls(members, voter)


async def _post(etcd: EtcdClient, operation: str, body: Json) -> Json:
    path = f"cluster/member/{operation}"
    response, _ = await etcd.endpoints.post(path, body, hedge_delay=_HEDGE_SECONDS, timeout=DEFAULT_TIMEOUT)
    return response
