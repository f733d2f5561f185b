"""The kinds and statuses of a case, which the catalog stores and the API serves."""

from enum import StrEnum


class CaseKind(StrEnum):
    FORECAST = "forecast"
    STUDY = "study"
    REPLAY = "replay"


class CaseStatus(StrEnum):
    QUEUED = "queued"
    SOLVING = "solving"
    PUBLISHED = "published"
    FAILED = "failed"
    MISSED_DEADLINE = "missed_deadline"
    SUPERSEDED = "superseded"
    WITHDRAWN = "withdrawn"

    @property
    def is_final(self) -> bool:
        return self not in (CaseStatus.QUEUED, CaseStatus.SOLVING)
