"""A study coordinator's entry point. A supervisor starts it while studies are queued, and it exits when it is idle."""

import asyncio
import gc
import logging
import os
import random
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache

from tdopf.cluster.catalog import keys, transitions
from tdopf.cluster.catalog.errors import CaseEndedError, ClaimLostError, NotFoundError
from tdopf.cluster.catalog.records import BatchRecord, GridRecord, Progress
from tdopf.cluster.catalog.study_claims import Claim, claim_study, is_claim_current, release_claim, select_candidates
from tdopf.cluster.catalog.study_keys import format_batch_study_id
from tdopf.cluster.coordinator.cases.executor import INTERRUPTIONS
from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.coordinator.cases.runner import CaseRunner
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.coordinator.studies.owner import StudyOwner
from tdopf.cluster.coordinator.studies.routing import StudyRouter
from tdopf.cluster.etcd.client import Snapshot
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.protocol.replication import format_feeder_key
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.cpu import GC_ALLOCATION_THRESHOLD
from tdopf.solver.linalg.tasks import disable_task_threads

logger = logging.getLogger(__name__)

# Longer than a leader's lease, because this process has a lower CPU priority, on a busy machine.
_LEASE_SECONDS = 5
_IDLE_SECONDS = 60.0
_RETRY_SECONDS = 1.0
_MAX_RETRY_SECONDS = 7.0
_CLAIM_POLL_SECONDS = 1.0
_WATCH_DELAY_SECONDS = 0.01
_NICENESS = 5  # Below a leader's priority, and above that of the workers, which wait for this process's rounds.
_MAX_START_COUNT = 10  # Ends a study that stops each process that solves it.


