"""Collects the observers' votes on slow hosts."""

import asyncio
from contextlib import suppress
from typing import TYPE_CHECKING

from tdopf.cluster.config.schema import ClusterConfig, HostConfig, Role, compute_majority
from tdopf.cluster.runtime.slow_hosts import SlowHost, count_votes
from tdopf.cluster.transport.method import Method, RpcError

if TYPE_CHECKING:
    from tdopf.cluster.runtime.context import ClusterContext

_TIMEOUT_SECONDS = 2.0

# The request is whether a forecast is waiting, for which the observer samples more often.
GET_SLOW_HOST_VOTES = Method("supervisor.get_slow_host_votes", bool, list[SlowHost])


def list_observers(config: ClusterConfig) -> list[HostConfig]:
    """Return the hosts of the etcd members. A cluster of one host has nothing to compare, and so has no observer."""
    names = {member.host for member in config.get_nodes(Role.ETCD)}
    return [host for host in config.hosts if host.name in names and len(config.hosts) > 1]


async def read_slow_hosts(context: "ClusterContext", *, is_urgent: bool = False) -> list[SlowHost]:
    """Return as soon as the remaining observers, among which a slow one may be, cannot change the outcome."""
    observers = list_observers(context.config)
    calls = [
        context.rpc.call(each.address, GET_SLOW_HOST_VOTES, is_urgent, timeout=_TIMEOUT_SECONDS) for each in observers
    ]
    ballots: list[list[SlowHost]] = []
    for finished_count, call in enumerate(asyncio.as_completed(calls), 1):
        with suppress(RpcError):
            ballots.append(await call)
        candidates = list({(vote.name, vote.cause): vote for ballot in ballots for vote in ballot}.values())
        possible = count_votes([*ballots, *[candidates] * (len(calls) - finished_count)], len(calls))
        if len(ballots) >= compute_majority(len(calls)) and len(possible) == len(count_votes(ballots, len(calls))):
            break
    return count_votes(ballots, len(calls))
