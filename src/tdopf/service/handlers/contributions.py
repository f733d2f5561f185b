"""The rows that an operator contributes to a forecast for its feeders."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

from aiohttp import web

from tdopf.api import contributions as api
from tdopf.api.types import LATEST
from tdopf.cluster.catalog.contributions import (
    MAX_TIMES_PER_FEEDER,
    SHORT_DIGEST_LENGTH,
    MergeRecord,
    get_earliest_time,
    read_contributions,
    remove_contribution,
    store_contributions,
)
from tdopf.cluster.catalog.errors import ExpiredError, NotFoundError
from tdopf.cluster.catalog.records import CaseRecord, Contribution, GridRecord
from tdopf.cluster.catalog.tokens import compute_token_digest
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.model.forecast_time import format_time, parse_revision, parse_time
from tdopf.service.handlers.cases import (
    TABLE_MEDIA_TYPES,
    ForecastTime,
    TableName,
    check_not_too_far_ahead,
    receive_table,
)
from tdopf.service.handlers.parameters import CaseName, FeederName, GridName
from tdopf.service.handlers.requests import parse_request_id
from tdopf.service.merging import has_changed_contributions
from tdopf.service.outdated_models import check_model_is_current
from tdopf.service.permissions import PRINCIPAL, Access, Reach
from tdopf.service.preconditions import parse_contribution_etag, read_contribution_etag_headers, require_upgraded_hosts
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway

ROUTES = RouteTable("Contributions")

_PATH = "/v1/grids/{grid}/contributions/{time}"
_WRITE = {"actions": ("contribute",), "reach": Reach.FEEDER}


@ROUTES.add("GET", "/v1/grids/{grid}/contributions/etag", Access.SUBMIT, status=204, **_WRITE)
async def get_contribution_etag(gateway: Gateway, grid: GridName) -> web.Response:
    """Get the `ETag` for the `If-Match` of a contribution or of its withdrawal."""
    return web.Response(status=204, headers=await read_contribution_etag_headers(gateway.context.etcd, grid))


@ROUTES.add(
    "PUT", _PATH, Access.SUBMIT, status=202, other_statuses=(409, 413), request_media_types=TABLE_MEDIA_TYPES, **_WRITE
)
async def contribute_rows(
    gateway: Gateway, request: web.Request, grid: GridName, time: ForecastTime, file_name: TableName = "contribution"
) -> api.Contributions:
    """Contribute forecast rows for feeders, which replace the earlier ones of those feeders for that time.

    Replies once the rows are validated and on a majority. A forecast for that time that is submitted later merges them.
    """
    forecast_time, principal = parse_time(time), PRINCIPAL.get()
    await require_upgraded_hosts(gateway.context, "a contribution")
    received_at, record, max_revision = await asyncio.gather(
        CLUSTER_CLOCK.confirm_time(),
        gateway.catalog.get_grid(grid),
        parse_contribution_etag(gateway.context.etcd, request, grid),
    )
    check_not_too_far_ahead(gateway, record, forecast_time, received_at)
    await check_model_is_current(gateway, record)
    async with (
        gateway.contribution_queues.take_turn(),
        receive_table(gateway, request, "max_contribution_bytes") as table,
    ):
        tables = gateway.inputs.get_contribution_tables(grid)
        feeder_rows, warnings = await tables.validate_table(record.model, principal.feeders, table, file_name)
    refs = await gateway.context.blobs.put_many(rows.data for rows in feeder_rows)
    token = None if principal.is_named else request.headers["Authorization"].partition(" ")[2].strip()
    sender = principal.name, principal.created_at
    origin = (
        *sender,
        received_at,
        record.model.number,
        _compute_digest(parse_request_id(request)),
        _compute_digest(token),
    )
    contributions = [
        Contribution(rows.feeder, forecast_time, ref, rows.row_count, *origin)
        for rows, ref in zip(feeder_rows, refs, strict=True)
    ]
    contributions, displaced = await store_contributions(gateway.context.etcd, record.id, contributions, max_revision)
    for earlier in displaced:
        if earlier.forecast_time != forecast_time:
            warnings += (
                f"feeder {earlier.feeder}: its rows for {format_time(earlier.forecast_time)} are dropped, because a "
                f"feeder keeps those of {MAX_TIMES_PER_FEEDER} times",
            )
        elif earlier.submitted_by != principal.name:
            warnings += (f"feeder {earlier.feeder}: these rows replace those of token {earlier.submitted_by!r}",)
    gateway.contributions.follow_grid(grid)
    record, merge = await gateway.catalog.get_grid(record.id), MergeRecord()
    if (status := _get_unmerged_status(record, forecast_time)) == "late":  # An earlier attempt may be merged.
        with suppress(NotFoundError, ExpiredError):
            case = next(
                (
                    each
                    for each in reversed(record.pending)
                    if each.forecast_time == forecast_time and each.contributions
                ),
                None,
            )
            case = case or await gateway.catalog.get_current_revision(record.id, forecast_time)
            merge = await _read_merge_record(gateway, case)
    entries = {each.feeder: each for each in _describe_contributions(merge, contributions, status)}
    replies = tuple(entries[each.feeder] for each in contributions)
    if any(each.status == "late" for each in replies):
        warnings += (
            f"the forecast for {format_time(forecast_time)} has arrived; only its correction merges these rows",
        )
    return api.Contributions(replies, warnings=warnings)


@ROUTES.add(
    "DELETE", "/v1/grids/{grid}/contributions/{forecast_time}/feeders/{feeder}", Access.SUBMIT, status=204, **_WRITE
)
async def withdraw_contribution(
    gateway: Gateway, request: web.Request, grid: GridName, forecast_time: ForecastTime, feeder: FeederName
) -> None:
    """Withdraw a feeder's rows for that time, if it has any. A case that has merged them keeps them."""
    time, record = parse_time(forecast_time), await gateway.catalog.get_grid(grid)
    await gateway.inputs.find_model_feeder(grid, record.model, feeder)
    max_revision = await parse_contribution_etag(gateway.context.etcd, request, grid)
    await remove_contribution(gateway.context.etcd, record.id, feeder.lower(), time, max_revision)


