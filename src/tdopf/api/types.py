"""The JSON types of the HTTP API. The gateway, its OpenAPI document and the client all use these definitions."""

import zlib
from collections.abc import Collection
from datetime import datetime
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from tdopf.api.contingencies import ModelName, Security, SecurityDetails
from tdopf.api.freshness import FreshnessFields, StalenessFields
from tdopf.model.case_status import CaseKind as CaseKind
from tdopf.model.case_status import CaseStatus as CaseStatus
from tdopf.model.forecast_time import format_revision, format_time

CSV_MEDIA_TYPE = "text/csv"
PARQUET_MEDIA_TYPE = "application/vnd.apache.parquet"
BUNDLE_MEDIA_TYPE = "application/zstd"
JSON_MEDIA_TYPE = "application/json"
JSON_LINES_MEDIA_TYPE = "application/x-ndjson"

REQUEST_ID_HEADER = "Tdopf-Request-Id"  # The same in every attempt of one write, so that they can be cancelled.
EXPECTED_CASE_HEADER = "Tdopf-Expected-Case"  # ``Case.format_identity()``: a later case of that ID gives 404.

DEFAULT_DEADLINE_SECONDS = 90.0
LATEST = "latest"  # Accepted in place of a forecast time.

DEFAULT_OVERLAP_SECONDS = 86400.0

TokenScope = Literal["read", "submit", "admin"]
TokenValue = Annotated[str, Meta(pattern=r"^[A-Za-z0-9._~+/=-]{32,256}$(?!\n)")]
PositiveSeconds = Annotated[float, Meta(gt=0, le=1e10)]


def detect_table_media_type(table: bytes) -> str:
    return PARQUET_MEDIA_TYPE if table.startswith(b"PAR1") else CSV_MEDIA_TYPE


class ErrorReply(Struct, frozen=True, tag="error"):
    """The body of every response with a status of 400 or above."""

    status_code: int
    error: str
    problems: tuple[str, ...] = ()
    has_no_result: Annotated[bool, Meta(description="In a 404: the name is known, but has no result.")] = False


class ProbeReply(Struct, frozen=True):
    status: str


class ModelInfo(Struct, frozen=True):
    """One version of a grid's model."""

    number: int
    model_digest: str
    bus_count: int
    feeder_count: int
    node_count: int
    created_at: datetime


class GridPolicy(Struct, frozen=True):
    """A retention period of null keeps files for ever."""

    is_priority: bool = True
    interval_seconds: float = 300.0
    result_retention_seconds: float | None = None
    nodes_retention_seconds: float | None = None
    screens_contingencies: bool = False


class GridInfo(Struct, frozen=True):
    name: str
    model: ModelInfo
    policy: GridPolicy
    latest_forecast_time: datetime | None
    pending_case_count: int
    failed_case_id: Annotated[
        str | None, Meta(description="The newest forecast after `latest` that failed or was late, unless withdrawn.")
    ] = None
    error: str | None = None  # Only in the list of grids: why requests for this one get 503.
    stale: Annotated[bool | None, Meta(description="Of `latest`; null without one.")] = None


class FeederInfo(Struct, frozen=True):
    name: str
    node_count: int


class PolicyUpdate(Struct, frozen=True, forbid_unknown_fields=True):
    """The policy fields to change. A retention period of null keeps files for ever."""

    is_priority: bool | UnsetType = UNSET
    interval_seconds: PositiveSeconds | UnsetType = UNSET
    result_retention_seconds: PositiveSeconds | UnsetType | None = UNSET
    nodes_retention_seconds: PositiveSeconds | UnsetType | None = UNSET
    screens_contingencies: bool | UnsetType = UNSET


class TokenUpdate(Struct, frozen=True, forbid_unknown_fields=True):
    """The client chooses the token, so that the request can be repeated."""

    token: TokenValue
    overlap_seconds: Annotated[float, Meta(ge=0, le=1e10)] = DEFAULT_OVERLAP_SECONDS


