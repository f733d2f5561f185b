"""Chooses the workers of a study. It follows their inventories, and never changes the placement."""

import asyncio
import math
import random
from collections import defaultdict
from collections.abc import Hashable, Mapping

from msgspec.structs import replace

from tdopf.cluster.catalog.records import BatchRecord, GridRecord
from tdopf.cluster.config.schema import NodeConfig
from tdopf.cluster.coordinator.cases.owner import ROUTING_TIMEOUT_SECONDS
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.placement import Replicas
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.studies.groups import divide_workers
from tdopf.cluster.protocol.replication import (
    BORROW_FEEDERS,
    GET_STUDY_LOAD,
    READ_INVENTORY,
    Assignment,
    GridVersion,
    Inventory,
    Replica,
)
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.method import Method, Reply, Request
from tdopf.results.warm_starts import COLD_START

_QUERY_TIMEOUT_SECONDS = 3.0
_BORROW_TIMEOUT_SECONDS = 60.0
_LOAD_TIMEOUT_SECONDS = 0.5
_OTHER_GROUPS_PER_STUDY = 3  # Comparing all groups gains nothing, and sends simultaneous studies to the same hosts.
# Feeders move mostly after a publication or a change of the workers, each of which also ends the reuse.
_MAX_REUSE_SECONDS = 30.0
_POLL_SECONDS = 0.02
# A worker that keeps crashing would otherwise delay each study of its group by copying its feeders again.
_RESTART_EXCLUSION_SECONDS = 120.0


def _omit_warm_starts(inventory: Inventory) -> Inventory:
    return {key: replace(held, warm_id=COLD_START) for key, held in inventory.items()}


