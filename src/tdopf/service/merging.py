"""Merges the operators' contributions into a forecast as it is submitted. No contribution makes the submission fail."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from tdopf.cluster.catalog.contributions import (
    SHORT_DIGEST_LENGTH,
    MergedTable,
    MergeRecord,
    describe_merged_table,
    store_merge_record,
)
from tdopf.cluster.catalog.records import Contribution, GridRecord
from tdopf.cluster.inputs.contributions import find_named_feeders
from tdopf.cluster.protocol.validation import ContributedChecks
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.model.errors import InputError
from tdopf.service.outdated_models import check_model_is_current
from tdopf.service.permissions import SCOPE_PRINCIPALS
from tdopf.service.state import Gateway

# Validates and stores a table, and returns it with its warnings.
IngestTable = Callable[[bytes, str, ContributedChecks | None], Awaitable[tuple[BlobRef, tuple[str, ...]]]]

_MAX_MERGE_COUNT = 3
# For the limit rows that their contribution did not check: those beside the region's, or all after a new model.
_CHECK_DEADLINE_FRACTION, _MIN_CHECK_SECONDS = 0.1, 2.0
_LISTED_NAME_COUNT = 8
_MAX_FAILURE_LENGTH = 4000
_REVOKED_REASON = "the token that sent these rows has been revoked"
_OWN_REASON = (
    "these rows are invalid for the present model, or together with the region's rows for this feeder, or checking "
    "that took too long"
)
_COMMON_REASON = "the forecast was invalid with the contributions, and no single one was found to be the cause"


async def ingest_forecast(
    gateway: Gateway,
    grid: GridRecord,
    table: bytes,
    source: str,
    deadline_seconds: float,
    contributions: Sequence[Contribution],
    ingest_table: IngestTable,
) -> tuple[MergedTable, tuple[str, ...]]:
    """Return the stored tables of the case, and their warnings. Raise ``InputError`` only for ``table`` itself."""
    if not contributions:
        forecast, warnings = await ingest_table(table, source, None)
        return MergedTable(forecast), warnings
    await check_model_is_current(gateway, grid)
    if _find_revoked(gateway, contributions):
        await gateway.access.refresh_rotations()  # The token may also be new.
    record = MergeRecord(tuple(contributions)).exclude_feeders(_find_revoked(gateway, contributions))
    tables, blobs = gateway.inputs.get_contribution_tables(grid.name), gateway.context.blobs
    check_seconds = max(_CHECK_DEADLINE_FRACTION * deadline_seconds, _MIN_CHECK_SECONDS)

    async def validate_own_table() -> None:
        """An exclusion falls back on it, and a contribution can overwrite its invalid cell."""
        with gateway.reserve_validation(grid.name):
            await gateway.inputs.validate_table(grid, table, source)

    storing, validation = asyncio.create_task(blobs.put(table)), asyncio.create_task(validate_own_table())
    try:
        while record.merged and len(record.failures) < _MAX_MERGE_COUNT:
            try:
                merged, passed_keys, record = await tables.merge_table(grid.model, table, source, record)
                (forecast, warnings), record_ref = await asyncio.gather(
                    ingest_table(merged, source, ContributedChecks(passed_keys, check_seconds)),
                    store_merge_record(blobs, record),
                )
            except InputError as error:
                await validation
                names = (await gateway.inputs.load_model(grid.name, grid.model)).header.feeder_names
                record = _exclude_invalid(record, error, names)
                continue
            await validation
            warnings = (*warnings, *_describe_exclusions(record))
            return describe_merged_table(forecast, await storing, record, record_ref), warnings
        record = record.exclude_all(_COMMON_REASON)
        await validation
        forecast, warnings = await ingest_table(table, source, ContributedChecks({}, check_seconds))
        record_ref = await store_merge_record(blobs, record)
        return describe_merged_table(forecast, forecast, record, record_ref), (*warnings, *_describe_exclusions(record))
    finally:
        await cancel_tasks([storing, validation])


def has_changed_contributions(gateway: Gateway, record: MergeRecord, stored: Sequence[Contribution]) -> bool:
    """Return whether a correction would merge rows that ``record`` has not considered, or omit merged ones."""
    revoked = _find_revoked(gateway, stored)
    valid = [each for each in stored if each.feeder not in revoked]
    has_removed_rows = not {each.feeder for each in record.merged} <= {each.feeder for each in valid}
    return has_removed_rows or bool(record.select_unconsidered(valid))


def _find_revoked(gateway: Gateway, contributions: Sequence[Contribution]) -> dict[str, str]:
    """Return the reason by feeder. The time of its creation distinguishes a token from a successor of its name."""
    tokens = gateway.access.named_tokens.record.unrevoked_tokens.values()
    valid_names = {(token.name, token.created_at) for token in tokens} | {(name, 0.0) for name in SCOPE_PRINCIPALS}
    expired_digests = {digest[:SHORT_DIGEST_LENGTH] for digest in gateway.access.list_expired_digests()}
    return {
        each.feeder: _REVOKED_REASON
        for each in contributions
        if (each.submitted_by, each.token_created_at) not in valid_names or each.token_digest in expired_digests
    }


def _exclude_invalid(record: MergeRecord, error: InputError, feeder_names: Sequence[str]) -> MergeRecord:
    named = find_named_feeders(error.problems, {*feeder_names, *(each.feeder for each in record.merged)})
    updated = record.exclude_feeders(dict.fromkeys(named, _OWN_REASON))
    if updated.merged == record.merged:
        updated = record.exclude_all(_COMMON_REASON)
    return replace(updated, failures=(*record.failures, str(error)[:_MAX_FAILURE_LENGTH]))


def _describe_exclusions(record: MergeRecord) -> list[str]:
    names = [each.contribution.feeder for each in record.excluded]
    listed = ", ".join(names[:_LISTED_NAME_COUNT] + ["..."] * (len(names) > _LISTED_NAME_COUNT))
    return [f"the contributions of {len(names)} feeders are excluded: {listed}"] if names else []
