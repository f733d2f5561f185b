"""Takes one accepted case through load, solve, verification, storage and publication."""

import asyncio
import logging
from contextlib import closing, suppress

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.emergency_feeders import list_new_emergency_feeders
from tdopf.cluster.catalog.errors import (
    CaseEndedError,
    GridDeletedError,
)
from tdopf.cluster.catalog.manifests import ResultManifest
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, Progress
from tdopf.cluster.coordinator.cases.exclusion import compute_attempt_timeout
from tdopf.cluster.coordinator.cases.executor import INTERRUPTIONS, ClusterExecutor
from tdopf.cluster.coordinator.cases.inputs import CaseInputs, must_start_cold
from tdopf.cluster.coordinator.cases.owner import CaseOwner
from tdopf.cluster.coordinator.cases.process_faults import (
    ProcessFaultError,
    UnconfirmedCaseError,
    is_resource_error,
)
from tdopf.cluster.coordinator.cases.progress import ProgressTracker
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.inputs.parser_pool import ParserExitError
from tdopf.cluster.protocol.work import FeederComputationError
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.formats.forecast.initial_state import InitialState
from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.formats.result.names import add_names
from tdopf.formats.result.violations import count_violations, encode_violations
from tdopf.model.case_status import CaseStatus
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time
from tdopf.model.security_status import SecurityStatus
from tdopf.results.lifecycle import CaseIdentity
from tdopf.results.look_ahead.policy import FALLBACK_WARNING, PlanState, execute_case
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.warnings import get_shedding_description
from tdopf.solver.interface import InfeasibleError, SolveError

logger = logging.getLogger(__name__)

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
                header = (await self._inputs.load_model(self._case.model)).header
                table = await asyncio.to_thread(encode_violations, error.violations)
                table = await asyncio.to_thread(add_names, header, table)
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
        stored_state = (initial_state.table, state_ref) if initial_state and state_ref else None
        executor = ClusterExecutor(
            self._services,
            self._owner,
            progress,
            self._grid,
            case,
            model,
            warm_state,
            stored_state,
            self._inputs.late_plans,
        )
        previous = None if must_start_cold(case) else warm_state.plan
        now = CLUSTER_CLOCK.get_time()
        remaining_seconds = min(case.received_at - now, 0.0) + case.deadline_seconds
        seconds = compute_attempt_timeout(self._grid, case, now) or remaining_seconds
        # Equal tables of a batch give equal results, so neither a fault nor the clock may drop their plans.
        budget = TimeBudget() if must_start_cold(case) else TimeBudget(seconds, transitions.count_interruptions(case))
        with closing(executor):
            plan_state = await execute_case(
                executor, model.index, loaded.forecast, initial_state, identity, previous, budget
            )
            await self._commit_result(executor, plan_state)

    async def _mark_solving(self) -> tuple[BlobRef | None, InitialState | None]:
        """Record the start of the case, and return its initial state."""
        ref = await self._owner.start_case()
        return ref, await self._inputs.load_initial_state(self._case.model, ref) if ref else None

    def _list_phase_seconds(self, feeder_seconds: float) -> dict[str, float]:
        """Return the seconds per phase, with the solve split into feeders and master."""
        phases: dict[str, float] = {}
        for phase, seconds in self._progress.phase_seconds.items():
            phases |= (
                {"feeders": feeder_seconds, "master": seconds - feeder_seconds}
                if phase == "solve"
                else {phase: seconds}
            )
        return phases

    async def _commit_result(self, executor: ClusterExecutor, plan_state: PlanState | None) -> None:
        result, phase_seconds = executor.result, self._list_phase_seconds(executor.feeder_seconds)
        manifest = ResultManifest(
            result.assembled.summary, result.files, tuple(self._progress.iterations), phase_seconds, result.counters
        )
        emergency_feeders = manifest.summary["emergency_feeders"] if result.warm_state_ref else ()
        manifest_ref, planned_state_ref, new_emergency_feeders = await asyncio.gather(
            self._services.blobs.put(json.encode(manifest)),
            executor.store_warm_state(
                replace(result.warm_state, plan=plan_state) if plan_state and result.warm_state else None
            ),
            list_new_emergency_feeders(self._services.blobs, emergency_feeders, self._grid.latest),
        )
        warm_state = planned_state_ref or result.warm_state_ref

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
                contingencies=result.contingencies,
                initial_state=result.initial_state,
                look_ahead_minutes=manifest.summary["look_ahead_minutes"],
                has_plan_fallback=any(text.startswith(FALLBACK_WARNING) for text in manifest.summary["warnings"]),
                shedding_description=get_shedding_description(manifest.summary),
            )

        await self._owner.end_case(mark_published, result.solve_id, warm_state, tuple(new_emergency_feeders))
        details = {"grid": self._grid.name, "case": self._case.case_id, "phase_seconds": manifest.phase_seconds}
        logger.info("case published", extra=details | manifest.counters)
