"""The values stored in etcd, as JSON. Timestamps named ``*_at`` are Unix seconds of cluster time."""

from datetime import datetime, timedelta

from msgspec import Struct, field

from tdopf.cluster.runtime.clock import TimeRange
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.model.security_status import SecurityStatus

MAX_LISTED_FEEDERS = 10


def compute_sequence_time(forecast_time: datetime, revision: int) -> datetime:
    """Return the one value that orders forecasts and their revisions in keys, grid records and high-water marks."""
    return forecast_time + timedelta(microseconds=revision)


class GridId(Struct, frozen=True):
    """One grid, from its addition or restoration to its deletion. A name can be used again, but an ID never is."""

    name: str
    incarnation: int


class ModelVersion(Struct, frozen=True):
    number: int  # From 1.
    model_digest: str
    manifest: BlobRef  # A ModelManifest.
    bus_count: int
    feeder_count: int
    node_count: int
    created_at: float
    blob_format_version: int = 1  # As in the manifest.


class Contribution(Struct, frozen=True, array_like=True):
    """The forecast rows that an operator has sent for one feeder and one time."""

    feeder: str
    forecast_time: datetime
    rows: BlobRef  # FeederRows.data
    row_count: int
    submitted_by: str  # The name of the token.
    token_created_at: float
    received_at: float
    # A host of directory version 5 omits these, and drops them when it rewrites the record.
    model_number: int = 0  # Of the model that the rows were validated against.
    request_digest: str = ""  # Of the request's ID, if it had one.
    token_digest: str = ""  # Of the cluster's own token, if that sent the rows.


class FeederContributions(Struct, frozen=True):
    contributions: tuple[Contribution, ...]


class CaseRecord(Struct, frozen=True, omit_defaults=True):
    grid: str
    case_id: str  # format_case_id(...) for a forecast, "study-..." for a study or a replay.
    kind: CaseKind
    forecast_time: datetime
    forecast: BlobRef
    model: ModelVersion  # The version that the forecast was validated against.
    received_at: float
    accepted_at: float
    deadline_seconds: float  # From received_at.
    status: CaseStatus
    reason: str | None = None
    # The generator outputs and device settings that this case moves from; fixed when it starts.
    initial_state: BlobRef | None = None
    replay_of: str | None = None
    start_count: int = field(default=0, name="attempt_count")  # How often a coordinator has started the case.
    finished_at: float | None = None
    # Set on publication.
    result: BlobRef | None = None  # A ResultManifest.
    # Every file but the node voltages and the initial state; spares garbage collection a manifest read.
    tables: BlobRef | None = None
    objective: float | None = None
    master_iterations: int | None = None
    # A time that a majority of clocks had not passed when the case ended. Directory version 1 did not record it.
    finished_before: float | None = None
    # Set by retention. A study whose node voltages are not stored has nodes_expired from the start.
    nodes_expired: bool = False
    result_expired: bool = False
    revision: int = 0  # From 1 for the corrections of a forecast.
    table_version: int = 1  # The rules that accepted ``forecast``; see formats/forecast/versions.py.
    contingencies: BlobRef | None = None  # A ContingencyReport: a study's on publication, a forecast's while latest.
    # Set if the case failed as infeasible.
    violations: BlobRef | None = None  # violations.parquet.
    violation_count: int = 0
    label: str | None = None  # The name of a batch's study in its summary.
    # A time that a majority of clocks had not passed when a forecast arrived. Recorded since directory version 4.
    received_before: float | None = None
    # Set for a replay whose original never got an initial state. It derives one when it starts, as a study does.
    derives_initial_state: bool = False
    starts_cold: bool = False  # Set for a replay of a replay that descends from a batch's study.
    # Set on publication. An earlier release drops them, and has no grid with [shortage], so they are then 0 anyway.
    unserved_mw: float = 0.0
    penalty_cost: float = 0.0
    reserve_shortfall_mw: float = 0.0
    security: SecurityStatus | None = None
    shedding_description: str | None = None  # What is shed, where and why.
    submitted_by: str | None = None  # The name of the token. An older host may drop it.
    look_ahead_minutes: float = 0.0
    has_plan_fallback: bool = False  # It has advisory intervals, but was solved without a plan.
    has_plan_error: bool = False  # The cause is a defect or a lack of memory. An older host may drop this and the next.
    is_cut_short: bool = False  # Its result is the incumbent of a solve that did not end.
    # Set if a forecast had contributions, which needs every host upgraded. ``forecast`` is then the merged table.
    submitted_forecast: BlobRef | None = None  # Only if it differs from ``forecast``.
    contributions: BlobRef | None = None  # A MergeRecord.
    contribution_count: int = 0
    excluded_contribution_count: int = 0
    restarted_at: float | None = None  # When it last got a table with fewer contributions.

    @property
    def own_table(self) -> BlobRef:
        """The table as it was submitted."""
        return self.submitted_forecast or self.forecast

    @property
    def sequence_time(self) -> datetime:
        return compute_sequence_time(self.forecast_time, self.revision)

    @property
    def is_initial_state_fixed(self) -> bool:
        """Whether an ``initial_state`` of None means that the case needs none, and not that it has none yet."""
        is_inherited = self.kind is CaseKind.REPLAY and not self.derives_initial_state
        return is_inherited or self.start_count > 0 or self.status is CaseStatus.PUBLISHED


