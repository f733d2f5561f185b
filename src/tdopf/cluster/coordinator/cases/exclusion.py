"""Solves a forecast again without the contributions that it fails with, so that none costs the region its interval."""

import asyncio
import logging
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.contributions import (
    MergeRecord,
    describe_merged_table,
    read_merge_record,
    store_merge_record,
)
from tdopf.cluster.catalog.errors import CaseEndedError
from tdopf.cluster.catalog.grid_store import Leadership
from tdopf.cluster.catalog.records import CaseRecord, GridId, GridRecord
from tdopf.cluster.coordinator.cases.evidence import Causes, FeederEvidence, ObstructionError, are_overrides_equal
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.inputs.contributions import ContributionTables
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.model.errors import InputError
from tdopf.results.look_ahead.time_budget import TimeBudget

logger = logging.getLogger(__name__)

_MAX_SELECTIVE_EXCLUSIONS = 2
POLL_SECONDS = 0.05
# The bounds of the time that an attempt leaves for one without contributions, as fractions of its budget.
_MIN_RESERVE_FRACTION, _MAX_RESERVE_FRACTION = 0.25, 0.5
_RESERVE_FACTOR = 2.0  # Of the estimated duration of that attempt.
RETRY_MARGIN = 1.5  # Unless this multiple of that estimate remains, the present attempt has the better chance.
_SUSPECT_SHARE = 0.5  # With the largest residual in this part of the iterations, changed feeders get the upper bound.
_COLD_ITERATION_COUNT = 50  # The estimate for a grid without a published forecast.
TIMEOUT_FAILURE = "with the contributions, the case had no solution when only the time for another attempt remained"
_OWN_REASON = "the case failed or stalled with these rows, and this feeder was among the causes"
_COMMON_REASON = "the case failed or was too slow with the contributions, and no single one was found to be the cause"


def select_contributions(record: MergeRecord, failure: str, causes: Causes) -> MergeRecord | None:
    """Return the contributions of the next attempt, or None if the case has failed.

    Those of ``causes`` are excluded. Without any, or after repeated failures, all are. If the case then fails in a
    feeder whose rows were excluded without certain evidence, the region's own rows are at fault, and those return.
    """
    blamed, failures = causes.certain | causes.probable, (*record.failures, failure)
    if needed := blamed.intersection(record.suspended):
        # Unless such a feeder fails by itself, the conflict may be with the rows of one that resists it.
        suspects = blamed | causes.involved if needed - causes.certain else blamed
        updated = record.exclude_feeders(dict.fromkeys(suspects, _OWN_REASON))
        return replace(updated.readmit_feeders(needed), failures=failures)
    if not record.merged:
        return None
    updated = record.exclude_feeders(dict.fromkeys(blamed, causes.reason or _OWN_REASON))
    if updated.merged == record.merged:
        updated = updated.exclude_feeders(dict.fromkeys(causes.involved, _OWN_REASON))
    if updated.merged == record.merged or len(record.failures) >= _MAX_SELECTIVE_EXCLUSIONS:
        updated = updated.exclude_all(_COMMON_REASON)
    excluded = {each.feeder for each in record.merged} - {each.feeder for each in updated.merged}
    suspended = () if record.has_readmitted else (*record.suspended, *sorted(excluded - causes.certain))
    return replace(updated, failures=failures, suspended=suspended)


async def wait_for_obstruction(
    inputs: InputLoader, case: CaseRecord, previous: CaseRecord | None, budget: TimeBudget, evidence: FeederEvidence
) -> None:
    """Raise ``ObstructionError`` if contributed rows stall the solve, or it times out. ``previous`` is ``latest``."""
    await asyncio.sleep(budget.get_seconds_until(budget.spare_end_time))
    changed_names = frozenset[str]() if evidence.has_solution else await list_changed_feeders(inputs, case)
    while changed_names and not evidence.has_solution:
        if has_attempt_timed_out(previous, budget.get_elapsed_seconds(), budget.seconds, evidence, changed_names):
            raise ObstructionError(TIMEOUT_FAILURE)
        if names := evidence.find_obstructing_feeders() & changed_names:
            listed = ", ".join(f"feeder {name}" for name in sorted(names))
            raise ObstructionError(f"did not converge: the residuals of {listed} have stalled the solve", names)
        await asyncio.sleep(POLL_SECONDS)
    await asyncio.Event().wait()


