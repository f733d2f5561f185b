"""A feeder's voltage and current limits as a cost, in a grid with emergency limits; see kernels/excesses.py."""

from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.emergency_limits import (
    OVERLOAD_DISCOUNT,
    OVERLOAD_UNIT,
    VOLTAGE_EXCESS_UNIT_PU,
    EmergencyLimits,
    LimitValues,
    compute_voltage_discount,
)
from tdopf.solver.feeder.kernels.excesses import GROUP, KIND_COUNT
from tdopf.solver.feeder.kernels.layout import Problem, RecordArray
from tdopf.solver.feeder.kernels.limits import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.model.formulation import Formulation

# Where it is priced, an excess of an emergency limit has these multiples of a normal one's price and discount.
_EMERGENCY_PRICE_FACTOR, _EMERGENCY_DISCOUNT_FACTOR = 10.0, 8.0
_SMALLEST_EMERGENCY_MW = 0.5  # A smaller feeder's emergency limit has this price, so that it outweighs normal limits.


class ExcessPricing(NamedTuple):
    groups: RecordArray  # Their bands are part of the iterate.
    limit_table: Any  # See excesses.write_pricing.


NO_PRICING = ExcessPricing(np.zeros(0, GROUP), np.zeros((2, 0), np.float32))


def build_pricing(
    formulation: Formulation,
    problem: Problem,
    limits: EmergencyLimits,
    price_scale: float,
    affected_mw: tuple[float, FloatArray],
) -> ExcessPricing:
    """Return the prices of the normal limits, with the stated emergency limits as constraints.

    ``affected_mw`` is the value of ``AffectedLoads.compute_amounts``.
    """
    feeder_mw, weights = affected_mw[0], affected_mw[1] / affected_mw[0]
    count = len(formulation.compiled.voltage_order)
    limit_table = np.empty((2, 2 * count + len(formulation.limit_mva)), np.float32)
    # The bounds of a confined load have no price: without a unit they stay hard in every band.
    units = np.append(VOLTAGE_EXCESS_UNIT_PU / weights, np.zeros(count - len(weights)))
    limit_table[0, : 2 * count] = np.tile(units[formulation.compiled.voltage_order], 2)
    mva = problem.ampacity_scale * formulation.limit_mva
    limit_table[0, 2 * count :] = CURRENT_LIMIT_SCALE * OVERLOAD_UNIT / np.sqrt(mva)
    _write_gaps(limit_table[1], formulation, problem, limits.voltage_min_pu, limits.voltage_max_pu, limits.rating_scale)
    costs = [limits.voltage_price_per_pu_h * VOLTAGE_EXCESS_UNIT_PU * feeder_mw] * 2
    costs.append(limits.overload_price_per_mvah * OVERLOAD_UNIT)
    groups = np.zeros(KIND_COUNT, GROUP)
    groups["unit_cost"] = np.multiply(costs, price_scale / problem.limit_weight)
    groups["largest_discount"] = [compute_voltage_discount(weights)] * 2 + [OVERLOAD_DISCOUNT]
    groups["smallest_unit"] = [VOLTAGE_EXCESS_UNIT_PU] * 2 + [np.inf]
    return ExcessPricing(groups, limit_table)


def build_standalone_pricing(
    formulation: Formulation,
    problem: Problem,
    limits: EmergencyLimits,
    price_scale: float,
    affected_mw: tuple[float, FloatArray] | None = None,
) -> ExcessPricing:
    """Return prices for the emergency limits too. By default a voltage counts as 1 MW, so no small load is traded."""
    affected_mw = affected_mw or (1.0, np.ones(formulation.own_limit_count))
    normal, table = build_pricing(formulation, problem, limits, price_scale, affected_mw)
    emergency = normal.copy()
    emergency["unit_cost"] *= _EMERGENCY_PRICE_FACTOR
    emergency["largest_discount"] *= _EMERGENCY_DISCOUNT_FACTOR
    return ExcessPricing(np.concatenate((normal, emergency)), table)


def add_emergency_prices(pricing: ExcessPricing, is_priced: BoolArray, feeder_mw: float) -> ExcessPricing:
    """Price the lower and the upper emergency voltage limits, as ``is_priced`` selects."""
    emergency = pricing.groups.copy()
    emergency["is_constraint"] = np.append(~is_priced, True)
    emergency["unit_cost"] *= _EMERGENCY_PRICE_FACTOR * max(_SMALLEST_EMERGENCY_MW / feeder_mw, 1.0)
    emergency["largest_discount"] *= _EMERGENCY_DISCOUNT_FACTOR
    return pricing._replace(groups=np.concatenate((pricing.groups, emergency)))


def set_emergency_bounds(
    pricing: ExcessPricing, formulation: Formulation, problem: Problem, bounds: LimitValues
) -> None:
    """Replace the stated emergency limits of ``pricing``, for the next import of an iterate."""
    order = formulation.compiled.voltage_order
    low, high = (np.pad(each, (0, len(order) - len(each)))[order] for each in bounds[:2])
    _write_gaps(pricing.limit_table[1], formulation, problem, low, high, bounds.loading)


def _write_gaps(gap: Any, formulation: Formulation, problem: Problem, lowest: Any, highest: Any, loading: Any) -> None:
    order, (low, high) = formulation.compiled.voltage_order, problem.voltage_bounds
    by_side = gap[: 2 * len(order)].reshape(2, -1)
    by_side[0], by_side[1] = np.maximum(low**2 - lowest**2, 0.0) / 2, np.maximum(highest**2 - high**2, 0.0) / 2
    by_side[:, order >= formulation.own_limit_count] = np.inf
    gap[by_side.size :] = CURRENT_LIMIT_SCALE * (loading**2 - 1) / 2
