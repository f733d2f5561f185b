"""Submission and status of forecasts, studies and replays."""

import asyncio
from collections.abc import AsyncIterator, Coroutine
from contextlib import ExitStack, asynccontextmanager
from datetime import UTC, datetime
from functools import partial
from typing import Annotated, Any, TypeVar

from aiohttp import web
from msgspec import Meta
from msgspec.structs import replace

from tdopf.api.types import (
    CSV_MEDIA_TYPE,
    DEFAULT_DEADLINE_SECONDS,
    LATEST,
    PARQUET_MEDIA_TYPE,
    Case,
    detect_table_media_type,
)
from tdopf.cluster.catalog.errors import ConflictError, ExpiredError, GridDeletedError, NotFoundError
from tdopf.cluster.catalog.keys import STUDY_ID_PREFIX
from tdopf.cluster.catalog.priority import WorkClass, get_work_class
from tdopf.cluster.catalog.records import CaseRecord, GridId, GridRecord
from tdopf.cluster.catalog.study_queue import check_repetition
from tdopf.cluster.config.schema import Role
from tdopf.cluster.protocol.validation import ContributedChecks
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.storage.digest import BlobRef, compute_blob_ref
from tdopf.cluster.transport.background_gate import EXPECT_FORECAST
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.forecast.versions import TABLE_VERSION
from tdopf.model.case_status import CaseStatus
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_case_id, format_time, parse_revision, parse_time
from tdopf.service.handlers.parameters import CaseName, Deadline, GridName, PageSize, PageStart, RequestId, Wait
from tdopf.service.leader_validation import ingest_priority_table
from tdopf.service.limits import iterate_body
from tdopf.service.merging import ingest_forecast
from tdopf.service.outdated_models import check_model_is_current
from tdopf.service.permissions import PRINCIPAL, Access
from tdopf.service.preconditions import require_upgraded_hosts
from tdopf.service.responses import send_file
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway, require_expected_case
from tdopf.service.views import describe_case

T = TypeVar("T")

ROUTES = RouteTable("Cases")

TABLE_MEDIA_TYPES = (CSV_MEDIA_TYPE, PARQUET_MEDIA_TYPE)
_MIN_FUTURE_LIMIT_SECONDS = 600.0
_NOTICE_TIMEOUT_SECONDS = 1.0
_SUBMISSION = {"status": 202, "other_statuses": (409, 413), "request_media_types": TABLE_MEDIA_TYPES}

ForecastTime = Annotated[str, Meta(description="The forecast time (RFC 3339).")]
Revision = Annotated[str, Meta(description="The forecast time (RFC 3339); for a correction, with -r1, -r2 and so on.")]
TableName = Annotated[str, Meta(max_length=255, description="What error messages call the table.")]


@ROUTES.add("PUT", "/v1/grids/{grid}/forecasts/{time}", Access.SUBMIT, **_SUBMISSION)
async def submit_forecast(
    gateway: Gateway,
    request: web.Request,
    grid: GridName,
    time: Revision,
    deadline: Deadline = DEFAULT_DEADLINE_SECONDS,
    file_name: TableName = "forecast",
) -> Case:
    """Submit a forecast, or a correction of the newest one.

    Replies once the table is validated and on a majority of the storage nodes. The same bytes again give the same case.
    Other bytes for that time, or a time older than the newest accepted one, give 409. The contributions for that time
    are merged into it.
    """
    forecast_time, revision = parse_revision(time)
    received_at, record = await asyncio.gather(CLUSTER_CLOCK.confirm_time(), gateway.catalog.get_grid(grid))
    check_not_too_far_ahead(gateway, record, forecast_time, received_at)
    plan = await gateway.catalog.plan_submission(record, forecast_time, revision)
    if get_work_class() is WorkClass.PRIORITY and plan.new_revision is not None:
        _pause_background_work(gateway)
    reading = gateway.contributions.read_contributions(grid, forecast_time)
    async with _run_concurrently(reading) as contributions, receive_table(gateway, request) as table:
        if plan.existing_cases:  # A repetition is not validated again, because the model may have changed.
            ref = await asyncio.to_thread(compute_blob_ref, table)
            if existing := next((case for case in plan.existing_cases if case.own_table == ref), None):
                return describe_case(await gateway.catalog.get_case(record.id, existing.case_id))
        if plan.new_revision is None:
            case_id = format_case_id(forecast_time, revision or 0)
            raise ConflictError(f"grid {grid!r} already has a different forecast for {case_id}")
        ingest_table = partial(_validate_and_store, gateway, record)
        merged, warnings = await ingest_forecast(
            gateway, record, table, file_name, deadline, await contributions, ingest_table
        )
    case = await gateway.catalog.accept_forecast(
        record.id,
        forecast_time,
        merged.forecast,
        merged=merged,
        model=record.model,
        received_at=received_at,
        deadline_seconds=deadline,
        revision=plan.new_revision,
        submitted_by=PRINCIPAL.get().name,
    )
    return replace(describe_case(case), warnings=warnings)


