"""Takes one accepted case through load, solve, verification, storage and publication."""

import asyncio
import logging
from contextlib import suppress
from functools import partial

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.errors import (
    CaseEndedError,
    ClaimLostError,
    GridDeletedError,
    LeadershipLostError,
    MetadataBehindError,
)
from tdopf.cluster.catalog.manifests import ResultManifest, StoredFile
from tdopf.cluster.catalog.priority import get_work_class
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, Progress
from tdopf.cluster.coordinator.cases.inputs import CaseInputs, WarmState, must_start_cold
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
from tdopf.cluster.coordinator.rounds.audit import AuditLogError
from tdopf.cluster.coordinator.rounds.feeder_pool import ClusterFeederPool, FinalizedBatch, collect_results
from tdopf.cluster.coordinator.rounds.worker_errors import WorkerErrors, WorkersUnavailableError
from tdopf.cluster.coordinator.screening.pool import ClusterScreeningPool
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.inputs.parser_pool import ParserExitError
from tdopf.cluster.protocol.work import FeederComputationError, Finalize
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError, StorageUnavailableError
from tdopf.formats.codec import encode_value
from tdopf.formats.forecast.initial_state import InitialState
from tdopf.formats.result.contingencies import ContingencyReport
from tdopf.formats.result.files import NODES_FILE, SUMMARY_FILE
from tdopf.formats.result.violations import count_violations, encode_violations
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast
from tdopf.model.forecast_time import format_time
from tdopf.model.security_status import SecurityStatus
from tdopf.results.lifecycle import Case, CaseIdentity, create_case
from tdopf.results.pipeline import AssembledResult, TransmissionResult
from tdopf.results.warnings import get_shedding_description
from tdopf.solver.interface import FeederStateLostError, InfeasibleError, IterationReport, MasterResult, SolveError

logger = logging.getLogger(__name__)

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
# An unexpected exception fails a case that has been started this often before, or has raised one in this process.
_STARTS_BEFORE_FAILURE = 2


