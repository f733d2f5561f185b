"""What each worker holds of one grid, what it should hold, and who can therefore answer for a feeder. No I/O."""

import zlib
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from tdopf.cluster.coordinator.replication.placement import Replicas, plan_placement
from tdopf.cluster.protocol.replication import Inventory, Replica
from tdopf.cluster.storage.digest import BlobRef
from tdopf.results.warm_starts import COLD_START

_UNPLACED = Replicas(None, None)


class WorkerPlan(NamedTuple):
    replicas: Inventory
    warm_sources: dict[str, str]  # By feeder key: the worker to copy the warm start from.


class Route(NamedTuple):
    """Where a feeder is solved in one attempt, and the warm start that any replica of it must use."""

    worker: str
    warm_id: int


class _CachedRoutes(NamedTuple):
    models: Mapping[str, BlobRef]
    placement: Mapping[str, Replicas]
    reachable: frozenset[str]
    routes: Sequence[Route]


class ReplicaDirectory:
    """The workers' inventories are the only record of the placement: a new leader rebuilds it from them."""

    def __init__(self) -> None:
        self.inventories: dict[str, Inventory] = {}
        self.placement: dict[str, Replicas] = {}
        self._costs: Mapping[str, float] = {}
        # Invariant: _holders[key][worker] is inventories[worker][key].
        self._holders: dict[str, dict[str, Replica]] = defaultdict(dict)
        # Both caches are None after any change of the inventories.
        self._cached_routes: _CachedRoutes | None = None
        self._unloaded_count: tuple[Mapping[str, BlobRef], int] | None = None

    def record_inventory(self, worker: str, inventory: Inventory) -> None:
        self.forget_worker(worker)
        self.inventories[worker] = inventory
        for key, replica in inventory.items():
            self._holders[key][worker] = replica

    def forget_worker(self, worker: str) -> None:
        self._cached_routes = self._unloaded_count = None
        for key in self.inventories.pop(worker, ()):
            del self._holders[key][worker]

    def update_placement(
        self,
        costs: Mapping[str, float],
        failure_domains: Mapping[str, str],
        capacities: Mapping[str, float],
        sites: Mapping[str, str],
    ) -> None:
        previous = {key: self.placement.get(key) or self._infer_replicas(key) for key in costs}
        self._costs = costs
        self.placement = plan_placement(costs, previous, failure_domains, capacities, sites)

    def infer_placement(self) -> None:
        """Adopt the placement that the inventories show, without balancing it."""
        self.placement = {key: self._infer_replicas(key) for key in self._holders}

    def plan_inventories(self, models: Mapping[str, BlobRef], reachable: Set[str]) -> dict[str, WorkerPlan]:
        """Return what each ``reachable`` worker should hold next.

        A worker that is no longer a feeder's primary or standby keeps it until both of those have caught up, unless
        both already have a warm start as new as its own outdated one.
        """
        plans = {worker: WorkerPlan({}, {}) for worker in sorted(reachable)}
        for key, model in models.items():
            holders = self._get_holders(key, reachable)
            source = max(holders, key=lambda worker: holders[worker].warm_id, default=None)
            warm_id = holders[source].warm_id if source else COLD_START
            targets = [worker for worker in self.placement[key] if worker and worker in reachable]
            is_caught_up, oldest_warm_id = bool(targets), warm_id
            for worker in targets:
                held = holders.get(worker, Replica(None, False, COLD_START))
                plans[worker].replicas[key] = Replica(model, worker == targets[0], warm_id)
                if source and held.warm_id != warm_id:
                    plans[worker].warm_sources[key] = source
                is_caught_up &= held.model == model and held.warm_id == warm_id
                oldest_warm_id = min(oldest_warm_id, held.warm_id)
            for worker, held in holders.items():
                is_useful = held.warm_id > oldest_warm_id or (held.warm_id == warm_id and (held.model or warm_id))
                if not is_caught_up and worker not in targets and is_useful:
                    plans[worker].replicas[key] = Replica(held.model, False, held.warm_id)
        return plans

    def plan_warm_copies(self, models: Mapping[str, BlobRef], reachable: Set[str]) -> dict[str, WorkerPlan]:
        """Return the plans that give each newest warm start a second copy, and load or drop nothing else."""
        plans: dict[str, WorkerPlan] = {}
        for key, model in models.items():
            holders = self._get_holders(key, reachable)
            warm_id = max((held.warm_id for held in holders.values()), default=COLD_START)
            sources = [worker for worker, held in holders.items() if held.warm_id == warm_id]
            targets = [worker for worker, held in holders.items() if held.warm_id < warm_id and held.model == model]
            if len(sources) == 1 and targets:
                worker = max(targets, key=self.placement.get(key, _UNPLACED).__contains__)
                if worker not in plans:
                    plans[worker] = WorkerPlan(dict(self.inventories[worker]), {})
                plans[worker].replicas[key] = Replica(model, holders[worker].is_primary, warm_id)
                plans[worker].warm_sources[key] = sources[0]
        return plans

    def choose_routes(self, models: Mapping[str, BlobRef], reachable: Set[str]) -> Sequence[Route]:
        """Return each feeder's route, with the newest warm start. ``reachable`` must not be empty.

        A feeder whose primary is not ready goes to the least loaded worker that is, or else to one that can fetch its
        model.
        """
        cached = self._cached_routes
        if not (
            cached and cached.models is models and cached.placement is self.placement and cached.reachable == reachable
        ):
            cached = _CachedRoutes(
                models, self.placement, frozenset(reachable), self._compute_routes(models, reachable)
            )
            self._cached_routes = cached
        return cached.routes

    def _compute_routes(self, models: Mapping[str, BlobRef], reachable: Set[str]) -> list[Route]:
        routes: dict[str, Route] = {}
        displaced: dict[str, list[Route]] = {}
        loads: dict[str, float] = defaultdict(float)
        for key, model in models.items():
            holders = self._get_holders(key, reachable)
            warm_id = max([replica.warm_id for replica in holders.values()], default=COLD_START)
            ready = [worker for worker, held in holders.items() if held.warm_id == warm_id and held.model == model]
            primary = self.placement.get(key, _UNPLACED).primary
            workers = [worker for worker in ready if worker == primary] or ready
            workers = workers or self.list_replicas(key, model, warm_id, reachable)[:1]
            if len(workers) == 1:
                routes[key] = Route(workers[0], warm_id)
                loads[workers[0]] += self._costs.get(key, 0.0)
            else:
                displaced[key] = [Route(worker, warm_id) for worker in sorted(workers)]
        for key in sorted(displaced, key=lambda key: -self._costs.get(key, 0.0)):
            routes[key] = min(displaced[key], key=lambda route: loads[route.worker])
            loads[routes[key].worker] += self._costs.get(key, 0.0)
        return [routes[key] for key in models]

    def list_replicas(self, key: str, model: BlobRef, warm_id: int, reachable: Set[str]) -> list[str]:
        """Return, best first, the ``reachable`` workers that can solve a feeder from the warm start ``warm_id``."""
        holders = self._get_holders(key, reachable)
        placed = [worker for worker in self.placement.get(key, _UNPLACED) if worker and worker in reachable]
        workers = list(dict.fromkeys([*placed, *holders]))
        if warm_id != COLD_START:
            workers = [worker for worker in workers if worker in holders and holders[worker].warm_id == warm_id]
        elif len(workers) < 2 and reachable:
            # Any worker can start a feeder cold, after fetching its model.
            names, offset = sorted(reachable), zlib.crc32(key.encode())
            workers = list(dict.fromkeys([*workers, names[offset % len(names)], names[(offset + 1) % len(names)]]))
        return sorted(workers, key=lambda worker: worker not in holders or holders[worker].model != model)

    def has_warm_start(self, key: str, workers: Set[str]) -> bool:
        return any(replica.warm_id != COLD_START for replica in self._get_holders(key, workers).values())

    def count_unloaded(self, models: Mapping[str, BlobRef]) -> int:
        if self._unloaded_count is None or self._unloaded_count[0] is not models:
            count = sum(
                all(held.model != model for held in self._holders[key].values()) for key, model in models.items()
            )
            self._unloaded_count = (models, count)
        return self._unloaded_count[1]

    def get_replica(self, key: str, worker: str | None, reachable: Set[str]) -> Replica | None:
        return self._holders[key].get(worker) if worker and worker in reachable else None

    def _get_holders(self, key: str, reachable: Set[str]) -> dict[str, Replica]:
        return {worker: replica for worker, replica in self._holders[key].items() if worker in reachable}

    def _infer_replicas(self, key: str) -> Replicas:
        holders = self._holders[key]
        ranked = sorted(holders, key=lambda worker: (-holders[worker].warm_id, not holders[worker].is_primary, worker))
        return Replicas(*[*ranked, None, None][:2])
