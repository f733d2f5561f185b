"""The etcd key layout. A change that older code cannot read needs a new directory format version.

Case keys sort newest first, because etcd answers a descending range by loading the whole range, whatever its limit.
"""

from datetime import UTC, datetime, timedelta

from tdopf.cluster.catalog.records import CaseRecord, compute_sequence_time
from tdopf.cluster.etcd.messages import get_prefix_end
from tdopf.model.case_status import CaseKind
from tdopf.model.forecast_time import parse_revision

ROOT = "tdopf/v1/"

GRIDS = ROOT + "grids/"  # {grid}: GridRecord
LEADERS = ROOT + "leaders/"  # {grid}: the coordinator's name, under its lease
ANNOUNCEMENTS = ROOT + "announcements/"  # {grid}: only directory version 2 and earlier wrote it
PROGRESS = ROOT + "progress/"  # {grid}: Progress
HEALTH = ROOT + "health/"  # {grid}: GridHealth, under the leader's lease
REIMPORTS = ROOT + "reimports/"  # {grid}: Reimport, under the lease of the gateway that imports it again
REIMPORT_REFUSALS = ROOT + "reimport-refusals/"  # {grid}: the last refused Reimport, which outlasts that lease
ARCHIVES = ROOT + "archives/"  # {grid}: ArchiveRoot
TOMBSTONES = ROOT + "tombstones/"  # {grid}: the incarnation that follows the deleted grid of this name
TOKENS = ROOT + "tokens/"  # {read, submit or admin}: TokenRotation
NAMED_TOKEN_ROOT = ROOT + "named-tokens/"
NAMED_TOKENS = NAMED_TOKEN_ROOT + "record"  # NamedTokens: the generation, and before directory version 6 every token
NAMED_TOKEN_BUCKETS = NAMED_TOKEN_ROOT + "buckets/"  # {index}: NamedTokens, with the digests and names of that hash
NAMED_TOKEN_INDEX = NAMED_TOKEN_ROOT + "index"  # The digest of each bucket
NAMED_TOKEN_GENERATION = NAMED_TOKEN_ROOT + "generation"  # The record's generation, which is written with it
CHANGES = ROOT + "changes/"  # {change ID}: ChangeRecord
CANCELLED_REQUESTS = ROOT + "cancelled-requests/"  # {request ID}: exists, under a lease, once it is cancelled
# The ID of the request that wrote last; see service/preconditions.py.
WRITES = ROOT + "writes/"  # grids/{grid}, routes/{route}/{grid} or tokens/{scope}
CASE_WRITES = ROOT + "case-writes/"  # {grid}/{kind}/{bucket}
LAST_COLLECTION = ROOT + "last-collection"  # When garbage was last collected, in Unix seconds
COLLECTION_REPORT = ROOT + "collection-report"  # CollectionReport
COLLECTOR = ROOT + "collector"  # The name of the coordinator that is collecting garbage, under a lease
COLLECTION_START = ROOT + "collection-start"  # Rewritten by each collection before it lists the references
QUARANTINE = ROOT + "quarantine"  # The BlobRef of a Quarantine, while a manifest or an archive blob is lost
HISTORY_ID = ROOT + "history-id"  # Random; written once, before the first grid
RESTORATION = ROOT + "restoration"  # Exists, under a lease, while a backup is being restored

# study_keys.py formats the keys under these prefixes.
STUDY_QUEUE = ROOT + "study-queue/"
STUDY_ENTRIES = STUDY_QUEUE + "entries/"  # {grid}/{single or batch}/{case}: exists while the study is pending
STUDY_CLAIMS = STUDY_QUEUE + "claims/"  # {grid}/{case}: the study coordinator's name, under its lease
STUDY_ADMISSIONS = ROOT + "study-admissions/"  # {grid}/single: rewritten whenever a single study is queued
STUDY_PROGRESS = ROOT + "study-progress/"  # {grid}/{case or last}: Progress
BATCHES = ROOT + "batches/"  # {grid}/{batch}: BatchRecord
BATCH_STATUSES = ROOT + "batch-statuses/"  # {grid}/{batch}/{status}/{case}: StudyLabel, while it has that status

STUDY_ID_PREFIX = "study-"


def format_model_prefix(grid: str) -> str:
    return f"{ROOT}models/{grid}/"


def format_model_key(grid: str, number: int) -> str:
    return f"{format_model_prefix(grid)}{number:010d}"


def format_contribution_prefix(grid: str) -> str:
    """Return the prefix of each feeder's FeederContributions, which its name follows."""
    return f"{ROOT}contributions/{grid}/"


def format_list_prefix(grid: str, *, studies: bool) -> str:
    return f"{ROOT}{'studies-by-time' if studies else 'cases'}/{grid}/"


def format_case_key(grid: str, case_id: str) -> str:
    """Return the key at which a CaseRecord is found by its ID."""
    if case_id.startswith(STUDY_ID_PREFIX):
        return f"{ROOT}studies/{grid}/{case_id}"
    time, revision = parse_revision(case_id)
    return format_forecast_key(grid, compute_sequence_time(time, revision or 0))


def format_forecast_key(grid: str, sequence_time: datetime) -> str:
    return format_list_prefix(grid, studies=False) + format_descending_time(sequence_time)


def format_list_key(case: CaseRecord) -> str:
    """Return the key at which ``case`` is listed: its case key for a forecast, a second key for a study."""
    if case.kind is CaseKind.FORECAST:
        return format_case_key(case.grid, case.case_id)
    return format_study_list_key(case.grid, case.received_at, case.case_id)


def format_study_list_key(grid: str, received_at: float, case_id: str) -> str:
    order = format_descending_time(datetime.fromtimestamp(received_at, UTC))
    return f"{format_list_prefix(grid, studies=True)}{order}/{case_id}"


def list_grid_ranges(grid: str) -> list[tuple[str, str]]:
    """Return the [start, end) ranges of the keys that, with its GridRecord, are a grid's durable state."""
    prefixes = [format_list_prefix(grid, studies=studies) for studies in (False, True)]
    prefixes += [format_case_key(grid, STUDY_ID_PREFIX), format_model_prefix(grid), format_contribution_prefix(grid)]
    prefixes += [f"{prefix}{grid}/" for prefix in (BATCHES, BATCH_STATUSES, STUDY_ENTRIES)]
    return [*((prefix, get_prefix_end(prefix)) for prefix in prefixes), (ARCHIVES + grid, f"{ARCHIVES}{grid}\0")]


def format_descending_time(time: datetime) -> str:
    return f"{(datetime.max.replace(tzinfo=UTC) - time) // timedelta(microseconds=1):018d}"
