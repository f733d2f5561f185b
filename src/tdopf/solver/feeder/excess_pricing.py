"""A feeder's voltage and current limits as a cost, in a grid with emergency limits; see kernels/excesses.py."""

import math
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import IntegerArray
from tdopf.model.emergency_limits import (
    EMERGENCY_DISCOUNT_FACTOR,
    EMERGENCY_PRICE_FACTOR,
    OVERLOAD_DISCOUNT,
    OVERLOAD_UNIT,
    VOLTAGE_EXCESS_UNIT_PU,
    EmergencyLimits,
    compute_voltage_discount,
)
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.kernels import excesses
from tdopf.solver.feeder.kernels.excesses import GROUP, GROUP_COUNT, Revision
from tdopf.solver.feeder.kernels.layout import EMERGENCY_GAP, SOFTNESS, Iterate, Problem
from tdopf.solver.feeder.kernels.limits import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.linalg.packing import PackedArrays

_NO_ROWS: IntegerArray = np.empty(0, np.int64)
_LARGEST_RELATIVE_PRICE = 4.0  # Twice the most that a group pays in its cheapest band.


def remove_limits(conditions: FeederConditions) -> FeederConditions:
    """Return ``conditions`` with voltage and current limits that no power flow reaches."""
    return replace(
        conditions,
        voltage_min_pu=0.3,
        voltage_max_pu=1.4,
        port_voltage_limits_pu=None,
        voltage_margin_pu=0.0,
        ampacity_scale=math.inf,
    )


class ExcessPricing:
    """The groups of one subproblem's limits. Their bands are part of its state."""

    def __init__(self, formulation: Formulation, problem: Problem, limits: EmergencyLimits, price_scale: float) -> None:
        network, self._options = formulation.compiled.network, formulation.options
        count, (low, high) = len(network.voltage_scale), problem.voltage_bounds
        self._limit_table = np.empty((2, 2 * count + len(formulation.limit_mva)), np.float32)
        unit, gap = self._limit_table
        unit[: 2 * count] = VOLTAGE_EXCESS_UNIT_PU
        unit[2 * count :] = (
            CURRENT_LIMIT_SCALE * OVERLOAD_UNIT / np.sqrt(problem.ampacity_scale * formulation.limit_mva)
        )
        gap[:count] = np.maximum(low**2 - limits.voltage_min_pu**2, 0.0) / 2
        gap[count : 2 * count] = np.maximum(limits.voltage_max_pu**2 - high**2, 0.0) / 2
        gap[2 * count :] = CURRENT_LIMIT_SCALE * (limits.rating_scale**2 - 1) / 2
        costs = [limits.voltage_price_per_pu_h * VOLTAGE_EXCESS_UNIT_PU] * 2
        costs.append(limits.overload_price_per_mvah * OVERLOAD_UNIT)
        self._weight, self.groups = problem.limit_weight, np.zeros(GROUP_COUNT, GROUP)
        self.groups["unit_cost"] = np.outer([1, EMERGENCY_PRICE_FACTOR], costs).ravel() * (price_scale / self._weight)
        discounts = [compute_voltage_discount(count)] * 2 + [OVERLOAD_DISCOUNT]
        self.groups["largest_discount"] = np.outer([1, EMERGENCY_DISCOUNT_FACTOR], discounts).ravel()

    def write_pricing(self, arrays: PackedArrays) -> None:
        excesses.write_pricing(arrays, self.groups, self._limit_table)

    def revise_bands(self, arrays: PackedArrays, iterate: Iterate, barrier: float, revision: Revision) -> IntegerArray:
        """Return the inequalities whose emergency limits now need monitoring."""
        if not excesses.revise_bands(arrays, self.groups, barrier, revision.value):
            return _NO_ROWS
        threshold = self._options.monitored_emergency_fraction * iterate.pricing[EMERGENCY_GAP]
        is_near = iterate.pricing[SOFTNESS] * iterate.dual > threshold
        return np.flatnonzero(is_near[: len(is_near) - len(iterate.emergency_rows)])

    def compute_band_cost(self) -> float:
        """Return the part of the scaled cost that the kernels' quadratic penalties omit."""
        return self._weight * excesses.sum_band_costs(self.groups)

    def has_unpriced_excess(self, arrays: PackedArrays) -> bool:
        """Return whether some excess is far too large for its band, which makes it a violation in a trial."""
        return excesses.find_largest_relative_price(arrays, self.groups) > _LARGEST_RELATIVE_PRICE
