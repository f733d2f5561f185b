"""The hosts' record that etcd has restarted empty, and that the saved tokens are not replaced yet."""

import asyncio
from contextlib import suppress
from types import NoneType

from tdopf.cluster.config.schema import HostConfig, Role, compute_majority
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.method import Method, UnavailableError
from tdopf.cluster.transport.tasks import AttemptsFailedError, gather_quorum

# While a replacement of the tokens is pending, a host runs no gateway. That state survives a restart.
GET_TOKEN_REPLACEMENT = Method("supervisor.get_token_replacement", NoneType, bool)
SET_TOKEN_REPLACEMENT = Method("supervisor.set_token_replacement", bool, NoneType)

_READ_TIMEOUT_SECONDS = 2.0
_UPDATE_TIMEOUT_SECONDS = 30.0


async def is_token_replacement_pending(context: ClusterContext) -> bool:
    """Return whether any reachable host has the record."""
    addresses = [host.address for host in context.config.hosts]
    replies = await context.rpc.gather_replies(addresses, GET_TOKEN_REPLACEMENT, None, _READ_TIMEOUT_SECONDS)
    return any(replies.values())


async def is_etcd_awaiting_token_replacement(context: ClusterContext) -> bool:
    """Return whether the first majority of the etcd members' hosts that answers has the record.

    Another host may have been unreachable when the records were written or removed.
    """
    addresses = [context.config.get_host(member.host).address for member in context.config.get_nodes(Role.ETCD)]
    calls = [context.rpc.call(each, GET_TOKEN_REPLACEMENT, None, timeout=_READ_TIMEOUT_SECONDS) for each in addresses]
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
