"""Notices within a fraction of a second that a whole failure domain has stopped answering.

Silence is only a suspicion. It starts hedged requests and a change of leader, which are safe if it is wrong.
See journal/decisions/machine-loss.md.
"""

import asyncio
import itertools
from collections import Counter
from functools import partial
from typing import Any

from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.runtime.clock_exchange import READ_CLOCKS
from tdopf.cluster.runtime.status import GET_STATUS
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method

_PROBE_INTERVAL_SECONDS = 0.05
_MAX_PROBES_PER_SECOND = 400
# Counting probes instead of seconds keeps a stall of this process from making the others look silent.
_UNANSWERED_PROBE_LIMIT = 6
_PROBE_TIMEOUT_SECONDS = 3.0
_PROBES_PER_REFRESH = 20

Probe = tuple[Address, Method[None, Any]]


async def monitor_domains(membership: Membership, rpc: RpcClient) -> None:
    """Keep ``membership.silent_domains`` current until cancelled.

    Each unanswered probe is followed by one to the domain's next process, so a single stalled one is no silence. A
    domain that has not answered a heartbeat since this call began is not probed.
    """
    domains: dict[str, list[Probe]] = {}
    unanswered_counts: Counter[str] = Counter()
    # A distant site's first reply takes a round trip longer. The later ones follow at the interval of the probes.
    config, delays = membership.config, membership.measure_site_delays()
    limits = {
        node.failure_domain: _UNANSWERED_PROBE_LIMIT + round(delays[site] / _PROBE_INTERVAL_SECONDS)
        for node in (config.nodes if delays else ())
        if (site := config.get_site(node)) in delays
    }

    def record_reply(domain: str, call: asyncio.Future[Any]) -> None:
        if not call.exception():
            unanswered_counts[domain] = 0

    try:
        for probe_index in itertools.count():
            if probe_index % _PROBES_PER_REFRESH == 0:
                domains |= list_domain_probes(membership.config, membership.list_live_nodes())
                for domain in domains.keys() - {node.failure_domain for node in membership.config.nodes}:
                    del domains[domain], unanswered_counts[domain]
            for domain, probes in domains.items():
                address, method = probes[unanswered_counts[domain] % len(probes)]
                unanswered_counts[domain] += 1
                call = rpc.call(address, method, None, timeout=_PROBE_TIMEOUT_SECONDS)
                call.add_done_callback(partial(record_reply, domain))
            await asyncio.sleep(max(_PROBE_INTERVAL_SECONDS, len(domains) / _MAX_PROBES_PER_SECOND))
            silent = {
                domain
                for domain, count in unanswered_counts.items()
                if count >= limits.get(domain, _UNANSWERED_PROBE_LIMIT)
            }
            membership.suspect_storage_nodes(silent)
            # If most domains are silent, the fault is more likely on this side.
            membership.set_silent_domains(silent if len(silent) <= len(domains) / 2 else set())
    finally:
        membership.set_silent_domains(set())


def list_domain_probes(config: ClusterConfig, nodes: list[NodeConfig]) -> dict[str, list[Probe]]:
    """Return the probes of the domains of ``nodes``. Workers come last, because they run at a lower CPU priority.

    If a domain is a whole host, the second probe goes to its supervisor, which answers while every node computes.
    """
    domain_counts = Counter(host for host, _ in {(node.host, node.failure_domain) for node in config.nodes})
    domains: dict[str, list[Probe]] = {}
    for node in sorted(nodes, key=lambda node: node.role is Role.WORKER):
        probes = domains.setdefault(node.failure_domain, [])
        probes.append((node.address, GET_STATUS))
        if len(probes) == 1 and domain_counts[node.host] == 1:
            probes += [(host.address, READ_CLOCKS) for host in config.hosts if host.name == node.host]
    return domains
