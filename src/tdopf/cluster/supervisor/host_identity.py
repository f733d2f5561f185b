"""Decides whether this machine is its host, whose files a former machine or a successor may have too.

A machine can resolve the host's address to itself, so it also asks the etcd members' hosts which supervisor they reach
there. Only an answer changes ``is_replaced``: a failed probe is no evidence. docs/etcd-safety.md has the limits.
"""

import uuid
from contextlib import closing

from tdopf.cluster.config.schema import Address, Role
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.messages import GET_INSTANCE_ID, PROBE_HOST, HostProbeRequest, InstanceId
from tdopf.cluster.transport.client import CONNECT_TIMEOUT_SECONDS, RpcClient
from tdopf.cluster.transport.server import Handlers

REPLICA_ROLES = (Role.ETCD, Role.STORAGE)

_REQUEST_TIMEOUT_SECONDS = PROBE_TIMEOUT_SECONDS + 1.0


class HostIdentity:
    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._context = context
        self._instance = InstanceId(host_name, uuid.uuid4().hex)
        self._tls_context = context.directory.create_tls_context(server_side=False)
        self._has_local_conflict = False  # Another supervisor was the last to answer this machine's probe.
        self._has_peer_conflict = False  # Likewise for the other hosts' probes.
        self._has_unconsumed_conflict = False

    @property
    def is_replaced(self) -> bool:
        return self._has_local_conflict or self._has_peer_conflict or self._has_unconsumed_conflict

    def consume_conflict(self) -> bool:
        """Return ``is_replaced``, which stays true from any conflict until this call."""
        is_replaced, self._has_unconsumed_conflict = self.is_replaced, False
        return is_replaced

    def get_handlers(self) -> Handlers:
        return {GET_INSTANCE_ID: lambda _: self._instance, PROBE_HOST: self._probe_host}

    async def check_address(self) -> bool:
        """Return whether this supervisor answers at the host's address, as this machine resolves it."""
        # A replica's start waits for this, so its name lookup may take as long as that of any other connection.
        addresses = self._list_addresses(self._instance.host_name)
        if instances := await self._fetch_instance_ids(addresses, CONNECT_TIMEOUT_SECONDS + PROBE_TIMEOUT_SECONDS):
            self._has_local_conflict = instances != [self._instance]
            self._has_unconsumed_conflict |= self._has_local_conflict
        return instances == [self._instance]

    async def check_address_from_peers(self) -> None:
        config, host_name = self._context.config, self._instance.host_name
        peers = {config.get_host(node.host).address for node in config.get_nodes(Role.ETCD) if node.host != host_name}
        if not peers or not any(node.role in REPLICA_ROLES for node in config.get_host_nodes(host_name)):
            self._has_peer_conflict = False
            return
        request = HostProbeRequest(host_name, config.revision, *config.get_host(host_name).address)
        replies = await self._context.rpc.gather_replies(list(peers), PROBE_HOST, request, _REQUEST_TIMEOUT_SECONDS)
        if instances := {each for reply in replies.values() for each in reply if each.host_name == host_name}:
            self._has_peer_conflict = instances != {self._instance}
            self._has_unconsumed_conflict |= self._has_peer_conflict

    async def _probe_host(self, request: HostProbeRequest) -> list[InstanceId]:
        is_newer = request.revision > self._context.config.revision
        addresses = [Address(request.hostname, request.port)] if is_newer else self._list_addresses(request.host_name)
        return await self._fetch_instance_ids(addresses, PROBE_TIMEOUT_SECONDS)

    def _list_addresses(self, host_name: str) -> list[Address]:
        """Return the host's address, or an empty list if the host has been removed."""
        return [host.address for host in self._context.config.hosts if host.name == host_name]

    async def _fetch_instance_ids(self, addresses: list[Address], timeout_seconds: float) -> list[InstanceId]:
        # An established connection would not follow a change of a DNS record or of a NAT rule.
        with closing(RpcClient(self._tls_context)) as rpc:
            return list((await rpc.gather_replies(addresses, GET_INSTANCE_ID, None, timeout_seconds)).values())
