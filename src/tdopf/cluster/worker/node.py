"""The worker's entry point and RPC handlers, which fence off replaced leaders and attempts."""

import asyncio
import gc
import math
import os
import sys
import uuid
from collections.abc import Awaitable
from contextlib import suppress
from typing import Annotated, Any

from msgspec import Meta, Struct

from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.config.schema import Role
from tdopf.cluster.protocol.replication import (
    ASSIGN_FEEDERS,
    BORROW_FEEDERS,
    FETCH_MODELS,
    FETCH_WARM_STARTS,
    GET_INVENTORY,
    GET_STUDY_LOAD,
    LIST_GRIDS,
    READ_INVENTORY,
    UNLOAD_GRID,
    Assignment,
    GridVersion,
    HeldGrid,
    Inventory,
    WarmStartRequest,
)
from tdopf.cluster.protocol.screening import SCREEN_OUTAGES
from tdopf.cluster.protocol.tags import CaseTag
from tdopf.cluster.protocol.work import (
    END_ATTEMPT,
    EXECUTE_WORK,
    GET_ROUND_CPU_SECONDS,
    FencedError,
    WorkReply,
    WorkRequest,
)
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK, BackgroundGate
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RefusedError
from tdopf.cluster.transport.server import Handlers
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.cluster.worker.liveness import HangDetector
from tdopf.cluster.worker.replicas import ReplicaStore
from tdopf.cluster.worker.scheduler import Scheduler
from tdopf.cluster.worker.screening import ScreeningHandler
from tdopf.cluster.worker.session import Session
from tdopf.cluster.worker.study_replicas import StudyReplicaStore
from tdopf.cluster.worker.study_sessions import StudySessions
from tdopf.cpu import GC_ALLOCATION_THRESHOLD, count_cores
from tdopf.results.pipeline import load_result_kernels
from tdopf.results.screening import load_checked_screening_kernels
from tdopf.results.warm_starts import WarmStart
from tdopf.solver.warmup import load_kernels

_BASE_NICENESS = 10
_WEIGHT_RATIO_PER_NICE_LEVEL = 1.25  # The Linux scheduler's ratio between adjacent nice levels.
_GIL_SWITCH_SECONDS = 0.001  # Bounds the event loop's wait for the scheduler's thread; the default is 5 ms.
_STUDY_MEMORY_FRACTION = 0.25
_STORAGE_PROBE_SECONDS = 3.0


class WorkerSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # Run under SCHED_IDLE, which halves the p99 of `latest` during a solve. Off because a busy process of the same
    # scheduling group then leaves a worker 0.3% of a core, and `grid add` 17%; turn it on for a machine that runs only
    # tdopf and has many readers. See journal/decisions/gateway.md.
    use_idle_policy: bool = False
    # Each worker's budget for the state of studies. By default, a machine's workers share a quarter of its memory.
    study_memory_bytes: Annotated[int, Meta(gt=0)] | None = None


class _GridState:
    def __init__(self, replicas: ReplicaStore, study_replicas: StudyReplicaStore) -> None:
        self.replicas = replicas
        self.study_replicas = study_replicas
        self.epoch = 0  # The highest epoch that any request has carried.
        self.session: Session | None = None  # The newest attempt's session, kept after it has ended.
        self.assignment_order = (0, 0)  # The epoch and sequence number of the newest assignment.
        self.assignment_task: asyncio.Task[None] | None = None


