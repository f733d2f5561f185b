"""The JSON types of N-1 screening."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tdopf.api.freshness import FreshnessFields

ScreeningStatus = Literal["disabled", "pending", "skipped", "failed", "completed"]
ContingencyTableName = Literal["outages", "violations"]


class ContingencySummary(Struct, frozen=True):
    outage_count: int
    violating_count: Annotated[int, Meta(description="Outages with at least one violation.")]
    violation_count: int
    islanding_count: int
    unsolved_count: Annotated[int, Meta(description="Outages whose power flow did not converge.")]
    seconds: float


class ContingencyViolation(Struct, frozen=True):
    """A row of ``violations.parquet``: after ``outage``, ``element`` is beyond ``bound``."""

    outage: str
    element: str
    limit: str
    value: float
    bound: float
    unit: str
    base_value: Annotated[float, Meta(description="The value before the outage.")]


class ContingencyOutage(Struct, frozen=True):
    """A row of ``outages.parquet``."""

    outage: str
    status: Literal["solved", "islanding", "not_converged"]
    lost_bus_count: int
    lost_load_mw: float
    lost_generation_mw: float
    violation_count: int


class Contingencies(FreshnessFields, frozen=True):
    """The N-1 screening of a result. Unless it is completed, it has a reason and no summary."""

    case_id: str
    status: ScreeningStatus
    reason: str | None = None
    summary: ContingencySummary | None = None
    violations: Annotated[tuple[ContingencyViolation, ...], Meta(description="The most severe first.")] = ()
    outages: Annotated[
        tuple[ContingencyOutage, ...], Meta(description="Those that did not converge, then islanding by lost load.")
    ] = ()
