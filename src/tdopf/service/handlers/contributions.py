"""The rows that an operator contributes to a forecast for its feeders."""

import asyncio
from datetime import UTC, datetime
from typing import Any

from aiohttp import web

from tdopf.api import contributions as api
from tdopf.api.types import LATEST
from tdopf.cluster.catalog.contributions import (
    MergeRecord,
    get_earliest_time,
    read_contributions,
    remove_contribution,
    store_contributions,
)
from tdopf.cluster.catalog.errors import ExpiredError, NotFoundError
from tdopf.cluster.catalog.records import Contribution, GridRecord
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
    async with gateway.reserve_contribution(), receive_table(gateway, request, "max_contribution_bytes") as table:
        tables = gateway.inputs.get_contribution_tables(grid)
        feeder_rows, warnings = await tables.validate_table(record.model, principal.feeders, table, file_name)
    refs = await gateway.context.blobs.put_many(rows.data for rows in feeder_rows)
    contributions = [
        Contribution(rows.feeder, forecast_time, ref, rows.row_count, principal.name, principal.created_at, received_at)
        for rows, ref in zip(feeder_rows, refs, strict=True)
    ]
    for earlier in await store_contributions(gateway.context.etcd, record.id, contributions, max_revision):
        if earlier.submitted_by != principal.name:
            warnings += (f"feeder {earlier.feeder}: these rows replace those of token {earlier.submitted_by!r}",)
    gateway.contributions.follow_grid(grid)
    status = _get_unmerged_status(await gateway.catalog.get_grid(record.id), forecast_time)
    if status == "late":
        warnings += (
            f"the forecast for {format_time(forecast_time)} has arrived; only its correction merges these rows",
        )
    return api.Contributions(tuple(_describe_contribution(each, status) for each in contributions), warnings=warnings)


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
    if case and case.contributions and case.result_expired:
        raise ExpiredError(f"the contributions to case {case.case_id} of grid {grid!r} are past their retention period")
    forecast_time = case.forecast_time if case else forecast_time
    assert forecast_time
    merge = (
        await gateway.results.read_merge_record(case.contributions) if case and case.contributions else MergeRecord()
    )
    entries: dict[Contribution, tuple[str, str | None]] = dict.fromkeys(merge.merged, ("merged", None))
    entries |= {each.contribution: ("excluded", each.reason) for each in merge.excluded}
    for each in await read_contributions(gateway.context.etcd, grid, forecast_time, principal.feeders):
        entries.setdefault(each, (_get_unmerged_status(record, forecast_time), None))
    visible = sorted((each for each in entries if principal.has_feeder(each.feeder)), key=lambda each: each.feeder)
    return api.Contributions(
        tuple(_describe_contribution(each, *entries[each]) for each in visible),
        case.case_id if case else None,
        failures=merge.failures if "read" in principal.actions and not principal.feeders else (),
    )


def _get_unmerged_status(grid: GridRecord, forecast_time: datetime) -> str:
    earliest = get_earliest_time(grid)
    return "late" if earliest and forecast_time <= earliest else "pending"


def _describe_contribution(contribution: Contribution, status: Any, reason: str | None = None) -> api.Contribution:
    received_at = datetime.fromtimestamp(contribution.received_at, UTC)
    return api.Contribution(
        contribution.feeder, status, contribution.row_count, contribution.submitted_by, received_at, reason
    )
