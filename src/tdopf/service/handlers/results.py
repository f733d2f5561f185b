"""The latest result, result files, and views of a whole result."""

from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from typing import Annotated

import msgspec
import pyarrow.compute as pc
from aiohttp import web

from tdopf.api.types import (
    CSV_MEDIA_TYPE,
    JSON_MEDIA_TYPE,
    PARQUET_MEDIA_TYPE,
    BindingLimit,
    BindingLimits,
    IterationRecord,
    LatestSummary,
    ResultInfo,
    Summary,
    TableInfo,
    format_latest_etag,
    is_known_etag,
)
from tdopf.cluster.catalog.catalog import Latest
from tdopf.cluster.catalog.errors import ExpiredError, NotFoundError
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.formats.result.csv_output import encode_csv_chunks
from tdopf.formats.result.files import (
    DERIVED_FILES,
    LIMITS_FILE,
    NODES_FILE,
    SUMMARY_FILE,
    VIOLATIONS_FILE,
    decode_table,
)
from tdopf.formats.result.violations import encode_violations
from tdopf.local import export
from tdopf.model.result_tables import RESULT_TABLES, Origin
from tdopf.service.handlers.parameters import CaseName, GridName, Wait
from tdopf.service.latest import record_freshness
from tdopf.service.permissions import Access
from tdopf.service.responses import create_json_response, send_file, write_body
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway
from tdopf.service.views import convert_record, describe_case

ROUTES = RouteTable("Results")

_FeederFilter = Annotated[str, msgspec.Meta(description="Only this feeder; if empty, only transmission.")]
_KindFilter = Annotated[str, msgspec.Meta(description="Only this kind of limit, such as `current_max`.")]
_RowLimit = Annotated[int, msgspec.Meta(ge=0, le=10000, description="The largest count of rows to return.")]


@ROUTES.add("GET", "/v1/grids/{grid}/latest", Access.READ, other_statuses=(304,), response_type=LatestSummary)
async def get_latest(gateway: Gateway, request: web.Request, grid: GridName, wait: Wait = 0.0) -> web.Response:
    """Get the summary of the newest published forecast.

    The read is linearizable: a gateway that is cut off answers 503, never an older result. The `ETag` changes with the
    result and with its staleness. With `wait`, the request is held until there is a result whose tag is not in
    `If-None-Match`.
    """
    latest, is_new = await poll_latest(gateway, request, grid, _format_etag, wait)
    state = msgspec.to_builtins(record_freshness(request, latest))
    response = create_json_response(latest.manifest.summary | state) if is_new else web.Response(status=304)
    response.headers["ETag"] = f'"{_format_etag(latest)}"'
    return response


@ROUTES.add("GET", "/v1/grids/{grid}/results/{time}", Access.READ, other_statuses=(410,))
async def get_result(gateway: Gateway, grid: GridName, time: CaseName) -> ResultInfo:
    """Get a result's summary, its files, and the iterations and timing of its solve."""
    case = await gateway.find_result(grid, time)
    manifest = await gateway.catalog.read_result_manifest(case)
    expired_files = (NODES_FILE,) if case.nodes_expired else ()
    file_sizes = {name: stored.size for name, stored in manifest.files.items() if name not in expired_files}
    return ResultInfo(
        case=describe_case(case),
        summary=msgspec.convert(manifest.summary, Summary),
        file_sizes=file_sizes,
        expired_files=expired_files,
        iterations=convert_record(manifest.iterations, tuple[IterationRecord, ...]),
        phase_seconds=manifest.phase_seconds,
        counters=manifest.counters,
        tables=tuple(
            convert_record(table, TableInfo)
            for table in RESULT_TABLES
            if table.origin is Origin.DERIVED or table.file_name in file_sizes
        ),
    )


@ROUTES.add("GET", "/v1/grids/{grid}/results/{time}/binding-limits", Access.READ, other_statuses=(410,))
async def list_binding_limits(
    gateway: Gateway,
    grid: GridName,
    time: CaseName,
    feeder: _FeederFilter | None = None,
    limit: _RowLimit = 1000,
    kind: _KindFilter | None = None,
) -> BindingLimits:
    """List the limits that bind in a result.

    `limits.parquet` has all of them.
    """
    case = await gateway.find_result(grid, time)
    if feeder:
        await gateway.inputs.find_feeder_index(case, feeder)
    data = await gateway.results.read_small_file(case, LIMITS_FILE)
    return await gateway.compute_view(_select_binding_limits, data, feeder, limit, kind)


@ROUTES.add("GET", "/v1/grids/{grid}/forecasts/{time}/violations", Access.READ, other_statuses=(410,))
async def list_violations(
    gateway: Gateway, grid: GridName, time: CaseName, feeder: _FeederFilter | None = None, limit: _RowLimit = 1000
) -> BindingLimits:
    """List the limits that an infeasible or degraded case exceeds, the largest cause first.

    Any other case has none.
    """
    case = await gateway.find_case(grid, time)
    if feeder:
        await gateway.inputs.find_feeder_index(case, feeder)
    return await gateway.compute_view(_select_binding_limits, await _read_violations(gateway, case), feeder, limit)


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/forecasts/{time}/violations.parquet",
    Access.READ,
    other_statuses=(410,),
    response_media_types=(PARQUET_MEDIA_TYPE,),
)
async def get_violations_table(
    gateway: Gateway, request: web.Request, grid: GridName, time: CaseName
) -> web.StreamResponse:
    """Download every limit that an infeasible or degraded case exceeds."""
    table = await _read_violations(gateway, await gateway.find_case(grid, time))
    with gateway.download_bytes.reserve(len(table)):
        return await send_file(request, table, PARQUET_MEDIA_TYPE)


