"""The opt-in policy under which feeders may exceed their normal limits; see docs/degraded-results.md."""

import math
from dataclasses import dataclass

# The constants of the excess cost. A group's price falls from one unit of excess on, by at most its discount.
VOLTAGE_EXCESS_UNIT_PU = 1e-3
OVERLOAD_UNIT = 0.01  # The relative overload of an element of 1 MVA.
OVERLOAD_DISCOUNT = 16.0
EMERGENCY_PRICE_FACTOR, EMERGENCY_DISCOUNT_FACTOR = 10.0, 8.0
DEFAULT_VOLTAGE_PRICE_PER_PU_H, DEFAULT_OVERLOAD_PRICE_PER_MVAH = 200_000.0, 3_000.0


def compute_voltage_discount(port_count: int) -> float:
    """Return the power of two at which an excess of all ``port_count`` voltages has about a quarter of the price."""
    return 2.0 ** round(math.log2(4 * math.sqrt(max(port_count, 1))))


@dataclass(frozen=True, slots=True)
class EmergencyLimits:
    """Those of every feeder. Where a normal limit is wider, it is also the emergency limit."""

    voltage_min_pu: float
    voltage_max_pu: float
    rating_scale: float  # Multiplies each normal current limit.
    voltage_price_per_pu_h: float = DEFAULT_VOLTAGE_PRICE_PER_PU_H
    overload_price_per_mvah: float = DEFAULT_OVERLOAD_PRICE_PER_MVAH
