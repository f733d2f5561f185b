"""A result that lacks only its commit. A forecast's incumbent is recorded as one, so that it outlasts its leader."""

import asyncio
import logging
from collections.abc import Coroutine
from typing import Any

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from tdopf.cluster.catalog.manifests import ResultManifest
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.model.security_status import SecurityStatus
from tdopf.results.incumbent import select_best_result
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.warnings import get_shedding_description
from tdopf.solver.interface import ConvergenceError

logger = logging.getLogger(__name__)


class PreparedResult(Struct, frozen=True, tag_field="format", tag="prepared-result/1"):
    """Every blob that it names is stored."""

    case_id: str
    forecast: BlobRef  # An exclusion of contributions gives the case another table.
    manifest: ResultManifest
    manifest_ref: BlobRef
    initial_state: BlobRef | None
    contingencies: BlobRef | None
    has_plan_fallback: bool
    has_plan_error: bool
    is_cut_short: bool
    solve_id: int
    warm_state: BlobRef | None  # Only a forecast has it.
    new_emergency_feeders: tuple[str, ...]

    def mark_published(self, case: CaseRecord) -> CaseRecord:
        summary = self.manifest.summary
        return replace(
            case,
            status=CaseStatus.PUBLISHED,
            finished_at=CLUSTER_CLOCK.get_time(),
            result=self.manifest_ref,
            tables=self.manifest.files[SUMMARY_FILE].blobs[0],
            objective=summary["objective"],
            master_iterations=summary["master_iterations"],
            violation_count=summary["violation_count"],
            unserved_mw=summary["unserved_mw"],
            penalty_cost=summary["penalty_cost"],
            reserve_shortfall_mw=summary["reserve_shortfall_mw"],
            security=SecurityStatus(status) if (status := summary["security"]) else None,
            contingencies=self.contingencies,
            initial_state=self.initial_state,
            look_ahead_minutes=summary["look_ahead_minutes"],
            has_plan_fallback=self.has_plan_fallback,
            has_plan_error=self.has_plan_error,
            is_cut_short=self.is_cut_short,
            shedding_description=get_shedding_description(summary),
        )

    def list_blobs(self) -> set[BlobRef]:
        others = filter(None, (self.manifest_ref, self.initial_state, self.contingencies, self.warm_state))
        return {ref for file in self.manifest.files.values() for ref in file.blobs}.union(others)


async def load_recorded_incumbent(blobs: BlobClient, grid: GridRecord, case: CaseRecord) -> PreparedResult | None:
    """Return what an earlier start of ``case`` has recorded for its present table, if that is readable."""
    if not (grid.incumbent and case.kind is CaseKind.FORECAST and case.start_count):
        return None
    try:
        recorded = json.decode(await blobs.get(grid.incumbent), type=PreparedResult)
    except (StorageError, DecodeError) as error:
        logger.warning("a recorded incumbent is unreadable", extra={"grid": grid.name, "error": str(error)})
        return None
    return recorded if (recorded.case_id, recorded.forecast) == (case.case_id, case.forecast) else None


async def choose_result(
    blobs: BlobClient, solving: Coroutine[Any, Any, PreparedResult], recorded: PreparedResult, budget: TimeBudget
) -> PreparedResult:
    """Return the result of ``solving``, unless that is late, diverges, or is incomplete and worse than ``recorded``."""
    task, cutoff = asyncio.create_task(solving), asyncio.create_task(budget.wait_for_last_chance())
    try:
        await asyncio.wait([task, cutoff], return_when=asyncio.FIRST_COMPLETED)
        has_ended = task.done() and not isinstance(task.exception(), ConvergenceError)
        if has_ended and not is_improvement(recorded, task.result()):
            return task.result()
        try:  # No record has protected them from garbage collection.
            await blobs.require_stored(recorded.list_blobs())
        except StorageError as error:
            logger.warning("a recorded incumbent has lost a blob", extra={"error": str(error)})
            return await task
        return recorded
    finally:
        await cancel_tasks([task, cutoff])


def is_improvement(candidate: PreparedResult, present: PreparedResult) -> bool:
    """Nothing replaces a whole result, which is the same under any fault."""
    if not (present.is_cut_short or present.has_plan_fallback):
        return False
    return select_best_result([present.manifest.summary, candidate.manifest.summary]) == 1
