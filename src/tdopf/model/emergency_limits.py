"""The opt-in policy under which feeders may exceed their normal limits; see docs/reference/degraded-results.md."""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray

# The constants of the excess cost. A group's price falls from one unit of excess on, by at most its discount.
VOLTAGE_EXCESS_UNIT_PU = 1e-3
OVERLOAD_UNIT = 0.01  # The relative overload of an element of 1 MVA.
OVERLOAD_DISCOUNT, VOLTAGE_DISCOUNT_FACTOR = 16.0, 8.0
DEFAULT_VOLTAGE_PRICE_PER_PU_H, DEFAULT_OVERLOAD_PRICE_PER_MVAH = 200_000.0, 3_000.0
# By how much a voltage, and a current, may be worse than in a feeder that exceeds emergency limits by itself.
ALLOWANCE_MARGIN_PU, ALLOWANCE_RELATIVE_MARGIN = 0.002, 0.01


class LimitValues(NamedTuple):
    """Values or bounds, by kind of limit. The voltages are in the order of the circuit's own ``voltage_limits``."""

    voltage_min: FloatArray
    voltage_max: FloatArray
    loading: FloatArray  # Of each limited current, over its normal limit.

    def find_exceeded_kinds(self, bounds: Self, tolerance: float) -> BoolArray:
        excesses = (bounds[0] - self[0], self[1] - bounds[1], self[2] / bounds[2] - 1)
        return np.array([(each > tolerance).any() for each in excesses])


class OrdinaryVoltages(NamedTuple):
    """The voltages of a feeder's bus that are no sign of trouble in the transmission network."""

    lowest: float = 0.95
    nominal: float = 1.0
    highest: float = 1.05


def compute_ordinary_voltages(bus_min_pu: float, bus_max_pu: float) -> OrdinaryVoltages:
    return OrdinaryVoltages(*(min(max(voltage, bus_min_pu), bus_max_pu) for voltage in OrdinaryVoltages()))


def compute_voltage_discount(weights: FloatArray) -> float:
    """Return the power of two at which an equal excess of all voltages has about an eighth of the price.

    ``weights`` are the limits' affected loads over that of the feeder.
    """
    return 2.0 ** round(math.log2(VOLTAGE_DISCOUNT_FACTOR * max(float(np.linalg.norm(weights)), 1.0)))


@dataclass(frozen=True, slots=True)
class EmergencyLimits:
    """Those of every feeder. Where a normal limit is wider, it is also the emergency limit."""

    voltage_min_pu: float
    voltage_max_pu: float
    rating_scale: float  # Multiplies each normal current limit.
    voltage_price_per_pu_h: float = DEFAULT_VOLTAGE_PRICE_PER_PU_H  # Per MW of affected load.
    overload_price_per_mvah: float = DEFAULT_OVERLOAD_PRICE_PER_MVAH