@ROUTES.add("DELETE", "/v1/grids/{grid}/forecasts/{time}", Access.SUBMIT, other_statuses=(409,))
async def withdraw_case(gateway: Gateway, grid: GridName, time: CaseName) -> Case:
    """Withdraw a forecast, study or replay that is not published.

    A pending case ends as `withdrawn`; any other keeps its status. A withdrawn forecast neither blocks earlier times
    nor makes `latest` stale, and its time can be submitted again. A time without a revision gives 409 if its first case
    has ended and a later revision is not withdrawn.
    """
    await require_upgraded_hosts(gateway.context, f"the withdrawal of case {time} of grid {grid!r}")
    grid_id, case_id = await _resolve_case(gateway, grid, time)
    if time != LATEST and not time.startswith(STUDY_ID_PREFIX) and parse_revision(time)[1] is None:
        await _check_no_later_revision(gateway, grid_id, case_id)
    return describe_case(await gateway.catalog.withdraw_case(grid_id, case_id))


@ROUTES.add("GET", "/v1/grids/{grid}/forecasts/{time}", Access.READ)
async def get_case(gateway: Gateway, request: web.Request, grid: GridName, time: CaseName, wait: Wait = 0.0) -> Case:
    """Get the status of a forecast, study or replay.

    With `wait`, the request is held until the status is final.
    """
    read_case = partial(gateway.find_case, grid, time)
    case = await gateway.long_polls.poll_until(request, grid, read_case, lambda case: case.status.is_final, wait)
    return describe_case(require_expected_case(case))  # Long polls share their reads.


@ROUTES.add("GET", "/v1/grids/{grid}/forecasts", Access.READ)
async def list_forecasts(
    gateway: Gateway, grid: GridName, before: PageStart | None = None, limit: PageSize = 100
) -> list[Case]:
    """List a grid's forecasts, newest first."""
    cases = await gateway.catalog.list_cases(
        grid, before=await _resolve_page_start(gateway, grid, before, studies=False), limit=limit
    )
    return list(map(describe_case, cases))


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/forecasts/{time}/table",
    Access.READ,
    other_statuses=(410,),
    response_media_types=TABLE_MEDIA_TYPES,
)
async def get_forecast_table(
    gateway: Gateway, request: web.Request, grid: GridName, time: CaseName, submitted: bool = False
) -> web.StreamResponse:
    """Download the table of a case. With `submitted`, it lacks the contributions that were merged into it."""
    case = await gateway.find_case(grid, time)
    if case.result_expired:
        raise ExpiredError(f"the table of case {case.case_id} of grid {grid!r} is past its retention period")
    async with gateway.open_blob(case.own_table if submitted else case.forecast) as table:
        return await send_file(request, table, detect_table_media_type(table))


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/forecasts/{time}/initial-state",
    Access.READ,
    other_statuses=(410,),
    response_media_types=(PARQUET_MEDIA_TYPE,),
)
async def get_initial_state(
    gateway: Gateway, request: web.Request, grid: GridName, time: CaseName
) -> web.StreamResponse:
    """Download the state that a case started from.

    Unlike the result's `initial_state.parquet`, it is also available for a case that failed.
    """
    case = await gateway.find_case(grid, time)
    if case.result_expired:
        raise ExpiredError(f"the initial state of case {case.case_id} of grid {grid!r} is past its retention period")
    if case.initial_state is None:
        reason = "has taken over no state from an earlier result"
        if not case.is_initial_state_fixed:
            reason = "has not started, so its ramp origins and device positions were never fixed"
        raise NotFoundError(f"case {case.case_id} of grid {grid!r} {reason}")
    async with gateway.open_blob(case.initial_state) as table:
        return await send_file(request, table, PARQUET_MEDIA_TYPE)


@ROUTES.add(
    "POST",
    "/v1/grids/{grid}/forecasts/{time}/replays",
    Access.SUBMIT,
    actions=("study",),
    status=202,
    other_statuses=(409, 410),
)
async def replay_case(
    gateway: Gateway,
    grid: GridName,
    time: CaseName,
    deadline: Deadline = DEFAULT_DEADLINE_SECONDS,
    request_id: RequestId | None = None,
) -> Case:
    """Solve a finished case again, as a study.

    The replay has the original's forecast, model version and initial state. If the original never started, the replay
    starts from `latest`, as a study does.
    """
    received_at = await CLUSTER_CLOCK.confirm_time()
    grid_id, case_id = await _resolve_case(gateway, grid, time)
    # Since the first request, `latest` may have changed and the original may have expired.
    if case := await gateway.catalog.find_requested_study(grid_id, request_id):
        check_repetition(case, case.forecast, (case.replay_of if time == LATEST else None) or case_id)
    else:
        case = await gateway.catalog.accept_replay(
            grid_id,
            case_id,
            received_at=received_at,
            deadline_seconds=deadline,
            request_id=request_id,
            submitted_by=PRINCIPAL.get().name,
        )
    return _describe_replay(case)