class BatchRecord(Struct, frozen=True, omit_defaults=True):
    batch_id: str
    study_count: int
    model: ModelVersion
    created_at: float
    deadline_seconds: float  # From created_at, for every study.
    stores_nodes: bool
    is_cancelled: bool = False
    is_started: bool = False  # The first study that starts fixes initial_state for all.
    initial_state: BlobRef | None = None
    is_expired: bool = False  # A missed deadline is committed before it is reported.

    @property
    def is_closed(self) -> bool:
        return self.is_cancelled or self.is_expired


class StudyLabel(Struct, frozen=True):
    """A copy of ``CaseRecord.label``, which a collection of directory version 2 drops when it rewrites the record."""

    label: str


class Publication(Struct, frozen=True):
    """The newest published forecast of a grid."""

    case: CaseRecord
    solve_id: int  # CaseTag.solve_id of the published attempt; it labels the feeders' warm starts on the workers.
    warm_state: BlobRef  # The master's warm start; garbage after the next publication.
    # The first of the emergency feeders that were none in the previous publication. Directory version 5 stored all.
    new_emergency_feeders: tuple[str, ...] = ()
    unlisted_emergency_feeder_count: int = 0

    @property
    def new_emergency_feeder_count(self) -> int:
        return len(self.new_emergency_feeders) + self.unlisted_emergency_feeder_count


class GridPolicy(Struct, frozen=True):
    is_priority: bool = True  # Work for the other grids, and for study cases, yields to this grid's forecasts.
    interval_seconds: float = 300.0
    result_retention_seconds: float | None = None  # None keeps results for ever.
    nodes_retention_seconds: float | None = None
    screens_contingencies: bool = False  # Off because it takes 0.4 ms of CPU per outage at 10,000 buses.


class SequenceRange(Struct, frozen=True, array_like=True):
    """The sequence times from ``start`` up to, but not including, ``end``."""

    start: datetime
    end: datetime


class GridRecord(Struct, frozen=True, omit_defaults=True):
    """Every change to a grid or its cases is a compare-and-swap on this record."""

    name: str
    model: ModelVersion
    policy: GridPolicy
    pending: tuple[CaseRecord, ...] = ()  # The queued and solving cases, in order of acceptance.
    newest_accepted_time: datetime | None = None  # Like this record's other times, a sequence time.
    latest: Publication | None = None
    last_failure: CaseRecord | None = None  # The newest forecast that failed or missed its deadline.
    # Publications up to this time are missing from etcd, and an operator has acknowledged it.
    lost_until: datetime | None = None
    withdrawn_times: tuple[datetime, ...] = ()  # Of the withdrawn forecasts that are newer than ``latest``.
    incarnation: int = 0  # Increases when a grid is added or restored under the name of a deleted one.
    # A restored backup had forecasts up to this time. Clients may have seen later results, which it lacks.
    restored_until: datetime | None = None
    retention_version: int = 0  # Increases with each change of a retention period, once every host is upgraded.
    # A correction that etcd has lost may have replaced any case whose time is in one of these ranges.
    lost_correction_ranges: tuple[SequenceRange, ...] = ()
    created_at: float = 0.0  # When the grid was added or restored. Recorded since directory version 4.
    clock_gap: TimeRange | None = None  # The merged gaps of the single clocks that the grid has left.
    # A PreparedResult of the forecast that is being solved. Only the grace period protects the blobs that it names.
    incumbent: BlobRef | None = None

    @property
    def id(self) -> GridId:
        return GridId(self.name, self.incarnation)


class IterationRecord(Struct, frozen=True):
    """An IterationReport with the time since the case started."""

    iteration: int
    barrier: float
    objective: float | None  # None stands for a non-finite value.
    primal_residual: float | None
    dual_residual: float | None
    boundary_mismatch_pu: float | None
    step_length: float | None
    elapsed_seconds: float


class Progress(Struct, frozen=True):
    """The convergence of a grid's running case, or of its last one."""

    case_id: str
    phase: str
    iterations: tuple[IterationRecord, ...]


class GridHealth(Struct, frozen=True):
    """Written by a grid's leader, and deleted when its lease ends."""

    leader: str
    loaded_model_number: int | None  # The version that every primary has loaded.
    worker_count: int
    unreachable_workers: tuple[str, ...]
    demoted_workers: tuple[str, ...]
    draining_workers: tuple[str, ...]  # Configured as draining, and still holding feeders of this grid.
    feeder_count: int
    feeders_without_standby: int
    warm_feeder_count: int  # Feeders whose primary holds the newest warm start.
    replicated_feeder_count: int  # Feeders whose standby holds it too.
    published_id: int = 0  # The solve that produced that warm start.
    is_settled: bool = True  # No model or warm start is being moved or prepared.
