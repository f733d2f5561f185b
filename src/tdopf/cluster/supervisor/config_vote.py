"""Agreement on the successor of a configuration: one instance of single-decree Paxos for each revision.

The voters are the supervisors of the predecessor's etcd hosts. No host adopts a proposal before a majority of them has
accepted it, so neither concurrent nor interrupted commands can give one revision two contents.
"""

import asyncio
import json
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec import ValidationError, convert, to_builtins
from msgspec.structs import replace

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import FIRST_GROUP, ClusterConfig, HostConfig, Role, compute_majority
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import (
    PROBE_TIMEOUT_SECONDS,
    VALIDATION_TIMEOUT_SECONDS,
    adopt_config,
    validate_successor,
)
from tdopf.cluster.supervisor.messages import GET_CONFIG_REVISION, REQUEST_VOTE, ClusterError, Vote, VoteRequest
from tdopf.cluster.transport.method import RemoteError, RpcError
from tdopf.filesystem.durability import write_durably

_MAX_BALLOT_COUNT = 10
_MAX_RETRY_DELAY_SECONDS = 0.2


def read_vote(directory: ClusterDirectory) -> Vote:
    """Return the host's vote on the successor of its configuration."""
    revision = directory.get_config(max_age_seconds=0.0).revision
    with suppress(FileNotFoundError, ValueError, ValidationError):  # A damaged file counts as a lost disk.
        vote = convert(json.loads(directory.config_vote_path.read_bytes()), Vote)
        if vote.revision == revision:
            return vote
    return Vote(revision)


async def cast_vote(directory: ClusterDirectory, request: VoteRequest) -> Vote:
    """Promise ``request.ballot`` or, if the request has a proposal, accept it. The vote is durable on return."""
    await adopt_config(directory, request.predecessor)
    current = directory.get_config(max_age_seconds=0.0)
    if request.proposal and current.revision == request.predecessor.revision:
        await validate_successor(current, request.proposal)
    vote = read_vote(directory)
    # A ballot is promised only once, so two proposers that choose the same one cannot both have a majority.
    min_ballot = vote.promised_ballot if request.proposal else vote.promised_ballot + 1
    if vote.revision != request.predecessor.revision or request.ballot < min_ballot:
        return vote
    vote = replace(vote, promised_ballot=request.ballot)
    if request.proposal:
        vote = replace(vote, accepted_ballot=request.ballot, accepted=request.proposal)
    with directory.release_config_space():
        # Unlike msgspec's encoder, this one keeps a setting of inf.
        write_durably(directory.config_vote_path, json.dumps(to_builtins(vote)).encode())
    return replace(vote, is_granted=True)


async def choose_successor(
    context: ClusterContext,
    current: ClusterConfig,
    proposal: ClusterConfig,
    check_proposal: Callable[[ClusterConfig, bool], Awaitable[None]],
    *,
    accepts_minority: bool = False,
) -> ClusterConfig | None:
    """Return the successor of ``current``: ``proposal``, or an earlier one that a voter has already accepted.

    ``check_proposal`` may refuse it before the vote, and is told whether it is such an earlier one. None means that a
    voter has already adopted a successor. With ``accepts_minority``, ``proposal`` replaces an earlier one that is
    refused, since that could otherwise block every change.
    """
    replicas = current.get_nodes(Role.ETCD) or current.storage_groups[FIRST_GROUP]
    voters = [current.get_host(name) for name in dict.fromkeys(node.host for node in replicas)] or list(current.hosts)
    ballot = 0
    for _ in range(_MAX_BALLOT_COUNT):
        request = VoteRequest(current, ballot + 1)
        votes, errors = await _request_votes(context, voters, request)
        quorum = max(len(votes), 1) if accepts_minority else compute_majority(len(voters))
        if len(votes) < quorum:
            raise ClusterError(
                f"nothing was changed, because a change needs the supervisors of {quorum} of the hosts "
                f"{', '.join(host.name for host in voters)}; start them and repeat the command ({'; '.join(errors)})"
            )
        if len(promises := [vote for vote in votes if vote.is_granted]) >= quorum:
            accepted = max(promises, key=lambda vote: vote.accepted_ballot).accepted
            candidate = accepted or proposal
            try:
                await check_proposal(candidate, accepted is not None)
            except ClusterError:
                if not accepts_minority or candidate == proposal:
                    raise
                candidate = proposal
            votes, errors = await _request_votes(context, voters, replace(request, proposal=candidate))
            if sum(vote.is_granted for vote in votes) >= quorum:
                return candidate
            if len(votes) < quorum:
                break
        if any(vote.revision > current.revision for vote in votes):
            return None
        ballot = max(request.ballot, *(vote.promised_ballot for vote in votes))
        await asyncio.sleep(random.uniform(0.0, _MAX_RETRY_DELAY_SECONDS))
    raise ClusterError(
        f"the hosts have not confirmed the change ({'; '.join(errors) or 'another command is running'}); it may still "
        "take effect, so check `tdopf cluster status` before repeating the command"
    )


async def _request_votes(
    context: ClusterContext, voters: list[HostConfig], request: VoteRequest
) -> tuple[list[Vote], list[str]]:
    """Return the votes, and an error message for each voter without one."""
    votes, errors = [], []

    async def request_vote(host: HostConfig) -> Vote:
        revision = await context.rpc.call(host.address, GET_CONFIG_REVISION, None, timeout=PROBE_TIMEOUT_SECONDS)
        try:
            return await context.rpc.call(host.address, REQUEST_VOTE, request, timeout=VALIDATION_TIMEOUT_SECONDS)
        except RemoteError as error:
            if error.error_type != NotImplementedError.__name__:
                raise
        # A supervisor of directory version 3 cannot vote, and adopts any higher revision.
        return Vote(revision, is_granted=revision <= request.predecessor.revision)

    async def record_vote(host: HostConfig) -> None:
        try:
            votes.append(await request_vote(host))
        except RpcError as error:
            errors.append(f"host {host.name}: {error}")

    await asyncio.gather(*map(record_vote, voters))
    return votes, sorted(errors)
