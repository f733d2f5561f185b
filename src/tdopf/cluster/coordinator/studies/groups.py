"""Divides a large cluster into groups of hosts that each hold a copy of the feeders. No I/O.

A request costs its worker about 2 ms, and the slowest worker delays every round, so a batch's study uses only as many
workers as a group has. The workers at one index of all groups are a *shard*. Each borrows the feeders of the others, so
a study can take any of them. See journal/decisions/concurrent-studies.md.
"""

import math
from collections import defaultdict
from collections.abc import Collection

from tdopf.cluster.config.schema import NodeConfig

_MIN_WORKERS_PER_GROUP = 32
_MAX_NODES_PER_HOST = 1_250_000  # Of the grid's feeders. It bounds the memory of the copies and of the studies' state.
_MIN_STUDIES_PER_GROUP = 16  # Fewer do not repay the loading of the copies.


def divide_workers(workers: Collection[NodeConfig], node_count: int, study_count: int) -> list[list[NodeConfig]]:
    """Return the workers of each group, for a batch of ``study_count`` studies of ``node_count`` nodes."""
    workers_by_host = defaultdict(list)
    for worker in workers:
        workers_by_host[worker.host].append(worker)
    hosts = list(workers_by_host)
    min_host_count = math.ceil(max(node_count, 1) / _MAX_NODES_PER_HOST)
    group_count = min(
        len(workers) // _MIN_WORKERS_PER_GROUP, len(hosts) // min_host_count, study_count // _MIN_STUDIES_PER_GROUP
    )
    groups: list[list[NodeConfig]] = [[] for _ in range(max(group_count, 1))]
    for index, host in enumerate(hosts):
        groups[index * len(groups) // len(hosts)] += workers_by_host[host]
    return groups
