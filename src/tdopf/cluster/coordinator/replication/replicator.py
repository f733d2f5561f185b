"""Keeps one grid's feeders loaded and their warm starts replicated, in the background."""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.records import GridHealth
from tdopf.cluster.config.schema import Address
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.replication.capacities import ROUND_SECONDS_PER_NODE, compute_site_capacities
from tdopf.cluster.coordinator.replication.placement import select_widest_scopes
from tdopf.cluster.coordinator.replication.replica_directory import ReplicaDirectory, WorkerPlan
from tdopf.cluster.coordinator.settings import CoordinatorSettings, SolvingSites
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.replication import ASSIGN_FEEDERS, GET_INVENTORY, Assignment, GridVersion, Inventory
from tdopf.cluster.protocol.work import WORK_TIMEOUT_SECONDS
from tdopf.cluster.transport.tasks import wait_for_event
from tdopf.results.warm_starts import COLD_START

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.1
_SETTLED_POLL_SECONDS = 5.0  # Bounds the time to notice the end of a demotion, which has no event.
# Workers start and fail in groups. Planning for each one in turn would move feeders only to move them back.
_SETTLE_SECONDS = 1.0
_MAX_SETTLE_SECONDS = 5.0
_MAX_HOLD_SECONDS = 5.0  # Longer than most solves at full scale.
_INVENTORY_TIMEOUT_SECONDS = 5.0
# How long a case waits for the last inventories, once half have arrived.
_INVENTORY_STRAGGLER_SECONDS = 0.3
_RETRY_SECONDS = 0.5
# A plan takes the event loop about 10 µs per feeder. While calls are in flight, plans are this far apart per feeder.
_PLAN_INTERVAL_SECONDS_PER_FEEDER = 1e-4
_OUTDATED = -1  # Replaces the solve ID in the stamp of an inventory that must be queried again.
# A thousand workers that fetch their models at once queue on the storage nodes until their reads time out.
_MAX_CONCURRENT_ASSIGNMENTS = 64
# While assignments are queued, a case waits until it has to make its workers fetch at most this many models.
_MAX_UNLOADED_FEEDERS = 512


class ReplicationTarget(NamedTuple):
    model: LoadedModel
    published_id: int  # The solve whose warm starts to replicate.
    costs: dict[str, float]  # By feeder key, for the feeders that have been measured.


class _Call(NamedTuple):
    future: asyncio.Future[Inventory]
    plan: WorkerPlan | None  # None if the call only queries the inventory.