def has_attempt_timed_out(
    previous: CaseRecord | None,
    elapsed_seconds: float,
    budget_seconds: float,
    evidence: FeederEvidence,
    changed_names: frozenset[str],
) -> bool:
    """Return whether an attempt without contributions must start now, and is estimated to end before the deadline.

    The estimate is the duration of ``previous`` or, if shorter, its iteration count at this attempt's rate.
    """
    retry_seconds, iteration_count = inf, _COLD_ITERATION_COUNT
    if previous and previous.finished_at:
        retry_seconds = previous.finished_at - (previous.restarted_at or previous.received_at)
        iteration_count = previous.master_iterations or iteration_count
    if evidence.iteration_count:
        retry_seconds = min(retry_seconds, elapsed_seconds * iteration_count / evidence.iteration_count)
    reserve_seconds = _MAX_RESERVE_FRACTION * budget_seconds
    if evidence.compute_residual_share(changed_names) < _SUSPECT_SHARE:
        needed_seconds = max(_RESERVE_FACTOR * retry_seconds, _MIN_RESERVE_FRACTION * budget_seconds)
        reserve_seconds = min(reserve_seconds, needed_seconds)
    return RETRY_MARGIN * retry_seconds < budget_seconds - elapsed_seconds <= reserve_seconds


async def list_changed_feeders(inputs: InputLoader, case: CaseRecord) -> frozenset[str]:
    """Return the feeders to which the contributions give other values than the region's own table does."""
    try:
        names = (await inputs.load_model(case.model)).header.feeder_names
        merged = (await inputs.load_forecast(case.model, case.forecast, case.table_version)).forecast.feeders
        own = (await inputs.load_forecast(case.model, case.own_table, case.table_version)).forecast.feeders
    except (InputError, StorageError):  # Without the region's own table, there is no other attempt.
        return frozenset()
    changed = (name for index, name in enumerate(names) if not are_overrides_equal(merged[index], own[index]))
    return await asyncio.to_thread(frozenset, changed)


async def replace_contributions(
    services: Services,
    leadership: Leadership,
    inputs: InputLoader,
    grid: GridId,
    failed: CaseRecord,
    failure: str,
    causes: Causes,
) -> bool:
    """Give the pending case a table with other contributions, or return False if it has none left to try."""
    assert failed.contributions
    blobs, submitted, previous = services.blobs, failed.own_table, MergeRecord()
    with suppress(BlobNotFoundError):
        previous = await read_merge_record(blobs, failed.contributions)
    record, forecast = select_contributions(previous, failure, causes), submitted
    if record is None:
        if not failed.contribution_count:
            return False
        record = replace(previous, failures=(failure,))  # The stored record is lost.
    if record.merged:
        tables = ContributionTables(inputs, services.catalog, blobs, services.parsers)
        try:
            table, _, record = await tables.merge_table(failed.model, await blobs.get(submitted), "forecast", record)
            forecast = await blobs.put(table)
        except (InputError, BlobNotFoundError, ChildProcessError):
            record = replace(record.exclude_all(_COMMON_REASON), suspended=())
    merged = describe_merged_table(forecast, submitted, record, await store_merge_record(blobs, record))

    def replace_table(current: GridRecord) -> transitions.Change:
        case = merged.apply_to_case(transitions.get_pending_case(current, failed.case_id))
        return transitions.write_cases(current, [transitions.mark_restarted(case, CLUSTER_CLOCK.get_time())])

    with suppress(CaseEndedError):
        await services.catalog.store.update_grid(grid, replace_table, leadership)
        details = {"grid": grid.name, "case": failed.case_id, "excluded_count": len(record.excluded)}
        logger.warning("solving a case again with other contributions", extra=details)
    return True
