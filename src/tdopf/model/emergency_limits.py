"""The opt-in policy under which feeders may exceed their normal limits; see docs/degraded-results.md."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class EmergencyLimits:
    """Those of every feeder. Where a normal limit is wider, it is also the emergency limit."""

    voltage_min_pu: float
    voltage_max_pu: float
    rating_scale: float  # Multiplies each normal current limit.


@dataclass(frozen=True, slots=True)
class ExceededLimit:
    """A row of a degraded result's violations.parquet, without its feeder."""

    element: str
    limit: str
    value: float
    bound: float
    unit: str
    emergency_bound: float
    exceeds_emergency: bool
