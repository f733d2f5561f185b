"""The cost of a feeder's excesses, as docs/reference/degraded-results.md defines it."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model import emergency_limits as constants
from tdopf.model.emergency_limits import EmergencyLimits
from testbed.oracle.program import SQUARE, SQUARED_MAGNITUDE, scale_rows

_BANDS = 4.0 ** np.arange(-11, 16)
_LARGEST_HELD_NORM = 1e-4


@dataclass(frozen=True)
class PricedLimits:
    limits: EmergencyLimits
    bands: tuple[float, ...] = (0.0,) * 3  # In the order of ``list_limit_groups``. With 0, a group's limits must hold.
    # Per group, the excesses that are permitted even if they are beyond the emergency limits.
    allowances: tuple = (0.0,) * 3


@dataclass(frozen=True)
class LimitGroup:
    """Each excess, in units, is the positive part of ``gain * (abs(phasor)**2 - bound**2) / 2``."""

    phasors: sparse.csr_array
    bound: np.ndarray
    emergency_bound: np.ndarray
    gain: np.ndarray
    unit_cost: float  # $/h
    largest_discount: float
    weights: np.ndarray | float = 1.0  # The factor of ``gain`` that is due to the affected load.

    def compute_excesses(self, x):
        return np.maximum(self.gain * (abs(self.phasors @ x) ** 2 - self.bound**2) / 2, 0)

    def find_cheapest_band(self, x):
        """Return the band in which the variables ``x`` cost least, and that cost in $/h."""
        norm = np.linalg.norm(excesses := self.compute_excesses(x))
        if np.linalg.norm(excesses / self.weights) <= _LARGEST_HELD_NORM:
            return 0.0, self.unit_cost * norm
        # Adjacent bands cost the same at the norm that has their geometric mean as its ideal band.
        means = 2 * _BANDS[:-1]
        ends = np.maximum(np.minimum(means, np.sqrt(means)), means / self.largest_discount)
        costs = norm**2 / (2 * _BANDS) + np.cumsum([_BANDS[0] / 2, *(-np.diff(1 / _BANDS) * ends**2 / 2)])
        return float(_BANDS[costs.argmin()]), self.unit_cost * float(costs.min())


def list_limit_groups(limits, voltages, voltage_bounds, affected_mw, loadings, loading_mva):
    """Return the lower voltage, upper voltage and current groups. ``affected_mw`` is the feeder's and each limit's."""
    (low, high), weights = voltage_bounds, affected_mw[1] / affected_mw[0]
    gain, discount = weights / constants.VOLTAGE_EXCESS_UNIT_PU, constants.compute_voltage_discount(weights)
    cost = limits.voltage_price_per_pu_h * constants.VOLTAGE_EXCESS_UNIT_PU * affected_mw[0]
    ones, current_gain = np.ones(len(loading_mva)), np.sqrt(loading_mva) / constants.OVERLOAD_UNIT
    current_cost = limits.overload_price_per_mvah * constants.OVERLOAD_UNIT
    return [
        LimitGroup(voltages, low, np.minimum(low, limits.voltage_min_pu), -gain, cost, discount, weights),
        LimitGroup(voltages, high, np.maximum(high, limits.voltage_max_pu), gain, cost, discount, weights),
        LimitGroup(loadings, ones, limits.rating_scale * ones, current_gain, current_cost, constants.OVERLOAD_DISCOUNT),
    ]


def add_limit_groups(program, groups, pricing):
    """Add the limits, and a quadratic penalty on the variables ``excess``; return the weight of each square."""
    first, (weights, largest) = 0, np.zeros((2, program.variables["excess"].shape[0]))
    for group, band, allowance in zip(groups, pricing.bands, pricing.allowances, strict=True):
        sign, rows = np.sign(group.gain), slice(first, first := first + len(group.gain))
        (squared,) = program.apply_function(SQUARED_MAGNITUDE, [group.phasors.real, group.phasors.imag])
        weights[rows], excess = band and group.unit_cost / (2 * band), program.variables["excess"][rows]
        largest[rows] = np.maximum(group.gain * (group.emergency_bound**2 - group.bound**2) / 2, allowance)
        widening = scale_rows(-2 / abs(group.gain), excess)
        program.add_constraints(scale_rows(sign, squared), widening, lower=-np.inf, upper=sign * group.bound**2)
    program.add_cost(weights, *program.apply_function(SQUARE, [program.variables["excess"]]))
    program.bound_variables("excess", np.where(weights, -np.inf, 0), np.where(weights, largest, 0))
    return weights
