"""The JSON types of N-1 screening."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tdopf.api.freshness import FreshnessFields
from tdopf.model.security_status import SecurityStatus

ScreeningStatus = Literal["disabled", "pending", "skipped", "failed", "completed"]
Security = Annotated[SecurityStatus | None, Meta(description="Null without a result, and without [security].")]
ContingencyTableName = Literal["outages", "violations"]
ModelName = Annotated[str | None, Meta(description="The name in the transmission model; null without one.")]


class ContingencySummary(Struct, frozen=True):
    outage_count: int
    violating_count: Annotated[int, Meta(description="Outages with at least one violation.")]
    violation_count: int
    islanding_count: int
    unsolved_count: Annotated[int, Meta(description="Outages whose power flow did not converge.")]
    seconds: Annotated[float, Meta(description="0 with [security], whose screening is part of the solve.")]


class ContingencyViolation(Struct, frozen=True):
    """A row of ``violations.parquet``: after ``outage``, ``element`` is beyond ``bound``."""

    outage: str
    element: str
    limit: str
    value: float
    bound: float
    unit: str
    base_value: Annotated[float, Meta(description="The value before the outage.")]
    is_priced: Annotated[bool, Meta(description="With [security]: removing it would cost more than its price.")] = False
    name: ModelName = None
    outage_name: ModelName = None


class BindingOutage(Struct, frozen=True):
    """A row of ``security_limits.parquet``: the limit of ``element`` after ``outage`` constrains the dispatch."""

    outage: str
    element: str
    limit: str
    value: Annotated[
        float | None, Meta(description="Null, like the next two numbers, if the outage has no power flow.")
    ]
    bound: float | None
    unit: str
    base_value: float | None
    shadow_price: Annotated[float, Meta(description="$/h per unit.")]
    name: ModelName = None
    outage_name: ModelName = None


class SecurityDetails(Struct, frozen=True):
    """The counts and costs of a result with ``[security]``."""

    outage_count: int
    unsolved_count: Annotated[int, Meta(description="Outages without a power flow.")]
    islanding_count: int
    blackout_count: Annotated[int, Meta(description="Outages that de-energise most buses.")]
    violating_count: Annotated[int, Meta(description="Outages with at least one violation.")]
    violation_count: int
    unpriced_count: Annotated[int, Meta(description="Violations that are not priced.")]
    binding_outage_count: Annotated[int, Meta(description="Outages that constrain the dispatch.")]
    penalty_cost: Annotated[float, Meta(description="$/h of the violations; part of the summary's penalty_cost.")]
    has_reactive_reserve: bool
    reactive_reserve_cost: Annotated[float, Meta(description="$/h; not part of objective or of any penalty_cost.")]


class ContingencyOutage(Struct, frozen=True):
    """A row of ``outages.parquet``."""

    outage: str
    status: Literal["solved", "islanding", "not_converged"]
    lost_bus_count: int
    lost_load_mw: float
    lost_generation_mw: float
    violation_count: int
    outage_name: ModelName = None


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
    binding_outages: Annotated[
        tuple[BindingOutage, ...], Meta(description="Only with [security]; the highest shadow prices first.")
    ] = ()
