"""Runs the solves of one case on the workers, and stores the result. The runner then publishes it."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from tdopf.cluster.catalog.errors import (
    CaseEndedError,
    ClaimLostError,
    GridDeletedError,
    LeadershipLostError,
    MetadataBehindError,
)
from tdopf.cluster.catalog.manifests import StoredFile
from tdopf.cluster.catalog.priority import get_work_class
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.coordinator.cases.inputs import WarmState, must_start_cold
from tdopf.cluster.coordinator.cases.late_plans import LatePlanRunner
from tdopf.cluster.coordinator.cases.owner import CaseOwner
from tdopf.cluster.coordinator.cases.process_faults import (
    ProcessFaultError,
    UnconfirmedCaseError,
    is_resource_error,
    run_computation,
)
from tdopf.cluster.coordinator.cases.progress import ProgressTracker
from tdopf.cluster.coordinator.cases.result_storage import lay_out_nodes, store_files
from tdopf.cluster.coordinator.replication.placement import update_costs
from tdopf.cluster.coordinator.rounds.attempt import Attempt
from tdopf.cluster.coordinator.rounds.audit import AuditLogError, RoundAudit
from tdopf.cluster.coordinator.rounds.feeder_pool import ClusterFeederPool, FinalizedBatch, collect_results
from tdopf.cluster.coordinator.rounds.worker_errors import WorkerErrors, WorkersUnavailableError
from tdopf.cluster.coordinator.screening.pool import ClusterScreeningPool
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.work import Finalize
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.formats.codec import encode_value
from tdopf.formats.result.contingencies import ContingencyReport
from tdopf.formats.result.files import NODES_FILE
from tdopf.model.arrays import FloatArray
from tdopf.model.case_status import CaseKind
from tdopf.model.forecast import OverrideTable
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.policy import LatePlan, PathObserver, choose_preliminary_options
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.pipeline import AssembledResult, FeederResult, TransmissionResult
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import FeederStateLostError, IterationReport, MasterResult
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions

logger = logging.getLogger(__name__)

T = TypeVar("T")

TRANSIENT_ERRORS = (EtcdError, StorageUnavailableError, FeederStateLostError)
# These say nothing about the case, which therefore stays pending.
INTERRUPTIONS = (
    *TRANSIENT_ERRORS,
    WorkersUnavailableError,
    LeadershipLostError,
    ClaimLostError,
    MetadataBehindError,
    AuditLogError,
    UnconfirmedCaseError,
)
PLAN_PHASE = "plan"


@dataclass(frozen=True, slots=True)
class StoredResult:
    """A verified result whose blobs are stored."""

    assembled: AssembledResult
    files: dict[str, StoredFile]
    solve_id: int
    initial_state: BlobRef | None  # With the terms of its plan.
    warm_state: WarmState | None  # This and its blob are None for a study.
    warm_state_ref: BlobRef | None
    contingencies: BlobRef | None
    counters: dict[str, int]


class ClusterExecutor:
    """The cluster's ``CaseExecutor``. Create and close it on the event loop."""

    result: StoredResult  # Exists once ``solve_binding`` has returned.

    def __init__(
        self,
        services: Services,
        owner: CaseOwner,
        progress: ProgressTracker,
        grid: GridRecord,
        case: CaseRecord,
        model: LoadedModel,
        warm_state: WarmState,
        stored_state: tuple[bytes, BlobRef] | None,
        late_plans: LatePlanRunner,
    ) -> None:
        """``stored_state`` is the initial state that the case's record refers to."""
        self._services, self._owner, self._progress = services, owner, progress
        self._grid, self._case, self._model = grid, case, model
        self._warm_state, self._stored_state = warm_state, stored_state
        self._late_plans = late_plans if case.kind is CaseKind.FORECAST else None
        self._worker_errors = WorkerErrors()
        self._loop = asyncio.get_running_loop()
        self._is_closed = self._is_paused = False
        self.screening_pool = ClusterScreeningPool(services.membership, get_work_class())
        self.feeder_seconds = 0.0  # The part of the phase "solve" that was spent in rounds.

    def close(self) -> None:
        self._is_closed = True
        self.screening_pool.close()
        if self._late_plans:
            self._late_plans.is_paused = False

    async def compute(self, function: Callable[[], T]) -> T:
        return await run_computation(function, lambda: self._is_paused)

    def start_planning(self) -> None:
        self._progress.start_phase(PLAN_PHASE)

    def limit_time(self, seconds: float) -> asyncio.Timeout:
        return asyncio.timeout(seconds)

    def check_continuation(self) -> None:
        if self._is_closed:
            raise asyncio.CancelledError
        if self._services.priority.must_pause(self._case):
            self._is_paused = True
            try:
                asyncio.run_coroutine_threadsafe(self._services.priority.pause_case(self._case), self._loop).result()
            finally:
                self._is_paused = False

    def is_interruption(self, error: Exception) -> bool:
        return isinstance(error, (*INTERRUPTIONS, CaseEndedError, GridDeletedError, ProcessFaultError))

    def finish_plan_later(self, plan: LatePlan) -> None:
        if late_plans := self._late_plans:
            services, late_plans.is_paused = self._services, True
            pool = ClusterScreeningPool(services.membership, get_work_class())
            late_plans.start_plan(services.background, plan, pool, partial(services.priority.must_pause, self._case))

    async def take_late_warm_start(self, replaced: bytes | None) -> bytes | None:
        return await self._late_plans.take_warm_start(replaced) if self._late_plans else None

    async def reduce_feeders(self, overrides: OverrideTable, bus_voltage_pu: FloatArray) -> list[ReducedFeeder]:
        async with self._open_pool(overrides) as pool:
            return await pool.reduce_feeders(bus_voltage_pu[:, None])

    async def solve_preliminary(self, case: Case, observe_path: PathObserver) -> SolvedCase:
        case = case.attach_screening_pool(self.screening_pool)
        async with self._open_pool(case.forecast.feeders) as pool:
            master = await self._solve_master(case, pool, observe_path, choose_preliminary_options(DEFAULT_OPTIONS))
            task = Finalize(case.forecast.transmission.base_mva, keeps_warm_start=False, stores_nodes=False)
            return SolvedCase(master, _order_results(await pool.finalize_feeders(task, case.get_bus_voltages(master))))

    async def solve_binding(self, case: Case, observe_path: PathObserver | None) -> SolvedCase:
        record, progress, membership = self._case, self._progress, self._services.membership
        case = case.attach_screening_pool(self.screening_pool)
        if self._late_plans:
            self._late_plans.is_paused = True
        progress.start_phase("route")
        async with self._open_pool(case.forecast.feeders) as pool:
            progress.start_phase("solve")
            progress.iterations.clear()
            try:
                master = await self._solve_master(case, pool, observe_path, DEFAULT_OPTIONS)
            finally:
                self.feeder_seconds += sum(audit.seconds or 0.0 for audit in _list_audits(pool))
            progress.start_phase("verify")
            is_forecast = record.kind is CaseKind.FORECAST
            base_mva, bus_voltage_pu = case.forecast.transmission.base_mva, case.get_bus_voltages(master)
            task = Finalize(base_mva, keeps_warm_start=is_forecast, stores_nodes=not record.nodes_expired)
            batches, transmission = await asyncio.gather(
                pool.finalize_feeders(task, bus_voltage_pu),
                run_computation(partial(case.finalize_transmission, master)),
            )
            progress.start_phase("assemble")
            solved = SolvedCase(master, _order_results(batches))
            warm_state = self._create_warm_state(master, batches) if is_forecast else None
            stored_batches, (assembled, files, footer, state_ref), warm_state_ref = await asyncio.gather(
                pool.confirm_storage(task, bus_voltage_pu, batches),
                self._assemble_and_store(case, solved, transmission),
                self.store_warm_state(warm_state),
            )
            contingencies = await self._screen_study(case, master)
            final = pool.attempts[-1]
            if is_forecast:  # A study's reply times are mostly waits for other studies.
                demotion_seconds = self._services.get_settings().demotion_seconds
                membership.record_slow_workers(self._grid.id, final.find_slow_workers(), demotion_seconds)
                membership.record_machine_seconds(final.machine_seconds.values())
        progress.start_phase("publish")
        files[NODES_FILE] = lay_out_nodes(assembled, stored_batches, footer)
        counters = self._collect_counters(pool)
        self.result = StoredResult(
            assembled, files, final.tag.solve_id, state_ref, warm_state, warm_state_ref, contingencies, counters
        )
        return solved

    async def store_warm_state(self, warm_state: WarmState | None) -> BlobRef | None:
        return await self._services.blobs.put(encode_value(warm_state)) if warm_state else None

    @asynccontextmanager
    async def _open_pool(self, overrides: OverrideTable) -> AsyncIterator[ClusterFeederPool]:
        if self._worker_errors.confirmed_error:  # It was that of other inputs.
            self._worker_errors = WorkerErrors()
        create_attempt = partial(self._create_attempt, overrides)
        pool = ClusterFeederPool(await create_attempt(), create_attempt)
        try:
            with self._owner.hold_placement():
                yield pool
        finally:
            pool.close()
            if not self._worker_errors.confirmed_error:
                demotion_seconds = self._services.get_settings().demotion_seconds
                self._services.membership.demote_faulty_workers(self._worker_errors.faulty_workers, demotion_seconds)
            self._services.audit_log.append_rounds(_list_audits(pool))

    async def _create_attempt(self, overrides: OverrideTable) -> Attempt:
        tag, directory = await self._owner.route_attempt(self._model)
        membership, settings = self._services.membership, self._services.get_settings()
        return Attempt(tag, self._model, overrides, membership, directory, settings, self._worker_errors)

    async def _solve_master(
        self, case: Case, pool: ClusterFeederPool, observe_path: PathObserver | None, options: SolverOptions
    ) -> MasterResult:
        # After a restart of the whole cluster, the master's warm start has no feeders to match it.
        is_warm = (
            not must_start_cold(self._case) and pool.attempts[0].cold_feeder_count <= len(case.header.feeder_names) / 2
        )
        warm_start = self._warm_state.master if is_warm else None
        observe_iteration = partial(self._observe_iteration, pool)
        pool.attempts[0].scatter_setups()
        solve_master = partial(case.solve_master, pool, warm_start, observe_iteration, options, observe_path)
        return await run_computation(solve_master, lambda: pool.is_solver_waiting)

    def _observe_iteration(self, pool: ClusterFeederPool, report: IterationReport) -> None:
        """Record ``report`` on the solver thread, and pause for priority forecasts while the deadline allows it."""
        self._progress.record_iteration(report)
        pool.check_open()
        if self._services.priority.must_pause(self._case):
            pool.run_on_loop(self._services.priority.pause_case(self._case))

    async def _assemble_and_store(
        self, case: Case, solved: SolvedCase, transmission: TransmissionResult
    ) -> tuple[AssembledResult, dict[str, StoredFile], BlobRef, BlobRef | None]:
        """Return the result, the output of ``store_files``, and the initial state's blob."""
        solve_seconds = sum(self._progress.phase_seconds.get(phase, 0.0) for phase in (PLAN_PHASE, "solve"))
        # An earlier release would copy stored_kwh into the next case's initial state, and solve that case without it.
        states_stored_energy = self._services.directory.have_hosts_reached(5)
        arguments = solved.master, transmission, solved.feeder_results, solve_seconds, states_stored_energy
        assembled, state_ref = await asyncio.gather(
            run_computation(partial(case.assemble_result, *arguments)), self._store_initial_state(case.initial_state)
        )
        self._progress.start_phase("store")
        return assembled, *await store_files(self._services.blobs, assembled, state_ref), state_ref

    async def _store_initial_state(self, table: bytes | None) -> BlobRef | None:
        if self._stored_state and self._stored_state[0] is table:
            return self._stored_state[1]
        return await self._services.blobs.put(table) if table else None

    async def _screen_study(self, case: Case, master: MasterResult) -> BlobRef | None:
        """Store the report that the policy asks for. A forecast is screened after its publication instead."""
        if self._case.kind is CaseKind.FORECAST or case.screening or not self._grid.policy.screens_contingencies:
            return None
        try:
            report = await run_computation(partial(case.screen_contingencies, master))
        except (*INTERRUPTIONS, ProcessFaultError):
            raise
        except Exception as error:
            if is_resource_error(error):
                raise
            logger.exception("screening failed", extra={"grid": self._grid.name, "case": self._case.case_id})
            report = ContingencyReport(reason=f"{type(error).__name__}: {error}")
        return await self._services.blobs.put(encode_value(report))

    def _create_warm_state(self, master: MasterResult, batches: list[FinalizedBatch]) -> WarmState:
        keys = list(self._model.blobs)
        cpu_seconds = {
            keys[index]: seconds
            for batch in batches
            for index, seconds in zip(batch.feeder_indices, batch.feeders.cpu_seconds, strict=True)
        }
        costs = update_costs(self._warm_state.feeder_costs, cpu_seconds, self._model.node_counts)
        return WarmState(master.warm_start, costs)

    def _collect_counters(self, pool: ClusterFeederPool) -> dict[str, int]:
        audits, final = _list_audits(pool), pool.attempts[-1]
        return {
            "epoch": final.tag.epoch,
            "attempt": final.tag.attempt,
            "restarts": pool.restart_count,
            "cold_feeders": final.cold_feeder_count,
            "hedged_requests": sum(audit.hedged_request_count for audit in audits) + self.screening_pool.hedge_count,
            "discarded_replies": sum(audit.discarded_counts.total() for audit in audits),
        }


def _list_audits(pool: ClusterFeederPool) -> list[RoundAudit]:
    return [audit for attempt in pool.attempts for audit in attempt.audits]


def _order_results(batches: list[FinalizedBatch]) -> Sequence[FeederResult]:
    results = collect_results(batches)
    return [results[index] for index in range(len(results))]
