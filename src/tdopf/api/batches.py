"""The JSON types of batches of studies."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from tdopf.api.contingencies import Security
from tdopf.model.case_status import CaseStatus

DEFAULT_DEADLINE_SECONDS = 86400.0
MAX_STUDY_COUNT = 10_000

BatchStatus = Literal["running", "finished", "cancelled", "missed_deadline"]


class BatchRequest(Struct, frozen=True, forbid_unknown_fields=True):
    study_count: Annotated[int, Meta(ge=1, le=MAX_STUDY_COUNT)]
    deadline_seconds: Annotated[float, Meta(gt=0, le=7 * 86400, description="For all studies, from this request.")] = (
        DEFAULT_DEADLINE_SECONDS
    )
    stores_nodes: Annotated[bool, Meta(description="Store each study's nodes.parquet, its largest file.")] = False


class Batch(Struct, frozen=True):
    """The progress of studies that share a model version and an initial state."""

    grid: str
    batch_id: str
    status: Annotated[BatchStatus, Meta(description="`finished` once every study has ended in time, however it did.")]
    created_at: datetime
    deadline_seconds: float
    model_number: int
    stores_nodes: bool
    study_count: int
    finished_count: int
    status_counts: Annotated[dict[str, int], Meta(description="The submitted studies, by status.")]


class StudySummary(Struct, frozen=True):
    """One row of a batch's summary."""

    index: int
    label: str
    case_id: str
    status: CaseStatus
    objective: Annotated[float | None, Meta(description="$/h")]
    violation_count: Annotated[int, Meta(description="The limits that a degraded or infeasible study exceeds.")]
    master_iterations: int | None
    reason: str | None
    unserved_mw: Annotated[float, Meta(description="The load that the study's result sheds.")] = 0.0
    penalty_cost: Annotated[float, Meta(description="$/h; not part of objective.")] = 0.0
    security: Security = None
