"""The JSON types of the rows that operators contribute to a forecast."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from tdopf.api.freshness import FreshnessFields

_STATUS_DESCRIPTION = (
    "`pending` until the forecast arrives, then `merged` or `excluded`; `late` if only a correction can still merge it."
)


class Contribution(Struct, frozen=True):
    """One feeder's rows for one forecast time."""

    feeder: str
    status: Annotated[Literal["pending", "merged", "excluded", "late"], Meta(description=_STATUS_DESCRIPTION)]
    row_count: int
    submitted_by: Annotated[str, Meta(description="The name of the token.")]
    received_at: datetime
    reason: Annotated[str | None, Meta(description="Why it is excluded, or which of its rows are ignored.")] = None


class Contributions(FreshnessFields, frozen=True):
    contributions: tuple[Contribution, ...]
    case_id: Annotated[str | None, Meta(description="Null until the forecast arrives.")] = None
    warnings: Annotated[tuple[str, ...], Meta(description="About the table; only in the reply to its submission.")] = ()
    failures: Annotated[
        tuple[str, ...], Meta(description="Why attempts with more contributions ended; not for a feeder's token.")
    ] = ()
    needs_correction: Annotated[bool, Meta(description="A correction is possible, and would have other rows.")] = False
