"""The JSON types of branch flows, price components and comparisons."""

from typing import Annotated

from msgspec import Meta, Struct

from tdopf.api.contingencies import ModelName
from tdopf.api.freshness import FreshnessFields
from tdopf.api.types import BindingLimits


class BranchFlow(Struct, frozen=True):
    """A row of ``branches.parquet``. Positive power flows from the bus into the branch."""

    branch: int
    from_bus: int
    to_bus: int
    p_from_mw: float
    q_from_mvar: float
    p_to_mw: float
    q_to_mvar: float
    loss_mw: float
    loss_mvar: float
    rating_mva: float | None
    loading: Annotated[float | None, Meta(description="The larger end's MVA over the rating.")]
    shadow_price: Annotated[float | None, Meta(description="$/h per MVA of the rating; null if it is not unique.")]
    name: ModelName = None


class BranchFlows(FreshnessFields, frozen=True):
    """The most loaded branches first."""

    total_count: int
    loss_mw: Annotated[float, Meta(description="Of all branches.")]
    branches: tuple[BranchFlow, ...]


class BusPrice(Struct, frozen=True):
    """A row of ``prices.parquet``. The three components add up to ``price_per_mwh``; null is not unique."""

    bus: int
    price_per_mwh: float | None
    energy_per_mwh: float | None
    loss_per_mwh: float | None
    congestion_per_mwh: float | None
    loss_factor: float | None
    price_per_mvarh: float | None
    name: ModelName = None


class BusPrices(FreshnessFields, frozen=True):
    """The buses with the largest magnitude of ``congestion_per_mwh`` first."""

    total_count: int
    buses: tuple[BusPrice, ...]


class ValueChange(Struct, frozen=True):
    """``feeder`` is null for a transmission element."""

    feeder: str | None
    element: str
    base_value: float
    value: float
    change: float


class ColumnChange(Struct, frozen=True):
    """One column, over the rows that both results have. A row with a null in either is not counted as changed."""

    table: str
    column: str
    row_count: int
    changed_count: int
    total_change: float
    largest: tuple[ValueChange, ...]


class Comparison(FreshnessFields, frozen=True):
    """What changed from a base result to another one. Costs are in $/h."""

    base_objective: float
    objective: float
    objective_change: float
    secondary_cost_change: float
    is_same_model: Annotated[bool, Meta(description="If false, a row number may name two different elements.")]
    columns: tuple[ColumnChange, ...]
    unmatched_row_counts: Annotated[dict[str, int], Meta(description="By table: the rows that only one result has.")]
    added_limits: Annotated[BindingLimits, Meta(description="The limits that do not bind in the base result.")]
    removed_limits: Annotated[BindingLimits, Meta(description="The limits that bind only in the base result.")]
    penalty_cost_change: float = 0.0
    unserved_mw_change: float = 0.0
