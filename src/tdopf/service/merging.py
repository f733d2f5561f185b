"""Merges the operators' contributions into a forecast as it is submitted. No contribution makes the submission fail."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from tdopf.cluster.catalog.contributions import MergedTable, MergeRecord, describe_merged_table, store_merge_record
from tdopf.cluster.catalog.records import Contribution, GridRecord
from tdopf.cluster.inputs.contributions import find_named_feeders
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.model.errors import InputError
from tdopf.service.permissions import SCOPE_PRINCIPALS
from tdopf.service.state import Gateway

# Validates and stores a table, and returns it with its warnings.
IngestTable = Callable[[bytes], Awaitable[tuple[BlobRef, tuple[str, ...]]]]

_MAX_MERGE_COUNT = 3
_LISTED_NAME_COUNT = 8
_MAX_FAILURE_LENGTH = 4000
_REVOKED_REASON = "the token that sent these rows has been revoked"
_OWN_REASON = "these rows are invalid for the present model, or together with the region's rows for this feeder"
_COMMON_REASON = "the forecast was invalid with the contributions, and no single one was found to be the cause"


async def ingest_forecast(
    gateway: Gateway,
    grid: GridRecord,
    table: bytes,
    source: str,
    contributions: Sequence[Contribution],
    ingest_table: IngestTable,
) -> tuple[MergedTable, tuple[str, ...]]:
    """Return the stored tables of the case, and their warnings. Raise ``InputError`` only for ``table`` itself."""
    if not contributions:
        forecast, warnings = await ingest_table(table)
        return MergedTable(forecast), warnings
    if _find_revoked(gateway, contributions):
        await gateway.access.refresh_rotations()  # The token may also be new.
    record = MergeRecord(tuple(contributions)).exclude_feeders(_find_revoked(gateway, contributions))
    tables, blobs = gateway.inputs.get_contribution_tables(grid.name), gateway.context.blobs
    storing = asyncio.create_task(blobs.put(table))
    try:
        while record.merged and len(record.failures) < _MAX_MERGE_COUNT:
            try:
                merged, own_warnings, record = await tables.merge_table(grid.model, table, source, record)
                (forecast, warnings), record_ref = await asyncio.gather(
                    ingest_table(merged), store_merge_record(blobs, record)
                )
            except InputError as error:
                record = _exclude_invalid(record, error)
                continue
            warnings = (*own_warnings, *warnings, *_describe_exclusions(record))
            return describe_merged_table(forecast, await storing, record, record_ref), warnings
        record = record.exclude_all(_COMMON_REASON)
        forecast, warnings = await ingest_table(table)
        record_ref = await store_merge_record(blobs, record)
        return describe_merged_table(forecast, forecast, record, record_ref), (*warnings, *_describe_exclusions(record))
    finally:
        await cancel_tasks([storing])


def _find_revoked(gateway: Gateway, contributions: Sequence[Contribution]) -> dict[str, str]:
    """Return the reason by feeder. The time of its creation distinguishes a token from a successor of its name."""
    tokens = gateway.access.named_tokens.record.unrevoked_tokens.values()
    valid_names = {(token.name, token.created_at) for token in tokens} | {(name, 0.0) for name in SCOPE_PRINCIPALS}
    return {
        each.feeder: _REVOKED_REASON
        for each in contributions
        if (each.submitted_by, each.token_created_at) not in valid_names
    }


def _exclude_invalid(record: MergeRecord, error: InputError) -> MergeRecord:
    updated = record.exclude_feeders(dict.fromkeys(find_named_feeders(error.problems), _OWN_REASON))
    if updated.merged == record.merged:
        updated = record.exclude_all(_COMMON_REASON)
    return replace(updated, failures=(*record.failures, str(error)[:_MAX_FAILURE_LENGTH]))


def _describe_exclusions(record: MergeRecord) -> list[str]:
    names = [each.contribution.feeder for each in record.excluded]
    listed = ", ".join(names[:_LISTED_NAME_COUNT] + ["..."] * (len(names) > _LISTED_NAME_COUNT))
    return [f"the contributions of {len(names)} feeders are excluded: {listed}"] if names else []
