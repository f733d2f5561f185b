"""The hosts' record that etcd has restarted empty, and that the saved tokens are not replaced yet."""

import asyncio
from contextlib import suppress

from tdopf.cluster.config.schema import HostConfig, Role, compute_majority
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.messages import GET_TOKEN_REPLACEMENT, SET_TOKEN_REPLACEMENT
from tdopf.cluster.transport.method import UnavailableError
from tdopf.cluster.transport.tasks import AttemptsFailedError, gather_quorum

_UPDATE_TIMEOUT_SECONDS = 30.0


async def is_token_replacement_pending(context: ClusterContext) -> bool:
    """Return whether any reachable host has the record."""
    addresses = [host.address for host in context.config.hosts]
    replies = await context.rpc.gather_replies(addresses, GET_TOKEN_REPLACEMENT, None, PROBE_TIMEOUT_SECONDS)
    return any(replies.values())


async def is_etcd_awaiting_token_replacement(context: ClusterContext) -> bool:
    """Return whether the first majority of the etcd members' hosts that answers has the record.

    Another host may have been unreachable when the records were written or removed.
    """
    addresses = [context.config.get_host(member.host).address for member in context.config.get_nodes(Role.ETCD)]
    calls = [context.rpc.call(each, GET_TOKEN_REPLACEMENT, None, timeout=PROBE_TIMEOUT_SECONDS) for each in addresses]
    try:
        return all(await gather_quorum(calls, compute_majority(len(calls))))
    except AttemptsFailedError:  # Hosts of directory version 3 do not have the method.
        return False


async def set_token_replacement(context: ClusterContext, *, is_pending: bool) -> None:
    """Return once each reachable host has stored ``is_pending``, and has stopped or started its gateways."""

    async def call_supervisor(host: HostConfig) -> None:
        with suppress(UnavailableError):
            await context.rpc.call(host.address, SET_TOKEN_REPLACEMENT, is_pending, timeout=_UPDATE_TIMEOUT_SECONDS)

    await asyncio.gather(*map(call_supervisor, context.config.hosts))