class Worker:
    def __init__(self, rpc: RpcClient, blobs: BlobClient, study_memory_bytes: float = math.inf) -> None:
        self._rpc = rpc
        self._blobs = blobs
        self._scheduler = Scheduler()
        self._hang_detector = HangDetector()
        self._gate = BackgroundGate()
        self._grids: dict[GridId, _GridState] = {}
        self._studies = StudySessions(self._create_study_session, study_memory_bytes)
        self._incarnation = uuid.uuid4().hex
        self._storage_probe: asyncio.Task[None] | None = None  # Runs from a storage error until storage answers.

    def get_handlers(self) -> Handlers:
        return {
            GET_INVENTORY: lambda version: self._enter_version(version).replicas.get_inventory(),
            READ_INVENTORY: lambda request: self._read_inventory(*request),
            ASSIGN_FEEDERS: self._assign_feeders,
            LIST_GRIDS: lambda _: [HeldGrid(grid_id, grid.epoch) for grid_id, grid in self._grids.items()],
            UNLOAD_GRID: self._unload_grid,
            BORROW_FEEDERS: self._borrow_feeders,
            GET_STUDY_LOAD: lambda _: self._get_study_load(),
            FETCH_MODELS: lambda request: self._get_grid(request[0]).replicas.export_models(request[1]),
            FETCH_WARM_STARTS: self._export_warm_starts,
            PAUSE_BACKGROUND_WORK: self._gate.pause_work,
            EXECUTE_WORK: self._execute_work,
            GET_ROUND_CPU_SECONDS: lambda tag: self._enter_session(tag.case).get_cpu_seconds(tag.round_number),
            SCREEN_OUTAGES: ScreeningHandler(self._scheduler, self._gate).screen_outages,
            END_ATTEMPT: self._end_session,
        }

    def get_details(self) -> dict[str, Any]:
        """Answer a heartbeat, or refuse it while a computation hangs."""
        if hang := self._hang_detector.find_hang(self._scheduler.get_running_item(), asyncio.get_running_loop().time()):
            raise RefusedError(hang)
        feeder_count = sum(len(grid.replicas.assigned) for grid in self._grids.values())
        lacks_storage = bool(self._storage_probe and not self._storage_probe.done())
        return {"incarnation": self._incarnation, "feeder_count": feeder_count, "lacks_storage": lacks_storage}

    def _execute_work(self, request: WorkRequest) -> Awaitable[WorkReply]:
        return self._observe_storage_errors(self._enter_session(request.tag.case).execute_work(request))

    async def _observe_storage_errors(self, work: Awaitable[WorkReply]) -> WorkReply:
        try:
            return await work
        except StorageUnavailableError:
            if self._storage_probe is None or self._storage_probe.done():
                self._storage_probe = asyncio.create_task(self._wait_for_storage())
            raise

    async def _wait_for_storage(self) -> None:
        while True:
            await asyncio.sleep(_STORAGE_PROBE_SECONDS)
            with suppress(StorageUnavailableError):
                return await self._blobs.check_writable()

    def _get_grid(self, grid_id: GridId) -> _GridState:
        if grid_id not in self._grids:
            services = (self._rpc, self._blobs, self._scheduler, self._gate)
            replicas = ReplicaStore(*services)
            self._grids[grid_id] = _GridState(replicas, StudyReplicaStore(replicas, *services))
        return self._grids[grid_id]

    def _unload_grid(self, held: HeldGrid) -> None:
        """A late request creates the state again, and the next ``LIST_GRIDS`` reports it."""
        if (grid := self._grids.get(held.grid)) and grid.epoch == held.epoch:
            del self._grids[held.grid]
            if grid.assignment_task:
                grid.assignment_task.cancel()
            if grid.session:
                grid.session.close()

    def _enter_epoch(self, grid_id: GridId, epoch: int) -> _GridState:
        grid = self._get_grid(grid_id)
        if epoch < grid.epoch:
            raise FencedError(f"epoch {epoch} of grid {grid_id.name!r} has been replaced by epoch {grid.epoch}")
        if epoch > grid.epoch and grid.session:
            grid.session.interrupt()
        grid.epoch = epoch
        return grid

    def _enter_version(self, version: GridVersion) -> _GridState:
        grid = self._enter_epoch(version.grid_id, version.epoch)
        grid.replicas.warm_starts.adopt_warm_starts(version.published_id)
        return grid

    def _read_inventory(self, grid_id: GridId, published_id: int) -> Inventory:
        grid = self._get_grid(grid_id)
        grid.replicas.warm_starts.adopt_warm_starts(published_id)
        return grid.study_replicas.pin_owned_inventory()

    async def _borrow_feeders(self, request: Assignment) -> Inventory:
        return await self._get_grid(request.version.grid_id).study_replicas.borrow_feeders(request)

    def _get_study_load(self) -> int:
        borrow_count = sum(grid.study_replicas.pending_borrow_count for grid in self._grids.values())
        return self._studies.count_open_sessions() + self._scheduler.count_jobs() + borrow_count

    def _create_study_session(self, tag: CaseTag) -> Session:
        replicas = self._get_grid(tag.grid_id).study_replicas
        return Session(tag, replicas, self._scheduler, self._blobs, self._studies.reserve_memory)

    def _end_session(self, tag: CaseTag) -> None:
        if tag.is_study:
            self._studies.end_session(tag)
        else:
            self._enter_session(tag).close()

    def _enter_session(self, tag: CaseTag) -> Session:
        if tag.is_study:
            return self._studies.enter_session(tag)
        grid = self._enter_epoch(tag.grid_id, tag.epoch)
        if grid.session is None or tag.solve_id > grid.session.tag.solve_id:
            previous, grid.session = grid.session, Session(tag, grid.replicas, self._scheduler, self._blobs)
            if previous:
                grid.session.inherit_feeders(previous)
        if tag != grid.session.tag:
            raise FencedError(f"attempt {tag} has been replaced by {grid.session.tag}")
        return grid.session

    async def _assign_feeders(self, assignment: Assignment) -> Inventory:
        grid = self._enter_version(assignment.version)
        order = (assignment.version.epoch, assignment.sequence_number)
        if order < grid.assignment_order:
            raise FencedError(f"assignment {order} has been replaced by {grid.assignment_order}")
        grid.assignment_order = order
        if grid.assignment_task:
            grid.assignment_task.cancel()
        task = grid.assignment_task = asyncio.create_task(grid.replicas.apply_assignment(assignment))
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()
        return grid.replicas.get_inventory()

    def _export_warm_starts(self, request: WarmStartRequest) -> dict[str, WarmStart]:
        return self._enter_version(request.version).replicas.export_warm_starts(request.feeder_keys)


