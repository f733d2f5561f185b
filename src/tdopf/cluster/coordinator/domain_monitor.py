"""Notices within a fraction of a second that a whole failure domain has stopped answering. See journal/machine-loss.md.

Silence is only a suspicion. It starts hedged requests and a change of leader, which are safe if it is wrong.
"""

import asyncio
import itertools
from collections import Counter
from functools import partial

from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.runtime.status import GET_STATUS, NodeStatus
from tdopf.cluster.transport.client import RpcClient

_PROBE_INTERVAL_SECONDS = 0.05
_MAX_PROBES_PER_SECOND = 400
# Counting probes instead of seconds keeps a stall of this process from making the others look silent.
_UNANSWERED_PROBE_LIMIT = 6
_PROBE_TIMEOUT_SECONDS = 3.0
_PROBES_PER_REFRESH = 20


async def monitor_domains(membership: Membership, rpc: RpcClient) -> None:
    """Keep ``membership.silent_domains`` current until cancelled.

    Each unanswered probe is followed by one to the domain's next node, so a single stalled process is no silence. A
    domain that has not answered a heartbeat since this call began is not probed.
    """
    domains: dict[str, list[NodeConfig]] = {}
    unanswered_counts: Counter[str] = Counter()

    def record_reply(domain: str, call: asyncio.Future[NodeStatus]) -> None:
        if not call.exception():
            unanswered_counts[domain] = 0

    try:
        for probe_index in itertools.count():
            if probe_index % _PROBES_PER_REFRESH == 0:
                domains |= _group_by_domain(membership.list_live_nodes())
            for domain, nodes in domains.items():
                node = nodes[unanswered_counts[domain] % len(nodes)]
                unanswered_counts[domain] += 1
                call = rpc.call(node.address, GET_STATUS, None, timeout=_PROBE_TIMEOUT_SECONDS)
                call.add_done_callback(partial(record_reply, domain))
            await asyncio.sleep(max(_PROBE_INTERVAL_SECONDS, len(domains) / _MAX_PROBES_PER_SECOND))
            silent = {domain for domain, count in unanswered_counts.items() if count >= _UNANSWERED_PROBE_LIMIT}
            # If most domains are silent, the fault is more likely on this side.
            membership.set_silent_domains(silent if len(silent) <= len(domains) / 2 else set())
    finally:
        membership.set_silent_domains(set())


def _group_by_domain(nodes: list[NodeConfig]) -> dict[str, list[NodeConfig]]:
    """Workers come last in each list, because they run at a lower CPU priority."""
    domains: dict[str, list[NodeConfig]] = {}
    for node in sorted(nodes, key=lambda node: node.role is Role.WORKER):
        domains.setdefault(node.failure_domain, []).append(node)
    return domains
