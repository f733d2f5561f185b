import asyncio
from types import SimpleNamespace

import pytest

from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.config.layout import create_config
from tdopf.cluster.coordinator.replication.replicator import ReplicationTarget, Replicator
from tdopf.cluster.protocol.replication import ASSIGN_FEEDERS
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.results.warm_starts import COLD_START
from testbed.cluster import wait_until_async

pytestmark = pytest.mark.anyio


class FakeMembership:
    """Initially empty workers that count how many of them execute an assignment at once."""

    def __init__(self, worker_count):
        self.workers = {
            f"worker-{index}": SimpleNamespace(
                name=f"worker-{index}", host="a", failure_domain=str(index % 4), draining=False
            )
            for index in range(worker_count)
        }
        self.reachable_workers = set(self.workers)
        self.silent_workers = frozenset()
        self.changed_at = 0.0
        self.config = create_config([])
        self.domain_capacities = {}
        self.change_events = set()
        self.loading_count = self.max_loading_count = 0

    def get_incarnation(self, worker):
        return worker

    def record_assignment(self, worker, *, has_failed):
        assert not has_failed

    def get_demoted_workers(self):
        return set()

    def call_node(self, _worker, method, request, _timeout):
        return asyncio.create_task(self._answer_call(method, request))

    async def _answer_call(self, method, request):
        if method is not ASSIGN_FEEDERS:
            return {}
        self.loading_count += 1
        self.max_loading_count = max(self.max_loading_count, self.loading_count)
        await asyncio.sleep(0.15)
        self.loading_count -= 1
        return dict(request.replicas)


async def test_workers_that_join_together_load_models_at_a_bounded_concurrency():
    blobs = {f"f{index}": compute_blob_ref(str(index).encode()) for index in range(600)}
    model = SimpleNamespace(blobs=blobs, node_counts=dict.fromkeys(blobs, 100), version=SimpleNamespace(number=1))
    membership = FakeMembership(worker_count=300)
    replicator = Replicator(Leadership("grid", 1, 1), membership, ReplicationTarget(model, COLD_START, {}))
    replication = asyncio.create_task(replicator.replicate_forever())
    try:
        await wait_until_async(lambda: (health := replicator.get_health("")).is_settled and health.loaded_model_number)
    finally:
        await cancel_tasks([replication])

    assert replicator.get_health("").feeders_without_standby == 0
    assert membership.max_loading_count <= 64
