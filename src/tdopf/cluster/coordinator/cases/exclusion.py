"""Solves a forecast again without the contributions that it fails with, so that none costs the region its interval."""

import asyncio
import logging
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
from tdopf.cluster.coordinator.cases.evidence import Causes, FeederEvidence, are_overrides_equal
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.inputs.contributions import ContributionTables
from tdopf.cluster.inputs.loader import InputLoader
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageError
from tdopf.model.errors import InputError
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import SolveError

logger = logging.getLogger(__name__)

_MAX_SELECTIVE_EXCLUSIONS = 2
_POLL_SECONDS = 0.05
_OWN_REASON = "the case failed or stalled with these rows, and this feeder was among the causes"
_COMMON_REASON = "the case failed with the contributions, and no single one was found to be the cause"


class ObstructionError(SolveError):
    """A feeder with a contribution has stalled the solve."""


def select_contributions(record: MergeRecord, failure: str, causes: Causes) -> MergeRecord | None:
    """Return the contributions of the next attempt, or None if the case has failed.

    Those of ``causes`` are excluded. Without any, or after repeated failures, all are. If the case then fails in a
    feeder whose rows were excluded without certain evidence, the region's own rows are at fault, and those return.
    """
    blamed, failures = causes.certain | causes.probable, (*record.failures, failure)
    if needed := blamed.intersection(record.suspended):
        return replace(
            record.exclude_feeders(dict.fromkeys(blamed, _OWN_REASON)).readmit_feeders(needed), failures=failures
        )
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
    inputs: InputLoader, case: CaseRecord, budget: TimeBudget, evidence: FeederEvidence
) -> None:
    """Raise ``ObstructionError`` once the spare time has ended, if a feeder that its rows change stalls the solve."""
    assert case.submitted_forecast
    await asyncio.sleep(budget.get_seconds_until(budget.spare_end_time))
    unchanged_names: set[str] = set()
    while True:
        if (name := evidence.find_obstructing_feeder()) and name not in unchanged_names:
            with suppress(InputError, StorageError):  # Without the region's own table, there is no other attempt.
                index = (await inputs.load_model(case.model)).header.feeder_names.index(name)
                tables = case.forecast, case.submitted_forecast
                loaded = [await inputs.load_forecast(case.model, table, case.table_version) for table in tables]
                if are_overrides_equal(*(each.forecast.feeders[index] for each in loaded)):
                    unchanged_names.add(name)
                elif evidence.find_obstructing_feeder() == name:
                    raise ObstructionError(f"did not converge: the residuals of feeder {name} have stalled the solve")
                continue
            unchanged_names.add(name)
        await asyncio.sleep(_POLL_SECONDS)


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
