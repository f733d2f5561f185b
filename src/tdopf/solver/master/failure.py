"""What the end of a failed run shows. The diagnosis and the later starts are chosen from it."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.device_recovery import find_failing_feeders
from tdopf.solver.master.load_sides import find_feeders_near_band
from tdopf.solver.master.recovery import has_new_negative_prices
from tdopf.solver.transmission.start import mirror_dispatch


class Failure(NamedTuple):
    error: ConvergenceError
    prices: FloatArray  # [bus, (P, Q)], scaled for a cost weight of 1.
    is_failing: BoolArray  # Per feeder; see ``find_failing_feeders``.
    is_near_band: BoolArray  # Per feeder; see ``find_feeders_near_band``.
    mirrored_dispatch: FloatArray | None  # Only after negative prices.

    @property
    def is_due_to_band(self) -> bool:
        return bool(self.is_failing.any() and self.is_near_band[self.is_failing].all())


def assess_failure(iterate: CoupledIterate, error: ConvergenceError) -> Failure:
    options, master = iterate.options, iterate.master
    prices = master.y / iterate.weights.cost
    has_negative_prices = has_new_negative_prices(prices, np.zeros_like(prices), options)
    return Failure(
        error,
        prices,
        find_failing_feeders(iterate.replies, iterate.attachment.bus_index, master.voltage, options),
        find_feeders_near_band(iterate),
        mirror_dispatch(iterate.problem, master) if has_negative_prices else None,
    )
