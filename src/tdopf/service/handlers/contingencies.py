"""The N-1 screening of a result."""

from typing import Annotated

import msgspec
from aiohttp import web

from tdopf.api.contingencies import (
    BindingOutage,
    Contingencies,
    ContingencyOutage,
    ContingencySummary,
    ContingencyViolation,
)
from tdopf.api.types import PARQUET_MEDIA_TYPE
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.formats.result.contingencies import LIMITS_FILE, OUTAGES_FILE, VIOLATIONS_FILE, ContingencyReport
from tdopf.formats.result.files import decode_table
from tdopf.model.case_status import CaseKind
from tdopf.service.handlers.parameters import CaseName, GridName, Wait
from tdopf.service.permissions import Access
from tdopf.service.responses import send_file
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway, require_expected_case
from tdopf.service.views import convert_record

ROUTES = RouteTable("Results")

_Screening = tuple[CaseRecord, Contingencies | None]  # The second item says why the case has no report.


@ROUTES.add("GET", "/v1/grids/{grid}/results/{time}/contingencies", Access.READ, other_statuses=(410,))
async def get_contingencies(
    gateway: Gateway,
    request: web.Request,
    grid: GridName,
    time: CaseName,
    limit: Annotated[int, msgspec.Meta(ge=0, le=10000, description="The largest count of rows per list.")] = 100,
    wait: Wait = 0.0,
) -> Contingencies:
    """Get the violations that the outage of one transmission branch or generator would cause.

    With `wait`, the request is held while the status is `pending`. A result with `[security]` always has its report.
    """

    def is_final(screening: _Screening) -> bool:
        return screening[1] is None or screening[1].status != "pending"

    case, absence = await gateway.long_polls.poll_until(
        request, grid, lambda: _find_screening(gateway, grid, time), is_final, wait
    )
    require_expected_case(case)  # Long polls share their reads.
    if absence:
        return absence
    report = await gateway.results.read_contingencies(case)
    return await gateway.compute_view(_describe_report, case.case_id, report, limit)


@ROUTES.add(
    "GET",
    "/v1/grids/{grid}/results/{time}/contingencies/{file}",
    Access.READ,
    other_statuses=(410,),
    response_media_types=(PARQUET_MEDIA_TYPE,),
)
async def get_contingency_file(
    gateway: Gateway, request: web.Request, grid: GridName, time: CaseName, file: str
) -> web.StreamResponse:
    """Download `outages.parquet` or `violations.parquet` of a completed screening."""
    case, absence = await _find_screening(gateway, grid, time)
    report = ContingencyReport(reason=absence.reason) if absence else await gateway.results.read_contingencies(case)
    if file not in report.files:
        cause = report.reason or f"its files are {', '.join(report.files)}"
        raise NotFoundError(f"the screening of case {case.case_id} of grid {grid!r} has no file {file!r}: {cause}")
    return await send_file(request, report.files[file], PARQUET_MEDIA_TYPE)


async def _find_screening(gateway: Gateway, grid: str, time: str) -> _Screening:
    case = await gateway.find_result(grid, time)
    await gateway.catalog.read_result_manifest(case)  # Refuses a case that is unpublished or has expired.
    if case.contingencies or case.security:
        return case, None
    record = await gateway.catalog.get_grid(grid)
    # The report may have been attached since the first read. It no longer can be, once the case is not the latest.
    is_latest = record.latest is not None and record.latest.case.case_id == case.case_id
    case = (
        record.latest.case if record.latest and is_latest else await gateway.catalog.get_case(record.id, case.case_id)
    )
    if require_expected_case(case).contingencies:
        return case, None
    if not record.policy.screens_contingencies:
        reason = f"screening is off; turn it on with: tdopf grid policy {grid} --contingencies"
        return case, Contingencies(case.case_id, "disabled", reason)
    if is_latest:
        return case, Contingencies(case.case_id, "pending", "the screening has not finished")
    reason = "a newer result was published before this one was screened"
    if case.kind is not CaseKind.FORECAST:
        reason = "screening was off when this study was solved"
    return case, Contingencies(case.case_id, "skipped", reason)


def _describe_report(case_id: str, report: ContingencyReport, limit: int) -> Contingencies:
    if report.summary is None:
        return Contingencies(case_id, "failed", report.reason)
    outage_count = min(limit, report.summary.unsolved_count + report.summary.islanding_count)
    violations = decode_table(report.files[VIOLATIONS_FILE]).slice(0, limit).to_pylist()
    outages = decode_table(report.files[OUTAGES_FILE]).slice(0, outage_count).to_pylist()
    limits = decode_table(report.files[LIMITS_FILE]).slice(0, limit).to_pylist() if LIMITS_FILE in report.files else []
    return Contingencies(
        case_id,
        "completed",
        summary=convert_record(report.summary, ContingencySummary),
        violations=msgspec.convert(violations, tuple[ContingencyViolation, ...]),
        outages=msgspec.convert(outages, tuple[ContingencyOutage, ...]),
        binding_outages=msgspec.convert(limits, tuple[BindingOutage, ...]),
    )
