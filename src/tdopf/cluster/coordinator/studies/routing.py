"""Finds the workers that hold a grid's feeders. A study follows their inventories, and never changes them."""

import asyncio
import random
from collections.abc import Hashable
from copy import copy

from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.coordinator.cases.owner import ROUTING_TIMEOUT_SECONDS
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.studies.balancing import LoadBalancer
from tdopf.cluster.protocol.replication import GET_BUSY_SECONDS, READ_INVENTORY
from tdopf.cluster.transport.method import Method, Reply, Request
from tdopf.results.warm_starts import COLD_START

_QUERY_TIMEOUT_SECONDS = 3.0
# Feeders move mostly after a publication or a change of the workers, each of which also ends the reuse.
_MAX_REUSE_SECONDS = 30.0
_POLL_SECONDS = 0.02


class StudyRouter:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._loop = asyncio.get_running_loop()
        self._directory = ReplicaDirectory()
        self._inputs: Hashable = None  # The state of the cluster that _directory was read in.
        self._inputs_changed_at = self._expires_at = 0.0
        self._balancer = LoadBalancer(random.Random())
        self._busy_seconds: dict[str, float] = {}
        self._busy_seconds_read_at = 0.0

    async def wait_for_workers(self) -> None:
        timeout_at = self._loop.time() + ROUTING_TIMEOUT_SECONDS
        while not (self._membership.reachable_workers and self._membership.has_probed_workers()):
            if self._loop.time() > timeout_at:
                raise WorkersUnavailableError(f"no worker answered within {ROUTING_TIMEOUT_SECONDS:g} s")
            await asyncio.sleep(_POLL_SECONDS)

    async def read_directory(self, grid: GridRecord, *, may_reuse: bool) -> ReplicaDirectory:
        """An outdated directory costs time only: a worker fetches a missing model, and refuses a missing warm start."""
        await self.wait_for_workers()
        membership, published_id = self._membership, grid.latest.solve_id if grid.latest else COLD_START
        inputs, now = (grid.id, grid.model, published_id, membership.changed_at), self._loop.time()
        if may_reuse and inputs == self._inputs and now < self._expires_at:
            return self._directory
        directory = ReplicaDirectory()
        for worker, inventory in (await self._query_workers(READ_INVENTORY, (grid.name, published_id))).items():
            directory.record_inventory(worker, inventory)
        directory.infer_placement()
        if inputs != self._inputs:
            self._inputs, self._inputs_changed_at = inputs, now
        self._directory, self._expires_at = directory, now + min(now - self._inputs_changed_at, _MAX_REUSE_SECONDS)
        return directory

    async def balance_directory(self, directory: ReplicaDirectory) -> ReplicaDirectory:
        """Return a copy whose primaries reflect how busy each worker has been since the previous call."""
        previous, elapsed_seconds = self._busy_seconds, self._loop.time() - self._busy_seconds_read_at
        self._busy_seconds_read_at += elapsed_seconds
        self._busy_seconds = await self._query_workers(GET_BUSY_SECONDS, None)
        self._balancer.record_utilizations(
            {
                worker: min(max((seconds - previous[worker]) / elapsed_seconds, 0.0), 1.0)
                for worker, seconds in self._busy_seconds.items()
                if worker in previous
            }
        )
        balanced = copy(directory)
        balanced.placement = {key: self._balancer.order_replicas(each) for key, each in directory.placement.items()}
        return balanced

    async def _query_workers(self, method: Method[Request, Reply], request: Request) -> dict[str, Reply]:
        """Return the reply of each worker that answers."""
        workers = sorted(self._membership.reachable_workers)
        calls = [self._membership.call_node(worker, method, request, _QUERY_TIMEOUT_SECONDS) for worker in workers]
        replies = zip(workers, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {worker: reply for worker, reply in replies if not isinstance(reply, BaseException)}