class Replicator:
    def __init__(
        self, leadership: Leadership, membership: Membership, target: ReplicationTarget, incarnation: int = 0
    ) -> None:
        self.directory = ReplicaDirectory()
        self._membership = membership
        self._loop = asyncio.get_running_loop()
        self._model, published_id, self._costs = target
        self._version = GridVersion(leadership.grid, leadership.epoch, published_id, incarnation)
        self._calls: dict[str, _Call] = {}
        # The incarnation and the published solve as of which each worker's inventory is known.
        self._inventory_stamps: dict[str, tuple[str | None, int]] = {}
        self._finished_call_count = 0
        self._has_queued_assignments = False
        self._sequence_numbers = itertools.count()
        self._last_inventory_at = 0.0
        self._placement_inputs: tuple[Hashable, Hashable] = (None, None)  # The last placement's target and workers.
        self._is_paused = False
        self._held_until = 0.0
        self._has_postponed_placement = False
        self._plan_inputs: Hashable = None
        self._next_plan_at = 0.0
        self._last_settled_at = self._loop.time()
        self._has_new_inputs = asyncio.Event()
        self._is_reconciled = asyncio.Event()
        membership.change_events.add(self._has_new_inputs)

    @property
    def is_settled(self) -> bool:
        return not (self._calls or self._has_postponed_placement) and self._plan_inputs == self._get_plan_inputs()

    def set_target(self, target: ReplicationTarget) -> None:
        self._model, published_id, self._costs = target
        self._version = replace(self._version, published_id=published_id)
        self._query_inventories()
        self._has_new_inputs.set()

    async def replicate_forever(self) -> None:
        try:
            while True:
                self._has_new_inputs.clear()
                self._reconcile()
                self._is_reconciled.set()
                await asyncio.sleep(_POLL_SECONDS)
                if self.is_settled:
                    self._precompute_routes()
                    await wait_for_event(self._has_new_inputs, _SETTLED_POLL_SECONDS)
                    self._last_settled_at = self._loop.time()
        finally:
            for call in self._calls.values():
                call.future.cancel()

    @contextmanager
    def hold_placement(self) -> Iterator[None]:
        """Move no feeder for a lost or joining worker during a solve, for up to ``_MAX_HOLD_SECONDS``.

        Loading models would delay the rounds, and a new standby would replay the solve again.
        See journal/decisions/hedging.md.
        """
        self._held_until = self._loop.time() + _MAX_HOLD_SECONDS
        try:
            yield
        finally:
            self._held_until = 0.0

    def pause_assignments(self) -> list[Address]:
        """Send no assignment until ``resume_assignments``, and return the workers that are still loading one.

        Their inventories are queried, so that the next case can use the feeders that they have loaded so far.
        """
        self._is_paused = True
        workers = [worker for worker, call in self._calls.items() if call.plan]
        if not workers or self._is_loading_grid():
            return []
        for worker in workers:
            self._invalidate_inventory(worker)
        self._query_inventories()
        return list(map(self._membership.get_address, workers))

    def resume_assignments(self) -> None:
        self._is_paused = False

    async def wait_until_routable(self) -> None:
        """Return when the directory is current enough to route a case: it then knows who has the warm starts.

        A pause may have left them with one copy. The second is then made during the solve, which needs little of the
        network, so that standbys can continue it. See journal/bugs/single-copy-warm-start.md.
        """
        while not (self._has_inventories() and self.directory.placement.keys() == self._model.blobs.keys()):
            self._reconcile()
            await asyncio.sleep(_POLL_SECONDS / 10)
        settings = self._membership.config.get_settings("coordinator", CoordinatorSettings)
        if self._is_paused and not (settings.defer_warm_start_copies or self._is_loading_grid()):
            reachable = self._membership.reachable_workers - self._membership.silent_workers
            current = set(filter(self._is_inventory_current, reachable))
            for worker, plan in self.directory.plan_warm_copies(self._model.blobs, current).items():
                self._assign_feeders(worker, plan, is_urgent=True)

    async def wait_for_bulk_load(self) -> None:
        """Return when a case can fetch the models that are still missing without overloading the storage nodes."""
        while self._has_queued_assignments and self._is_loading_grid():
            await asyncio.sleep(_POLL_SECONDS)

    def get_health(self, leader: str) -> GridHealth:
        workers, reachable = self._membership.workers, self._membership.reachable_workers
        loaded_counts, warm_counts = [0, 0], [0, 0]  # Each counts primaries, then standbys.
        domains = {name: node.failure_domain for name, node in workers.items() if not node.draining}
        scopes = select_widest_scopes(domains, self._get_sites(domains))
        for key, model in self._model.blobs.items():
            primary, standby = self.directory.placement.get(key, (None, None))
            if scopes.get(primary or "", primary) == scopes.get(standby or "", standby):
                standby = None  # The loss of one machine or site would take both copies.
            for rank, worker in enumerate((primary, standby)):
                if replica := self.directory.get_replica(key, worker, reachable):
                    loaded_counts[rank] += replica.model == model
                    warm_counts[rank] += replica.warm_id == self._version.published_id != COLD_START
        feeder_count = len(self._model.blobs)
        return GridHealth(
            leader=leader,
            loaded_model_number=self._model.version.number if loaded_counts[0] == feeder_count else None,
            worker_count=len(workers),
            unreachable_workers=tuple(sorted(workers.keys() - reachable)),
            demoted_workers=tuple(sorted(self._membership.get_demoted_workers())),
            draining_workers=tuple(
                name for name, node in workers.items() if node.draining and self.directory.inventories.get(name)
            ),
            feeder_count=feeder_count,
            feeders_without_standby=feeder_count - loaded_counts[1],
            warm_feeder_count=warm_counts[0],
            replicated_feeder_count=warm_counts[1],
            published_id=self._version.published_id,
            is_settled=self.is_settled,
        )

    async def wait_for_revision(self, since: Hashable) -> Hashable:
        """Return the revision once it differs from ``since``. A change is a reason to call ``get_health``."""
        while (revision := self._get_revision()) == since:
            self._is_reconciled.clear()
            await self._is_reconciled.wait()
        return revision

    def _get_revision(self) -> Hashable:
        return self._plan_inputs, self.is_settled, self._model.version, self._version, self._membership.changed_at

    def _precompute_routes(self) -> None:
        """Fill the directory's cache between cases."""
        if self._membership.reachable_workers and not self._is_paused:
            self.directory.choose_routes(self._model.blobs, self._membership.reachable_workers)

    def _is_loading_grid(self) -> bool:
        """Return whether so many feeders are loaded nowhere that a case depends on the assignments."""
        return self.directory.count_unloaded(self._model.blobs) > _MAX_UNLOADED_FEEDERS

    def _get_plan_inputs(self) -> Hashable:
        target = (self._model.version, self._version)
        placement = (self._placement_inputs, self._has_postponed_placement)
        return target, placement, self._finished_call_count, self._membership.changed_at

    def _reconcile(self) -> None:
        self._query_inventories()
        # A new leader finds the feeders loaded, and needs their placement to route a case.
        is_taking_over = not self.directory.placement and any(self.directory.inventories.values())
        if not (self._has_inventories() and (is_taking_over or self._is_membership_settled())):
            return
        failure_domains = self._select_workers()
        sites = self._get_sites(failure_domains)
        mode = self._membership.config.get_settings("coordinator", CoordinatorSettings).solving_sites
        target = (self._model.version, self._version)
        placement_inputs = (target, (tuple(failure_domains.items()), tuple(sites.values()), mode))
        is_held = target == self._placement_inputs[0] and self._loop.time() < self._held_until
        self._has_postponed_placement = is_held and placement_inputs != self._placement_inputs
        if not is_held and placement_inputs != self._placement_inputs:
            self._placement_inputs = placement_inputs
            costs = {key: self._costs.get(key, node_count) for key, node_count in self._model.node_counts.items()}
            site_capacities = self._compute_site_capacities(sites, mode)
            capacities = {
                domain: self._membership.domain_capacities.get(domain, 1.0) * site_capacities.get(sites[worker], 1.0)
                for worker, domain in failure_domains.items()
            }
            self.directory.update_placement(costs, failure_domains, capacities, sites)
        plan_inputs = self._get_plan_inputs()
        is_due = not self._calls or self._loop.time() >= self._next_plan_at
        if is_due and plan_inputs != self._plan_inputs and (not self._is_paused or self._is_loading_grid()):
            self._next_plan_at = self._loop.time() + _PLAN_INTERVAL_SECONDS_PER_FEEDER * len(self._model.blobs)
            self._plan_inputs = plan_inputs
            plans = self.directory.plan_inventories(self._model.blobs, self._membership.reachable_workers)
            self._has_queued_assignments = False
            for worker, plan in plans.items():
                if self._is_inventory_current(worker):
                    self._assign_feeders(worker, plan)

    def _select_workers(self) -> dict[str, str]:
        """Return the failure domain of each worker that should hold feeders."""
        nodes = [
            node
            for name, node in self._membership.workers.items()
            if name in self._membership.reachable_workers and name in self.directory.inventories
        ]
        demoted = self._membership.get_demoted_workers()
        preferred = [node for node in nodes if not node.draining and node.name not in demoted]
        return {node.name: node.failure_domain for node in preferred or nodes}

    def _get_sites(self, workers: Mapping[str, str]) -> dict[str, str]:
        config = self._membership.config
        return {name: config.get_site(self._membership.workers[name]) for name in workers}

    def _compute_site_capacities(self, sites: Mapping[str, str], mode: SolvingSites) -> dict[str, float]:
        """``sites`` is by worker. A site without an entry in the result has the full capacity."""
        worker_counts = Counter(sites.values())
        if len(worker_counts) < 2 or mode is SolvingSites.ALL:
            return {}
        if mode is SolvingSites.LEADER and (own_site := self._membership.get_own_site()) in worker_counts:
            return {site: float(site == own_site) for site in worker_counts}
        delays = dict.fromkeys(worker_counts, 0.0) | self._membership.measure_site_delays()
        work_seconds = ROUND_SECONDS_PER_NODE * sum(self._model.node_counts.values())
        return compute_site_capacities(worker_counts, delays, work_seconds)

    def _is_membership_settled(self) -> bool:
        now, membership = self._loop.time(), self._membership
        if (
            len(membership.reachable_workers) == len(membership.workers)
            or now > membership.changed_at + _SETTLE_SECONDS
        ):
            self._last_settled_at = now
            return True
        return now > self._last_settled_at + _MAX_SETTLE_SECONDS

    def _has_inventories(self) -> bool:
        reachable = self._membership.reachable_workers - self._membership.silent_workers
        current_count = sum(map(self._is_inventory_current, reachable))
        has_waited = self._loop.time() > self._last_inventory_at + _INVENTORY_STRAGGLER_SECONDS
        return current_count > 0 and current_count >= len(reachable) / (2 if has_waited else 1)

    def _get_stamp(self, worker: str) -> tuple[str | None, int]:
        return self._membership.get_incarnation(worker), self._version.published_id

    def _is_inventory_current(self, worker: str) -> bool:
        return self._inventory_stamps.get(worker) == self._get_stamp(worker)

    def _invalidate_inventory(self, worker: str) -> None:
        if stamp := self._inventory_stamps.get(worker):
            self._inventory_stamps[worker] = (stamp[0], _OUTDATED)

    def _query_inventories(self) -> None:
        for worker in sorted(self._membership.reachable_workers):
            is_queried = worker in self._calls and self._calls[worker].plan is None
            if not (is_queried or self._is_inventory_current(worker)):
                if self._inventory_stamps.get(worker, (None,))[0] != self._membership.get_incarnation(worker):
                    self.directory.forget_worker(worker)
                future = self._membership.call_node(worker, GET_INVENTORY, self._version, _INVENTORY_TIMEOUT_SECONDS)
                self._track_call(worker, _Call(future, None))

    def _assign_feeders(self, worker: str, plan: WorkerPlan, *, is_urgent: bool = False) -> None:
        call = self._calls.get(worker)
        if plan == call.plan if call else plan.replicas == self.directory.inventories[worker]:
            return
        inventory = self.directory.inventories[worker]
        loads_models = any(
            key not in inventory or inventory[key].model != new.model for key, new in plan.replicas.items()
        )
        if loads_models and call is None and len(self._calls) >= _MAX_CONCURRENT_ASSIGNMENTS:
            self._has_queued_assignments = True
            return
        sources = {key: self._membership.get_address(source) for key, source in plan.warm_sources.items()}
        assignment = Assignment(self._version, next(self._sequence_numbers), plan.replicas, sources, is_urgent)
        future = self._membership.call_node(worker, ASSIGN_FEEDERS, assignment, WORK_TIMEOUT_SECONDS)
        self._track_call(worker, _Call(future, plan))
        # The worker drops the omitted feeders at once, but replies only when it has loaded the others.
        self.directory.record_inventory(worker, {key: held for key, held in inventory.items() if key in plan.replicas})

    def _track_call(self, worker: str, call: _Call) -> None:
        if worker in self._calls:
            self._calls[worker].future.cancel()
        self._calls[worker] = call
        call.future.add_done_callback(partial(self._record_reply, worker, call, self._get_stamp(worker)))

    def _record_reply(
        self, worker: str, call: _Call, stamp: tuple[str | None, int], future: asyncio.Future[Inventory]
    ) -> None:
        if future.cancelled() or self._calls.get(worker) is not call:
            return
        error = future.exception()
        if call.plan:
            self._membership.record_assignment(worker, has_failed=error is not None)
        if error:
            logger.warning("replication call failed", extra={"worker": worker, "error": str(error)})
            self._invalidate_inventory(worker)
            self._loop.call_later(_RETRY_SECONDS, self._remove_call, worker, call)
            return
        self.directory.record_inventory(worker, future.result())
        self._inventory_stamps[worker] = stamp
        if call.plan is None:
            self._last_inventory_at = self._loop.time()
        self._remove_call(worker, call)

    def _remove_call(self, worker: str, call: _Call) -> None:
        if self._calls.get(worker) is call:
            del self._calls[worker]
            self._finished_call_count += 1
            self._has_new_inputs.set()
