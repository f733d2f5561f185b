"""Solves a forecast again without the contributions that it fails with, so that none costs the region its interval."""

import logging
from collections.abc import Collection
from contextlib import suppress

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
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.inputs.contributions import ContributionTables, find_named_feeders
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.formats.result.files import decode_table
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

TIMEOUT_FAILURE = "with the contributions, the case was not solved in half of the time until its deadline"

_MAX_SELECTIVE_EXCLUSIONS = 2
_OWN_REASON = "the case failed with these rows, and this feeder was among the causes"
_COMMON_REASON = "the case failed or was too slow with the contributions, and no single one was found to be the cause"


def compute_attempt_timeout(grid: GridRecord, case: CaseRecord, now: float) -> float | None:
    """Return after how many seconds to give up an attempt with contributions, or None to let it run.

    It is given up only if the last publication suggests that an attempt without them would then still be in time.
    """
    if not (case.contribution_count and grid.latest):
        return None
    remaining_seconds, previous = min(case.received_at - now, 0.0) + case.deadline_seconds, grid.latest.case
    previous_seconds = (previous.finished_at or 0.0) - (previous.restarted_at or previous.received_at)
    return remaining_seconds / 2 if previous_seconds < remaining_seconds / 3 else None


def select_exclusions(record: MergeRecord, failure: str, causes: Collection[str]) -> MergeRecord:
    """Exclude the contributions of the feeders in ``causes``. Without any, or after repeated failures, exclude all."""
    updated = record.exclude_feeders(dict.fromkeys(causes, _OWN_REASON))
    if updated.merged == record.merged or len(record.failures) >= _MAX_SELECTIVE_EXCLUSIONS:
        updated = updated.exclude_all(_COMMON_REASON)
    return replace(updated, failures=(*record.failures, failure))


async def exclude_contributions(
    services: Services, leadership: Leadership, inputs: InputLoader, grid: GridId, failed: CaseRecord
) -> None:
    """Give the pending case a table with fewer contributions than ``failed``, whose end is not committed."""
    assert failed.contributions and failed.submitted_forecast and failed.reason
    blobs, submitted = services.blobs, failed.submitted_forecast
    causes, record = find_named_feeders([failed.reason]), MergeRecord()
    with suppress(StorageError):
        if failed.violations:
            causes |= set(decode_table(await blobs.get(failed.violations))["feeder"].to_pylist())
    with suppress(BlobNotFoundError):
        record = await read_merge_record(blobs, failed.contributions)
    record, forecast = select_exclusions(record, failed.reason, causes), submitted
    if record.merged:
        tables = ContributionTables(inputs, services.catalog, blobs, services.parsers)
        try:
            table, _, record = await tables.merge_table(failed.model, await blobs.get(submitted), "forecast", record)
            forecast = await blobs.put(table)
        except (InputError, BlobNotFoundError, ChildProcessError):
            record = record.exclude_all(_COMMON_REASON)
    merged = describe_merged_table(forecast, submitted, record, await store_merge_record(blobs, record))

    def replace_table(current: GridRecord) -> transitions.Change:
        case = merged.apply_to_case(transitions.get_pending_case(current, failed.case_id))
        return transitions.write_cases(current, [transitions.mark_restarted(case, failed.finished_at)])

    with suppress(CaseEndedError):
        await services.catalog.store.update_grid(grid, replace_table, leadership)
        details = {"grid": grid.name, "case": failed.case_id, "excluded_count": len(record.excluded)}
        logger.warning("solving a case again with fewer contributions", extra=details)
