"""The stored report of one N-1 screening: its counts, and two Parquet files."""

from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa
from msgspec import Struct, convert

from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.names import add_names
from tdopf.model.contingency import OutageResult, OutageStatus
from tdopf.model.grid import GridHeader
from tdopf.model.result_tables import SECURITY_LIMITS, SECURITY_OUTAGES, SECURITY_VIOLATIONS

OUTAGES_FILE = "outages.parquet"
VIOLATIONS_FILE = "violations.parquet"
LIMITS_FILE = "limits.parquet"  # Only for a result with [security].
# The file of such a result that stands for each file of a report.
SECURITY_FILES = {
    OUTAGES_FILE: SECURITY_OUTAGES.file_name,
    VIOLATIONS_FILE: SECURITY_VIOLATIONS.file_name,
    LIMITS_FILE: SECURITY_LIMITS.file_name,
}

_OUTAGE_TYPES = {
    "outage": pa.string(),
    "status": pa.string(),
    "lost_bus_count": pa.int64(),
    "lost_load_mw": pa.float64(),
    "lost_generation_mw": pa.float64(),
    "violation_count": pa.int64(),
}
_VIOLATION_TYPES = {
    "element": pa.string(),
    "limit": pa.string(),
    "value": pa.float64(),
    "bound": pa.float64(),
    "unit": pa.string(),
    "base_value": pa.float64(),
}
_STATUS_ORDER = (OutageStatus.NOT_CONVERGED, OutageStatus.ISLANDING, OutageStatus.SOLVED)


class ReportSummary(Struct, frozen=True):
    outage_count: int
    violating_count: int
    violation_count: int
    islanding_count: int
    unsolved_count: int
    seconds: float


class ContingencyReport(Struct, frozen=True, tag_field="format", tag="contingencies/1"):
    """A screening that failed has a reason, and no summary or files."""

    summary: ReportSummary | None = None
    files: dict[str, bytes] = {}
    reason: str | None = None


def create_report(header: GridHeader, results: Sequence[OutageResult], seconds: float) -> ContingencyReport:
    """Order the outages by status and then by lost load, and the violations by severity."""
    outages = sorted(results, key=lambda result: (_STATUS_ORDER.index(result.status), -result.lost_load_mw))
    pairs = [(result.outage, violation) for result in results for violation in result.violations]
    pairs.sort(key=lambda pair: -pair[1].severity)
    violations = {"outage": pa.array([outage for outage, _ in pairs], pa.string())}
    violations |= _build_columns([violation for _, violation in pairs], _VIOLATION_TYPES)
    summary = ReportSummary(
        outage_count=len(results),
        violating_count=sum(result.violation_count > 0 for result in results),
        violation_count=sum(result.violation_count for result in results),
        islanding_count=sum(result.status is OutageStatus.ISLANDING for result in results),
        unsolved_count=sum(result.status is OutageStatus.NOT_CONVERGED for result in results),
        seconds=seconds,
    )
    tables = {OUTAGES_FILE: _build_columns(outages, _OUTAGE_TYPES), VIOLATIONS_FILE: violations}
    return ContingencyReport(
        summary, {name: add_names(header, encode_table(pa.table(columns))) for name, columns in tables.items()}
    )


def convert_security_report(summary: Mapping[str, Any], files: Mapping[str, bytes]) -> ContingencyReport:
    """Return the report that a result with ``[security]`` has in its ``summary`` and its ``SECURITY_FILES``."""
    counts = convert(summary["security_details"] | {"seconds": 0.0}, ReportSummary)
    return ContingencyReport(counts, {name: files[own_name] for name, own_name in SECURITY_FILES.items()})


def _build_columns(rows: Sequence[object], types: dict[str, pa.DataType]) -> dict[str, pa.Array]:
    return {name: pa.array([getattr(row, name) for row in rows], data_type) for name, data_type in types.items()}