@ROUTES.add("GET", _PATH, Access.READ, other_statuses=(410,), actions=("read", "contribute"), reach=Reach.FEEDER)
async def list_contributions(gateway: Gateway, grid: GridName, time: CaseName) -> api.Contributions:
    """List who has contributed rows for the token's feeders, and whether the case has merged them."""
    principal, record, case = PRINCIPAL.get(), await gateway.catalog.get_grid(grid), None
    forecast_time, revision = (None, None) if time == LATEST else parse_revision(time)
    try:
        case = await gateway.find_result(grid, time)
    except NotFoundError:
        if revision is not None:
            raise
    forecast_time = case.forecast_time if case else forecast_time
    assert forecast_time
    merge = await _read_merge_record(gateway, case) if case else MergeRecord()
    stored = await read_contributions(gateway.context.etcd, grid, forecast_time, principal.feeders)
    entries = _describe_contributions(merge, stored, _get_unmerged_status(record, forecast_time))
    visible = MergeRecord(tuple(each for each in merge.merged if principal.has_feeder(each.feeder)), merge.excluded)
    is_newest = case is not None and forecast_time == get_earliest_time(record)
    return api.Contributions(
        tuple(sorted((each for each in entries if principal.has_feeder(each.feeder)), key=lambda each: each.feeder)),
        case.case_id if case else None,
        failures=merge.failures if principal.reads_whole_grids else (),
        needs_correction=is_newest and has_changed_contributions(gateway, visible, stored),
    )


def _compute_digest(text: str | None) -> str:
    return compute_token_digest(text)[:SHORT_DIGEST_LENGTH] if text else ""


async def _read_merge_record(gateway: Gateway, case: CaseRecord) -> MergeRecord:
    if case.contributions and case.result_expired:
        raise ExpiredError(
            f"the contributions to case {case.case_id} of grid {case.grid!r} are past their retention period"
        )
    return await gateway.results.read_merge_record(case.contributions) if case.contributions else MergeRecord()


def _describe_contributions(merge: MergeRecord, stored: Sequence[Contribution], status: str) -> list[api.Contribution]:
    """Return those that a case has considered, and then the other ``stored`` ones, which have ``status``."""
    reasons = {
        feeder: f"{count} of these rows are ignored, because the forecast lacks their offset_minutes"
        for feeder, count in merge.ignored_row_counts.items()
    }
    return [
        *(_describe_contribution(each, "merged", reasons.get(each.feeder)) for each in merge.merged),
        *(_describe_contribution(each.contribution, "excluded", each.reason) for each in merge.excluded),
        *(_describe_contribution(each, status) for each in merge.select_unconsidered(stored)),
    ]


def _get_unmerged_status(grid: GridRecord, forecast_time: datetime) -> str:
    return "late" if grid.newest_accepted_time and forecast_time <= grid.newest_accepted_time else "pending"


def _describe_contribution(contribution: Contribution, status: Any, reason: str | None = None) -> api.Contribution:
    received_at = datetime.fromtimestamp(contribution.received_at, UTC)
    return api.Contribution(
        contribution.feeder, status, contribution.row_count, contribution.submitted_by, received_at, reason
    )
