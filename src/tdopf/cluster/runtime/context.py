"""A process's access to the cluster: the configuration and the clients of the other nodes."""

import asyncio
import os
import ssl
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cached_property, partial
from typing import Any, Self

import aiohttp

from tdopf.cluster.config.directory import ClusterDirectory, Tokens
from tdopf.cluster.config.resolver import get_resolver_environment
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role, is_loopback
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.forwarded_reads import forward_read
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.slow_host_votes import read_slow_hosts
from tdopf.cluster.runtime.status import GET_STATUS, PROBE_GATEWAY, NodeStatus
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RpcError
from tdopf.cluster.transport.server import Handlers, RpcServer
from tdopf.cluster.transport.tasks import map_concurrently

_CONCURRENT_PROBES = 128


class ClusterContext:
    """Creates each client on first use. Use it from one event loop, and close it."""

    def __init__(self, directory: ClusterDirectory) -> None:
        self.directory = directory
        os.environ.update(get_resolver_environment())  # The C library reads it at the process's first lookup.

    @property
    def config(self) -> ClusterConfig:
        """The current configuration: the same object until the supervisor adopts another."""
        return self.directory.get_config()

    @cached_property
    def tokens(self) -> Tokens:
        return self.directory.read_tokens()

    @cached_property
    def rpc(self) -> RpcClient:
        return RpcClient(self.directory.create_tls_context(server_side=False))

    @cached_property
    def etcd(self) -> EtcdClient:
        return EtcdClient(
            partial(self._get_addresses, Role.ETCD),
            self.directory.create_tls_context(server_side=False),
            forward_read=lambda address, read: forward_read(self.config, self.rpc, address, read),
            rank_address=self.rank_address,
        )

    @cached_property
    def blobs(self) -> BlobClient:
        get_config = self.directory.get_config
        reload_config = partial(get_config, max_age_seconds=0.0)
        return BlobClient(get_config, self.rpc, self.rank_address, self._read_slow_host_names, reload_config)

    async def _read_slow_host_names(self) -> set[str]:
        return {host.name for host in await read_slow_hosts(self)}

    @cached_property
    def _host_name(self) -> str | None:
        """None in the administrator's directory."""
        return self.directory.read_host_name() if self.directory.host_name_path.exists() else None

    def rank_address(self, address: Address) -> int:
        """Return a lower number for a nearer replica."""
        config = self.config
        return config.rank_replica_address(address, self._host_name) if config.has_several_sites else 0

    async def get_node_statuses(
        self, nodes: Iterable[NodeConfig] | None = None, *, timeout: float = 2.0
    ) -> dict[str, NodeStatus | None]:
        """Probe ``nodes`` (by default, all). The status is None for a node that is not serving."""
        nodes = list(self.config.nodes if nodes is None else nodes)
        statuses = await map_concurrently(partial(self._probe_node, timeout=timeout), nodes, _CONCURRENT_PROBES)
        return {node.name: status for node, status in zip(nodes, statuses, strict=True)}

    async def probe_gateway(self, node: NodeConfig, path: str, timeout: float) -> int | None:
        """Return the HTTP status code of a GET of ``path``, or None without a response."""
        host = self.config.get_host(node.host)
        if len(self.config.hosts) == 1 or is_loopback(host.hostname) or not is_loopback(node.hostname):
            return await self.probe_gateway_directly(node, path, timeout)
        with suppress(RpcError):  # Only that host reaches the address.
            return await self.rpc.call(host.address, PROBE_GATEWAY, (node.name, path, timeout), timeout=timeout) or None
        return None

    async def probe_gateway_directly(self, node: NodeConfig, path: str, timeout: float) -> int | None:
        url = self.config.get_gateway_url(node) + path
        try:  # The request carries no secret, so the certificate's issuer is irrelevant.
            async with (
                asyncio.timeout(timeout),
                aiohttp.ClientSession() as session,
                session.get(url, ssl=False) as response,
            ):
                return response.status
        except (aiohttp.ClientError, TimeoutError):
            return None

    async def close(self) -> None:
        if "blobs" in vars(self):
            await self.blobs.close()
        if "rpc" in vars(self):
            self.rpc.close()
        if "etcd" in vars(self):
            await self.etcd.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _get_addresses(self, role: Role) -> list[Address]:
        return [node.address for node in self.config.get_nodes(role)]

    async def _probe_etcd_member(self, address: Address, timeout: float) -> NodeStatus | None:
        if await self.etcd.is_member_serving(address, timeout=timeout):
            with suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(timeout):
                    status = await self.etcd.endpoints.post_to_member(address, "maintenance/status", {})
                return NodeStatus(details={"version": status["version"], "database_bytes": int(status["dbSize"])})
        return None

    async def _probe_node(self, node: NodeConfig, timeout: float) -> NodeStatus | None:
        if node.role is Role.ETCD:
            return await self._probe_etcd_member(node.address, timeout)
        if node.role is Role.GATEWAY:  # Any response shows liveness.
            return NodeStatus() if await self.probe_gateway(node, "/healthz", timeout) else None
        try:
            return await self.rpc.call(node.address, GET_STATUS, None, timeout=timeout)
        except (RpcError, TimeoutError):
            return None


class NodeContext(ClusterContext):
    """The argument of a role's entry point."""

    def __init__(self, directory: ClusterDirectory, node_name: str) -> None:
        super().__init__(directory)
        self.node = self.config.get_node(node_name)
        self.data_directory = directory.get_node_directory(node_name)
        self.listen_host = self.config.get_listen_host(self.node)

    async def serve(self, handlers: Handlers, *, get_details: Callable[[], dict[str, Any]] = dict) -> None:
        """Answer ``handlers`` and ``GET_STATUS`` on this node's port until cancelled."""
        handlers = {**handlers, GET_STATUS: lambda _: NodeStatus(os.getpid(), get_details())}
        tls_context = self.directory.create_tls_context(server_side=True)
        await RpcServer(
            Address(self.listen_host, self.node.port), tls_context, handlers, self._admits_legacy_call
        ).serve()

    def create_https_context(self) -> ssl.SSLContext | None:
        """Return a gateway's TLS context; None on loopback."""
        return self.directory.create_https_context() if self.config.uses_https(self.node) else None

    def _admits_legacy_call(self, method: Method[Any, Any], superseding_version: int) -> bool:
        """An earlier release's backup would omit, and its garbage collection delete, what only upgraded hosts store."""
        return method is GET_STATUS or not self.directory.have_hosts_reached(superseding_version)