@ROUTES.add(
    "POST",
    "/v1/grids/{grid}/forecasts/{time}/studies",
    Access.SUBMIT,
    actions=("study",),
    status=202,
    other_statuses=(409, 410, 413),
    request_media_types=TABLE_MEDIA_TYPES,
)
async def replay_with_table(
    gateway: Gateway,
    request: web.Request,
    grid: GridName,
    time: CaseName,
    deadline: Deadline = DEFAULT_DEADLINE_SECONDS,
    request_id: RequestId | None = None,
    file_name: TableName = "forecast",
) -> Case:
    """Replay a finished case with another table, on the original's model version and from its initial state."""
    received_at = await CLUSTER_CLOCK.confirm_time()
    grid_id, case_id = await _resolve_case(gateway, grid, time)
    async with receive_table(gateway, request) as table:
        if case := await gateway.catalog.find_requested_study(grid_id, request_id):
            original_id = (case.replay_of if time == LATEST else None) or case_id
            check_repetition(case, await asyncio.to_thread(compute_blob_ref, table), original_id)
            return _describe_replay(case)
        record, original = await gateway.catalog.get_grid(grid_id), await gateway.catalog.get_case(grid_id, case_id)
        forecast, warnings = await _validate_and_store(gateway, replace(record, model=original.model), table, file_name)
    case = await gateway.catalog.accept_replay(
        grid_id,
        case_id,
        received_at=received_at,
        deadline_seconds=deadline,
        request_id=request_id,
        forecast=forecast,
        submitted_by=PRINCIPAL.get().name,
    )
    return _describe_replay(case, warnings)


def _describe_replay(case: CaseRecord, warnings: tuple[str, ...] = ()) -> Case:
    warning = f"case {case.replay_of} never started, so its replay takes the initial state from the latest result"
    return replace(describe_case(case), warnings=(*warnings, warning) if case.derives_initial_state else warnings)


@ROUTES.add("POST", "/v1/grids/{grid}/studies", Access.SUBMIT, actions=("study",), **_SUBMISSION)
async def submit_study(
    gateway: Gateway,
    request: web.Request,
    grid: GridName,
    time: ForecastTime | None = None,
    deadline: Deadline = DEFAULT_DEADLINE_SECONDS,
    request_id: RequestId | None = None,
    file_name: TableName = "forecast",
) -> Case:
    """Submit a study.

    A study is solved, verified and stored like a forecast, but yields to forecasts and never becomes `latest`. Its
    `time` is only a label, and defaults to the present.
    """
    now = datetime.fromtimestamp(await CLUSTER_CLOCK.confirm_time(), UTC)
    forecast_time = parse_time(time) if time else now.replace(microsecond=0)
    record = await gateway.catalog.get_grid(grid)
    async with receive_table(gateway, request) as table:
        # A repetition is not validated again, because the model may have changed.
        if existing := await gateway.catalog.find_requested_study(record.id, request_id):
            check_repetition(existing, await asyncio.to_thread(compute_blob_ref, table), None)
            return describe_case(existing)
        forecast, warnings = await _validate_and_store(gateway, record, table, file_name)
    case = await gateway.catalog.accept_study(
        record.id,
        forecast_time,
        forecast,
        model=record.model,
        received_at=now.timestamp(),
        deadline_seconds=deadline,
        request_id=request_id,
        submitted_by=PRINCIPAL.get().name,
    )
    return replace(describe_case(case), warnings=warnings)


@ROUTES.add("GET", "/v1/grids/{grid}/studies", Access.READ)
async def list_studies(
    gateway: Gateway, grid: GridName, before: PageStart | None = None, limit: PageSize = 100
) -> list[Case]:
    """List a grid's studies and replays, newest first."""
    cases = await gateway.catalog.list_cases(
        grid, studies=True, before=await _resolve_page_start(gateway, grid, before, studies=True), limit=limit
    )
    return list(map(describe_case, cases))


async def _resolve_page_start(gateway: Gateway, grid: str, before: str | None, *, studies: bool) -> str | None:
    if before and before.startswith(STUDY_ID_PREFIX) != studies:
        raise InputError(f"before={before!r} is not the ID of a {'study' if studies else 'forecast'}")
    return before and await gateway.resolve_case_id(grid, before)


