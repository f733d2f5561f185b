"""The keys of the study queue and of batches, under the prefixes that ``keys`` lists."""

from typing import NamedTuple, Self

from tdopf.cluster.catalog import keys
from tdopf.model.case_status import CaseStatus

LAST_PROGRESS = "last"  # Replaces the case ID in the progress key of a grid's last finished study.


def format_batch_study_prefix(batch_id: str) -> str:
    """Return the start of the case IDs of a batch. No other study's ID contains a period."""
    return f"{keys.STUDY_ID_PREFIX}{batch_id}."


def format_batch_study_id(batch_id: str, index: int) -> str:
    return f"{format_batch_study_prefix(batch_id)}{index:04d}"


def format_queue_prefix(grid: str, *, is_batch: bool) -> str:
    return f"{keys.STUDY_ENTRIES}{grid}/{'batch' if is_batch else 'single'}/"


def format_batch_key(grid: str, batch_id: str) -> str:
    return f"{keys.BATCHES}{grid}/{batch_id}"


def format_status_prefix(grid: str, batch_id: str, status: CaseStatus | None = None) -> str:
    return f"{keys.BATCH_STATUSES}{grid}/{batch_id}/" + (f"{status}/" if status else "")


def format_progress_key(grid: str, case_id: str) -> str:
    return f"{keys.STUDY_PROGRESS}{grid}/{case_id}"


class StudyName(NamedTuple):
    grid: str
    case_id: str

    @classmethod
    def from_key(cls, key: str) -> Self:
        """Parse an ``entry_key`` or a ``claim_key``."""
        _, grid, *_, case_id = key.removeprefix(keys.STUDY_QUEUE).split("/")
        return cls(grid, case_id)

    @property
    def batch_id(self) -> str | None:
        return self.case_id.removeprefix(keys.STUDY_ID_PREFIX).rpartition(".")[0] or None

    @property
    def entry_key(self) -> str:
        return format_queue_prefix(self.grid, is_batch=bool(self.batch_id)) + self.case_id

    @property
    def claim_key(self) -> str:
        return f"{keys.STUDY_CLAIMS}{self.grid}/{self.case_id}"