class ImportProgress(Struct, frozen=True, tag="progress"):
    completed_count: int
    total_count: int | None


class GridImport(Struct, frozen=True, tag="grid"):
    """The outcome of a grid upload. Feeders whose source files are unchanged are not imported again."""

    grid: GridInfo
    imported_feeder_count: int
    warnings: tuple[str, ...]


ImportEvent = ImportProgress | GridImport | ErrorReply


class Case(StalenessFields, frozen=True):
    """A submitted forecast, study or replay.

    ``case_id`` is the forecast time, has a suffix such as ``-r1`` for a
    correction, or starts with ``study-``.
    """

    grid: str
    case_id: str
    kind: CaseKind
    status: CaseStatus
    reason: str | None
    forecast_time: datetime
    model_number: int
    replay_of: str | None
    received_at: datetime
    deadline_seconds: float
    latency_seconds: Annotated[float | None, Meta(description="From the submission's arrival to its final status.")]
    objective: Annotated[float | None, Meta(description="$/h")]
    master_iterations: int | None
    revision: Annotated[int, Meta(description="From 1 for the corrections of a forecast.")] = 0
    warnings: Annotated[tuple[str, ...], Meta(description="About the table; only in the reply to its submission.")] = ()
    violation_count: Annotated[int, Meta(description="The rows of an infeasible case's violations.parquet.")] = 0
    unserved_mw: Annotated[float, Meta(description="The load that the case's result sheds.")] = 0.0
    penalty_cost: Annotated[float, Meta(description="$/h; not part of objective.")] = 0.0
    reserve_shortfall_mw: Annotated[float, Meta(description="The reserve that the case's result lacks.")] = 0.0
    security: Security = None
    submitted_by: Annotated[str | None, Meta(description="The token's name; null in an earlier release's case.")] = None
    contribution_count: Annotated[int, Meta(description="The feeders whose contributed rows its table has.")] = 0
    excluded_contribution_count: int = 0

    def format_identity(self) -> str:
        """Return what distinguishes this case from one of the same ID in a later grid of the same name."""
        return f"{self.case_id} {format_time(self.received_at)}"

    @property
    def result_id(self) -> str:
        """The name of this case's own result, whereas a bare forecast time follows corrections."""
        return format_revision(self.forecast_time, self.revision) if self.kind is CaseKind.FORECAST else self.case_id


class Summary(Struct, frozen=True):
    """The content of ``summary.json``."""

    grid: str
    forecast_time: datetime | None
    status: str
    objective: Annotated[float, Meta(description="$/h")]
    digest: str
    master_iterations: int
    gather_rounds: int
    solve_seconds: float
    max_boundary_mismatch_pu: float
    max_limit_violation_pu: float
    final_barrier: float
    kkt_residual: float
    model_digest: str
    forecast_digest: str
    max_voltage_error_pu: float
    warm_started: bool
    format_version: int
    secondary_cost: Annotated[float, Meta(description="$/h; not part of objective.")] = 0.0
    max_kkt_residual: Annotated[float | None, Meta(description="kkt_residual is a mean; this is the largest.")] = None
    held_device_count: Annotated[int, Meta(description="Devices that the solver held instead of optimizing.")] = 0
    degraded: Annotated[bool, Meta(description="A normal limit is exceeded, or load or reserve is short.")] = False
    violation_count: Annotated[int, Meta(description="The exceeded normal limits, in violations.parquet.")] = 0
    overloaded_branch_count: Annotated[int, Meta(description="The transmission branches among them.")] = 0
    unserved_mw: Annotated[float, Meta(description="The shed load, in shedding.parquet.")] = 0.0
    unserved_mw_by_cause: dict[str, float] = {}
    reserve_shortfall_mw: Annotated[float, Meta(description="The zones' total, in reserve_zones.parquet.")] = 0.0
    penalty_cost: Annotated[float, Meta(description="$/h of shortages and excesses; not part of objective.")] = 0.0
    security: Security = None
    security_details: SecurityDetails | None = None
    look_ahead_minutes: Annotated[int | float, Meta(description="0 without a plan.")] = 0
    emergency_feeder_count: Annotated[int, Meta(description="Feeders that also exceed an emergency limit.")] = 0
    emergency_feeders: Annotated[tuple[str, ...], Meta(description="Their names. Earlier results list none.")] = ()
    warnings: tuple[str, ...] = ()
    solve_path: Annotated[tuple[str, ...], Meta(description="stage:outcome:iterations of each solver stage.")] = ()
    initial_state_digest: Annotated[str | None, Meta(description="Null without one, and in earlier results.")] = None


