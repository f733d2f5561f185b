"""Divides a large cluster into groups of hosts that each solve whole studies. No I/O.

A request costs its worker about 2 ms, and the slowest worker delays every round. So a batch runs faster on several
groups, each with its own copy of the feeders, than on all workers together. See journal/concurrent-studies.md.
"""

import math
from collections.abc import Collection

from tdopf.cluster.config.schema import NodeConfig

_MIN_WORKERS_PER_GROUP = 32
_MAX_NODES_PER_HOST = 1_250_000  # Of the grid's feeders. It bounds the memory of the copies and of the studies' state.
_MIN_STUDIES_PER_GROUP = 16  # Fewer do not repay the loading of the copies.


def select_group(workers: Collection[NodeConfig], host: str, node_count: int, study_count: int) -> list[NodeConfig]:
    """Return the workers in the group of ``host``, for a batch of ``study_count`` studies of ``node_count`` nodes."""
    hosts = list(dict.fromkeys(worker.host for worker in workers))
    min_host_count = math.ceil(max(node_count, 1) / _MAX_NODES_PER_HOST)
    group_count = min(
        len(workers) // _MIN_WORKERS_PER_GROUP, len(hosts) // min_host_count, study_count // _MIN_STUDIES_PER_GROUP
    )
    if group_count < 2 or host not in hosts:
        return list(workers)
    groups = {name: index * group_count // len(hosts) for index, name in enumerate(hosts)}
    return [worker for worker in workers if groups[worker.host] == groups[host]]