async def _read_violations(gateway: Gateway, case: CaseRecord) -> bytes:
    if case.result_expired:
        raise ExpiredError(
            f"the violations of case {case.case_id} of grid {case.grid!r} are past their retention period"
        )
    if case.result and case.violation_count:
        return await gateway.results.read_small_file(case, VIOLATIONS_FILE)
    return await gateway.context.blobs.get(case.violations) if case.violations else encode_violations({})


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/results/{time}/matpower",
    Access.READ,
    other_statuses=(410,),
    response_media_types=("text/plain",),
)
async def export_matpower(gateway: Gateway, request: web.Request, grid: GridName, time: CaseName) -> web.StreamResponse:
    """Export a result as a solved MATPOWER case, with the feeders' draws added to the bus loads."""
    sources = await gateway.derived_files.load_sources(await gateway.find_result(grid, time))
    data = (await gateway.compute_view(export.export_matpower, *sources)).encode()
    with gateway.download_bytes.reserve(len(data)):
        return await send_file(request, data, "text/plain; charset=utf-8")


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/results/{time}/{file}",
    Access.READ,
    other_statuses=(410,),
    response_media_types=(PARQUET_MEDIA_TYPE, CSV_MEDIA_TYPE),
    response_type=Summary,
)
async def get_result_file(
    gateway: Gateway, request: web.Request, grid: GridName, time: CaseName, file: str
) -> web.StreamResponse:
    """Download a result file. A stored one has the same bytes every time.

    `branches.parquet` and `prices.parquet` are computed on request. `NAME.csv` is `NAME.parquet` as CSV.
    """
    case, is_csv = await gateway.find_result(grid, time), file.endswith(".csv")
    source = f"{file.removesuffix('.csv')}.parquet" if is_csv else file
    async with open_result_file(gateway, case, source) as data:
        if is_csv:
            return await _send_csv(gateway, request, data)
        return await send_file(request, data, JSON_MEDIA_TYPE if file == SUMMARY_FILE else PARQUET_MEDIA_TYPE)


async def poll_latest(
    gateway: Gateway,
    request: web.Request,
    grid: str,
    format_etag: Callable[[Latest], str],
    wait: float,
    min_model_number: int = 0,
) -> tuple[Latest, bool]:
    """Wait up to ``wait`` seconds for a ``latest`` whose tag is not in ``If-None-Match``; return whether it is one."""
    known_etags = {etag.value for etag in request.if_none_match or ()}

    async def read_latest() -> Latest | NotFoundError:
        try:
            return await gateway.catalog.get_latest(grid)
        except NotFoundError as error:
            if wait:
                await gateway.catalog.get_grid(grid)  # An unknown grid is refused at once.
            return error

    def is_new(latest: Latest | NotFoundError) -> bool:
        if not isinstance(latest, Latest) or latest.case.model.number < min_model_number:
            return False
        return not is_known_etag(format_etag(latest), known_etags)

    latest = await gateway.long_polls.poll_until(request, grid, read_latest, is_new, wait, shared_path="latest")
    if isinstance(latest, NotFoundError):
        raise latest
    return latest, is_new(latest)


@asynccontextmanager
async def open_result_file(gateway: Gateway, case: CaseRecord, file_name: str) -> AsyncIterator[bytes]:
    if file_name in DERIVED_FILES:
        yield await gateway.derived_files.read_file(case, file_name)
    else:
        async with gateway.results.open_file(case, file_name) as data:
            yield data


async def _send_csv(gateway: Gateway, request: web.Request, table: bytes) -> web.StreamResponse:
    """Convert one batch of rows at a time, so that memory is bounded and other readers' views run in between."""
    chunks, response = encode_csv_chunks(table), web.StreamResponse()
    response.content_type, response.charset = CSV_MEDIA_TYPE, "utf-8"
    with gateway.reserve_csv_download() as compute_view:  # No refusal is possible once the response has begun.
        while chunk := await compute_view(partial(next, chunks, b"")):
            await write_body(request, response, chunk)
    return response


def _format_etag(latest: Latest) -> str:
    return format_latest_etag(latest.manifest.summary["digest"], latest.stale_reason, latest.case.revision)


def _select_binding_limits(data: bytes, feeder: str | None, limit: int, kind: str | None = None) -> BindingLimits:
    table = decode_table(data, feeder.lower() if feeder else None)
    if feeder == "":
        table = table.filter(table["feeder"].is_null())
    if kind:
        table = table.filter(pc.equal(table["limit"], kind))
    return BindingLimits(table.num_rows, msgspec.convert(table.slice(0, limit).to_pylist(), tuple[BindingLimit, ...]))
