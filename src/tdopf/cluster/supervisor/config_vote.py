"""Agreement on the successor of a configuration: one instance of single-decree Paxos for each revision.

The voters are the supervisors of the predecessor's etcd hosts. No host adopts a proposal before a majority of them has
accepted it, so neither concurrent nor interrupted commands can give one revision two contents.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from tdopf.cluster.config.machines import list_voter_hosts, select_retired
from tdopf.cluster.config.schema import ClusterConfig, HostConfig, compute_majority
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS, VALIDATION_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.messages import GET_CONFIG_REVISION, REQUEST_VOTE, ClusterError, Vote, VoteRequest
from tdopf.cluster.transport.method import RpcError

_MAX_BALLOT_COUNT = 10
_MAX_RETRY_DELAY_SECONDS = 0.2
_ABSTENTION_PROBLEM = (
    "its vote may be outdated, so it abstains until it has reached the other hosts, or until `cluster resume`"
)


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
    voters = list(map(current.get_host, list_voter_hosts(current)))

    async def collect_votes(request: VoteRequest) -> tuple[list[Vote], list[str]]:
        votes, errors = await request_votes(context, voters, request)
        errors += [f"host {name}: {_ABSTENTION_PROBLEM}" for name, vote in votes.items() if vote.abstains]
        return [vote for vote in votes.values() if not vote.abstains], sorted(errors)

    ballot = 0  # The refusal of the first request reports the voters' ballots.
    for _ in range(_MAX_BALLOT_COUNT):
        request = VoteRequest(current, ballot + 1, accepts_data_loss=accepts_minority)
        votes, errors = await collect_votes(request)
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
            votes, errors = await collect_votes(replace(request, proposal=candidate))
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


async def request_votes(
    context: ClusterContext, voters: list[HostConfig], request: VoteRequest
) -> tuple[dict[str, Vote], list[str]]:
    """Return the votes by host name, and an error message for each voter without one."""
    votes, errors = {}, []

    async def record_vote(host: HostConfig) -> None:
        try:
            # The probe fails sooner than the vote if the host is down.
            await context.rpc.call(host.address, GET_CONFIG_REVISION, None, timeout=PROBE_TIMEOUT_SECONDS)
            vote = context.rpc.call(host.address, REQUEST_VOTE, request, timeout=VALIDATION_TIMEOUT_SECONDS)
            votes[host.name] = await vote
        except RpcError as error:
            errors.append(f"host {host.name}: {error}")

    await asyncio.gather(*map(record_vote, voters))
    for name in select_retired({name: vote.machine for name, vote in votes.items()}):
        errors.append(f"host {name}: the machine that answers is retired")
        del votes[name]
    return votes, errors
