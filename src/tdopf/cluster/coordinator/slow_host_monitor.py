"""Keeps a coordinator's view of the slow hosts current. See journal/decisions/slow-hosts.md."""

import asyncio
import math

from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.runtime.slow_host_votes import read_slow_hosts

_POLL_SECONDS = 0.2
_IDLE_INTERVAL_SECONDS = 5.0


async def follow_slow_hosts(context: NodeContext, services: Services) -> None:
    """Run until cancelled. A forecast that outlasts one poll has the observers sample more often."""
    loop, read_time, was_active = asyncio.get_running_loop(), -math.inf, False
    while True:
        grids = services.catalog.watched_grids.values()
        is_active = services.priority.is_forecast_active or any(grid.pending for grid in grids)
        is_urgent, was_active = is_active and was_active, is_active
        if is_urgent or loop.time() > read_time + _IDLE_INTERVAL_SECONDS:
            read_time = loop.time()
            services.membership.set_slow_hosts(await read_slow_hosts(context, is_urgent=is_urgent), context.node.host)
        await asyncio.sleep(_POLL_SECONDS)