class StudyCoordinator:
    def __init__(self, services: Services, host_name: str) -> None:
        self._services, self._catalog, self._etcd = services, services.catalog, services.etcd
        self._owner_name = f"{host_name}/{services.node_name}"
        self._router = StudyRouter(services.membership, host_name)
        self._get_inputs = lru_cache(2)(lambda _grid: CaseInputs(services.catalog, services.blobs, services.parsers))
        self._queue: Snapshot = {}
        self._queue_watch: asyncio.Future[None] | None = None
        self._queue_changed = asyncio.Event()
        self._has_claimed = asyncio.Event()
        self._is_idle = False

    async def _watch_queue(self) -> None:
        async for snapshot in self._etcd.watch_prefix(keys.STUDY_QUEUE):
            self._queue = snapshot
            self._queue_changed.set()
            self._queue_changed.clear()

    def _stop_queue_watch(self) -> None:
        """Each event costs etcd 0.2 ms per watcher, so after a long study it is cheaper to read the queue again."""
        if self._queue_watch:
            self._queue_watch.cancel()
        self._queue_watch, self._queue = None, {}

    async def monitor_workers(self) -> None:
        """Connect to the workers only once there is a study to solve, since most processes may never get one."""
        await self._has_claimed.wait()
        await self._services.membership.monitor_nodes()

    async def solve_until_idle(self) -> None:
        while True:
            try:
                await self._solve_under_new_lease()
            except EtcdError as error:
                logger.warning("cannot claim studies", extra={"error": str(error)})
            if self._is_idle:
                return
            await asyncio.sleep(_RETRY_SECONDS)

    async def _solve_under_new_lease(self) -> None:
        """The revocation also ends a claim whose creation or release had an unknown outcome."""
        await CLUSTER_CLOCK.confirm_initial_time()
        async with self._etcd.open_lease(_LEASE_SECONDS, revocation_timeout=1.0) as lease:
            await run_until_first_completes(
                self._solve_studies(lease), self._services.hold_lease(lease, _LEASE_SECONDS)
            )

    async def _solve_studies(self, lease: int) -> None:
        delay_seconds = 0.0
        while claim := await self._claim_next_study(lease):
            self._has_claimed.set()
            progress, delay_seconds = None, min(2 * delay_seconds + _RETRY_SECONDS, _MAX_RETRY_SECONDS)
            try:
                progress, delay_seconds = await self._finish_study(claim), 0.0
            except (CaseEndedError, ClaimLostError):
                delay_seconds = 0.0
            except NotFoundError:
                await self._catalog.studies.delete_orphaned_entry(claim.study)
            except INTERRUPTIONS as error:
                logger.warning("returning a study to the queue", extra=claim.study._asdict() | {"error": repr(error)})
            await release_claim(self._etcd, claim, progress)
            await asyncio.sleep(delay_seconds)  # The fault may be this host's, so others get to claim the study first.
        self._is_idle = True

    async def _claim_next_study(self, lease: int) -> Claim | None:
        """Return None after ``_IDLE_SECONDS`` without a study to claim."""
        self._queue_watch = self._queue_watch or self._services.background.start(self._watch_queue())
        window, grids = 1, self._catalog.watched_grids
        with suppress(TimeoutError):
            async with asyncio.timeout(_IDLE_SECONDS):
                while True:
                    await self._wait_until(lambda: bool(select_candidates(self._queue.values(), lease, grids)))
                    await self._services.priority.pause_claims()
                    # The window grows with each conflict, so that many idle processes soon choose different studies.
                    if candidates := select_candidates(self._queue.values(), lease, grids)[:window]:
                        if claim := await claim_study(self._etcd, random.choice(candidates), self._owner_name, lease):
                            return claim
                        window = 4 * len(candidates)
                        await asyncio.sleep(_WATCH_DELAY_SECONDS)
        return None

    async def _finish_study(self, claim: Claim) -> Progress | None:
        """Give the study a final status, and return the progress of its solve. An exception leaves it in the queue."""
        study, studies = claim.study, self._catalog.studies
        grid = await self._catalog.get_grid(study.grid)
        case = await self._catalog.find_case(grid, study.case_id)
        if case.status.is_final:
            await studies.delete_orphaned_entry(study)
            return None
        batch = None
        with suppress(NotFoundError):
            batch = await self._catalog.batches.get_batch(grid.id, study.batch_id) if study.batch_id else None
        inputs = self._get_inputs(grid.id)
        owner = StudyOwner(self._services, claim, inputs, self._router, grid, case, batch)
        if study.batch_id and (batch is None or batch.is_cancelled):
            await studies.withdraw_study(grid.id, case.case_id)
            return None
        if case.start_count >= _MAX_START_COUNT:
            reason = f"the solve was interrupted {case.start_count} times"
            await owner.end_case(lambda case: transitions.mark_failed(case, reason, CLUSTER_CLOCK.get_time()))
            return None
        # An outage does not count as a start.
        if not self._services.membership.has_storage_majority:
            raise StorageUnavailableError("no majority of the storage nodes answers")
        if case.start_count:  # Nor do full disks, once they have interrupted the study.
            await self._services.blobs.check_writable()
        if case.model.feeder_count:
            await self._router.wait_for_workers()
            if batch and case.case_id == format_batch_study_id(batch.batch_id, 0):
                self._services.background.start(self._prefetch_copies(grid, batch))
        runner = CaseRunner(self._services, owner, inputs, grid, case)
        age_seconds = CLUSTER_CLOCK.get_min_age(case.received_at)
        try:
            async with asyncio.timeout(case.deadline_seconds - age_seconds):
                await run_until_first_completes(runner.finish_case(), self._wait_until_ended(claim))
        except TimeoutError:
            await studies.expire_study(grid.id, case.case_id)
        return runner.get_progress()

    async def _prefetch_copies(self, grid: GridRecord, batch: BatchRecord) -> None:
        manifest = await self._catalog.read_model_manifest(batch.model)
        models = {format_feeder_key(feeder): feeder.blob for feeder in manifest.feeders}
        await self._router.prefetch_copies(grid, batch, models)

    async def _wait_until_ended(self, claim: Claim) -> None:
        """Return once ``claim`` or its study has ended."""
        is_current = True
        while is_current:
            await asyncio.sleep(_CLAIM_POLL_SECONDS)
            self._stop_queue_watch()
            await self._services.priority.pause_batch()
            with suppress(EtcdError):
                is_current = await is_claim_current(self._etcd, claim)
        await asyncio.sleep(_RETRY_SECONDS)  # The cause may be this process's own commit, whose reply is on its way.

    async def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            await self._queue_changed.wait()


async def run_study_coordinator(context: ClusterContext, name: str) -> None:
    os.nice(_NICENESS)
    disable_task_threads()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    # Leaders and gateways start with the first member, which would otherwise send each grid event to every study.
    members = context.etcd.endpoints.get_addresses()
    context.etcd.endpoints.prefer_member(random.choice(members[1:] or members))
    services = Services(context, name)
    coordinator = StudyCoordinator(services, context.directory.read_host_name())
    try:
        await run_until_first_completes(
            coordinator.solve_until_idle(),
            coordinator.monitor_workers(),
            services.catalog.follow_grid_records(),
            services.parsers.monitor_launcher(),
        )
    finally:
        await services.close()
