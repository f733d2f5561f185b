"""Growing a serving cluster, by one change of the configuration after another. A repetition continues either call."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial

from tdopf.cluster.config import growth_plan, layout
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS, pull_config
from tdopf.cluster.supervisor.host_certificates import update_host_certificates
from tdopf.cluster.supervisor.messages import GET_CONFIG_REVISION, LISTEN_AT, ClusterError
from tdopf.cluster.supervisor.status import wait_until_ready
from tdopf.cluster.transport.method import RpcError

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.5
_STATUS_TIMEOUT_SECONDS = 30.0


async def set_host_address(context: ClusterContext, host_name: str, hostname: str, *, moves_gateways: bool) -> None:
    """Move a host's supervisor and nodes to ``hostname``, which the host must have beside its current address."""
    current = await pull_config(context)
    host = current.get_host(host_name)
    moved = layout.set_hostname(current, host_name, hostname)
    address = moved.get_host(host_name).address
    try:
        await context.rpc.call(host.address, LISTEN_AT, address, timeout=PROBE_TIMEOUT_SECONDS)
        await context.rpc.call(address, GET_CONFIG_REVISION, None, timeout=PROBE_TIMEOUT_SECONDS)
    except RpcError as error:
        raise ClusterError(
            f"nothing was changed, because host {host_name} does not answer at {address}: {error}"
        ) from error
    await update_host_certificates(context, current, moved)
    await _apply_steps(
        context,
        partial(growth_plan.plan_address_step, host_name=host_name, hostname=hostname, moves_gateways=moves_gateways),
    )


async def set_replica_count(context: ClusterContext, replica_count: int) -> None:
    """Give etcd and each storage group ``replica_count`` replicas, each on a host of its own."""
    await pull_config(context)
    await _apply_steps(context, partial(growth_plan.plan_replica_step, replica_count=replica_count))
    statuses = await context.get_node_statuses(context.config.get_nodes(Role.STORAGE), timeout=_STATUS_TIMEOUT_SECONDS)
    if names := [name for name, status in statuses.items() if not status or status.details.get("is_copying")]:
        raise ClusterError(
            f"these storage nodes are down or full, and may lack blobs: {', '.join(names)}; "
            "repeat this command once they serve"
        )


async def _apply_steps(context: ClusterContext, plan_step: Callable[[ClusterConfig], ClusterConfig]) -> None:
    while plan_step(previous := context.config) != previous:
        await _wait_until_copied(context, previous.get_nodes(Role.STORAGE))
        await update_config(context, plan_step)
        changed = [node for node in context.config.nodes if node not in previous.nodes]
        logger.info("waiting for the changed nodes", extra={"nodes": [node.name for node in changed]})
        await wait_until_ready(context, changed)
    await _wait_until_copied(context, previous.get_nodes(Role.STORAGE))


async def _wait_until_copied(context: ClusterContext, nodes: Iterable[NodeConfig]) -> None:
    """This has no timeout, because a storage node can take days to copy its blobs."""
    while any(
        status and status.details.get("is_copying") and not status.details.get("is_full")
        for status in (await context.get_node_statuses(nodes)).values()
    ):
        await asyncio.sleep(_POLL_SECONDS)
