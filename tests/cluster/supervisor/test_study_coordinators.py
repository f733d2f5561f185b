"""How a supervisor follows the length of the study queue, in virtual time."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from tdopf.cluster.config import layout
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.supervisor.study_coordinators import follow_planned_count
from tests.support.simulated_cluster import simulate


@simulate
async def test_queue_is_polled_instead_of_watched_while_every_coordinator_is_needed():
    watched_lengths, open_watches = iter([0, 1, 4, 0]), []

    async def watch_prefix(prefix):
        open_watches.append(prefix)
        try:
            for length in watched_lengths:
                yield range(length)
        finally:
            open_watches.pop()

    count_keys = AsyncMock(side_effect=[[500], EtcdUnavailableError("no quorum"), [2]])
    config = layout.plan_deployment(list(map(layout.parse_host, "abc")), 1, gateway_port=7380)
    etcd = SimpleNamespace(watch_prefix=watch_prefix, count_keys=count_keys)
    counts = follow_planned_count(SimpleNamespace(config=config, etcd=etcd), "a")
    states = [(await anext(counts), len(open_watches)) for _ in range(7)]
    await counts.aclose()
    assert states == [(0, 1), (1, 1), (2, 1), (2, 0), (2, 0), (1, 0), (0, 1)]