class LatestSummary(Summary, frozen=True, kw_only=True):
    """The summary of the newest published forecast."""

    stale: bool
    stale_reason: str | None
    revision: Annotated[int, Meta(description="From 1 if the forecast was corrected.")] = 0


def format_latest_etag(digest: str, stale_reason: str | None, revision: int) -> str:
    """Return the unquoted entity tag of ``latest``, which changes with the result and with its staleness."""
    return _format_etag(digest, stale_reason, str(revision))


def _format_etag(name: str, stale_reason: str | None, suffix: str) -> str:
    return f"{name}-{zlib.crc32((stale_reason or '').encode()):08x}_{suffix}"


def format_if_none_match(etag: str) -> str:
    """The earlier release's tags have no suffix, so both forms are sent for a rolling upgrade."""
    return f'"{etag}", "{etag.rpartition("_")[0]}"'


def is_known_etag(etag: str, known_etags: Collection[str]) -> bool:
    """A tag without a suffix counts only from a client that sends none with one."""
    if any("_" in each for each in known_etags):
        return etag in known_etags
    return "*" in known_etags or etag.rpartition("_")[0] in known_etags


class IterationRecord(Struct, frozen=True):
    """One master iteration, with the time since the case started. Null stands for a non-finite value."""

    iteration: int
    barrier: float
    objective: float | None
    primal_residual: float | None
    dual_residual: float | None
    boundary_mismatch_pu: float | None
    step_length: float | None
    elapsed_seconds: float


class Progress(FreshnessFields, frozen=True):
    """The convergence of a grid's running case, or of its last one."""

    case_id: str
    phase: str
    iterations: tuple[IterationRecord, ...]


class TableInfo(Struct, frozen=True):
    name: str
    description: str
    is_sparse: Annotated[bool, Meta(description="It has a row only where something happens, as shedding does.")]


class ResultInfo(FreshnessFields, frozen=True):
    """A published case, the size in bytes of each unexpired file, and how the solve went."""

    case: Case
    summary: Summary
    file_sizes: dict[str, int]
    expired_files: tuple[str, ...]
    iterations: tuple[IterationRecord, ...]
    phase_seconds: dict[str, float]
    counters: dict[str, int]
    tables: Annotated[tuple[TableInfo, ...], Meta(description="The unexpired ones, stored or derived.")] = ()


class DerSetpoint(Struct, frozen=True):
    """Positive power is delivered to the feeder."""

    element: str
    p_kw: float
    q_kvar: float
    price_per_mwh: Annotated[float | None, Meta(description="At the DER's terminals; null if it is not unique.")] = None
    price_per_mvarh: float | None = None
    stored_kwh: Annotated[float | None, Meta(description="The energy or usable fuel at the interval's start.")] = None


class DeviceSetting(Struct, frozen=True):
    """The tap ratio of winding 2, or the count of closed capacitor steps."""

    element: str
    setting: float
    held: Annotated[bool, Meta(description="The solver held the device instead of optimizing it.")] = False


