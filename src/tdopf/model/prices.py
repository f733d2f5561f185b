"""The multipliers of an optimum, in $/h per unit of each quantity. NaN marks one that is not unique."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray

UNIQUE_PRICE_FRACTION = 0.01  # A feeder's price is unique if it is determined to within this fraction.


@dataclass(frozen=True, slots=True)
class TransmissionPrices:
    """A signed price belongs to the upper limit if it is positive, and to the lower limit if it is negative."""

    price_per_mvarh: FloatArray  # Per bus.
    voltage_price: FloatArray  # Per bus and pu; signed.
    # [generator, (MW, Mvar)]: the bus price less the marginal cost and unit_price. The from ends of all DC lines
    # follow the generators, and then their to ends.
    generator_margin: FloatArray
    unit_price: FloatArray  # Per row of generator_margin and MW; signed. That of the range of its generating unit.
    converter_price: FloatArray  # Per row of generator_margin and MVA: of a current limit, which the margin omits.
    rating_price: FloatArray  # Per branch and MVA.
    angle_price: FloatArray  # Per branch and degree; signed.
    is_feeder_determined: BoolArray  # Whether the marginal values at a feeder's boundary are unique.
    reserve_price: FloatArray = field(default_factory=lambda: np.empty(0))  # Per reserve zone and MW.
    interface_price: FloatArray = field(default_factory=lambda: np.empty(0))  # Per interface and MW; signed.
    # rating_price, angle_price and interface_price without NaN. Where one is not unique, as for parallel branches, it
    # is the solver's choice, and together they still explain the bus prices.
    branch_multipliers: tuple[FloatArray, FloatArray, FloatArray] | None = None


class LimitPrice(NamedTuple):
    """The multiplier of a feeder's limit that is at or near its bound."""

    limit: bytes  # As in limits.parquet.
    subject_index: int  # A port of Circuit.voltage_limits, or a rating index of the limited element.
    price: float  # Per pu of a voltage, or per 100% of a rating.
    is_shared: bool  # With a limit on the same voltage or current, so that only their sum is unique.
    uncertainty: float = 0.0  # The width of the interval of valid prices, where a load's model changes at this voltage.
    bound_response: float = 0.0  # The change of ``price`` under a small shift of the DERs' bounds.


@dataclass(frozen=True, slots=True)
class FeederPrices:
    der_price: ComplexArray  # $/MWh + j $/Mvarh of power delivered at each DER's terminals.
    limits: list[LimitPrice]
