"""The cost of a feeder's excesses, as docs/degraded-results.md defines it."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model import emergency_limits as constants
from tdopf.model.emergency_limits import EmergencyLimits
from testbed.oracle.program import SQUARE, SQUARED_MAGNITUDE, scale_rows

_BANDS = 4.0 ** np.arange(-6, 16)
_LARGEST_HELD_NORM = 1e-4


@dataclass(frozen=True)
class PricedLimits:
    limits: EmergencyLimits
    bands: tuple[float, ...] = (0.0,) * 6  # In the order of ``list_limit_groups``. With 0, a group's limits must hold.


@dataclass(frozen=True)
class LimitGroup:
    """Each excess, in units, is the positive part of ``gain * (abs(phasor)**2 - bound**2) / 2``."""

    phasors: sparse.csr_array
    bound: np.ndarray
    gain: np.ndarray
    unit_cost: float  # $/h
    largest_discount: float

    def compute_excesses(self, x):
        return np.maximum(self.gain * (abs(self.phasors @ x) ** 2 - self.bound**2) / 2, 0)

    def find_cheapest_band(self, x):
        """Return the band in which the variables ``x`` cost least, and that cost in $/h."""
        norm = np.linalg.norm(self.compute_excesses(x))
        if norm <= _LARGEST_HELD_NORM:
            return 0.0, self.unit_cost * norm
        # Adjacent bands cost the same at the norm that has their geometric mean as its ideal band.
        means = 2 * _BANDS[:-1]
        ends = np.maximum(np.minimum(means, np.sqrt(means)), means / self.largest_discount)
        costs = norm**2 / (2 * _BANDS) + np.cumsum([_BANDS[0] / 2, *(-np.diff(1 / _BANDS) * ends**2 / 2)])
        return float(_BANDS[costs.argmin()]), self.unit_cost * float(costs.min())


def list_limit_groups(limits, voltages, voltage_bounds, loadings, loading_mva):
    """Return the lower voltage, upper voltage and current groups of the normal limits, then of the emergency limits."""
    count, (low, high) = voltages.shape[0], voltage_bounds
    gain, current_gain = (
        np.full(count, 1 / constants.VOLTAGE_EXCESS_UNIT_PU),
        np.sqrt(loading_mva) / constants.OVERLOAD_UNIT,
    )
    emergency = np.minimum(low, limits.voltage_min_pu), np.maximum(high, limits.voltage_max_pu), limits.rating_scale
    groups = []
    for (lowest, highest, rating), price_factor, discount_factor in (
        ((low, high, 1.0), 1, 1),
        (emergency, constants.EMERGENCY_PRICE_FACTOR, constants.EMERGENCY_DISCOUNT_FACTOR),
    ):
        cost = price_factor * limits.voltage_price_per_pu_h * constants.VOLTAGE_EXCESS_UNIT_PU
        discount = discount_factor * constants.compute_voltage_discount(count)
        groups += [
            LimitGroup(voltages, lowest, -gain, cost, discount),
            LimitGroup(voltages, highest, gain, cost, discount),
        ]
        cost = price_factor * limits.overload_price_per_mvah * constants.OVERLOAD_UNIT
        discount = discount_factor * constants.OVERLOAD_DISCOUNT
        groups.append(LimitGroup(loadings, np.full(len(loading_mva), rating), current_gain, cost, discount))
    return groups


def add_limit_groups(program, groups, bands):
    """Add the limits, and a quadratic penalty on the variables ``excess``; return the weight of each square."""
    first, weights = 0, np.zeros(program.variables["excess"].shape[0])
    for index, (group, band) in enumerate(zip(groups, bands, strict=True)):
        sign, rows = np.sign(group.gain), slice(first, first := first + len(group.gain))
        if index >= len(groups) // 2 and not bands[index - len(groups) // 2]:  # The normal limits imply these.
            continue
        (squared,) = program.apply_function(SQUARED_MAGNITUDE, [group.phasors.real, group.phasors.imag])
        weights[rows], excess = band and group.unit_cost / (2 * band), program.variables["excess"][rows]
        widening = scale_rows(-2 / abs(group.gain), excess)
        program.add_constraints(scale_rows(sign, squared), widening, lower=-np.inf, upper=sign * group.bound**2)
    program.add_cost(weights, *program.apply_function(SQUARE, [program.variables["excess"]]))
    program.bound_variables("excess", np.where(weights, -np.inf, 0), np.where(weights, np.inf, 0))
    return weights