class StudyRouter:
    def __init__(self, membership: Membership, host_name: str) -> None:
        self._host_name = host_name
        self._membership = membership
        self._loop = asyncio.get_running_loop()
        self._directory = ReplicaDirectory()
        self._inputs: Hashable = None  # The state of the cluster that _directory was read in.
        self._inputs_changed_at = self._expires_at = 0.0
        self._incarnations: dict[str, tuple[str | None, float]] = {}  # With the time from which each is used.

    async def wait_for_workers(self) -> None:
        timeout_at = self._loop.time() + ROUTING_TIMEOUT_SECONDS
        while not (self._membership.reachable_workers and self._membership.has_probed_workers()):
            if self._loop.time() > timeout_at:
                raise WorkersUnavailableError(f"no worker answered within {ROUTING_TIMEOUT_SECONDS:g} s")
            await asyncio.sleep(_POLL_SECONDS)

    async def read_directory(self, grid: GridRecord, *, may_reuse: bool, is_cold: bool) -> ReplicaDirectory:
        """An outdated directory costs time only: a worker fetches a missing model, and refuses a missing warm start.

        With ``is_cold``, it lists no warm start. That is the only start that every study of a batch is sure to get.
        """
        await self.wait_for_workers()
        membership, published_id = self._membership, grid.latest.solve_id if grid.latest else COLD_START
        inputs, now = (grid.id, grid.model, published_id, membership.changed_at, is_cold), self._loop.time()
        if may_reuse and inputs == self._inputs and now < self._expires_at:
            return self._directory
        directory, requests = (
            ReplicaDirectory(),
            dict.fromkeys(sorted(membership.reachable_workers), (grid.id, published_id)),
        )
        for worker, inventory in (await self._call_workers(READ_INVENTORY, requests)).items():
            directory.record_inventory(worker, _omit_warm_starts(inventory) if is_cold else inventory)
        directory.infer_placement()
        if inputs != self._inputs:
            self._inputs, self._inputs_changed_at = inputs, now
        self._directory, self._expires_at = directory, now + min(now - self._inputs_changed_at, _MAX_REUSE_SECONDS)
        return directory

    async def prefetch_copies(self, grid: GridRecord, batch: BatchRecord, models: Mapping[str, BlobRef]) -> None:
        """Have every group borrow its feeders, so that this overlaps the upload and loading of the first studies."""
        if len(groups := self._divide_workers(batch)) > 1:
            holders = await self.read_directory(grid, may_reuse=True, is_cold=True)
            borrowers = [
                {shard: worker.name for shard, worker in enumerate(group) if self._is_stable(worker.name)}
                for group in groups
            ]
            await asyncio.gather(*(self._borrow_feeders(grid, holders, models, groups, each) for each in borrowers))

    async def route_batch_study(
        self, grid: GridRecord, batch: BatchRecord, models: Mapping[str, BlobRef], holders: ReplicaDirectory
    ) -> ReplicaDirectory:
        """Return a directory with one primary for each shard, or ``holders`` if the cluster is not divided."""
        if len(groups := self._divide_workers(batch)) == 1:
            return holders
        return await self._borrow_feeders(grid, holders, models, groups, await self._choose_workers(groups))

    def _divide_workers(self, batch: BatchRecord) -> list[list[NodeConfig]]:
        workers = [worker for worker in self._membership.workers.values() if not worker.draining]
        return divide_workers(workers, batch.model.node_count, batch.study_count)

    async def _choose_workers(self, groups: list[list[NodeConfig]]) -> dict[int, str]:
        """Return, by shard, the worker on the least loaded host of a sample of groups. This host's group wins a tie."""
        own_groups = [group for group in groups if any(worker.host == self._host_name for worker in group)]
        other_groups = [group for group in groups if group not in own_groups]
        candidates: dict[int, list[NodeConfig]] = defaultdict(list)
        workers_by_host: dict[str, list[str]] = defaultdict(list)
        for group in own_groups + random.sample(other_groups, min(len(other_groups), _OTHER_GROUPS_PER_STUDY)):
            for shard, worker in enumerate(group):
                if self._is_stable(worker.name):
                    candidates[shard].append(worker)
                    workers_by_host[worker.host].append(worker.name)
        # One worker stands for its host, so that a study takes whole hosts, and needs one request to each relay.
        probed = {host: random.choice(workers) for host, workers in workers_by_host.items()}
        loads = await self._call_workers(GET_STUDY_LOAD, dict.fromkeys(probed.values()), _LOAD_TIMEOUT_SECONDS)
        return {
            shard: min(workers, key=lambda worker: loads.get(probed[worker.host], math.inf)).name
            for shard, workers in candidates.items()
        }

    async def _borrow_feeders(
        self,
        grid: GridRecord,
        holders: ReplicaDirectory,
        models: Mapping[str, BlobRef],
        groups: list[list[NodeConfig]],
        borrowers: Mapping[int, str],
    ) -> ReplicaDirectory:
        """Copy each shard's feeders to its worker in ``borrowers``, and return a directory with those as primaries.

        A feeder that its worker fails to borrow stays with the ``holders``, which are also the standbys of the copies.
        """
        membership = self._membership
        if not membership.reachable_workers:
            return holders
        targets = {worker.name: borrowers.get(shard) for group in groups for shard, worker in enumerate(group)}
        version = GridVersion(grid.name, 0, COLD_START, grid.incarnation)
        requests: dict[str, Assignment] = defaultdict(lambda: Assignment(version, 0, {}, {}))
        directory = ReplicaDirectory()
        routes = holders.choose_routes(models, membership.reachable_workers)
        for (key, blob), route in zip(models.items(), routes, strict=True):
            worker = targets.get(route.worker) or route.worker
            directory.placement[key] = Replicas(worker, route.worker)
            if worker != route.worker:
                requests[worker].replicas[key] = Replica(blob, True, COLD_START)
                requests[worker].warm_sources[key] = membership.get_address(route.worker)
        copies = await self._call_workers(BORROW_FEEDERS, requests, _BORROW_TIMEOUT_SECONDS)
        for worker in holders.inventories | copies:
            directory.record_inventory(worker, holders.inventories.get(worker, {}) | copies.get(worker, {}))
        return directory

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
