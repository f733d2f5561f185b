"""Takes one accepted case through load, solve, verification, storage and publication."""

import asyncio
import logging
from contextlib import suppress
from functools import partial

from msgspec import json

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.emergency_feeders import list_new_emergency_feeders
from tdopf.cluster.catalog.errors import (
    CaseEndedError,
    GridDeletedError,
)
from tdopf.cluster.catalog.manifests import ResultManifest
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, Progress
from tdopf.cluster.coordinator.cases.contribution_checks import ContributionChecks
from tdopf.cluster.coordinator.cases.evidence import FeederEvidence
from tdopf.cluster.coordinator.cases.exclusion import wait_for_obstruction
from tdopf.cluster.coordinator.cases.executor import INTERRUPTIONS, ClusterExecutor
from tdopf.cluster.coordinator.cases.inputs import CaseInputs, must_start_cold
from tdopf.cluster.coordinator.cases.owner import CaseOwner
from tdopf.cluster.coordinator.cases.process_faults import (
    ProcessFaultError,
    UnconfirmedCaseError,
    is_resource_error,
)
from tdopf.cluster.coordinator.cases.progress import ProgressTracker
from tdopf.cluster.coordinator.cases.publication import (
    PreparedResult,
    choose_result,
    is_improvement,
    load_recorded_incumbent,
)
from tdopf.cluster.coordinator.cases.solution import StoredResult
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.inputs.parser_pool import ParserExitError
from tdopf.cluster.protocol.work import FeederComputationError
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.cluster.transport.tasks import run_until_first_completes
from tdopf.formats.codec import encode_value
from tdopf.formats.forecast.initial_state import InitialState
from tdopf.formats.result.names import add_names
from tdopf.formats.result.violations import count_violations, encode_violations
from tdopf.model.case_status import CaseKind
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time
from tdopf.results.lifecycle import CaseIdentity
from tdopf.results.look_ahead.policy import CaseOutcome, execute_case
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import InfeasibleError, SolveError

logger = logging.getLogger(__name__)