class CaseRunner:
    def __init__(
        self, services: Services, owner: CaseOwner, inputs: CaseInputs, grid: GridRecord, case: CaseRecord
    ) -> None:
        self._services = services
        self._owner = owner
        self._inputs = inputs
        self._grid = grid
        self._case = case
        self._worker_errors = WorkerErrors()
        self._progress = ProgressTracker(owner, case.case_id)

    def get_progress(self) -> Progress:
        return self._progress.get_progress()

    async def finish_case(self) -> None:
        """Publish or fail the case. An exception leaves it pending."""
        try:
            await self._publish_or_fail_case()
        except Exception as error:
            if is_resource_error(error):
                raise ProcessFaultError(f"case {self._case.case_id} raised {error!r}") from error
            raise

    def _confirm_error(self, error: Exception) -> None:
        """Raise ``UnconfirmedCaseError`` while the cause of ``error`` may be this process."""
        key = (self._grid.id, self._case.case_id)
        if self._case.start_count < _STARTS_BEFORE_FAILURE and key not in self._services.cases_with_errors:
            self._services.cases_with_errors.append(key)
            raise UnconfirmedCaseError(f"case {self._case.case_id} raised {error!r}") from error

    async def _publish_or_fail_case(self) -> None:
        violations, violation_count, details = None, 0, {"grid": self._grid.name, "case": self._case.case_id}
        try:
            async with self._services.priority.admit_case(self._grid, self._case):
                await self._publish_case()
            return
        except CaseEndedError:
            return
        except (*INTERRUPTIONS, GridDeletedError, ProcessFaultError):
            raise
        except InfeasibleError as error:
            reason = str(error)
            with suppress(StorageError):  # The reason is worth recording without its table, which a replay recomputes.
                table = await asyncio.to_thread(encode_violations, error.violations)
                violations, violation_count = await self._services.blobs.put(table), count_violations(error.violations)
        except ParserExitError as error:
            self._confirm_error(error)
            reason = str(error)
        except (SolveError, InputError, BlobNotFoundError) as error:
            reason = str(error)
        except Exception as error:
            if is_resource_error(error):
                raise
            logger.exception("unexpected error in a case", extra=details)
            if not isinstance(error, FeederComputationError):  # The workers have confirmed that one.
                self._confirm_error(error)
            reason = f"internal error: {type(error).__name__}: {error}"
        logger.warning("case failed", extra=details | {"reason": reason})
        with suppress(CaseEndedError):
            await self._owner.end_case(
                lambda case: transitions.mark_failed(
                    case, reason, CLUSTER_CLOCK.get_time(), violations, violation_count
                )
            )

    async def _publish_case(self) -> None:
        """Publish the case, or raise the reason for which it was not; nothing is visible before the last step."""
        self._services.background.start(self._progress.report_until_finished())
        try:
            await self._run_phases()
        finally:
            self._progress.mark_finished()

    async def _run_phases(self) -> None:
        case, progress = self._case, self._progress
        await self._services.priority.pause_case(case)
        model, loaded, warm_state, (state_ref, initial_state) = await asyncio.gather(
            self._inputs.load_model(case.model),
            self._inputs.load_forecast(case.model, case.forecast, case.table_version),
            self._inputs.load_warm_state(self._grid.latest),
            self._mark_solving(),
        )
        identity = CaseIdentity(case.model.model_digest, loaded.digest, format_time(case.forecast_time))
        prepared = await run_computation(partial(create_case, model.header, loaded.forecast, initial_state, identity))

        progress.start_phase("route")
        create_attempt = partial(self._create_attempt, model, prepared.forecast)
        pool = ClusterFeederPool(await create_attempt(), create_attempt)
        screening_pool = ClusterScreeningPool(self._services.membership, get_work_class())
        prepared = prepared.attach_screening_pool(screening_pool)
        demotion_seconds = self._services.get_settings().demotion_seconds
        try:
            progress.start_phase("solve")
            with self._owner.hold_placement():
                master = await self._solve_case(prepared, warm_state, pool)
                feeder_seconds = sum(audit.seconds or 0.0 for attempt in pool.attempts for audit in attempt.audits)
                progress.start_phase("verify")
                task = Finalize(
                    prepared.forecast.transmission.base_mva,
                    keeps_warm_start=case.kind is CaseKind.FORECAST,
                    stores_nodes=not case.nodes_expired,
                )
                bus_voltage_pu = prepared.get_bus_voltages(master)
                batches, transmission = await asyncio.gather(
                    pool.finalize_feeders(task, bus_voltage_pu),
                    run_computation(partial(prepared.finalize_transmission, master)),
                )
                progress.start_phase("assemble")
                stored_batches, (assembled, files, footer), warm_state_ref = await asyncio.gather(
                    pool.confirm_storage(task, bus_voltage_pu, batches),
                    self._assemble_and_store(prepared, master, transmission, batches, state_ref),
                    self._store_warm_state(model, warm_state, master, batches),
                )
                contingencies = await self._screen_study(prepared, master)
            if case.kind is CaseKind.FORECAST:  # A study's reply times are mostly waits for other studies.
                self._services.membership.record_slow_workers(
                    self._grid.id, pool.attempts[-1].find_slow_workers(), demotion_seconds
                )
                self._services.membership.record_machine_seconds(pool.attempts[-1].machine_seconds.values())
        finally:
            pool.close()
            screening_pool.close()
            if not self._worker_errors.confirmed_error:
                self._services.membership.demote_faulty_workers(self._worker_errors.faulty_workers, demotion_seconds)
            self._services.audit_log.append_rounds([audit for attempt in pool.attempts for audit in attempt.audits])

        progress.start_phase("publish")
        files[NODES_FILE] = lay_out_nodes(assembled, stored_batches, footer)
        statistics = self._collect_statistics(pool, feeder_seconds, screening_pool.hedge_count)
        manifest = ResultManifest(assembled.summary, files, tuple(progress.iterations), *statistics)
        await self._commit_result(manifest, pool.attempts[-1].tag.solve_id, warm_state_ref, contingencies)

    async def _assemble_and_store(
        self,
        case: Case,
        master: MasterResult,
        transmission: TransmissionResult,
        batches: list[FinalizedBatch],
        initial_state: BlobRef | None,
    ) -> tuple[AssembledResult, dict[str, StoredFile], BlobRef]:
        """Return the result and the output of ``store_files``. Meanwhile, the workers store the node parts."""
        results, solve_seconds = collect_results(batches), self._progress.phase_seconds["solve"]
        ordered = [results[index] for index in range(len(case.header.feeder_names))]
        # An earlier release would copy stored_kwh into the next case's initial state, and solve that case without it.
        states_stored_energy = self._services.directory.have_hosts_reached(5)
        assembled = await run_computation(
            partial(case.assemble_result, master, transmission, ordered, solve_seconds, states_stored_energy)
        )
        self._progress.start_phase("store")
        return assembled, *await store_files(self._services.blobs, assembled, initial_state)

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

    async def _mark_solving(self) -> tuple[BlobRef | None, InitialState | None]:
        """Record the start of the case, and return its initial state."""
        ref = await self._owner.start_case()
        return ref, await self._inputs.load_initial_state(self._case.model, ref) if ref else None

    async def _create_attempt(self, model: LoadedModel, forecast: Forecast) -> Attempt:
        tag, directory = await self._owner.route_attempt(model)
        services, settings = self._services, self._services.get_settings()
        return Attempt(
            tag,
            model,
            forecast.feeders,
            services.membership,
            directory,
            settings,
            self._worker_errors,
        )

    async def _solve_case(self, case: Case, warm_state: WarmState, pool: ClusterFeederPool) -> MasterResult:
        # After a restart of the whole cluster, the master's warm start has no feeders to match it.
        is_warm = (
            not must_start_cold(self._case) and pool.attempts[0].cold_feeder_count <= len(case.header.feeder_names) / 2
        )
        warm_start, observe_iteration = warm_state.master if is_warm else None, partial(self._observe_iteration, pool)
        pool.attempts[0].scatter_setups()
        solve_master = partial(case.solve_master, pool, warm_start, observe_iteration)
        return await run_computation(solve_master, lambda: pool.is_solver_waiting)

    def _observe_iteration(self, pool: ClusterFeederPool, report: IterationReport) -> None:
        """Record ``report`` on the solver thread, and pause for priority forecasts while the deadline allows it."""
        self._progress.record_iteration(report)
        pool.check_open()
        if self._services.priority.must_pause(self._case):
            pool.run_on_loop(self._services.priority.pause_case(self._case))

    async def _store_warm_state(
        self, model: LoadedModel, previous: WarmState, master: MasterResult, batches: list[FinalizedBatch]
    ) -> BlobRef | None:
        if self._case.kind is not CaseKind.FORECAST:
            return None
        keys = list(model.blobs)
        cpu_seconds = {
            keys[index]: seconds
            for batch in batches
            for index, seconds in zip(batch.feeder_indices, batch.feeders.cpu_seconds, strict=True)
        }
        costs = update_costs(previous.feeder_costs, cpu_seconds, model.node_counts)
        return await self._services.blobs.put(encode_value(WarmState(master.warm_start, costs)))

    def _collect_statistics(
        self, pool: ClusterFeederPool, feeder_seconds: float, screening_hedge_count: int
    ) -> tuple[dict[str, float], dict[str, int]]:
        """Return the seconds per phase, with the solve split into feeders and master, and the counters."""
        audits = [audit for attempt in pool.attempts for audit in attempt.audits]
        phases: dict[str, float] = {}
        for phase, seconds in self._progress.phase_seconds.items():
            phases |= (
                {"feeders": feeder_seconds, "master": seconds - feeder_seconds}
                if phase == "solve"
                else {phase: seconds}
            )
        final = pool.attempts[-1]
        return phases, {
            "epoch": final.tag.epoch,
            "attempt": final.tag.attempt,
            "restarts": pool.restart_count,
            "cold_feeders": final.cold_feeder_count,
            "hedged_requests": sum(audit.hedged_request_count for audit in audits) + screening_hedge_count,
            "discarded_replies": sum(audit.discarded_counts.total() for audit in audits),
        }

    async def _commit_result(
        self, manifest: ResultManifest, solve_id: int, warm_state: BlobRef | None, contingencies: BlobRef | None
    ) -> None:
        manifest_ref = await self._services.blobs.put(json.encode(manifest))

        def mark_published(case: CaseRecord) -> CaseRecord:
            return replace(
                case,
                status=CaseStatus.PUBLISHED,
                finished_at=CLUSTER_CLOCK.get_time(),
                result=manifest_ref,
                tables=manifest.files[SUMMARY_FILE].blobs[0],
                objective=manifest.summary["objective"],
                master_iterations=manifest.summary["master_iterations"],
                violation_count=manifest.summary["violation_count"],
                unserved_mw=manifest.summary["unserved_mw"],
                penalty_cost=manifest.summary["penalty_cost"],
                reserve_shortfall_mw=manifest.summary["reserve_shortfall_mw"],
                security=SecurityStatus(status) if (status := manifest.summary["security"]) else None,
                contingencies=contingencies,
                shedding_description=get_shedding_description(manifest.summary),
                emergency_feeders=tuple(manifest.summary["emergency_feeders"]) if warm_state else (),
            )

        await self._owner.end_case(mark_published, solve_id, warm_state)
        details = {"grid": self._grid.name, "case": self._case.case_id, "phase_seconds": manifest.phase_seconds}
        logger.info("case published", extra=details | manifest.counters)
