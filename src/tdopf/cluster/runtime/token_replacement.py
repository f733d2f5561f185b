"""The hosts' record that etcd may have lost a revocation, and that the tokens are not replaced yet."""

import asyncio
from contextlib import suppress
from types import NoneType

from tdopf.cluster.config.schema import HostConfig, Role, compute_majority
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.method import Method, RpcError, UnavailableError

# While a replacement is pending, a host starts no gateway and accepts no token. That state survives a restart.
GET_TOKEN_REPLACEMENT = Method("supervisor.get_token_replacement", NoneType, bool)
SET_TOKEN_REPLACEMENT = Method("supervisor.set_token_replacement", bool, NoneType)

TOKEN_REPLACEMENT_PROBLEM = "the saved tokens may have been revoked; run `tdopf cluster resume` to replace them"

_READ_TIMEOUT_SECONDS = 2.0
_UPDATE_TIMEOUT_SECONDS = 30.0
# A younger record may be on a minority only because the other hosts are still writing theirs.
MIN_OBSOLETE_AGE_SECONDS = 2 * _UPDATE_TIMEOUT_SECONDS


async def is_token_replacement_pending(context: ClusterContext) -> bool:
    """Return whether any reachable host has the record."""
    addresses = [host.address for host in context.config.hosts]
    replies = await context.rpc.gather_replies(addresses, GET_TOKEN_REPLACEMENT, None, _READ_TIMEOUT_SECONDS)
    return any(replies.values())


async def is_etcd_awaiting_token_replacement(context: ClusterContext) -> bool:
    """Return False if a majority of the etcd members' hosts lacks the record, and otherwise True if one has it.

    A minority may have missed its writing or its removal. Too few answers raise ``EtcdUnavailableError``.
    """
    addresses = [context.config.get_host(member.host).address for member in context.config.get_nodes(Role.ETCD)]
    calls = [context.rpc.call(each, GET_TOKEN_REPLACEMENT, None, timeout=_READ_TIMEOUT_SECONDS) for each in addresses]
    replies = list[bool]()
    for call in asyncio.as_completed(calls):
        with suppress(RpcError):
            replies.append(await call)
        if replies.count(False) >= compute_majority(len(calls)):
            return False
    if not any(replies):
        raise EtcdUnavailableError("no majority of the etcd members' hosts confirms that the tokens are current")
    return True


async def is_etcd_authoritative(context: ClusterContext) -> bool:
    """Return whether etcd has a quorum, and its tokens await no replacement. This host may have missed the record."""
    if not context.directory.has_token_replacement_record():
        with suppress(EtcdUnavailableError):
            statuses = await context.get_node_statuses(context.config.get_nodes(Role.ETCD))
            return any(statuses.values()) and not await is_etcd_awaiting_token_replacement(context)
    return False


async def set_token_replacement(context: ClusterContext, *, is_pending: bool) -> None:
    """Return once each reachable host has stored ``is_pending``, and has stopped or started its gateways.

    A new record that reaches no majority of the etcd members' hosts raises ``UnavailableError``.
    """
    reached_names = set[str]()

    async def call_supervisor(host: HostConfig) -> None:
        with suppress(UnavailableError):
            await context.rpc.call(host.address, SET_TOKEN_REPLACEMENT, is_pending, timeout=_UPDATE_TIMEOUT_SECONDS)
            reached_names.add(host.name)

    await asyncio.gather(*map(call_supervisor, context.config.hosts))
    members = context.config.get_nodes(Role.ETCD)
    if is_pending and sum(member.host in reached_names for member in members) < compute_majority(len(members)):
        raise UnavailableError("no majority of the etcd members' hosts has recorded that the tokens must be replaced")
