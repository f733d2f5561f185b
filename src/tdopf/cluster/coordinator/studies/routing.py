"""Chooses the workers of a study. It follows their inventories, and never changes the placement."""

import asyncio
from collections import defaultdict
from collections.abc import Hashable, Mapping

from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.coordinator.cases.owner import ROUTING_TIMEOUT_SECONDS
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.placement import Replicas, plan_placement
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.studies.groups import select_group
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.replication import (
    BORROW_FEEDERS,
    READ_INVENTORY,
    Assignment,
    GridVersion,
    Replica,
)
from tdopf.cluster.transport.method import Method, Reply, Request
from tdopf.results.warm_starts import COLD_START

_QUERY_TIMEOUT_SECONDS = 3.0
_BORROW_TIMEOUT_SECONDS = 60.0
# Feeders move mostly after a publication or a change of the workers, each of which also ends the reuse.
_MAX_REUSE_SECONDS = 30.0
_POLL_SECONDS = 0.02
# A worker that keeps crashing would otherwise delay each study of its group by copying its feeders again.
_RESTART_EXCLUSION_SECONDS = 120.0


class StudyRouter:
    def __init__(self, membership: Membership, host_name: str) -> None:
        self._host_name = host_name
        self._membership = membership
        self._loop = asyncio.get_running_loop()
        self._directory = ReplicaDirectory()
        self._inputs: Hashable = None  # The state of the cluster that _directory was read in.
        self._inputs_changed_at = self._expires_at = 0.0
        self._group_placement: tuple[Hashable, dict[str, Replicas]] = (None, {})  # With what it was planned from.
        self._incarnations: dict[str, tuple[str | None, float]] = {}  # With the time from which each is used.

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
        directory, requests = (
            ReplicaDirectory(),
            dict.fromkeys(sorted(membership.reachable_workers), (grid.name, published_id)),
        )
        for worker, inventory in (await self._call_workers(READ_INVENTORY, requests)).items():
            directory.record_inventory(worker, inventory)
        directory.infer_placement()
        if inputs != self._inputs:
            self._inputs, self._inputs_changed_at = inputs, now
        self._directory, self._expires_at = directory, now + min(now - self._inputs_changed_at, _MAX_REUSE_SECONDS)
        return directory

    async def route_batch_study(
        self, grid: GridRecord, holders: ReplicaDirectory, model: LoadedModel, study_count: int
    ) -> ReplicaDirectory:
        """Return a directory whose primaries are in this host's group.

        A feeder that its worker fails to borrow stays with the ``holders``, which are also the standbys of the copies.
        """
        membership = self._membership
        placement = self._plan_group_placement(model, study_count) or holders.placement
        if not membership.reachable_workers:
            return holders
        version = GridVersion(grid.name, 0, grid.latest.solve_id if grid.latest else COLD_START)
        requests: dict[str, Assignment] = defaultdict(lambda: Assignment(version, 0, {}, {}))
        directory = ReplicaDirectory()
        routes = holders.choose_routes(model.blobs, membership.reachable_workers)
        for (key, blob), route in zip(model.blobs.items(), routes, strict=True):
            worker = placement[key].primary if key in placement else None
            directory.placement[key] = Replicas(worker or route.worker, route.worker)
            if worker and worker != route.worker:
                requests[worker].replicas[key] = Replica(blob, True, route.warm_id)
                requests[worker].warm_sources[key] = membership.get_address(route.worker)
        copies = await self._call_workers(BORROW_FEEDERS, requests, _BORROW_TIMEOUT_SECONDS)
        for worker in holders.inventories | copies:
            directory.record_inventory(worker, holders.inventories.get(worker, {}) | copies.get(worker, {}))
        return directory

    def _plan_group_placement(self, model: LoadedModel, study_count: int) -> dict[str, Replicas] | None:
        """Return None if the cluster is not divided. Every coordinator of a group computes the same placement."""
        workers = [worker for worker in self._membership.workers.values() if not worker.draining]
        group = select_group(workers, self._host_name, model.version.node_count, study_count)
        domains = {worker.name: worker.failure_domain for worker in group if self._is_stable(worker.name)}
        if len(group) == len(workers) or len(domains) < len(group) / 2:
            return None
        if self._group_placement[0] != (inputs := (model.version, tuple(domains))):
            # Starting from the whole group's placement, a lost worker moves few feeders other than its own.
            whole = plan_placement(model.node_counts, {}, {worker.name: worker.failure_domain for worker in group})
            self._group_placement = (inputs, plan_placement(model.node_counts, whole, domains))
        return self._group_placement[1]

    def _is_stable(self, worker: str) -> bool:
        """Return whether ``worker`` is reachable, and this process has not seen it restart recently."""
        if worker not in self._membership.reachable_workers:
            return False
        incarnation, now = self._membership.get_incarnation(worker), self._loop.time()
        if self._incarnations.setdefault(worker, (incarnation, now))[0] != incarnation:
            self._incarnations[worker] = (incarnation, now + _RESTART_EXCLUSION_SECONDS)
        return now >= self._incarnations[worker][1]

    async def _call_workers(
        self, method: Method[Request, Reply], requests: Mapping[str, Request], timeout: float = _QUERY_TIMEOUT_SECONDS
    ) -> dict[str, Reply]:
        """Return the reply of each worker that answers its request."""
        calls = [self._membership.call_node(worker, method, request, timeout) for worker, request in requests.items()]
        replies = zip(requests, await asyncio.gather(*calls, return_exceptions=True), strict=True)
        return {worker: reply for worker, reply in replies if not isinstance(reply, BaseException)}