def preload() -> None:
    load_kernels()
    load_result_kernels()
    load_checked_screening_kernels()


def _count_local_workers(context: NodeContext) -> int:
    return sum(node.host == context.node.host for node in context.config.get_nodes(Role.WORKER))


def _get_study_memory_bytes(context: NodeContext) -> float:
    machine_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    default_bytes = _STUDY_MEMORY_FRACTION * machine_bytes / _count_local_workers(context)
    return context.config.get_settings("worker", WorkerSettings).study_memory_bytes or default_bytes


def _lower_cpu_priority(context: NodeContext) -> None:
    """Keep this machine's workers from delaying its other nodes. See journal/decisions/fan-out.md and gateway.md."""
    workers_per_core = max(_count_local_workers(context) / count_cores(), 1.0)
    # However many workers there are, together they have the weight of one process at _BASE_NICENESS per core.
    os.nice(_BASE_NICENESS + round(math.log(workers_per_core, _WEIGHT_RATIO_PER_NICE_LEVEL)))
    # A batch process preempts no other on waking, so a coordinator can finish sending its round.
    policy = os.SCHED_IDLE if context.config.get_settings("worker", WorkerSettings).use_idle_policy else os.SCHED_BATCH
    with suppress(OSError):  # Some container runtimes support only the default policy.
        os.sched_setscheduler(0, policy, os.sched_param(0))


async def run_worker(context: NodeContext) -> None:
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)  # Most of a case's objects are then freed before any collection.
    _lower_cpu_priority(context)
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    worker = Worker(context.rpc, context.blobs, _get_study_memory_bytes(context))
    worker_index = [node.name for node in context.config.get_nodes(Role.WORKER)].index(context.node.name)
    await run_until_first_completes(
        context.serve(worker.get_handlers(), get_details=worker.get_details),
        context.blobs.keep_connected(worker_index),
    )
