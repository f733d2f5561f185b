"""A feeder's voltage and current limits as a cost, in a grid with emergency limits; see kernels/excesses.py."""

from typing import Any, NamedTuple

import numpy as np

from tdopf.model.emergency_limits import (
    EMERGENCY_DISCOUNT_FACTOR,
    EMERGENCY_PRICE_FACTOR,
    OVERLOAD_DISCOUNT,
    OVERLOAD_UNIT,
    VOLTAGE_EXCESS_UNIT_PU,
    EmergencyLimits,
    compute_voltage_discount,
)
from tdopf.solver.feeder.kernels.excesses import GROUP, GROUP_COUNT
from tdopf.solver.feeder.kernels.layout import Problem, RecordArray
from tdopf.solver.feeder.kernels.limits import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.model.formulation import Formulation


class ExcessPricing(NamedTuple):
    groups: RecordArray  # Their bands are part of the iterate.
    limit_table: Any  # See excesses.write_pricing.


NO_PRICING = ExcessPricing(np.zeros(0, GROUP), np.zeros((2, 0), np.float32))


def build_pricing(
    formulation: Formulation, problem: Problem, limits: EmergencyLimits, price_scale: float
) -> ExcessPricing:
    network = formulation.compiled.network
    count, (low, high) = len(network.voltage_scale), problem.voltage_bounds
    limit_table = np.empty((2, 2 * count + len(formulation.limit_mva)), np.float32)
    unit, gap = limit_table
    unit[: 2 * count] = VOLTAGE_EXCESS_UNIT_PU
    unit[2 * count :] = CURRENT_LIMIT_SCALE * OVERLOAD_UNIT / np.sqrt(problem.ampacity_scale * formulation.limit_mva)
    gap[:count] = np.maximum(low**2 - limits.voltage_min_pu**2, 0.0) / 2
    gap[count : 2 * count] = np.maximum(limits.voltage_max_pu**2 - high**2, 0.0) / 2
    gap[2 * count :] = CURRENT_LIMIT_SCALE * (limits.rating_scale**2 - 1) / 2
    # The bounds of a confined load have no price: without a unit they stay hard in every band.
    is_hard = np.tile(formulation.compiled.voltage_order >= formulation.own_limit_count, 2)
    limit_table[:, np.flatnonzero(is_hard)] = [[0.0], [np.inf]]
    costs = [limits.voltage_price_per_pu_h * VOLTAGE_EXCESS_UNIT_PU] * 2
    costs.append(limits.overload_price_per_mvah * OVERLOAD_UNIT)
    weight, groups = problem.limit_weight, np.zeros(GROUP_COUNT, GROUP)
    groups["unit_cost"] = np.outer([1, EMERGENCY_PRICE_FACTOR], costs).ravel() * (price_scale / weight)
    discounts = [compute_voltage_discount(formulation.own_limit_count)] * 2 + [OVERLOAD_DISCOUNT]
    groups["largest_discount"] = np.outer([1, EMERGENCY_DISCOUNT_FACTOR], discounts).ravel()
    return ExcessPricing(groups, limit_table)