# An unexpected exception fails a case that has been started this often before, or has raised one in this process.
_STARTS_BEFORE_FAILURE = 2
_MAX_FAILURE_LENGTH = 4000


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
        self._evidence = FeederEvidence(())
        self.preemption = asyncio.Event()  # See ``TimeBudget``.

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
        details = {"grid": self._grid.name, "case": self._case.case_id}
        try:
            async with self._services.priority.admit_case(self._grid, self._case):
                await self._publish_case()
            return
        except CaseEndedError:
            return
        except (*INTERRUPTIONS, GridDeletedError, ProcessFaultError):
            raise
        except ParserExitError as error:
            self._confirm_error(error)
            cause: Exception = error
            reason = str(error)
        except (SolveError, InputError, BlobNotFoundError) as error:
            cause, reason = error, str(error)
        except Exception as error:
            if is_resource_error(error):
                raise
            logger.exception("unexpected error in a case", extra=details)
            if not isinstance(error, FeederComputationError):  # The workers have confirmed that one.
                self._confirm_error(error)
            cause, reason = error, f"internal error: {type(error).__name__}: {error}"
        logger.warning("case failed", extra=details | {"reason": reason})
        if await self._owner.replace_contributions(reason[:_MAX_FAILURE_LENGTH], self._evidence.find_causes(cause)):
            return
        violations, violation_count = await self._store_violations(cause)
        with suppress(CaseEndedError):
            await self._owner.end_case(
                lambda case: transitions.mark_failed(
                    case, reason, CLUSTER_CLOCK.get_time(), violations, violation_count
                )
            )

    async def _store_violations(self, error: Exception) -> tuple[BlobRef | None, int]:
        if isinstance(error, InfeasibleError):
            with suppress(StorageError):  # The reason is worth recording without its table, which a replay recomputes.
                header = (await self._inputs.load_model(self._case.model)).header
                table = await asyncio.to_thread(encode_violations, error.violations)
                table = await asyncio.to_thread(add_names, header, table)
                return await self._services.blobs.put(table), count_violations(error.violations)
        return None, 0

    async def _publish_case(self) -> None:
        """Publish the case, or raise the reason for which it was not; nothing is visible before the last step."""
        self._services.background.start(self._progress.report_until_finished())
        try:
            await self._run_phases()
        finally:
            self._progress.mark_finished()

    async def _run_phases(self) -> None:
        case, progress = self._case, self._progress
        budget = self._create_budget()
        await self._services.priority.pause_case(case)
        model, loaded, warm_state, (state_ref, initial_state), recorded = await asyncio.gather(
            self._inputs.load_model(case.model),
            self._inputs.load_forecast(case.model, case.forecast, case.table_version),
            self._inputs.load_warm_state(self._grid.latest),
            self._mark_solving(),
            load_recorded_incumbent(self._services.blobs, self._grid, case),
        )
        identity = CaseIdentity(case.model.model_digest, loaded.digest, format_time(case.forecast_time))
        stored_state = (initial_state.table, state_ref) if initial_state and state_ref else None
        self._evidence = FeederEvidence(model.header.feeder_names)
        blobs = self._services.blobs
        checks = ContributionChecks(blobs, self._inputs, case, model, loaded.forecast, initial_state, budget)
        forecast, initial_state = await checks.prepare_inputs()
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
            self._evidence,
            recorded.solve_id if recorded else None,
        )
        previous = None if must_start_cold(case) else warm_state.plan
        if previous and transitions.get_current_failure(self._grid):  # A failed case leaves no state that shows it.
            previous = previous.forget_duration()
        is_published, has_contributions = False, case.kind is CaseKind.FORECAST and case.contribution_count > 0
        check_island = checks.check_islanded_feeders if has_contributions else None

        async def solve_case() -> PreparedResult:
            record = partial(self._record_incumbent, executor, recorded) if case.kind is CaseKind.FORECAST else None
            solving = execute_case(
                executor, model.index, forecast, initial_state, identity, previous, budget, check_island, record
            )
            outcome = await checks.supervise_solve(solving, self._evidence)
            progress.start_phase("publish")
            return await self._prepare_result(executor, outcome)

        async def solve_and_commit() -> None:
            nonlocal is_published
            result = await (choose_result(blobs, solve_case(), recorded, budget) if recorded else solve_case())
            await self._commit_result(result)
            is_published = result is not recorded  # Otherwise no late plan belongs to it.

        try:
            if has_contributions and not recorded:  # With a solution, they obstruct nothing.
                latest = self._grid.latest.case if self._grid.latest else None
                obstruction = wait_for_obstruction(self._inputs, case, latest, budget, self._evidence)
                await run_until_first_completes(solve_and_commit(), obstruction)
            else:
                await solve_and_commit()
        finally:
            await executor.close(is_published=is_published)

    def _create_budget(self) -> TimeBudget:
        case = self._case
        if must_start_cold(case):  # Equal tables of a batch give equal results, under any fault and at any speed.
            return TimeBudget()
        remaining_seconds = min(case.received_at - CLUSTER_CLOCK.get_time(), 0.0) + case.deadline_seconds
        start_time = asyncio.get_running_loop().time()
        return TimeBudget(start_time, remaining_seconds, transitions.count_interruptions(case), self.preemption)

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

    async def _prepare_result(self, executor: ClusterExecutor, outcome: CaseOutcome[StoredResult]) -> PreparedResult:
        result, blobs, is_forecast = outcome.result, self._services.blobs, self._case.kind is CaseKind.FORECAST
        phase_seconds, counters = self._list_phase_seconds(executor.feeder_seconds), executor.collect_counters()
        manifest = ResultManifest(result.summary, result.files, result.solution.iterations, phase_seconds, counters)

        async def store_warm_state() -> BlobRef | None:
            if not is_forecast:
                return None
            return await blobs.put(encode_value(executor.create_warm_state(result.solution, outcome.plan_state)))

        emergency_feeders = manifest.summary["emergency_feeders"] if is_forecast else ()
        manifest_ref, warm_state, new_emergency_feeders = await asyncio.gather(
            blobs.put(json.encode(manifest)),
            store_warm_state(),
            list_new_emergency_feeders(blobs, emergency_feeders, self._grid.latest),
        )
        return PreparedResult(
            case_id=self._case.case_id,
            forecast=self._case.forecast,
            manifest=manifest,
            manifest_ref=manifest_ref,
            initial_state=result.initial_state,
            contingencies=result.contingencies,
            has_plan_fallback=outcome.has_plan_fallback,
            has_plan_error=outcome.has_plan_error,
            is_cut_short=outcome.is_cut_short,
            solve_id=result.solution.solve_id,
            warm_state=warm_state,
            new_emergency_feeders=tuple(new_emergency_feeders),
        )

    async def _record_incumbent(
        self, executor: ClusterExecutor, earlier: PreparedResult | None, outcome: CaseOutcome[StoredResult]
    ) -> None:
        """A failure costs only this protection. If it concerns the case, the solve meets it too."""
        try:
            prepared = await self._prepare_result(executor, outcome)
            if not earlier or is_improvement(prepared, earlier):
                await self._owner.record_incumbent(await self._services.blobs.put(json.encode(prepared)))
        except Exception as error:
            logger.warning("an incumbent was not recorded", extra={"grid": self._grid.name, "error": repr(error)})

    async def _commit_result(self, result: PreparedResult) -> None:
        await self._owner.end_case(
            result.mark_published, result.solve_id, result.warm_state, result.new_emergency_feeders
        )
        details = {"grid": self._grid.name, "case": self._case.case_id, "phase_seconds": result.manifest.phase_seconds}
        logger.info("case published", extra=details | result.manifest.counters)