async def _resolve_case(gateway: Gateway, grid_name: str, case_name: str) -> tuple[GridId, str]:
    """Return the grid's ID and the case's ID."""
    grid = (await gateway.catalog.get_grid(grid_name)).id
    case_id = await gateway.resolve_case_id(grid_name, case_name)
    if case_name == LATEST:  # It was resolved before the grid's ID was.
        latest = await gateway.find_case(grid_name, LATEST)
        if (await gateway.catalog.get_case(grid, case_id)).accepted_at != latest.accepted_at:
            raise GridDeletedError(f"grid {grid_name!r} was deleted during this operation")
    return grid, case_id


async def _check_no_later_revision(gateway: Gateway, grid: GridId, case_id: str) -> None:
    """A submission turns a bare time into the next revision, so its user may mean that one."""
    first = await gateway.catalog.get_case(grid, case_id)
    current = await gateway.catalog.get_current_revision(grid, first.forecast_time)
    record = await gateway.catalog.get_grid(grid)
    is_newest = record.latest is None or current.sequence_time > record.latest.case.sequence_time
    is_in_effect = current.status is CaseStatus.PUBLISHED or (
        is_newest and current.sequence_time not in record.withdrawn_times
    )
    if first.status.is_final and current.revision and is_in_effect:
        raise ConflictError(
            f"case {case_id} of grid {grid.name!r} is already {first.status}, but its revision {current.case_id} is "
            f"{current.status}; name the revision to withdraw"
        )


def _pause_background_work(gateway: Gateway) -> None:
    """Have the coordinators free the network for the table's upload. Nothing depends on their replies."""
    gateway.priority.expect_forecast()
    for coordinator in gateway.context.config.get_nodes(Role.COORDINATOR):
        gateway.context.rpc.call(coordinator.address, EXPECT_FORECAST, None, timeout=_NOTICE_TIMEOUT_SECONDS)


def check_not_too_far_ahead(gateway: Gateway, grid: GridRecord, forecast_time: datetime, now: float) -> None:
    """A mistyped time would be published as fresh, and would block every forecast until that time."""
    max_seconds = gateway.settings.max_future_seconds
    if max_seconds is None:
        max_seconds = max(2 * grid.policy.interval_seconds, _MIN_FUTURE_LIMIT_SECONDS)
    if (seconds := forecast_time.timestamp() - now) > max_seconds:
        raise InputError(
            f"forecast time {format_time(forecast_time)} is {seconds:.0f} s ahead of the cluster's time, which is more "
            f"than max_future_seconds = {max_seconds:g}; submit a study to look further ahead"
        )


@asynccontextmanager
async def _run_concurrently(coroutine: Coroutine[Any, Any, T]) -> AsyncIterator[asyncio.Task[T]]:
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        await cancel_tasks([task])


@asynccontextmanager
async def receive_table(
    gateway: Gateway, request: web.Request, setting_name: str = "max_forecast_bytes"
) -> AsyncIterator[bytes]:
    """Yield the request body, which counts against ``max_buffered_bytes`` until the context exits."""
    max_bytes = getattr(gateway.settings, setting_name)
    with ExitStack() as reservations:
        chunks, quota = [], gateway.buffered_bytes.get_partition()
        if (declared_bytes := request.content_length or 0) <= max_bytes:
            quota.check_available(declared_bytes)
        async for chunk in iterate_body(request, setting_name, max_bytes):
            reservations.enter_context(quota.reserve(len(chunk)))
            chunks.append(chunk)
        table = await asyncio.to_thread(b"".join, chunks)
        chunks.clear()
        yield table


async def _validate_and_store(
    gateway: Gateway, grid: GridRecord, table: bytes, file_name: str, contributed: ContributedChecks | None = None
) -> tuple[BlobRef, tuple[str, ...]]:
    """Return the stored table and its warnings.

    Only a priority forecast is written while it is validated; if invalid, it leaves an unreferenced blob.
    """
    await check_model_is_current(gateway, grid)
    with gateway.reserve_validation(grid.name):
        if get_work_class() is not WorkClass.PRIORITY:
            warnings = await gateway.inputs.validate_table(grid, table, file_name, contributed)
            return await gateway.table_writer.write_table(table), warnings
        if gateway.catalog.get_table_version() < TABLE_VERSION:  # The leader validates by the newest rules only.
            warnings = await gateway.inputs.validate_table(grid, table, file_name, contributed)
            return await gateway.context.blobs.put(table), warnings
        return await ingest_priority_table(gateway.context, gateway.inputs, grid, table, file_name, contributed)
