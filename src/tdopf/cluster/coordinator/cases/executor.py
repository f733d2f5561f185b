"""Runs the solves of one case on the workers. The runner publishes one of their results."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from functools import partial
from typing import TypeVar

from tdopf.cluster.catalog.errors import (
    CaseEndedError,
    ClaimLostError,
    GridDeletedError,
    LeadershipLostError,
    MetadataBehindError,
)
from tdopf.cluster.catalog.priority import get_work_class
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.coordinator.cases.evidence import FeederEvidence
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
from tdopf.cluster.coordinator.cases.solution import ClusterSolution, SolutionContext, StoredResult
from tdopf.cluster.coordinator.replication.placement import update_costs
from tdopf.cluster.coordinator.rounds.attempt import Attempt
from tdopf.cluster.coordinator.rounds.audit import AuditLogError, RoundAudit
from tdopf.cluster.coordinator.rounds.feeder_pool import ClusterFeederPool
from tdopf.cluster.coordinator.rounds.worker_errors import WorkerErrors, WorkersUnavailableError
from tdopf.cluster.coordinator.screening.pool import ClusterScreeningPool
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.protocol.work import Finalize
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.formats.codec import encode_value
from tdopf.formats.result.contingencies import ContingencyReport
from tdopf.model.arrays import FloatArray
from tdopf.model.case_status import CaseKind
from tdopf.model.forecast import OverrideTable, join_advisory_overrides
from tdopf.results.case_executor import LatePlan, PlanComputation, PointObserver, SolvePoint, SolveStoppedError
from tdopf.results.lifecycle import Case, ProgressObserver
from tdopf.results.look_ahead.plan_job import PlanState
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.solver.interface import (
    FeederStateLostError,
    IntermediateSolution,
    IterationReport,
    MasterResult,
    SolveControl,
)
from tdopf.solver.options import DEFAULT_OPTIONS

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
_VERIFY_PHASE = "verify"
_PAUSE_POLL_SECONDS = 0.05


class ClusterExecutor:
    """The cluster's ``CaseExecutor``. Create and close it on the event loop."""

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
        evidence: FeederEvidence,
        recorded_solve_id: int | None,
    ) -> None:
        """``stored_state`` is the initial state that the case's record refers to.

        ``recorded_solve_id`` is that of an earlier start's incumbent, whose warm starts the workers must keep.
        """
        self._services, self._owner, self._progress = services, owner, progress
        self._grid, self._case, self._model = grid, case, model
        self._warm_state, self._tasks = warm_state, BackgroundTasks()
        # An earlier release would copy stored_kwh into the next case's initial state, and solve that case without it.
        states_stored_energy = services.directory.have_hosts_reached(5)
        self._context = SolutionContext(
            services.blobs, self._tasks, stored_state, states_stored_energy, self._screen_study, self._advance_phase
        )
        self._is_forecast, self._late_plans = case.kind is CaseKind.FORECAST, late_plans
        self._evidence, self._has_late_plan = evidence, False
        self._late_plans.is_paused = self._is_forecast
        self._worker_errors = WorkerErrors()
        self._loop = asyncio.get_running_loop()
        self._screening_pool = ClusterScreeningPool(services.membership, get_work_class())
        self._pools: list[ClusterFeederPool] = []  # Of the solves.
        self._observed_solutions: list[ClusterSolution] | None = None  # Of the point at which a solve is waiting.
        # Of the solutions that may still be published.
        self._kept_solve_ids = [recorded_solve_id] if recorded_solve_id else []
        self.feeder_seconds = 0.0  # The part of the phase "solve" that was spent in rounds.

    async def close(self, *, is_published: bool) -> None:
        self._screening_pool.close()
        self._late_plans.is_paused = False
        if self._has_late_plan and not is_published:
            self._late_plans.cancel_plan()
        await self._tasks.cancel_all()

    async def compute(self, function: Callable[[], T]) -> T:
        return await run_computation(function)

    def is_interruption(self, error: Exception) -> bool:
        """Equal tables of a batch give equal results, and a lack of memory can raise any exception."""
        interruptions = (*INTERRUPTIONS, CaseEndedError, GridDeletedError, ProcessFaultError)
        return must_start_cold(self._case) or isinstance(error, interruptions)

    def start_planning(self) -> None:
        self._progress.start_phase(PLAN_PHASE)

    async def reduce_feeders(self, overrides: OverrideTable, bus_voltage_pu: FloatArray) -> list[ReducedFeeder]:
        if self._observed_solutions is None:
            async with self._open_pool(overrides) as pool:
                return await pool.reduce_feeders(bus_voltage_pu[:, None])
        # The waiting solve's attempt has these overrides, and runs one round at a time.
        await asyncio.gather(*(solution.wait_for_workers() for solution in self._observed_solutions))
        pool, restart_count = self._pools[-1], self._pools[-1].restart_count
        reduced = await pool.reduce_feeders(bus_voltage_pu[:, None])
        if pool.restart_count > restart_count:
            raise FeederStateLostError("the feeders' iterates were lost during their reduction")
        return reduced

    async def compute_plan(self, function: PlanComputation[T]) -> T:
        priority, is_running, is_waiting = self._services.priority, True, False

        def check_continuation() -> None:
            """A late plan yields to all cases. Any other pauses only within its case's limits."""
            nonlocal is_waiting
            is_waiting = True
            while (
                is_running and self._has_late_plan and (self._late_plans.is_paused or priority.must_pause(self._case))
            ):
                time.sleep(_PAUSE_POLL_SECONDS)
            if is_running and priority.must_pause(self._case):
                asyncio.run_coroutine_threadsafe(priority.pause_case(self._case), self._loop).result()
            is_waiting = False
            if not is_running:
                raise asyncio.CancelledError

        with closing(ClusterScreeningPool(self._services.membership, get_work_class())) as pool:
            try:
                return await run_computation(partial(function, pool, check_continuation), lambda: is_waiting)
            finally:
                is_running = False

    def finish_plan_later(self, plan: LatePlan) -> None:
        if self._is_forecast:
            self._has_late_plan = self._late_plans.is_paused = True
            self._late_plans.start_plan(plan)
        elif plan.running:
            plan.running.cancel()

    async def take_late_warm_start(self, replaced: bytes | None) -> bytes | None:
        if not self._is_forecast:
            return None
        self._late_plans.is_paused = False
        return await self._late_plans.take_warm_start(replaced)

    async def solve_case(
        self,
        case: Case,
        observe_point: PointObserver[StoredResult],
        *,
        defers_screening: bool,
        is_cold: bool = False,
        permits_reduction: bool = False,
        observe_progress: ProgressObserver | None = None,
    ) -> None:
        case, progress = case.attach_screening_pool(self._screening_pool), self._progress
        earlier_id_count = len(self._kept_solve_ids)

        async def report_point(point: IntermediateSolution | MasterResult) -> None:
            async def capture_solution() -> ClusterSolution:
                del self._kept_solve_ids[earlier_id_count:-1]  # The newest may be the incumbent until this one passes.
                solutions.append(await self._capture_solution(case, pool, point))
                return solutions[-1]

            solutions: list[ClusterSolution] = []
            is_end = isinstance(point, MasterResult)
            number, precedes_run = (
                (None, False) if isinstance(point, MasterResult) else (point.number, point.precedes_run)
            )
            self._observed_solutions = solutions
            try:
                must_stop = await observe_point(
                    SolvePoint(number, precedes_run, point.has_deferred_screening, capture_solution)
                )
            finally:
                self._observed_solutions = None
            await asyncio.gather(*(solution.wait_for_workers() for solution in solutions))
            if must_stop and not is_end:
                raise SolveStoppedError

        progress.start_phase("route")
        overrides = join_advisory_overrides(case.forecast) if permits_reduction else case.forecast.feeders
        async with self._open_pool(overrides) as pool:
            self._pools.append(pool)
            progress.start_phase("solve")
            progress.iterations.clear()
            control = SolveControl(defers_screening, lambda point: pool.run_on_loop(report_point(point)))
            try:
                master = await self._solve_master(case, pool, control, observe_progress, is_cold=is_cold)
            except SolveStoppedError:
                return
            finally:
                self.feeder_seconds += sum(audit.seconds or 0.0 for audit in _list_audits(pool))
            await report_point(master)
            if self._is_forecast:  # A study's reply times are mostly waits for other studies.
                final, membership = pool.attempts[-1], self._services.membership
                demotion_seconds = self._services.get_settings().demotion_seconds
                membership.record_slow_workers(self._grid.id, final.find_slow_workers(), demotion_seconds)
                membership.record_machine_seconds(final.machine_seconds.values())

    async def _capture_solution(
        self, case: Case, pool: ClusterFeederPool, point: IntermediateSolution | MasterResult
    ) -> ClusterSolution:
        """Each solution has a solve ID of its own, so that equal IDs mean equal warm starts on all replicas."""
        progress, is_last, tag = self._progress, isinstance(point, MasterResult), pool.attempts[-1].tag
        master = point if isinstance(point, MasterResult) else await run_computation(point.build_result)
        is_id_used = bool(self._kept_solve_ids) and self._kept_solve_ids[-1] >= tag.solve_id
        solve_id = self._owner.allocate_solve_id(tag) if is_id_used else tag.solve_id
        base_mva, stores_nodes = case.forecast.transmission.base_mva, not self._case.nodes_expired
        task = Finalize(base_mva, self._is_forecast, stores_nodes, solve_id, tuple(self._kept_solve_ids))
        self._kept_solve_ids.append(solve_id)
        solve_seconds = progress.get_elapsed_seconds() - progress.phase_seconds.get("load", 0.0)
        if is_last:
            progress.start_phase(_VERIFY_PHASE)
        iterations = tuple(progress.iterations)
        solution = ClusterSolution(self._context, case, master, solve_id, solve_seconds, iterations)
        await solution.finalize_feeders(pool, task, is_last=is_last)
        self._evidence.record_solution(solution.solved.feeder_results)
        return solution

    def _advance_phase(self, phase: str) -> None:
        """The verification of an incumbent counts as part of the solve or the plan beside which it runs."""
        if self._progress.phase in (_VERIFY_PHASE, "assemble"):
            self._progress.start_phase(phase)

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
        self,
        case: Case,
        pool: ClusterFeederPool,
        control: SolveControl,
        observe_progress: ProgressObserver | None,
        *,
        is_cold: bool,
    ) -> MasterResult:
        # After a restart of the whole cluster, the master's warm start has no feeders to match it.
        is_warm = (
            not must_start_cold(self._case) and pool.attempts[0].cold_feeder_count <= len(case.header.feeder_names) / 2
        )
        warm_start = self._warm_state.master if is_warm and not is_cold else None
        observe_iteration = partial(self._observe_iteration, pool)
        pool.attempts[0].scatter_setups()
        arguments = pool, warm_start, observe_iteration, DEFAULT_OPTIONS, control, observe_progress
        return await run_computation(partial(case.solve_master, *arguments), lambda: pool.is_solver_waiting)

    def _observe_iteration(self, pool: ClusterFeederPool, report: IterationReport) -> None:
        """Record ``report`` on the solver thread, and pause for priority forecasts while the deadline allows it."""
        self._progress.record_iteration(report)
        self._evidence.record_iteration(report)
        pool.check_open()
        if self._services.priority.must_pause(self._case):
            pool.run_on_loop(self._services.priority.pause_case(self._case))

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

    def create_warm_state(self, solution: ClusterSolution, plan_state: PlanState | None) -> WarmState:
        keys = list(self._model.blobs)
        cpu_seconds = {
            keys[index]: seconds
            for batch in solution.batches
            for index, seconds in zip(batch.feeder_indices, batch.feeders.cpu_seconds, strict=True)
        }
        costs = update_costs(self._warm_state.feeder_costs, cpu_seconds, self._model.node_counts)
        return WarmState(solution.solved.master.warm_start, costs, plan_state)

    def collect_counters(self) -> dict[str, int]:
        """Return those of all the case's solves."""
        audits, final = [audit for pool in self._pools for audit in _list_audits(pool)], self._pools[-1].attempts[-1]
        return {
            "epoch": final.tag.epoch,
            "attempt": final.tag.attempt,
            "restarts": sum(pool.restart_count for pool in self._pools),
            "cold_feeders": final.cold_feeder_count,
            "hedged_requests": sum(audit.hedged_request_count for audit in audits) + self._screening_pool.hedge_count,
            "discarded_replies": sum(audit.discarded_counts.total() for audit in audits),
        }


def _list_audits(pool: ClusterFeederPool) -> list[RoundAudit]:
    return [audit for attempt in pool.attempts for audit in attempt.audits]