class FeederSetpoints(FreshnessFields, frozen=True):
    """One feeder's rows of the tables ``boundaries``, ``ders``, ``devices`` and ``shedding``."""

    feeder: str
    bus: int
    vm_pu: float
    p_mw: float
    q_mvar: float
    ders: tuple[DerSetpoint, ...]
    devices: tuple[DeviceSetting, ...]
    shed_fraction: Annotated[float, Meta(description="The part of each consuming load that must be shed.")] = 0.0
    shed_mw: Annotated[float, Meta(description="At nominal voltage.")] = 0.0
    shedding_cause: str | None = None
    case_id: str | None = None
    contribution: Annotated[
        Literal["merged", "excluded"] | None, Meta(description="Of the rows that were contributed for this feeder.")
    ] = None
    disconnected_mw: Annotated[float, Meta(description="The load behind the forecast's open switches.")] = 0.0
    load_scale: Annotated[float | None, Meta(description="The loads' factor from a measured head power.")] = None
    result_digest: Annotated[str | None, Meta(description="The `digest` of the result's summary.")] = None

    def format_etag(self) -> str:
        return format_setpoints_etag(self.case_id or "", self.stale_reason or None, self.result_digest or "")


def format_setpoints_etag(case_id: str, stale_reason: str | None, result_digest: str) -> str:
    """Return the unquoted entity tag of a feeder's latest setpoints. A restored or new grid repeats case IDs."""
    return _format_etag(case_id, stale_reason, result_digest[:16])


class NodeVoltage(Struct, frozen=True):
    node: str
    vm_pu: float
    va_deg: float
    depth: Annotated[int, Meta(description="The count of branches between the source bus and the node's bus.")]
    is_limited: Annotated[bool, Meta(description="Whether a voltage limit involves the node; false for a neutral.")]
    voltage_min_pu: Annotated[float | None, Meta(description="The node's own bound, with the margin.")] = None
    voltage_max_pu: float | None = None


class VoltageProfile(FreshnessFields, frozen=True):
    """One feeder's voltages to ground, with the lowest and the highest bound that applied to any node in the case."""

    feeder: str
    voltage_min_pu: float
    voltage_max_pu: float
    nodes: tuple[NodeVoltage, ...]


class BindingLimit(Struct, frozen=True):
    """A row of ``limits.parquet`` or ``violations.parquet``. ``feeder`` is null for a transmission limit."""

    feeder: str | None
    element: str
    limit: str
    value: float
    bound: float
    unit: str
    shadow_price: Annotated[float | None, Meta(description="$/h per unit; null if it is not unique.")] = None
    feeder_shadow_price: Annotated[
        float | None, Meta(description="The same, of all the feeder's limits of this kind together.")
    ] = None
    emergency_bound: Annotated[float | None, Meta(description="Only in the violations of a degraded result.")] = None
    exceeds_emergency: bool = False
    name: ModelName = None


class BindingLimits(FreshnessFields, frozen=True):
    total_count: int
    limits: tuple[BindingLimit, ...]


class NodeHealth(Struct, frozen=True):
    name: str
    role: str
    failure_domain: str
    is_up: bool
    details: dict[str, Any]
    site: Annotated[str, Meta(description="That of the node's host.")] = "default"


class GridHealth(Struct, frozen=True):
    """The last report of a grid's leader."""

    leader: str
    loaded_model_number: Annotated[int | None, Meta(description="The version that every primary has loaded.")]
    worker_count: int
    unreachable_workers: tuple[str, ...]
    demoted_workers: tuple[str, ...]
    draining_workers: tuple[str, ...]
    feeder_count: int
    feeders_without_standby: int
    warm_feeder_count: Annotated[int, Meta(description="Feeders whose primary holds the newest warm start.")]
    replicated_feeder_count: Annotated[int, Meta(description="Feeders whose standby holds it too.")]
    published_id: Annotated[int, Meta(description="The solve that produced that warm start.")] = 0
    is_settled: Annotated[bool, Meta(description="No model or warm start is being moved or prepared.")] = True


class ClusterHealth(Struct, frozen=True):
    """The cluster as one gateway sees it. A grid's entry is null while it has no leader."""

    problems: tuple[str, ...]
    nodes: tuple[NodeHealth, ...]
    grids: dict[str, GridHealth | None]
    warnings: tuple[str, ...] = ()  # What an operator should change, although the cluster is healthy.
    slow_resources: dict[str, tuple[str, ...]] = {}  # By host: "disk", "link", both or none.
